//! The links on which the response logs travel. Most are those of other subscriptions.

use std::collections::BTreeSet;

use hmesh_identity::Role;

use super::has_responding_rule;
use crate::context::Context;
use crate::link::is_dialled;
use crate::log::{RESPONSE_SCOPE, toggle_vessel_scope};
use crate::routing::{get_role_index, is_delegate, rank_holders, require_holder, require_relay};
use crate::site::replication::Replicator;
use crate::wire::Purpose;

/// Keeps the subscriptions that this process needs. It must follow the reconciliation of all others. A
/// vessel that has used its daily budget exchanges no response logs with the shore.
pub fn reconcile_response_subscriptions(
    context: &mut Context,
    replicator: &mut Replicator,
    is_budget_exhausted: bool,
) {
    // A console gives its mutes and marks to the shore sites' servers before a pack needs them.
    let has_suppressions = context.identity.role == Role::Console
        && context.logs.held.iter_site(RESPONSE_SCOPE).next().is_some();
    let (mut keys, needs_fleet_scope) = (
        BTreeSet::new(),
        has_responding_rule(context) || has_suppressions,
    );
    for (&(site, connection), inbound) in replicator.iter_inbound(..) {
        // A peer that has answered holds the site, so it accepts the vessel's scope too.
        if !(is_dialled(connection) && inbound.is_live() && inbound.is_required(context.clock_ms)) {
            continue;
        }
        let is_vessel = context.directory.is_vessel(site);
        let carries_fleet_scope = match inbound.purpose {
            Purpose::Uplink if is_budget_exhausted => continue,
            Purpose::Tree | Purpose::Uplink => true,
            Purpose::Verdicts => !is_vessel,
            Purpose::Mirror | Purpose::Handoff => false,
            Purpose::Annotations | Purpose::Archive | Purpose::Responses => continue,
        };
        keys.extend(is_vessel.then_some((toggle_vessel_scope(site), connection)));
        keys.extend(
            (needs_fleet_scope && carries_fleet_scope).then_some((RESPONSE_SCOPE, connection)),
        );
    }
    if needs_fleet_scope && is_delegate(context) && get_role_index(context) == 0 {
        for site in context.directory.live_shore_sites.clone() {
            if !context.is_own_site(site) {
                let link = require_holder(context, site)
                    .or_else(|| require_relay(context, &rank_holders(context, site)));
                keys.extend(link.map(|link| (RESPONSE_SCOPE, link)));
            }
        }
    }
    for key in keys {
        replicator.require_subscription(context, key, Purpose::Responses);
    }
}
