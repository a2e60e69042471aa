//! The node as an origin: logging the events that it acknowledges, and thinning floods.

mod copies;
mod repeat_filter;
mod summary;
mod withheld;

use hmesh_api::{Output, Problem, SubmissionId, SubmitError};
use hmesh_correlate::{Admission, Episode, Observation, ObservationThinner, UnreleasedHandle};
use hmesh_identity::Uplink;
use rand::Rng;
use rustc_hash::FxHashSet;

pub use self::copies::{FloodedEvents, WithheldSearch};
use self::copies::{WithheldTimes, WrittenFloods};
use self::repeat_filter::RepeatFilter;
pub use self::summary::{SummaryBuilder, compute_slice_length};
use self::withheld::WithheldLogs;
use crate::context::Context;
use crate::log::{Position, Stream, encode_observation, get_event_time};

pub struct Origin {
    thinner: ObservationThinner,
    repeat_filter: RepeatFilter,
    withheld: WithheldLogs,
    withheld_times: WithheldTimes,
    pub written_floods: WrittenFloods,
    pub flooded: FloodedEvents,
}

fn create_thinner(context: &Context) -> ObservationThinner {
    let is_satellite = context.identity.uplink == Uplink::Satellite;
    ObservationThinner::new(
        context.rules.clone(),
        &context.identity.site_name,
        is_satellite,
    )
}

fn publish_released(context: &mut Context, released: &[Observation]) {
    let entries = released.iter().map(encode_observation);
    context.append_entries(context.identity.site, Stream::Flood, entries);
}

impl Origin {
    pub fn new(context: &mut Context) -> Self {
        Origin {
            thinner: create_thinner(context),
            repeat_filter: RepeatFilter::new(context.random.random()),
            withheld: WithheldLogs::default(),
            withheld_times: WithheldTimes::default(),
            written_floods: WrittenFloods::load(context),
            flooded: FloodedEvents::default(),
        }
    }

    /// Logs `observations`. [`Output::Acknowledged`] follows when they are
    /// durable.
    pub fn handle_submission(
        &mut self,
        context: &mut Context,
        observations: &[Observation],
    ) -> Result<SubmissionId, SubmitError> {
        if let Some(failure) = &context.durability.failure {
            return Err(SubmitError::DiskFailure(failure.clone()));
        }
        if observations.is_empty() {
            let submission = SubmissionId(context.allocate_id());
            context.outputs.push_back(Output::Acknowledged {
                submission,
                result: Ok(()),
            });
            return Ok(submission);
        }
        context.counters.submitted_contributions += observations.len() as u64;
        self.log_observations(context, observations);
        Ok(context.acknowledge_after_sync())
    }

    /// Thins `observations`, and logs those that are no repeats.
    fn log_observations(&mut self, context: &mut Context, observations: &[Observation]) {
        let storage = context.logs.storage.get_status();
        self.repeat_filter
            .record_damage(storage.corrupt_record_count);
        let (mut unflooded, mut flooded, mut withheld) = (Vec::new(), Vec::new(), Vec::new());
        let mut hashes =
            FxHashSet::with_capacity_and_hasher(observations.len(), Default::default());
        for observation in observations {
            let entry = encode_observation(observation);
            let key = self.repeat_filter.compute_key(&entry);
            // A repeat waits for the next sync too, which stores its first copy again.
            if hashes.insert(key.hash)
                && !(self.repeat_filter.find_chunk(key))
                    .is_some_and(|chunk| context.logs.rewrite_entry(chunk, &entry))
            {
                let admission = (self.thinner).offer_observation(observation, context.clock_ms);
                if admission != Admission::Publish {
                    self.flooded.add_events(self.thinner.get_last_event_ids());
                }
                match admission {
                    Admission::Publish => unflooded.push(entry),
                    Admission::PublishFlood => flooded.push(entry),
                    Admission::Withhold => {
                        self.withheld.record_event_time(observation.time_ms);
                        withheld.push(entry);
                    }
                }
            }
        }
        context.counters.withheld_contributions += withheld.len() as u64;
        self.log_entries(context, Stream::Evidence, unflooded);
        self.log_entries(context, Stream::Flood, flooded);
        self.log_entries(context, Stream::Withheld, withheld);
    }

