//! Which shore sites are live. A delegate or console keeps a link to each, and searches the
//! addresses of a site that it suspects.

use hmesh_identity::{Role, SiteId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::link::LinkKind;
use crate::mesh::Mesh;

/// A site is no longer live this long after a link to it failed, unless something is heard.
const SUSPICION_TIMEOUT_MS: i64 = 900;
/// The extra time for the first contact.
const FIRST_CONTACT_MS: i64 = 800;
const LIKELY_SEEDS: usize = 8;
const SPLIT_SEARCH_DIALS: usize = 8;
const SEARCH_INTERVAL_MS: i64 = 400;
/// After this long, a search slows down to [`SLOW_SEARCH_INTERVAL_MS`].
const FAST_SEARCH_MS: i64 = 6000;
const SLOW_SEARCH_INTERVAL_MS: i64 = 1500;

impl Mesh {
    /// Keeps a link to every shore site, and updates `live_shore_sites`.
    pub(crate) fn reconcile_shore_links(&mut self) {
        let is_needed =
            self.identity.role == Role::Console || self.is_delegate() || self.holdings.len() > 1;
        self.live_shore_sites.clear();
        // The site that has waited longest gets the next search dial.
        let mut sites = self.directory.list_shore_sites();
        sites.sort_by_key(|id| self.directory.sites[id].next_search_ms);
        for id in sites {
            if self.is_own_site(id) || self.contact_site(id, is_needed) {
                self.live_shore_sites.push(id);
            }
        }
        self.live_shore_sites.sort();
    }

    /// Returns whether the site is live.
    fn contact_site(&mut self, id: SiteId, is_needed: bool) -> bool {
        // A site that has been silent for long is left to the search, which is cheaper.
        let suspected_since_ms = self
            .directory
            .sites
            .get(&id)
            .and_then(|site| site.suspected_since_ms);
        let is_linked = is_needed
            && suspected_since_ms.is_none_or(|since_ms| self.clock_ms - since_ms < FAST_SEARCH_MS)
            && self
                .choose_link(self.rank_delegates(id, self.identity.node.0))
                .is_some();
        let view = &self.membership.view;
        let Some(site) = self.directory.sites.get_mut(&id) else {
            return false;
        };
        if !is_needed {
            site.suspected_since_ms = None;
            return true;
        }
        if !is_linked {
            site.suspected_since_ms
                .get_or_insert(self.clock_ms + FIRST_CONTACT_MS);
        }
        let Some(suspected_since_ms) = site.suspected_since_ms else {
            site.search_cursor = 0;
            return true;
        };
        let suspicion_age_ms = self.clock_ms - suspected_since_ms - self.links.slack_ms;
        if self.clock_ms >= site.next_search_ms && self.links.take_search_token() {
            // The former delegates and the configured seeds are the likeliest to answer.
            let delegates = site.delegates.iter().map(|(_, address)| address);
            let likely = delegates
                .chain(site.config.seeds.iter().take(LIKELY_SEEDS))
                .choose(&mut self.random)
                .copied();
            // If this site is split, the other may be too, and any one of its nodes may be the
            // only one in reach.
            let is_split =
                view.order.len() * 2 <= view.enrolled_count || self.identity.role == Role::Console;
            let extra_count = usize::from(suspicion_age_ms > 0)
                * if is_split {
                    SPLIT_SEARCH_DIALS
                } else {
                    usize::from(suspicion_age_ms < FAST_SEARCH_MS || self.random.random_ratio(1, 4))
                };
            let extra = (0..extra_count).take_while(|_| self.links.take_search_token());
            let addresses: Vec<_> = extra
                .filter_map(|_| site.take_search_address())
                .chain(likely)
                .collect();
            for address in addresses {
                self.links.dial_link(address, LinkKind::Shore);
            }
            site.next_search_ms = self.clock_ms
                + if suspicion_age_ms < FAST_SEARCH_MS {
                    SEARCH_INTERVAL_MS
                } else {
                    SLOW_SEARCH_INTERVAL_MS
                };
        }
        suspicion_age_ms < SUSPICION_TIMEOUT_MS
    }
}
