//! Publishing this node's withheld copies of the events that a decider has asked about.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{EventId, Fact, Key, Rule};
use rustc_hash::FxHashMap;

use super::SummaryBuilder;
use crate::context::Context;
use crate::log::{ChunkId, Coverage, LogId, Position, Stream, derive_facts, get_event_time};
use crate::storage::TimeRange;

/// The entries that share one item of [`WithheldTimes`].
const BLOCK_ENTRIES: u64 = 1024;
/// A power loss can take the end of a log, which peers may have. Its event times span less than this.
const MAX_UNSYNCED_MS: i64 = 10_000;
/// A slice ends with the block in which it has read this many chunks.
const CHUNKS_PER_SLICE: usize = 64;
/// About 2 MB.
const MAX_DATED_CHUNKS: usize = 28_672;
/// More events in one update would get under 8 bits each in their filters.
const MAX_FLOODED_EVENTS: usize = 1 << 17;

/// The events that this node has withheld or put in its flood log, and that no filter has yet.
#[derive(Default)]
pub struct FloodedEvents {
    pub events: Vec<EventId>,
    /// The times of the events beyond [`MAX_FLOODED_EVENTS`].
    pub overflow: Option<TimeRange>,
}

impl FloodedEvents {
    pub fn add_events(&mut self, events: &[EventId]) {
        for event in events {
            if self.events.len() < MAX_FLOODED_EVENTS {
                self.events.push(*event);
            } else {
                let times = self.overflow.unwrap_or(TimeRange::EMPTY);
                self.overflow = Some(times.merge(TimeRange::from_time(event.time_ms)));
            }
        }
    }
}

/// The event times of the blocks of withheld logs, so that a search reads only a few blocks. It is
/// a cache: a block of an earlier run gets its item when it is first read.
#[derive(Default)]
pub struct WithheldTimes {
    blocks: BTreeMap<Position, TimeRange>,
    /// The same for the full chunks that searches have read. Those of a heal read the same blocks
    /// for hundreds of keys, and need one chunk of each.
    chunks: FxHashMap<ChunkId, TimeRange>,
}

fn get_block_start(position: Position) -> Position {
    Position {
        sequence: position.sequence - position.sequence % BLOCK_ENTRIES,
        ..position
    }
}

impl WithheldTimes {
    /// Records that the entry at `position` is dated `time_ms`.
    pub fn record_entry(&mut self, position: Position, time_ms: i64) {
        let times = (self.blocks.entry(get_block_start(position))).or_insert(TimeRange::EMPTY);
        *times = times.merge(TimeRange::from_time(time_ms));
    }

    pub fn retain_logs(&mut self, is_held: impl Fn(LogId) -> bool) {
        self.blocks.retain(|start, _| is_held(start.log));
        self.chunks.retain(|chunk, _| is_held(chunk.log));
    }

    fn record_full_chunk(&mut self, chunk: ChunkId, times: TimeRange) {
        if self.chunks.len() >= MAX_DATED_CHUNKS {
            self.chunks.clear();
        }
        self.chunks.insert(chunk, times);
    }
}

/// The entries of this node's flood logs that it has written to this disk. It has got the others back from
/// its peers, so it may have lost the withheld events of their time.
#[derive(Default)]
pub struct WrittenFloods(Coverage);

impl WrittenFloods {
    const STATE_NAME: &str = "written-floods";

    /// Ends the open logs of the last run where the disk does, before any peer can extend them.
    pub fn load(context: &mut Context) -> Self {
        let held = context.logs.select_held(context.identity.site, |log| {
            log.stream == Stream::Flood && log.origin == context.identity.node
        });
        let stored: Option<Coverage> = context.load_state(Self::STATE_NAME);
        let written = (stored.as_ref()).map_or(held.clone(), |stored| stored.select_common(&held));
        if stored.as_ref() != Some(&written) {
            context.store_state(Self::STATE_NAME, &Some(&written));
        }
        Self(written)
    }

