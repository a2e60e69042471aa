//! A YAML tree that keeps line numbers and the spelling of scalars, with bounded alias expansion.

use std::collections::{BTreeMap, BTreeSet};

use saphyr_parser::{Event, Marker, Parser, ScalarStyle, StrInput};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::LineError;

const STANDARD_TAGS: [&str; 7] = ["str", "int", "float", "bool", "null", "seq", "map"];
const MAX_DEPTH: usize = 32;
/// The most memory that the aliases of one file may expand to.
const MAX_ALIAS_BYTES: usize = 32 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Node {
    /// For the value of a mapping entry, the line of its key.
    pub line: usize,
    pub value: Value,
}

#[derive(Clone, Debug)]
pub(crate) enum Value {
    Null,
    /// Only an unquoted (`is_plain`) scalar can be a number.
    Scalar {
        text: String,
        is_plain: bool,
    },
    Sequence(Vec<Node>),
    Mapping(Vec<(String, Node)>),
}

impl Node {
    pub fn build_error(&self, reason: impl Into<String>) -> LineError {
        LineError {
            line: self.line,
            reason: reason.into(),
        }
    }

    /// Returns the value of `key`, unless it is missing or null.
    pub fn get(&self, key: &str) -> Option<&Node> {
        let Value::Mapping(entries) = &self.value else {
            return None;
        };
        let (_, node) = entries.iter().find(|(name, _)| name == key)?;
        (!matches!(node.value, Value::Null)).then_some(node)
    }

    pub fn require(&self, key: &str) -> Result<&Node, LineError> {
        self.get(key)
            .ok_or_else(|| self.build_error(format!("`{key}` is missing")))
    }

    pub fn get_text(&self, key: &str) -> Result<Option<&str>, LineError> {
        self.get(key).map(|node| node.as_text(key)).transpose()
    }

    /// `key` names this node in the error message, here and below.
    pub fn as_text(&self, key: &str) -> Result<&str, LineError> {
        match &self.value {
            Value::Scalar { text, .. } => Ok(text),
            _ => Err(self.build_error(format!("expected a string or number for `{key}`"))),
        }
    }

    pub fn as_number(&self, key: &str) -> Result<f64, LineError> {
        let text = self.as_text(key)?;
        crate::expression::parse_number(text)
            .ok_or_else(|| self.build_error(format!("`{key}` must be a number, not `{text}`")))
    }

    pub fn as_boolean(&self, key: &str) -> Result<bool, LineError> {
        let text = self.as_text(key)?;
        text.to_ascii_lowercase()
            .parse()
            .map_err(|_| self.build_error(format!("`{key}` must be true or false, not `{text}`")))
    }

    pub fn as_mapping(&self, key: &str) -> Result<&[(String, Node)], LineError> {
        match &self.value {
            Value::Mapping(entries) => Ok(entries),
            _ => Err(self.build_error(format!("`{key}` must be a mapping"))),
        }
    }

    /// Returns the elements of a sequence, or else this node as the only element.
    pub fn as_list(&self) -> &[Node] {
        match &self.value {
            Value::Sequence(elements) => elements,
            _ => std::slice::from_ref(self),
        }
    }

    pub fn get_list(&self, key: &str) -> &[Node] {
        self.get(key).map_or(&[], Node::as_list)
    }

    /// Hashes the value, whatever its layout, quoting and key order.
    pub fn hash_value(&self) -> u128 {
        let text = match &self.value {
            Value::Null => String::new(),
            Value::Scalar { text, .. } => format!("{text:?}"),
            Value::Sequence(elements) => format!(
                "{:?}",
                Vec::from_iter(elements.iter().map(Self::hash_value))
            ),
            Value::Mapping(entries) => {
                let hashes = entries.iter().map(|(key, node)| (key, node.hash_value()));
                format!("{:?}", BTreeMap::from_iter(hashes))
            }
        };
        xxh3_128(text.as_bytes())
    }

    pub fn get_text_list(&self, key: &str) -> Result<Vec<String>, LineError> {
        self.get_list(key)
            .iter()
            .map(|node| Ok(node.as_text(key)?.to_owned()))
            .collect()
    }
}

/// Parses a file into its non-empty documents, and an error for each tag that YAML does not define.
pub(crate) fn parse_documents(text: &str) -> Result<(Vec<Node>, Vec<LineError>), LineError> {
    let mut builder = TreeBuilder {
        parser: Parser::new_from_str(text.trim_start_matches('\u{feff}')),
        anchors: BTreeMap::new(),
        copied_bytes: 0,
        tag_errors: Vec::new(),
    };
    let mut documents = Vec::new();
    while let Some(node) = builder.read_node(0)? {
        if !matches!(node.value, Value::Null) {
            documents.push(node);
        }
    }
    Ok((documents, builder.tag_errors))
}

/// Where the first key of a document is.
pub(crate) struct FirstKey {
    /// In bytes, from the start of the file.
    pub offset: usize,
    /// The key's column, or `None` in a flow mapping.
    pub indentation: Option<usize>,
}

