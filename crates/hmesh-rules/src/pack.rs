//! A compiled set of rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_event::{Event, ParserSet};

use crate::blocking::{NEVER_BLOCK_LIST, check_exemptions};
use crate::continuation::lineage::{LINEAGE_PATH, Lineage};
use crate::continuation::stamps::{apply_stamps, read_stamps};
use crate::continuation::{Definition, RuleHistory, RuleIdentity};
use crate::expression::Expression;
use crate::matcher::Matcher;
use crate::parsers::{PackParsers, is_parser_document};
use crate::sigma::correlation::{
    check_layout, find_recent_feature, load_correlations, parse_single_source,
};
use crate::sigma::document::{Catalog, Document, DocumentKind};
use crate::sigma::filter::{Detections, load_detections};
use crate::sigma::lists::get_list_name;
use crate::sigma::response::{Response, parse_response};
use crate::sigma::yaml::{Node, parse_documents};
use crate::{Correlation, MatchState, RuleError, RuleSource, diagnostics};

/// Detection rules, filters and correlations, compiled together.
#[derive(Debug, Default)]
pub struct RulePack {
    detection_names: Vec<String>,
    detection_original_names: Vec<String>,
    /// The correlations, and then the detection rules.
    pub(crate) identities: Vec<RuleIdentity>,
    pub(crate) lineage: Lineage,
    correlations: Vec<Correlation>,
    /// The path and line of each correlation, by name.
    locations: BTreeMap<String, (String, usize)>,
    /// The names of the correlations that give findings. Verdicts sign a [`Correlation`], so a field of
    /// that would make the rule's alerts unreadable for earlier releases.
    finding_rules: BTreeSet<String>,
    /// The `respond` of each correlation that has one, by name. No verdict signs it either.
    responses: BTreeMap<String, Response>,
    /// The names of the detection rules that require `event.outcome: success`.
    success_rules: BTreeSet<String>,
    filter_count: usize,
    warnings: Vec<RuleError>,
    matcher: Matcher,
    parsers: PackParsers,
    never_block: Vec<String>,
    /// The first use of something that release 0.2 refuses.
    recent_feature: Option<RuleError>,
}

impl RulePack {
    /// Loads `sources`, and returns the first error if any rule is refused.
    pub fn compile(sources: &[RuleSource]) -> Result<Self, RuleError> {
        Self::compile_with_all_errors(sources).map_err(|mut errors| errors.swap_remove(0))
    }

    /// Loads `sources`, and returns an error for every rule that is refused.
    pub fn compile_with_all_errors(sources: &[RuleSource]) -> Result<Self, Vec<RuleError>> {
        let mut ambiguities = Vec::new();
        match Self::load_sources(sources, &mut ambiguities) {
            Ok(pack) if ambiguities.is_empty() => Ok(pack),
            Ok(_) => Err(ambiguities),
            Err(errors) => Err([errors, ambiguities].concat()),
        }
    }

    /// Loads a pack that is already published. Release 0.1 accepted a misplaced correlation key and
    /// a YAML tag, so these are only warnings here, and the fleet keeps its other rules.
    pub fn compile_published(sources: &[RuleSource]) -> Result<Self, RuleError> {
        let mut ambiguities = Vec::new();
        let mut pack = Self::load_sources(sources, &mut ambiguities)
            .map_err(|mut errors| errors.swap_remove(0))?;
        pack.warnings.append(&mut ambiguities);
        Ok(pack)
    }

