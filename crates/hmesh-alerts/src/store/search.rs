//! The search index over incidents.
//!
//! Text and filters share one FTS5 trigram index, so any combination of them is an intersection of
//! posting lists that stops after one page of results, and never a table scan.
//!
//! Only the entity, hosts and field values are indexed as text. Titles, rules, tags and sites have
//! few distinct values, whose trigrams would occur in most incidents. Each such *facet* value is one
//! trigram instead, and a search word is first resolved against the list of values.

use std::collections::BTreeMap;

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, Result, params};
use serde::Deserialize;

use super::columns::get_document;
use super::connection::Transaction;
use super::incidents::{find_incident_by_alert, find_incident_by_sequence};
use super::search_terms::{SearchTerm, parse_search};
use crate::incident::{Incident, IncidentState, LEVELS};

/// The number of incidents for each value of each facet.
pub type FacetCounts = BTreeMap<String, BTreeMap<String, i64>>;

/// The bits of a sort key that hold `last_sequence`.
pub const SEQUENCE_MASK: i64 = (1 << 31) - 1;
/// The facets in whose values a search word may occur.
const SEARCHED_FACETS: [&str; 6] = ["rule", "detection_rule", "site", "tag", "title", "assignee"];
const CANDIDATE_PAGE_SIZE: u32 = 1000;
/// The values of the filter `state`.
pub const STATES: [&str; 3] = ["open", "acknowledged", "closed"];
const PRIVATE_USE_PLANE: u32 = 0xF_0000;

/// The descending order of a list of incidents.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// By `last_sequence`, which is the order of arrival at this server.
    #[default]
    Sequence,
    /// By the second of `last_event_time`, and then by `last_sequence`.
    Time,
}

/// Selects the incidents that meet every condition that is set.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct IncidentFilter {
    /// An alert id, or words that each name a source or occur in the text or in a facet value.
    pub search: Option<String>,
    /// A whole value of the entity, a host or a field.
    pub value: Option<String>,
    /// The triage state.
    pub state: Option<IncidentState>,
    /// The lowest level.
    pub level: Option<String>,
    /// The name of a correlation rule.
    pub rule: Option<String>,
    /// The name of a site that supplied evidence.
    pub site: Option<String>,
    /// The name of the assigned user.
    pub assignee: Option<String>,
    #[serde(default)]
    pub order: Order,
    /// The `last_sequence` of the previous page's last incident.
    pub before: Option<i64>,
    /// Its `last_event_time`, for [`Order::Time`].
    pub before_time: Option<Timestamp>,
}

/// Returns a number that ascends with the second of `time`, and then with `sequence`.
pub fn compute_sort_key(time: Timestamp, sequence: i64) -> i64 {
    (time.0 / 1000).clamp(0, u32::MAX.into()) * (SEQUENCE_MASK + 1)
        + sequence.clamp(0, SEQUENCE_MASK)
}

/// Returns the incidents that match `filter`. Those with an entity value that equals the search
/// text come first.
pub fn list_incidents(
    connection: &Connection,
    filter: &IncidentFilter,
    limit: u32,
) -> Result<Vec<Incident>> {
    let words = parse_search(filter.search.as_deref().unwrap_or(""));
    let value = filter.value.as_deref().map(SearchTerm::from_value);
    let search = Vec::from_iter(words.iter().map(|word| word.value.as_str())).join(" ");
    let before = filter.before.unwrap_or(i64::MAX);
    if let Some(incident) = find_incident_by_alert(connection, &search)? {
        return Ok(Vec::from_iter(
            (incident.last_sequence < before).then_some(incident),
        ));
    }
    let mut bound = match (filter.order, filter.before_time) {
        (Order::Sequence, _) => before,
        (Order::Time, Some(time)) => compute_sort_key(time, filter.before.unwrap_or(0)),
        (Order::Time, None) => i64::MAX,
    };
    let facets = get_facet_counts(connection)?;
    let expression = build_match_expression(&words, value.as_ref(), filter, &facets);
    let inexact_terms = Vec::from_iter(
        (words.iter().chain(&value)).filter(|term| term.get_candidate_phrase().is_some()),
    );
    let list_page = |expression: &str, bound, limit| {
        list_confirmed_matches(
            connection,
            expression,
            &inexact_terms,
            filter.order,
            bound,
            limit,
        )
    };
    if words.is_empty() {
        return list_page(&expression, bound, limit);
    }
    let exact = quote_phrase(&encode_facet("entity", &search));
    let previous = find_incident_by_sequence(connection, before)?;
    let is_previous_stored = previous.is_some();
    let mut incidents = Vec::new();
    if previous.is_none_or(|previous| previous.entity.values().any(|value| *value == search)) {
        let expression = format!("{exact} AND {expression}");
        incidents = list_page(&expression, bound, limit)?;
        if is_previous_stored {
            bound = i64::MAX;
        }
    }
    let (expression, limit) = (
        format!("({expression}) NOT {exact}"),
        limit - incidents.len() as u32,
    );
    incidents.extend(list_page(&expression, bound, limit)?);
    Ok(incidents)
}

