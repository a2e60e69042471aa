//! Turns a parser's values into fields, by the conventions that the compiled formats follow.

use bumpalo::collections::Vec as ArenaVec;

use super::Scope;
use crate::fingerprint::Content;
use crate::formats::{web, windows};
use crate::former_identity::FormerDating;
use crate::is_derived_field;
use crate::record::{DESTINATION, FirewallAction, Record, SOURCE};

/// A class of events that the built-in rules know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// The one line that counts for an accepted login.
    LoginSuccess,
    /// The one line that counts for a rejected login.
    LoginFailure,
    /// A further line about a login.
    LoginDetail,
    /// A firewall has passed a connection.
    FirewallAllow,
    /// A firewall has blocked a connection.
    FirewallDeny,
    /// A firewall's line without a verdict.
    FirewallLog,
    /// A line of an access log.
    HttpRequest,
    /// A client's DNS query.
    DnsQuery,
    /// An alert of an intrusion detection system.
    IdsAlert,
    /// A Windows event with `winlog.*` fields, from which the others follow.
    Windows,
}

impl EventKind {
    /// Every kind, with its name in a parser's file.
    pub const NAMES: [(&str, Self); 10] = [
        ("login_success", Self::LoginSuccess),
        ("login_failure", Self::LoginFailure),
        ("login_detail", Self::LoginDetail),
        ("firewall_allow", Self::FirewallAllow),
        ("firewall_deny", Self::FirewallDeny),
        ("firewall_log", Self::FirewallLog),
        ("http_request", Self::HttpRequest),
        ("dns_query", Self::DnsQuery),
        ("ids_alert", Self::IdsAlert),
        ("windows", Self::Windows),
    ];
}

/// Returns whether a value of this `name` becomes a field of the event.
pub fn is_field_name(name: &str) -> bool {
    name.contains('.') || name == "@timestamp"
}

/// Fails if the field `name` can never have the constant `value`.
pub fn check_constant(name: &str, value: &str) -> Result<(), String> {
    let expected = match name {
        "event.outcome" if !matches!(value, "success" | "failure" | "unknown") => {
            "success, failure or unknown"
        }
        "event.count" if !value.parse::<u32>().is_ok_and(|count| count > 0) => "a positive integer",
        _ => return Ok(()),
    };
    Err(format!("`{name}` must be {expected}, not `{value}`"))
}

/// Returns whether the attempt succeeded, if `kind` or `bindings` say so.
pub(super) fn find_outcome(kind: Option<EventKind>, bindings: &[(&str, &str)]) -> Option<bool> {
    match kind {
        Some(EventKind::LoginSuccess | EventKind::FirewallAllow) => Some(true),
        Some(EventKind::LoginFailure | EventKind::FirewallDeny) => Some(false),
        _ => (bindings.iter().rfind(|(name, _)| *name == "event.outcome"))
            .map(|(_, value)| *value == "success"),
    }
}

/// The fields that a parser has bound, each once.
struct Outputs<'a>(ArenaVec<'a, (&'a str, &'a str)>);

impl<'a> Outputs<'a> {
    /// Removes the field `name`, and returns its value or an empty string.
    fn take_value(&mut self, name: &str) -> &'a str {
        let index = self.0.iter().position(|(other, _)| *other == name);
        index.map_or("", |index| self.0.remove(index).1)
    }
}

/// Adds the decoded pairs and the fields of `scope` to `record`, in place of those with the same names.
pub(super) fn add_fields<'a>(
    parser_name: &'a str,
    mut kind: Option<EventKind>,
    pam_services: impl Iterator<Item = &'a String>,
    scope: &Scope<'a>,
    record: &mut Record<'a>,
) {
    record.freeze_document();
    let mut outputs = Outputs(ArenaVec::with_capacity_in(16, record.arena));
    for &(name, value) in scope
        .bindings
        .iter()
        .filter(|(name, _)| is_field_name(name))
    {
        outputs.take_value(name);
        outputs.0.push((name, value.trim_ascii()));
    }
    // A bound field also hides the sender's if it has no value.
    (record.fields).retain(|field| outputs.0.iter().all(|(name, _)| *name != field.name));
    let old_count = record.fields.len();
    for &(key, value) in &scope.decoded {
        // A client's text must not add an ECS field.
        if !is_field_name(key) && !matches!(key, "" | "message") {
            record.add_text(key, value);
        }
    }
    add_time(&mut outputs, scope, record);
    let [
        transport,
        source,
        source_port,
        destination,
        destination_port,
    ] = [
        "network.transport",
        SOURCE.ip,
        SOURCE.port,
        DESTINATION.ip,
        DESTINATION.port,
    ]
    .map(|name| outputs.take_value(name));
    record.add_connection(
        transport,
        (choose_source(source), source_port),
        (destination, destination_port),
    );
    record.add_user(outputs.take_value("user.name"));
    let single_count = record.repeat_count;
    record.multiply_repeat_count(outputs.take_value("event.count"));
    if !compare_with_pam(kind, pam_services, record) {
        (kind, record.repeat_count) = (Some(EventKind::LoginDetail), single_count);
    }
    if let Some(kind) = kind {
        add_classification(kind, &mut outputs, record);
    }
    let classified_count = record.fields.len();
    for (name, value) in outputs.0 {
        add_value(name, value, record);
    }
    record.remove_overridden_fields(classified_count);
    (record.is_ecs, record.unrecognised_program) = (false, None);
    if kind == Some(EventKind::Windows) {
        // The record id of another layout would change the identity.
        let content = record.content;
        windows::map_record(record);
        record.content = content;
    }
    if record.get("event.dataset").is_empty() {
        record.add_text("event.dataset", parser_name);
    }
    record.remove_overridden_fields(old_count.min(record.fields.len()));
}

