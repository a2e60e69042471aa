//! The production load: raw lines of mixed formats, and what the built-in pack makes of them.
//!
//! The oracle's rules restate those correlations of the pack that these lines can satisfy. An alert
//! of any other rule is false.

use std::io::Write;
use std::net::Ipv4Addr;

use hmesh_cluster::Layout;
use hmesh_oracle::{Condition, Input, Kind, Rule};
use jiff::Timestamp;
use rand::Rng;

use super::events::Signal::{self, *};
use super::events::{EntityCodec, Event, FIRST_SCANNER_ENTITY};
use super::workload::Recipe;

/// Background entities from this index on are private addresses, each of one site.
pub(super) const FIRST_PRIVATE_ENTITY: u32 = 200_000;
/// A fleet of over 500 sites has fewer private addresses in each.
const MAX_SITE_ADDRESS_COUNT: u32 = 200;
const DOMAIN_COUNT: u32 = 20_000;
/// 2^30 public addresses follow this one.
const FIRST_PUBLIC_ADDRESS: u32 = Ipv4Addr::new(11, 0, 0, 0).to_bits();
/// The start of a /10 network that the pack treats as site-local.
const FIRST_PRIVATE_ADDRESS: u32 = Ipv4Addr::new(100, 64, 0, 0).to_bits();
const DOMAIN_RULE: &str = "dns_tunnel";
const HOUR_MS: i64 = 3_600_000;
/// The timespan and the threshold of `noisy_address`.
pub(super) const WEEK_MS: i64 = 7 * 24 * HOUR_MS;
pub(super) const NOISY_EVENT_COUNT: usize = 50;

#[rustfmt::skip]
pub(super) const RECIPES: [Recipe; 4] = [
    &[(PortTouch, 22), (LoginFailure, 0), (LoginFailure, 0), (OddDns, 0)],
    &[(PortTouch, 21), (FirewallDenial, 22), (PortTouch, 23), (FirewallDenial, 3389), (PortTouch, 5900), (LoginSuccess, 0)],
    &{
        let mut steps = [(LoginFailure, 0); 11];
        steps[10].0 = LoginSuccess;
        steps
    },
    &[(TunnelQuery, 0), (TunnelQuery, 1), (TunnelQuery, 2), (TunnelQuery, 3), (TunnelQuery, 4),
      (TunnelQuery, 5), (TunnelQuery, 6), (TunnelQuery, 7), (TunnelQuery, 8), (TunnelQuery, 9)],
];

/// The bit in `Delivery::matched_rules` of a failed login from a private address. Each signal has a lower one.
const ACCOUNT_FAILURE_BIT: u32 = 31;

