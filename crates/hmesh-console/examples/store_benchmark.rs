//! Measures a console's alert store under the dense fleet's verdicts, while a client follows `/v1/alerts`.
//!
//! After storing `STORED_COUNT` alerts, it runs two phases. `steady` has only new episodes. `heal` adds a
//! backlog, which it submits as fast as the store's pause permits. The latency is that of the new episodes.
//! The CPU time omits the thread of the generator and the client.
//!
//! Usage: `cargo run --release -p hmesh-console --example store_benchmark -- [STORED_COUNT [BACKLOG_COUNT]]`

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_alerts::testing::{MockMesh, build_alert, build_position};
use hmesh_alerts::{AlertStore, AlertStoreOptions, build_router};
use hmesh_console::ApiClient;
use hmesh_proto::{Alert, AlertEvidence, ReportPause, VerdictOutcome};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const EPISODES_PER_SECOND: f64 = 280.0;
const STEADY_DURATION: Duration = Duration::from_secs(15);
const DUPLICATE_PROBABILITY: f64 = 0.8;
const COMPLETION_PROBABILITY: f64 = 0.2;
const VERDICTS_PER_BACKLOG_EPISODE: u64 = 3;
/// The number of evidence items and the bytes of the proof.
const SAMPLE_SIZE: (usize, usize) = (16, 9000);
const COMPLETE_SIZE: (usize, usize) = (50, 27_000);
/// Keeps the file of a million alerts small.
const STORED_SIZE: (usize, usize) = (4, 100);

struct Generator {
    store: AlertStore,
    random: ChaCha8Rng,
    verdict_count: u64,
    episode_count: u64,
}

impl Generator {
    fn allocate_episode(&mut self) -> u64 {
        self.episode_count += 1;
        self.episode_count
    }

    /// Submits a verdict of `episode`, and returns the alert's id.
    fn submit_verdict(&mut self, episode: u64, size: (usize, usize)) -> String {
        let address = std::net::Ipv4Addr::from((episode as u32).wrapping_mul(2_654_435_761));
        let mut alert = build_alert(&address.to_string(), 490_000);
        alert.entity = [("source.ip".to_owned(), address.to_string())].into();
        alert.tags = vec!["attack.reconnaissance".into(), "attack.t1595".into()];
        alert.event_time.0 += episode as i64 * 3;
        alert.verified = size != SAMPLE_SIZE;
        alert.evidence = Vec::from_iter((0..size.0).map(|_| self.generate_evidence(&alert)));
        let sources = BTreeSet::from_iter(alert.evidence.iter().map(|item| item.node.clone()));
        alert.sources = Vec::from_iter(sources);
        // Signatures and hashes are two thirds of a proof.
        let mut proof = vec![0; size.1];
        (proof.chunks_exact_mut(96)).for_each(|chunk| self.random.fill_bytes(&mut chunk[..64]));
        let id = alert.id.clone();
        self.verdict_count += 1;
        let mut position = build_position(self.verdict_count / 48);
        position.log.epoch = self.verdict_count % 48;
        (self.store).submit(
            position,
            Box::new(VerdictOutcome::Accepted { alert, proof }),
        );
        id
    }

    fn generate_evidence(&mut self, alert: &Alert) -> AlertEvidence {
        let site = format!("port-{:02}", self.random.random_range(1..=15));
        let node = format!("{site}-{:03}", self.random.random_range(1..=25));
        AlertEvidence {
            host: Some(node.clone()),
            node,
            site,
            rule: ["login_failure", "port_touch", "web_probe"][self.random.random_range(0..3)]
                .to_owned(),
            fields: alert.entity.clone(),
            fingerprint: self.random.random(),
            line_fingerprint: Some(self.random.random()),
            ..alert.evidence[0].clone()
        }
    }

    /// Submits a new episode, and sometimes a duplicate and a completion of earlier ones.
    fn submit_live_episode(&mut self, earlier: &mut Vec<u64>) -> String {
        for (probability, distance, size) in [
            (DUPLICATE_PROBABILITY, 20, SAMPLE_SIZE),
            (COMPLETION_PROBABILITY, 500, COMPLETE_SIZE),
        ] {
            if self.random.random_bool(probability) && earlier.len() >= distance {
                self.submit_verdict(earlier[earlier.len() - distance], size);
            }
        }
        let episode = self.allocate_episode();
        earlier.push(episode);
        self.submit_verdict(episode, SAMPLE_SIZE)
    }
}

#[derive(serde::Deserialize)]
struct Page {
    cursor: String,
    alerts: Vec<ListedAlert>,
}

#[derive(serde::Deserialize)]
struct ListedAlert {
    id: String,
}

