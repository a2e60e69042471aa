//! The node as an origin: appending to its own logs, and thinning floods.

use std::collections::BTreeMap;

use hmesh_correlate::{Admission, Contribution, Demand};
use hmesh_identity::SiteId;
use rand::Rng;

use crate::api::{Now, Output, SubmissionId, SubmitError};
use crate::log::{ContributionView, LogId, Position, Stream};
use crate::mesh::Mesh;
use crate::replication::get_retention_time;
use crate::verdict::Level;
use crate::wire::Priority;

const DEMAND_CHECKS_PER_PASS: usize = 128;

#[derive(Default)]
pub struct Origin {
    /// The ends of the logs that this node writes.
    log_ends: BTreeMap<(SiteId, Stream), Position>,
}

impl Origin {
    /// Makes the next entry of `stream` start a new log, and returns the old one.
    pub fn close_log(&mut self, site: SiteId, stream: Stream) -> Option<LogId> {
        self.log_ends.remove(&(site, stream)).map(|end| end.log)
    }
}

impl Mesh {
    /// Appends `entries` to this node's log of `stream` in the scope of `site`.
    pub(crate) fn append_entries(
        &mut self,
        site: SiteId,
        stream: Stream,
        entries: impl IntoIterator<Item = Vec<u8>>,
    ) {
        let unix_ms = self.unix_ms;
        let add_time = |entry: Vec<u8>| {
            let time_ms = get_retention_time(stream, &entry, unix_ms);
            (entry, time_ms)
        };
        let mut entries = entries.into_iter().map(add_time).peekable();
        while entries.peek().is_some() {
            let known_end = self.origin.log_ends.get(&(site, stream)).copied();
            let mut end = known_end
                .filter(|end| self.logs.can_append_at(*end))
                .unwrap_or_else(|| {
                    let epoch = self.random.random_range(0..LogId::EPOCH_LIMIT);
                    Position {
                        log: LogId {
                            site,
                            stream,
                            origin: self.identity.node,
                            epoch,
                        },
                        sequence: 0,
                    }
                });
            let change = self.logs.append_own(&self.credentials, end, &mut entries);
            end.sequence += change.offsets.len() as u64;
            self.origin.log_ends.insert((site, stream), end);
            self.handle_change(&change, None, Priority::Live);
        }
    }

    /// Logs the contributions of some events. [`Output::Acknowledged`] follows when they are
    /// durable.
    pub fn submit_contributions(
        &mut self,
        now: Now,
        mut contributions: Vec<Contribution>,
    ) -> Result<SubmissionId, SubmitError> {
        self.advance_clock(now);
        if let Some(failure) = &self.durability.failure {
            return Err(SubmitError::DiskFailure(failure.clone()));
        }
        self.check_disk_budget()?;
        if contributions.is_empty() {
            let submission = SubmissionId(self.allocate_id());
            self.outputs.push_back(Output::Acknowledged {
                submission,
                result: Ok(()),
            });
            return Ok(submission);
        }
        self.counters.submitted_contributions += contributions.len() as u64;
        // A repeat still waits for the next sync, which its first copy may need.
        let storage = self.logs.storage.get_status();
        self.repeat_filter
            .record_damage(storage.corrupt_record_count);
        contributions.retain(|contribution| self.repeat_filter.insert(contribution));
        let withheld = self.thin_contributions(contributions, Stream::Evidence);
        self.counters.withheld_contributions += withheld.len() as u64;
        self.append_contributions(Stream::Withheld, withheld);
        Ok(self.acknowledge_after_sync())
    }

    /// Publishes what thinning requires, unflooded keys in `unflooded_stream`, and returns the
    /// rest.
    fn thin_contributions(
        &mut self,
        contributions: Vec<Contribution>,
        unflooded_stream: Stream,
    ) -> Vec<Contribution> {
        let (mut unflooded, mut flooded, mut withheld) = (Vec::new(), Vec::new(), Vec::new());
        for contribution in contributions {
            match self
                .thinner
                .offer_contribution(&contribution, self.clock_ms)
            {
                Admission::Publish => unflooded.push(contribution),
                Admission::PublishFlood => flooded.push(contribution),
                Admission::Withhold => withheld.push(contribution),
            }
        }
        self.append_contributions(unflooded_stream, unflooded);
        self.append_contributions(Stream::Flood, flooded);
        withheld
    }

    fn append_contributions(&mut self, stream: Stream, contributions: Vec<Contribution>) {
        let entries = contributions.iter().map(|contribution| {
            let mut entry = Vec::with_capacity(32);
            ContributionView::from(contribution).encode(&mut entry);
            entry
        });
        self.append_entries(self.identity.site, stream, entries);
    }

    pub(crate) fn record_demand(&mut self, key_hash: u64, window: i64, demand: Demand) {
        if !(self.thinner).record_demand(key_hash, window, demand, self.clock_ms) {
            self.count_drop("release_request_over_limit");
        }
    }

    /// Publishes the withheld contributions that have become necessary. The site's evidence is
    /// polled for demands, so that merging a contribution costs nothing extra.
    pub(crate) fn release_due_contributions(&mut self) {
        for episode in (self.thinner).poll_demand_checks(DEMAND_CHECKS_PER_PASS, self.clock_ms) {
            let demand = self.evaluate_visible(Level::Site, |engine, is_visible| {
                engine.find_demand(&episode, None, is_visible)
            });
            if let Some(demand) = demand.flatten() {
                self.record_demand(episode.key.get_hash(), episode.window, demand);
            }
        }
        let released = self.thinner.poll_release(self.clock_ms);
        self.append_contributions(Stream::Flood, released);
    }

    /// Publishes every withheld contribution that could ever matter, and deletes the withheld log
    /// once they are durable.
    pub(crate) fn release_withheld_log(&mut self) {
        if let Some(log) = self.origin.close_log(self.identity.site, Stream::Withheld) {
            let released = self.thinner.release_all();
            self.append_contributions(Stream::Flood, released);
            self.durability.next_batch.released_logs.push(log);
            self.schedule_sync(0);
        }
    }

    /// Thins again what earlier runs withheld: a crash loses the record of what was released.
    pub(crate) fn recover_withheld_logs(&mut self) {
        let mut withheld = self
            .logs
            .select_held(self.identity.site, |log| log.stream == Stream::Withheld);
        self.durability
            .next_batch
            .released_logs
            .extend(withheld.iter_logs());
        let chunks: Vec<_> = std::iter::from_fn(|| withheld.pop_chunk()).collect();
        for (chunk, offsets) in chunks.into_iter().rev() {
            let facts = self.logs.read_facts(chunk, offsets);
            self.thin_contributions(
                facts.into_iter().map(|fact| fact.contribution).collect(),
                Stream::Flood,
            );
        }
        let released = self.thinner.release_all();
        self.append_contributions(Stream::Flood, released);
    }
}