    pub fn record_open_log(&mut self, context: &mut Context) {
        if let Some(end) = context.get_log_end(context.identity.site, Stream::Flood)
            && !self.0.contains(end)
        {
            self.0.insert(end.log, 0..u32::MAX.into());
            context.store_state(Self::STATE_NAME, &Some(&self.0));
        }
    }

    /// Returns the events of those of this node's flood `facts` whose logs peers have returned a part of.
    pub fn list_events_of_returned_logs(&self, facts: &[&Fact]) -> BTreeSet<EventId> {
        let positions = facts.iter().map(|fact| Position::from(fact.source));
        let returned = positions.filter(|position| !self.0.contains(*position));
        let logs = BTreeSet::from_iter(returned.map(|position| position.log));
        (facts.iter())
            .filter(|fact| logs.contains(&Position::from(fact.source).log))
            .map(|fact| fact.contribution.get_event_id())
            .collect()
    }

    /// Returns the newest of this node's flood `facts` of one key that peers have returned. That is a
    /// released event, so the withheld logs have it unless they were lost.
    pub fn find_returned_event<'a>(
        &self,
        facts: impl Iterator<Item = &'a Fact>,
    ) -> Option<EventId> {
        let returned = Vec::from_iter(facts.filter(|fact| !self.0.contains(fact.source.into())));
        let get_event = |fact: &&Fact| fact.contribution.get_event_id();
        let oldest = returned.iter().map(get_event).min()?;
        let has_lost_log = (returned.iter())
            .any(|fact| (self.0.get_last_range(Position::from(fact.source).log)).is_none());
        let newest = returned.iter().map(get_event).max();
        newest.filter(|newest| has_lost_log || newest.time_ms - oldest.time_ms > MAX_UNSYNCED_MS)
    }
}

/// A search of the withheld logs for the copies of some events of one key.
pub struct WithheldSearch {
    rule: Arc<Rule>,
    key: Key,
    events: BTreeSet<EventId>,
    unread: Coverage,
    found_entries: BTreeSet<Vec<u8>>,
    /// A published event that is in the withheld logs unless they were lost. The search clears it.
    pub unconfirmed: Option<EventId>,
    /// Gets every event of the key in its times.
    pub summary: Option<SummaryBuilder>,
}

impl WithheldSearch {
    pub fn new(
        context: &Context,
        (rule, key): (Arc<Rule>, Key),
        mut events: BTreeSet<EventId>,
        unconfirmed: Option<EventId>,
        summary: Option<SummaryBuilder>,
    ) -> Self {
        events.extend(unconfirmed);
        let mut unread = Coverage::default();
        let times = match &summary {
            Some(summary) => Some(summary.query.times.clone()),
            None => (events.first().zip(events.last()))
                .map(|(first, last)| first.time_ms..last.time_ms.saturating_add(1)),
        };
        if let Some(times) = times {
            let storage = &context.logs.storage;
            unread = context.logs.select_held(context.identity.site, |log| {
                log.stream == Stream::Withheld && log.origin == context.identity.node
            });
            unread.subtract(&storage.select_older(times.start));
            unread.subtract(&storage.select_newer(times.end));
        }
        Self {
            rule,
            key,
            events,
            unread,
            found_entries: BTreeSet::new(),
            unconfirmed,
            summary,
        }
    }

    fn has_event_in(&self, times: TimeRange) -> bool {
        if let Some(SummaryBuilder { query, .. }) = &self.summary {
            return times.oldest_ms < query.times.end && query.times.start <= times.newest_ms;
        }
        let first = EventId {
            time_ms: times.oldest_ms,
            fingerprint: 0,
        };
        (self.events.range(first..).next()).is_some_and(|event| event.time_ms <= times.newest_ms)
    }

