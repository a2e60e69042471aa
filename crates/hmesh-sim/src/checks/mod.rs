//! One check per promise of `docs/guarantees.md`. Each returns a message per violation.

mod authentic;
mod blocks;
mod complete;
mod connectivity;
mod durable;
mod exactly_once;
mod expiry;
mod findings;
mod followers;
mod latency;
mod no_centre;
mod no_false_alert;
mod no_stale_view;
mod renewals;
mod responses;
mod rule_changes;
mod single_source;
mod site_alerts;
mod survival;
mod timely;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_oracle::{Episode, Oracle};
pub use latency::{LatencyClass, LatencySample, TIMELY_MS, summarize_latencies};

use self::expiry::Expiry;
use crate::history::{History, ServedAlert, Submission};
use crate::workload::{EPOCH_MS, Entity, EventKey, parse_episode};
use crate::{Event, HostIndex, RuleKind, Scenario, Topology};

/// A node with more events of one key may withhold some, and scores are then only lower bounds.
const FLOOD_EVENT_COUNT: usize = 64;

/// A broken promise.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    /// The promise, such as `P4`.
    pub promise: &'static str,
    /// What was observed.
    pub message: String,
}

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// Empty if every promise was kept.
    pub violations: Vec<Violation>,
    /// The number of episodes that the console lists at the end.
    pub episode_count: usize,
    /// The number of findings that it lists.
    pub finding_count: usize,
    /// The number of scores that claimed to be complete.
    pub complete_score_count: usize,
    /// The number of alerts of rules with `evidence-of` that it lists.
    pub follower_count: usize,
    /// The number of automatic blocks that it has in force, and of annotations in its response logs.
    pub response_counts: [usize; 2],
    /// The time at which the console first listed the last of them.
    pub last_episode_ms: i64,
    /// The latencies of the episodes to which P2 applies.
    pub latencies: Vec<LatencySample>,
    /// The hosts that had a slow processor, or stuttered.
    pub slow_hosts: Vec<HostIndex>,
    /// The sum of each counter of `/metrics` over the processes that run at the end.
    pub counters: BTreeMap<&'static str, u64>,
    /// The virtual duration.
    pub duration_ms: i64,
    /// A hash of every message and its arrival time.
    pub traffic_hash: u64,
}

/// What the checks share.
struct Run<'a> {
    topology: &'a Topology,
    history: &'a History,
    /// Knows every delivery and every acknowledgement.
    oracle: Oracle<Entity>,
    console_episodes: BTreeSet<Episode<Entity>>,
    /// For each submission, whether P4 promises that it survives the run.
    survivals: Vec<bool>,
    expiry: Expiry,
    /// The time that P5 and P6 allow after the last fault.
    convergence_ms: i64,
    latencies: Vec<LatencySample>,
    /// For each key, the indexes of the submissions that have it, each with the number of distinct
    /// events of that key that its node had been sent by then.
    event_counts: BTreeMap<EventKey, BTreeMap<usize, usize>>,
}

fn iter_first_appearances(served: &[ServedAlert]) -> impl Iterator<Item = &ServedAlert> {
    let mut positions = BTreeSet::new();
    (served.iter()).filter(move |served| positions.insert(served.position))
}

