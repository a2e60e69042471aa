//! The request body of Splunk's HTTP Event Collector.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use super::text::LinkedMessage;

/// By default, Splunk extracts fields only from this many bytes of an event (`extraction_cutoff`).
pub const MAX_EVENT_BYTES: usize = 5000;

pub fn build_body(linked: &LinkedMessage) -> Value {
    let (mut event, stored) = (linked.to_json(), linked.message.as_alert());
    event["message_key"] = linked.message.format_key().into();
    let mut source_type = event["type"].as_str().unwrap_or("alert").to_owned();
    if let Some(stored) = stored {
        event["sites"] = stored.list_sites().into();
        if stored.alert.finding {
            source_type = "finding".to_owned();
        }
    }
    truncate_evidence(&mut event);
    while measure_json(&event) > MAX_EVENT_BYTES {
        shrink_longest_value(&mut event);
    }
    json!({
        // A scheduled search covers the last minutes, and so would miss an alert of an earlier time.
        "time": UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 / 1000.0,
        "host": stored.map_or("hmesh", |stored| &stored.alert.detected_by),
        "source": "hmesh",
        "sourcetype": format!("hmesh:{source_type}"),
        "event": event,
    })
}

fn measure_json(value: &Value) -> usize {
    value.to_string().len()
}

/// Keeps the first items of `evidence` that fit in [`MAX_EVENT_BYTES`] beside the other fields of `event`.
fn truncate_evidence(event: &mut Value) {
    let Some(Value::Array(evidence)) = event.get_mut("evidence") else {
        return;
    };
    let items = std::mem::take(evidence);
    // The first item has no comma.
    let mut byte_count = measure_json(event) - 1;
    event["evidence"] = Value::from_iter(items.into_iter().take_while(|item| {
        byte_count += measure_json(item) + 1;
        byte_count <= MAX_EVENT_BYTES
    }));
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