    fn load_sources(
        sources: &[RuleSource],
        ambiguities: &mut Vec<RuleError>,
    ) -> Result<Self, Vec<RuleError>> {
        let mut errors = Vec::new();
        let (mut roots, mut list_warnings) = (Vec::new(), Vec::new());
        let mut catalog = Catalog::default();
        for RuleSource { path, text } in sources {
            if let Some(name) = get_list_name(path) {
                if name == NEVER_BLOCK_LIST {
                    let errors = check_exemptions(text);
                    ambiguities.extend(errors.map(|error| error.into_rule_error(path, None)));
                }
                let warnings = catalog.lists.insert(name, text).into_iter();
                list_warnings.extend(warnings.map(|warning| warning.into_rule_error(path, None)));
            } else if path == LINEAGE_PATH {
                catalog.lineage = Lineage::parse(text).map_err(|error| vec![error])?;
            } else {
                match parse_documents(text) {
                    Ok((nodes, tag_errors)) => {
                        roots.extend(nodes.into_iter().map(|root| (path, root)));
                        let tag_errors = tag_errors.into_iter();
                        ambiguities
                            .extend(tag_errors.map(|error| error.into_rule_error(path, None)));
                    }
                    Err(error) => errors.push(error.into_rule_error(path, None)),
                }
            }
        }
        let (parser_roots, roots): (Vec<_>, Vec<_>) =
            (roots.into_iter()).partition(|(path, root)| is_parser_document(path, root));
        // A later release's formats may read a published sample differently.
        let parsers = PackParsers::load(&parser_roots, &mut errors, ambiguities);
        for (path, root) in &roots {
            errors.extend(
                Document::parse(path, root)
                    .and_then(|document| catalog.insert(document))
                    .err(),
            );
        }
        catalog.stamps = read_stamps(&catalog, ambiguities);
        // Release 0.2 knows only the lineage, and must arrive at the same names.
        if sources.iter().all(|source| source.path != LINEAGE_PATH) {
            apply_stamps(&mut catalog);
        }
        for (_, document) in catalog.iter_kind(DocumentKind::Correlation) {
            let error = check_layout(document).err();
            ambiguities.extend(error.map(|error| document.locate_error(error)));
        }
        let Some(mut detections) = load_detections(&catalog, &mut errors) else {
            return Err(errors);
        };
        let correlations = load_correlations(&catalog, &mut errors);
        let (mut finding_rules, mut responses) = (BTreeSet::new(), BTreeMap::new());
        for (index, correlation) in &correlations {
            let document = &catalog.documents[*index];
            match parse_response(document, correlation) {
                Ok(None) => {}
                Ok(Some(response)) => {
                    let build_error = |reason| document.build_error(reason);
                    ambiguities.extend(response.check_field(correlation).err().map(build_error));
                    list_warnings.extend(Response::check_proof_size(correlation).map(build_error));
                    responses.insert(correlation.name.clone(), response);
                }
                Err(error) => ambiguities.push(document.locate_error(error)),
            }
            match parse_single_source(document) {
                Ok(has_findings) => {
                    finding_rules.extend(has_findings.then(|| document.name.to_owned()))
                }
                Err(error) => ambiguities.push(document.locate_error(error)),
            }
        }
        if !errors.is_empty() {
            return Err(errors);
        }
        detections.warnings.append(&mut list_warnings);
        let parser_use = (parser_roots.first())
            .map(|(path, root)| root.build_error("a parser").into_rule_error(path, None));
        let correlation_use = correlations.iter().find_map(|(index, correlation)| {
            let document = &catalog.documents[*index];
            Some(document.locate_error(find_recent_feature(document, correlation)?))
        });
        Ok(Self {
            parsers,
            finding_rules,
            responses,
            recent_feature: parser_use.or(correlation_use),
            ..Self::assemble(&catalog, detections, correlations)
        })
    }

