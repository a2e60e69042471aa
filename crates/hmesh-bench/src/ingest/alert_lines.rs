//! The time of `GET /v1/alerts/ID/lines` for two sizes of alert and of line store.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_cluster::wait_until;
use hmesh_proto::Timestamp;
use hmesh_rules::RuleSource;
use serde_json::Value;

use super::IngestOptions;
use super::comparison::{BULK_HTTP, Receiver};
use super::node::Node;

const ADDRESS: &str = "45.0.0.1";
/// The node stores this many lines for each of the alert's.
const STORED_LINE_FACTOR: usize = 50;
const TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn measure_alert_lines(options: &IngestOptions) -> anyhow::Result<()> {
    println!("Fetching the original lines of an alert, among {STORED_LINE_FACTOR} times as many");
    let own = ("hmesh", options.get_executable()?);
    for (label, executable) in [own]
        .into_iter()
        .chain(options.baseline.clone().map(|path| ("baseline", path)))
    {
        for event_count in [200, 2000] {
            let (line_count, elapsed) = time_fetch(&executable, event_count)?;
            println!("  {label:10}{line_count:5} lines in {elapsed:.1?}");
        }
    }
    Ok(())
}

/// Raises an alert of `event_count` events. Returns the number of its lines, and the time to fetch them.
fn time_fetch(executable: &Path, event_count: usize) -> anyhow::Result<(usize, Duration)> {
    let text = format!(
        "name: failure\ndetection: {{selection: {{event.outcome: failure}}, condition: selection}}\n---\nname: failures\n\
         correlation: {{type: event_count, rules: [failure], group-by: [source.ip], timespan: 1h, condition: {{gte: {event_count}}}}}\n"
    );
    let rules = [RuleSource {
        path: "rules.yml".into(),
        text,
    }];
    let node = Node::start(executable, &rules, BULK_HTTP, "")?;
    let (start_ms, stored_count) = (
        hmesh_cluster::get_unix_ms() - 60_000,
        event_count * STORED_LINE_FACTOR,
    );
    let lines = Vec::from_iter((0..stored_count).map(|index| {
        let time = Timestamp(start_ms + (index * 60_000 / stored_count) as i64);
        let address = match index % STORED_LINE_FACTOR {
            0 => ADDRESS.into(),
            _ => std::net::Ipv4Addr::from(0x2e00_0000 + index as u32).to_string(),
        };
        format!("<38>{time} crane-{} sshd[{index}]: Failed password for root from {address} port 50000 ssh2", index % 7)
    }));
    node.send_lines(BULK_HTTP, &lines[1..], None)?;
    let peer = node.cluster.get_client(1);
    peer.post_events(&lines[..1])?;
    let console = (node.cluster).get_client(node.cluster.get_layout().get_console_index());
    let alert = console
        .wait_for_alert(ADDRESS, TIMEOUT)
        .context("no alert arrived")?;
    // The verdict has a sample, which the console completes.
    let is_complete = || {
        let stored = console.get_json::<Value>(&format!("/v1/alerts/{}", alert.id));
        stored.is_ok_and(|stored| stored["evidence"].get(event_count - 1).is_some())
    };
    ensure!(
        wait_until(TIMEOUT, is_complete),
        "the alert has fewer than {event_count} events"
    );
    let start = Instant::now();
    let reply: Value = console
        .with_timeout(TIMEOUT)
        .get_json(&format!("/v1/alerts/{}/lines", alert.id))?;
    let (elapsed, items) = (
        start.elapsed(),
        reply["lines"]
            .as_array()
            .context("the reply has no lines")?,
    );
    ensure!(
        items.iter().all(|item| item["status"] == "found"),
        "a line was not found"
    );
    Ok((items.len(), elapsed))
}
