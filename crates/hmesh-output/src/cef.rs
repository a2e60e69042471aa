//! ArcSight's Common Event Format, version 0.

use std::net::IpAddr;

use hmesh_alerts::{Message, Report, StoredAlert, get_level_rank};

use super::text::{LinkedMessage, describe_update, format_title, replace_control};

/// CEF severities, indexed by level rank.
const SEVERITIES: [u8; 5] = [1, 3, 5, 8, 10];
/// Without this `type`, `cnt` would mean that the alert itself was repeated.
const CORRELATION_EVENT_TYPE: &str = "2";
/// The limits count encoded bytes, and keep a message below the 8,096 bytes after which rsyslog
/// takes the remainder for a new message.
const MAX_HEADER_BYTES: usize = 512;
const MAX_VALUE_BYTES: usize = 1023;
/// CEF's limit for `destinationDnsDomain`.
const MAX_DOMAIN_BYTES: usize = 255;
const MAX_EXTERNAL_ID_BYTES: usize = 40;

/// Returns one line without control characters.
pub fn format_cef(LinkedMessage { message, url }: &LinkedMessage) -> String {
    let (class, title, fields) = match message {
        Message::Alert(stored) => (
            stored.alert.rule.clone(),
            format_title(stored),
            list_alert_fields(stored),
        ),
        Message::Report(report) => (
            format_value(&serde_json::json!(report.r#type)),
            report.title.clone(),
            list_report_fields(report),
        ),
    };
    let link = [("cs6Label", "url".to_owned()), ("cs6", url.to_string())];
    let extension = (link.iter().chain(&fields)).map(|(key, value)| format_extension(key, value));
    format!(
        "CEF:0|hmesh|hmesh|{}|{}|{}|{}|{}",
        env!("CARGO_PKG_VERSION"),
        escape_header(&class),
        escape_header(&title),
        SEVERITIES[get_level_rank(message.get_level()).unwrap_or(0)],
        Vec::from_iter(extension).join(" ")
    )
}

fn format_value(value: &serde_json::Value) -> String {
    value
        .as_str()
        .map_or_else(|| value.to_string(), str::to_owned)
}

fn list_report_fields(report: &Report) -> Vec<(&'static str, String)> {
    vec![
        ("externalId", report.id.clone()),
        ("rt", report.time.0.to_string()),
        ("msg", serde_json::json!(report.details).to_string()),
    ]
}

fn list_alert_fields(stored: &StoredAlert) -> Vec<(&'static str, String)> {
    let alert = &stored.alert;
    let message_key = stored.format_message_key();
    let mut fields = vec![
        ("externalId", shorten_key(&alert.id, &message_key)),
        ("rt", alert.event_time.0.to_string()),
        ("start", alert.window.start.0.to_string()),
        ("end", alert.window.end.0.to_string()),
        ("type", CORRELATION_EVENT_TYPE.to_owned()),
        ("cnt", alert.evidence_count.to_string()),
        ("dvchost", alert.detected_by.clone()),
    ];
    fields.extend(describe_update(stored).map(|(action, _)| ("act", action.to_owned())));
    fields.extend((stored.reopened.iter()).map(|reopening| ("reason", reopening.reason.clone())));
    for (field, value) in &alert.entity {
        let Some(key) = find_standard_key(field, value) else {
            continue;
        };
        match key {
            "c6a2" => fields.push(("c6a2Label", field.clone())),
            "c6a3" => fields.push(("c6a3Label", field.clone())),
            _ => {}
        }
        fields.push((key, value.clone()));
    }
    let entity: Vec<_> = alert
        .entity
        .iter()
        .map(|(field, value)| format!("{field}:{value}"))
        .collect();
    for (label_key, label, key, value) in [
        ("cfp1Label", "score", "cfp1", alert.score.to_string()),
        (
            "cfp2Label",
            "threshold",
            "cfp2",
            alert.threshold.to_string(),
        ),
        ("cs1Label", "entity", "cs1", entity.join(",")),
        ("cs2Label", "sources", "cs2", alert.sources.join(",")),
        ("cs3Label", "sites", "cs3", stored.list_sites().join(",")),
        ("cs4Label", "verified", "cs4", alert.verified.to_string()),
    ] {
        fields.extend([(label_key, label.to_owned()), (key, value)]);
    }
    if message_key != alert.id {
        fields.extend([("cs5Label", "key".to_owned()), ("cs5", message_key)]);
    }
    fields
}

/// Returns `message_key` if it fits in `externalId`, and otherwise `id` with a hash of that key.
fn shorten_key(id: &str, message_key: &str) -> String {
    if message_key.len() <= MAX_EXTERNAL_ID_BYTES {
        return message_key.to_owned();
    }
    let hash = xxhash_rust::xxh3::xxh3_64(message_key.as_bytes());
    format!("{id:.32}-{:07x}", hash >> 36)
}

fn find_standard_key(field: &str, value: &str) -> Option<&'static str> {
    Some(match (field, value.parse()) {
        ("source.ip", Ok(IpAddr::V4(_))) => "src",
        ("source.ip", Ok(IpAddr::V6(_))) => "c6a2",
        ("destination.ip", Ok(IpAddr::V4(_))) => "dst",
        ("destination.ip", Ok(IpAddr::V6(_))) => "c6a3",
        ("user.name", _) => "suser",
        ("host.name", _) => "dhost",
        ("dns.question.name", _) => "destinationDnsDomain",
        _ => return None,
    })
}

fn escape_header(text: &str) -> String {
    escape_text(text, &[('\\', '\\'), ('|', '|')], MAX_HEADER_BYTES)
}

fn format_extension(key: &str, value: &str) -> String {
    let max_bytes = match key {
        "destinationDnsDomain" => MAX_DOMAIN_BYTES,
        _ => MAX_VALUE_BYTES,
    };
    let escapes = [('\\', '\\'), ('=', '='), ('\n', 'n'), ('\r', 'r')];
    format!("{key}={}", escape_text(value, &escapes, max_bytes))
}

/// Encodes the longest prefix of `text` that fits in `max_bytes`. Each of `escapes` is a character
/// and what follows the backslash in its place.
fn escape_text(text: &str, escapes: &[(char, char)], max_bytes: usize) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        let previous_length = escaped.len();
        match escapes.iter().find(|escape| escape.0 == character) {
            Some(&(_, replacement)) => escaped.extend(['\\', replacement]),
            None => escaped.push(replace_control(character)),
        }
        if escaped.len() > max_bytes {
            escaped.truncate(previous_length);
            break;
        }
    }
    escaped
}
