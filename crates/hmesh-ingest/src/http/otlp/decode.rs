//! Converts each OTLP log record to the JSON envelope that other shippers send, so one parser serves all.
//!
//! Records are decoded one at a time: a decoded request can take 90 times its encoded size.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use hmesh_event::{
    BODY_FIELD, JSON_BODY_FIELD, MAX_LINE_BYTES, OBSERVED_TIME_FIELD, USER_ATTRIBUTE_FIELD,
};
use prost::encoding::{DecodeContext, decode_key, skip_field};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer as _, Serializer as _};
use serde_json::value::RawValue;
use serde_json::{Deserializer, Map, Value};

use super::messages::{LogRecord, decode_log_record, decode_resource};

#[derive(Clone, Copy, Debug)]
pub enum Encoding {
    Protobuf,
    Json,
}

/// One log record.
#[derive(Debug, PartialEq)]
pub enum Item {
    Line(String),
    /// A record over [`MAX_LINE_BYTES`] was skipped.
    TooLong,
    /// A record was skipped because of this error.
    Invalid(String),
}

/// A field's number in Protocol Buffers and its name in JSON.
type Field = (u32, &'static str);

const RESOURCE_LOGS: Field = (1, "resourceLogs");
const RESOURCE: Field = (1, "resource");
const SCOPE_LOGS: Field = (2, "scopeLogs");
const LOG_RECORDS: Field = (2, "logRecords");

/// Each record repeats its resource's attributes. This is the most that those may total in one
/// request, as JSON: 64 KiB for each of the 8,192 records of a Collector's default batch.
pub const MAX_REPEATED_BYTES: usize = 512 << 20;
/// A resource counts as at least this much for each value, which takes as long to convert and parse.
const MIN_VALUE_BYTES: usize = 64;
const USUAL_LINE_BYTES: usize = 512;
/// The shortest record with its framing, in either encoding.
const MIN_RECORD_BYTES: usize = 2;

/// Decodes an `ExportLogsServiceRequest`.
pub struct RequestDecoder {
    encoding: Encoding,
    resource_logs: FieldReader,
    scope_logs: FieldReader,
    log_records: FieldReader,
    resource_attributes: Map<String, Value>,
    /// What each record of the present resource deducts from `remaining_bytes`.
    resource_bytes: usize,
    /// The unused part of [`MAX_REPEATED_BYTES`].
    remaining_bytes: usize,
    /// Why the records of the present resource are skipped, if they are.
    resource_error: Option<String>,
}

impl RequestDecoder {
    pub fn new(encoding: Encoding, mut body: Bytes) -> Result<Self> {
        if let Encoding::Json = encoding
            && let Cow::Owned(text) = String::from_utf8_lossy(&body)
        {
            body = text.into();
        }
        Ok(Self {
            encoding,
            resource_logs: FieldReader::new(encoding, body, RESOURCE_LOGS)?,
            scope_logs: FieldReader::Json(Bytes::new()),
            log_records: FieldReader::Json(Bytes::new()),
            resource_attributes: Map::new(),
            resource_bytes: 0,
            remaining_bytes: MAX_REPEATED_BYTES,
            resource_error: None,
        })
    }

    /// Returns `None` after the last record.
    pub fn decode_record(&mut self) -> Result<Option<Item>> {
        loop {
            if let Some(record) = self.log_records.read_message()? {
                if record.len() > MAX_LINE_BYTES {
                    return Ok(Some(Item::TooLong));
                }
                if let Some(error) = &self.resource_error {
                    return Ok(Some(Item::Invalid(error.clone())));
                }
                self.remaining_bytes = self.remaining_bytes.saturating_sub(self.resource_bytes);
                return Ok(Some(match decode_log_record(self.encoding, record) {
                    Ok(record) => Item::Line(convert_record(&self.resource_attributes, record)),
                    Err(error) => Item::Invalid(format!("invalid log record: {error}")),
                }));
            } else if let Some(logs) = self.scope_logs.read_message()? {
                self.log_records = FieldReader::new(self.encoding, logs, LOG_RECORDS)?;
            } else if let Some(logs) = self.resource_logs.read_message()? {
                self.resource_error = match self.read_resource(logs.clone()) {
                    Ok(()) => self.check_repeated_bytes(logs.clone())?,
                    Err(error) => Some(format!("invalid resource: {error}")),
                };
                self.scope_logs = FieldReader::new(self.encoding, logs, SCOPE_LOGS)?;
            } else {
                return Ok(None);
            }
        }
    }

    fn read_resource(&mut self, resource_logs: Bytes) -> Result<()> {
        let mut reader = FieldReader::new(self.encoding, resource_logs, RESOURCE)?;
        self.resource_attributes.clear();
        if let Some(resource) = reader.read_message()? {
            let length = resource.len();
            ensure!(
                length <= MAX_LINE_BYTES,
                "a resource has {length} bytes, the limit is {MAX_LINE_BYTES}"
            );
            self.resource_attributes = decode_resource(self.encoding, resource)?;
        }
        let value_count: usize = self.resource_attributes.values().map(count_values).sum();
        let json_length = serde_json::to_vec(&self.resource_attributes)?.len();
        self.resource_bytes = json_length.max(value_count * MIN_VALUE_BYTES);
        Ok(())
    }

    /// Returns an error message if the records of `resource_logs` would exceed [`MAX_REPEATED_BYTES`].
    fn check_repeated_bytes(&self, resource_logs: Bytes) -> Result<Option<String>> {
        let (resource_bytes, mut record_count) = (self.resource_bytes, 0);
        let max_record_count = self.remaining_bytes / resource_bytes;
        if resource_logs.len() / MIN_RECORD_BYTES <= max_record_count {
            return Ok(None);
        }
        let mut scope_logs = FieldReader::new(self.encoding, resource_logs, SCOPE_LOGS)?;
        while let Some(logs) = scope_logs.read_message()? {
            let mut log_records = FieldReader::new(self.encoding, logs, LOG_RECORDS)?;
            while log_records.read_message()?.is_some() {
                record_count += 1;
            }
        }
        Ok((record_count > max_record_count).then(|| {
            format!(
                "{record_count} records each repeat a resource that counts as {resource_bytes} bytes, the limit is {} MiB a request; send smaller batches",
                MAX_REPEATED_BYTES >> 20
            )
        }))
    }
}

/// Returns the number of values in `value`, including itself.
fn count_values(value: &Value) -> usize {
    1 + match value {
        Value::Array(elements) => elements.iter().map(count_values).sum(),
        Value::Object(fields) => fields.values().map(count_values).sum(),
        _ => 0,
    }
}

/// Returns the messages in one field of a message, still encoded.
enum FieldReader {
    /// The field's number, and the unread part of the enclosing message.
    Protobuf(u32, Bytes),
    /// The unread elements of a valid JSON array, without its brackets.
    Json(Bytes),
}

impl FieldReader {
    fn new(encoding: Encoding, message: Bytes, (number, name): Field) -> Result<Self> {
        if let Encoding::Protobuf = encoding {
            return Ok(Self::Protobuf(number, message));
        }
        let mut deserializer = Deserializer::from_slice(&message);
        let value = deserializer.deserialize_map(FieldVisitor(name))?;
        deserializer.end()?;
        let elements = match value.map_or("", RawValue::get).as_bytes() {
            [b'[', elements @ .., b']'] => elements.trim_ascii(),
            element => element,
        };
        Ok(Self::Json(message.slice_ref(elements)))
    }

    fn read_message(&mut self) -> Result<Option<Bytes>> {
        match self {
            Self::Protobuf(expected_number, rest) => {
                while !rest.is_empty() {
                    let (number, wire_type) = decode_key(rest)?;
                    let context = DecodeContext::default();
                    if number == *expected_number {
                        let mut message = Bytes::new();
                        prost::encoding::bytes::merge(wire_type, &mut message, rest, context)?;
                        return Ok(Some(message));
                    }
                    skip_field(wire_type, number, rest, context)?;
                }
                Ok(None)
            }
            Self::Json(rest) if rest.is_empty() => Ok(None),
            Self::Json(rest) => {
                let element = <&RawValue>::deserialize(&mut Deserializer::from_slice(rest))?;
                let message = rest.split_to(element.get().len());
                let unread = rest.trim_ascii_start().strip_prefix(b",");
                rest.advance(rest.len() - unread.unwrap_or_default().trim_ascii_start().len());
                Ok(Some(message))
            }
        }
    }
}

/// Finds the field of a JSON object that has this name, unless it is null.
struct FieldVisitor(&'static str);

impl<'de> Visitor<'de> for FieldVisitor {
    type Value = Option<&'de RawValue>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "an object with the field `{}`", self.0)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            if name == self.0 {
                found = value;
            }
        }
        Ok(found)
    }
}

