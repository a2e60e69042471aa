//! Copies the verdicts of responding rules to the fleet's response logs.
//!
//! The decider does so at once. Its site's core, and then the consoles, later copy what is still missing:
//! after the loss of the decider's disk, after a revocation, or when a rule has gained `respond`.

use std::collections::BTreeSet;

use hmesh_api::MAX_BLOCK_RECORDS;
use hmesh_identity::Role;

use super::automatic_block::{derive_block, find_block_end_ms, hash_verdict};
use super::{ResponseEntry, Responses, has_responding_rule};
use crate::context::Context;
use crate::log::{Coverage, LogId, Position, RESPONSE_SCOPE, Stream};

/// The wait of the core's first node. Each next rank, up to [`MAX_RANK`], waits this much longer.
const RANK_DELAY_MS: i64 = 1500;
const MAX_RANK: usize = 4;
/// The additional wait of a console, or for a notice. The decider's copy may be crossing a satellite link.
const REMOTE_DELAY_MS: i64 = 10_000;
/// A pass reads this many verdicts, or checks this many.
const READS_PER_PASS: usize = 256;
const CHECKS_PER_PASS: usize = 8;

#[derive(Default)]
pub struct VerdictCopier {
    /// The stored verdicts that have not been read under the current pack. `None` until they are selected.
    history: Option<Coverage>,
    /// The verdicts that claim a block, by the time at which this process copies them.
    waiting: BTreeSet<(i64, Position)>,
}

/// Returns the time of most peers' clocks.
fn get_fleet_time_ms(context: &Context) -> i64 {
    context.unix_ms.saturating_sub(context.clock_error_ms)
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

impl VerdictCopier {
    /// Reads every verdict again, after a change of the rules or the revocations.
    pub fn restart_comparison(&mut self) {
        self.history = None;
    }

    pub fn add_verdict(&mut self, context: &mut Context, position: Position, verdict: &[u8]) {
        if !has_responding_rule(context)
            || !is_listed(context, position.log)
            || find_block_end_ms(context, verdict) <= Some(get_fleet_time_ms(context))
        {
            return;
        }
        let mut due_ms = context.clock_ms;
        match is_own_verdict(context, position) {
            true => context.request_reconciliation(),
            false => due_ms += compute_delay_ms(context, position),
        }
        self.waiting.insert((due_ms, position));
    }

    pub fn reconcile_copies(&mut self, context: &mut Context, responses: &mut Responses) {
        if !has_responding_rule(context) {
            return self.waiting.clear();
        }
        if responses.has_blocks(context) {
            self.read_history(context);
        }
        let mut check_count = 0;
        for _ in 0..READS_PER_PASS {
            let Some(&(due_ms, position)) = self.waiting.first() else {
                return;
            };
            if due_ms > context.clock_ms || check_count == CHECKS_PER_PASS {
                return;
            }
            self.waiting.pop_first();
            // An entry that has yet to arrive or to be read may be a copy.
            let is_informed = responses.has_blocks(context) && responses.unread.is_empty();
            if responses.is_reloading || !is_informed && !is_own_verdict(context, position) {
                (self.waiting).insert((context.clock_ms + RANK_DELAY_MS, position));
            } else if let Some(verdict) = context.logs.read_entry(position)
                && !responses.blocks.contains_key(&hash_verdict(&verdict))
            {
                copy_verdict(context, responses, verdict);
                check_count += 1;
            }
        }
    }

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
                self.add_verdict(context, position, &verdict);
            }
        }
    }
}

fn copy_verdict(context: &mut Context, responses: &mut Responses, verdict: Vec<u8>) {
    let Some(block) = derive_block(context, &verdict) else {
        return context.count_drop("response_unverified");
    };
    let now_ms = Some(get_fleet_time_ms(context));
    let live_blocks = (responses.blocks.values()).filter(|block| block.expires_at_ms > now_ms);
    let hash = hash_verdict(&verdict);
    if live_blocks.count() >= MAX_BLOCK_RECORDS {
        context.count_drop("response_over_limit");
    } else if responses.append_entry(
        context,
        RESPONSE_SCOPE,
        &ResponseEntry::Verdict(verdict.into()),
    ) {
        responses.blocks.insert(hash, block.into());
    }
}