    /// Appends `entries` to the log of `stream`, and records their chunks in the repeat filter.
    fn log_entries(&mut self, context: &mut Context, stream: Stream, entries: Vec<Vec<u8>>) {
        let filter = &mut self.repeat_filter;
        let keys = Vec::from_iter(entries.iter().map(|entry| filter.compute_key(entry)));
        let withheld = entries.iter().filter(|_| stream == Stream::Withheld);
        let times_ms = Vec::from_iter(withheld.map(|entry| get_event_time(entry).unwrap_or(0)));
        let site = context.identity.site;
        context.append_entries(site, stream, entries);
        if let Some(Position { log, sequence: end }) = context.get_log_end(site, stream) {
            for (sequence, key) in (end.saturating_sub(keys.len() as u64)..).zip(keys) {
                let chunk = Position { log, sequence }.get_chunk();
                filter.insert(key, chunk, context.clock_ms);
            }
            for (sequence, time_ms) in (0..end).rev().zip(times_ms.into_iter().rev()) {
                (self.withheld_times).record_entry(Position { log, sequence }, time_ms);
            }
        }
    }

    /// Publishes the withheld observations that have become necessary.
    pub fn release_due_observations(&mut self, context: &mut Context) {
        publish_released(
            context,
            &self.thinner.poll_release(context.clock_ms, context.unix_ms),
        );
        self.written_floods.record_open_log(context);
    }

    /// Whether [`Self::release_withheld_log`] may have something to publish.
    pub fn is_withholding(&self) -> bool {
        self.thinner.is_withholding()
    }

    /// Iterates over the windows that may have unreleased events.
    pub fn iter_withholding_episodes(&self) -> impl Iterator<Item = &Episode> {
        self.thinner.iter_withholding_episodes()
    }

    /// Returns a handle of each observation since the last call that a release may have to publish.
    pub fn take_new_unreleased(&mut self) -> Vec<UnreleasedHandle> {
        self.thinner.take_new_unreleased()
    }

    /// Publishes every withheld observation that could ever matter under the current rules, and
    /// closes the withheld log.
    pub fn release_withheld_log(&mut self, context: &mut Context) {
        let log = context.close_log(context.identity.site, Stream::Withheld);
        publish_released(context, &self.thinner.release_all());
        self.withheld.store_checkpoint(context, log);
        (self.withheld_times).retain_logs(|log| context.logs.held.get_last_range(log).is_some());
    }

    /// Does one slice of `search`. Returns whether it is finished.
    pub fn run_search_slice(&mut self, context: &mut Context, search: &mut WithheldSearch) -> bool {
        search.run_slice(context, &mut self.withheld_times)
    }

    pub fn find_problem(&self, context: &Context) -> Option<Problem> {
        self.withheld.find_problem(context)
    }

    /// Returns a time that no event of a deleted withheld log follows, if there is such a log.
    pub fn get_deleted_until_ms(&self) -> Option<i64> {
        self.withheld.deleted_until_ms
    }

    /// Starts thinning again what earlier runs withheld and did not close.
    pub fn recover_withheld_logs(&mut self, context: &mut Context) {
        self.withheld = WithheldLogs::load(context);
    }

    /// Thins one slice of the stored logs. Returns whether there was work.
    pub fn run_thinning_work(&mut self, context: &mut Context) -> bool {
        self.withheld.run_slice(context)
    }

    pub fn restart_thinning(&mut self, context: &mut Context) {
        self.release_withheld_log(context);
        self.thinner = create_thinner(context);
        self.withheld.start_pass(context);
    }
}