    /// Reads some blocks. Returns whether the search is finished.
    pub fn run_slice(&mut self, context: &mut Context, block_times: &mut WithheldTimes) -> bool {
        let mut read_count = 0;
        while read_count < CHUNKS_PER_SLICE
            && let Some(position) = self.unread.pop_position()
        {
            let start = get_block_start(position);
            (self.unread).remove(start.log, start.sequence..start.sequence + BLOCK_ENTRIES);
            // A former key of this name is another source, so this one must not sign its events.
            let own_key = context.identity.public_key;
            if (block_times.blocks.get(&start)).is_none_or(|times| self.has_event_in(*times))
                && (context.logs.get_origin(start.log))
                    .is_some_and(|origin| origin.public_key == own_key)
            {
                let (times, chunk_count) = self.read_block(context, start, block_times);
                read_count += chunk_count.max(1);
                if !context.logs.has_unreadable(|log| log == start.log) {
                    block_times.blocks.insert(start, times);
                }
            }
        }
        self.unread.is_empty()
    }

    /// Collects the copies in the block at `start`. Returns its event times, and how many chunks were read.
    fn read_block(
        &mut self,
        context: &mut Context,
        start: Position,
        known_times: &mut WithheldTimes,
    ) -> (TimeRange, usize) {
        let (log, mut block_times, mut read_count) = (start.log, TimeRange::EMPTY, 0);
        let indexes = log.get_chunk_index(start.sequence)
            ..log.get_chunk_index(start.sequence + BLOCK_ENTRIES);
        for chunk in indexes.map(|index| ChunkId { log, index }) {
            let known = known_times.chunks.get(&chunk).copied();
            let times = known
                .filter(|times| !self.has_event_in(*times))
                .unwrap_or_else(|| {
                    read_count += 1;
                    let times = self.read_chunk(context, chunk);
                    // A failed read removes the chunk from `held`.
                    if context
                        .logs
                        .held
                        .contains_range(log, &chunk.get_range_from(0))
                    {
                        known_times.record_full_chunk(chunk, times);
                    }
                    times
                });
            block_times = block_times.merge(times);
        }
        (block_times, read_count)
    }

    /// Collects the copies in `chunk`, and returns its event times.
    fn read_chunk(&mut self, context: &mut Context, chunk: ChunkId) -> TimeRange {
        let (offsets, mut times) = (0..chunk.log.get_chunk_length(), TimeRange::EMPTY);
        context
            .logs
            .visit_entries(chunk, offsets, |position, entry| {
                let Some(entry_times) = get_event_time(entry).map(TimeRange::from_time) else {
                    return;
                };
                times = times.merge(entry_times);
                if !self.has_event_in(entry_times) {
                    return;
                }
                let mut facts = Vec::new();
                derive_facts(
                    entry,
                    position,
                    &context.identity,
                    |observation, origin, facts| self.rule.derive_facts(observation, origin, facts),
                    &mut facts,
                );
                facts.retain(|fact| fact.contribution.key == self.key);
                let mut events = facts.iter().map(|fact| fact.contribution.get_event_id());
                if let Some(summary) = &mut self.summary {
                    BTreeSet::from_iter(events)
                        .into_iter()
                        .for_each(|event| summary.add_event(event));
                } else if let Some(event) = events.find(|event| self.events.contains(event))
                    && self.unconfirmed.take_if(|other| *other == event).is_none()
                {
                    self.found_entries.insert(entry.to_vec());
                }
            });
        times
    }

    /// Appends the found copies to the flood log, except those at the `published` positions, and
    /// returns their new positions.
    pub fn publish_copies(
        mut self,
        context: &mut Context,
        published: &[Position],
    ) -> Vec<Position> {
        for position in published {
            if let Some(entry) = context.logs.read_entry(*position) {
                self.found_entries.remove(&entry);
            }
        }
        let (site, count) = (context.identity.site, self.found_entries.len() as u64);
        context.append_entries(site, Stream::Flood, self.found_entries);
        let Some(Position { log, sequence: end }) = context.get_log_end(site, Stream::Flood) else {
            return Vec::new();
        };
        Vec::from_iter((end.saturating_sub(count)..end).map(|sequence| Position { log, sequence }))
    }
}
