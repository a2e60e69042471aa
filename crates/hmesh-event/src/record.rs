//! An event under construction, and the ECS conventions that all formats share.

use bumpalo::{
    Bump,
    collections::{String as ArenaString, Vec as ArenaVec},
};

use crate::{
    Field, MAX_REPEAT_COUNT, ValueKind,
    entity::is_placeholder,
    json::LayoutCache,
    parse_ip_address,
    text::{split_digits, split_first, split_last, take_before},
    time::TimeParser,
};

/// The field names of one end of a connection.
pub(crate) struct Endpoint {
    pub ip: &'static str,
    pub port: &'static str,
    pub domain: &'static str,
}

pub(crate) const SOURCE: &Endpoint = &Endpoint {
    ip: "source.ip",
    port: "source.port",
    domain: "source.domain",
};
pub(crate) const DESTINATION: &Endpoint = &Endpoint {
    ip: "destination.ip",
    port: "destination.port",
    domain: "destination.domain",
};

/// What a firewall did with a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FirewallAction {
    Allow,
    Deny,
    /// The line does not say, or it restates a connection that another line reports.
    Log,
}

pub(crate) struct Record<'a> {
    pub arena: &'a Bump,
    pub fields: ArenaVec<'a, Field<'a>>,
    pub time_ms: Option<i64>,
    pub repeat_count: u32,
    /// The time from which a missing year is inferred.
    pub now_ms: i64,
    pub layouts: &'a LayoutCache,
    time_parser: &'a TimeParser,
}

impl<'a> Record<'a> {
    #[inline]
    pub fn new(
        arena: &'a Bump,
        layouts: &'a LayoutCache,
        time_parser: &'a TimeParser,
        now_ms: i64,
    ) -> Self {
        let fields = ArenaVec::with_capacity_in(64, arena);
        Self {
            arena,
            layouts,
            fields,
            time_ms: None,
            repeat_count: 1,
            now_ms,
            time_parser,
        }
    }

    /// Returns an empty record for a document that is embedded in this one.
    pub fn create_nested(&self) -> Self {
        Self::new(self.arena, self.layouts, self.time_parser, self.now_ms)
    }

