//! An owner's release requests to the sites whose withheld events an undecided episode may need.
//!
//! An origin writes to its flood log before it withholds anything of a window, and again at each
//! release. So the feeds tell an owner which sites may be withholding.

use std::collections::BTreeMap;

use hmesh_correlate::{DEMAND_LEASE_MS, Demand, Episode, Fact, Key, RuleSet};
use hmesh_identity::SiteId;
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::log::{Position, Stream};
use crate::mesh::{Mesh, RELEASE_INTERVAL_MS};
use crate::verdict::Level;
use crate::wire::{Message, ReleaseRequest};

/// A site that has published nothing of a flooded window for this long withholds nothing of it.
const FLOOD_TIMEOUT_MS: i64 = RELEASE_INTERVAL_MS + 60_000;
const MAX_KEY_COUNT: usize = 4096;
const MAX_WINDOWS_PER_KEY: usize = 32;
const WINDOWS_PER_PASS: usize = 128;
/// The shortest interval between two checks of a key.
const CHECK_INTERVAL_MS: i64 = 500;
/// The longest such interval, which covers a change of rank and the return of a site.
const IDLE_CHECK_INTERVAL_MS: i64 = 10_000;
/// The later owners' requests, which take other paths, replace a lost request of the first.
const RANK_WAIT_MS: i64 = 500;
/// The first owner repeats a request at intervals that double from the lower limit to the upper.
const RETRY_LIMITS_MS: (i64, i64) = (1500, DEMAND_LEASE_MS / 3);

/// One site's flood in one window.
#[derive(Default)]
struct SiteFlood {
    newest_event_ms: i64,
    received_ms: i64,
    /// The demand of the last request, unless the flood has published more since.
    requested: Option<Demand>,
    /// The time of the first change of `requested` that has not been sent.
    changed_ms: Option<i64>,
    sent_ms: i64,
    retry_interval_ms: i64,
}

impl SiteFlood {
    /// Records `demand`, and returns when the owner of `rank` must send the next request.
    fn schedule_request(
        &mut self,
        demand: Demand,
        timespan_ms: i64,
        rank: usize,
        clock_ms: i64,
    ) -> i64 {
        if self
            .requested
            .is_none_or(|requested| requested.merge(demand) != requested)
        {
            // The margin covers the next window's further events. Up to the flood's newest
            // published event, it costs an origin at most one sufficient set.
            let margin_ms = (self.newest_event_ms - demand.last_start_ms).clamp(0, timespan_ms / 4);
            self.requested = Some(Demand {
                last_start_ms: demand.last_start_ms + margin_ms,
                ..demand
            });
            self.changed_ms.get_or_insert(clock_ms);
        }
        self.compute_due_ms(rank)
    }

    fn compute_due_ms(&self, rank: usize) -> i64 {
        match self.changed_ms {
            Some(changed_ms) => changed_ms + rank as i64 * RANK_WAIT_MS,
            None if rank == 0 => self.sent_ms + self.retry_interval_ms,
            None => i64::MAX,
        }
    }

    fn record_sending(&mut self, clock_ms: i64) {
        self.sent_ms = clock_ms;
        self.retry_interval_ms = match self.changed_ms.take() {
            Some(_) => RETRY_LIMITS_MS.0,
            None => (2 * self.retry_interval_ms).min(RETRY_LIMITS_MS.1),
        };
    }
}

type SiteFloods = BTreeMap<SiteId, SiteFlood>;

#[derive(Default)]
struct FloodedKey {
    windows: BTreeMap<i64, SiteFloods>,
    checked_ms: i64,
    due_ms: i64,
}

impl FloodedKey {
    fn record_flood(&mut self, window: i64, fact: &Fact, clock_ms: i64) {
        let sites = self.windows.entry(window).or_default();
        let flood = sites.entry(SiteId(fact.source.site)).or_insert_with(|| {
            // A site's first request does not wait for the interval between checks.
            self.due_ms = self.due_ms.min(clock_ms);
            SiteFlood::default()
        });
        flood.newest_event_ms = flood.newest_event_ms.max(fact.contribution.time_ms);
        flood.received_ms = clock_ms;
        // The origin may have started after the last request.
        flood.requested = None;
        if self.windows.len() > MAX_WINDOWS_PER_KEY
            && let Some((&idlest_window, _)) = (self.windows.iter())
                .min_by_key(|(_, sites)| sites.values().map(|flood| flood.received_ms).max())
        {
            self.windows.remove(&idlest_window);
        }
    }
}

/// The owned keys of which some origin may be withholding events.
#[derive(Default)]
pub(super) struct FloodedKeys(FxHashMap<Key, FloodedKey>);

