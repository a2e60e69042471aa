//! The request body of Splunk's HTTP Event Collector.

use std::time::UNIX_EPOCH;

use hmesh_alerts::StoredAlert;
use serde_json::{Value, json};

/// By default, Splunk extracts fields only from this many bytes of an event (`extraction_cutoff`).
pub const MAX_EVENT_BYTES: usize = 5000;

pub fn build_body(stored: &StoredAlert) -> Value {
    let mut event = json!(stored);
    event["message_key"] = stored.format_message_key().into();
    event["sites"] = stored.list_sites().into();
    while measure_json(&event) > MAX_EVENT_BYTES {
        match event["evidence"].as_array_mut() {
            Some(evidence) if !evidence.is_empty() => _ = evidence.pop(),
            _ => shrink_longest_value(&mut event),
        }
    }
    json!({
        // A scheduled search covers the last minutes, and so would miss an alert of an earlier time.
        "time": UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 / 1000.0,
        "host": stored.alert.detected_by,
        "source": "hmesh",
        "sourcetype": "hmesh:alert",
        "event": event,
    })
}

fn measure_json(value: &Value) -> usize {
    value.to_string().len()
}

/// Makes the JSON of `value` shorter, unless it is no string, array or object.
fn shrink_longest_value(value: &mut Value) {
    /// A string of this length is not cut further.
    const MIN_STRING_BYTES: usize = 100;
    match value {
        Value::String(text) => {
            text.truncate(text.floor_char_boundary(text.len() * 3 / 4));
            text.push('…');
        }
        Value::Array(elements) => elements.truncate(elements.len() * 3 / 4),
        Value::Object(fields) => {
            let longest = fields.values_mut().max_by_key(|value| measure_json(value));
            match longest.filter(|value| measure_json(value) > MIN_STRING_BYTES) {
                Some(value) => shrink_longest_value(value),
                None => {
                    let longest_name = fields.keys().max_by_key(|name| name.len()).cloned();
                    fields.remove(&longest_name.unwrap_or_default());
                }
            }
        }
        _ => {}
    }
}
