//! When an output makes its next attempt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hmesh_alerts::OutboxEntry;
use tokio::time::Instant;

use super::{FailureKind, MAX_RETRY_DELAY, MIN_RETRY_DELAY};

/// The least average time between the retries of refused alerts, once the pauses have grown.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(1);

/// A class that is due goes next after this many batches of other classes.
const MAX_SKIP_COUNT: usize = 2;

/// The groups of an outbox, by descending priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryClass {
    New,
    Failed,
    Refused,
}

pub fn classify_entry(entry: &OutboxEntry) -> EntryClass {
    match (entry.is_refused, entry.failure_count) {
        (true, _) => EntryClass::Refused,
        (false, 0) => EntryClass::New,
        (false, _) => EntryClass::Failed,
    }
}

struct Backoff {
    delay: Duration,
    next_attempt: Instant,
    /// The failures since the last pause.
    failure_count: usize,
}

impl Default for Backoff {
    fn default() -> Self {
        Self {
            delay: Duration::ZERO,
            next_attempt: Instant::now(),
            failure_count: 0,
        }
    }
}

impl Backoff {
    /// Pauses after `max_failure_count` failures, or after one for each `interval` of the last
    /// pause if that is fewer.
    fn record_failure(&mut self, max_failure_count: usize, interval: Duration) {
        self.failure_count += 1;
        let allowed_count = self.delay.div_duration_f64(interval) as usize;
        if self.failure_count >= allowed_count.min(max_failure_count) {
            self.failure_count = 0;
            self.delay = (self.delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            self.postpone_attempt(self.delay);
        }
    }

    fn postpone_attempt(&mut self, delay: Duration) {
        self.next_attempt = self.next_attempt.max(Instant::now() + delay);
    }
}

/// Only an unavailable receiver delays new alerts. Retries have their own pauses.
#[derive(Default)]
pub struct Schedule {
    receiver: Backoff,
    failed: Backoff,
    refused: Backoff,
    /// For how many batches of other classes each class has been due.
    skip_counts: BTreeMap<EntryClass, usize>,
    /// No retry overtakes a new alert before this time.
    new_priority_end: Option<Instant>,
}

impl Schedule {
    /// Returns which of `due_classes` sends the next batch: the first by priority, unless another has
    /// been skipped [`MAX_SKIP_COUNT`] times.
    pub fn select_class(
        &mut self,
        due_classes: &BTreeSet<EntryClass>,
        now: Instant,
    ) -> Option<EntryClass> {
        let may_overtake = self.new_priority_end <= Some(now);
        let get_skip_count = |class: &EntryClass| self.skip_counts.get(class).copied();
        let overdue = (due_classes.iter())
            .filter(|class| may_overtake && get_skip_count(class) >= Some(MAX_SKIP_COUNT))
            .max_by_key(|class| (get_skip_count(class), Reverse(**class)));
        let selected = *overdue.or(due_classes.first())?;
        for class in due_classes {
            *self.skip_counts.entry(*class).or_default() += 1;
        }
        self.skip_counts.remove(&selected);
        Some(selected)
    }

    /// After a batch of retries, new alerts have priority for as long as it took, so that retries that
    /// time out do not take most of the output's time.
    pub fn record_duration(&mut self, class: EntryClass, started_at: Instant, ended_at: Instant) {
        if class != EntryClass::New {
            self.new_priority_end = Some(ended_at + (ended_at - started_at));
        }
    }

    pub fn get_due_time(&self, entry: &OutboxEntry) -> Instant {
        let backoff = match classify_entry(entry) {
            EntryClass::New => &self.receiver,
            EntryClass::Failed => &self.failed,
            EntryClass::Refused => &self.refused,
        };
        backoff.next_attempt.max(self.receiver.next_attempt)
    }

    /// Records the `results` of one batch, for which `entry_count` entries of `class` were due.
    pub fn record_results(
        &mut self,
        class: EntryClass,
        entry_count: usize,
        results: &[Result<(), FailureKind>],
    ) {
        let get_requested_delay = |result: &Result<(), FailureKind>| match result {
            Err(FailureKind::Unavailable(delay)) => Some(*delay),
            _ => None,
        };
        let has_delivered = results.iter().any(Result::is_ok);
        let requested_delay = results.iter().filter_map(get_requested_delay).max();
        if has_delivered || requested_delay.is_none() {
            self.receiver.delay = Duration::ZERO;
        }
        if let Some(delay) = requested_delay {
            self.receiver.record_failure(1, MIN_RETRY_DELAY);
            return self.receiver.postpone_attempt(delay);
        }
        let (backoff, interval) = match class {
            EntryClass::New => return,
            EntryClass::Failed => (&mut self.failed, MIN_RETRY_DELAY),
            EntryClass::Refused => (&mut self.refused, REFUSAL_INTERVAL),
        };
        match has_delivered {
            true => *backoff = Backoff::default(),
            false => backoff.record_failure(entry_count, interval),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_alerts_have_priority_for_the_duration_of_a_retry() {
        let (mut schedule, start) = (Schedule::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        schedule.record_duration(EntryClass::Failed, start, get_time(15));
        let classes = [EntryClass::New, EntryClass::Failed].into();
        let is_retry = |seconds: &u64| {
            schedule.select_class(&classes, get_time(*seconds)) == Some(EntryClass::Failed)
        };
        assert_eq!(Vec::from_iter((15..37).filter(is_retry)), [30, 33, 36]);
    }

    #[test]
    fn longer_pauses_are_followed_by_more_retries_of_refused_alerts() {
        let mut schedule = Schedule::default();
        let mut retry_counts = vec![0];
        while retry_counts.len() < 10 {
            schedule.record_results(EntryClass::Refused, 64, &[Err(FailureKind::Refused)]);
            *retry_counts.last_mut().unwrap() += 1;
            if schedule.refused.failure_count == 0 {
                retry_counts.push(0);
            }
        }
        assert_eq!(retry_counts[..9], [1, 1, 1, 1, 2, 4, 8, 16, 16]);
    }
}
