//! When each watch leaves its stage.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::RuleId;

use crate::context::QueueId;
use crate::wire::Priority;

/// The watches of one queue that await an answer. Further ones wait, so that a handoff or a storm
/// requests verdicts and facts only as fast as they arrive.
pub const MAX_UNANSWERED_WATCHES: usize = 256;
/// The limit of the other kinds, which are rarely awaited. A handoff then takes a fraction of each holder's thread.
const MAX_UNANSWERED_UNLIKELY_WATCHES: usize = 64;
/// Each of these is decided again, and counts as unanswered meanwhile. More would fill the decider's queue.
const MAX_UNCONFIRMABLE_WATCHES: usize = 16;
/// At the limit of started watches, another waits this long for room. It then starts anyway, because the
/// others may wait for a site that is cut off.
const ROOM_TIMEOUT_MS: i64 = 60_000;
/// A rule with less than this share of the limit of started watches does not wait for room.
const RESERVED_SHARE_DIVISOR: usize = 64;

/// What has made an episode a candidate. Each class has its own queues and its own share of each site's
/// window, so old episodes delay no new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WatchClass {
    /// A live change.
    New,
    /// Stored records, of a window that is open or has just closed.
    Open,
    /// Stored records, of an older window.
    Closed,
}

impl WatchClass {
    pub fn get_priority(self) -> Priority {
        match self {
            Self::New | Self::Open => Priority::Live,
            Self::Closed => Priority::Backlog,
        }
    }
}

/// How likely a watch is to find an episode that has no alert. Like the classes, the kinds delay no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WatchKind {
    Regular,
    /// A site claims to have its verdict.
    Claimed,
    /// Its verdict is a sample whose other evidence is unreachable, as most are during a network partition.
    Unconfirmable,
    /// Only a preview's default makes it a candidate. It asks only that vessel, until a fact arrives.
    Speculative,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueKey {
    pub class: WatchClass,
    pub kind: WatchKind,
    pub rule: RuleId,
    /// Whether another owner ranks first.
    pub is_standby: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Scheduled,
    /// The first owner is working through this queue.
    Held(QueueId),
    /// Claimed verdicts have been requested, or the facts that confirm a sampled one.
    AwaitingVerdicts,
    AwaitingFirstPage,
    /// Like [`Self::Running`], but it still counts as unanswered.
    Deciding,
    Running,
}

/// A watch's entry in the queues.
#[derive(Clone, Copy)]
pub struct QueueEntry {
    pub id: u64,
    pub key: QueueKey,
    pub stage: Stage,
    /// The end of `stage`, unless that is [`Stage::Running`].
    pub deadline_ms: i64,
    /// The watch's memory, as a multiple of that of one with a short key.
    pub weight: usize,
}

/// The deadlines and ids of the watches with one [`QueueKey`].
#[derive(Default)]
struct Queue {
    scheduled: BTreeSet<(i64, u64)>,
    unanswered: BTreeSet<(i64, u64)>,
    /// The weight of the watches in `scheduled`, and of the others.
    weights: [usize; 2],
    /// When a watch last got an answer, or the queue last had no unanswered one.
    progress_ms: i64,
}

impl Queue {
    /// Returns the next deadline, and its watch. A scheduled one waits `delay_ms` longer.
    fn find_next(&self, kind: WatchKind, delay_ms: i64) -> Option<(i64, u64)> {
        let max_count = match kind {
            WatchKind::Regular => MAX_UNANSWERED_WATCHES,
            WatchKind::Unconfirmable => MAX_UNCONFIRMABLE_WATCHES,
            WatchKind::Claimed | WatchKind::Speculative => MAX_UNANSWERED_UNLIKELY_WATCHES,
        };
        let scheduled = (self.scheduled.first())
            .filter(|_| self.unanswered.len() < max_count)
            .map(|(due_ms, id)| (due_ms.saturating_add(delay_ms), *id));
        let unanswered = self.unanswered.first().copied();
        unanswered.into_iter().chain(scheduled).min()
    }

    fn get_set(&mut self, stage: Stage) -> Option<&mut BTreeSet<(i64, u64)>> {
        match stage {
            Stage::Scheduled | Stage::Held(_) => Some(&mut self.scheduled),
            Stage::AwaitingVerdicts | Stage::AwaitingFirstPage | Stage::Deciding => {
                Some(&mut self.unanswered)
            }
            Stage::Running => None,
        }
    }

