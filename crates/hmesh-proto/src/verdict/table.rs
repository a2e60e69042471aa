//! The verdicts that a node knows of, by episode.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use hmesh_correlate::Episode;
use hmesh_identity::SiteId;
use smallvec::SmallVec;

use crate::log::{Coverage, Position, Stream};
use crate::wire::Selector;

const MAX_REPORTED_HASHES: usize = 65_536;
const MAX_FEED_VERDICTS: usize = 1024;

type EpisodeId = [u8; 16];

struct Listing {
    window_ms: Range<i64>,
    positions: SmallVec<[Position; 1]>,
}

/// Nothing in this table has been checked; a verdict is checked when it is about to matter.
#[derive(Default)]
pub struct VerdictTable {
    /// Stored verdicts that are not in the table yet.
    pub unlisted: Coverage,
    /// Synced verdicts that the driver has not been given, by priority.
    pub unreported: [Coverage; 2],
    /// Reported verdicts whose rule was unknown; they are reported again after a rule change.
    pub awaiting_rule: Coverage,
    /// The hashes of recently reported verdicts.
    reported_hashes: BTreeSet<[u8; 32]>,
    logged: BTreeMap<(u16, EpisodeId), Listing>,
    /// The latest verdicts from feeds that carry only a sample.
    from_feeds: VecDeque<(EpisodeId, Vec<u8>)>,
}

impl VerdictTable {
    /// Records that `verdict` is being reported. Returns false if it recently was.
    pub fn record_report(&mut self, verdict: &[u8]) -> bool {
        if self.reported_hashes.len() >= MAX_REPORTED_HASHES {
            self.reported_hashes.clear();
        }
        self.reported_hashes.insert(blake3::hash(verdict).into())
    }

    pub fn insert_logged(&mut self, episode: &Episode, position: Position) {
        let listing = self
            .logged
            .entry((episode.key.get_partition(), episode.get_id()))
            .or_insert_with(|| Listing {
                window_ms: episode.get_time_range(),
                positions: SmallVec::new(),
            });
        if !listing.positions.contains(&position) {
            listing.positions.push(position);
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

    /// Returns the verdicts of `site` for the episodes that the facts of `selector` can be part of.
    pub fn select_positions(&self, site: SiteId, selector: &Selector) -> Vec<Position> {
        let horizon_ms = selector
            .horizons_ms
            .iter()
            .map(|(_, horizon_ms)| *horizon_ms)
            .max()
            .unwrap_or(0);
        (selector.partitions.iter())
            .flat_map(|partition| {
                self.logged
                    .range((*partition, [0; 16])..=(*partition, [u8::MAX; 16]))
            })
            .map(|(_, listing)| listing)
            .filter(|listing| {
                listing.window_ms.start < selector.reach_ms.end
                    && listing.window_ms.end.saturating_add(horizon_ms) > selector.reach_ms.start
            })
            .filter_map(|listing| {
                listing.positions.iter().find(|position| {
                    position.log.site == site && position.log.stream == Stream::Verdict
                })
            })
            .copied()
            .collect()
    }

    pub fn retain_held(&mut self, held: &Coverage) {
        self.logged.retain(|_, listing| {
            listing
                .positions
                .retain(|position| held.contains(*position));
            !listing.positions.is_empty()
        });
    }
}
