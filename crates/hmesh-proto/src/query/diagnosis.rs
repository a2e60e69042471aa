//! What keeps this process from its peers or from a role. Each cause is logged when it starts and
//! when it ends, and is a [`Problem`] meanwhile.

use std::collections::BTreeSet;

use hmesh_api::Problem;
use hmesh_identity::SiteId;

use crate::context::{Context, is_served_by_mirrors};
use crate::fleet::directory::{Site, is_vessel_node};
use crate::fleet::route_check::RouteCheck;

/// Shorter outages are failovers.
const REPORT_DELAY_MS: i64 = 20_000;
/// A server refuses a rule pack that is dated further from its clock.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;
/// Random loss rarely drops this many handshakes in a row and none of the tests between them.
const PATH_MTU_TEST_COUNT: u32 = 3;

#[derive(Default)]
pub struct Diagnosis {
    pub is_certificate_unsaved: bool,
    /// Each problem with the site that it concerns.
    findings: Vec<(SiteId, Problem)>,
}

/// Returns how far this process's clock is ahead, if that is much and two or more peers outvote it.
pub fn find_clock_error_ms(context: &Context) -> Option<i64> {
    let count_peers = || {
        let links = context
            .links
            .find_links(|_, peer| peer.node != context.identity.node);
        BTreeSet::from_iter(
            links
                .into_iter()
                .filter_map(|link| Some(context.links.get_peer(link)?.node)),
        )
        .len()
    };
    Some(context.clock_error_ms)
        .filter(|error_ms| error_ms.unsigned_abs() > MAX_CLOCK_ERROR_MS && count_peers() >= 2)
}

/// Returns the kind of problem that best explains why `site` is not reached, and the address.
fn explain_outage(context: &Context, site: &Site) -> Option<(&'static str, String)> {
    let failures = (site.iter_likely_addresses())
        .filter_map(|address| Some((address, context.links.dial_failures.get(&address)?)));
    let mut causes = failures.filter_map(|(address, failure)| match failure.is_refused {
        true => Some(("dial_refused", address)),
        false => {
            (failure.answered_test_count >= PATH_MTU_TEST_COUNT).then_some(("path_mtu", address))
        }
    });
    let first_address = site.contacts.first().copied();
    let (kind, address) = (causes.next()).or(Some("dial_unanswered").zip(first_address))?;
    Some((kind, format!("{} at {address}", site.config.name)))
}

impl Diagnosis {
    pub fn iter_problems(&self) -> impl Iterator<Item = &Problem> {
        self.findings.iter().map(|(_, problem)| problem)
    }

    pub fn list_site_problems(&self, site: SiteId) -> Vec<Problem> {
        (self.findings.iter())
            .filter(|finding| finding.0 == site)
            .map(|(_, problem)| problem.clone())
            .collect()
    }

    /// `uplink_outage_ms` is how long this node has been the gateway without an uplink.
    pub fn update_findings(
        &mut self,
        context: &Context,
        route_check: &RouteCheck,
        uplink_outage_ms: i64,
    ) {
        let (identity, view) = (&context.identity, &context.membership.view);
        let mut findings = Vec::new();
        let mut add_finding = |site, kind: &str, node: &str, subject: String, value| {
            let (kind, node) = (kind.to_owned(), node.to_owned());
            findings.push((
                site,
                Problem {
                    kind,
                    node,
                    subject,
                    value,
                },
            ));
        };
        for (kind, applies) in [
            ("certificate_expired", context.is_expired(identity)),
            ("certificate_unsaved", self.is_certificate_unsaved),
            ("key_revoked", context.logs.trust.is_revoked(identity)),
            ("no_route", route_check.is_unrouted()),
            (
                "disk_failed",
                context.durability.has_failed_recently(context.clock_ms),
            ),
        ] {
            if applies {
                add_finding(identity.site, kind, &identity.name, String::new(), 0);
            }
        }
        if let Some(error_ms) = find_clock_error_ms(context) {
            add_finding(
                identity.site,
                "clock_wrong",
                &identity.name,
                String::new(),
                error_ms / 1000,
            );
        }
        for name in &context.directory.unresolved {
            let is_seed = |site: &Site| {
                site.config
                    .seeds
                    .iter()
                    .any(|seed| seed.get_name() == Some(name))
            };
            let site = context
                .directory
                .sites
                .iter()
                .find(|(_, site)| is_seed(site));
            let site = site.map_or(identity.site, |(id, _)| *id);
            add_finding(site, "name_unresolved", &identity.name, name.clone(), 0);
        }
        for (node, name, [first, second]) in context.membership.iter_clones() {
            // One observer reports it, so that the site counts it once.
            if view.order.iter().find(|other| **other != node) == Some(&identity.node) {
                add_finding(
                    identity.site,
                    "cloned_key",
                    name,
                    format!("{first} and {second}"),
                    0,
                );
            }
        }
        for id in context.directory.list_shore_sites() {
            let site = &context.directory.sites[&id];
            let outage_ms = match site.suspected_since_ms {
                _ if is_vessel_node(identity) => uplink_outage_ms,
                Some(since_ms) if !is_served_by_mirrors(context, id) => context.clock_ms - since_ms,
                _ => 0,
            };
            if outage_ms > REPORT_DELAY_MS
                && (site.is_open || !site.seeds.is_empty())
                && let Some((kind, subject)) = explain_outage(context, site)
            {
                add_finding(id, kind, &identity.name, subject, outage_ms / 1000);
            }
        }
        let former = std::mem::replace(&mut self.findings, findings);
        for Problem {
            kind,
            node,
            subject,
            ..
        } in subtract_findings(&self.findings, &former)
        {
            tracing::warn!(kind, node, subject, "a problem has started");
        }
        for Problem {
            kind,
            node,
            subject,
            ..
        } in subtract_findings(&former, &self.findings)
        {
            tracing::info!(kind, node, subject, "a problem has ended");
        }
    }
}

fn subtract_findings<'a>(
    findings: &'a [(SiteId, Problem)],
    excluded: &[(SiteId, Problem)],
) -> impl Iterator<Item = &'a Problem> {
    let problems = findings.iter().map(|(_, problem)| problem);
    problems.filter(|problem| {
        !(excluded.iter())
            .any(|(_, other)| other.kind == problem.kind && other.subject == problem.subject)
    })
}
