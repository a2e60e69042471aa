//! What a node does with the verdicts of others: listing them, letting them cancel its own
//! decisions, and reporting them to the driver.

use hmesh_correlate::Episode;
use hmesh_identity::{Role, SiteId};

use super::{CheckedVerdict, Level, Verdict};
use crate::alert::VerdictOutcome;
use crate::api::Output;
use crate::log::{Coverage, MAX_ENTRY_BYTES, Position, Stream};
use crate::mesh::Mesh;
use crate::replication::SubscriptionKey;
use crate::wire::Priority;

/// The delay before a peer's verdict is synced and served. It batches the syncs that one verdict
/// causes on every node of a site.
const PEER_VERDICT_SYNC_MS: i64 = 150;
/// Checking this many takes about 3 ms.
const REPORTED_PER_SLICE: usize = 6;
const LISTED_PER_SLICE: usize = 256;

impl Mesh {
    /// Whether this process lists the alerts in the logs of `site`.
    pub(crate) fn reports_site(&self, site: SiteId) -> bool {
        self.identity.role == Role::Console || site == self.identity.site
    }

    pub(crate) fn handle_verdict_entry(
        &mut self,
        position: Position,
        entry: &[u8],
        priority: Priority,
    ) {
        let site = position.log.site;
        if let Some(episode) = self
            .list_verdict(position, entry)
            .filter(|_| position.log.stream == Stream::Verdict)
        {
            self.feed_verdict(site, episode.key.get_partition(), entry, priority);
        }
        if self.identity.role == Role::Console {
            // The alert store syncs an alert before it lists it, and the sites refill the log.
            self.verdicts.unreported[priority as usize].insert_position(position);
        } else if site == self.identity.site {
            self.durability.next_batch.verdicts[priority as usize].insert_position(position);
            self.schedule_sync(if position.log.origin == self.identity.node {
                0
            } else {
                PEER_VERDICT_SYNC_MS
            });
        }
    }

    fn list_verdict(&mut self, position: Position, entry: &[u8]) -> Option<Episode> {
        self.holdings.get(&position.log.site)?;
        let episode = Verdict::decode(entry)?.body.get_episode();
        self.verdicts.insert_logged(&episode, position);
        Some(episode)
    }

    pub(crate) fn handle_feed_verdict(
        &mut self,
        (site, connection): SubscriptionKey,
        bytes: Vec<u8>,
    ) {
        let server = self
            .links
            .get_peer(connection)
            .map(|peer| peer.node)
            .filter(|node| *node != self.identity.node);
        // A server could sign a verdict and never log it. That must not cancel an episode of
        // other sites, whose evidence it cannot withhold.
        let is_uncorroborated = |verdict: &CheckedVerdict| {
            let is_local = verdict
                .facts
                .iter()
                .all(|proven| proven.origin.site == site);
            Some(verdict.decider.node) == server && !is_local
        };
        match Verdict::check(&bytes, &mut self.logs.trust) {
            Err(_) => self.count_drop("verdict_false"),
            Ok(verdict) if is_uncorroborated(&verdict) => {}
            Ok(verdict) if verdict.is_complete => {
                self.finish_proven_candidate(Level::Ring, &verdict)
            }
            Ok(verdict) => self
                .verdicts
                .insert_from_feed(&verdict.body.get_episode(), bytes),
        }
    }

    /// Logs a verdict for a vessel that it involves, unless the vessel's logs have one.
    pub(crate) fn handle_notice(&mut self, site: SiteId, bytes: Vec<u8>) {
        let verdict = Verdict::check(&bytes, &mut self.logs.trust).ok();
        let Some(verdict) = verdict
            .filter(|verdict| verdict.body.sites.contains(&site) && bytes.len() <= MAX_ENTRY_BYTES)
        else {
            return self.count_drop("verdict_false");
        };
        let is_known = self
            .verdicts
            .find_logged(&verdict.body.get_episode())
            .iter()
            .any(|position| position.log.site == site);
        if !is_known && self.holdings.contains_key(&site) && self.directory.is_vessel(site) {
            self.append_entries(site, Stream::Notice, [bytes]);
        }
    }

    /// Whether a console will accept `verdict`, given proof of its score.
    fn is_verdict_acceptable(&self, verdict: &CheckedVerdict) -> bool {
        !verdict.has_revoked_evidence && self.control.is_rule_known(&verdict.body.rule)
    }

    /// Stops evaluating the episode of `verdict` if the verdict proves it.
    fn finish_proven_candidate(&mut self, level: Level, verdict: &CheckedVerdict) {
        if verdict.is_complete
            && self.is_verdict_acceptable(verdict)
            && !self.logs.trust.is_revoked(&verdict.decider)
        {
            self.finish_candidate(level, &verdict.body.get_episode());
        }
    }