    /// Returns `prefix.key`.
    #[inline]
    pub fn join_name(&self, prefix: &str, key: &str) -> &'a str {
        let mut name = ArenaString::with_capacity_in(prefix.len() + 1 + key.len(), self.arena);
        name.push_str(prefix);
        name.push('.');
        name.push_str(key);
        name.into_bump_str()
    }

    pub fn to_lowercase(&self, text: &str) -> &'a str {
        let copy = self.arena.alloc_str(text);
        copy.make_ascii_lowercase();
        copy
    }

    /// Returns the first value of the field `name`, or an empty string.
    #[inline]
    pub fn get(&self, name: &str) -> &'a str {
        self.fields
            .iter()
            .find(|field| field.name == name)
            .map_or("", |field| field.value)
    }

    /// Returns the value of the first of `names` that is no placeholder, or an empty string.
    pub fn get_any(&self, names: &[&str]) -> &'a str {
        names
            .iter()
            .map(|name| self.get(name))
            .find(|value| !is_placeholder(value))
            .unwrap_or("")
    }

    #[inline]
    pub fn add_field(&mut self, name: &'a str, value: &'a str, kind: ValueKind) {
        self.fields.push(Field {
            name,
            value,
            kind,
            array_path: 0,
        });
    }

    /// Adds a string field, unless `value` is empty or `-`.
    #[inline]
    pub fn add_text(&mut self, name: &'a str, value: &'a str) {
        if !matches!(value, "" | "-") {
            self.add_field(name, value, ValueKind::String);
        }
    }

    /// Adds a numeric field if `value` is an unsigned integer.
    #[inline]
    pub fn add_number(&mut self, name: &'a str, value: &'a str) {
        if !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_digit()) {
            self.add_field(name, value, ValueKind::Number);
        }
    }

    /// Copies the first value of each native field to an ECS name. Pairs are `(native, ecs)`.
    pub fn copy_fields(&mut self, pairs: &[(&str, &'static str)]) {
        for (native_name, name) in pairs {
            match self.fields.iter().find(|field| field.name == *native_name) {
                Some(&field) if !is_placeholder(field.value) => {
                    self.add_field(name, field.value, field.kind)
                }
                _ => {}
            }
        }
    }

    /// Removes each of the first `old_count` fields whose name a later field has too.
    pub fn remove_overridden_fields(&mut self, old_count: usize) {
        let (old, new) = self.fields.split_at(old_count);
        let names = self
            .arena
            .alloc_slice_fill_iter(new.iter().map(|field| (field.name.len(), field.name)));
        names.sort_unstable();
        let mut fields = ArenaVec::with_capacity_in(self.fields.len(), self.arena);
        fields.extend(old.iter().filter(|field| {
            names
                .binary_search(&(field.name.len(), field.name))
                .is_err()
        }));
        fields.extend_from_slice_copy(new);
        self.fields = fields;
    }

    /// Parses a timestamp at the start of `text`, and returns it with the remainder.
    #[inline]
    pub fn split_timestamp<'t>(&self, text: &'t str) -> Option<(i64, &'t str)> {
        self.time_parser.split_timestamp(text, self.now_ms)
    }

    /// Sets the event's time if `value` is a timestamp, and returns whether it is.
    #[inline]
    pub fn set_time(&mut self, value: &str) -> bool {
        let time_ms = self.time_parser.parse_value(value, self.now_ms);
        self.time_ms = time_ms.or(self.time_ms);
        time_ms.is_some()
    }

    /// Applies a timestamp from inside the message, which usually has no zone. It overrides the
    /// header's, which may be the time of forwarding, unless the two differ by a zone offset: then
    /// they are one instant, and the header is more likely to have stated its zone.
    pub fn set_inner_time(&mut self, inner_ms: Option<i64>) {
        const HALF_HOUR_MS: i64 = 1_800_000;
        const TOLERANCE_MS: i64 = 2_000;
        let is_zone_offset = self
            .time_ms
            .zip(inner_ms)
            .is_some_and(|(header_ms, inner_ms)| {
                let difference_ms = (header_ms - inner_ms).abs() + TOLERANCE_MS;
                (1..=28).contains(&(difference_ms / HALF_HOUR_MS))
                    && difference_ms % HALF_HOUR_MS <= 2 * TOLERANCE_MS
            });
        if !is_zone_offset {
            self.time_ms = inner_ms.or(self.time_ms);
        }
    }

    /// Multiplies the repeat count by the positive number at the start of `text`, if there is one.
    pub fn multiply_repeat_count(&mut self, text: &str) {
        if let Ok(factor @ 1..) = split_digits(text).0.parse::<u32>() {
            self.repeat_count = self
                .repeat_count
                .saturating_mul(factor)
                .min(MAX_REPEAT_COUNT);
        }
    }

    /// Adds `host` as the endpoint's address in canonical form, or else as its host name.
    pub fn add_host(&mut self, endpoint: &Endpoint, host: &'a str) {
        if host.parse::<std::net::Ipv4Addr>().is_ok() {
            self.add_text(endpoint.ip, host);
        } else if let Some(address) =
            parse_ip_address(take_before(host.trim_matches(['[', ']']), "%"))
        {
            self.add_text(
                endpoint.ip,
                bumpalo::format!(in self.arena, "{}", address).into_bump_str(),
            );
        } else if host
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
            && !host.eq_ignore_ascii_case("unknown")
        {
            self.add_text(endpoint.domain, host);
        }
    }

    pub fn add_endpoint(&mut self, endpoint: &Endpoint, host: &'a str, port: &'a str) {
        self.add_host(endpoint, host);
        self.add_number(endpoint.port, port);
    }

    /// Adds the transport protocol, given by name or number, and both `(host, port)` ends. Ports are
    /// left out for protocols that have none, where logs reuse the columns for other values.
    pub fn add_connection(
        &mut self,
        protocol: &str,
        source: (&'a str, &'a str),
        destination: (&'a str, &'a str),
    ) {
        let transport = match self.to_lowercase(protocol) {
            "1" => "icmp",
            "6" => "tcp",
            "17" => "udp",
            "47" => "gre",
            "50" => "esp",
            "58" | "icmpv6" | "icmp6" => "ipv6-icmp",
            "132" => "sctp",
            name => name,
        };
        self.add_text("network.transport", transport);
        let has_ports = matches!(transport, "tcp" | "udp" | "sctp" | "");
        for (endpoint, (host, port)) in [(SOURCE, source), (DESTINATION, destination)] {
            self.add_endpoint(endpoint, host, if has_ports { port } else { "" });
        }
    }

    /// Calls [`Self::add_connection`] with the values of five native fields: protocol, source host,
    /// source port, destination host and destination port.
    #[inline]
    pub fn copy_connection(&mut self, names: [&str; 5]) {
        let [protocol, source, source_port, destination, destination_port] =
            names.map(|name| self.get(name));
        self.add_connection(
            protocol,
            (source, source_port),
            (destination, destination_port),
        );
    }

    /// Adds `user.name` unless it is a placeholder. `CORP\ops` gives `user.domain` too.
    pub fn add_user(&mut self, account: &'a str) {
        let account = account.trim_ascii();
        let (domain, name) = split_last(account, "\\").unwrap_or(("", account));
        if !is_placeholder(name) {
            self.add_text("user.name", name);
            self.add_text("user.domain", domain.trim_end_matches('\\'));
        }
    }

    /// Marks the one line that counts for an authentication attempt.
    pub fn add_authentication(&mut self, action: &'static str, is_success: bool) {
        self.add_text("event.category", "authentication");
        self.add_text("event.action", action);
        self.add_outcome(is_success);
    }

    pub fn add_outcome(&mut self, is_success: bool) {
        self.add_text(
            "event.outcome",
            if is_success { "success" } else { "failure" },
        );
    }

    /// Marks a connection record.
    pub fn add_flow(&mut self) {
        self.add_text("event.category", "network");
        self.add_text("event.type", "connection");
    }

    pub fn add_firewall_action(&mut self, action: FirewallAction) {
        let (action, event_type) = match action {
            FirewallAction::Allow => ("allow", "allowed"),
            FirewallAction::Deny => ("deny", "denied"),
            FirewallAction::Log => ("log", "info"),
        };
        self.add_flow();
        self.add_text("event.type", event_type);
        self.add_text("event.action", action);
        self.add_text("observer.type", "firewall");
    }

    /// Marks a DNS message. `is_query` is true for exactly one line of each lookup.
    pub fn add_dns_question(&mut self, is_query: bool, name: &'a str, record_type: &'a str) {
        self.add_text("event.category", "network");
        self.add_text(
            "event.action",
            if is_query {
                "dns_query"
            } else {
                "dns_response"
            },
        );
        self.add_text("network.protocol", "dns");
        self.add_text("dns.question.type", record_type);
        let name = name
            .strip_suffix('.')
            .filter(|name| !name.is_empty())
            .unwrap_or(name);
        self.add_text("dns.question.name", name);
        self.add_text(
            "dns.question.registered_domain",
            psl::domain_str(self.to_lowercase(name)).unwrap_or(""),
        );
    }

    pub fn add_http_request(&mut self, method: &'a str, url: &'a str, status: &'a str) {
        self.add_text("event.category", "web");
        self.add_text("event.type", "access");
        self.add_text("event.action", "http_request");
        self.add_text("http.request.method", method);
        self.add_number("http.response.status_code", status);
        self.add_text("url.original", url);
        let (path, query) = split_first(url, "?").unwrap_or((url, ""));
        self.add_text("url.path", path);
        self.add_text("url.query", query);
    }
}
