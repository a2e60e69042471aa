//! Checking stored verdicts, and reporting them to the driver as alerts.

mod completion;
mod followed;
mod marked_alerts;
mod recheck_schedule;
mod reported_episodes;
mod single_source;

use hmesh_api::{Output, ReportPause};
use hmesh_identity::{NodeId, Role, SiteId};
use hmesh_verdict::alert::VerdictOutcome;
use hmesh_verdict::{
    CheckedVerdict, Verdict, VerdictHeader, build_export, has_later_version, read_episode,
};

use self::completion::{Completions, Target};
use self::followed::{Confirmation, Followers};
use self::reported_episodes::{Decision, Precedence, ReportedEpisodes};
use self::single_source::SourceChecks;
use crate::context::{Context, ReportQueue};
use crate::detect::decider::{Decider, Tier};
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::ring::RingOwner;
use crate::log::{Coverage, LogId, Position, Stream};
use crate::timing::RECENT_EVENT_MS;
use crate::wire::Priority;

/// Checking this many takes about 3 ms.
const REPORTED_PER_SLICE: usize = 6;

#[derive(Default)]
pub struct Reporter {
    completions: Completions,
    followers: Followers,
    source_checks: SourceChecks,
    /// Empty except on a console.
    episodes: ReportedEpisodes,
}

/// Whether this process lists the alerts in the logs of `site`.
pub fn reports_site(context: &Context, site: SiteId) -> bool {
    context.identity.role == Role::Console || site == context.identity.site
}

/// Returns the queue in which the unchecked `verdict` waits on a console. A heal's old episodes delay no new one.
pub fn select_report_queue(context: &Context, verdict: &[u8], priority: Priority) -> ReportQueue {
    let is_recent = |header: VerdictHeader| {
        header.time_ms.abs_diff(context.unix_ms) < RECENT_EVENT_MS.unsigned_abs()
    };
    match priority {
        Priority::Backlog if VerdictHeader::decode(verdict).is_some_and(is_recent) => {
            ReportQueue::Recent
        }
        _ => priority.into(),
    }
}

/// Returns the position of the [`VerdictOutcome::RevocationsApplied`] of the current revocations. It
/// sorts after every verdict, and no log has it.
pub fn get_revocation_marker(context: &Context) -> Position {
    let log = LogId {
        site: SiteId(u32::MAX),
        stream: Stream::Control,
        origin: NodeId(u64::MAX),
        epoch: compute_hash(&context.logs.trust.revocations),
    };
    Position { log, sequence: 0 }
}

/// Checks no signature of the verdict. A console's alert also has the sources that a sample omits.
fn may_cite_revoked_key(context: &mut Context, bytes: &[u8]) -> bool {
    context.identity.role == Role::Console
        || Verdict::decode(bytes)
            .is_ok_and(|verdict| verdict.cites_revoked_key(&mut context.logs.trust))
}

fn has_revoked_signer(context: &Context, verdict: &CheckedVerdict) -> bool {
    let origins = verdict.facts.iter().map(|proven| &proven.origin);
    (origins.chain([&verdict.decider])).any(|signer| context.logs.trust.is_revoked(signer))
}

fn send_outcome(context: &mut Context, position: Position, outcome: VerdictOutcome) {
    let outcome = Box::new(outcome);
    (context.outputs).push_back(Output::Verdict { position, outcome });
}

impl Reporter {
    fn send_alert(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        position: Position,
        verdict: &CheckedVerdict,
        proof: Vec<u8>,
    ) {
        let is_rule_known = context.is_rule_known(&verdict.rule_digest);
        let mut alert = verdict.build_alert(is_rule_known);
        alert.retroactive = context.is_retroactive(verdict);
        alert.revoked = verdict.follows_revoked_evidence || has_revoked_signer(context, verdict);
        if !is_rule_known {
            replicas.verdicts.await_rule(position);
        } else if context.identity.role == Role::Console && !alert.finding {
            self.get_episodes(replicas).record_alert(
                verdict.body.get_episode().get_id(),
                Decision::new(verdict, position),
                alert.verified && !alert.retroactive,
            );
        }
        let outcome = match alert.finding {
            true => VerdictOutcome::Finding {
                finding: alert,
                proof,
            },
            false => VerdictOutcome::Accepted { alert, proof },
        };
        send_outcome(context, position, outcome);
    }