pub(super) fn build_oracle_rules() -> Vec<(&'static str, Rule)> {
    let list_signals = |signals: &[Signal]| {
        Vec::from_iter(
            signals
                .iter()
                .map(|&signal| Input::Detection(signal as u32)),
        )
    };
    let build_rule = |kind, signals: &[Signal], hours: i64, threshold| Rule {
        kind,
        inputs: list_signals(signals),
        timespan_ms: hours * HOUR_MS,
        condition: Condition::Gte(threshold),
    };
    let build_sequence = |rules: Vec<Rule>, hours: i64, condition| Rule {
        kind: Kind::TemporalOrdered,
        inputs: (rules.into_iter())
            .map(|rule| Input::Nested {
                rule,
                group_field: None,
            })
            .chain([Input::Detection(LoginSuccess as u32)])
            .collect(),
        timespan_ms: hours * HOUR_MS,
        condition,
    };
    // Every touched port is an administrative one, and every odd query is suspicious too.
    let risk_signals = [LoginFailure, PortTouch, PortTouch, OddDns, OddDns, WebError];
    let terms = [
        (10.0, 25.0),
        (31.0, 26.0),
        (6.0, 5.0),
        (36.0, 30.0),
        (24.0, 20.0),
        (10.0, 8.0),
        (6.0, 15.0),
    ];
    let risk = Kind::RiskScore {
        terms: terms.map(|(weight, cap)| (weight, Some(cap))).into(),
        half_life_ms: 30 * 24 * HOUR_MS,
    };
    let mut ip_risk = build_rule(risk, &risk_signals, 7 * 24, 100.0);
    ip_risk.inputs.push(Input::Detection(ACCOUNT_FAILURE_BIT));
    let port_scan = build_rule(Kind::ValueCount(0), &[PortTouch], 3 * 24, 5.0);
    // Each address uses one account, so it never fails for several names.
    let account_guessing = build_rule(Kind::EventCount, &[LoginFailure], 24, 10.0);
    let guessed_password = build_sequence(vec![account_guessing], 12, Condition::All);
    let several_names = build_rule(Kind::EventCount, &[LoginFailure], 1, f64::MAX);
    let failure_burst = build_rule(Kind::EventCount, &[LoginFailure], 1, 15.0);
    vec![
        ("ip_risk", ip_risk),
        (
            "scan_then_login",
            build_sequence(vec![port_scan], 3 * 24, Condition::All),
        ),
        (
            "brute_force_then_login",
            build_sequence(
                vec![guessed_password, several_names, failure_burst],
                12,
                Condition::AnyOf(vec![vec![0], vec![1, 2, 3]]),
            ),
        ),
        (
            "noisy_address",
            build_rule(
                Kind::EventCount,
                &[LoginFailure, PortTouch, WebError],
                WEEK_MS / HOUR_MS,
                NOISY_EVENT_COUNT as f64,
            ),
        ),
        (
            DOMAIN_RULE,
            build_rule(Kind::ValueCount(0), &[TunnelQuery], 3 * 24, 10.0),
        ),
    ]
}

fn is_private(entity: u32) -> bool {
    (FIRST_PRIVATE_ENTITY..FIRST_SCANNER_ENTITY).contains(&entity)
}

pub(super) fn get_matched_rules(event: &Event) -> u32 {
    match event.signal {
        FirewallDenial => 1 << PortTouch as u32,
        LoginFailure if is_private(event.entity) => {
            1 << LoginFailure as u32 | 1 << ACCOUNT_FAILURE_BIT
        }
        signal => 1 << signal as u32,
    }
}

/// Returns the signal and entity of a background event of `site`. `rank` follows Zipf(1).
pub(super) fn draw_background(
    layout: &Layout,
    site: usize,
    rank: u32,
    random: &mut impl Rng,
) -> (Signal, u32) {
    let is_vessel = layout.sites[site].is_vessel();
    let signal = match random.random_range(0..100) {
        0..40 if is_vessel => return (TunnelQuery, rank % DOMAIN_COUNT),
        0..25 | 40..50 => FirewallDenial,
        25..40 | 50..60 => PortTouch,
        60..85 => LoginFailure,
        _ => WebError,
    };
    if is_vessel || random.random_bool(0.1) {
        let address_count = MAX_SITE_ADDRESS_COUNT
            .min((FIRST_SCANNER_ENTITY - FIRST_PRIVATE_ENTITY) / layout.sites.len() as u32);
        let offset = site as u32 * address_count + rank % address_count;
        (signal, FIRST_PRIVATE_ENTITY + offset)
    } else {
        (signal, rank % FIRST_PRIVATE_ENTITY)
    }
}

/// Returns the differences between the public and the private addresses of a load and their entities.
fn get_address_offsets(codec: EntityCodec) -> [u32; 2] {
    [
        FIRST_PUBLIC_ADDRESS + codec.prefix % (1 << 30),
        FIRST_PRIVATE_ADDRESS + (codec.prefix >> 3) % (1 << 22) - FIRST_PRIVATE_ENTITY,
    ]
}

fn get_address(codec: EntityCodec, entity: u32) -> Ipv4Addr {
    (get_address_offsets(codec)[usize::from(is_private(entity))] + entity).into()
}

pub(super) fn format_entity(codec: EntityCodec, rule_name: &str, entity: u32) -> String {
    match rule_name {
        DOMAIN_RULE => format!("u{:08x}.net", codec.encode_index(entity)),
        _ => get_address(codec, entity).to_string(),
    }
}

