//! The scenario `failover`: the nodes that carry a vessel's uplink are killed together.
//!
//! An uplink does not return to its former mirror, so these faults cannot be planned in advance.

use anyhow::ensure;
use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, Layout, sleep_until};
use serde::{Deserialize, Serialize};

use super::faults::{Fault, FaultKind, execute_outage};
use super::plan::Plan;
use super::roles::RolesReply;

const ROUND_MS: i64 = 45_000;
/// Each round has this long before its fault, and as long after the restart.
const DOWNTIME_MS: i64 = ROUND_MS / 3;

/// The nodes that the scenario `failover` kills.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum FailoverTarget {
    /// The vessel's gateway
    #[default]
    Gateway,
    /// The mirror at which its uplink ends
    Mirror,
    /// All of its mirrors
    Mirrors,
    /// The shore site at which its uplink ends
    Site,
}

impl FailoverTarget {
    /// Returns the nodes to kill for the site `vessel`. `roles` has each node's reply.
    fn select_nodes(self, layout: &Layout, roles: &[RolesReply], vessel: usize) -> Vec<usize> {
        let name = &layout.sites[vessel].name;
        let has_uplink = |node: usize| roles[node].uplink_sites.contains(name);
        let is_target = |&node: &usize| match self {
            Self::Gateway => roles[node].gateway && layout.get_site_index(node) == vessel,
            Self::Mirror => has_uplink(node),
            Self::Mirrors => roles[node].mirrored_sites.contains(name),
            Self::Site => (layout.get_site_nodes(layout.get_site_index(node))).any(has_uplink),
        };
        layout.get_nodes().filter(is_target).collect()
    }
}

/// Causes one fault in each round, at the vessels in turn, and returns what happened to each node.
pub(super) fn execute_failovers(cluster: &Cluster, plan: &Plan) -> anyhow::Result<Vec<Fault>> {
    let (layout, target) = (&plan.layout, plan.options.failover_target);
    let vessels = (0..layout.sites.len()).filter(|&site| layout.sites[site].is_vessel());
    let mut faults = Vec::new();
    for (round, vessel) in (0..plan.options.get_duration_ms() / ROUND_MS).zip(vessels.cycle()) {
        let start_ms = plan.start_ms + round * ROUND_MS + DOWNTIME_MS;
        sleep_until(start_ms);
        let roles = map_parallel(&Vec::from_iter(layout.get_nodes()), |node| {
            cluster.get_client(node).get_json("/v1/roles")
        });
        let roles: Vec<RolesReply> = roles.into_iter().collect::<Result<_, _>>()?;
        let nodes = target.select_nodes(layout, &roles, vessel);
        let name = &layout.sites[vessel].name;
        ensure!(!nodes.is_empty(), "{name} has no target {target:?}");
        let period_ms = execute_outage(
            &(start_ms..start_ms + DOWNTIME_MS),
            || cluster.kill(&nodes),
            || cluster.start(&nodes),
        )?;
        faults.extend(nodes.into_iter().map(|member| Fault {
            member,
            kind: FaultKind::Kill,
            role: None,
            period_ms: period_ms.clone(),
        }));
    }
    ensure!(
        !faults.is_empty(),
        "the scenario `failover` needs a vessel, and a --duration-s of at least {}",
        ROUND_MS / 1_000
    );
    Ok(faults)
}