impl FloodedKeys {
    /// Schedules a check if the key of `fact` is flooded. Returns false if there are too many keys.
    pub fn record_fact(&mut self, fact: &Fact, rules: &RuleSet, clock_ms: i64) -> bool {
        let key = &fact.contribution.key;
        if Position::from(fact.source).log.stream == Stream::Flood
            && fact.contribution.is_within_limits()
            && let Some(rule) = rules.get_rule(key.rule)
        {
            if self.0.len() >= MAX_KEY_COUNT && !self.0.contains_key(key) {
                return false;
            }
            let Episode { key, window, .. } = rule.get_episode(key, fact.contribution.time_ms);
            let flooded = self.0.entry(key).or_default();
            flooded.record_flood(window, fact, clock_ms);
        }
        if let Some(flooded) = self.0.get_mut(key) {
            flooded.due_ms = flooded.due_ms.min(flooded.checked_ms + CHECK_INTERVAL_MS);
        }
        true
    }

    fn take_due_keys(&mut self, clock_ms: i64) -> Vec<(Key, FloodedKey)> {
        let mut due: Vec<_> = (self.0.iter())
            .filter(|(_, flooded)| flooded.due_ms <= clock_ms)
            .map(|(key, flooded)| (flooded.due_ms, key.clone(), flooded.windows.len()))
            .collect();
        due.sort_unstable();
        let mut total_window_count = 0;
        due.iter()
            .take_while(|(.., window_count)| {
                total_window_count += window_count;
                total_window_count <= WINDOWS_PER_PASS
            })
            .filter_map(|(_, key, _)| self.0.remove_entry(key))
            .collect()
    }
}

impl Mesh {
    /// Checks the flooded keys that have new facts or a request to repeat.
    pub(super) fn reconcile_floods(&mut self) {
        let (clock_ms, Some(owner)) = (self.clock_ms, &mut self.owner) else {
            return;
        };
        for (key, mut flooded) in owner.flooded_keys.take_due_keys(clock_ms) {
            let rule = self.rules.get_rule(key.rule);
            let Some((rule, rank)) = rule.zip(self.get_ring_rank(&key)) else {
                continue;
            };
            let timespan_ms = rule.timespan_ms();
            flooded.checked_ms = clock_ms;
            flooded.due_ms = clock_ms + IDLE_CHECK_INTERVAL_MS;
            flooded.windows.retain(|&window, sites| {
                sites.retain(|_, flood| clock_ms - flood.received_ms < FLOOD_TIMEOUT_MS);
                let episode = Episode {
                    key: key.clone(),
                    window,
                    timespan_ms,
                };
                let due_ms = self.send_release_requests(&episode, sites, rank);
                flooded.due_ms = flooded.due_ms.min(due_ms.unwrap_or(i64::MAX));
                !sites.is_empty()
            });
            if let Some(owner) = self.owner.as_mut().filter(|_| !flooded.windows.is_empty()) {
                owner.flooded_keys.0.insert(key, flooded);
            }
        }
    }

    /// Sends the due requests for the flooded window of `episode`. Returns when the next is due.
    fn send_release_requests(
        &mut self,
        episode: &Episode,
        sites: &mut SiteFloods,
        rank: usize,
    ) -> Option<i64> {
        // An origin finds the demands of its own site's events itself.
        let ignored_site = Some(sites.keys().next()?.0).filter(|_| sites.len() == 1);
        let demand = self.evaluate_visible(Level::Ring, |engine, is_visible| {
            engine.find_demand(episode, ignored_site, is_visible)
        })??;
        let send_request = |(&site, flood): (&SiteId, &mut SiteFlood)| {
            let is_reachable = (self.get_presence(site))
                .is_some_and(|(_, time_ms)| self.is_presence_fresh(time_ms));
            if !is_reachable {
                flood.requested = None;
                return i64::MAX;
            }
            let due_ms = flood.schedule_request(demand, episode.timespan_ms, rank, self.clock_ms);
            if due_ms > self.clock_ms {
                return due_ms;
            }
            let Some((connection, demand)) = self.get_feed_link(site).zip(flood.requested) else {
                return self.clock_ms + CHECK_INTERVAL_MS;
            };
            let request = ReleaseRequest {
                nonce: self.random.random(),
                key_hash: episode.key.get_hash(),
                window: episode.window,
                demand,
            };
            self.links
                .send(connection, Message::RequestRelease(site, request));
            flood.record_sending(self.clock_ms);
            flood.compute_due_ms(rank)
        };
        sites.iter_mut().map(send_request).min()
    }
}