impl Run<'_> {
    /// Iterates over the indexes of the submissions with an event of `key`.
    fn iter_submissions(&self, key: EventKey) -> impl Iterator<Item = usize> + Clone {
        let counts = self.event_counts.get(&key).into_iter().flatten();
        counts.map(|(index, _)| *index)
    }

    /// Whether the node may have kept the events of `key` in a submission on its own disk alone.
    fn may_be_withheld(&self, submission_index: usize, key: EventKey) -> bool {
        self.event_counts[&key][&submission_index] > FLOOD_EVENT_COUNT
    }

    /// Iterates over the first appearance of each verdict.
    fn iter_verdicts(&self) -> impl Iterator<Item = &ServedAlert> {
        iter_first_appearances(&self.history.alerts)
    }

    /// Iterates over the first appearance of each finding's verdict.
    fn iter_findings(&self) -> impl Iterator<Item = &ServedAlert> {
        iter_first_appearances(&self.history.findings)
    }

    /// Returns the decider, and the last true time at which its clock showed `detected_at`.
    fn find_decision(&self, served: &ServedAlert) -> Option<(HostIndex, i64)> {
        let decider = self.topology.find_host(&served.alert.detected_by)?;
        let timeline = &self.history.timeline;
        timeline.0.iter().rev().find_map(|period| {
            let offset_ms = period.hosts[decider].clock_offset_ms;
            let time_ms = served.alert.detected_at.0 - EPOCH_MS - offset_ms;
            let end_ms = timeline.find_end_ms(period.start_ms, |later| {
                later.hosts[decider].clock_offset_ms == offset_ms
            });
            (period.start_ms.max(0)..=end_ms.min(served.time_ms))
                .contains(&time_ms)
                .then_some((decider, time_ms))
        })
    }
}

/// One event of a submission.
struct EventCopy<'a> {
    event: Event,
    submission: &'a Submission,
    /// `None` if the copy may count but need not.
    acknowledged_ms: Option<i64>,
}

fn build_oracle<'a>(
    topology: &Topology,
    copies: impl Iterator<Item = EventCopy<'a>>,
) -> Oracle<Entity> {
    let rules = [
        RuleKind::build_oracle_rule,
        RuleKind::build_second_oracle_rule,
    ];
    let mut history =
        hmesh_oracle::History::new(rules.map(|build| RuleKind::ALL.map(build)).concat());
    for copy in copies {
        let (event, host) = (copy.event, copy.submission.host);
        let delivery = event.build_delivery(topology, copy.submission, copy.acknowledged_ms);
        for rule_index in BTreeSet::from([event.rule as usize, event.rule.get_second_index()]) {
            history.add_delivery(rule_index, event.get_entity(topology, host), delivery);
        }
    }
    history.into_oracle()
}

/// Yields the copies in `submission`. Unless `is_required`, they may count but need not.
fn iter_copies(submission: &Submission, is_required: bool) -> impl Iterator<Item = EventCopy<'_>> {
    submission.events.iter().map(move |&event| EventCopy {
        event,
        submission,
        acknowledged_ms: submission.acknowledged_ms.filter(|_| is_required),
    })
}

/// Returns the oracle of what `nodes` were sent, in which only the copies that survive the run must count.
fn build_surviving_oracle(run: &Run, nodes: Range<HostIndex>) -> Oracle<Entity> {
    build_oracle(run.topology, iter_surviving_copies(run, nodes))
}

/// Yields the copies of [`build_surviving_oracle`].
fn iter_surviving_copies<'a>(
    run: &'a Run,
    nodes: Range<HostIndex>,
) -> impl Iterator<Item = EventCopy<'a>> {
    // A void copy cannot make its node the single source either.
    let voided_hosts = authentic::list_voided_hosts(run);
    let submissions = (run.history.submissions.iter().enumerate())
        .filter(move |(_, submission)| nodes.contains(&submission.host))
        .filter(move |(_, submission)| {
            submission.key_index > 0 || !voided_hosts.contains(&submission.host)
        });
    submissions.flat_map(move |(submission_index, submission)| {
        // What a flooded node withholds is on its own disk alone.
        let is_origin_lost =
            run.history
                .is_disk_lost(submission.host, submission.sent_ms, i64::MAX);
        iter_copies(submission, run.survivals[submission_index])
            .enumerate()
            .map(move |(index, mut copy)| {
                if is_origin_lost && run.may_be_withheld(submission_index, copy.event.get_key())
                    || survival::may_need_corrupt_chunk(
                        run.topology,
                        run.history,
                        submission,
                        index,
                    )
                {
                    copy.acknowledged_ms = None;
                }
                copy
            })
    })
}

