//! The search index over incidents.
//!
//! Text and filters share one FTS5 trigram index, so any combination of them is an intersection of
//! posting lists that stops after one page of results, and never a table scan.
//!
//! Only the entity is indexed as text. Titles, rules, tags and sites have few distinct values, whose
//! trigrams would occur in most incidents. Each such *facet* value is one trigram instead, and a
//! search word is first resolved against the list of values.

use std::collections::BTreeMap;

use rusqlite::{Connection, OptionalExtension, Result, params};
use serde::Deserialize;

use super::database::get_json;
use super::incidents::find_incident;
use crate::incident::{Incident, IncidentState, LEVELS};

/// The number of incidents for each value of each facet.
pub type FacetCounts = BTreeMap<String, BTreeMap<String, i64>>;

/// Selects the incidents that meet every condition that is set.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct IncidentFilter {
    /// An alert id, or words that each name a source or occur in the entity or in a facet value.
    pub search: Option<String>,
    /// The triage state.
    pub state: Option<IncidentState>,
    /// The lowest level.
    pub level: Option<String>,
    /// The name of a correlation rule.
    pub rule: Option<String>,
    /// The name of a site that supplied evidence.
    pub site: Option<String>,
    /// An exclusive upper bound on `last_sequence`, for pagination.
    pub before: Option<i64>,
}

/// Returns the incidents that match `filter`, the one with the latest alert first.
pub fn list_incidents(
    connection: &Connection,
    filter: &IncidentFilter,
    limit: u32,
) -> Result<Vec<Incident>> {
    let before = filter.before.unwrap_or(i64::MAX);
    let search = filter.search.as_deref().unwrap_or("").trim();
    let alert_sequence = connection
        .prepare_cached("SELECT sequence FROM alerts WHERE id = lower(?)")?
        .query_row([search], |row| row.get(0))
        .optional()?;
    if let Some(sequence) = alert_sequence {
        let incident = find_incident(connection, sequence)?;
        return Ok(Vec::from_iter(
            incident.filter(|incident| incident.last_sequence < before),
        ));
    }
    let expression = build_match_expression(search, filter, &get_facet_counts(connection)?);
    if expression.is_empty() {
        return connection
            .prepare_cached(
                "SELECT document FROM incidents WHERE last_sequence < ?
                 ORDER BY last_sequence DESC LIMIT ?",
            )?
            .query_map(params![before, limit], get_json)?
            .collect();
    }
    connection
        .prepare_cached(
            "SELECT document FROM incident_search
             CROSS JOIN incidents ON last_sequence = incident_search.rowid
             WHERE incident_search MATCH ? AND incident_search.rowid < ?
             ORDER BY incident_search.rowid DESC LIMIT ?",
        )?
        .query_map(params![expression, before, limit], get_json)?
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
pub fn add_to_index(connection: &Connection, incident: &Incident) -> Result<()> {
    let sql = "INSERT INTO incident_search (rowid, terms) VALUES (?, ?)";
    update_index(connection, incident, sql, 1)
}

/// Reverses [`add_to_index`]. The index stores no text, so `incident` must be unchanged, and a
/// change to [`build_terms`] needs a new schema version.
pub fn remove_from_index(connection: &Connection, incident: &Incident) -> Result<()> {
    let sql = "INSERT INTO incident_search (incident_search, rowid, terms) VALUES ('delete', ?, ?)";
    update_index(connection, incident, sql, -1)
}

fn update_index(
    connection: &Connection,
    incident: &Incident,
    sql: &str,
    count_change: i64,
) -> Result<()> {
    connection
        .prepare_cached(sql)?
        .execute(params![incident.last_sequence, build_terms(incident)])?;
    let mut upsert = connection.prepare_cached(
        "INSERT INTO facet_counts VALUES (?1, ?2, ?3)
         ON CONFLICT DO UPDATE SET incident_count = incident_count + ?3",
    )?;
    for (facet, value) in list_facets(incident) {
        upsert.execute(params![facet, value, count_change])?;
    }
    Ok(())
}

fn list_facets(incident: &Incident) -> impl Iterator<Item = (&'static str, &str)> {
    let lists = [
        ("rule", &incident.rules),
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
}

fn build_terms(incident: &Incident) -> String {
    let words = incident
        .entity
        .values()
        .flat_map(|value| split_words(value));
    format!(
        " {}  {}",
        Vec::from_iter(words).join(" "),
        build_labels(incident)
    )
}

/// Returns one trigram for each facet value and each source node.
fn build_labels(incident: &Incident) -> String {
    let nodes = (incident.sources.iter()).map(|node| encode_facet("node", &node.to_lowercase()));
    let labels = list_facets(incident).map(|(facet, value)| encode_facet(facet, value));
    // With two spaces, no trigram spans two labels, which keeps the number of distinct terms small.
    Vec::from_iter(labels.chain(nodes)).join("  ")
}

/// Splits at white space and control characters.
pub fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| character.is_whitespace() || character.is_control())
        .filter(|word| !word.is_empty())
}

/// Returns a 48-bit hash as three private-use characters, which form one trigram.
fn encode_facet(facet: &str, value: &str) -> String {
    const PRIVATE_USE_PLANE: u32 = 0xF_0000;
    let hash = xxhash_rust::xxh3::xxh3_64(format!("{facet}={value}").as_bytes());
    [0, 16, 32]
        .into_iter()
        .filter_map(|shift| char::from_u32(PRIVATE_USE_PLANE + u32::from((hash >> shift) as u16)))
        .collect()
}

fn quote_phrase(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\"\""))
}

/// Returns the clause that matches `word` in the entity, in a facet value, or as a node's name.
fn build_word_clause(word: &str, facets: &FacetCounts) -> String {
    // A word under three characters becomes a trigram with the spaces around it.
    let phrase = match word.chars().count() {
        1 => format!(" {word} "),
        2 => format!(" {word}"),
        _ => word.to_owned(),
    };
    let mut alternatives = vec![
        quote_phrase(&phrase),
        quote_phrase(&encode_facet("node", word)),
    ];
    for facet in ["rule", "site", "tag", "title"] {
        for value in facets.get(facet).into_iter().flat_map(BTreeMap::keys) {
            if format!(" {value} ").to_lowercase().contains(&phrase) {
                alternatives.push(quote_phrase(&encode_facet(facet, value)));
            }
        }
    }
    format!("({})", alternatives.join(" OR "))
}

fn build_match_expression(search: &str, filter: &IncidentFilter, facets: &FacetCounts) -> String {
    let mut clauses: Vec<String> = split_words(&search.to_lowercase())
        .map(|word| build_word_clause(word, facets))
        .collect();
    for (facet, value) in [
        ("state", filter.state.map(IncidentState::as_str)),
        ("rule", filter.rule.as_deref()),
        ("site", filter.site.as_deref()),
    ] {
        clauses.extend(value.map(|value| quote_phrase(&encode_facet(facet, value))));
    }
    if let Some(lowest) = filter.level.as_deref() {
        let higher = LEVELS.into_iter().skip_while(|level| *level != lowest);
        let levels: Vec<String> = (std::iter::once(lowest).chain(higher.skip(1)))
            .map(|level| quote_phrase(&encode_facet("level", level)))
            .collect();
        clauses.push(format!("({})", levels.join(" OR ")));
    }
    clauses.join(" AND ")
}
