//! Copies the verdicts of responding rules to the fleet's response logs.
//!
//! The decider does so at once. Its site's core, and then the consoles, later copy what is still missing:
//! after the loss of the decider's disk, after a revocation, or when a rule has gained `respond`.

use std::collections::BTreeMap;

use hmesh_identity::Role;

use super::admission::{Admission, SuppressionParser, TargetId, compute_target_id};
use super::automatic_block::{derive_block, find_block_end_ms, find_episode_id};
use super::{CROWDED_ENTRY_COUNT, ResponseEntry, Responses, has_responding_rule, has_room};
use crate::context::Context;
use crate::control::Control;
use crate::log::{Coverage, LogId, Position, RESPONSE_SCOPE, Stream};

/// The wait of the core's first node. Each next rank, up to [`MAX_RANK`], waits this much longer.
const RANK_DELAY_MS: i64 = 1500;
const MAX_RANK: usize = 4;
/// The additional wait of a console, or for a notice. The decider's copy may be crossing a satellite link.
const REMOTE_DELAY_MS: i64 = 10_000;
/// A pass reads this many verdicts, or checks this many.
const READS_PER_PASS: usize = 256;
const CHECKS_PER_PASS: usize = 8;
/// While the logs are crowded, the blocks in force are counted again at this interval.
const ADMISSION_INTERVAL_MS: i64 = 3000;

#[derive(Default)]
pub struct VerdictCopier {
    /// The stored verdicts that have not been read under the current pack. `None` until they are selected.
    history: Option<Coverage>,
    /// The verdicts that claim a block, by the time at which this process copies them.
    waiting: BTreeMap<i64, Vec<Position>>,
    /// For each value, the end and the position of the longest block that has not been admitted.
    deferred: BTreeMap<TargetId, (i64, Position)>,
    /// `None` unless the logs are crowded.
    admission: Option<Admission>,
    /// 0 while `admission` must be updated before the next copy.
    next_admission_ms: i64,
    pub parse_suppressions: Option<SuppressionParser>,
}

/// Whether this process has decided the verdict since its start, so that it needs no peer to know of a copy.
fn is_own_verdict(context: &Context, position: Position) -> bool {
    (context.get_log_end(position.log.site, Stream::Verdict))
        .is_some_and(|end| end.log == position.log)
}

fn is_listed(context: &Context, log: LogId) -> bool {
    context.identity.role == Role::Console || context.is_own_site(log.site)
}

fn compute_delay_ms(context: &Context, position: Position) -> i64 {
    let core = context.membership.view.get_core().iter().take(MAX_RANK);
    let rank = core
        .take_while(|node| **node != context.identity.node)
        .count();
    let is_remote = context.identity.role == Role::Console || position.log.stream == Stream::Notice;
    RANK_DELAY_MS * (1 + rank as i64) + i64::from(is_remote) * REMOTE_DELAY_MS
}

fn has_unexpired_claim(context: &Context, verdict: &[u8]) -> bool {
    find_block_end_ms(context, verdict) > Some(context.get_fleet_time_ms())
}

impl VerdictCopier {
    /// Reads every verdict again, after a change of the rules or the revocations.
    pub fn restart_comparison(&mut self) {
        (self.history, self.next_admission_ms) = (None, 0);
        self.deferred.clear();
    }

    pub fn add_verdict(&mut self, context: &mut Context, position: Position, verdict: &[u8]) {
        if !has_responding_rule(context) {
            return;
        }
        let delay_ms = match is_own_verdict(context, position) {
            true => 0,
            false => compute_delay_ms(context, position),
        };
        self.schedule_copy(context, position, verdict, delay_ms);
    }

    fn schedule_copy(
        &mut self,
        context: &mut Context,
        position: Position,
        verdict: &[u8],
        delay_ms: i64,
    ) {
        if is_listed(context, position.log) && has_unexpired_claim(context, verdict) {
            self.waiting
                .entry(context.clock_ms + delay_ms)
                .or_default()
                .push(position);
            if delay_ms == 0 {
                context.request_reconciliation();
            }
        }
    }

    pub fn reconcile_copies(
        &mut self,
        context: &mut Context,
        control: &mut Control,
        responses: &mut Responses,
    ) {
        if !has_responding_rule(context) {
            return self.waiting.clear();
        }
        if responses.has_blocks(context) {
            self.read_history(context);
        }
        if self.next_admission_ms <= context.clock_ms && !responses.is_reloading {
            self.update_admission(context, control, responses);
        }
        self.run_slice(context, responses);
    }

