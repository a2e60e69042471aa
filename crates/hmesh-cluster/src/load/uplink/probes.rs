//! Two-step attacks that start ashore and end on the vessel, so that their last event must cross
//! the satellite link.

use std::ops::Range;

use anyhow::ensure;

use super::{VESSEL_SITE, find_gateway};
use crate::load::Distribution;
use crate::load::events::{Signal, render_head, render_tail};
use crate::load::faults::is_disturbed;
use crate::load::report::DETECTION_LIMIT_MS;
use crate::{Alert, Cluster, get_unix_ms, sleep_until};

pub(super) const PROBE_RULE: &str = "covered_tracks";

pub(super) struct Probe {
    entity: std::net::Ipv4Addr,
    acknowledged_ms: anyhow::Result<i64>,
}

fn post_event(
    cluster: &Cluster,
    node: usize,
    signal: Signal,
    entity_bits: u32,
) -> anyhow::Result<i64> {
    let mut line =
        render_head(get_unix_ms(), &cluster.get_layout().members[node].name).into_bytes();
    render_tail(
        &mut line,
        signal.get_template(),
        entity_bits.into(),
        entity_bits,
        0,
    );
    cluster
        .get_client(node)
        .post_events(&[String::from_utf8(line)?])?;
    Ok(get_unix_ms())
}

/// Sends `rate` probes a second. They avoid the gateway, which a scenario may kill.
pub(super) fn send_probes(cluster: &Cluster, period_ms: &Range<i64>, rate: i64) -> Vec<Probe> {
    let layout = cluster.get_layout();
    let gateway = find_gateway(cluster).ok();
    let (vessel, shore): (Vec<usize>, Vec<usize>) = layout
        .get_nodes()
        .filter(|node| Some(*node) != gateway)
        .partition(|node| layout.get_site_index(*node) == VESSEL_SITE);
    let send_probe = |index: usize| {
        sleep_until(period_ms.start + index as i64 * 1_000 / rate);
        let entity_bits = 10 << 24 | index as u32;
        let post_step = |nodes: &[usize], signal| {
            post_event(cluster, nodes[index % nodes.len()], signal, entity_bits)
        };
        Probe {
            entity: entity_bits.into(),
            acknowledged_ms: post_step(&shore, Signal::LogDeletion)
                .and_then(|_| post_step(&vessel, Signal::ServiceStop)),
        }
    };
    (0..((period_ms.end - period_ms.start) * rate / 1_000) as usize)
        .map(send_probe)
        .collect()
}

/// Prints the detection latency of the probes, and fails unless each has an alert.
pub(super) fn check_probes(
    probes: &[Probe],
    alerts: &[Alert],
    outages_ms: &[Range<i64>],
) -> anyhow::Result<()> {
    let (mut connected_ms, mut recovered_ms) = (Vec::new(), Vec::new());
    for probe in probes {
        let sent_ms = *probe
            .acknowledged_ms
            .as_ref()
            .map_err(|error| anyhow::anyhow!("probe {}: {error:#}", probe.entity))?;
        let entity = probe.entity.to_string();
        let Some(alert) = alerts
            .iter()
            .find(|alert| alert.rule == PROBE_RULE && alert.format_entity() == entity)
        else {
            continue;
        };
        let received_ms = alert.received_at.as_millisecond();
        let interval_ms = sent_ms..received_ms.min(sent_ms + DETECTION_LIMIT_MS);
        match outages_ms
            .iter()
            .rfind(|outage_ms| is_disturbed(&interval_ms, outage_ms))
        {
            Some(outage_ms) => {
                recovered_ms.push((received_ms - sent_ms.max(outage_ms.end)).max(0) as f64)
            }
            None => connected_ms.push((received_ms - sent_ms) as f64),
        }
    }
    let missed_count = probes.len() - connected_ms.len() - recovered_ms.len();
    for (class, samples) in [
        ("connected", connected_ms),
        ("during a cut or within 10 s, from the heal", recovered_ms),
    ] {
        let Distribution {
            count,
            p50,
            p99,
            max,
        } = Distribution::new(samples);
        if count > 0 {
            println!("{count} probes {class}: p50 {p50} ms, p99 {p99} ms, max {max} ms");
        }
    }
    ensure!(
        missed_count == 0,
        "{missed_count} of {} probes had no alert when the run ended",
        probes.len()
    );
    Ok(())
}
