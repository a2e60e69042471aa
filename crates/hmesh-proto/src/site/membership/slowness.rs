//! A node that is alive but slow gives up its roles (journal/design/slow-roles.md).
//!
//! Its *lag* is a leaky bucket of the time by which its event loop and its probes were late. A role holder
//! with a high lag asks a few random members. It demotes itself if most of those are prompt, and would stay
//! so with its work. So neither a role's own load nor an overload of the whole site moves a role, and no node
//! can demote another.

use hmesh_identity::NodeId;

use super::Membership;
use super::member::Member;
use super::probe::{Demotion, HostReport, MemberStatus};
use super::processor::ProcessorUse;

/// A shorter delay is ordinary scheduling.
pub const MIN_LATENESS_MS: i64 = 100;
/// One pause, however long, is no slowness.
const MAX_SAMPLE_MS: i64 = 550;
const SLOW_LAG_MS: i64 = 900;
const MAX_LAG_MS: i64 = 2 * SLOW_LAG_MS;
/// The lag falls by one millisecond in this many, so it grows while over a fifth of the time is lost.
const LEAK_DIVISOR: i64 = 5;
const WITNESS_COUNT: usize = 3;
/// A witness is prompt if its lag is this many times lower.
const PROMPT_DIVISOR: i64 = 8;
/// Witnesses that have not shown a difference in this time are replaced.
const COMPARISON_TIMEOUT_MS: i64 = 2000;
/// The interval over which a member measures the use of its processor for its answers.
const REPORT_INTERVAL_MS: i64 = 1000;
/// A demotion outlasts the slowness by this long, and by twice as long after each relapse.
const MIN_HOLD_MS: i64 = 30_000;
const MAX_HOLD_MS: i64 = 32 * MIN_HOLD_MS;
/// If a cause that is not measured follows the roles, they stop moving after this many demotions.
const MAX_DEMOTED_COUNT: usize = 16;

/// Keeps a state for a while after its cause has ended, and for longer after each relapse.
#[derive(Default)]
pub struct Hold {
    until_ms: i64,
    duration_ms: i64,
}

impl Hold {
    pub fn is_active(&self, clock_ms: i64) -> bool {
        clock_ms < self.until_ms
    }

    /// Starts or extends the hold. A start within `max_ms` of the last end doubles its duration.
    pub fn renew(&mut self, clock_ms: i64, min_ms: i64, max_ms: i64) {
        if !self.is_active(clock_ms) {
            let is_relapse = clock_ms - self.until_ms < max_ms;
            self.duration_ms = (2 * self.duration_ms * i64::from(is_relapse)).clamp(min_ms, max_ms);
        }
        self.until_ms = clock_ms + self.duration_ms;
    }
}

#[derive(Default)]
pub struct Slowness {
    /// The lag, and the time at which it had that value.
    lag_ms: (i64, i64),
    /// What the thread did during the latest delays.
    use_during_delays: ProcessorUse,
    /// The member that answered last, and the round trip.
    last_answer: Option<(NodeId, i64)>,
    /// The witnesses, and when they were pinged.
    comparison: Option<(Vec<NodeId>, i64)>,
    demotion: Hold,
}

impl Membership {
    fn get_lag_ms(&self) -> i64 {
        let (lag_ms, time_ms) = self.slowness.lag_ms;
        (lag_ms - (self.clock_ms - time_ms) / LEAK_DIVISOR).max(0)
    }

    pub(super) fn build_host_report(&self) -> HostReport {
        let recent_use = self.processor.measure_use(REPORT_INTERVAL_MS);
        // The inputs of a busy node wait in its socket, which only its own probes would show.
        let lag_ms = (self.get_lag_ms()).max(i64::from(recent_use.is_busy()) * SLOW_LAG_MS);
        HostReport::new(lag_ms, recent_use.compute_slowdown())
    }

    /// Records that this process ran `lateness_ms` after it was due.
    pub fn record_lateness(&mut self, lateness_ms: i64) {
        // Catching up is slow by design, and has no role.
        if lateness_ms >= MIN_LATENESS_MS && self.is_ready() {
            let lag_ms = self.get_lag_ms() + lateness_ms.min(MAX_SAMPLE_MS);
            self.slowness.lag_ms = (lag_ms.min(MAX_LAG_MS), self.clock_ms);
            let use_during_delay = self.processor.measure_use(lateness_ms);
            (self.slowness.use_during_delays).add_with_decay(use_during_delay);
        }
    }

