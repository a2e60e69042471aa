//! The load's events and their ECS JSON form.

use std::io::Write;
use std::net::Ipv4Addr;

use jiff::Timestamp;
use rand::Rng;
use rand::seq::IndexedRandom;

/// Entity indexes below this are background entities, by falling frequency.
pub(super) const FIRST_SCANNER_ENTITY: u32 = 300_000;
/// Entity indexes from this on belong to planted attacks and decoys.
pub(super) const FIRST_PLANTED_ENTITY: u32 = 400_000;
const ENTITY_INDEX_BITS: u32 = 20;
/// An odd multiplier and its inverse modulo 2^32.
const MULTIPLIERS: (u32, u32) = (0x9E37_79B1, 0x0E8B_2F51);
const FILLER_LINE_COUNT: usize = 4_096;

/// The detection rule that an event matches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Signal {
    FirewallDenial,
    LoginFailure,
    PortTouch,
    OddDns,
    FileDenial,
    SudoFailure,
    WebError,
    ToolStart,
    UnansweredFlow,
    Upload,
    ServiceStop,
    LogDeletion,
    UserCreation,
    GroupChange,
    LoginSuccess,
    TunnelQuery,
}

/// `event.category`, `event.action`, `event.outcome`, and one more JSON member.
type Template = [&'static str; 4];

/// Events that match no rule, although they share fields and values with those that do.
#[rustfmt::skip]
const FILLER_TEMPLATES: [Template; 6] = [
    ["network", "allow", "success", r#""network":{"transport":"tcp"}"#],
    ["network", "flow", "success", r#""network":{"transport":"udp"}"#],
    ["network", "dns_query", "success", r#""dns":{"question":{"name":"ntp.example.org"}}"#],
    ["authentication", "login", "success", r#""message":"Accepted publickey""#],
    ["web", "http_request", "success", r#""url":{"path":"/cargo/manifests"}"#],
    ["file", "open", "success", r#""file":{"path":"/srv/charts/index"}"#],
];

impl Signal {
    #[rustfmt::skip]
    pub(super) fn get_template(self) -> Template {
        match self {
            Self::FirewallDenial => ["network", "deny", "success", r#""network":{"transport":"tcp"}"#],
            Self::LoginFailure => ["authentication", "login", "failure", r#""message":"Failed password""#],
            Self::PortTouch => ["network", "port_touch", "failure", r#""network":{"transport":"tcp"}"#],
            Self::OddDns => ["network", "dns_query", "failure", r#""dns":{"question":{"name":"x7.example.org"}}"#],
            Self::FileDenial => ["file", "open", "failure", r#""file":{"path":"/srv/payroll/index"}"#],
            Self::SudoFailure => ["authentication", "sudo", "failure", r#""message":"not in sudoers""#],
            Self::WebError => ["web", "http_request", "failure", r#""url":{"path":"/admin/login"}"#],
            Self::ToolStart => ["process", "tool_start", "success", r#""process":{"name":"nmap"}"#],
            Self::UnansweredFlow => ["network", "flow", "failure", r#""network":{"transport":"tcp"}"#],
            Self::Upload => ["web", "upload", "success", r#""url":{"path":"/share/new"}"#],
            Self::ServiceStop => ["process", "service_stop", "success", r#""process":{"name":"auditd"}"#],
            Self::LogDeletion => ["file", "deletion", "success", r#""file":{"path":"/var/log/auth.log"}"#],
            Self::UserCreation => ["iam", "user_creation", "success", r#""message":"new user""#],
            Self::GroupChange => ["iam", "group_change", "success", r#""group":{"name":"sudo"}"#],
            Self::LoginSuccess | Self::TunnelQuery => unreachable!("the reference load has no {self:?}"),
        }
    }
}

/// An event that matches one rule. Copies of it render to the same line.
#[derive(Clone, Copy, Debug)]
pub(super) struct Event {
    pub(super) id: u64,
    pub(super) time_ms: i64,
    /// The node whose name is the event's `host.name`.
    pub(super) host: usize,
    pub(super) signal: Signal,
    /// The entity's index.
    pub(super) entity: u32,
    /// Both `destination.port` and `source.bytes`.
    pub(super) value: u16,
}

/// A bijection from entity indexes to pseudo-random addresses and user names. Loads that start
/// within four hours of each other get disjoint entities, so they can use the same cluster.
#[derive(Clone, Copy)]
pub(super) struct EntityCodec {
    pub(super) prefix: u32,
}

impl EntityCodec {
    pub(super) fn new(start_ms: i64) -> Self {
        Self {
            prefix: ((start_ms / 4_000) as u32) << ENTITY_INDEX_BITS,
        }
    }

    pub(super) fn encode_index(self, index: u32) -> u32 {
        mix_bits(self.prefix ^ index, MULTIPLIERS.0)
    }

    /// Returns the index of the entity that an alert prints as `text`.
    pub(super) fn decode_text(self, text: &str) -> Option<u32> {
        let bits = match text.strip_prefix('u') {
            Some(digits) => u32::from_str_radix(digits, 16).ok()?,
            None => text.parse::<Ipv4Addr>().ok()?.to_bits(),
        };
        Some(mix_bits(bits, MULTIPLIERS.1) ^ self.prefix)
    }
}

fn mix_bits(bits: u32, multiplier: u32) -> u32 {
    let product = bits.wrapping_mul(multiplier);
    (product ^ product >> 16).wrapping_mul(multiplier)
}

/// Returns the start of a line: the timestamp and the host.
pub(super) fn render_head(time_ms: i64, host_name: &str) -> String {
    let timestamp = Timestamp::from_millisecond(time_ms).unwrap_or_default();
    format!(r#"{{"@timestamp":"{timestamp:.3}","host":{{"name":"{host_name}"}},"#)
}

/// Appends the rest of a line to `output`.
pub(super) fn render_tail(
    output: &mut Vec<u8>,
    template: Template,
    id: u64,
    entity_bits: u32,
    value: u16,
) {
    let [category, action, outcome, detail] = template;
    let address = Ipv4Addr::from_bits(entity_bits);
    writeln!(
        output,
        r#""event":{{"id":"{id:016x}","category":"{category}","action":"{action}","outcome":"{outcome}"}},"source":{{"ip":"{address}","bytes":{value}}},"destination":{{"port":{value}}},"user":{{"name":"u{entity_bits:08x}"}},{detail}}}"#
    )
    .expect("writing to a Vec cannot fail");
}

/// Pre-rendered tails of lines that match no rule, so that such a line costs two copies.
pub(super) struct Filler(Vec<Vec<u8>>);

impl Filler {
    pub(super) fn new(workload: super::Workload, random: &mut impl Rng) -> Self {
        let render = |&template| {
            if workload == super::Workload::Production {
                return super::production::render_filler(random).into_bytes();
            }
            let mut tail = Vec::new();
            render_tail(
                &mut tail,
                template,
                random.random(),
                random.random(),
                random.random(),
            );
            tail
        };
        Self(
            FILLER_TEMPLATES
                .iter()
                .cycle()
                .take(FILLER_LINE_COUNT)
                .map(render)
                .collect(),
        )
    }

    pub(super) fn append_lines(
        &self,
        output: &mut Vec<u8>,
        head: &str,
        line_count: usize,
        random: &mut impl Rng,
    ) {
        for _ in 0..line_count {
            output.extend_from_slice(head.as_bytes());
            output.extend_from_slice(self.0.choose(random).expect("the pool is not empty"));
        }
    }
}
