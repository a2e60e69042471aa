//! Which shore sites are live. A delegate or console keeps a link to each, and searches the
//! addresses of a site that it suspects.

use hmesh_api::ConnectionId;
use hmesh_identity::{Role, SiteId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::directory::{SUBSTITUTE_LEASE_MS, Substitutes, is_shore_node};
use crate::link::LinkKind;
use crate::placement::REPLICA_COUNT;
use crate::routing::{choose_link, is_delegate, is_dial_out, rank_servers};

/// A site is no longer live this long after a link to it failed, unless something is heard.
const SUSPICION_TIMEOUT_MS: i64 = 900;
/// The extra time for the first contact.
const FIRST_CONTACT_MS: i64 = 800;
const SPLIT_SEARCH_DIALS: usize = 8;
const SEARCH_INTERVAL_MS: i64 = 400;
/// After this long, a search slows down to [`SLOW_SEARCH_INTERVAL_MS`].
const FAST_SEARCH_MS: i64 = 6000;
const SLOW_SEARCH_INTERVAL_MS: i64 = 1500;

/// Keeps a link to every shore site, and updates `live_shore_sites`.
pub fn reconcile_shore_links(context: &mut Context, replicas: &Replicas) {
    let is_needed = context.identity.role == Role::Console
        || is_delegate(context)
        || replicas.holds_other_sites();
    context.directory.live_shore_sites.clear();
    // The site that has waited longest gets the next search dial.
    let mut sites = context.directory.list_shore_sites();
    sites.sort_by_key(|id| context.directory.sites[id].next_search_ms);
    for id in sites {
        if context.is_own_site(id) {
            continue;
        }
        let is_live = contact_site(context, id, is_needed);
        match context.directory.sites.get_mut(&id) {
            Some(site) if is_needed => site.reconcile_substitutes(&mut context.links, id, is_live),
            Some(site) => site.substitutes = Substitutes::default(),
            None => {}
        }
        if is_live {
            context.directory.live_shore_sites.push(id);
        }
    }
    let own_site = context.identity.site;
    if context.is_own_site(own_site)
        && context.directory.is_shore_site(own_site)
        && !is_dial_out(context)
    {
        context.directory.live_shore_sites.push(own_site);
    }
    context.directory.live_shore_sites.sort();
}

/// Makes this shore node a substitute, if the request on `connection` is from a console or another shore site.
pub fn handle_substitute_request(context: &mut Context, connection: ConnectionId) {
    let kind = context.links.get(connection).map(|link| link.kind);
    if kind == Some(LinkKind::Shore) && is_shore_node(&context.identity) {
        (context.membership).renew_substitute_lease(SUBSTITUTE_LEASE_MS);
        context.request_reconciliation();
    }
}

/// Whether this delegate dials the servers of the shore site `id`, and one of them has yet to leave a dial
/// unanswered after `since_ms`. The dials are sequential, and begin only when the last link has failed.
pub fn has_untried_server(context: &Context, id: SiteId, since_ms: i64) -> bool {
    is_delegate(context)
        && is_in_fast_search(context, id)
        && (rank_servers(context, id, context.identity.node.0).into_iter())
            .take(REPLICA_COUNT)
            .filter_map(|(_, address)| address)
            .any(|address| !context.links.is_dial_unanswered(address, since_ms))
}

/// Whether the site `id` has been suspected for less than [`FAST_SEARCH_MS`], or not at all.
fn is_in_fast_search(context: &Context, id: SiteId) -> bool {
    (context.directory.sites.get(&id))
        .and_then(|site| site.suspected_since_ms)
        .is_none_or(|since_ms| context.clock_ms - since_ms < FAST_SEARCH_MS)
}

/// Returns whether the site is live.
fn contact_site(context: &mut Context, id: SiteId, is_needed: bool) -> bool {
    // A site that has been silent for long is left to the search, which is cheaper.
    let is_linked = is_needed
        && is_in_fast_search(context, id)
        && choose_link(context, rank_servers(context, id, context.identity.node.0)).is_some();
    let view = &context.membership.view;
    let Some(site) = context.directory.sites.get_mut(&id) else {
        return false;
    };
    if !is_needed {
        site.suspected_since_ms = None;
        return true;
    }
    if !is_linked {
        site.suspected_since_ms
            .get_or_insert(context.clock_ms + FIRST_CONTACT_MS);
    }
    let is_dial_out = site.is_dial_out();
    let Some(suspected_since_ms) = site.suspected_since_ms else {
        site.search_cursor = 0;
        // The site's majority may be in reach too.
        if site.has_minority_servers
            && context.clock_ms >= site.next_search_ms
            && let Some(address) = site.choose_other_contact(&mut context.random)
            && context.links.take_search_token()
        {
            site.next_search_ms = context.clock_ms + SLOW_SEARCH_INTERVAL_MS;
            context.links.dial_link(address, LinkKind::Shore);
        }
        return true;
    };
    let suspicion_age_ms = context.clock_ms - suspected_since_ms - context.links.slack_ms;
    if context.clock_ms >= site.next_search_ms && context.links.take_search_token() {
        let likely = site.iter_likely_addresses().choose(&mut context.random);
        // If this site is split, the other may be too, and any one of its nodes may be the
        // only one in reach.
        let is_split = !view.has_responsive_majority || context.identity.role == Role::Console;
        let extra_count = usize::from(suspicion_age_ms > 0)
            * if is_split {
                SPLIT_SEARCH_DIALS
            } else {
                usize::from(suspicion_age_ms < FAST_SEARCH_MS || context.random.random_ratio(1, 4))
            };
        let extra = (0..extra_count).take_while(|_| context.links.take_search_token());
        let addresses: Vec<_> = extra
            .filter_map(|_| site.take_search_address())
            .chain(likely)
            .collect();
        for address in addresses {
            context.links.dial_link(address, LinkKind::Shore);
        }
        site.next_search_ms = context.clock_ms
            + if suspicion_age_ms < FAST_SEARCH_MS {
                SEARCH_INTERVAL_MS
            } else {
                SLOW_SEARCH_INTERVAL_MS
            };
    }
    suspicion_age_ms < SUSPICION_TIMEOUT_MS && !is_dial_out
}
