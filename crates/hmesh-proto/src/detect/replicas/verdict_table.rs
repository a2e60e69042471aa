//! The verdicts that a node knows of, by episode.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::{ConnectionId, ReportPause};
use hmesh_correlate::{Episode, PARTITION_COUNT};
use hmesh_identity::{Role, SiteId};
use hmesh_verdict::{Verdict, VerdictHeader, is_finding};
use smallvec::SmallVec;

use super::Replicas;
use crate::context::{Context, ReportQueue};
use crate::log::{Coverage, MAX_ENTRY_BYTES, Position, Stream};
use crate::wire::{EpisodeKey, Message};

const MAX_REPORTED_HASHES: usize = 65_536;
const MAX_FEED_VERDICTS: usize = 1024;
const LISTED_PER_SLICE: usize = 256;

type EpisodeId = [u8; 16];

struct Listing {
    positions: SmallVec<[Position; 1]>,
    /// Whether all its verdicts are findings, whose headers name no real episode.
    is_finding: bool,
}

/// Nothing in this table has been checked; a verdict is checked when it is about to matter.
#[derive(Default)]
pub struct VerdictTable {
    /// Stored verdicts that are not in the table yet.
    pub(super) unlisted: Coverage,
    /// Synced verdicts that the driver has not been given, by [`ReportQueue`].
    unreported: [Coverage; ReportQueue::ALL.len()],
    pub pause: ReportPause,
    /// Reported verdicts whose rule was unknown; they are reported again after a rule change.
    awaiting_rule: Coverage,
    /// The hashes of recently reported verdicts.
    reported_hashes: BTreeSet<[u8; 32]>,
    /// The number of calls of [`Self::forget_reports`].
    pub report_generation: u64,
    /// On a console, the verdicts that the driver has been given, and those that it has made durable.
    submitted: Coverage,
    committed: Coverage,
    logged: BTreeMap<EpisodeKey, Listing>,
    /// Whether this is a console that lists its verdicts.
    lists_every_site: bool,
    /// The positions in `logged`.
    listed: Coverage,
    /// The latest verdicts from feeds that carry only a sample.
    from_feeds: VecDeque<(EpisodeId, Vec<u8>)>,
}

impl VerdictTable {
    pub fn queue_reports(&mut self, queue: ReportQueue, positions: &Coverage) {
        self.unreported[queue as usize].extend(positions.iter());
    }

    fn iter_unpaused_queues(&self) -> impl Iterator<Item = ReportQueue> + use<> {
        let pause = self.pause;
        ReportQueue::ALL
            .into_iter()
            .filter(move |queue| match pause {
                ReportPause::None => true,
                ReportPause::Backlog => *queue == ReportQueue::Live,
                ReportPause::All => false,
            })
    }

    /// Whether [`Self::pop_unreported`] would return a verdict.
    pub fn has_unreported(&self) -> bool {
        (self.iter_unpaused_queues()).any(|queue| !self.unreported[queue as usize].is_empty())
    }

    pub fn pop_unreported(&mut self) -> Option<(ReportQueue, Position)> {
        (self.iter_unpaused_queues())
            .find_map(|queue| Some((queue, self.unreported[queue as usize].pop_position()?)))
    }

    pub fn record_submission(&mut self, position: Position) {
        self.submitted.insert_position(position);
    }

    pub fn commit_submissions(&mut self) {
        (self.committed).extend(std::mem::take(&mut self.submitted).iter());
    }

    /// Starts again from what the alert store holds.
    pub fn reset_committed(&mut self, committed: Coverage) {
        (self.submitted, self.committed) = (Coverage::default(), committed);
        self.forget_reports();
    }

    pub fn get_committed(&self) -> &Coverage {
        &self.committed
    }

    /// Whether the table has all stored verdicts of `site`.
    pub fn is_listed(&self, site: SiteId) -> bool {
        self.unlisted.iter_site(site).next().is_none()
    }

    /// Makes a console, which has no replicas, list its verdicts from now on.
    pub fn list_every_site(&mut self, context: &Context) {
        if context.identity.role == Role::Console
            && !std::mem::replace(&mut self.lists_every_site, true)
        {
            let held = context.logs.held.iter();
            (self.unlisted).extend(held.filter(|(log, _)| log.stream.is_verdict()));
        }
    }

    pub fn has_unlisted(&self) -> bool {
        !self.unlisted.is_empty()
    }

    fn is_logged(&self, site: SiteId, episode: &EpisodeKey) -> bool {
        (self.logged.get(episode)).is_some_and(|listing| {
            (listing.positions.iter()).any(|position| position.log.site == site)
        })
    }

    pub fn await_rule(&mut self, position: Position) {
        self.awaiting_rule.insert_position(position);
    }

    pub fn handle_learned_rules(&mut self) {
        self.forget_reports();
        let awaiting = std::mem::take(&mut self.awaiting_rule);
        self.queue_reports(ReportQueue::Backlog, &awaiting);
    }

    /// Records that `verdict` is being reported. Returns false if it recently was.
    pub fn record_report(&mut self, verdict: &[u8]) -> bool {
        if self.reported_hashes.len() >= MAX_REPORTED_HASHES {
            self.reported_hashes.clear();
        }
        self.reported_hashes.insert(blake3::hash(verdict).into())
    }