pub fn convert_record(resource: &Map<String, Value>, record: LogRecord) -> String {
    let body = record.body;
    // A whole ECS document stays apart from the attributes, and so has the same identity on every input.
    let is_document = |value: &Value| value.get("@timestamp").is_some();
    let is_text = body.is_string();
    let (flag, serialized_body) = (
        Value::Bool(true),
        is_document(&body).then(|| Value::from(body.to_string())),
    );
    // The parser tries the observed time last, so any time in the body precedes it.
    let time = [
        ("@timestamp", record.time_unix_nano),
        (OBSERVED_TIME_FIELD, record.observed_time_unix_nano),
    ]
    .into_iter()
    .find_map(|(name, time_ns)| (time_ns > 0).then(|| (name, Value::from(time_ns))));
    // A later field replaces an earlier one of its name.
    let mut fields = Vec::with_capacity(resource.len() + record.attributes.len() + 4);
    fields.extend(list_members(resource));
    fields.extend(time.as_ref().map(|(name, time_ns)| (*name, time_ns)));
    fields.extend(list_members(&record.attributes));
    if is_text && fields.iter().any(|(name, _)| *name == "user.name") {
        fields.push((USER_ATTRIBUTE_FIELD, &flag));
    }
    match (&body, &serialized_body) {
        (Value::String(text), _)
            if text.starts_with('{') && text.parse().is_ok_and(|value| is_document(&value)) =>
        {
            fields.push((BODY_FIELD, &body))
        }
        // A container runtime's prefix may precede the JSON.
        (Value::String(text), _)
            if text.starts_with('{') || text.trim_ascii_end().ends_with('}') =>
        {
            fields.extend([("message", &body), (JSON_BODY_FIELD, &flag)])
        }
        (_, Some(document)) => fields.push((BODY_FIELD, document)),
        (Value::Object(members), _) => {
            fields.extend(list_members(members).filter(|(_, value)| !value.is_null()))
        }
        (Value::Null, _) => {}
        _ => fields.push(("message", &body)),
    }
    fields.reverse();
    fields.sort_by_key(|(name, _)| *name);
    fields.dedup_by_key(|(name, _)| *name);
    let mut line = Vec::with_capacity(USUAL_LINE_BYTES);
    (serde_json::Serializer::new(&mut line).collect_map(fields))
        .expect("a Vec accepts every write");
    String::from_utf8(line).expect("JSON is UTF-8")
}

fn list_members(object: &Map<String, Value>) -> impl Iterator<Item = (&str, &Value)> {
    object.iter().map(|(name, value)| (name.as_str(), value))
}