    fn get_episodes(&mut self, replicas: &Replicas) -> &mut ReportedEpisodes {
        (self.episodes).check_generation(replicas.verdicts.report_generation);
        &mut self.episodes
    }

    /// Reports the alert of `verdict`, with what has been fetched for it and what it follows.
    fn emit_alert(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        (position, bytes): (Position, Vec<u8>),
        mut verdict: CheckedVerdict,
    ) {
        let mut confirmation = Confirmation::new(&self.completions);
        confirmation.confirm_verdict(context, replicas, &mut verdict, 0);
        let pages = self.completions.get_pages(position, usize::MAX);
        let proof = build_export(bytes, &pages, &confirmation.build_proof_parts(context));
        if !verdict.is_confirmed {
            (self.followers).add_verdict(context, position, confirmation.iter_alert_ids());
            if replicas.verdicts.has_unlisted() {
                self.followers.due.insert_position(position);
            } else if context.identity.role == Role::Console {
                for (level, target) in confirmation.targets {
                    (self.completions).request_target(level, target, context.clock_ms);
                }
            }
        }
        if self.completions.lists_sample(position) {
            let sample = verdict.body.proof.iter_entries();
            let sample = Coverage::from_iter(
                sample
                    .map(|(position, _)| (position.log, position.sequence..position.sequence + 1)),
            );
            (verdict.facts).retain(|proven| sample.contains(proven.fact.source.into()));
        }
        self.send_alert(context, replicas, position, &verdict, proof);
    }

    /// Checks one slice of the alerts whose followed verdicts have changed. Returns whether there were any.
    pub fn recheck_followers(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        if replicas.verdicts.has_unlisted() || replicas.verdicts.pause != ReportPause::None {
            return false;
        }
        let due = std::iter::from_fn(|| self.followers.due.pop_position());
        let positions = Vec::from_iter(due.take(REPORTED_PER_SLICE));
        for &position in &positions {
            if let Some(verdict) = self.completions.load_verdict(context, position)
                && let Some(bytes) = context.logs.read_entry(position)
            {
                // The rest of its own sample may have been dropped meanwhile.
                if !verdict.is_complete && context.identity.role == Role::Console {
                    let (level, target) =
                        (verdict.body.build_header().level, Target::Sample(position));
                    (self.completions).request_target(level, target, context.clock_ms);
                }
                self.emit_alert(context, replicas, (position, bytes), verdict);
            }
        }
        !positions.is_empty()
    }

    /// Forgets the fetched facts, because a revocation may have voided some.
    pub fn handle_revocation(&mut self) {
        self.completions.forget_fetched();
    }

    /// Checks and reports one slice of verdicts. Returns whether there were any.
    pub fn report_verdicts(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        decider: &mut Decider,
    ) -> bool {
        let positions: Vec<_> = std::iter::from_fn(|| replicas.verdicts.pop_unreported())
            .take(REPORTED_PER_SLICE)
            .collect();
        for (queue, position) in &positions {
            if position.log.stream == Stream::Control {
                send_outcome(context, *position, VerdictOutcome::RevocationsApplied);
            } else if let Some(entry) = context.logs.read_entry(*position)
                && (!matches!(queue, ReportQueue::Revocation | ReportQueue::Reopening)
                    || may_cite_revoked_key(context, &entry))
            {
                if *queue != ReportQueue::Reopening {
                    self.report_verdict(
                        context,
                        replicas,
                        ring,
                        decider,
                        (*queue, *position),
                        entry,
                    );
                } else if let Ok(verdict) = context.check_alert_or_finding(&entry)
                    && verdict.has_revoked_evidence
                    && !context.logs.is_invalid_or_revoked(*position)
                {
                    decider.reopen_site_episode(context, replicas, verdict.body.get_episode());
                }
            }
        }
        !positions.is_empty()
    }