    /// Counts the shorter of the last two round trips to members that report no delay of their own.
    pub(super) fn record_round_trip(&mut self, node: NodeId, round_trip_ms: i64, host: HostReport) {
        if host.get_lag_ms() < SLOW_LAG_MS / 2
            && let Some((former, former_ms)) =
                self.slowness.last_answer.replace((node, round_trip_ms))
            && former != node
        {
            self.record_lateness(round_trip_ms.min(former_ms));
        }
    }

    /// Demotes `node` if its ping of `sent_ms` says that it is slow, because its answer to the return ping
    /// may take seconds. A replayed ping is not the latest.
    pub(super) fn accept_slowness(&mut self, node: NodeId, sent_ms: i64, status: MemberStatus) {
        if let Some(member) = self.members.get_mut(&node)
            && sent_ms > member.newest_ping_ms
        {
            member.newest_ping_ms = sent_ms;
            if status.is_slow() && member.status.demotion.is_none() {
                member.status.demotion = status.demotion;
                self.invalidate_view(0);
            }
        }
    }

    /// Whether others depend on this node, and the site has fewer than a third demoted as slow.
    fn may_demote_itself(&self) -> bool {
        let view = &self.view;
        view.slow_count < (view.order.len() / 3).clamp(1, MAX_DEMOTED_COUNT) && self.has_role()
    }

    /// Returns [`Demotion::Slow`] while this node must rank after the prompt members.
    pub(super) fn review_slowness(&mut self) -> Option<Demotion> {
        let (lag_ms, clock_ms) = (self.get_lag_ms(), self.clock_ms);
        let is_slow = match self.slowness.demotion.is_active(clock_ms) {
            true => lag_ms >= SLOW_LAG_MS / 2,
            false => {
                lag_ms >= SLOW_LAG_MS / 2 && self.may_demote_itself() && self.compare_lag(lag_ms)
            }
        };
        if is_slow {
            (self.slowness.demotion).renew(clock_ms, MIN_HOLD_MS, MAX_HOLD_MS);
        }
        (self.slowness.demotion.is_active(clock_ms)).then_some(Demotion::Slow)
    }

    /// Whether `lag_ms` is high, and most witnesses have a far lower one and a host on which this node's work
    /// would not cause it. They are asked in advance.
    fn compare_lag(&mut self, lag_ms: i64) -> bool {
        let clock_ms = self.clock_ms;
        let current = (self.slowness.comparison.take())
            .filter(|(_, asked_ms)| clock_ms - asked_ms < COMPARISON_TIMEOUT_MS);
        let (witnesses, asked_ms) = current.unwrap_or_else(|| {
            let witnesses = self.select_at_random(WITNESS_COUNT, |member| {
                member.is_responsive() && member.status.is_ready && member.status.demotion.is_none()
            });
            witnesses.iter().for_each(|node| self.ping_member(*node));
            (witnesses, clock_ms)
        });
        let is_prompt = |member: &&Member| {
            member.last_ack_ms >= asked_ms
                && member.host.get_lag_ms() * PROMPT_DIVISOR <= lag_ms
                && !(self.slowness.use_during_delays)
                    .is_busy_at_slowdown(member.host.get_slowdown())
        };
        let members = witnesses.iter().filter_map(|node| self.members.get(node));
        let prompt_count = members.filter(is_prompt).count();
        let is_slow = lag_ms >= SLOW_LAG_MS && prompt_count >= witnesses.len().div_ceil(2).max(1);
        self.slowness.comparison = Some((witnesses, asked_ms));
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_doubles_after_a_relapse_and_starts_again_after_a_long_recovery() {
        let mut hold = Hold::default();
        for (clock_ms, expected_ms) in [(0, 10), (5, 15), (20, 40), (50, 80), (90, 120), (200, 210)]
        {
            hold.renew(clock_ms, 10, 30);
            assert!(hold.is_active(expected_ms - 1) && !hold.is_active(expected_ms));
        }
    }
}
