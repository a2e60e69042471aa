//! The verdicts that wait for a commit. The mesh checks a storm's verdicts faster than the store
//! commits them, so the rules share each batch.

use std::collections::HashMap;

use hmesh_verdict::alert::VerdictOutcome;

use super::verdicts::PendingVerdict;

/// A new alert waits for the commit in progress, and for its own.
pub const MAX_BATCH_VERDICTS: usize = 128;

#[derive(Default)]
pub struct Queue {
    pub verdicts: Vec<PendingVerdict>,
    /// Includes the verdicts of a commit in progress.
    pub uncommitted_count: usize,
    pub has_overflowed: bool,
    /// Whether the last commit failed, or left verdicts for the next.
    pub is_behind: bool,
}

impl Queue {
    /// Removes the oldest verdicts of each rule in turn, and returns them in their order of arrival.
    pub fn take_batch(&mut self) -> Vec<PendingVerdict> {
        // A quarantine can withdraw an alert, so it changes order with no other verdict.
        let (mut quarantine_count, mut counts_by_rule) = (0, HashMap::<(&str, bool), usize>::new());
        let mut last_turn = 0;
        let ranks = self.verdicts.iter().enumerate().map(|(index, verdict)| {
            let turn = match &*verdict.outcome {
                VerdictOutcome::Accepted { alert, .. }
                | VerdictOutcome::Finding { finding: alert, .. } => {
                    let count = counts_by_rule
                        .entry((&alert.rule, alert.finding))
                        .or_default();
                    *count += 1;
                    last_turn = last_turn.max(*count);
                    *count
                }
                // It follows the alert that has made it redundant.
                VerdictOutcome::Duplicate => last_turn,
                VerdictOutcome::Quarantined { .. } | VerdictOutcome::RevocationsApplied => {
                    quarantine_count += 1;
                    0
                }
            };
            (quarantine_count, turn, index)
        });
        let ranks = Vec::from_iter(ranks);
        if ranks.len() <= MAX_BATCH_VERDICTS {
            return std::mem::take(&mut self.verdicts);
        }
        let limit = *ranks.clone().select_nth_unstable(MAX_BATCH_VERDICTS).1;
        let mut ranks = ranks.into_iter();
        (self.verdicts.extract_if(.., |_| ranks.next() < Some(limit))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::alerts::find_alert;
    use crate::store::metadata::get_last_sequence;
    use crate::testing::{build_alert, build_position, submit_alert};
    use crate::{AlertStore, AlertStoreOptions};

    #[test]
    fn a_duplicate_overtakes_no_alert() {
        let (alert, proof) = (build_alert("ops", 1), Vec::new());
        let mut outcomes = vec![VerdictOutcome::Accepted { alert, proof }; MAX_BATCH_VERDICTS + 1];
        outcomes.push(VerdictOutcome::Duplicate);
        let mut queue = Queue::default();
        (queue.verdicts).extend(outcomes.into_iter().map(|outcome| PendingVerdict {
            position: build_position(0),
            outcome: Box::new(outcome),
            received_at: Default::default(),
        }));
        queue.take_batch();
        assert_eq!(*queue.take_batch()[1].outcome, VerdictOutcome::Duplicate);
    }

    #[tokio::test]
    async fn a_single_source_mark_applies_to_an_alert_beyond_the_first_batch() {
        let directory = tempfile::tempdir().unwrap();
        let store = AlertStore::open(directory.path(), AlertStoreOptions::for_console()).unwrap();
        let mut alert_id = String::new();
        for index in 0..2 * MAX_BATCH_VERDICTS as u64 {
            let alert = build_alert(&index.to_string(), 1);
            alert_id = alert.id.clone();
            submit_alert(&store, index, alert);
        }
        (store.mark_single_source(alert_id.clone(), "node".into()))
            .await
            .unwrap();
        store.flush().await.unwrap();
        let stored = store.read(move |connection| find_alert(connection, &alert_id));
        assert!(stored.await.unwrap().unwrap().single_source);
    }

    #[tokio::test]
    async fn an_alert_overtakes_the_storm_of_another_rule_and_a_flush_commits_both() {
        const STORM_COUNT: u64 = 3 * MAX_BATCH_VERDICTS as u64;
        let directory = tempfile::tempdir().unwrap();
        let store = AlertStore::open(directory.path(), AlertStoreOptions::for_console()).unwrap();
        for index in 0..STORM_COUNT {
            submit_alert(&store, index, build_alert(&index.to_string(), 1));
        }
        let mut alert = build_alert("ops", 1);
        alert.rule = "other_rule".into();
        submit_alert(&store, STORM_COUNT, alert.clone());
        let stored = store.read(move |connection| find_alert(connection, &alert.id));
        assert_eq!(
            stored.await.unwrap().unwrap().sequence,
            MAX_BATCH_VERDICTS as i64
        );
        store.flush().await.unwrap();
        assert_eq!(
            store.read(get_last_sequence).await.unwrap(),
            STORM_COUNT as i64 + 1
        );
    }
}
