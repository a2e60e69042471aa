//! Runs a parser's `samples` as a node would read them.

use std::sync::Arc;

use hmesh_event::{Format, PackParser, Parser, ParserSet, SourceSettings};

use super::definition::check_keys;
use crate::error::LineError;
use crate::sigma::yaml::{Node, Value};

/// 2024-12-24T23:59:59Z, at which every date without a year is in 2024. A result must not depend on the clock.
const SAMPLE_CLOCK_MS: i64 = 1_735_084_799_000;

/// Returns an error for each sample in `root`, the document of `parser`, that fails under `set`.
pub(super) fn check_samples(
    set: &Arc<ParserSet>,
    parser: &PackParser,
    root: &Node,
) -> Vec<LineError> {
    let format = match parser.name.parse() {
        Ok(name) if parser.selectors.is_empty() => Format::Parser(name),
        _ => Format::Auto,
    };
    let check = |sample| {
        let mut line_parser = Parser::default();
        line_parser.set_pack_parsers(set.clone());
        line_parser.set_settings(Arc::new(SourceSettings {
            format,
            ..SourceSettings::default()
        }));
        check_sample(&mut line_parser, &parser.name, sample).err()
    };
    root.get_list("samples").iter().filter_map(check).collect()
}

fn check_sample(parser: &mut Parser, parser_name: &str, sample: &Node) -> Result<(), LineError> {
    check_keys(sample, "a sample", &["line", "expected"])?;
    let line = sample.require("line")?.as_text("line")?;
    let expected = sample.require("expected")?.as_mapping("expected")?;
    let event = (parser.parse_line(line.as_bytes(), SAMPLE_CLOCK_MS))
        .map_err(|error| sample.build_error(format!("the sample is rejected: {error}")))?
        .ok_or_else(|| sample.build_error("the sample is empty"))?;
    let event = event.with_derived_fields();
    if expected.iter().all(|(name, _)| name != "event.dataset") {
        let reason = match event.get("event.dataset") {
            Some(name) if name == parser_name => None,
            Some(name) => Some(format!(
                "the sample is read as `{name}`, not by `{parser_name}`; if that is intended, expect that `event.dataset`"
            )),
            None => Some(format!(
                "`{parser_name}` does not read the sample, whose tag is {:?} and whose message is {:?}",
                event.get("process.name").unwrap_or(""),
                event.get("message").unwrap_or("")
            )),
        };
        reason.map_or(Ok(()), |reason| Err(sample.build_error(reason)))?;
    }
    for (name, node) in expected {
        let actual: Vec<String> = match name.as_str() {
            "event.count" => vec![event.repeat_count.to_string()],
            "@timestamp" => Vec::from_iter(
                event
                    .to_json()
                    .get(name)
                    .and_then(|time| Some(time.as_str()?.to_owned())),
            ),
            _ => event.get_all(name).map(str::to_owned).collect(),
        };
        let elements = node
            .as_list()
            .iter()
            .filter(|element| !matches!(element.value, Value::Null));
        let values = elements
            .map(|element| element.as_text(name))
            .collect::<Result<Vec<_>, _>>()?;
        if actual != values {
            return Err(node.build_error(format!(
                "the sample's `{name}` is {actual:?}, but {values:?} is expected"
            )));
        }
    }
    Ok(())
}
