//! Decodes a log record or a resource, from either encoding, to JSON values.
//!
//! A client does not send a rejected record again, and real clients put bytes that are not UTF-8
//! into strings. So this accepts more than the generated types of `opentelemetry-proto` do, and
//! reads only the fields that the node uses.

use anyhow::{Context, Result, bail};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use bytes::Bytes;
use prost::Message;
use serde_json::{Map, Value};

use super::decode::Encoding;

#[derive(Default)]
pub struct LogRecord {
    pub time_unix_nano: u64,
    pub observed_time_unix_nano: u64,
    pub body: Value,
    pub attributes: Map<String, Value>,
}

pub fn decode_log_record(encoding: Encoding, message: Bytes) -> Result<LogRecord> {
    if let Encoding::Protobuf = encoding {
        let record = ProtobufRecord::decode(message)?;
        return Ok(LogRecord {
            time_unix_nano: record.time_unix_nano,
            observed_time_unix_nano: record.observed_time_unix_nano,
            body: convert_value(record.body),
            attributes: convert_pairs(record.attributes),
        });
    }
    let record = parse_object(&message)?;
    let parse_time = |name| match &record[name] {
        Value::Null => Ok(0),
        value => parse_integer(value).with_context(|| format!("invalid {name}")),
    };
    Ok(LogRecord {
        time_unix_nano: parse_time("timeUnixNano")?,
        observed_time_unix_nano: parse_time("observedTimeUnixNano")?,
        body: convert_json_value(&record["body"])?,
        attributes: convert_json_pairs(&record["attributes"])?,
    })
}

/// Returns the attributes of a `Resource`.
pub fn decode_resource(encoding: Encoding, message: Bytes) -> Result<Map<String, Value>> {
    match encoding {
        Encoding::Protobuf => Ok(convert_pairs(KeyValueList::decode(message)?.values)),
        Encoding::Json => convert_json_pairs(&parse_object(&message)?["attributes"]),
    }
}

#[derive(Message)]
struct ProtobufRecord {
    #[prost(fixed64, tag = "1")]
    time_unix_nano: u64,
    #[prost(message, optional, tag = "5")]
    body: Option<AnyValue>,
    #[prost(message, repeated, tag = "6")]
    attributes: Vec<KeyValue>,
    #[prost(fixed64, tag = "11")]
    observed_time_unix_nano: u64,
}

/// A `Resource` has its attributes under the same tag.
#[derive(Message)]
struct KeyValueList {
    #[prost(message, repeated, tag = "1")]
    values: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(message, optional, tag = "2")]
    value: Option<AnyValue>,
}

#[derive(Message)]
struct ArrayValue {
    #[prost(message, repeated, tag = "1")]
    values: Vec<AnyValue>,
}

#[derive(Message)]
struct AnyValue {
    #[prost(oneof = "Variant", tags = "1, 2, 3, 4, 5, 6, 7")]
    variant: Option<Variant>,
}

#[derive(prost::Oneof)]
enum Variant {
    #[prost(bytes = "bytes", tag = "1")]
    String(Bytes),
    #[prost(bool, tag = "2")]
    Bool(bool),
    #[prost(int64, tag = "3")]
    Int(i64),
    #[prost(double, tag = "4")]
    Double(f64),
    #[prost(message, tag = "5")]
    Array(ArrayValue),
    #[prost(message, tag = "6")]
    KeyValueList(KeyValueList),
    #[prost(bytes = "bytes", tag = "7")]
    Bytes(Bytes),
}

/// Validating is several times faster than the search for invalid sequences.
fn decode_text(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes).into(), str::to_owned)
}

fn convert_pairs(pairs: Vec<KeyValue>) -> Map<String, Value> {
    let convert_pair = |pair: KeyValue| (decode_text(&pair.key), convert_value(pair.value));
    let mut object = Map::new();
    object.extend(pairs.into_iter().map(convert_pair));
    object
}

