//! Raw syslog lines per CPU second under the built-in pack, against another executable with its own.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use hmesh_proto::Timestamp;
use hmesh_rules::RuleSource;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::IngestOptions;
use super::node::Node;
use super::throughput::{INPUTS, format_rates, measure_node};
use super::workload::{ENTITY_COUNT, Events, MATCHING_SHARE, USER_AGENTS};

pub(super) fn measure_builtin_pack(options: &IngestOptions) -> anyhow::Result<()> {
    println!(
        "Raw lines per CPU second with the built-in pack: median (range) of {} alternating runs",
        options.runs
    );
    let executable = options.get_executable()?;
    let mut nodes = vec![(
        "own pack",
        Node::start(&executable, &export_pack(&executable)?)?,
    )];
    if let Some(baseline) = &options.baseline {
        let rules = export_pack(baseline)?;
        nodes.push(("baseline's pack", Node::start(&executable, &rules)?));
        let mut node = Node::start(baseline, &rules)?;
        node.may_count_each_rule = true;
        nodes.push(("baseline", node));
    }
    let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    for (input, send_events) in INPUTS {
        if !input.starts_with("syslog") || !input.contains(&options.input) {
            continue;
        }
        let mut rates = vec![Vec::new(); nodes.len()];
        for _ in 0..options.runs.get() {
            let events = generate_lines(options.events as usize, &mut random);
            for ((_, node), rates) in nodes.iter().zip(&mut rates) {
                rates.push(measure_node(node, &events, send_events)?);
            }
        }
        for ((label, _), rates) in nodes.iter().zip(rates) {
            println!("  {input:30}{label:16}{}", format_rates(rates));
        }
    }
    Ok(())
}

fn export_pack(executable: &Path) -> anyhow::Result<Vec<RuleSource>> {
    let directory = tempfile::tempdir()?;
    let rules_directory = directory.path().join("rules");
    let output = Command::new(executable)
        .args(["rules", "export"])
        .arg(&rules_directory)
        .output()
        .with_context(|| format!("cannot run {}", executable.display()))?;
    ensure!(
        output.status.success(),
        "`{} rules export` failed: {}",
        executable.display(),
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(hmesh_rules::read_rule_directory(&rules_directory)?)
}

/// Returns `count` new syslog lines from the last minute.
pub(super) fn generate_lines(count: usize, random: &mut impl Rng) -> Events {
    let mut events = Events::default();
    let start_ms = hmesh_cluster::get_unix_ms() - 60_000;
    for index in 0..count {
        let time_ms = start_ms + (index * 60_000 / count) as i64;
        let is_matching = random.random_bool(MATCHING_SHARE);
        events.matching_indexes.extend(is_matching.then_some(index));
        let message = generate_message(time_ms, is_matching, random);
        let host_number = random.random_range(0..40);
        events.syslog_lines.push(format!(
            "<38>{} crane-{host_number} {message}",
            Timestamp(time_ms)
        ));
    }
    events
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
