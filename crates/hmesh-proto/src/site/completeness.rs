//! Whether a holder has all evidence that its site has acknowledged. Scores and lookups read the result
//! through [`lacks_evidence_from`], and infer nothing themselves.
//!
//! Two facts are needed. The stored [`Completeness`] says that the holder's history stems from a complete
//! holder or from the site's mirrors, since an empty disk cannot tell a new site from a wiped one. And every
//! enrolled member must answer and have delivered its entries, since a silent one may be acknowledging events.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use crate::context::{Context, get_received_site_status, is_site_status_fresh};
use crate::detect::replicas::Replicas;
use crate::fleet::directory::is_vessel_node;
use crate::log::{Completeness, Extent};
use crate::routing::{find_mirrors, get_role_index, require_peer_link};
use crate::site::lag::LagMonitor;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, SiteMessage};

const STATE_NAME: &str = "site-completeness";
/// Stored by releases up to 0.3.3 after 10 s of contact with the shore.
const MIRROR_STATE_NAME: &str = "uplink-has-met-mirror";
/// A process that has not run for this long may have missed entries without noticing a failure.
const MAX_STALL_MS: u64 = 3000;
/// A mirror's backlog that has paused for this long has ended.
const BACKLOG_IDLE_MS: i64 = 500;

pub struct CompletenessTracker {
    /// The links on which this node has announced that it is complete.
    announced_links: BTreeSet<ConnectionId>,
    /// The links on which the peer has.
    complete_links: BTreeSet<ConnectionId>,
    /// Since when the same number of members have all answered, and that number.
    reunited: Option<(i64, usize)>,
    /// The wall clock at the last reconciliation.
    reconciled_unix_ms: i64,
}

/// Whether this node may lack evidence of `site` from `since_ms` on that a node has acknowledged.
pub fn lacks_evidence_from(
    context: &Context,
    replicas: &Replicas,
    replicator: &Replicator,
    site: SiteId,
    since_ms: i64,
) -> bool {
    let (logs, membership) = (&context.logs, &context.membership);
    let is_site_complete = if context.is_own_site(site) {
        logs.history.completeness == Completeness::Complete
            && membership.view.are_all_responsive
            // After a stall, the members are responsive before the view counts their evidence again.
            && membership.view.get_minority().is_none()
            && (logs.history.members_confirmed_unix_ms)
                .is_some_and(|unix_ms| unix_ms.abs_diff(context.unix_ms) < MAX_STALL_MS)
            && !replicator.lacks_refilled_evidence_from(context, since_ms)
    } else {
        // Readers learn from the site's report whether its upload is current.
        (replicas.get_replica(&site)).is_some_and(|replica| replica.is_synchronized)
            && (context.directory.is_retired(site)
                || get_received_site_status(context, site)
                    .is_some_and(|(status, _)| status.members_alive >= status.members_enrolled))
    };
    !(is_site_complete
        && membership.is_ready()
        && logs.has_history_from(since_ms)
        && !logs.is_awaiting_reads())
}

/// Whether every other shore site that can host a mirror has answered, so that the mirrors are the usual ones.
fn are_all_hosts_known(context: &Context) -> bool {
    let directory = &context.directory;
    let has_seeds = |site: SiteId| {
        (context.config.sites.iter())
            .any(|config| SiteId::from_name(&config.name) == site && !config.seeds.is_empty())
    };
    directory.list_shore_sites().into_iter().all(|site| {
        context.is_own_site(site)
            || !has_seeds(site) && !directory.sites[&site].is_open
            || directory.live_shore_sites.contains(&site)
            || get_received_site_status(context, site).is_some_and(|(status, time_ms)| {
                status.is_dial_out && is_site_status_fresh(context, time_ms)
            })
    })
}

/// Subscribes to the mirrors of this shore site in turn. Returns whether all have sent what they hold.
fn poll_mirrors(context: &mut Context, replicas: &Replicas, replicator: &mut Replicator) -> bool {
    let site = context.identity.site;
    let mirrors = find_mirrors(context, site);
    let has_hosts = (context.directory.live_shore_sites.iter()).any(|host| *host != site);
    if !are_all_hosts_known(context) || has_hosts && mirrors.is_empty() {
        return false;
    }
    mirrors.into_iter().all(|mirror| {
        let Some(key) = require_peer_link(context, mirror).map(|connection| (site, connection))
        else {
            return false;
        };
        // A mirror also subscribes by itself, and would then send its backlog twice.
        if replicator.get_inbound(&key).is_some()
            || !replicator.is_receiving_backlog(context, replicas, site, BACKLOG_IDLE_MS)
        {
            replicator.require_subscription(context, key, Purpose::Mirror);
        }
        (replicator.get_inbound(&key)).is_some_and(|inbound| inbound.is_caught_up())
    })
}