fn count_events(history: &History) -> BTreeMap<EventKey, BTreeMap<usize, usize>> {
    let mut received = BTreeMap::<_, BTreeSet<_>>::new();
    let mut counts = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (index, submission) in history.submissions.iter().enumerate() {
        for event in &submission.events {
            let events = (received.entry((submission.host, event.get_key()))).or_default();
            events.insert(event);
            (counts.entry(event.get_key()).or_default()).insert(index, events.len());
        }
    }
    counts
}

pub(crate) fn check_history(scenario: &Scenario, history: &History) -> Report {
    let topology = &scenario.topology;
    let oracle = build_oracle(
        topology,
        history
            .submissions
            .iter()
            .flat_map(|submission| iter_copies(submission, true)),
    );
    let backlog_ms = scenario.compute_backlog_ms();
    let expiry = Expiry::new(topology, &history.timeline);
    let run = Run {
        event_counts: count_events(history),
        topology,
        history,
        console_episodes: history
            .iter_console_alerts()
            .filter_map(parse_episode)
            .collect(),
        survivals: history
            .submissions
            .iter()
            .map(|submission| survival::must_survive(topology, history, submission, backlog_ms))
            .collect(),
        latencies: latency::measure_latencies(topology, history, &oracle, &expiry),
        expiry,
        convergence_ms: scenario.compute_convergence_ms(),
        oracle,
    };
    let broken_invariants = (history.broken_invariants.iter())
        .map(|(invariant, (time_ms, host))| format!("host {host} at {time_ms} ms: {invariant}"));
    let results = [
        ("an invariant", broken_invariants.collect()),
        ("P1", no_false_alert::find_violations(&run)),
        ("P1's mark", single_source::find_violations(&run)),
        ("P2", timely::find_violations(&run)),
        ("P3", no_stale_view::find_violations(&run)),
        ("P4", durable::find_violations(&run)),
        ("P5", exactly_once::find_violations(&run)),
        ("P6", complete::find_violations(&run)),
        ("P6 in a site", site_alerts::find_violations(&run)),
        ("P7", authentic::find_violations(&run)),
        ("P8", no_centre::find_violations(&run)),
        ("the rules for blocks", blocks::find_violations(&run)),
        ("the rules for renewals", renewals::find_violations(&run)),
        ("the rules for responses", responses::find_violations(&run)),
        ("evidence-of", followers::find_violations(&run)),
        ("findings", findings::find_violations(&run)),
        ("the rules for packs", rule_changes::find_violations(&run)),
    ];
    let violations = results.into_iter().flat_map(|(promise, messages)| {
        messages
            .into_iter()
            .map(move |message| Violation { promise, message })
    });
    let mut listed = BTreeSet::new();
    let first_listings = (history.alerts.iter())
        .filter(|served| served.host == topology.get_console() && listed.insert(&served.alert.id));
    Report {
        last_episode_ms: first_listings
            .map(|served| served.time_ms)
            .max()
            .unwrap_or(0),
        violations: violations.collect(),
        follower_count: history.console_follower_alerts.len(),
        response_counts: (history.final_responses.get(&topology.get_console()))
            .map_or([0; 2], |responses| {
                [responses.blocks.len(), responses.annotation_indexes.len()]
            }),
        finding_count: history.console_findings.len(),
        complete_score_count: history
            .scores
            .iter()
            .filter(|reply| reply.is_complete)
            .count(),
        episode_count: run.console_episodes.len(),
        latencies: run.latencies,
        counters: history.final_counters.clone(),
        slow_hosts: history
            .slow_periods
            .iter()
            .map(|(_, host, _)| *host)
            .collect(),
        duration_ms: history.end_ms,
        traffic_hash: history.traffic_hash,
    }
}
