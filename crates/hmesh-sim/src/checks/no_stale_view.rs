//! P3: 30 s after a cut, a minority side counts no evidence from the other side. A vessel never
//! counts another site's evidence.

use super::Run;
use crate::timeline::Period;
use crate::{HostIndex, Topology};

const NOTICE_MS: i64 = 30_000;

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    for served in run.iter_verdicts() {
        let Some((decider, decided_ms)) = run.find_decision(served) else {
            continue;
        };
        // Every host that the decider reaches must have had the time to notice the cut.
        let decision_period = &run.history.timeline.get_periods_from(decided_ms)[0];
        let side: Vec<_> = run
            .topology
            .get_nodes()
            .filter(|&host| decision_period.is_same_side(decider, host))
            .collect();
        for source in served
            .alert
            .sources
            .iter()
            .filter_map(|name| run.topology.find_host(name))
        {
            let is_foreign = run.topology.is_on_vessel(decider)
                && !run.topology.get_peers(decider).contains(&source);
            let masked_until_ms =
                run.history
                    .timeline
                    .find_end_ms(decided_ms - NOTICE_MS, |period| {
                        period.hosts[decider].is_healthy
                            && side
                                .iter()
                                .all(|&host| must_mask(run.topology, period, host, source, decider))
                    });
            if is_foreign || masked_until_ms > decided_ms {
                violations.push(format!("host {decider} counted evidence of unreachable host {source} for {:?} at {decided_ms} ms", served.alert.entity));
            }
        }
    }
    violations
}

/// Whether `decider` would have to mask `source` if it were on the side of `host`.
fn must_mask(
    topology: &Topology,
    period: &Period,
    host: HostIndex,
    source: HostIndex,
    decider: HostIndex,
) -> bool {
    let count_on_side = |site| {
        topology
            .get_site_hosts(site)
            .filter(|&other| period.is_same_side(host, other))
            .count()
    };
    let source_peers = topology.get_peers(source);
    let has_site_majority = 2 * count_on_side(topology.get_site(source)) > source_peers.len();
    let shore_sites = topology.get_shore_sites();
    let has_shore_majority = 2 * shore_sites
        .clone()
        .filter(|&site| count_on_side(site) > 0)
        .count()
        > shore_sites.len();
    !(period.is_same_side(host, source)
        || has_site_majority
        || (has_shore_majority && !source_peers.contains(&decider)))
}
