//! The ECS conventions that all formats share.

use super::{Escape, Record};
use crate::entity::{is_ipv4_address, is_placeholder};
use crate::parse_ip_address;
use crate::text::{split_first, split_last, take_before};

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

impl<'a> Record<'a> {
    /// Adds `host` as the endpoint's address in canonical form, or else as its host name.
    pub fn add_host(&mut self, endpoint: &Endpoint, host: &'a str) {
        if is_ipv4_address(host) {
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

    /// Like [`Self::add_user`], for a format that escapes backslashes and bytes outside ASCII.
    #[inline]
    pub fn add_escaped_user(&mut self, account: &'a str, escape: Escape) {
        self.add_user(self.decode_byte_escapes(account, escape));
    }

    /// Marks the one line that counts for an authentication attempt.
    pub fn add_authentication(&mut self, action: &'static str, is_success: bool) {
        self.add_text("event.category", "authentication");
        self.add_text("event.action", action);
        self.add_outcome(is_success);
        self.add_user_existence(is_success.then_some(true));
    }

    /// Marks the line that counts for a login. `user_exists` is what a failure reveals, if anything.
    pub fn add_login(&mut self, is_success: bool, user_exists: Option<bool>) {
        self.add_authentication("login", is_success);
        self.add_user_existence(user_exists.filter(|_| !is_success));
    }

    /// Adds `user.exists`, unless `user_exists` is `None`.
    pub fn add_user_existence(&mut self, user_exists: Option<bool>) {
        if let Some(user_exists) = user_exists {
            self.add_text("user.exists", if user_exists { "true" } else { "false" });
        }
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
        self.add_text("url.extension", find_extension(path).unwrap_or(""));
    }
}

/// Returns what follows the last dot of the last segment of `path`, which may be an absolute URL.
fn find_extension(path: &str) -> Option<&str> {
    let (parent, name) = split_last(path, "/")?;
    let is_authority = !path.starts_with('/') && parent.ends_with(":/");
    split_last(name, ".")
        .filter(|_| !is_authority)
        .map(|(_, extension)| extension)
}
