//! A console's copy of each shore site's members.
//!
//! A node with an empty disk knows only the members in its configuration. If it meets no other, it would take
//! itself for the whole site, and its empty answers for complete. So a console sends its copy whenever the site
//! reports another number of members, or through a node that the copy lacks. A node that is in the copy enrols
//! the members that it lacks. Every node returns its list.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::{Certificate, SiteId};

use crate::context::Context;
use crate::fleet::directory::is_shore_node;
use crate::site::membership::MAX_MEMBERS;
use crate::wire::Message;

type MemberList = Vec<(Certificate, SocketAddr)>;

/// What prompts an exchange: the link of a site's report, its enrolled and live members, and the copy's length.
type Comparison = (ConnectionId, [usize; 3]);

#[derive(Default)]
pub struct MemberLists {
    lists: BTreeMap<SiteId, MemberList>,
    /// The last that was sent. A difference can last, as a configured member that has never run has no certificate.
    comparisons: BTreeMap<SiteId, Comparison>,
}

fn format_state_name(site: SiteId) -> String {
    format!("members-{:08x}", site.0)
}

/// On a node, enrols the unknown members of a console's copy, and answers with all other members.
/// A copy without this node is ignored: the site may have been rebuilt, and its former nodes would be a majority.
pub fn handle_console_list(
    context: &mut Context,
    connection: ConnectionId,
    mut members: MemberList,
) {
    let includes_own_node = members.iter().any(|(certificate, _)| {
        (context.logs.trust.verify_certificate(certificate))
            .is_some_and(|identity| identity.node == context.identity.node)
    });
    if !includes_own_node {
        members.clear();
    }
    // The console's address of a known member may be outdated.
    let enrolled = BTreeSet::from_iter(context.membership.iter_enrolled());
    members.retain(|(certificate, _)| {
        (context.logs.trust.verify_certificate(certificate))
            .is_some_and(|identity| !enrolled.contains(&identity.node))
    });
    (context.membership).merge_members(members, &mut context.logs.trust);
    let members = context.membership.list_members().map(|(_, member)| member);
    (context.links).send(connection, Message::MemberList(members.collect()));
}

impl MemberLists {
    /// Sends its copy to each shore site that reports another number of members, or through an unlisted node.
    pub fn reconcile_lists(&mut self, context: &mut Context) {
        for site in context.directory.list_shore_sites() {
            let Some((status, _, connection)) = &context.directory.sites[&site].site_status else {
                continue;
            };
            let (connection, enrolled_count, alive_count) =
                (*connection, status.members_enrolled, status.members_alive);
            // A mirror relays the report of a site that the console does not reach.
            let Some(peer) = (context.links.get_peer(connection)).filter(|peer| peer.site == site)
            else {
                continue;
            };
            let peer_certificate = peer.certificate.clone();
            let members = (self.lists.entry(site))
                .or_insert_with(|| context.load_state(&format_state_name(site)));
            let comparison = (connection, [enrolled_count, alive_count, members.len()]);
            let is_peer_listed =
                (members.iter()).any(|(certificate, _)| *certificate == peer_certificate);
            if (enrolled_count != members.len() || !is_peer_listed)
                && self.comparisons.insert(site, comparison) != Some(comparison)
            {
                (context.links).send(connection, Message::MemberList(members.clone()));
            }
        }
    }

    /// Replaces the copy of a site by the answer of its node on `connection`, which omits that node.
    pub fn handle_site_list(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        mut members: MemberList,
    ) {
        let Some(link) = context.links.get(connection) else {
            return;
        };
        if let Some(peer) = link.peer.as_ref().filter(|peer| is_shore_node(peer))
            && let Some(stored) = self.lists.get_mut(&peer.site)
        {
            let site = peer.site;
            members.truncate(MAX_MEMBERS);
            members.push((peer.certificate.clone(), link.address));
            if *stored != members {
                *stored = members;
                context.store_state(&format_state_name(site), stored);
            }
        }
    }
}