    fn report_verdict(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        decider: &mut Decider,
        (queue, position): (ReportQueue, Position),
        bytes: Vec<u8>,
    ) {
        if context.identity.role == Role::Console && !has_later_version(&bytes) {
            replicas.verdicts.record_submission(position);
        }
        // A console receives a verdict again as a notice from every vessel that it involves.
        if context.identity.role == Role::Console
            && !replicas.verdicts.record_report(&bytes)
            && position.log.stream == Stream::Notice
        {
            return;
        }
        if has_later_version(&bytes) {
            // It gets no outcome, so it is checked again at the next start.
            return context.count_drop("verdict_of_later_release");
        }
        let mut voided_alert_id = None;
        let result = match context.check_alert_or_finding(&bytes) {
            Ok(verdict) if context.logs.is_invalid_or_revoked(position) => {
                voided_alert_id = (context.logs.revoked.contains(position))
                    .then(|| hex::encode(verdict.body.get_episode().get_id()));
                Err("the origin's key is revoked".to_owned())
            }
            result => result.map_err(|error| error.to_string()),
        };
        match result {
            Ok(verdict) => {
                if verdict.body.is_finding {
                    decider.findings.handle_finding(context, &verdict);
                } else {
                    decider.finish_proven_candidate(context, replicas, ring, Tier::Site, &verdict);
                }
                if verdict.has_revoked_evidence && context.identity.role == Role::Node {
                    decider.reopen_site_episode(context, replicas, verdict.body.get_episode());
                }
                (self.followers).wake_followers(verdict.body.get_episode().get_id());
                self.completions.remove_fetched(position);
                if context.identity.role != Role::Console
                    || self.schedule_checks(context, replicas, (queue, position), &verdict)
                {
                    self.emit_alert(context, replicas, (position, bytes), verdict);
                }
            }
            Err(reason) => {
                context.count_drop("verdict_false");
                let origin = context
                    .logs
                    .get_origin(position.log)
                    .map(|origin| origin.name.clone())
                    .unwrap_or_default();
                if let Some(episode) = read_episode(&bytes) {
                    self.episodes.forget_episode(&episode.get_id());
                }
                let outcome = VerdictOutcome::Quarantined {
                    origin,
                    reason,
                    voided_alert_id,
                };
                send_outcome(context, position, outcome);
            }
        }
    }

    /// Schedules a console's further checks of the valid `verdict`. Returns whether its alert can change the store now.
    fn schedule_checks(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        (queue, position): (ReportQueue, Position),
        verdict: &CheckedVerdict,
    ) -> bool {
        // After a revocation, the store must see the verdict that it lists.
        let may_be_redundant = queue != ReportQueue::Revocation
            && !verdict.body.is_finding
            && context.is_rule_known(&verdict.rule_digest)
            && !has_revoked_signer(context, verdict);
        let id = verdict.body.get_episode().get_id();
        let precedence = may_be_redundant.then(|| {
            (self.get_episodes(replicas)).classify_verdict(&id, Decision::new(verdict, position))
        });
        if precedence == Some(Precedence::Redundant) {
            self.source_checks.record_examined(position);
            send_outcome(context, position, VerdictOutcome::Duplicate);
            return false;
        }
        if !verdict.is_complete && !verdict.has_rule_summary {
            (self.completions).add_verdict(verdict, position, precedence, context.clock_ms);
            // An unverified alert replaces none.
            if matches!(precedence, Some(Precedence::Earlier | Precedence::Later)) {
                self.completions.unreported_samples.insert(position);
                self.source_checks.record_examined(position);
                return false;
            }
        }
        if !verdict.body.is_finding {
            (self.source_checks).add_verdict(verdict, position, context.clock_ms);
        }
        true
    }
}