    /// Whether a known verdict makes deciding `episode` unnecessary. A verdict that carries only a
    /// sample must agree with this node's own evidence, so a false one cancels nothing.
    pub(super) fn is_decided(&mut self, level: Level, episode: &Episode) -> bool {
        let mut positions = self.verdicts.find_logged(episode);
        positions
            .retain(|position| level == Level::Ring || position.log.site == self.identity.site);
        let from_feeds = if level == Level::Ring {
            self.verdicts.find_from_feeds(episode)
        } else {
            Vec::new()
        };
        positions.into_iter().any(|position| {
            self.logs
                .read_entry(position)
                .is_some_and(|bytes| self.confirm_verdict(level, &bytes, Some(position)))
        }) || from_feeds
            .iter()
            .any(|bytes| self.confirm_verdict(level, bytes, None))
    }

    fn confirm_verdict(&mut self, level: Level, bytes: &[u8], position: Option<Position>) -> bool {
        let Ok(verdict) = Verdict::check(bytes, &mut self.logs.trust) else {
            return false;
        };
        let is_decider_revoked = match position {
            Some(position) => self.logs.trust.is_revoked_at(&verdict.decider, position),
            None => self.logs.trust.is_revoked(&verdict.decider),
        };
        let body = &verdict.body;
        !is_decider_revoked
            && self.is_verdict_acceptable(&verdict)
            && (verdict.is_complete
                || self
                    .rules
                    .get_rule(body.key.rule)
                    .is_some_and(|rule| rule.get_digest() == body.rule.get_digest())
                    && self.get_engine(level).is_some_and(|engine| {
                        let score = engine.get_score(&body.key, body.time_ms, &|_| true);
                        score.is_episode && score.score >= body.score
                    }))
    }

    /// Lists one slice of stored verdicts. Returns whether there were any.
    pub(crate) fn list_stored_verdicts(&mut self) -> bool {
        let has_work = !self.verdicts.unlisted.is_empty();
        for _ in 0..LISTED_PER_SLICE {
            let Some(position) = self.verdicts.unlisted.pop_position() else {
                break;
            };
            if let Some(entry) = self.logs.read_entry(position) {
                self.list_verdict(position, &entry);
            }
        }
        has_work
    }

    /// Checks and reports one slice of verdicts. Returns whether there were any.
    pub(crate) fn report_verdicts(&mut self) -> bool {
        let unreported = &mut self.verdicts.unreported;
        let positions: Vec<Position> =
            std::iter::from_fn(|| unreported.iter_mut().find_map(Coverage::pop_position))
                .take(REPORTED_PER_SLICE)
                .collect();
        for position in &positions {
            if let Some(entry) = self.logs.read_entry(*position) {
                self.report_verdict(*position, entry);
            }
        }
        !positions.is_empty()
    }

    fn report_verdict(&mut self, position: Position, bytes: Vec<u8>) {
        // A console receives a verdict again as a notice from every vessel that it involves.
        if self.identity.role == Role::Console
            && !self.verdicts.record_report(&bytes)
            && position.log.stream == Stream::Notice
        {
            return;
        }
        let result = match Verdict::check(&bytes, &mut self.logs.trust) {
            Ok(_) if self.logs.is_discredited(position) => {
                Err("the origin's key is revoked".to_owned())
            }
            result => result.map_err(|error| error.to_string()),
        };
        match result {
            Ok(verdict) => {
                self.finish_proven_candidate(Level::Site, &verdict);
                if !verdict.is_complete && self.identity.role == Role::Console {
                    self.completions.add_verdict(position, self.clock_ms);
                }
                self.emit_alert(position, &verdict, bytes);
            }
            Err(reason) => {
                self.count_drop("verdict_false");
                let origin = self
                    .logs
                    .get_origin(position.log)
                    .map(|origin| origin.name.clone())
                    .unwrap_or_default();
                self.outputs.push_back(Output::Verdict {
                    position,
                    outcome: Box::new(VerdictOutcome::Quarantined { origin, reason }),
                });
            }
        }
    }

    pub(super) fn emit_alert(
        &mut self,
        position: Position,
        verdict: &CheckedVerdict,
        proof: Vec<u8>,
    ) {
        let is_rule_known = self.control.is_rule_known(&verdict.body.rule);
        if !is_rule_known {
            self.verdicts.awaiting_rule.insert_position(position);
        }
        let outcome = VerdictOutcome::Accepted {
            alert: verdict.build_alert(is_rule_known),
            proof,
        };
        self.outputs.push_back(Output::Verdict {
            position,
            outcome: Box::new(outcome),
        });
    }
}
