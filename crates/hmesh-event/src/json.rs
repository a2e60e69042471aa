//! Flattens a JSON object to dotted fields.

use serde_json::Value;

use crate::{MAX_JSON_DEPTH, ParseError, ValueKind, record::Record};

pub(crate) fn parse_object(line: &str, record: &mut Record) -> Result<(), ParseError> {
    let value = serde_json::from_str(line).map_err(|error| ParseError::InvalidJson {
        column: error.column(),
        expected: "a JSON object",
    })?;
    flatten_value("", &value, 0, 0, record)
}

fn flatten_value(
    name: &str,
    value: &Value,
    depth: usize,
    path: u32,
    record: &mut Record,
) -> Result<(), ParseError> {
    match value {
        _ if depth > MAX_JSON_DEPTH => return Err(ParseError::TooDeep),
        Value::Null => record.push(name, "", ValueKind::Null, path),
        Value::Bool(_) => record.push(name, &value.to_string(), ValueKind::Boolean, path),
        Value::Number(_) => record.push(name, &value.to_string(), ValueKind::Number, path),
        Value::String(text) => record.push(name, text, ValueKind::String, path),
        Value::Array(items) => {
            for (item, index) in items.iter().zip(0u32..) {
                flatten_value(
                    name,
                    item,
                    depth + 1,
                    path.wrapping_mul(0x9e37_79b1).wrapping_add(index),
                    record,
                )?;
            }
        }
        Value::Object(members) => {
            for (key, member) in members {
                let name = if depth == 0 {
                    key.clone()
                } else {
                    format!("{name}.{key}")
                };
                flatten_value(&name, member, depth + 1, path, record)?;
            }
        }
    }
    Ok(())
}
