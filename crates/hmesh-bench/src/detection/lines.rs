//! Formats each action as the lines that the site's products would log.

use std::net::IpAddr;

use jiff::Timestamp;
use serde_json::{Value, json};

use crate::detection::dataset::Dataset;
use crate::detection::fleet::{FIREWALL, Host, RESOLVER, Site, WINDOWS_SERVERS};

pub const BROWSER_AGENT: &str =
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64; rv:140.0) Gecko/20100101 Firefox/140.0";

#[derive(Clone, Copy, PartialEq)]
pub enum LoginResult {
    Success,
    WrongPassword,
    UnknownAccount,
}

#[derive(Clone, Copy, PartialEq)]
pub enum FirewallAction {
    Allow,
    Deny,
}

fn convert_time(time_s: i64) -> Timestamp {
    Timestamp::from_second(time_s).expect("generated times are in range")
}

impl Dataset {
    fn add_line(&mut self, time_s: i64, host: Host, line: String) {
        self.lines.entry(host).or_default().push((time_s, line));
    }

    pub(crate) fn add_syslog_line(&mut self, time_s: i64, host: Host, message: String) {
        self.add_line(
            time_s,
            host,
            format!("{} {} {message}", convert_time(time_s), host.get_name()),
        );
    }

    pub(crate) fn add_windows_event(
        &mut self,
        time_s: i64,
        host: Host,
        event_id: u32,
        event_data: Value,
    ) {
        let name = host.get_name() + ".corp.example";
        let event = json!({
            "@timestamp": convert_time(time_s),
            "host": {"name": name},
            "winlog": {
                "channel": "Security",
                "provider_name": "Microsoft-Windows-Security-Auditing",
                "computer_name": name,
                "event_id": event_id.to_string(),
                "record_id": self.lines.get(&host).map_or(0, Vec::len),
                "event_data": event_data,
            },
        });
        self.add_line(time_s, host, event.to_string());
    }

    /// Logs a password login: a network logon on a Windows host, and otherwise SSH.
    pub(crate) fn log_login(
        &mut self,
        time_s: i64,
        host: Host,
        source: IpAddr,
        account: &str,
        result: LoginResult,
    ) {
        let port = self.sample_range(32_768..61_000);
        if WINDOWS_SERVERS.contains(&host.role) {
            let mut data = json!({
                "TargetUserName": account, "TargetDomainName": "CORP", "LogonType": "3",
                "IpAddress": source, "IpPort": port.to_string(), "ProcessName": "-",
            });
            if result == LoginResult::Success {
                return self.add_windows_event(time_s, host, 4624, data);
            }
            data["Status"] = "0xc000006d".into();
            data["SubStatus"] = if result == LoginResult::WrongPassword {
                "0xc000006a"
            } else {
                "0xc0000064"
            }
            .into();
            return self.add_windows_event(time_s, host, 4625, data);
        }
        let process_id = self.sample_range(1000..4_000_000);
        let client = format!("{account} from {source} port {port}");
        let messages = match result {
            LoginResult::Success => [
                format!("Accepted password for {client} ssh2"),
                format!(
                    "pam_unix(sshd:session): session opened for user {account}(uid=1001) by (uid=0)"
                ),
            ],
            LoginResult::WrongPassword => [
                format!(
                    "pam_unix(sshd:auth): authentication failure; logname= uid=0 euid=0 tty=ssh ruser= rhost={source}  user={account}"
                ),
                format!("Failed password for {client} ssh2"),
            ],
            LoginResult::UnknownAccount => [
                format!("Invalid user {client}"),
                format!("Failed password for invalid user {client} ssh2"),
            ],
        };
        for message in messages {
            self.add_syslog_line(time_s, host, format!("sshd[{process_id}]: {message}"));
        }
    }