    /// Lets every notice be reported once more, because a revocation or a pack may have changed its outcome.
    pub fn forget_reports(&mut self) {
        self.report_generation += 1;
        self.reported_hashes.clear();
    }

    pub fn insert_logged(&mut self, episode: &Episode, position: Position, is_finding: bool) {
        let listing = self
            .logged
            .entry((episode.key.get_partition(), episode.get_id()))
            .or_insert_with(|| Listing {
                positions: SmallVec::new(),
                is_finding,
            });
        listing.is_finding &= is_finding;
        if !listing.positions.contains(&position) {
            listing.positions.push(position);
            self.listed.insert_position(position);
        }
    }

    pub fn insert_from_feed(&mut self, episode: &Episode, verdict: Vec<u8>) {
        self.from_feeds.truncate(MAX_FEED_VERDICTS - 1);
        self.from_feeds.push_front((episode.get_id(), verdict));
    }

    pub fn find_logged(&self, episode: &Episode) -> Vec<Position> {
        let listing = self
            .logged
            .get(&(episode.key.get_partition(), episode.get_id()));
        listing
            .map(|listing| listing.positions.to_vec())
            .unwrap_or_default()
    }

    pub fn find_from_feeds(&self, episode: &Episode) -> Vec<Vec<u8>> {
        let id = episode.get_id();
        self.from_feeds
            .iter()
            .filter(|(known, _)| *known == id)
            .map(|(_, verdict)| verdict.clone())
            .collect()
    }

    /// Iterates over the ids of the episodes of `partition` that have a verdict in the logs of `site`.
    pub fn iter_decided(&self, site: SiteId, partition: u16) -> impl Iterator<Item = &EpisodeId> {
        (self.logged)
            .range((partition, [0; 16])..=(partition, [u8::MAX; 16]))
            .filter(move |(episode, listing)| !listing.is_finding && self.is_logged(site, episode))
            .map(|((_, id), _)| id)
    }

    /// Visits every verdict, but only if one has been deleted.
    pub fn retain_held(&mut self, held: &Coverage) {
        if held.is_superset(&self.listed) {
            return;
        }
        self.listed = self.listed.select_common(held);
        self.logged.retain(|_, listing| {
            listing
                .positions
                .retain(|position| held.contains(*position));
            !listing.positions.is_empty()
        });
    }
}

impl Replicas {
    /// Adds the verdict `entry` to the table, and returns its episode if it is an alert.
    pub fn list_verdict(&mut self, position: Position, entry: &[u8]) -> Option<Episode> {
        if !self.verdicts.lists_every_site {
            self.sites.get(&position.log.site)?;
        }
        let episode = VerdictHeader::decode(entry)?.into_episode();
        let is_finding = is_finding(entry);
        self.verdicts.insert_logged(&episode, position, is_finding);
        (!is_finding).then_some(episode)
    }

    /// Returns the verdicts of the alert `id`. It may lack some while [`VerdictTable::has_unlisted`] holds.
    pub fn find_alert_verdicts(&mut self, context: &Context, id: EpisodeId) -> Vec<Position> {
        let table = &mut self.verdicts;
        table.list_every_site(context);
        (0..PARTITION_COUNT)
            .filter_map(|partition| table.logged.get(&(partition, id)))
            .flat_map(|listing| listing.positions.iter().copied())
            .collect()
    }

    /// Lists one slice of stored verdicts. Returns whether there were any.
    pub fn list_stored_verdicts(&mut self, context: &mut Context) -> bool {
        let has_work = !self.verdicts.unlisted.is_empty();
        for _ in 0..LISTED_PER_SLICE {
            let Some(position) = self.verdicts.unlisted.pop_position() else {
                break;
            };
            if let Some(entry) = context.logs.read_entry(position) {
                self.list_verdict(position, &entry);
            }
        }
        has_work
    }

    /// Tells which of `episodes` have a verdict in the logs of `site`, if this node knows those logs.
    pub fn handle_notice_query(
        &self,
        context: &mut Context,
        (site, connection): (SiteId, ConnectionId),
        episodes: Vec<EpisodeKey>,
    ) {
        if self.is_serving(site) && self.sites[&site].is_synchronized {
            let episodes = (episodes.into_iter())
                .map(|episode| (episode, self.verdicts.is_logged(site, &episode)))
                .collect();
            (context.links).send(connection, Message::NoticeStates { site, episodes });
        }
    }

    /// Logs a verdict for a site that it involves, unless that site's logs have one.
    pub fn handle_notice(&self, context: &mut Context, site: SiteId, bytes: Vec<u8>) {
        let verdict = Verdict::check(&bytes, &mut context.logs.trust).ok();
        let Some(verdict) = verdict
            .filter(|verdict| verdict.body.sites.contains(&site) && bytes.len() <= MAX_ENTRY_BYTES)
        else {
            return context.count_drop("verdict_false");
        };
        let episode = verdict.body.get_episode();
        let is_known =
            (self.verdicts).is_logged(site, &(episode.key.get_partition(), episode.get_id()));
        if !is_known && self.sites.contains_key(&site) {
            context.append_entries(site, Stream::Notice, [bytes]);
        }
    }
}
