//! The problems that nodes report, and how reports merge.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The most listed problems of one kind, and the most kinds and releases.
const MAX_LIST_LENGTH: usize = 16;
const MAX_TEXT_BYTES: usize = 128;

/// The most blocks and unblocks that a fleet holds, as commands. Each may name many values.
pub const MAX_BLOCK_RECORDS: usize = 10_000;

/// A hash of the name of a host that sends logs.
pub type HostHash = u64;
/// Hosts, each with the seconds since its last line.
pub type SilentHosts = Vec<(HostHash, u32)>;

/// One reason why a node may be missing evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Problem {
    /// A name in snake case, such as `node_down`.
    pub kind: String,
    /// The affected node.
    pub node: String,
    /// The affected host or program, if any.
    pub subject: String,
    /// Its size, in a unit that depends on `kind`.
    pub value: i64,
}

/// The state of some nodes of one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Some problems of each kind.
    pub problems: Vec<Problem>,
    /// The number of all problems of each kind.
    pub problem_counts: BTreeMap<String, u32>,
    /// The number of live nodes that run each release.
    pub releases: BTreeMap<String, u32>,
    /// In the report of a whole site, the ids of the blocks, the unblocks and its own renewals that its root has, sorted.
    #[serde(skip)]
    pub block_ids: Vec<u32>,
}

fn add_counts(counts: &mut BTreeMap<String, u32>, added: &BTreeMap<String, u32>) {
    for (name, added_count) in added {
        if name.len() <= MAX_TEXT_BYTES
            && (counts.len() < MAX_LIST_LENGTH || counts.contains_key(name))
        {
            let count = counts.entry(name.clone()).or_default();
            *count = count.saturating_add(*added_count);
        }
    }
}

impl Health {
    /// Whether any live node runs release 0.2.
    pub fn runs_release_0_2(&self) -> bool {
        (self.releases.keys()).any(|release| release.starts_with("0.2."))
    }

    /// Returns the health of a process with `problems`.
    pub fn from_problems(problems: Vec<Problem>) -> Self {
        let mut problem_counts = BTreeMap::new();
        for problem in &problems {
            *problem_counts.entry(problem.kind.clone()).or_default() += 1;
        }
        Self {
            problems,
            problem_counts,
            ..Self::default()
        }
    }

    /// Adds `problems` and their counts.
    pub fn with_problems(mut self, problems: Vec<Problem>) -> Self {
        self.merge(&Self::from_problems(problems));
        self
    }

    /// Adds as much of `other` as the limits allow.
    pub fn merge(&mut self, other: &Self) {
        add_counts(&mut self.problem_counts, &other.problem_counts);
        add_counts(&mut self.releases, &other.releases);
        let is_valid = |problem: &&Problem| {
            self.problem_counts.contains_key(&problem.kind)
                && problem.node.len().max(problem.subject.len()) <= MAX_TEXT_BYTES
        };
        self.problems
            .extend(other.problems.iter().filter(is_valid).cloned());
        self.problems.sort();
        let kinds = self
            .problems
            .chunk_by(|left, right| left.kind == right.kind);
        self.problems = kinds
            .flat_map(|problems| problems.iter().take(MAX_LIST_LENGTH))
            .cloned()
            .collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frequent_kind_is_counted_in_full_and_displaces_no_other() {
        let mut merged = Health::default();
        for (number, kind) in ["clock_skew"; 100]
            .into_iter()
            .chain(["silent_source"])
            .enumerate()
        {
            merged.merge(&Health::from_problems(vec![Problem {
                kind: kind.to_owned(),
                node: number.to_string(),
                ..Problem::default()
            }]));
        }
        assert_eq!(
            Vec::from_iter(merged.problem_counts.into_values()),
            [100, 1]
        );
        assert_eq!(merged.problems[MAX_LIST_LENGTH].kind, "silent_source");
    }
}
