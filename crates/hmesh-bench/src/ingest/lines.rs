//! Raw syslog lines for the built-in pack: generated ones, and real ones from a corpus.

use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, ensure};
use hmesh_event::Parser;
use hmesh_proto::Timestamp;
use hmesh_rules::{MatchState, RulePack};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Zipf;

use super::workload::{ENTITY_COUNT, USER_AGENTS};

/// The input of one run.
pub(super) struct Lines {
    pub(super) texts: Vec<String>,
    /// The last line matches, so a receiver that has this many matches has read all lines.
    pub(super) match_count: usize,
}

impl Lines {
    /// Returns `count` lines from the last minute. `generate_line` gets the time, and whether the line must match.
    pub(super) fn generate<R: Rng>(
        count: usize,
        matching_share: f64,
        random: &mut R,
        generate_line: impl Fn(i64, bool, &mut R) -> String,
    ) -> Self {
        let (start_ms, mut match_count) = (hmesh_cluster::get_unix_ms() - 60_000, 0);
        let texts = Vec::from_iter((0..count).map(|index| {
            let is_matching = index + 1 == count || random.random_bool(matching_share);
            match_count += usize::from(is_matching);
            generate_line(
                start_ms + (index * 60_000 / count) as i64,
                is_matching,
                random,
            )
        }));
        Self { texts, match_count }
    }
}

fn add_header(time_ms: i64, message: &str, random: &mut impl Rng) -> String {
    let host_number = random.random_range(0..40);
    format!("<38>{} crane-{host_number} {message}", Timestamp(time_ms))
}

/// Returns a line of sshd, a firewall, a DNS or web server, or systemd.
pub(super) fn generate_line(time_ms: i64, is_matching: bool, random: &mut impl Rng) -> String {
    add_header(
        time_ms,
        &generate_message(time_ms, is_matching, random),
        random,
    )
}

/// The tags and messages of real logs.
#[derive(Default)]
pub(super) struct CorpusMessages {
    /// sshd's failed passwords, which the peers' conditions match too.
    matching: Vec<(String, String)>,
    /// All messages that the built-in pack does not match.
    other: Vec<(String, String)>,
}

impl CorpusMessages {
    /// Reads `logs/*/*.log` below `directory`. Omits the lines that have a second timestamp, which
    /// would be too old, and those whose meaning depends on other lines.
    pub(super) fn read(directory: &Path) -> anyhow::Result<Self> {
        let pack = RulePack::compile(&hmesh_rules::get_default_sources())?;
        let (mut messages, mut state) = (Self::default(), MatchState::default());
        let now_ms = hmesh_cluster::get_unix_ms() / 1000 * 1000;
        for path in glob::glob(&format!("{}/logs/*/*.log", directory.display()))? {
            let path = path?;
            let bytes = std::fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
            for line in bytes.split(|byte| *byte == b'\n') {
                let Some((tag, message)) = split_message(line, now_ms) else {
                    continue;
                };
                let line = format!("<38>{} crane {tag}[7]: {message}", Timestamp(now_ms));
                let mut parser = Parser::default();
                let Ok(Some(event)) = parser.parse_line(line.as_bytes(), now_ms) else {
                    continue;
                };
                if event.time_ms != Some(now_ms)
                    || ["message repeated", "pam_sss", "pam_krb5"]
                        .iter()
                        .any(|text| line.contains(text))
                    || (tag.contains("(pam_unix)") && message.contains("failure"))
                {
                    continue;
                }
                if pack.match_event(&event, &mut state).is_empty() {
                    messages.other.push((tag, message));
                } else if tag == "sshd"
                    && message.starts_with("Failed password for ")
                    && message.ends_with(" ssh2")
                {
                    messages.matching.push((tag, message));
                }
            }
        }
        ensure!(
            !messages.matching.is_empty() && !messages.other.is_empty(),
            "{}/logs/*/*.log must have failed passwords of sshd, and other syslog lines",
            directory.display()
        );
        Ok(messages)
    }

