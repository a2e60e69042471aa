//! Who does what, as pure functions of a membership view. All choices use rendezvous hashing, so
//! nodes with equal views agree without a message, and one change of view moves little.

use hmesh_identity::{NodeId, SiteId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Owners per ring partition, and sites that hold the logs of a site ashore.
pub const REPLICA_COUNT: usize = 3;
pub const TREE_FANOUT: usize = 8;
const MEMBERS_PER_DELEGATE: usize = 16;

/// Returns the sort key of `candidate` for `subject`; the lowest key wins.
pub fn compute_rank_key(subject: u64, candidate: u64) -> u64 {
    xxh3_64_with_seed([subject, candidate].map(u64::to_le_bytes).as_flattened(), 1)
}

/// Returns the sort key of the order that fills the tree from its root. The first nodes of that
/// order are also the delegates or the gateway, which therefore receive evidence first.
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

/// Returns the parent of the node at `index` of the role order. Level `d` holds the next `8^d`
/// nodes. A parent always precedes its child, so differing views cannot form a cycle.
pub fn find_parent(order: &[NodeId], index: usize) -> Option<NodeId> {
    let (mut level_above, mut level) = (0..0, 0..1);
    while !level.contains(&index) {
        let next_level = level.end..level.end + level.len() * TREE_FANOUT;
        level_above = std::mem::replace(&mut level, next_level);
    }
    order[level_above]
        .iter()
        .copied()
        .min_by_key(|parent| compute_rank_key(order[index].0, parent.0))
}

/// Returns how many of the first nodes in a role order of `node_count` can have a child.
pub fn count_parents(node_count: usize) -> usize {
    let level_ends = std::iter::successors(Some(0), |end| Some(end * TREE_FANOUT + 1));
    level_ends
        .take_while(|end| *end < node_count)
        .last()
        .unwrap_or(0)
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
    fn a_tree_of_500_nodes_has_one_root_and_depth_three() {
        let order: Vec<NodeId> = (0..500).map(NodeId).collect();
        for index in 0..order.len() {
            let ancestors: Vec<usize> = std::iter::successors(Some(index), |index| {
                find_parent(&order, *index).map(|parent| parent.0 as usize)
            })
            .collect();
            assert!(ancestors.len() <= 4);
            assert!(
                ancestors[1..]
                    .iter()
                    .all(|parent| *parent < count_parents(500))
            );
            assert_eq!(ancestors.last(), Some(&0));
        }
    }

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