/// Returns the first key of each document of `text` that is a mapping.
pub(crate) fn list_first_keys(text: &str) -> Vec<FirstKey> {
    let content = text.trim_start_matches('\u{feff}');
    let line_ends = content.match_indices('\n').map(|(index, _)| index + 1);
    let line_offsets = Vec::from_iter([0].into_iter().chain(line_ends));
    let find_offset = |marker: Marker| {
        let line_offset = *line_offsets.get(marker.line().checked_sub(1)?)?;
        let (index, _) = content[line_offset..].char_indices().nth(marker.col())?;
        Some(text.len() - content.len() + line_offset + index)
    };
    let mut events = Parser::new_from_str(content).map_while(Result::ok);
    let mut first_keys = Vec::new();
    while events.any(|(event, _)| matches!(event, Event::DocumentStart(_))) {
        if let Some((Event::MappingStart(..), mapping)) = events.next()
            && let Some((_, key)) = events.next()
            && let Some((start, offset)) = find_offset(mapping.start).zip(find_offset(key.start))
        {
            let indentation = (!text[start..].starts_with('{')).then_some(key.start.col());
            first_keys.push(FirstKey {
                offset,
                indentation,
            });
        }
    }
    first_keys
}

struct TreeBuilder<'a> {
    parser: Parser<'a, StrInput<'a>>,
    anchors: BTreeMap<usize, Node>,
    copied_bytes: usize,
    tag_errors: Vec<LineError>,
}

impl TreeBuilder<'_> {
    /// Returns `None` at the end of the enclosing collection or of the file.
    fn read_node(&mut self, depth: usize) -> Result<Option<Node>, LineError> {
        let (event, line) = loop {
            match self.parser.next_event() {
                None => return Ok(None),
                Some(Ok((
                    Event::StreamStart | Event::DocumentStart(_) | Event::DocumentEnd,
                    _,
                ))) => {}
                Some(Ok((event, span))) => break (event, span.start.line()),
                Some(Err(error)) => {
                    let reason = format!("invalid YAML: {}", error.info());
                    return Err(LineError {
                        line: error.marker().line(),
                        reason,
                    });
                }
            }
        };
        check_depth(depth, line)?;
        if let Event::Scalar(.., Some(tag))
        | Event::SequenceStart(_, Some(tag))
        | Event::MappingStart(_, Some(tag)) = &event
            && !(tag.is_yaml_core_schema() && STANDARD_TAGS.contains(&tag.suffix.as_str()))
        {
            let reason = format!(
                "`{}` follows a `!`, so YAML reads it as a tag; put the value in quotes",
                tag.suffix
            );
            self.tag_errors.push(LineError { line, reason });
        }
        let (value, anchor) = match event {
            Event::Scalar(text, style, anchor, tag) => {
                let is_plain = style == ScalarStyle::Plain && tag.is_none();
                match &*text {
                    "" | "~" | "null" | "Null" | "NULL" if is_plain => (Value::Null, anchor),
                    _ => (
                        Value::Scalar {
                            text: text.into_owned(),
                            is_plain,
                        },
                        anchor,
                    ),
                }
            }
            Event::SequenceStart(anchor, _) => {
                let elements = std::iter::from_fn(|| self.read_node(depth + 1).transpose());
                (Value::Sequence(elements.collect::<Result<_, _>>()?), anchor)
            }
            Event::MappingStart(anchor, _) => (self.read_mapping(depth + 1)?, anchor),
            Event::Alias(anchor) => {
                let Some(node) = self.anchors.get(&anchor).cloned() else {
                    return Err(LineError {
                        line,
                        reason: "a YAML alias contains itself".into(),
                    });
                };
                self.count_copy(&node, depth)?;
                (node.value, 0)
            }
            _ => return Ok(None),
        };
        let node = Node { line, value };
        if anchor != 0 {
            self.count_copy(&node, depth)?;
            self.anchors.insert(anchor, node.clone());
        }
        Ok(Some(node))
    }

    fn read_mapping(&mut self, depth: usize) -> Result<Value, LineError> {
        let (mut entries, mut merged_entries) = (Vec::new(), Vec::new());
        let mut keys = BTreeSet::new();
        while let Some(key_node) = self.read_node(depth)? {
            let key = key_node.as_text("key")?.to_owned();
            let value = self
                .read_node(depth)?
                .map_or(Value::Null, |node| node.value);
            let node = Node {
                line: key_node.line,
                value,
            };
            if key == "<<" {
                for mapping in node.as_list() {
                    merged_entries.extend_from_slice(mapping.as_mapping("<<")?);
                }
            } else if keys.insert(key.clone()) {
                entries.push((key, node));
            } else {
                return Err(node.build_error(format!("duplicate key `{key}`")));
            }
        }
        entries.extend(
            merged_entries
                .into_iter()
                .filter(|(key, _)| keys.insert(key.clone())),
        );
        Ok(Value::Mapping(entries))
    }

    /// Counts a copy of `node` at `depth` against the limits.
    fn count_copy(&mut self, node: &Node, depth: usize) -> Result<(), LineError> {
        check_depth(depth, node.line)?;
        self.copied_bytes += size_of::<Node>();
        match &node.value {
            Value::Null => {}
            Value::Scalar { text, .. } => self.copied_bytes += text.len(),
            Value::Sequence(elements) => {
                elements
                    .iter()
                    .try_for_each(|element| self.count_copy(element, depth + 1))?;
            }
            Value::Mapping(entries) => {
                for (key, value) in entries {
                    self.copied_bytes += key.len();
                    self.count_copy(value, depth + 1)?;
                }
            }
        }
        if self.copied_bytes > MAX_ALIAS_BYTES {
            return Err(node.build_error(format!(
                "YAML aliases expand to over {MAX_ALIAS_BYTES} bytes"
            )));
        }
        Ok(())
    }
}

fn check_depth(depth: usize, line: usize) -> Result<(), LineError> {
    if depth > MAX_DEPTH {
        return Err(LineError {
            line,
            reason: format!("YAML is nested over {MAX_DEPTH} levels deep"),
        });
    }
    Ok(())
}