pub(super) fn parse_entity(codec: EntityCodec, text: &str) -> Option<u32> {
    if let Some(label) = text.strip_suffix(".net") {
        return codec.decode_text(label);
    }
    let bits = text.parse::<Ipv4Addr>().ok()?.to_bits();
    bits.checked_sub(get_address_offsets(codec)[usize::from(bits >= FIRST_PRIVATE_ADDRESS)])
}

/// Returns a syslog header up to its tag.
pub(super) fn render_head(time_ms: i64, host_name: &str) -> String {
    format!(
        "{:.3} {host_name} ",
        Timestamp::from_millisecond(time_ms).unwrap_or_default()
    )
}

/// Appends the tag and the message of `event`, which contain bits of its id.
pub(super) fn render_tail(output: &mut Vec<u8>, codec: EntityCodec, event: &Event) {
    let Event {
        id, value, entity, ..
    } = *event;
    let address = get_address(codec, entity);
    let (port, number) = (id as u16 | 0x8000, id >> 42);
    match event.signal {
        LoginFailure if is_private(entity) => writeln!(output, "sshd[{number}]: Failed password for crew{entity} from {address} port {port} ssh2"),
        LoginFailure => writeln!(output, "sshd[{number}]: Failed password for root from {address} port {port} ssh2"),
        LoginSuccess if is_private(entity) => writeln!(output, "sshd[{number}]: Accepted password for crew{entity} from {address} port {port} ssh2"),
        LoginSuccess => writeln!(output, "sshd[{number}]: Accepted publickey for root from {address} port {port} ssh2"),
        PortTouch => writeln!(output, "kernel: [UFW BLOCK] IN=eth0 OUT= SRC={address} DST=10.0.0.5 LEN=60 TTL=50 ID={number} PROTO=TCP SPT={port} DPT={value} WINDOW=1024 SYN URGP=0"),
        FirewallDenial => writeln!(output, r#"%ASA-4-106023: Deny tcp src outside:{address}/{port} dst inside:10.0.0.5/{value} by access-group "outside_in" [{number:#x}, 0x0]"#),
        WebError => {
            let time = Timestamp::from_millisecond(event.time_ms).unwrap_or_default();
            let time = time.strftime("%d/%b/%Y:%H:%M:%S +0000");
            writeln!(output, r#"nginx: {address} - - [{time}] "GET /.env?v={id:x} HTTP/1.1" 404 153 "-" "curl/8.5.0""#)
        }
        OddDns => writeln!(output, "named[812]: client @{id:#x} {address}#{port} (example.org): query: example.org IN AXFR -T (10.0.0.5)"),
        TunnelQuery => {
            let domain = format_entity(codec, DOMAIN_RULE, entity);
            writeln!(output, "dnsmasq[640]: {number} 192.168.0.53/{port} query[NULL] n{value}.{domain} from 192.168.0.53")
        }
        signal => unreachable!("the production load has no {signal:?}"),
    }
    .expect("writing to a Vec cannot fail");
}

/// Returns the tag and the message of a line that matches no rule.
pub(super) fn render_filler(random: &mut impl Rng) -> String {
    let address = Ipv4Addr::new(10, 1, random.random(), random.random());
    let (port, number) = (random.random_range(32_768..61_000), random.random::<u16>());
    match random.random_range(0..6) {
        0 => format!(
            "%ASA-6-302013: Built outbound TCP connection {number} for outside:198.51.100.7/443 (198.51.100.7/443) to inside:{address}/{port} ({address}/{port})\n"
        ),
        1 => format!(
            "kernel: [UFW ALLOW] IN=eth0 OUT= SRC={address} DST=10.0.0.5 LEN=60 TTL=63 ID={number} PROTO=TCP SPT={port} DPT=443 WINDOW=64240 SYN URGP=0\n"
        ),
        2 => format!("dnsmasq[640]: query[A] host{number}.example.org from {address}\n"),
        3 => format!(
            "named[812]: client @{number:#x} {address}#{port} (ntp.example.org): query: ntp.example.org IN A + (10.0.0.5)\n"
        ),
        4 => format!(
            "sshd[{number}]: Received disconnect from {address} port {port}:11: disconnected by user\n"
        ),
        _ => format!(
            "systemd[1]: Started session-{number}.scope - Session {number} of User cargo.\n"
        ),
    }
}
