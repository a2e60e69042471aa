//! Faults aimed at the nodes that hold a role.

use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Client, Cluster, Layout};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::faults::{Cut, DOWNTIME_MS, Fault, FaultKind, is_disturbed, is_free, may_lack_contact};
use super::options::{LoadOptions, Scenario};

/// Isolations are three rounds or more apart, which is longer than any downtime.
const ROUND_MS: i64 = 12_000;
pub(super) const ROLES: [Role; 4] = [Role::TreeRoot, Role::Gateway, Role::Mirror, Role::RingOwner];
const KINDS: [FaultKind; 4] = [
    FaultKind::Kill,
    FaultKind::Pause,
    FaultKind::Wipe,
    FaultKind::Isolate,
];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Role {
    TreeRoot,
    Gateway,
    /// The mirror at which a vessel's uplink ends.
    Mirror,
    RingOwner,
}

/// The reply to `GET /v1/roles`.
#[derive(Deserialize)]
pub(super) struct RolesReply {
    tree_root: bool,
    pub(super) gateway: bool,
    pub(super) mirrored_sites: Vec<String>,
    pub(super) uplink_sites: Vec<String>,
    owned_partition_count: usize,
}

/// Returns the roles that `node` holds now, in its own view.
pub(super) fn fetch_roles(client: &Client) -> anyhow::Result<Vec<Role>> {
    let reply: RolesReply = client.get_json("/v1/roles")?;
    let is_held = |role: &Role| match role {
        Role::TreeRoot => reply.tree_root,
        Role::Gateway => reply.gateway,
        Role::Mirror => !reply.uplink_sites.is_empty(),
        Role::RingOwner => reply.owned_partition_count > 0,
    };
    Ok(ROLES.into_iter().filter(is_held).collect())
}

/// Returns the roles of each node.
pub(super) fn fetch_fleet_roles(cluster: &Cluster) -> anyhow::Result<Vec<Vec<Role>>> {
    let layout = cluster.get_layout();
    anyhow::ensure!(
        layout.machines.len() == 1,
        "the scenarios `failover`, `slow` and `promises` need a cluster on one machine"
    );
    let nodes = Vec::from_iter(layout.get_nodes());
    map_parallel(&nodes, |node| fetch_roles(&cluster.get_client(node)))
        .into_iter()
        .collect()
}

/// Appends one round after another to `faults`. Sixteen rounds pair each role with each kind.
/// The members are the initial holders; [`super::schedule::Schedule`] follows a role that has moved.
pub(super) fn plan_role_faults(
    options: &LoadOptions,
    layout: &Layout,
    start_ms: i64,
    cut: Option<&Cut>,
    faults: &mut Vec<Fault>,
    random: &mut impl Rng,
) {
    let end_ms = start_ms + options.get_duration_ms();
    for (round, begin_ms) in (start_ms + ROUND_MS / 2..end_ms)
        .step_by(ROUND_MS as usize)
        .enumerate()
    {
        let role = ROLES[round % ROLES.len()];
        let kinds: &[_] = match (options.scenario, options.slow_syncs) {
            (Scenario::Slow, false) => &[FaultKind::Stutter],
            (Scenario::Slow, true) => &[FaultKind::Stutter, FaultKind::SlowSync],
            _ => &KINDS,
        };
        let kind = kinds[(round + round / ROLES.len()) % kinds.len()];
        let period_ms = begin_ms..end_ms.min(begin_ms + random.random_range(DOWNTIME_MS));
        let target_count = match (role, kind) {
            (Role::RingOwner, FaultKind::Kill | FaultKind::Pause) => 3,
            (Role::RingOwner, FaultKind::Wipe) => 2,
            _ => 1,
        };
        let mut holders: Vec<usize> = (0..options.node_roles.len())
            .filter(|&node| {
                options.node_roles[node].contains(&role) && is_free(faults, node, &period_ms)
            })
            .collect();
        holders.shuffle(random);
        for member in holders.into_iter().take(target_count) {
            let is_possible = match kind {
                FaultKind::Wipe => !may_lack_contact(layout, cut, member, &period_ms),
                // A cluster has one network partition at a time.
                FaultKind::Isolate => {
                    !cut.is_some_and(|cut| is_disturbed(&period_ms, &cut.period_ms))
                }
                _ => true,
            };
            faults.push(Fault {
                member,
                kind: if is_possible { kind } else { FaultKind::Kill },
                role: Some(role),
                period_ms: period_ms.clone(),
            });
        }
    }
}