    /// Returns one of the messages under a new header.
    pub(super) fn generate_line(
        &self,
        time_ms: i64,
        is_matching: bool,
        random: &mut impl Rng,
    ) -> String {
        let messages = if is_matching {
            &self.matching
        } else {
            &self.other
        };
        let (tag, message) = messages
            .choose(random)
            .expect("`read` has checked both lists");
        let pid = random.random_range(1..1 << 22);
        add_header(time_ms, &format!("{tag}[{pid}]: {message}"), random)
    }
}

/// Returns the tag and the message of `line`.
fn split_message(line: &[u8], now_ms: i64) -> Option<(String, String)> {
    let mut parser = Parser::default();
    let event = parser.parse_line(line, now_ms).ok()??;
    let tag = event.get("process.name").unwrap_or("device");
    Some((
        tag.into(),
        event.get("message").filter(|text| !text.is_empty())?.into(),
    ))
}

/// Returns one of four kinds of message from the internet that match a rule, or one of seven ordinary kinds.
fn generate_message(time_ms: i64, is_matching: bool, random: &mut impl Rng) -> String {
    let rank =
        random.sample(Zipf::new(ENTITY_COUNT, 1.0).expect("the parameters are positive")) as u32;
    let (first_octet, kinds) = if is_matching { (45, 0..4) } else { (10, 4..11) };
    let address = Ipv4Addr::from((first_octet << 24) + rank);
    let (port, number) = (random.random_range(32_768..61_000), random.random::<u16>());
    let format_request = |path: &str, status: u16| {
        let time = jiff::Timestamp::from_millisecond(time_ms).unwrap_or_default();
        let time = time.strftime("%d/%b/%Y:%T +0000");
        let agent = USER_AGENTS[usize::from(number) % USER_AGENTS.len()];
        format!(
            r#"nginx: {address} - - [{time}] "GET {path} HTTP/1.1" {status} {number} "-" "{agent}""#
        )
    };
    let format_packet = |action: &str, destination_port: u16| {
        format!(
            "kernel: [UFW {action}] IN=eth0 OUT= MAC=00:08:a2:0c:1f:12:00:c8:8b:e2:d6:87:08:00 SRC={address} DST=10.0.0.5 LEN=60 \
             TOS=0x00 PREC=0x00 TTL=63 ID={number} DF PROTO=TCP SPT={port} DPT={destination_port} WINDOW=64240 RES=0x00 SYN URGP=0"
        )
    };
    match random.random_range(kinds) {
        0 => format!("sshd[{number}]: Failed password for root from {address} port {port} ssh2"),
        1 => format_packet("BLOCK", 23),
        2 => format!(
            r#"%ASA-4-106023: Deny tcp src outside:{address}/{port} dst inside:10.0.0.5/445 by access-group "outside_in" [0x0, 0x0]"#
        ),
        3 => format_request("/.env", 404),
        4 => format_request(&format!("/cargo/{port}/manifest.html?page={number}"), 200),
        5 => format_packet("ALLOW", 443),
        6 => format!(
            "%ASA-6-302013: Built outbound TCP connection {number} for outside:198.51.100.7/443 (198.51.100.7/443) to inside:{address}/{port} ({address}/{port})"
        ),
        7 => format!("dnsmasq[640]: query[A] host{number}.example.org from {address}"),
        8 => format!(
            "named[812]: client @0x7f65100ee4d8 {address}#{port} (www.site{number}.com): query: www.site{number}.com IN A +E(0) (10.0.0.53)"
        ),
        9 => format!(
            "sshd[{number}]: Received disconnect from {address} port {port}:11: disconnected by user"
        ),
        _ => {
            format!("systemd[1]: Started session-{number}.scope - Session {number} of User cargo.")
        }
    }
}
