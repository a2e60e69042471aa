//! The interface to the running mesh, and what all lookups through it share.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;

use hmesh_api::{EvidenceLookup, LineKey, Lookup, LookupAnswer, SiteEvidence, SiteReport, Status};
use hmesh_correlate::{Key, KeyScore, Rule, RuleSet};
use hmesh_identity::{Certificate, NodeId, PublicKey};
use hmesh_log::{Coverage, Position};
use hmesh_verdict::alert::Timestamp;
use serde::{Deserialize, Serialize};

use crate::incident::Entity;

/// The field that a site-local entity has in addition to its rule's `group-by`.
pub(crate) const SITE_FIELD: &str = "hmesh.site";

/// The result of a query to the mesh.
pub type MeshFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// What this crate needs from the running mesh.
pub trait MeshView: Send + Sync {
    /// Returns the state of this process.
    fn get_status(&self) -> Status;

    /// Returns the rules in use.
    fn get_rules(&self) -> Arc<RuleSet>;

    /// Returns what is known of each site, including the retired ones.
    fn get_fleet(&self) -> MeshFuture<'_, Vec<SiteReport>>;

    /// Returns the signed verdict at `position`, if this process still holds it.
    fn read_verdict(&self, position: Position) -> Option<Vec<u8>>;

    /// Returns `proof` with the signed rule pack that an offline check needs.
    fn export_proof(&self, proof: Vec<u8>) -> Vec<u8> {
        proof
    }

    /// Whether a peer has sent this console all the annotations that it had.
    fn has_annotations(&self) -> bool;

    /// Returns some logged annotations that are not in `read`, and adds their positions to it.
    /// Each comes with the keys of its signer and of that signer's site authority.
    fn read_annotations(&self, read: &mut Coverage) -> Vec<(Vec<u8>, Vec<PublicKey>)>;

    /// Returns the keys whose whole history is void, once the revocations have been compared with a peer's.
    fn list_voided_keys(&self) -> Option<BTreeSet<PublicKey>>;

    /// Whether the history of the key in `certificate` is void.
    fn is_history_void(&self, certificate: &Certificate) -> bool;

    /// Like [`Self::read_annotations`], for the entries whose signer's history is void.
    fn read_voided_annotations(&self, read: &mut Coverage) -> Vec<Vec<u8>>;

    /// Appends `entries` to this console's annotation log.
    fn append_annotations(&self, entries: Vec<Vec<u8>>);

    /// Asks a holder of `site`, or through it the site's `node`. Returns `None` without an answer.
    fn send_lookup(
        &self,
        site: &str,
        node: Option<NodeId>,
        lookup: Lookup,
    ) -> MeshFuture<'_, Option<LookupAnswer>>;

    /// Asks `node` of `site` for at most 64 original log lines. Returns `None` if the node is
    /// unreachable, and otherwise a page of the first keys' lines, each `None` if it was not kept. An
    /// overloaded node returns an empty page.
    fn fetch_lines(
        &self,
        site: String,
        node: String,
        keys: Vec<LineKey>,
    ) -> MeshFuture<'_, Option<Vec<Option<String>>>>;
}

/// A site whose evidence an answer may lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingSite {
    /// Its name.
    pub site: String,
    /// When it was last heard, if it has been since this process started.
    pub since: Option<Timestamp>,
}

/// The score of one entity under one rule.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Alert` and `KeyScore` document the fields")]
pub struct EntityScore {
    pub rule: String,
    pub level: String,
    pub entity: Entity,
    pub score: f64,
    pub peak_score: f64,
    pub threshold: f64,
    pub condition_met: bool,
    pub source_count: usize,
    /// On the watchlist, whether the rule has alerted in a closed incident, and events have followed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub after_close: bool,
}

impl EntityScore {
    pub(crate) fn new(rule: &Rule, score: &KeyScore) -> Self {
        Self {
            rule: rule.name().to_owned(),
            level: rule.level().to_owned(),
            entity: rule.describe_entity(&score.key).into_iter().collect(),
            score: score.score,
            peak_score: score.peak_score,
            threshold: score.threshold,
            condition_met: score.has_met_condition,
            source_count: score.source_count,
            after_close: false,
        }
    }
}

