//! Both sides of reading light traffic in batches: the CPU time that it saves, and the latency that it adds.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::ensure;
use hmesh_cluster::{get_unix_ms, wait_until};
use hmesh_proto::Timestamp;
use hmesh_rules::RuleSource;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::IngestOptions;
use super::clients::Input;
use super::comparison::measure_receiver;
use super::lines::{Lines, generate_line};
use super::node::Node;
use super::workload::{MATCHING_SHARE, USUAL_EVENTS_PER_S};
use crate::load::Distribution;

const ALERT_TIMEOUT: Duration = Duration::from_secs(10);
/// One line in this many completes an attack.
const LINES_PER_ATTACK: usize = 25;
const MARKER_RULES: &str = "\
name: marker_failure
detection: {selection: {user.name: marker}, condition: selection}
---
name: marker
correlation: {type: event_count, rules: [marker_failure], group-by: [source.ip], timespan: 1h, condition: {gte: 2}}
";

pub(super) fn measure_read_delays(options: &IngestOptions) -> anyhow::Result<()> {
    println!(
        "At {USUAL_EVENTS_PER_S} lines/s: % of a core, and milliseconds from sending an attack's last line to its alert on another node"
    );
    let mut rules = hmesh_rules::get_default_sources();
    rules.push(RuleSource {
        path: "marker.yml".into(),
        text: MARKER_RULES.into(),
    });
    let count = (USUAL_EVENTS_PER_S * f64::from(options.seconds)) as usize;
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(options.seed);
    for input in [Input::Tcp, Input::Udp, Input::Relp] {
        for delay_ms in &options.read_delays_ms {
            let settings = format!("[ingest]\nmax_read_delay_ms = {delay_ms}");
            let node = Node::start(&options.get_executable()?, &rules, input, &settings)?;
            let lines = Lines::generate(count, MATCHING_SHARE, random, generate_line);
            let cpu_time = measure_receiver(&node, input, &lines, Some(USUAL_EVENTS_PER_S))?;
            let percent = 100.0 * cpu_time.as_secs_f64() / f64::from(options.seconds);
            let Distribution {
                count,
                p50,
                p99,
                max,
                ..
            } = measure_alerts(&node, input, count, random)?;
            println!(
                "  {input:?}, {delay_ms} ms: {percent:.2}%; p50 {p50}, p99 {p99}, max {max}, {count} alerts"
            );
        }
    }
    Ok(())
}

/// Sends `line_count` lines to `node`, some of which complete an attack that began on its peer.
fn measure_alerts(
    node: &Node,
    input: Input,
    line_count: usize,
    random: &mut impl Rng,
) -> anyhow::Result<Distribution> {
    let get_address = |index: usize| Ipv4Addr::from(0x2d80_0000 + 256 * index as u32).to_string();
    let format_failure = |host: &str, index, port: u16| {
        let (time, address) = (Timestamp(get_unix_ms()), get_address(index));
        format!(
            "<38>{time} {host} sshd[7]: Failed password for marker from {address} port {port} ssh2"
        )
    };
    let attack_indexes = sample(random, line_count, line_count / LINES_PER_ATTACK).into_vec();
    let peer = node.cluster.get_client(1);
    peer.post_events(&Vec::from_iter(
        attack_indexes
            .iter()
            .map(|&index| format_failure("gate", index, 1)),
    ))?;
    std::thread::sleep(Duration::from_secs(1));
    let mut sent_times_ms = BTreeMap::new();
    node.ports
        .send_paced_lines(input, line_count, USUAL_EVENTS_PER_S, |index| {
            if !attack_indexes.contains(&index) {
                return generate_line(get_unix_ms(), false, random);
            }
            sent_times_ms.insert(get_address(index), get_unix_ms());
            format_failure("crane", index, 2)
        })?;
    let mut latencies_ms = Vec::new();
    let has_all_alerts = wait_until(ALERT_TIMEOUT, || {
        let alerts = peer.list_alerts().unwrap_or_default();
        latencies_ms = Vec::from_iter(
            alerts
                .iter()
                .filter(|alert| alert.rule == "marker")
                .filter_map(|alert| {
                    Some(
                        (alert.received_at.as_millisecond()
                            - sent_times_ms.get(&alert.format_entity())?)
                            as f64,
                    )
                }),
        );
        latencies_ms.len() == sent_times_ms.len()
    });
    ensure!(
        has_all_alerts,
        "{} alerts, expected {}",
        latencies_ms.len(),
        sent_times_ms.len()
    );
    Ok(Distribution::new(latencies_ms))
}
