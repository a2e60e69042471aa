//! The `hmesh-id` of a rule file, which is the rule's original name.
//!
//! With it, a rule's identity does not depend on the history of the server that publishes it.

use std::collections::{BTreeMap, BTreeSet};

use crate::sigma::document::{Catalog, Document, DocumentKind, MAX_NAME_BYTES};
use crate::sigma::yaml::{Node, Value, list_first_keys, parse_documents};
use crate::{RuleError, RulePack, RuleSource};

const STAMP_KEY: &str = "hmesh-id";
/// A name, and the suffix of [`reserve_unused_name`].
const MAX_STAMP_BYTES: usize = MAX_NAME_BYTES + 16;

/// Adds `name` to `used_names`, with a suffix if the evidence under it belongs to another rule. The
/// suffix is no time, so that two servers give the same directory the same names.
pub(super) fn reserve_unused_name(name: &str, used_names: &mut BTreeSet<String>) -> String {
    std::iter::once(name.to_owned())
        .chain((1..).map(|number| format!("{name}@{number}")))
        .find(|name| used_names.insert(name.clone()))
        .expect("the sequence is infinite")
}

fn read_stamp<'a>(document: &Document<'a>) -> Result<Option<&'a str>, RuleError> {
    let entries = document.root.as_mapping("the rule").unwrap_or_default();
    let Some((_, node)) = entries.iter().find(|(key, _)| key == STAMP_KEY) else {
        return Ok(None);
    };
    match node.as_text(STAMP_KEY) {
        Ok(stamp) if (1..=MAX_STAMP_BYTES).contains(&stamp.len()) => Ok(Some(stamp)),
        _ => Err(document.locate_error(node.build_error(format!(
            "`{STAMP_KEY}` must be a string of 1 to {MAX_STAMP_BYTES} bytes"
        )))),
    }
}

/// Returns the valid stamps by rule name, and adds an error for each other one.
pub(crate) fn read_stamps<'a>(
    catalog: &Catalog<'a>,
    errors: &mut Vec<RuleError>,
) -> BTreeMap<&'a str, &'a str> {
    let mut owners = BTreeMap::<_, &Document>::new();
    for document in iter_rules(catalog) {
        let Ok(Some(stamp)) = read_stamp(document).map_err(|error| errors.push(error)) else {
            continue;
        };
        let owner = *owners.entry(stamp).or_insert(document);
        if owner.name != document.name {
            errors.push(document.locate_error(document.root.build_error(format!(
                "`{}` at {}:{} also has `{STAMP_KEY}: {stamp}`; remove the line from the rule that is a copy",
                owner.name, owner.path, owner.root.line
            ))));
        }
    }
    (owners.into_iter())
        .map(|(stamp, document)| (document.name, stamp))
        .collect()
}

fn iter_rules<'a, 'c>(catalog: &'c Catalog<'a>) -> impl Iterator<Item = &'c Document<'a>> {
    (catalog.documents.iter()).filter(|document| document.kind != DocumentKind::Filter)
}

/// Takes the original names of a pack without a lineage from its stamps.
pub(crate) fn apply_stamps(catalog: &mut Catalog) {
    let mut used_names = BTreeSet::from_iter(catalog.stamps.values().map(ToString::to_string));
    for name in Vec::from_iter(iter_rules(catalog).map(|document| document.name)) {
        let original_name = match catalog.stamps.get(name) {
            Some(stamp) => stamp.to_string(),
            None => reserve_unused_name(name, &mut used_names),
        };
        if original_name != name {
            (catalog.lineage.original_names).insert(name.to_owned(), original_name);
        }
    }
}

/// Returns `stamp` as a YAML scalar.
fn format_stamp(stamp: &str) -> String {
    let is_plain = stamp.starts_with(|first: char| first.is_ascii_alphabetic())
        && (stamp.chars()).all(|other| other.is_ascii_alphanumeric() || "_-.@".contains(other))
        && !stamp.eq_ignore_ascii_case("null");
    match is_plain {
        true => stamp.to_owned(),
        false => serde_json::Value::from(stamp).to_string(),
    }
}

/// Returns `text` with the stamps that it lacks, or `None` if that would change anything else.
fn stamp_file(text: &str, original_names: &BTreeMap<&str, &str>) -> Option<String> {
    let (mut roots, _) = parse_documents(text).ok()?;
    let newline = if text.contains("\r\n") { "\r\n" } else { "\n" };
    let (mut stamped, mut copied_bytes) = (String::new(), 0);
    for (root, first_key) in roots.iter_mut().zip(list_first_keys(text)) {
        let document = Document::parse("", root).ok()?;
        if document.kind == DocumentKind::Filter || read_stamp(&document).ok()?.is_some() {
            continue;
        }
        let stamp = *original_names.get(document.name)?;
        stamped += text.get(copied_bytes..first_key.offset)?;
        copied_bytes = first_key.offset;
        stamped += &format!("{STAMP_KEY}: {}", format_stamp(stamp));
        stamped += &match first_key.indentation {
            Some(width) => format!("{newline}{:width$}", ""),
            None => ", ".to_owned(),
        };
        if let Value::Mapping(entries) = &mut root.value {
            let (text, is_plain) = (stamp.to_owned(), false);
            let value = Value::Scalar { text, is_plain };
            entries.push((STAMP_KEY.to_owned(), Node { line: 0, value }));
        }
    }
    stamped += &text[copied_bytes..];
    let (stamped_roots, _) = parse_documents(&stamped).ok()?;
    (stamped_roots.iter().map(Node::hash_value))
        .eq(roots.iter().map(Node::hash_value))
        .then_some(stamped)
}

/// Returns the files of `sources` without the generated one, each rule with its `hmesh-id`. A file
/// whose layout permits no insertion is unchanged.
pub fn stamp_sources(sources: &[RuleSource]) -> Result<Vec<RuleSource>, RuleError> {
    let pack = RulePack::compile_published(sources)?;
    let names = pack.identities.iter();
    let names = names.map(|rule| (rule.name.as_str(), rule.original_name.as_str()));
    Ok(stamp_files(sources, &names.collect()))
}

/// Like [`stamp_sources`], with the `original_names` by rule name.
pub(super) fn stamp_files(
    sources: &[RuleSource],
    original_names: &BTreeMap<&str, &str>,
) -> Vec<RuleSource> {
    let files = (sources.iter()).filter(|source| source.path != super::LINEAGE_PATH);
    files
        .map(|RuleSource { path, text }| RuleSource {
            path: path.clone(),
            text: (crate::sigma::lists::get_list_name(path).is_none())
                .then(|| stamp_file(text, original_names))
                .flatten()
                .unwrap_or_else(|| text.clone()),
        })
        .collect()
}
