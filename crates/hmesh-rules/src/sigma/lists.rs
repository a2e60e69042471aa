//! The files `lists/NAME.txt` of a pack, and Sigma's `expand` modifier, which substitutes them.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;

use super::yaml::{Node, Value};
use crate::error::LineError;

/// The most memory that the placeholders of one pack may expand to: about four million addresses.
const MAX_EXPANDED_BYTES: usize = 256 << 20;

/// Returns `NAME` if `path` is `lists/NAME.txt`.
pub(crate) fn get_list_name(path: &str) -> Option<&str> {
    path.strip_prefix("lists/")?.strip_suffix(".txt")
}

/// Removes a comment that is the whole `line`, or follows an address or a domain. After other text,
/// `#` may belong to the value, as in a command line.
fn strip_comment(line: &str) -> &str {
    match line.split_once(char::is_whitespace) {
        _ if line.starts_with('#') => "",
        Some((value, rest)) if value.contains(['.', ':']) && rest.trim_start().starts_with('#') => {
            value
        }
        _ => line,
    }
}

/// Iterates over the values in the `text` of a list, each with its line number. Blank lines and
/// comments are skipped.
pub fn iter_list_values(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..)
        .zip(text.trim_start_matches('\u{feff}').lines())
        .flat_map(|(line, text)| text.split('\r').map(move |text| (line, text)))
        .map(|(line, text)| (line, strip_comment(text.trim())))
        .filter(|(_, value)| !value.is_empty())
}

/// The lists of a pack.
#[derive(Default)]
pub(crate) struct Lists<'a> {
    values_by_name: BTreeMap<&'a str, Vec<&'a str>>,
    expanded_bytes: Cell<usize>,
}

impl<'a> Lists<'a> {
    /// Adds a list with one value a line. Returns a warning for each value that may end in a comment.
    pub fn insert(&mut self, name: &'a str, text: &'a str) -> Vec<LineError> {
        let (mut values, mut warnings) = (Vec::new(), Vec::new());
        for (line, value) in iter_list_values(text) {
            if value.split_whitespace().any(|word| word == "#") {
                let reason = "`#` and the text after it are part of this value; put a comment on its own line".to_owned();
                warnings.push(LineError { line, reason });
            }
            values.push(value);
        }
        self.values_by_name.insert(name, values);
        warnings
    }

    /// Returns the values of the list `name`, or none if the pack lacks it.
    pub fn get_values(&self, name: &str) -> &[&'a str] {
        self.values_by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// Returns the values of the selection entry `key`, expanded if it has the `expand` modifier.
    pub fn expand_entry<'n>(&self, key: &str, node: &'n Node) -> Result<Cow<'n, Node>, LineError> {
        if !key.split('|').skip(1).any(|name| name == "expand") {
            return Ok(Cow::Borrowed(node));
        }
        let mut elements = Vec::new();
        for element in node.as_list() {
            let texts = self
                .expand_text(element.as_text(key)?)
                .map_err(|reason| element.build_error(format!("`{key}`: {reason}")))?;
            elements.extend(texts.into_iter().map(|text| Node {
                line: element.line,
                value: Value::Scalar {
                    text,
                    is_plain: false,
                },
            }));
        }
        Ok(Cow::Owned(Node {
            line: node.line,
            value: Value::Sequence(elements),
        }))
    }

    /// Returns `text` with every combination of values for its placeholders.
    fn expand_text(&self, text: &str) -> Result<Vec<String>, String> {
        let mut results = vec![String::new()];
        let mut delimiters = (text.match_indices('%'))
            .map(|(offset, _)| offset)
            .filter(|&offset| !text[..offset].ends_with('\\'));
        let mut literal_start = 0;
        while let (Some(start), Some(end)) = (delimiters.next(), delimiters.next()) {
            let name = &text[start + 1..end];
            let values = self.values_by_name.get(name).ok_or_else(|| {
                format!("the placeholder `%{name}%` needs the file lists/{name}.txt in the rule directory")
            })?;
            results = self.append_values(&results, &text[literal_start..start], values)?;
            literal_start = end + 1;
        }
        match &text[literal_start..] {
            "" => Ok(results),
            literal => self.append_values(&results, literal, &[""]),
        }
    }

    /// Returns each of `prefixes` followed by `literal` and each of `values`.
    fn append_values(
        &self,
        prefixes: &[String],
        literal: &str,
        values: &[&str],
    ) -> Result<Vec<String>, String> {
        let literal = literal.replace("\\%", "%");
        let mut results = Vec::new();
        for prefix in prefixes {
            for value in values {
                let text = [prefix, &literal, *value].concat();
                self.expanded_bytes
                    .update(|bytes| bytes + size_of::<Node>() + text.len());
                if self.expanded_bytes.get() > MAX_EXPANDED_BYTES {
                    return Err(format!(
                        "the pack's placeholders expand to over {MAX_EXPANDED_BYTES} bytes"
                    ));
                }
                results.push(text);
            }
        }
        Ok(results)
    }
}