/// Like [`list_matches`], without the incidents that one of `terms` rejects.
fn list_confirmed_matches(
    connection: &Connection,
    expression: &str,
    terms: &[&SearchTerm],
    order: Order,
    mut bound: i64,
    limit: u32,
) -> Result<Vec<Incident>> {
    let (mut incidents, mut page_size) = (Vec::new(), limit);
    while incidents.len() < limit as usize {
        let page = list_matches(connection, expression, order, bound, page_size)?;
        let next_bound = page.get(page_size as usize - 1).map(|last| match order {
            Order::Sequence => last.last_sequence,
            Order::Time => compute_sort_key(last.last_event_time, last.last_sequence),
        });
        let is_match =
            |incident: &Incident| terms.iter().all(|term| term.matches_incident(incident));
        incidents.extend(page.into_iter().filter(is_match));
        let Some(next_bound) = next_bound else { break };
        (bound, page_size) = (next_bound, CANDIDATE_PAGE_SIZE);
    }
    incidents.truncate(limit as usize);
    Ok(incidents)
}

/// Returns the incidents that match `expression`, and whose key in `order` is below `bound`.
fn list_matches(
    connection: &Connection,
    expression: &str,
    order: Order,
    bound: i64,
    limit: u32,
) -> Result<Vec<Incident>> {
    let (column, index_key) = match order {
        Order::Sequence => ("last_sequence", format!("(rowid & {SEQUENCE_MASK})")),
        Order::Time => ("sort_key", "rowid".to_owned()),
    };
    let condition = match expression {
        "" => format!("{column} < ?2"),
        _ => format!(
            "sort_key IN (SELECT rowid FROM incident_search(?1) WHERE {index_key} < ?2
             ORDER BY {index_key} DESC LIMIT ?3)"
        ),
    };
    connection
        .prepare_cached(&format!(
            "SELECT document FROM incidents WHERE {condition} ORDER BY {column} DESC LIMIT ?3"
        ))?
        .query_map(params![expression, bound, limit], get_document)?
        .collect()
}

/// Returns the counts over all incidents.
pub fn get_facet_counts(connection: &Connection) -> Result<FacetCounts> {
    let mut counts = FacetCounts::new();
    let mut select = connection.prepare_cached(
        "SELECT facet, value, incident_count FROM facet_counts WHERE incident_count > 0",
    )?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        let values = counts.entry(row.get(0)?).or_default();
        values.insert(row.get(1)?, row.get(2)?);
    }
    Ok(counts)
}

/// Makes `incident` searchable.
pub fn add_to_index(transaction: &Transaction, incident: &Incident) -> Result<()> {
    let sort_key = compute_sort_key(incident.last_event_time, incident.last_sequence);
    (transaction.index_changes.borrow_mut()).add_row(sort_key, build_terms(incident));
    update_counts(transaction, incident, 1)
}

/// Reverses [`add_to_index`]. The index stores no text, so `incident` must be unchanged, and a
/// change to [`build_terms`] needs a new schema version.
pub fn remove_from_index(transaction: &Transaction, incident: &Incident) -> Result<()> {
    let sort_key = compute_sort_key(incident.last_event_time, incident.last_sequence);
    (transaction.index_changes.borrow_mut()).remove_row(sort_key, || build_terms(incident));
    update_counts(transaction, incident, -1)
}

/// Writes up to `page_count` pages of merged segments. The index frees the space of a removed incident only
/// in a merge, which it would otherwise postpone until 64 pages have been added.
pub fn merge_segments(transaction: &Transaction, page_count: usize) -> Result<()> {
    transaction
        .prepare_cached("INSERT INTO incident_search (incident_search, rank) VALUES ('merge', ?)")?
        .execute([page_count as i64])
        .map(drop)
}

fn update_counts(transaction: &Transaction, incident: &Incident, change: i64) -> Result<()> {
    let mut changes = transaction.index_changes.borrow_mut();
    list_facets(incident).for_each(|(facet, value)| changes.change_count(facet, value, change));
    if changes.is_full() {
        changes.write_changes(transaction)?;
    }
    Ok(())
}

fn list_facets(incident: &Incident) -> impl Iterator<Item = (&'static str, &str)> {
    let lists = [
        ("rule", &incident.rules),
        ("detection_rule", &incident.detection_rules),
        ("site", &incident.sites),
        ("tag", &incident.tags),
    ];
    lists
        .into_iter()
        .flat_map(|(facet, values)| values.iter().map(move |value| (facet, value.as_str())))
        .chain([
            ("state", incident.state.as_str()),
            ("level", &incident.level),
            ("title", &incident.title),
        ])
        .chain(incident.assignee.as_deref().map(|name| ("assignee", name)))
        .chain(
            (incident.state == IncidentState::Open)
                .then_some(("open_level", incident.level.as_str())),
        )
}

