//! Reads and checks one parser's YAML document.

use std::collections::BTreeSet;

use hmesh_event::{
    Case, Decoder, EventKind, PackParser, ParserName, Pattern, Selector, Template, check_constant,
    is_derived_field, is_field_name,
};

use crate::error::LineError;
use crate::sigma::yaml::{Node, Value};

const PARSER_KEYS: [&str; 7] = [
    "name",
    "description",
    "select",
    "decode",
    "separator",
    "cases",
    "samples",
];
const CASE_KEYS: [&str; 5] = ["when", "match", "event", "fields", "counted-by-pam"];
const SELECTOR_KEYS: [&str; 4] = ["tags", "starts-with", "contains", "has-field"];
/// The values that every line has before a parser binds any.
const HEADER_NAMES: [&str; 4] = ["message", "host.name", "process.name", "process.pid"];
/// The most elements of any list or mapping in a parser.
const MAX_ELEMENT_COUNT: usize = 64;
const MAX_PATTERN_COUNT: usize = 64;

/// Returns the parser in `root`. `compiles_patterns` also refuses the patterns that are too large.
pub(super) fn parse_parser(root: &Node, compiles_patterns: bool) -> Result<PackParser, LineError> {
    check_keys(root, "a parser", &[&PARSER_KEYS[..], &CASE_KEYS].concat())?;
    let name_node = root.require("name")?;
    let name = name_node.as_text("name")?;
    (name.parse::<ParserName>()).map_err(|error| name_node.build_error(error.to_string()))?;
    let decoder = parse_decoder(root)?;
    let selectors = (get_elements(root, "select")?.iter())
        .map(|node| parse_selector(node, decoder))
        .collect::<Result<_, _>>()?;
    let mut reader = CaseReader {
        decoder,
        compiles_patterns,
        pattern_count: 0,
        bound_names: HEADER_NAMES.map(str::to_owned).into(),
    };
    let common = reader.read_case(root)?;
    let (common_names, mut cases) = (reader.bound_names.clone(), Vec::new());
    for node in get_elements(root, "cases")? {
        check_keys(node, "a case", &CASE_KEYS)?;
        reader.bound_names.clone_from(&common_names);
        cases.push(reader.read_case(node)?);
    }
    if get_elements(root, "samples")?.is_empty() {
        return Err(
            root.build_error("`samples` must have at least one line with its expected fields")
        );
    }
    Ok(PackParser {
        name: name.to_owned(),
        selectors,
        decoder,
        common,
        cases,
    })
}

pub(super) fn check_keys(node: &Node, subject: &str, keys: &[&str]) -> Result<(), LineError> {
    let Value::Mapping(entries) = &node.value else {
        return Err(node.build_error(format!("{subject} must be a mapping")));
    };
    match entries.iter().find(|(key, _)| !keys.contains(&&**key)) {
        Some((key, node)) => Err(node.build_error(format!(
            "unknown key `{key}` in {subject}; expected one of {}",
            keys.join(", ")
        ))),
        None => Ok(()),
    }
}

fn check_length<'a, T>(node: &Node, key: &str, elements: &'a [T]) -> Result<&'a [T], LineError> {
    match elements.len() {
        1..=MAX_ELEMENT_COUNT => Ok(elements),
        count => Err(node.build_error(format!(
            "`{key}` must have 1 to {MAX_ELEMENT_COUNT} elements, not {count}"
        ))),
    }
}

fn get_elements<'a>(parent: &'a Node, key: &str) -> Result<&'a [Node], LineError> {
    (parent.get(key)).map_or(Ok(&[]), |node| check_length(node, key, node.as_list()))
}

fn get_entries<'a>(parent: &'a Node, key: &str) -> Result<&'a [(String, Node)], LineError> {
    (parent.get(key)).map_or(Ok(&[]), |node| {
        check_length(node, key, node.as_mapping(key)?)
    })
}

/// Converts the text of `node`, or of each of its elements, with `parse`.
fn parse_texts<T>(
    node: &Node,
    key: &str,
    mut parse: impl FnMut(&str) -> Result<T, String>,
) -> Result<Vec<T>, LineError> {
    let parse_element = |element: &Node| {
        let text = match element.value {
            Value::Mapping(_) => Err(element.build_error(format!(
                "YAML reads the value of `{key}` as a mapping; put it in single quotes"
            ))),
            _ => element.as_text(key),
        };
        parse(text?).map_err(|reason| element.build_error(reason))
    };
    (check_length(node, key, node.as_list())?.iter())
        .map(parse_element)
        .collect()
}

fn get_texts(parent: &Node, key: &str) -> Result<Vec<String>, LineError> {
    (parent.get(key)).map_or(Ok(Vec::new()), |node| {
        parse_texts(node, key, |text| Ok(text.to_owned()))
    })
}

fn parse_decoder(root: &Node) -> Result<Decoder, LineError> {
    let separator = root.get("separator").map(|node| {
        let text = node.as_text("separator")?;
        text.parse::<char>()
            .ok()
            .filter(|character| !matches!(character, '"' | '='))
            .ok_or_else(|| {
                node.build_error(format!(
                    "`separator` must be one character other than `\"` and `=`, not `{text}`"
                ))
            })
    });
    match (root.get_text("decode")?, separator.transpose()?) {
        (None, None) => Ok(Decoder::Text),
        (Some("json"), None) => Ok(Decoder::Json),
        (Some("key-value"), separator) => Ok(Decoder::KeyValue(separator.unwrap_or(' '))),
        (Some("csv"), separator) => Ok(Decoder::Csv(separator.unwrap_or(','))),
        (None | Some("json"), Some(_)) => Err((root.require("separator")?)
            .build_error("`separator` needs `decode: key-value` or `decode: csv`")),
        (Some(name), _) => Err((root.require("decode")?).build_error(format!(
            "`decode` must be key-value, csv or json, not `{name}`"
        ))),
    }
}