    fn update_admission(
        &mut self,
        context: &mut Context,
        control: &mut Control,
        responses: &Responses,
    ) {
        self.next_admission_ms = context.clock_ms + ADMISSION_INTERVAL_MS;
        let is_crowded = responses.blocks.len() as u64 >= CROWDED_ENTRY_COUNT;
        let has_work = !(self.waiting.is_empty() && self.deferred.is_empty());
        self.admission = (is_crowded && has_work).then(|| {
            let commands = control
                .read_blocks(context)
                .map(|snapshot| snapshot.records);
            Admission::new(
                context,
                responses,
                &commands.unwrap_or_default(),
                self.parse_suppressions,
            )
        });
        if is_crowded && !has_work {
            // The next verdict needs a new count.
            self.next_admission_ms = 0;
        }
        let (now_ms, has_room) = (
            context.get_fleet_time_ms(),
            has_room(context, RESPONSE_SCOPE),
        );
        self.deferred.retain(|&target, &mut (end_ms, position)| {
            let is_admitted = has_room
                && (self.admission.as_ref()).is_none_or(|admission| {
                    admission.has_room_for(target) && admission.is_due(target, end_ms, now_ms)
                });
            if is_admitted {
                self.waiting
                    .entry(context.clock_ms)
                    .or_default()
                    .push(position);
            }
            !is_admitted && end_ms > now_ms
        });
    }

    /// Copies some of the due verdicts, the newest first. Returns whether more are due.
    pub fn run_slice(&mut self, context: &mut Context, responses: &mut Responses) -> bool {
        if self.next_admission_ms == 0 {
            return false;
        }
        let mut check_count = 0;
        for _ in 0..READS_PER_PASS {
            if check_count == CHECKS_PER_PASS {
                break;
            }
            let Some(position) = self.pop_newest_due(context.clock_ms) else {
                return false;
            };
            // An entry that has yet to arrive or to be read may be a copy.
            let is_informed = responses.has_blocks(context) && responses.unread.is_empty();
            if responses.is_reloading || !is_informed && !is_own_verdict(context, position) {
                self.waiting
                    .entry(context.clock_ms + RANK_DELAY_MS)
                    .or_default()
                    .push(position);
            } else if let Some(verdict) = context.logs.read_entry(position)
                && has_unexpired_claim(context, &verdict)
                && find_episode_id(&verdict).is_some_and(|id| !responses.blocks.contains_key(&id))
            {
                self.copy_verdict(context, responses, position, verdict);
                check_count += 1;
            }
        }
        true
    }

    fn pop_newest_due(&mut self, clock_ms: i64) -> Option<Position> {
        let (&due_ms, positions) = self.waiting.range_mut(..=clock_ms).next_back()?;
        let position = positions.pop();
        if positions.is_empty() {
            self.waiting.remove(&due_ms);
        }
        position
    }

    /// A verdict that the pack has just made relevant waits for the consoles to share its mutes.
    fn read_history(&mut self, context: &mut Context) {
        let history = self.history.get_or_insert_with(|| {
            (context.logs.held.iter())
                .filter(|(log, _)| log.stream.is_verdict() && is_listed(context, *log))
                .collect()
        });
        for position in
            Vec::from_iter(std::iter::from_fn(|| history.pop_position()).take(READS_PER_PASS))
        {
            if let Some(verdict) = context.logs.read_entry(position) {
                let delay_ms = compute_delay_ms(context, position);
                self.schedule_copy(context, position, &verdict, delay_ms);
            }
        }
    }

    fn copy_verdict(
        &mut self,
        context: &mut Context,
        responses: &mut Responses,
        position: Position,
        verdict: Vec<u8>,
    ) {
        let Some((block, episode)) = derive_block(context, &verdict).zip(find_episode_id(&verdict))
        else {
            return context.count_drop("response_unverified");
        };
        let (target, end_ms) = (compute_target_id(&block), block.expires_at_ms.unwrap_or(0));
        let is_admitted = match &self.admission {
            Some(admission) if !admission.has_effect(&block) => return,
            Some(admission) if !admission.has_room_for(target) => {
                context.count_drop("response_over_limit");
                false
            }
            Some(admission) => admission.is_due(target, end_ms, context.get_fleet_time_ms()),
            None => true,
        };
        let entry = ResponseEntry::Verdict(verdict.into());
        if is_admitted
            && let Some(copy) = responses.append_entry(context, RESPONSE_SCOPE, end_ms, &entry)
        {
            if let Some(admission) = &mut self.admission {
                admission.insert_block(&block);
            }
            responses.insert_block(episode, copy, block);
        } else {
            let deferred = self.deferred.entry(target).or_insert((end_ms, position));
            *deferred = (end_ms, position).max(*deferred);
        }
    }
}