impl CompletenessTracker {
    /// A disk of an earlier release has no stored state. It counts as complete if it has logs, and on a
    /// vessel only if it has had an uplink.
    pub fn load(context: &mut Context) -> Self {
        let is_stored = context.logs.storage.load_state(STATE_NAME).is_some();
        let completeness = if is_stored {
            (context.load_state::<Option<Completeness>>(STATE_NAME))
                .unwrap_or(Completeness::Unknown)
        } else if !context.logs.held.is_empty()
            && (!is_vessel_node(&context.identity) || context.load_state(MIRROR_STATE_NAME))
        {
            Completeness::Complete
        } else {
            Completeness::Unknown
        };
        context.logs.history.completeness = completeness;
        if !is_stored {
            context.store_state(STATE_NAME, &Some(completeness));
        }
        CompletenessTracker {
            announced_links: BTreeSet::new(),
            complete_links: BTreeSet::new(),
            reunited: None,
            reconciled_unix_ms: context.unix_ms,
        }
    }

    pub fn handle_announcement(&mut self, connection: ConnectionId, completeness: Completeness) {
        match completeness {
            Completeness::Complete => self.complete_links.insert(connection),
            Completeness::Unknown => self.complete_links.remove(&connection),
        };
    }

    /// Whether all members answer, and this holder is still checking that it has their entries.
    pub fn is_confirming_members(&self, context: &Context) -> bool {
        self.reunited.is_some() && context.logs.history.members_confirmed_unix_ms.is_none()
    }

    pub fn reconcile_completeness(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replicator: &mut Replicator,
        lag_monitor: &mut LagMonitor,
    ) {
        self.confirm_members(context, lag_monitor);
        let history = &context.logs.history;
        let has_copied_history = history.complete_ms <= history.floor_ms;
        if history.extent != Extent::WholeSite {
            if history.completeness == Completeness::Complete {
                context.logs.history.completeness = Completeness::Unknown;
                context.store_state_after_sync(STATE_NAME, &Some(Completeness::Unknown));
            }
        } else if history.completeness == Completeness::Unknown
            && has_copied_history
            && context.membership.is_ready()
            && self.poll_sources(context, replicas, replicator)
        {
            tracing::info!("this holder has the history of its site");
            context.logs.history.completeness = Completeness::Complete;
            context.logs.store_replicas();
            context.store_state_after_sync(STATE_NAME, &Some(Completeness::Complete));
        }
        let is_complete = context.logs.history.completeness == Completeness::Complete;
        self.announce_changes(context, replicator, is_complete && has_copied_history);
    }

    /// After each arrival of a member, and after a stall, compares all members' reports with the logs.
    fn confirm_members(&mut self, context: &mut Context, lag_monitor: &mut LagMonitor) {
        let (view, history) = (&context.membership.view, &mut context.logs.history);
        let former_unix_ms = std::mem::replace(&mut self.reconciled_unix_ms, context.unix_ms);
        let is_possible = view.are_all_responsive && history.extent == Extent::WholeSite;
        let is_unchanged = former_unix_ms.abs_diff(context.unix_ms) < MAX_STALL_MS
            && (self.reunited).is_some_and(|(_, member_count)| member_count >= view.order.len());
        if !is_possible || !is_unchanged {
            history.members_confirmed_unix_ms = None;
            self.reunited = is_possible.then_some((context.clock_ms, 0));
        }
        let Some((since_ms, member_count)) = &mut self.reunited else {
            return;
        };
        *member_count = view.order.len();
        if history.members_confirmed_unix_ms.is_some()
            || (lag_monitor.poll_lagging_members(context, *since_ms)).is_empty()
        {
            context.logs.history.members_confirmed_unix_ms = Some(context.unix_ms);
        }
    }

    /// Returns whether a complete holder, or else the mirrors and all members, have sent what they hold.
    fn poll_sources(
        &self,
        context: &mut Context,
        replicas: &Replicas,
        replicator: &mut Replicator,
    ) -> bool {
        let site = context.identity.site;
        if (self.complete_links.iter()).any(|connection| {
            (replicator.get_inbound(&(site, *connection)))
                .is_some_and(|inbound| inbound.is_caught_up())
        }) {
            return !replicator.lacks_announced_evidence();
        }
        if is_vessel_node(&context.identity) {
            return replicator.has_refill_answer(site);
        }
        get_role_index(context) == 0
            && context.logs.history.members_confirmed_unix_ms.is_some()
            && poll_mirrors(context, replicas, replicator)
    }

    /// Tells each holder among the tree neighbours that this node is complete, once it has the backlog.
    fn announce_changes(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        is_complete: bool,
    ) {
        for links in [&mut self.announced_links, &mut self.complete_links] {
            links.retain(|connection| context.links.get(*connection).is_some());
        }
        let mut changes = Vec::new();
        if is_complete {
            let site = context.identity.site;
            for connection in replicator.find_inbound(site, Purpose::Tree) {
                if (context.links.get(connection))
                    .is_some_and(|link| link.peer_filter.extent == Extent::WholeSite)
                    && replicator.has_delivered_backlog(context, (site, connection))
                    && self.announced_links.insert(connection)
                {
                    changes.push((connection, Completeness::Complete));
                }
            }
        } else {
            let links = std::mem::take(&mut self.announced_links).into_iter();
            changes.extend(links.map(|connection| (connection, Completeness::Unknown)));
        }
        for (connection, completeness) in changes {
            (context.links).send(
                connection,
                Message::Site(SiteMessage::Completeness(completeness)),
            );
        }
    }
}
