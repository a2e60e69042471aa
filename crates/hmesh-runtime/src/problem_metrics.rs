//! Metrics of the problems of this process and, on a console, of the sites.

use hmesh_proto::{SiteReport, UplinkUsage};

use crate::driver::MeshHandle;
use crate::metrics::MetricsWriter;

/// Writes what keeps this process from its peers or from a role.
pub(crate) fn write_own_problems(writer: &mut MetricsWriter, mesh: &MeshHandle) {
    writer.begin_gauge(
        "mesh_problem",
        "1 for each cause that keeps this process from peers or roles.",
    );
    for problem in mesh.run_query(|mesh| mesh.get_status()).problems {
        writer.write_sample(&[("kind", &problem.kind), ("subject", &problem.subject)], 1);
    }
}

/// Writes the state of each of `sites`.
pub fn write_site_metrics(writer: &mut MetricsWriter, sites: &[SiteReport]) {
    let mut write_gauge = |name, help, get_value: fn(&SiteReport) -> u64| {
        writer.begin_gauge(name, help);
        for report in sites {
            writer.write_sample(&[("site", &report.site)], get_value(report));
        }
    };
    write_gauge(
        "site_members_alive",
        "Live nodes; 0 while the site is not heard.",
        |report| u64::from(report.connected) * report.members_alive as u64,
    );

    write_gauge(
        "site_members_enrolled",
        "Enrolled nodes, as last heard.",
        |report| report.members_enrolled as u64,
    );
    write_gauge(
        "site_backlog_entries",
        "Entries that wait for the site's uplink, as last heard.",
        |report| report.backlog_entries,
    );
    for (name, help, get_value) in [
        (
            "site_uplink_budget_bytes",
            "The daily budget of a metered vessel.",
            (|usage| usage.budget_bytes) as fn(UplinkUsage) -> u64,
        ),
        (
            "site_uplink_used_bytes",
            "Its satellite traffic of the day, as last heard.",
            |usage| usage.used_bytes,
        ),
    ] {
        writer.begin_gauge(name, help);
        for (report, usage) in sites
            .iter()
            .filter_map(|report| Some((report, report.uplink_usage?)))
        {
            writer.write_sample(&[("site", &report.site)], get_value(usage));
        }
    }
    writer.begin_gauge("site_connected", "1 while news from the site is arriving.");
    for report in sites {
        let uplink = serde_json::json!(report.uplink);
        let labels = [
            ("site", &*report.site),
            ("uplink", uplink.as_str().unwrap_or_default()),
        ];
        writer.write_sample(&labels, u8::from(report.connected));
    }
    let mut write_counts =
        |name,
         help,
         label,
         get_counts: fn(&SiteReport) -> &std::collections::BTreeMap<String, u32>| {
            writer.begin_gauge(name, help);
            for report in sites {
                for (value, count) in get_counts(report) {
                    writer.write_sample(&[("site", &report.site), (label, value)], *count);
                }
            }
        };
    write_counts(
        "site_problems",
        "Blind spots, as last heard.",
        "kind",
        |report| &report.health.problem_counts,
    );
    write_counts(
        "site_release_nodes",
        "Live nodes by release, as last heard.",
        "release",
        |report| &report.health.releases,
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_that_is_not_heard_has_no_live_members() {
        for (connected, alive_count) in [(true, 3), (false, 0)] {
            let report = SiteReport {
                site: "aurora".to_owned(),
                uplink: hmesh_identity::Uplink::Satellite,
                is_retired: false,
                connected,
                last_heard_ms: Some(0),
                members_alive: 3,
                members_enrolled: 3,
                backlog_entries: 0,
                uplink_usage: None,
                rule_version: None,
                health: Default::default(),
            };
            let mut writer = MetricsWriter::default();
            write_site_metrics(&mut writer, &[report]);
            let text = writer.into_text();
            for expected in [
                format!("hmesh_site_members_alive{{site=\"aurora\"}} {alive_count}"),
                format!(
                    "hmesh_site_connected{{site=\"aurora\",uplink=\"satellite\"}} {}",
                    u8::from(connected)
                ),
            ] {
                assert!(text.lines().any(|line| line == expected), "{text}");
            }
        }
    }
}