    /// Logs that `actor` on `host` used the credentials of `account` for `target`, and the logon there.
    pub(crate) fn log_explicit_credentials(
        &mut self,
        time_s: i64,
        host: Host,
        actor: &str,
        account: &str,
        target: Host,
    ) {
        let data = json!({
            "SubjectUserName": actor, "SubjectDomainName": "CORP",
            "TargetUserName": account, "TargetDomainName": "CORP",
            "TargetServerName": target.get_name() + ".corp.example",
            "IpAddress": target.get_address(), "IpPort": "445",
        });
        self.add_windows_event(time_s, host, 4648, data);
        self.log_login(
            time_s,
            target,
            host.get_address(),
            account,
            LoginResult::Success,
        );
    }

    pub(crate) fn log_sudo_failure(
        &mut self,
        time_s: i64,
        host: Host,
        account: &str,
        reason: &str,
    ) {
        let message = format!(
            "sudo: {account} : {reason} ; TTY=pts/0 ; PWD=/home/{account} ; USER=root ; COMMAND=/bin/bash"
        );
        self.add_syslog_line(time_s, host, message);
    }

    /// Logs a connection attempt that the packet filter of `host` itself dropped.
    pub(crate) fn log_host_denial(&mut self, time_s: i64, host: Host, source: IpAddr, port: u16) {
        let (source_port, packet_id) = (
            self.sample_range(1024..65_535),
            self.sample_range(1..65_535),
        );
        let message = format!(
            "kernel: [UFW BLOCK] IN=eth0 OUT= MAC=52:54:00:12:34:56:52:54:00:65:43:21:08:00 SRC={source} DST={} LEN=44 TOS=0x00 \
             PREC=0x00 TTL=52 ID={packet_id} PROTO=TCP SPT={source_port} DPT={port} WINDOW=1024 RES=0x00 SYN URGP=0",
            host.get_address()
        );
        self.add_syslog_line(time_s, host, message);
    }

    /// Logs a connection attempt to `target` that its site's firewall dropped.
    pub(crate) fn log_firewall_denial(
        &mut self,
        time_s: i64,
        target: Host,
        source: IpAddr,
        port: u16,
    ) {
        let destination = (target.get_address(), port);
        self.log_connection(
            time_s,
            target.site,
            source,
            destination,
            FirewallAction::Deny,
        );
    }

    /// Logs a TCP connection at the firewall of `site`. The vendor varies by site.
    pub(crate) fn log_connection(
        &mut self,
        time_s: i64,
        site: Site,
        source: IpAddr,
        (destination, port): (IpAddr, u16),
        action: FirewallAction,
    ) {
        let source_port = self.sample_range(1024..65_535);
        let (pfsense_action, fortigate_action) = match action {
            FirewallAction::Allow => ("pass", "accept"),
            FirewallAction::Deny => ("block", "deny"),
        };
        let message = match site.0 % 3 {
            0 if action == FirewallAction::Allow => format!(
                "%ASA-6-106100: access-list servers_in permitted tcp outside/{source}({source_port}) -> servers/{destination}({port}) hit-cnt 1 first hit [0x0, 0x0]"
            ),
            0 => format!(
                "%ASA-4-106023: Deny tcp src outside:{source}/{source_port} dst servers:{destination}/{port} by access-group \"servers_in\" [0x0, 0x0]"
            ),
            1 => format!(
                "filterlog[411]: 5,,,1000000103,igb0,match,{pfsense_action},in,4,0x0,,52,7,0,none,6,tcp,44,{source},{destination},{source_port},{port},0,S,1,,1024,,mss"
            ),
            _ => format!(
                "{} eventtime={time_s} tz=\"+0000\" logid=\"0000000013\" type=\"traffic\" subtype=\"forward\" level=\"notice\" srcip={source} \
                 srcport={source_port} dstip={destination} dstport={port} proto=6 action=\"{fortigate_action}\" policyid=0",
                convert_time(time_s).strftime("date=%F time=%T")
            ),
        };
        self.add_syslog_line(time_s, site.get_host(FIREWALL), message);
    }