    fn get_weight(&mut self, stage: Stage) -> &mut usize {
        &mut self.weights[usize::from(!matches!(stage, Stage::Scheduled | Stage::Held(_)))]
    }
}

/// Neither a storm of one rule nor a handoff delays the other watches.
#[derive(Default)]
pub struct Queues {
    queues: BTreeMap<QueueKey, Queue>,
    held: BTreeSet<(QueueId, u64)>,
}

impl Queues {
    /// Returns the weight of the scheduled watches of `key`. Those of [`WatchClass::Open`] get only the
    /// room that the new ones leave, so these count too.
    pub fn get_scheduled_weight(&self, key: QueueKey) -> usize {
        let get_weight = |class| {
            (self.queues.get(&QueueKey { class, ..key })).map_or(0, |queue| queue.weights[0])
        };
        match key.class {
            WatchClass::Open => get_weight(WatchClass::Open) + get_weight(WatchClass::New),
            class => get_weight(class),
        }
    }

    pub fn get_max_scheduled_weight(&self) -> usize {
        let weights = self
            .queues
            .keys()
            .map(|key| self.get_scheduled_weight(*key));
        weights.max().unwrap_or(0)
    }

    pub fn get_started_weight(&self) -> usize {
        self.queues.values().map(|queue| queue.weights[1]).sum()
    }

    /// Iterates over the next deadline of each queue, with a limit of `max_weight` for the started watches.
    pub fn iter_deadlines(&self, max_weight: usize) -> impl Iterator<Item = (i64, u64)> {
        let is_full = self.get_started_weight() >= max_weight;
        self.queues.iter().filter_map(move |(key, queue)| {
            let must_wait = is_full && queue.weights[1] > max_weight / RESERVED_SHARE_DIVISOR;
            queue.find_next(key.kind, i64::from(must_wait) * ROOM_TIMEOUT_MS)
        })
    }

    /// Iterates over the rules of which at least `min_count` new watches of the first rank are unanswered,
    /// each with the time of its last progress.
    pub fn iter_busy_rules(&self, min_count: usize) -> impl Iterator<Item = (RuleId, i64)> {
        (self.queues.iter())
            .filter(|(key, _)| {
                (key.class, key.kind, key.is_standby)
                    == (WatchClass::New, WatchKind::Regular, false)
            })
            .filter(move |(_, queue)| queue.unanswered.len() >= min_count)
            .map(|(key, queue)| (key.rule, queue.progress_ms))
    }

    pub fn list_held_ids(&self, queue: QueueId) -> Vec<u64> {
        let held = self.held.range((queue, 0)..=(queue, u64::MAX));
        held.map(|(_, id)| *id).collect()
    }

    pub fn record_answer(&mut self, key: QueueKey, clock_ms: i64) {
        self.queues.entry(key).or_default().progress_ms = clock_ms;
    }

    pub fn record_request(&mut self, key: QueueKey, clock_ms: i64) {
        if (self.queues.get(&key)).is_none_or(|queue| queue.unanswered.is_empty()) {
            self.record_answer(key, clock_ms);
        }
    }

    pub fn insert_entry(&mut self, entry: &QueueEntry) {
        let queue = self.queues.entry(entry.key).or_default();
        *queue.get_weight(entry.stage) += entry.weight;
        if let Some(set) = queue.get_set(entry.stage) {
            set.insert((entry.deadline_ms, entry.id));
        }
        if let Stage::Held(id) = entry.stage {
            self.held.insert((id, entry.id));
        }
    }

    pub fn remove_entry(&mut self, entry: &QueueEntry) {
        let queue = self.queues.entry(entry.key).or_default();
        *queue.get_weight(entry.stage) -= entry.weight;
        if let Some(set) = queue.get_set(entry.stage) {
            set.remove(&(entry.deadline_ms, entry.id));
        }
        if let Stage::Held(id) = entry.stage {
            self.held.remove(&(id, entry.id));
        }
    }

    pub fn update_entry(&mut self, entry: &mut QueueEntry, update: impl FnOnce(&mut QueueEntry)) {
        self.remove_entry(entry);
        update(entry);
        self.insert_entry(entry);
    }

    pub fn set_kind(&mut self, entry: &mut QueueEntry, kind: WatchKind) {
        self.update_entry(entry, |entry| entry.key.kind = kind);
    }

    pub fn set_stage(&mut self, entry: &mut QueueEntry, stage: Stage, deadline_ms: i64) {
        self.update_entry(entry, |entry| {
            (entry.stage, entry.deadline_ms) = (stage, deadline_ms)
        });
    }
}