    fn assemble(
        catalog: &Catalog,
        mut detections: Detections,
        correlations: BTreeMap<usize, Correlation>,
    ) -> Self {
        let mut warnings = detections.warnings;
        let (mut listed_names, mut locations) = (BTreeSet::new(), BTreeMap::new());
        let build_identity = |document: &Document, definition| RuleIdentity {
            name: document.name.to_owned(),
            id: document.id.map(str::to_owned),
            original_name: catalog.lineage.get_original_name(document.name).to_owned(),
            is_stamped: catalog.stamps.contains_key(document.name),
            change_times_ms: catalog.lineage.list_change_times(document.name),
            definition,
        };
        let mut identities = Vec::new();
        for (&index, correlation) in &correlations {
            let document = &catalog.documents[index];
            identities.push(build_identity(
                document,
                Definition::Correlation(identities.len()),
            ));
            let warning = diagnostics::check_correlation(catalog, document, correlation);
            warnings.extend(warning.map(|reason| document.build_error(reason)));
            locations.insert(
                correlation.name.clone(),
                (document.path.to_owned(), document.root.line),
            );
            listed_names.extend(correlation.rules.iter().map(|rule| rule.name.as_str()));
        }
        let (mut detection_names, mut expressions) = (Vec::new(), Vec::new());
        for (index, conjuncts) in detections.conjuncts {
            let document = &catalog.documents[index];
            let expression = Expression::all_of(conjuncts);
            let warning = diagnostics::check_detection(document, &expression);
            warnings.extend(warning.map(|reason| document.build_error(reason)));
            if !listed_names.contains(document.name) {
                warnings
                    .push(document.build_error("raises no alert, because no correlation lists it"));
            }
            let hash = document.root.get("logsource").map_or(0, Node::hash_value)
                ^ document.section.hash_value();
            identities.push(build_identity(document, Definition::Detection(hash)));
            detection_names.push(document.name.to_owned());
            let routed = match &document.route {
                Some(route) => route.apply(expression),
                None => expression,
            };
            let filters = detections.routed_filters.remove(&index).unwrap_or_default();
            expressions.push(Expression::all_of([routed].into_iter().chain(filters)));
        }
        warnings.sort();
        let detections = &identities[correlations.len()..];
        let success_rules = (detection_names.iter().zip(&expressions))
            .filter(|(_, expression)| expression.requires_text("event.outcome", "success"))
            .map(|(name, _)| name.clone())
            .collect();
        Self {
            success_rules,
            detection_names,
            detection_original_names: detections
                .iter()
                .map(|rule| rule.original_name.clone())
                .collect(),
            identities,
            lineage: catalog.lineage.clone(),
            correlations: correlations.into_values().collect(),
            locations,
            finding_rules: BTreeSet::new(),
            responses: BTreeMap::new(),
            filter_count: catalog.iter_kind(DocumentKind::Filter).count(),
            warnings,
            matcher: Matcher::compile(&expressions),
            parsers: PackParsers::default(),
            never_block: (catalog.lists.get_values(NEVER_BLOCK_LIST).iter())
                .map(|value| (*value).to_owned())
                .collect(),
            recent_feature: None,
        }
    }