    /// Logs a request for `target`, which starts with its method unless that is GET.
    pub(crate) fn log_web_request(
        &mut self,
        time_s: i64,
        host: Host,
        source: IpAddr,
        target: &str,
        status: u16,
        user_agent: &str,
    ) {
        let (time, size) = (
            convert_time(time_s).strftime("%d/%b/%Y:%T +0000"),
            self.sample_range(150..9000),
        );
        let method = if target.starts_with('/') { "GET " } else { "" };
        let message = format!(
            "nginx: {source} - - [{time}] \"{method}{target} HTTP/1.1\" {status} {size} \"-\" \"{user_agent}\""
        );
        self.add_syslog_line(time_s, host, message);
    }

    /// Logs a query at the site's resolver: dnsmasq with its answer on a vessel, and BIND ashore.
    pub(crate) fn log_dns_query(
        &mut self,
        time_s: i64,
        site: Site,
        source: IpAddr,
        name: &str,
        record_type: &str,
        name_exists: bool,
    ) {
        let (host, port) = (site.get_host(RESOLVER), self.sample_range(1024..65_535));
        if site.is_vessel() {
            let prefix = format!(
                "dnsmasq[812]: {} {source}/{port}",
                self.sample_range(1..1_000_000)
            );
            let answer = if name_exists {
                "192.0.2.80"
            } else {
                "NXDOMAIN"
            };
            self.add_syslog_line(
                time_s,
                host,
                format!("{prefix} query[{record_type}] {name} from {source}"),
            );
            self.add_syslog_line(time_s, host, format!("{prefix} reply {name} is {answer}"));
        } else {
            let class = if name.ends_with(".bind") { "CH" } else { "IN" };
            let message = format!(
                "named[640]: client @0x7f3a5c0012d0 {source}#{port} ({name}): query: {name} {class} {record_type} +E(0) ({})",
                host.get_address()
            );
            self.add_syslog_line(time_s, host, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use hmesh_event::{Parser, ParserOptions};

    use super::*;

    #[test]
    fn each_action_parses_as_one_event_with_its_source_and_time() {
        let source = IpAddr::from([45, 1, 2, 3]);
        let mut dataset = Dataset::new(1, 1);
        let time_s = dataset.period_s.start;
        let sites = [0, 1, 2, 15].map(Site);
        for site in sites {
            let (linux, windows) = (site.get_host(2), site.get_host(WINDOWS_SERVERS.start));
            for result in [
                LoginResult::Success,
                LoginResult::WrongPassword,
                LoginResult::UnknownAccount,
            ] {
                dataset.log_login(time_s, linux, source, "ops", result);
                dataset.log_login(time_s, windows, source, "ops", result);
            }
            dataset.log_host_denial(time_s, linux, source, 23);
            dataset.log_firewall_denial(time_s, linux, source, 23);
            dataset.log_web_request(time_s, linux, source, "/", 200, BROWSER_AGENT);
            dataset.log_dns_query(time_s, site, source, "a.example.org", "TXT", true);
        }
        let count_events = |field, value| {
            let mut parser = Parser::new(ParserOptions::default());
            let is_match = |(_, line): &&(i64, String)| {
                let event = parser
                    .parse_line(line.as_bytes(), time_s * 1000)
                    .unwrap()
                    .unwrap();
                event.time_ms == Some(time_s * 1000)
                    && event.get("source.ip") == Some("45.1.2.3")
                    && event.get(field) == Some(value)
            };
            dataset.lines.values().flatten().filter(is_match).count()
        };
        assert_eq!(count_events("event.outcome", "success"), 2 * sites.len());
        assert_eq!(count_events("event.outcome", "failure"), 4 * sites.len());
        assert_eq!(count_events("event.action", "deny"), 2 * sites.len());
        assert_eq!(count_events("event.action", "http_request"), sites.len());
        assert_eq!(count_events("event.action", "dns_query"), sites.len());
    }
}
