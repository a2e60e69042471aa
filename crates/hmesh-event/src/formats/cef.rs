//! ArcSight's Common Event Format.

use bumpalo::collections::String as ArenaString;

use crate::record::{FirewallAction, Record};
use crate::syslog::Header;
use crate::text::{skip_prefix, split_last, strip_any_prefix};

const HEADER_FIELDS: [&str; 6] = [
    "observer.vendor",
    "observer.product",
    "observer.version",
    "event.code",
    "cef.name",
    "cef.severity",
];

/// Parses `CEF:0|VENDOR|PRODUCT|VERSION|CLASS|NAME|SEVERITY|EXTENSION`. A relay may have taken `CEF:`
/// for the syslog tag and removed it.
#[inline]
pub(super) fn parse_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    (header.program.is_empty() || header.message.starts_with("CEF:")).then_some(())?;
    let mut text = strip_any_prefix(
        skip_prefix(header.message, "CEF:").trim_ascii_start(),
        &["0|", "1|"],
    )?;
    let mut values = [""; HEADER_FIELDS.len()];
    for value in &mut values {
        let index = find_unescaped(text, b'|').next()?;
        (*value, text) = (&text[..index], &text[index + 1..]);
    }
    for (name, value) in HEADER_FIELDS.into_iter().zip(values) {
        add_unescaped(name, value, record);
    }
    add_extension(text, record);
    let zone = record.get_any(&["dtz", "tz", "FTNTFGTtz", "ad.tz"]);
    record.set_time_in_zone(record.get_any(&["rt", "UNIFIutcTime"]), zone);
    // `start` and `end` describe an activity, so they stand in only for a missing time.
    if record.time_ms.is_none() {
        record.set_time_in_zone(record.get_any(&["start", "end"]), zone);
    }
    // Release 0.1 did not read these fields.
    let former_time_ms = record.time_ms;
    if record.set_time(record.get_any(&["eventtime", "FTNTFGTeventtime", "ad.eventtime"])) {
        record.set_former_time(former_time_ms);
    }
    header.override_host(record.get_any(&["dvchost", "dvc"]));
    classify_record(values[0], record);
    Some(())
}

/// Adds the repeat count and the ECS fields of a record from `vendor`.
fn classify_record(vendor: &str, record: &mut Record<'_>) {
    // A correlation event, such as a console's alert, restates other events, which `cnt` counts.
    let is_correlation = record.get("type") == "2";
    if !is_correlation {
        record.multiply_repeat_count(record.get("cnt"));
    }
    // A console's alert that returns through the log pipeline must be no evidence of its entity.
    if vendor != "hmesh" {
        map_fields(record, is_correlation);
    }
    record.add_text("event.dataset", "cef");
}

/// The keys that classify a record, and the names that Filebeat and Logstash give them.
const DECODED_KEYS: [(&str, &[&str]); 11] = [
    ("act", &["cef.extensions.deviceAction", "event.action"]),
    ("outcome", &["cef.extensions.eventOutcome", "event.outcome"]),
    ("src", &["cef.extensions.sourceAddress", "source.ip"]),
    ("spt", &["cef.extensions.sourcePort", "source.port"]),
    (
        "dst",
        &["cef.extensions.destinationAddress", "destination.ip"],
    ),
    (
        "dpt",
        &["cef.extensions.destinationPort", "destination.port"],
    ),
    (
        "proto",
        &["cef.extensions.transportProtocol", "network.transport"],
    ),
    (
        "suser",
        &["cef.extensions.sourceUserName", "source.user.name"],
    ),
    (
        "duser",
        &[
            "cef.extensions.destinationUserName",
            "destination.user.name",
        ],
    ),
    (
        "cnt",
        &["cef.extensions.baseEventCount", "cef.base_event_count"],
    ),
    ("type", &["cef.extensions.type", "cef.type"]),
];

/// Classifies a record that a shipper has decoded without keeping its line.
pub(super) fn map_decoded_record(record: &mut Record<'_>) {
    record.freeze_document();
    let mut inner = record.create_nested();
    for (key, names) in DECODED_KEYS {
        inner.add_text(key, record.get_any(names));
    }
    inner.add_text("cef.name", record.get("cef.name"));
    classify_record(
        record.get_any(&["cef.device.vendor", "observer.vendor"]),
        &mut inner,
    );
    inner.content = record.content;
    record.merge_nested(inner);
}