/// Returns the CPU time of the other threads in seconds, and the bytes that the process has written to files.
fn read_usage() -> anyhow::Result<(f64, f64)> {
    let read_seconds = |clock| Duration::try_from(clock_gettime(clock)).map(|t| t.as_secs_f64());
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let bytes = (counters.lines()).find_map(|line| line.strip_prefix("write_bytes: "));
    Ok((
        read_seconds(ClockId::ProcessCPUTime)? - read_seconds(ClockId::ThreadCPUTime)?,
        bytes.unwrap_or("0").parse()?,
    ))
}

/// Submits new episodes until the backlog of `backlog_count` episodes has been submitted, or else for
/// [`STEADY_DURATION`].
async fn run_phase(
    generator: &mut Generator,
    client: &ApiClient,
    backlog_count: u64,
) -> anyhow::Result<()> {
    let (start, start_usage, start_count) =
        (Instant::now(), read_usage()?, generator.episode_count);
    let (submitted_at, latencies_ms) = (RefCell::new(HashMap::new()), RefCell::new(Vec::new()));
    let submit_verdicts = async {
        let (mut due, mut live_episodes, mut remaining_count) = (start, Vec::new(), backlog_count);
        while remaining_count > 0 || backlog_count == 0 && start.elapsed() < STEADY_DURATION {
            while due <= Instant::now() {
                let id = generator.submit_live_episode(&mut live_episodes);
                submitted_at.borrow_mut().insert(id, Instant::now());
                let gap = -(1.0 - generator.random.random::<f64>()).ln() / EPISODES_PER_SECOND;
                due += Duration::from_secs_f64(gap);
            }
            if remaining_count > 0 && generator.store.get_report_pause() == ReportPause::None {
                let episode = generator.allocate_episode();
                for _ in 0..VERDICTS_PER_BACKLOG_EPISODE {
                    generator.submit_verdict(episode, SAMPLE_SIZE);
                }
                remaining_count -= 1;
                tokio::task::yield_now().await;
            } else {
                tokio::time::sleep(Duration::from_micros(100)).await;
            }
        }
        while !submitted_at.borrow().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let follow_alerts = async {
        let mut position = format!("after={start_count}");
        loop {
            let path = format!("/v1/alerts?{position}&wait=30");
            let page: Page = client.fetch_json(&path).await?;
            position = format!("cursor={}", page.cursor);
            let times = (page.alerts.iter())
                .filter_map(|alert| submitted_at.borrow_mut().remove(&alert.id));
            (latencies_ms.borrow_mut())
                .extend(times.map(|time: Instant| time.elapsed().as_millis()));
        }
    };
    tokio::select! {
        () = submit_verdicts => {}
        result = follow_alerts => return result,
    }
    generator.store.flush().await?;
    let (seconds, usage) = (start.elapsed().as_secs_f64(), read_usage()?);
    let alert_count = (generator.episode_count - start_count) as f64;
    let mut latencies_ms = latencies_ms.into_inner();
    latencies_ms.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|p| latencies_ms[(latencies_ms.len() - 1) * p / 100]);
    println!(
        "{}: {alert_count} alerts in {seconds:.1} s; for each {:.0} us of CPU and {:.0} kB written; \
         latency p50 {p50}, p99 {p99}, max {max} ms",
        if backlog_count == 0 { "steady" } else { "heal" },
        (usage.0 - start_usage.0) / alert_count * 1e6,
        (usage.1 - start_usage.1) / alert_count / 1e3,
    );
    Ok(())
}

/// Runs the store's tasks and its API on one thread, as a console does.
#[tokio::main(flavor = "current_thread")]
async fn serve_store(store: AlertStore, listener: std::net::TcpListener) -> anyhow::Result<()> {
    tokio::spawn(store.run_writer(|| ()));
    tokio::spawn(store.clone().run_checkpoints());
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    Ok(axum::serve(listener, build_router(store, Arc::new(MockMesh))).await?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u64>());
    let stored_count = arguments.next().unwrap_or(Ok(10_000))?;
    let backlog_count = arguments.next().unwrap_or(Ok(20_000))?;
    let directory = tempfile::tempdir()?;
    let store = AlertStore::open(directory.path(), AlertStoreOptions::for_console())?;
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let client = ApiClient::new(&format!("http://{}", listener.local_addr()?), "", None)?;
    let mut generator = Generator {
        store: store.clone(),
        random: ChaCha8Rng::seed_from_u64(1),
        verdict_count: 0,
        episode_count: 0,
    };
    std::thread::spawn(|| serve_store(store, listener));
    while generator.episode_count < stored_count {
        let episode = generator.allocate_episode();
        generator.submit_verdict(episode, STORED_SIZE);
        if episode.is_multiple_of(500) || episode == stored_count {
            generator.store.flush().await?;
        }
    }
    run_phase(&mut generator, &client, 0).await?;
    if backlog_count > 0 {
        run_phase(&mut generator, &client, backlog_count).await?;
    }
    Ok(())
}