/// Returns the values of `incident` in [`SEARCHED_FACETS`].
pub(super) fn list_searched_facets(incident: &Incident) -> Vec<&str> {
    (list_facets(incident).filter(|(facet, _)| SEARCHED_FACETS.contains(facet)))
        .map(|(_, value)| value)
        .collect()
}

/// Iterates over the values of `incident` that are indexed as text.
pub(super) fn iter_text_values(incident: &Incident) -> impl Iterator<Item = &String> {
    (incident.entity.values())
        .chain(&incident.related.hosts)
        .chain(incident.related.values.values().flatten())
        .chain(incident.unlisted_values.values().flatten())
}

fn build_terms(incident: &Incident) -> String {
    let words = iter_text_values(incident).flat_map(|value| split_words(value));
    format!(
        " {}  {}",
        Vec::from_iter(words).join(" "),
        build_labels(incident)
    )
}

/// Returns one trigram for each facet value, source node and entity value.
fn build_labels(incident: &Incident) -> String {
    let nodes = (incident.sources.iter()).map(|node| encode_facet("node", &node.to_lowercase()));
    let entity = (incident.entity.values()).map(|value| encode_facet("entity", value));
    let labels = list_facets(incident).map(|(facet, value)| encode_facet(facet, value));
    // With two spaces, no trigram spans two labels, which keeps the number of distinct terms small.
    Vec::from_iter(labels.chain(nodes).chain(entity)).join("  ")
}

/// Splits at white space, control characters and the characters of [`encode_facet`].
pub fn split_words(text: &str) -> impl Iterator<Item = &str> {
    let is_separator = |character: char| {
        character.is_whitespace()
            || character.is_control()
            || u32::from(character) & !0xffff == PRIVATE_USE_PLANE
    };
    text.split(is_separator).filter(|word| !word.is_empty())
}

/// Returns a 48-bit hash as three private-use characters, which form one trigram.
pub fn encode_facet(facet: &str, value: &str) -> String {
    let hash = xxhash_rust::xxh3::xxh3_64(format!("{facet}={value}").as_bytes());
    [0, 16, 32]
        .into_iter()
        .filter_map(|shift| char::from_u32(PRIVATE_USE_PLANE + u32::from((hash >> shift) as u16)))
        .collect()
}

fn quote_phrase(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

/// Returns the phrases of the index of which one occurs in each incident whose text matches `term`.
fn list_text_alternatives(term: &SearchTerm) -> Vec<String> {
    let candidates = match term.get_candidate_phrase() {
        // This is no trigram, and every incident has a state.
        Some(phrase) if phrase.chars().count() < 3 => {
            Vec::from_iter(STATES.map(|state| encode_facet("state", state)))
        }
        phrase => Vec::from_iter(phrase),
    };
    (term.phrases.iter().chain(&candidates))
        .map(|phrase| quote_phrase(phrase))
        .collect()
}

/// Returns the clause that matches `word` in the text, in a facet value, or as a node's name.
fn build_word_clause(word: &SearchTerm, facets: &FacetCounts) -> String {
    let mut alternatives = list_text_alternatives(word);
    alternatives.push(quote_phrase(&encode_facet("node", &word.value)));
    for facet in SEARCHED_FACETS {
        for value in facets.get(facet).into_iter().flat_map(BTreeMap::keys) {
            let text = format!(" {value} ").to_lowercase();
            if word.phrases.iter().any(|phrase| text.contains(phrase)) {
                alternatives.push(quote_phrase(&encode_facet(facet, value)));
            }
        }
    }
    format!("({})", alternatives.join(" OR "))
}

fn build_match_expression(
    words: &[SearchTerm],
    value: Option<&SearchTerm>,
    filter: &IncidentFilter,
    facets: &FacetCounts,
) -> String {
    let mut clauses: Vec<String> = words
        .iter()
        .map(|word| build_word_clause(word, facets))
        .collect();
    for (facet, value) in [
        ("state", filter.state.map(IncidentState::as_str)),
        ("rule", filter.rule.as_deref()),
        ("site", filter.site.as_deref()),
        ("assignee", filter.assignee.as_deref()),
    ] {
        clauses.extend(value.map(|value| quote_phrase(&encode_facet(facet, value))));
    }
    clauses.extend(value.map(|value| format!("({})", list_text_alternatives(value).join(" OR "))));
    if let Some(lowest) = filter.level.as_deref() {
        let higher = LEVELS.into_iter().skip_while(|level| *level != lowest);
        let levels: Vec<String> = (std::iter::once(lowest).chain(higher.skip(1)))
            .map(|level| quote_phrase(&encode_facet("level", level)))
            .collect();
        clauses.push(format!("({})", levels.join(" OR ")));
    }
    clauses.join(" AND ")
}