fn convert_value(value: Option<AnyValue>) -> Value {
    match value.and_then(|value| value.variant) {
        Some(Variant::String(bytes) | Variant::Bytes(bytes)) => decode_text(&bytes).into(),
        Some(Variant::Bool(flag)) => flag.into(),
        Some(Variant::Int(number)) => number.into(),
        Some(Variant::Double(number)) => number.into(),
        Some(Variant::Array(array)) => array
            .values
            .into_iter()
            .map(Some)
            .map(convert_value)
            .collect(),
        Some(Variant::KeyValueList(list)) => convert_pairs(list.values).into(),
        None => Value::Null,
    }
}

fn parse_object(json: &[u8]) -> Result<Value> {
    let fields = serde_json::from_slice(json)
        .or_else(|_| serde_json::from_slice(&replace_lone_surrogates(json)))?;
    Ok(Value::Object(fields))
}

/// Python and JavaScript write a byte that is not UTF-8, or half of a cut character, as such an escape.
fn replace_lone_surrogates(json: &[u8]) -> Vec<u8> {
    let read_escape = |bytes: &[u8]| {
        let digits = bytes.strip_prefix(br"\u")?.get(..4)?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut json, mut index) = (json.to_vec(), 0);
    while let Some(distance) = json
        .get(index..)
        .and_then(|rest| memchr::memchr(b'\\', rest))
    {
        index += distance;
        let next = json.get(index + 6..).and_then(read_escape);
        index += match (read_escape(&json[index..]), next) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => 12,
            (Some(0xd800..0xe000), _) => {
                json[index..index + 6].copy_from_slice(br"\ufffd");
                6
            }
            _ => 2,
        };
    }
    json
}

/// In the JSON mapping of Protocol Buffers, `null` is a field's default.
fn list_elements(value: &Value) -> Result<&[Value]> {
    match value {
        Value::Null => Ok(&[]),
        Value::Array(elements) => Ok(elements),
        _ => bail!("expected an array of attributes or values"),
    }
}

fn convert_json_pairs(pairs: &Value) -> Result<Map<String, Value>> {
    let convert_pair = |pair: &Value| {
        let key = pair["key"].as_str().unwrap_or_default();
        Ok((key.to_owned(), convert_json_value(&pair["value"])?))
    };
    list_elements(pairs)?.iter().map(convert_pair).collect()
}

fn convert_json_value(any_value: &Value) -> Result<Value> {
    let fields = match any_value {
        Value::Null => return Ok(Value::Null),
        Value::Object(fields) => fields,
        _ => bail!("expected an object such as {{\"stringValue\": …}}"),
    };
    for (name, value) in fields.iter().filter(|(_, value)| !value.is_null()) {
        let converted = match name.as_str() {
            "stringValue" => value.as_str().map(Value::from),
            "boolValue" => value.as_bool().map(Value::from),
            "intValue" => parse_integer::<i64>(value).map(Value::from),
            "doubleValue" => parse_double(value).map(Value::from),
            "bytesValue" => value.as_str().and_then(decode_base64).map(Value::from),
            "kvlistValue" => Some(convert_json_pairs(&value["values"])?.into()),
            "arrayValue" => {
                let elements = list_elements(&value["values"])?.iter();
                Some(elements.map(convert_json_value).collect::<Result<_>>()?)
            }
            _ => continue,
        };
        return converted.with_context(|| format!("invalid {name}"));
    }
    Ok(Value::Null)
}

/// A number may be in a string, as `"NaN"` must.
fn parse_double(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.parse().ok())
}

/// An integer may be in a string, and may have an exponent.
fn parse_integer<T: TryFrom<i128>>(value: &Value) -> Option<T> {
    let exact = match value {
        Value::String(text) => text.parse().ok(),
        _ => value.as_number()?.as_i128(),
    };
    let convert_double =
        || Some(parse_double(value).filter(|number| number.fract() == 0.0)? as i128);
    exact.or_else(convert_double)?.try_into().ok()
}

/// The mapping allows both alphabets, with or without padding.
fn decode_base64(text: &str) -> Option<String> {
    let standard = text
        .trim_end_matches('=')
        .replace('-', "+")
        .replace('_', "/");
    Some(String::from_utf8_lossy(&STANDARD_NO_PAD.decode(standard).ok()?).into())
}
