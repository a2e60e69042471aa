//! What a console has recently given its alert store about each episode, so that it builds, completes and
//! rechecks a further verdict only if that can change the alert.

use std::collections::BTreeMap;

use hmesh_verdict::CheckedVerdict;

use super::marked_alerts::AlertId;
use crate::log::Position;

/// In each of the two generations: 2.4 MB, and over a minute of a dense fleet's episodes.
const MAX_EPISODES: usize = 20_000;

/// The date and the position of a verdict.
#[derive(Clone, Copy)]
pub struct Decision {
    detected_ms: i64,
    position: Position,
}

impl Decision {
    pub fn new(verdict: &CheckedVerdict, position: Position) -> Self {
        Self {
            detected_ms: verdict.body.detected_ms,
            position,
        }
    }
}

#[derive(Clone, Copy)]
struct Report {
    /// The earliest of the verdicts that are verified and not retroactive, or without one the first verdict.
    decision: Decision,
    is_conclusive: bool,
}

/// How a valid verdict relates to the reported ones of its episode.
#[derive(Clone, Copy, PartialEq)]
pub enum Precedence {
    /// The store may not list the episode.
    First,
    /// It lists the episode from a verdict that was decided later.
    Earlier,
    /// It lists the episode from one that was decided no later, but that this verdict may replace.
    Later,
    /// The verdict can change nothing: the store has one that is verified, not retroactive and no later.
    Redundant,
}

#[derive(Default)]
pub struct ReportedEpisodes {
    /// The newer generation is first.
    reports: [BTreeMap<AlertId, Report>; 2],
    /// See [`Self::check_generation`].
    report_generation: u64,
}

impl ReportedEpisodes {
    /// Forgets everything if `report_generation`, that of the verdict table, has changed.
    pub fn check_generation(&mut self, report_generation: u64) {
        if std::mem::replace(&mut self.report_generation, report_generation) != report_generation {
            self.reports = Default::default();
        }
    }

    fn find_report(&self, id: &AlertId) -> Option<Report> {
        self.reports.iter().find_map(|map| map.get(id)).copied()
    }

    pub fn classify_verdict(&self, id: &AlertId, decision: Decision) -> Precedence {
        match self.find_report(id) {
            None => Precedence::First,
            Some(report) if report.decision.position == decision.position => Precedence::First,
            Some(report) if decision.detected_ms < report.decision.detected_ms => {
                Precedence::Earlier
            }
            Some(report) if report.is_conclusive => Precedence::Redundant,
            Some(_) => Precedence::Later,
        }
    }

    /// Records an alert that the store has been given. `is_conclusive` if it is verified and not retroactive.
    pub fn record_alert(&mut self, id: AlertId, decision: Decision, is_conclusive: bool) {
        let replaces = |former: Report| {
            is_conclusive
                && (!former.is_conclusive || decision.detected_ms < former.decision.detected_ms)
        };
        if !self.find_report(&id).is_none_or(replaces) {
            return;
        }
        let [newer, older] = &mut self.reports;
        if newer.len() >= MAX_EPISODES {
            std::mem::swap(newer, older);
            newer.clear();
        }
        let report = Report {
            decision,
            is_conclusive,
        };
        newer.insert(id, report);
    }

    /// Forgets the episode `id`, whose alert a quarantine may have withdrawn.
    pub fn forget_episode(&mut self, id: &AlertId) {
        (self.reports.iter_mut()).for_each(|map| _ = map.remove(id));
    }
}
