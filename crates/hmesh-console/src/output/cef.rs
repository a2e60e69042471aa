//! ArcSight's Common Event Format, version 0.

use std::net::IpAddr;

use hmesh_alerts::{StoredAlert, get_level_rank};

/// CEF severities, indexed by level rank.
const SEVERITIES: [u8; 5] = [1, 3, 5, 8, 10];
const MAX_HEADER_CHARACTERS: usize = 512;
const MAX_VALUE_CHARACTERS: usize = 1023;

/// Returns one line without control characters.
pub fn format_cef(stored: &StoredAlert) -> String {
    let alert = &stored.alert;
    let mut fields = vec![
        ("externalId", alert.id.clone()),
        ("rt", alert.event_time.0.to_string()),
        ("start", alert.window.start.0.to_string()),
        ("end", alert.window.end.0.to_string()),
        ("cnt", alert.evidence_count.to_string()),
        ("dvchost", alert.detected_by.clone()),
    ];
    for (field, value) in &alert.entity {
        fields.extend(find_standard_key(field, value).map(|key| (key, value.clone())));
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
    let extension: Vec<_> = fields
        .iter()
        .map(|(key, value)| format!("{key}={}", escape_value(value)))
        .collect();
    format!(
        "CEF:0|hmesh|hmesh|{}|{}|{}|{}|{}",
        env!("CARGO_PKG_VERSION"),
        escape_header(&alert.rule),
        escape_header(&alert.title),
        SEVERITIES[get_level_rank(&alert.level).unwrap_or(0)],
        extension.join(" ")
    )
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
    let mut escaped = String::new();
    for character in text.chars().take(MAX_HEADER_CHARACTERS) {
        match character {
            '\\' | '|' => escaped.extend(['\\', character]),
            _ => escaped.push(replace_control(character)),
        }
    }
    escaped
}

fn escape_value(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars().take(MAX_VALUE_CHARACTERS) {
        match character {
            '\\' | '=' => escaped.extend(['\\', character]),
            '\n' => escaped.push_str("\\n"),
            '\r' => escaped.push_str("\\r"),
            _ => escaped.push(replace_control(character)),
        }
    }
    escaped
}

/// CEF has no escape for these characters, and some receivers split messages at them.
fn replace_control(character: char) -> char {
    if character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') {
        char::REPLACEMENT_CHARACTER
    } else {
        character
    }
}