    /// Returns the detection rules that match `event` and whose filters keep it, as ascending
    /// indexes into [`Self::detection_names`].
    pub fn match_event<'a>(&self, event: &Event, state: &'a mut MatchState) -> &'a [usize] {
        if self.matcher.reads_derived_fields {
            return self
                .matcher
                .match_event(&event.with_derived_fields(), state);
        }
        self.matcher.match_event(event, state)
    }

    /// Returns every correlation in file order, including those that raise no alerts.
    pub fn correlations(&self) -> &[Correlation] {
        &self.correlations
    }

    /// Whether the correlation `name` gives a finding when its condition holds without two sources.
    pub fn has_findings(&self, name: &str) -> bool {
        self.finding_rules.contains(name)
    }

    /// Whether the detection rule `name` matches only actions that have succeeded, such as logins.
    pub fn is_success_rule(&self, name: &str) -> bool {
        self.success_rules.contains(name)
    }

    /// Returns the `respond` of each correlation that has one, by the correlation's name.
    pub fn get_responses(&self) -> &BTreeMap<String, Response> {
        &self.responses
    }

    /// Returns an error that points at the correlation `name`, for a later stage that refuses it.
    pub fn build_correlation_error(&self, name: &str, reason: String) -> RuleError {
        let (path, line) = self.locations.get(name).cloned().unzip();
        RuleError {
            path: path.unwrap_or_default(),
            line,
            rule: Some(name.to_owned()),
            reason,
        }
    }

    /// Returns the names of the detection rules in file order.
    pub fn detection_names(&self) -> &[String] {
        &self.detection_names
    }

    /// Returns the original name of each of [`Self::detection_names`].
    pub fn detection_original_names(&self) -> &[String] {
        &self.detection_original_names
    }

    /// Returns the name of the rule with `original_name`, if the lineage shows that it has had `former_name`.
    pub fn find_current_name(&self, former_name: &str, original_name: &str) -> Option<&str> {
        let rule = (self.identities.iter()).find(|rule| rule.original_name == original_name)?;
        [former_name, self.lineage.get_original_name(former_name)]
            .contains(&original_name)
            .then_some(&rule.name)
    }

    /// Returns the definition of `rule`, if that is a correlation.
    pub(crate) fn get_correlation(&self, rule: &RuleIdentity) -> Option<&Correlation> {
        match rule.definition {
            Definition::Correlation(index) => Some(&self.correlations[index]),
            Definition::Detection(_) | Definition::Removed { .. } => None,
        }
    }

    /// Returns the time of the last publication that added, changed, renamed or removed a rule.
    pub fn get_published_ms(&self) -> Option<i64> {
        self.lineage.publications_ms.last().copied()
    }

    /// Returns the id and the date of the last packs that this one descends from.
    pub fn get_earlier_packs(&self) -> &[(u32, Option<i64>)] {
        &self.lineage.earlier_packs
    }

    /// Returns the versions of the correlation with `original_name`, if a publication has changed it.
    pub fn get_history(&self, original_name: &str) -> Option<&RuleHistory> {
        self.lineage.histories.get(original_name)
    }

    /// Whether the pack from before the first publication had an alerting correlation whose
    /// [`Correlation::encode_json`] has the BLAKE3 hash `digest`.
    pub fn has_initial_digest(&self, digest: [u8; 32]) -> bool {
        (self.lineage.initial_digests).contains(&blake3::Hash::from(digest).to_string())
    }

    /// Whether this pack continues the one published at `published_ms`. It does not if that pack
    /// is a later one, has been undone, or had not reached this pack's server.
    pub fn descends_from(&self, published_ms: i64) -> bool {
        self.lineage.publications_ms.contains(&published_ms)
    }

    /// Returns the first change of the correlation `name` since the pack published at `applied_ms`, from
    /// which this pack descends. A node that was cut off skips the packs in between.
    pub fn find_unapplied_change_ms(&self, name: &str, applied_ms: Option<i64>) -> Option<i64> {
        // A publisher's clock may be behind that of an earlier one, so the order decides too.
        let later_ms = (self.lineage.publications_ms.iter().rev())
            .take_while(|time_ms| Some(**time_ms) != applied_ms);
        let is_unapplied = |time_ms: &i64| {
            Some(*time_ms) > applied_ms || later_ms.clone().any(|later_ms| later_ms == time_ms)
        };
        (self.lineage.list_change_times(name).into_iter()).find(is_unapplied)
    }

    /// Returns the pack's parsers, followed by the built-in ones.
    pub fn get_parsers(&self) -> Arc<ParserSet> {
        self.parsers.get_set()
    }

    /// Returns the values of `lists/never_block.txt`.
    pub fn get_never_block(&self) -> &[String] {
        &self.never_block
    }

    /// Returns the number of parsers that the pack defines.
    pub fn parser_count(&self) -> usize {
        self.parsers.own_count
    }

    /// Returns the location and the name of a feature for which release 0.2 refuses the pack.
    pub fn find_recent_feature(&self) -> Option<&RuleError> {
        self.recent_feature.as_ref()
    }

    /// Returns the number of filters.
    pub fn filter_count(&self) -> usize {
        self.filter_count
    }

    /// Returns the problems of rules that loaded, such as a rule that can never match.
    pub fn warnings(&self) -> &[RuleError] {
        &self.warnings
    }
}