/// Applies `@timestamp` in the zone `event.timezone`, and the `@id` of a line that has such a time.
fn add_time<'a>(outputs: &mut Outputs<'a>, scope: &Scope<'a>, record: &mut Record<'a>) {
    let find_value = |name| {
        let binding = scope.bindings.iter().rfind(|(other, _)| *other == name);
        binding.map_or("", |(_, value)| *value)
    };
    let header_time_ms = record.time_ms;
    let is_dated = record.set_time_in_zone(
        outputs.take_value("@timestamp"),
        find_value("event.timezone"),
    );
    record.is_dated_by_parser = Some(is_dated);
    record.set_former_time(header_time_ms.filter(|_| is_dated));
    if is_dated && !find_value("@id").is_empty() {
        let identity = Content::from_field("event.id", find_value("@id"), record.arena);
        let content = record.content.replace(identity);
        // The mark is the identity under the same parser without `@id`.
        record.former_dating = (record.time_ms).map(|time_ms| FormerDating { time_ms, content });
    }
}

/// Returns `source`, or its client if it is a list of forwarded addresses. Such a list lacks the final
/// proxy, so its last address also stands in for the peer.
fn choose_source(source: &str) -> &str {
    match source.rsplit_once(',') {
        Some((_, last_address)) => web::choose_client(source, last_address),
        None => source,
    }
}

/// Removes the failures that PAM has counted for one of `services` from the count of `record`. Returns
/// false if none are left.
fn compare_with_pam<'a>(
    kind: Option<EventKind>,
    services: impl Iterator<Item = &'a String>,
    record: &mut Record<'a>,
) -> bool {
    let logins = &record.history.shared.service_logins;
    for service in services {
        if kind == Some(EventKind::LoginSuccess) {
            logins.add_success(service, record);
        } else if kind == Some(EventKind::LoginFailure) {
            record.repeat_count -= logins.add_failure(service, record.repeat_count, record);
            if record.get("user.name").is_empty()
                && let Some([_, user]) =
                    logins.find_deferred_failure(service, record.get(SOURCE.ip), record)
            {
                record.add_user(user);
            }
        }
    }
    record.repeat_count > 0 || kind != Some(EventKind::LoginFailure)
}

fn add_classification<'a>(kind: EventKind, outputs: &mut Outputs<'a>, record: &mut Record<'a>) {
    match kind {
        EventKind::LoginSuccess => record.add_authentication("login", true),
        EventKind::LoginFailure => record.add_authentication("login", false),
        EventKind::LoginDetail => record.add_text("event.action", "login_detail"),
        EventKind::FirewallAllow => record.add_firewall_action(FirewallAction::Allow),
        EventKind::FirewallDeny => record.add_firewall_action(FirewallAction::Deny),
        EventKind::FirewallLog => record.add_firewall_action(FirewallAction::Log),
        EventKind::HttpRequest => {
            let names = [
                "http.request.method",
                "url.original",
                "http.response.status_code",
            ];
            let [method, url, status] = names.map(|name| outputs.take_value(name));
            record.add_http_request(method, url, status);
        }
        EventKind::DnsQuery => {
            let names = ["dns.question.name", "dns.question.type"];
            let [name, record_type] = names.map(|name| outputs.take_value(name));
            record.add_dns_question(true, name, record_type);
        }
        EventKind::IdsAlert => record.add_text("event.category", "intrusion_detection"),
        EventKind::Windows => {}
    }
}

fn add_value<'a>(name: &'a str, value: &'a str, record: &mut Record<'a>) {
    match name.rsplit('.').next().unwrap_or(name) {
        _ if is_derived_field(name) => {}
        "outcome" if check_constant(name, value).is_err() => {}
        "port" | "bytes" | "status_code" | "pid" => record.add_number(name, value),
        "tcp_flags" => (record.to_lowercase(value).split([',', ' ']))
            .for_each(|flag| record.add_text(name, flag)),
        _ => record.add_text(name, value),
    }
}