fn parse_selector(node: &Node, decoder: Decoder) -> Result<Selector, LineError> {
    check_keys(node, "`select`", &SELECTOR_KEYS)?;
    let [tags, prefixes, substrings, field_names] = SELECTOR_KEYS.map(|key| get_texts(node, key));
    let selector = Selector {
        tags: tags?,
        prefixes: prefixes?,
        substrings: substrings?,
        field_names: field_names?,
    };
    let Selector {
        tags,
        prefixes,
        substrings,
        field_names,
    } = &selector;
    let is_bad_tag =
        |tag: &String| tag.starts_with(['*', '/']) || tag.trim_end_matches('*').contains('*');
    let reason = if tags.iter().any(is_bad_tag) {
        "a tag has no directory, and may have `*` only after other characters, at its end"
    } else if prefixes
        .iter()
        .chain(substrings)
        .chain(field_names)
        .any(String::is_empty)
    {
        "only a tag may be empty"
    } else if decoder == Decoder::Json && prefixes.len() + substrings.len() > 0 {
        "with `decode: json`, `select` takes only `tags` and `has-field`"
    } else if decoder != Decoder::Json && !field_names.is_empty() {
        "`has-field` needs `decode: json`"
    } else if tags.len() + prefixes.len() + field_names.len() == 0 {
        "`select` needs `tags`, `starts-with` or `has-field`, because any program may log a client's text"
    } else {
        return Ok(selector);
    };
    Err(node.build_error(reason))
}

/// Reads the cases of one parser.
struct CaseReader {
    decoder: Decoder,
    compiles_patterns: bool,
    pattern_count: usize,
    /// The values that are bound before the current position.
    bound_names: BTreeSet<String>,
}

impl CaseReader {
    /// Fails if no line can have a value `name`.
    fn check_reference(&self, name: &str) -> Result<(), String> {
        let is_known = match (self.decoder, name.parse::<usize>()) {
            (Decoder::Csv(_), Ok(number)) => number > 0,
            (_, Ok(_)) => false,
            (Decoder::Json | Decoder::KeyValue(_), Err(_)) => true,
            _ => self.bound_names.contains(name),
        };
        is_known.then_some(()).ok_or_else(|| {
            let names = Vec::from_iter(self.bound_names.iter().map(String::as_str)).join(", ");
            let columns = match self.decoder {
                Decoder::Csv(_) => ", or a column's number from 1",
                _ => "",
            };
            format!("unknown value `{name}`; expected one of {names}{columns}")
        })
    }

    fn bind_name(&mut self, name: &str) -> Result<(), String> {
        if is_derived_field(name) || name == "message" || name.parse::<usize>().is_ok() {
            return Err(format!("a parser cannot set `{name}`"));
        }
        self.bound_names.insert(name.to_owned());
        Ok(())
    }

    fn read_pattern(&mut self, text: &str) -> Result<Pattern, String> {
        self.pattern_count += 1;
        if self.pattern_count > MAX_PATTERN_COUNT {
            return Err(format!("a parser may have {MAX_PATTERN_COUNT} patterns"));
        }
        let pattern = Pattern::parse(text)?;
        (pattern.iter_group_names()).try_for_each(|name| self.bind_name(name))?;
        if self.compiles_patterns {
            pattern.compile()?;
        }
        Ok(pattern)
    }

    fn read_template(&self, name: &str, text: &str) -> Result<Template, String> {
        let template = Template::parse(text)?;
        (template.iter_names()).try_for_each(|name| self.check_reference(name))?;
        if is_field_name(name) && template.iter_names().next().is_none() {
            check_constant(name, text)?;
        }
        Ok(template)
    }

    fn read_case(&mut self, parent: &Node) -> Result<Case, LineError> {
        let mut case = Case {
            pam_services: get_texts(parent, "counted-by-pam")?,
            kind: parent.get("event").map(parse_kind).transpose()?,
            ..Case::default()
        };
        for (name, node) in get_entries(parent, "when")? {
            self.check_reference(name)
                .map_err(|reason| node.build_error(reason))?;
            let texts = parse_texts(node, name, |text| Ok(text.to_owned()))?;
            case.equalities.push((name.clone(), texts));
        }
        for (name, node) in get_entries(parent, "match")? {
            self.check_reference(name)
                .map_err(|reason| node.build_error(reason))?;
            let patterns = parse_texts(node, name, |text| self.read_pattern(text))?;
            case.matches.push((name.clone(), patterns));
        }
        for (name, node) in get_entries(parent, "fields")? {
            let templates = parse_texts(node, name, |text| self.read_template(name, text))?;
            self.bind_name(name)
                .map_err(|reason| node.build_error(reason))?;
            case.assignments.push((name.clone(), templates));
        }
        Ok(case)
    }
}

fn parse_kind(node: &Node) -> Result<EventKind, LineError> {
    let text = node.as_text("event")?;
    let entry = EventKind::NAMES.iter().find(|(name, _)| *name == text);
    entry.map(|(_, kind)| *kind).ok_or_else(|| {
        let names = EventKind::NAMES.map(|(name, _)| name).join(", ");
        node.build_error(format!("unknown event `{text}`; expected one of {names}"))
    })
}
