//! Fills a console's store with synthetic alerts, and times the analysts' queries over HTTP.
//!
//! Usage: `cargo run --release -p hmesh-console --example search_benchmark -- ALERT_COUNT [SEED]`

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use hmesh_alerts::testing::{MockMesh, build_alert, build_position};
use hmesh_alerts::{AlertStore, AlertStoreOptions, build_router};
use hmesh_console::ApiClient;
use hmesh_proto::{Alert, AlertEvidence, VerdictOutcome};
use rand::{Rng, SeedableRng};

const RUN_COUNT: usize = 5;
const BATCH_SIZE: u64 = 1000;
const PROOF_BYTES: usize = 2500;

/// The name, title and level of each rule, from the most frequent.
const RULES: [(&str, &str, &str); 4] = [
    ("ip_risk", "Low and slow intrusion from one address", "high"),
    ("port_sweep", "One address probes many hosts", "medium"),
    (
        "account_guessing",
        "Password guessing against one account",
        "low",
    ),
    ("takeover", "Login after distributed failures", "critical"),
];

const QUERIES: [&str; 16] = [
    "alerts?after=500&limit=1000",
    "incidents",
    "incidents?before=500",
    "incidents?state=closed",
    "incidents?level=critical&site=vessel-07",
    "incidents?level=high&rule=port_sweep&state=open",
    "incidents?search=7",
    "incidents?search=203.0.",
    "incidents?search=198.51.100.23",
    "incidents?search=user-4242",
    "incidents?search=absent",
    "incidents?search=vessel-03-017",
    "incidents?search=vessel-03-099",
    "incidents?search=intrusion&state=open",
    // Frequent terms that never occur together are the index's worst case.
    "incidents?search=intrusion&rule=port_sweep",
    "incidents?search=intrusion+address+probes+hosts",
];

fn generate_alert(random: &mut impl Rng, index: u64) -> Alert {
    // Skewed, but most entities are new, so nearly every alert is an incident of its own.
    let entity_number = (random.random::<f64>().powi(3) * 1e8) as u32;
    let rule_index = (random.random::<f64>().powi(2) * 4.0) as usize;
    let mut alert = build_alert(
        &format!("user-{entity_number}"),
        490_000 + index as i64 / 300,
    );
    if rule_index < 2 {
        let address = std::net::Ipv4Addr::from(entity_number.wrapping_mul(2_654_435_761));
        alert.entity = [("source.ip".to_owned(), address.to_string())].into();
    }
    let (rule, title, level) = RULES[rule_index];
    (alert.rule, alert.title, alert.level) = (rule.into(), title.into(), level.into());
    alert.id = format!("{:032x}", random.random::<u128>());
    alert.tags = vec!["attack.credential-access".into(), "attack.t1110".into()];
    alert.evidence = (0..random.random_range(3..8))
        .map(|_| {
            let (site, node_count) = match random.random_bool(0.35) {
                true => (format!("vessel-{:02}", random.random_range(1..=40)), 50),
                false => (format!("port-{:02}", random.random_range(1..=15)), 250),
            };
            let node = format!("{site}-{:03}", random.random_range(1..=node_count));
            AlertEvidence {
                node,
                site,
                ..alert.evidence[0].clone()
            }
        })
        .collect();
    alert.sources = alert
        .evidence
        .iter()
        .map(|item| item.node.clone())
        .collect();
    alert
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u64>());
    let alert_count = arguments.next().context("ALERT_COUNT is missing")??;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(arguments.next().unwrap_or(Ok(1))?);
    let directory = tempfile::tempdir()?;
    let store = AlertStore::open(directory.path(), AlertStoreOptions::for_console())?;
    let start = Instant::now();
    for index in 1..=alert_count {
        let outcome = VerdictOutcome::Accepted {
            alert: generate_alert(&mut random, index),
            proof: vec![1; PROOF_BYTES],
        };
        store.submit(build_position(index), Box::new(outcome));
        if index % BATCH_SIZE == 0 || index == alert_count {
            store.flush().await?;
        }
    }
    println!(
        "{alert_count} alerts stored at {:.0}/s in {} MiB",
        alert_count as f64 / start.elapsed().as_secs_f64(),
        directory.path().join("alerts.sqlite").metadata()?.len() >> 20
    );

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let client = ApiClient::new(&format!("http://{}", listener.local_addr()?), "", None)?;
    tokio::spawn(axum::serve(listener, build_router(store, Arc::new(MockMesh))).into_future());
    let list: serde_json::Value = client.fetch_json("/v1/incidents?limit=0").await?;
    println!(
        "{} incidents\nmedian_ms  max_ms  rows  query",
        list["counts"]["state"]["open"]
    );
    for query in QUERIES {
        let (mut durations_ms, mut body) = (Vec::new(), Vec::new());
        for _ in 0..RUN_COUNT {
            let start = Instant::now();
            body = client.fetch_bytes(&format!("/v1/{query}")).await?;
            durations_ms.push(start.elapsed().as_secs_f64() * 1000.0);
        }
        durations_ms.sort_by(f64::total_cmp);
        let body: serde_json::Value = serde_json::from_slice(&body)?;
        let rows = body["incidents"].as_array().or(body["alerts"].as_array());
        let (median_ms, max_ms) = (durations_ms[RUN_COUNT / 2], durations_ms[RUN_COUNT - 1]);
        println!(
            "{median_ms:9.1} {max_ms:7.1} {:5}  {query}",
            rows.map_or(0, Vec::len)
        );
    }
    Ok(())
}