/// Returns the rules whose `group-by` fields are those of `entity`, apart from [`SITE_FIELD`].
pub(crate) fn select_rules<'a>(
    rules: &'a RuleSet,
    entity: &Entity,
) -> impl Iterator<Item = &'a Arc<Rule>> {
    rules.rules().iter().filter(|rule| {
        (rule.group_by().iter()).all(|field| field == SITE_FIELD || entity.contains_key(field))
            && (entity.keys()).all(|field| field == SITE_FIELD || rule.group_by().contains(field))
    })
}

/// Returns the keys under which `site` may hold evidence of `entity`, whose values are canonical, as
/// in an alert. They include site-local keys only if `entity` has [`SITE_FIELD`].
pub(crate) fn build_keys(rules: &RuleSet, entity: &Entity, site: &str) -> Vec<Key> {
    build_entity_keys(rules, entity, site, true)
}

/// Like [`build_keys`], for values that are either canonical or as in an event. The domain `a.` is
/// a spelling of `a`, and also the canonical form of `a..`.
pub(crate) fn build_query_keys(rules: &RuleSet, entity: &Entity, site: &str) -> Vec<Key> {
    let keys =
        [true, false].map(|is_canonical| build_entity_keys(rules, entity, site, is_canonical));
    Vec::from_iter(BTreeSet::from_iter(keys.into_iter().flatten()))
}

/// Returns `values` with another dot after each one whose last dot `rule` removes.
fn restore_trailing_dots(rule: &Rule, values: &[&str]) -> Option<Vec<String>> {
    let count_dots = |value: &str| value.len() - value.trim_end_matches('.').len();
    let described = rule.describe_entity(&rule.build_key(values).ok()?);
    let restored = (values.iter().zip(described)).map(|(value, (_, canonical))| {
        match count_dots(&canonical) < count_dots(value) {
            true => format!("{value}."),
            false => (*value).to_owned(),
        }
    });
    Some(restored.collect())
}

fn build_entity_keys(rules: &RuleSet, entity: &Entity, site: &str, is_canonical: bool) -> Vec<Key> {
    let build_rule_keys = |rule: &Arc<Rule>| {
        let values = (rule.group_by().iter()).map(|field| entity.get(field).map(String::as_str));
        let mut values: Vec<&str> = values.collect::<Option<_>>()?;
        let restored;
        if is_canonical && values.iter().any(|value| value.ends_with('.')) {
            restored = restore_trailing_dots(rule, &values)?;
            values = restored.iter().map(String::as_str).collect();
        }
        match entity.get(SITE_FIELD) {
            None => Some(vec![rule.build_key(&values).ok()?]),
            Some(own_site) if own_site.eq_ignore_ascii_case(site) => {
                rule.build_site_keys(&values, site).ok()
            }
            Some(_) => None,
        }
    };
    let keys = select_rules(rules, entity).filter_map(build_rule_keys);
    keys.flatten().collect()
}

/// Returns `None` if `site` does not answer.
pub(crate) async fn fetch_evidence(
    mesh: &dyn MeshView,
    site: &str,
    lookup: EvidenceLookup,
) -> Option<SiteEvidence> {
    match mesh
        .send_lookup(site, None, Lookup::Evidence(lookup))
        .await?
    {
        LookupAnswer::Evidence(evidence) => Some(evidence),
        _ => None,
    }
}

/// Returns the `sites` that have not answered, or whose mirror has answered while they are cut off
/// or have a backlog to upload.
pub(crate) fn list_missing_sites(
    mesh: &dyn MeshView,
    sites: &[SiteReport],
    have_answered: impl Iterator<Item = bool>,
) -> Vec<MissingSite> {
    let own_site = mesh.get_status().site;
    (sites.iter().zip(have_answered))
        .filter(|(report, has_answered)| {
            let is_current = report.connected && report.backlog_entries == 0;
            !has_answered || !(is_current || report.is_retired || report.site == own_site)
        })
        .map(|(report, _)| MissingSite {
            site: report.site.clone(),
            since: report.last_heard_ms.map(Timestamp),
        })
        .collect()
}
