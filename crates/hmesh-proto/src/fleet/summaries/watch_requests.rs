//! An owner's requests for pages and verdicts, with one [`RequestWindow`] for each site's feed.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, RuleId};
use hmesh_identity::SiteId;

use super::watch_queues::{WatchClass, WatchKind};
use crate::link::RequestWindow;
use crate::wire::{Priority, SummaryRequest};

/// Half of a link's live window.
const WINDOW_BYTES: usize = 256 << 10;
/// The approximate sizes of the answers: a first page, a later one, and the verdicts of an episode.
const FIRST_PAGE_BYTES: usize = 512;
const LATER_PAGE_BYTES: usize = 8 << 10;
const VERDICT_BYTES: usize = 2 << 10;

pub type FlowKey = (WatchClass, WatchKind, RuleId);

struct SiteRequests {
    window: RequestWindow<FlowKey>,
    /// The requests for verdicts. All other ids in `window` are those of watches.
    verdicts: BTreeMap<u64, (Episode, Priority)>,
    /// When the feed last delivered anything, by [`Priority`].
    received_ms: [Option<i64>; 2],
}

fn count_expected_bytes(request: &SummaryRequest) -> usize {
    match request {
        // The answer names the key too.
        SummaryRequest::Watch { selector, .. } => FIRST_PAGE_BYTES + 2 * selector.key.entity.len(),
        SummaryRequest::RequestVerdicts { episode, .. } => {
            VERDICT_BYTES + 2 * episode.key.entity.len()
        }
        _ => LATER_PAGE_BYTES,
    }
}

#[derive(Default)]
pub struct WatchRequests {
    sites: BTreeMap<SiteId, SiteRequests>,
    /// Includes every site whose window admits a queued request.
    changed_sites: BTreeSet<SiteId>,
    /// The messages that get no answer. They precede all queued requests.
    notifications: Vec<(SiteId, SummaryRequest)>,
}

impl WatchRequests {
    fn open_site(&mut self, site: SiteId) -> &mut SiteRequests {
        self.changed_sites.insert(site);
        self.sites.entry(site).or_insert_with(|| SiteRequests {
            window: RequestWindow::new(WINDOW_BYTES),
            verdicts: BTreeMap::new(),
            received_ms: [None; 2],
        })
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_sites.is_empty() || !self.notifications.is_empty()
    }

    pub fn push_notification(&mut self, site: SiteId, message: SummaryRequest) {
        self.notifications.push((site, message));
    }

    /// Queues the request for the next page of the watch `id`.
    pub fn request_page(&mut self, site: SiteId, flow: FlowKey, id: u64) {
        self.open_site(site).window.queue_request(flow, id);
    }

    /// Moves the request of the watch `id` to `flow`, if it is still queued.
    pub fn move_request(&mut self, site: SiteId, flow: FlowKey, id: u64) {
        if (self.sites.get(&site)).is_some_and(|requests| requests.window.is_queued(id)) {
            self.request_page(site, flow, id);
        }
    }

    pub fn request_verdicts(&mut self, site: SiteId, flow: FlowKey, id: u64, episode: Episode) {
        let requests = self.open_site(site);
        requests.window.queue_request(flow, id);
        (requests.verdicts).insert(id, (episode, flow.0.get_priority()));
    }

    /// Frees the slot of the watch `id`, which needs no further page, and queues `notification`.
    pub fn end_pages(&mut self, (site, id): (SiteId, u64), notification: Option<SummaryRequest>) {
        self.open_site(site).window.remove_request(id);
        (self.notifications).extend(notification.map(|message| (site, message)));
    }

    /// Frees the slot of the answered request `id`, and returns its episode.
    pub fn remove_verdict_request(&mut self, site: SiteId, id: u64) -> Option<Episode> {
        let requests = self.open_site(site);
        let (episode, _) = requests.verdicts.remove(&id)?;
        requests.window.remove_request(id);
        Some(episode)
    }

    /// Forgets the requests on a feed that has ended.
    pub fn remove_site(&mut self, site: SiteId) {
        self.sites.remove(&site);
    }

    pub fn record_reply(&mut self, site: SiteId, priority: Priority, clock_ms: i64) {
        if let Some(requests) = self.sites.get_mut(&site) {
            requests.received_ms[priority as usize] = Some(clock_ms);
        }
    }

    /// Returns when `site` last delivered anything on the channel on which it owes the answer to `id`.
    pub fn find_progress_ms(&self, site: SiteId, id: u64) -> Option<i64> {
        let requests = self.sites.get(&site)?;
        requests.received_ms[requests.window.get_flow_key(id)?.0.get_priority() as usize]
    }

    /// Returns the messages that may be sent. `build_page_request` returns the next one of a watch.
    pub fn take_messages(
        &mut self,
        clock_ms: i64,
        is_decided: impl Fn(&Episode) -> bool,
        mut build_page_request: impl FnMut(SiteId, u64) -> Option<SummaryRequest>,
    ) -> Vec<(SiteId, SummaryRequest)> {
        let mut messages = std::mem::take(&mut self.notifications);
        for site in std::mem::take(&mut self.changed_sites) {
            while let Some(requests) = self.sites.get_mut(&site)
                && let Some(id) = requests.window.find_ready_request()
            {
                let request = match requests.verdicts.get(&id) {
                    Some((episode, _)) if is_decided(episode) => None,
                    Some((episode, priority)) => Some(SummaryRequest::RequestVerdicts {
                        id,
                        episode: episode.clone(),
                        priority: *priority,
                    }),
                    None => build_page_request(site, id),
                };
                let Some(request) = request else {
                    requests.window.remove_request(id);
                    requests.verdicts.remove(&id);
                    continue;
                };
                (requests.window).open_request(id, count_expected_bytes(&request), clock_ms);
                messages.push((site, request));
            }
        }
        messages
    }
}