/// Returns the indexes of `delimiter` that follow an even number of backslashes.
fn find_unescaped(text: &str, delimiter: u8) -> impl Iterator<Item = usize> {
    memchr::memchr_iter(delimiter, text.as_bytes()).filter(|index| {
        text[..*index]
            .bytes()
            .rev()
            .take_while(|byte| *byte == b'\\')
            .count()
            % 2
            == 0
    })
}

/// Adds the `key=value` pairs. A value extends to the space before the next key.
fn add_extension<'a>(text: &'a str, record: &mut Record<'a>) {
    let mut separators = find_unescaped(text, b'=');
    let Some(index) = separators.next() else {
        return;
    };
    let (mut key, mut value_start, mut segment_start) =
        (text[..index].trim_ascii(), index + 1, index + 1);
    for index in separators {
        let segment = &text[std::mem::replace(&mut segment_start, index + 1)..index];
        if let Some((_, next_key)) = split_last(segment, " ").filter(|(_, key)| !key.is_empty()) {
            add_unescaped(key, &text[value_start..index - next_key.len()], record);
            (key, value_start) = (next_key, index + 1);
        }
    }
    add_unescaped(key, &text[value_start..], record);
}

fn add_unescaped<'a>(name: &'a str, value: &'a str, record: &mut Record<'a>) {
    let mut value = value.trim_ascii();
    if value.contains('\\') {
        let mut decoded = ArenaString::with_capacity_in(value.len(), record.arena);
        let mut characters = value.chars().peekable();
        while let Some(character) = characters.next() {
            decoded.push(
                match characters.next_if(|next| character == '\\' && "\\|=%#nr".contains(*next)) {
                    Some('n') => '\n',
                    Some('r') => '\r',
                    escaped => escaped.unwrap_or(character),
                },
            );
        }
        value = decoded.into_bump_str();
    }
    record.add_native_text(name, value);
}

/// Returns the key that holds the address of `endpoint`. Version 0 limits `src` and `dst` to IPv4,
/// so devices put an IPv6 address in a custom field, whose label names the endpoint.
fn choose_address_key(
    record: &Record<'_>,
    endpoint: &str,
    [key, ipv6_key, label_key]: [&'static str; 3],
) -> &'static str {
    if record.get(key).is_empty()
        && record
            .to_lowercase(record.get(label_key))
            .starts_with(endpoint)
    {
        ipv6_key
    } else {
        key
    }
}

/// CEF has no standard categories, so these come from the wording of the name, action and outcome.
fn map_fields(record: &mut Record<'_>, is_correlation: bool) {
    let source_key = choose_address_key(record, "source", ["src", "c6a2", "c6a2Label"]);
    let destination_key = choose_address_key(record, "destination", ["dst", "c6a3", "c6a3Label"]);
    record.copy_connection(["proto", source_key, "spt", destination_key, "dpt"]);
    record.copy_fields(&[
        ("request", "url.original"),
        ("requestMethod", "http.request.method"),
        ("requestClientApplication", "user_agent.original"),
    ]);
    let [name, action, outcome] = [
        &["cef.name"][..],
        &["act"],
        &["outcome", "status", "FTNTFGTstatus", "ad.status"],
    ]
    .map(|names| record.to_lowercase(record.get_any(names)));
    let contains_any =
        |text: &str, keywords: &[&str]| keywords.iter().any(|keyword| text.contains(keyword));
    let is_login = contains_any(
        name,
        &["login", "logon", "log on", "logged on", "authentication"],
    ) || matches!(action, "login" | "ssl-login-fail");
    record.add_user(record.get_any(if is_login {
        &["duser", "suser"]
    } else {
        &["suser", "duser"]
    }));
    if is_correlation {
        return;
    }
    if is_login {
        let result = if outcome.is_empty() { name } else { outcome };
        if contains_any(result, &["fail", "denied", "reject", "unsuccessful"])
            || action == "ssl-login-fail"
        {
            super::fortigate::add_login_failure(record);
        } else if contains_any(result, &["success", "succeeded"]) {
            record.add_authentication("login", true);
        }
    } else if !record.get("dpt").is_empty() {
        if contains_any(action, &["block", "deny", "denied", "drop", "reject"]) {
            record.add_firewall_action(FirewallAction::Deny);
        } else if contains_any(action, &["allow", "accept", "permit"]) {
            record.add_firewall_action(FirewallAction::Allow);
        }
    }
}
