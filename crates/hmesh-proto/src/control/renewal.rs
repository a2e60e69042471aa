//! Renewals: control records with the new certificates of one site, of which each process installs its own.
//!
//! A process installs only a certificate that differs from its present one in a later expiry. The key and
//! the issuer stay the same, so every revocation covers both, and a replayed record has no effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_api::{Health, NetworkCommand, Problem};
use hmesh_identity::{Certificate, Identity, Role};
use serde::{Deserialize, Serialize};

use super::revocation::iter_valid_records;
use super::{Control, ControlCommand, read_entry};
use crate::context::Context;
use crate::encoding::compute_hash;
use crate::log::LogId;

/// The new certificates of some nodes and consoles of one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    /// Their site.
    pub site_name: String,
    /// The expiry of each of them, after which the record is deleted.
    pub expires_ms: i64,
    /// Each with its holder's name, so that a process verifies only those that it needs.
    pub certificates: Vec<(String, Certificate)>,
}

impl Renewal {
    fn find_certificate(&self, name: &str) -> Option<&Certificate> {
        let found = self.certificates.iter().find(|(other, _)| other == name);
        found.map(|(_, certificate)| certificate)
    }

    /// Frees the certificates of another site, which a node reads from the disk if it needs one.
    pub(super) fn release_foreign_certificates(&mut self, own: &Identity) {
        if own.role == Role::Node && own.site_name != self.site_name {
            self.certificates = Vec::new();
        }
    }
}

fn compute_renewal_id(log: LogId) -> u32 {
    compute_hash(&log) as u32
}

fn build_pending_problems<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<Problem> {
    let build_problem = |name: &str| Problem {
        kind: "renewal_pending".to_owned(),
        node: name.to_owned(),
        ..Problem::default()
    };
    BTreeSet::from_iter(names)
        .into_iter()
        .map(build_problem)
        .collect()
}

/// Makes this process use `certificate`. Returns false, and changes nothing, unless that renews the present one.
pub fn install_certificate(context: &mut Context, certificate: &Certificate) -> bool {
    let Ok(credentials) = context.credentials.renew(certificate) else {
        return false;
    };
    context.identity = Arc::new(credentials.identity().clone());
    context.logs.own_identity = Some(credentials.identity().clone());
    context.membership.set_credentials(credentials.clone());
    context.credentials = credentials;
    (context.links.commands).push_back(NetworkCommand::SetCertificate(certificate.clone()));
    context.request_reconciliation();
    true
}

impl Control {
    fn iter_renewals<'a>(
        &'a self,
        context: &'a Context,
        site_name: &'a str,
    ) -> impl Iterator<Item = (LogId, &'a Renewal)> {
        iter_valid_records(&self.records, &context.logs.trust).filter_map(move |(log, record)| {
            match &record.command {
                ControlCommand::Renew(renewal) if renewal.site_name == site_name => {
                    Some((log, renewal))
                }
                _ => None,
            }
        })
    }

    /// Returns the held renewal of `holder` with the latest expiry, unless the key or its issuer is revoked.
    fn find_renewal(&self, context: &mut Context, holder: &Identity) -> Option<Arc<Identity>> {
        let logs: Vec<LogId> = (self.iter_renewals(context, &holder.site_name))
            .filter(|(_, renewal)| renewal.expires_ms > holder.expires_ms)
            .map(|(log, _)| log)
            .collect();
        let verify_renewal = |log| {
            let ControlCommand::Renew(renewal) = read_entry(context, log)?.command else {
                return None;
            };
            let trust = &mut context.logs.trust;
            (trust.verify_certificate(renewal.find_certificate(&holder.name)?))
                .filter(|renewed| renewed.is_renewal_of(holder) && !trust.is_revoked(renewed))
        };
        (logs.into_iter().filter_map(verify_renewal)).max_by_key(|renewed| renewed.expires_ms)
    }

    pub(super) fn install_own_renewal(&self, context: &mut Context) {
        if let Some(renewed) = self.find_renewal(context, &context.identity.clone()) {
            install_certificate(context, &renewed.certificate);
        }
    }

    /// Closes the links whose peer's certificate has expired, unless a held record renews it. The handshake
    /// checks a certificate only once, and a connection may last for months.
    pub fn reject_expired_peers(&self, context: &mut Context) {
        let expired = (context.links)
            .find_links(|_, peer| context.is_expired(peer) && peer.node != context.identity.node);
        for connection in expired {
            let peer = context.links.get_peer(connection).cloned();
            let renewed = (peer.and_then(|peer| self.find_renewal(context, &peer)))
                .filter(|renewed| !context.is_expired(renewed));
            match (renewed, context.links.get_mut(connection)) {
                (Some(renewed), Some(link)) => link.peer = Some(renewed),
                _ => context.reject_link(connection, "peer_expired"),
            }
        }
    }

    /// Returns what a site's root adds to [`Health::block_ids`], to show that the site has its renewals.
    pub fn list_renewal_ids(&self, context: &Context) -> Vec<u32> {
        (self.iter_renewals(context, &context.identity.site_name))
            .map(|(log, _)| compute_renewal_id(log))
            .collect()
    }

    /// Returns a problem for this node if it could not use its renewal. The root of a site adds one for
    /// each dead member that has not shown its new certificate.
    pub fn list_pending_renewals(&self, context: &Context, is_root: bool) -> Vec<Problem> {
        let own = &*context.identity;
        let dead = (context.membership.iter_dead_members()).filter(|_| is_root);
        let holders = Vec::from_iter(dead.chain([(&*own.name, Some(own))]));
        let pending = (self.iter_renewals(context, &own.site_name)).flat_map(|(_, renewal)| {
            holders.iter().filter(|(name, identity)| {
                identity.is_none_or(|identity| {
                    identity.expires_ms < renewal.expires_ms
                        && !context.logs.trust.is_revoked(identity)
                }) && renewal.find_certificate(name).is_some()
            })
        });
        build_pending_problems(pending.map(|(name, _)| *name))
    }

    /// On a console, returns a problem for each node of a renewal that its site's last report lacks.
    pub fn list_undelivered_renewals(
        &self,
        context: &Context,
        site_name: &str,
        health: &Health,
    ) -> Vec<Problem> {
        let is_listed = |name: &str| {
            (health.problems.iter())
                .any(|problem| problem.kind == "renewal_pending" && problem.node == name)
        };
        let names = (self.iter_renewals(context, site_name))
            .filter(|(log, _)| !health.block_ids.contains(&compute_renewal_id(*log)))
            .flat_map(|(_, renewal)| &renewal.certificates)
            .map(|(name, _)| name.as_str());
        build_pending_problems(names.filter(|name| !is_listed(name)))
    }
}
