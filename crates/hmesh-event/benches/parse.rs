//! Measures the time to parse one line of each format: `cargo bench -p hmesh-event [-- FILTER]`.
//!
//! Field values, field sets and line lengths vary, so that the branch predictor cannot learn a line.

use std::hint::black_box;
use std::time::Instant;

use hmesh_event::Parser;
use jiff::Timestamp;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LINE_COUNT: i64 = 20_000;
const ROUND_COUNT: usize = 41;
const NOW_MS: i64 = 1_799_402_400_000;

fn generate_line(format: &str, index: i64, random: &mut ChaCha8Rng) -> String {
    let time = Timestamp::from_millisecond(NOW_MS + 3 * index).unwrap();
    let host = format!("crane-{}", random.random_range(1..300));
    let address = std::net::Ipv4Addr::from_bits(random.random());
    let (port, id): (u16, u64) = random.random();
    let user = ["ops", "root", "svc-backup", "j.lindqvist", "admin"]
        .choose(random)
        .unwrap();
    let path = ["/", "/api/v2/containers", "/static/app.js?v=12", "/login"]
        .choose(random)
        .unwrap();
    let header = format!("<38>{} {host}", time.strftime("%b %e %T"));
    match (format, random.random_range(0..3)) {
        ("ecs", variant) => {
            let details = match variant {
                0 => format!(
                    r#""category":"authentication","outcome":"success"}},"user":{{"name":"{user}"}},"process":{{"name":"sshd","pid":{port}}},"message":"session opened for {user}""#
                ),
                1 => format!(
                    r#""category":["network"],"action":"allow"}},"destination":{{"ip":"10.2.0.14","port":443}},"network":{{"transport":"tcp","bytes":{port}}}"#
                ),
                _ => format!(
                    r#""category":"web"}},"url":{{"path":"{path}"}},"http":{{"request":{{"method":"GET"}},"response":{{"status_code":200}}}},"user_agent":{{"original":"curl/8.5"}}"#
                ),
            };
            format!(
                r#"{{"@timestamp":"{time:.3}","host":{{"name":"{host}"}},"source":{{"ip":"{address}","port":{port}}},"event":{{"id":"{id:x}",{details}}}"#
            )
        }
        // No layout repeats, which is the worst case for the layout cache.
        ("unique-keys", _) => {
            generate_line("ecs", index, random).replacen('{', &format!(r#"{{"k{index}":1,"#), 1)
        }
        ("sshd", 0) => format!(
            "{header} sshd[{port}]: Failed password for {user} from {address} port {port} ssh2"
        ),
        ("sshd", 1) => format!(
            "{header} sshd[{port}]: Connection closed by authenticating user {user} {address} port {port} [preauth]"
        ),
        ("sshd", _) => format!(
            "{header} sshd[{port}]: pam_unix(sshd:session): session opened for user {user}(uid=1000) by (uid=0)"
        ),
        ("iptables", _) => format!(
            "{header} kernel: [{port}.513897] [UFW BLOCK] IN=eth0 OUT= MAC=02:00:00:9a:ad:92:02:00:00:f1:b9:7f:08:00 SRC={address} DST=10.2.0.14 LEN=44 TOS=0x00 PREC=0x00 TTL=29 ID={port} PROTO=TCP SPT={port} DPT=3389 WINDOW=3072 RES=0x00 SYN URGP=0"
        ),
        ("bind", _) => format!(
            "{header} named[812]: client @0x{id:x} {address}#{port} ({host}.example.com): query: {host}.example.com IN A +E(0)K (10.2.0.53)"
        ),
        ("web", _) => format!(
            r#"{address} - - [{}] "GET {path} HTTP/1.1" 200 {port} "https://example.com/{id:x}" "Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0""#,
            time.strftime("%d/%b/%Y:%T +0000")
        ),
        ("asa", _) => format!(
            "{header} : %ASA-6-302013: Built inbound TCP connection {index} for outside:{address}/{port} ({address}/{port}) to dmz:10.2.0.14/443 (203.0.113.14/443)"
        ),
        _ => format!(
            "{header} systemd[1]: Started session-{index}.scope - Session {index} of User {user}, invocation {id:x}."
        ),
    }
}

fn measure_parser(name: &str, lines: &[&[u8]], mut parse_line: impl FnMut(&[u8])) {
    let mut durations_ns = [(); ROUND_COUNT].map(|()| {
        let start = Instant::now();
        lines.iter().for_each(|line| parse_line(line));
        start.elapsed().as_nanos() as usize / lines.len()
    });
    durations_ns.sort_unstable();
    let [minimum, median, maximum] =
        [0, ROUND_COUNT / 2, ROUND_COUNT - 1].map(|index| durations_ns[index]);
    let byte_count = lines.iter().map(|line| line.len()).sum::<usize>() / lines.len();
    println!("{name:<24} {byte_count:>4} bytes  median {median:>5} ns  range {minimum}-{maximum}");
}

fn main() {
    let filter = std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'))
        .unwrap_or_default();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let formats = [
        "ecs",
        "unique-keys",
        "sshd",
        "iptables",
        "bind",
        "web",
        "asa",
        "unknown",
    ];
    for format in formats
        .into_iter()
        .filter(|format| format.contains(&filter))
    {
        let text: String = (0..LINE_COUNT)
            .map(|index| generate_line(format, index, &mut random) + "\n")
            .collect();
        let lines: Vec<_> = text.lines().map(str::as_bytes).collect();
        let mut parser = Parser::default();
        measure_parser(format, &lines, |line| {
            let event = parser.parse_line(line, NOW_MS).unwrap().unwrap();
            assert!(black_box(event).time_ms.is_some());
        });
        if format == "ecs" && filter.is_empty() {
            measure_parser("  serde_json Value", &lines, |line| {
                black_box(serde_json::from_slice::<serde_json::Value>(line).unwrap());
            });
            measure_parser("  serde_json IgnoredAny", &lines, |line| {
                black_box(serde_json::from_slice::<serde::de::IgnoredAny>(line).unwrap());
            });
        }
    }
}
