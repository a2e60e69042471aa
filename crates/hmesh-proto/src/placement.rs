//! Who does what, as pure functions of a membership view. All choices use rendezvous hashing, so
//! nodes with equal views agree without a message, and one change of view moves little.

use hmesh_identity::{NodeId, SiteId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Owners per ring partition, and sites that hold the logs of a site ashore.
pub const REPLICA_COUNT: usize = 3;
const MEMBERS_PER_DELEGATE: usize = 16;

/// Returns the sort key of `candidate` for `subject`; the lowest key wins.
pub fn compute_rank_key(subject: u64, candidate: u64) -> u64 {
    xxh3_64_with_seed([subject, candidate].map(u64::to_le_bytes).as_flattened(), 1)
}

/// Returns the sort key of the role order among equal members. The first nodes of that order are the
/// archives, the root of the tree, and the delegates or the gateway.
pub fn compute_role_key(node: NodeId) -> u64 {
    compute_rank_key(u64::MAX, node.0)
}

/// Returns the `archive_count` archives among `enrolled` nodes and their budgets, in role order.
pub fn choose_archives(
    enrolled: impl Iterator<Item = (NodeId, u32)>,
    archive_count: usize,
) -> Vec<(NodeId, u32)> {
    let mut nodes: Vec<_> = enrolled.collect();
    nodes
        .sort_by_cached_key(|(node, budget)| (std::cmp::Reverse(*budget), compute_role_key(*node)));
    nodes.truncate(archive_count.max(REPLICA_COUNT));
    nodes
}

pub fn count_delegates(member_count: usize) -> usize {
    (member_count / MEMBERS_PER_DELEGATE).max(REPLICA_COUNT)
}

/// Sorts `nodes` by their rank for `subject`.
pub fn rank_nodes(subject: u64, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
    let mut nodes: Vec<NodeId> = nodes.into_iter().collect();
    nodes.sort_by_cached_key(|node| compute_rank_key(subject, node.0));
    nodes
}

/// Iterates without end over the replicas of `subject` in rank order, each as a site and a rank
/// among that site's delegates. Every site is used once before any is used twice.
pub fn rank_replicas(
    subject: u64,
    sites: &[SiteId],
) -> impl Iterator<Item = (SiteId, usize)> + use<> {
    let mut sites = sites.to_vec();
    sites.sort_by_cached_key(|site| compute_rank_key(subject, site.0.into()));
    let site_count = sites.len();
    sites
        .into_iter()
        .cycle()
        .enumerate()
        .map(move |(index, site)| (site, index / site_count))
}

/// Returns the ranking subject of the mirrors of `site`, distinct from every partition number.
pub fn get_mirror_subject(site: SiteId) -> u64 {
    1 << 32 | u64::from(site.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_spread_over_as_many_sites_as_there_are() {
        for site_count in 1..6u32 {
            let sites: Vec<SiteId> = (1..=site_count).map(SiteId).collect();
            let replicas: std::collections::BTreeSet<_> =
                rank_replicas(7, &sites).take(REPLICA_COUNT).collect();
            assert_eq!(replicas.len(), REPLICA_COUNT);
            let first_ranked = replicas.iter().filter(|(_, rank)| *rank == 0).count();
            assert_eq!(first_ranked, REPLICA_COUNT.min(site_count as usize));
        }
        assert_eq!(rank_replicas(7, &[]).count(), 0);
    }
}
