//! Seeded rules and events. Every event exists as ECS JSON and as a raw syslog line.

use hmesh_proto::Timestamp;
use hmesh_rules::RuleSource;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

pub(super) const USUAL_RULE_COUNT: usize = 20;
pub(super) const USUAL_EVENTS_PER_S: f64 = 333.0;
pub(super) const USUAL_BATCH_SIZE: usize = 33;
pub(super) const MATCHING_SHARE: f64 = 0.01;
pub(super) const ENTITY_COUNT: f64 = 300_000.0;
const RULE_KIND_COUNT: usize = 6;
pub(super) const USER_AGENTS: [&str; 3] = [
    "Mozilla/5.0 (X11; Linux x86_64; rv:133.0) Gecko/20100101 Firefox/133.0",
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) Chrome/131.0.0.0",
    "curl/8.11.1",
];

/// Rules of six kinds, each with its own indicator, and events of which 1% contain one.
pub(super) struct Workload {
    random: Xoshiro256PlusPlus,
    indicators: Vec<String>,
}

/// The same events in two formats.
#[derive(Default)]
pub(super) struct Events {
    pub(super) json_lines: Vec<String>,
    pub(super) syslog_lines: Vec<String>,
    /// The indexes of the events that match a rule. None matches two.
    pub(super) matching_indexes: Vec<usize>,
}

impl Workload {
    pub(super) fn new(seed: u64, rule_count: usize) -> Self {
        let mut workload = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            indicators: Vec::new(),
        };
        // Indicators are longer than other words, so that no event matches by chance.
        workload.indicators = (0..rule_count)
            .map(|_| workload.generate_word(11..14))
            .collect();
        workload
    }

    fn generate_word(&mut self, lengths: std::ops::Range<usize>) -> String {
        (0..self.random.random_range(lengths))
            .map(|_| self.random.random_range('a'..='z'))
            .collect()
    }

    /// Returns the detection rules, and a correlation that lists them all.
    pub(super) fn build_rules(&self) -> [RuleSource; 2] {
        let (mut detections, mut names, mut weights) =
            (String::new(), String::new(), String::new());
        for (index, word) in self.indicators.iter().enumerate() {
            let selection = match index % RULE_KIND_COUNT {
                0 => format!(
                    "authentication, event.outcome: failure, user.name: [{word}, {word}_admin]"
                ),
                1 => format!(
                    "network, event.action: deny, destination.ip|cidr: {}.0/28",
                    format_subnet(index)
                ),
                2 => format!("network, dns.question.name|endswith: [.{word}.com, .{word}.net]"),
                3 => format!(
                    "web, http.request.method: GET, url.path|contains: [/{word}/, {word}.php]"
                ),
                4 => format!("web, url.path: '/*/{word}/*.html'"),
                _ => format!(
                    "authentication, event.action: sudo, process.command_line|re: 'bin/{word} +--[a-z]+'"
                ),
            };
            detections += &format!(
                "---\ntitle: rule_{index}\nname: rule_{index}\nlogsource: {{product: benchmark}}\ndetection:\n  \
                 selection: {{event.category: {selection}}}\n  filter: {{source.ip|cidr: 192.0.2.0/24}}\n  \
                 condition: selection and not filter\n"
            );
            names += &format!("rule_{index}, ");
            weights += &format!("rule_{index}: 1, ");
        }
        let correlation = format!(
            "name: risk\ncorrelation:\n  type: risk_score\n  rules: [{names}]\n  weights: {{{weights}}}\n  \
             group-by: [entity]\n  aliases: {{entity: {{{}}}}}\n  half-life: 15m\n  timespan: 1h\n  condition: {{gte: 100000}}\n",
            String::from_iter((0..self.indicators.len()).map(|index| {
                match index % RULE_KIND_COUNT {
                    5 => format!("rule_{index}: user.name, "),
                    _ => format!("rule_{index}: source.ip, "),
                }
            }))
        );
        [
            ("detections.yml", detections),
            ("correlation.yml", correlation),
        ]
        .map(|(path, text)| RuleSource {
            path: path.into(),
            text,
        })
    }

    /// Returns `count` new events from the last minute.
    pub(super) fn generate_events(&mut self, count: usize) -> Events {
        let mut events = Events::default();
        let start_ms = hmesh_cluster::get_unix_ms() - 60_000;
        for index in 0..count {
            self.append_event(start_ms + (index * 60_000 / count) as i64, &mut events);
        }
        events
    }

    fn append_event(&mut self, time_ms: i64, events: &mut Events) {
        let rule_index = self.random.random_range(0..self.indicators.len());
        let (mut word, mut subnet) = (
            self.generate_word(3..11),
            format!("192.168.{}", rule_index % 256),
        );
        if self.random.random_bool(MATCHING_SHARE) {
            (word, subnet) = (
                self.indicators[rule_index].clone(),
                format_subnet(rule_index),
            );
            events.matching_indexes.push(events.json_lines.len());
        }
        let entity = self
            .random
            .sample(Zipf::new(ENTITY_COUNT, 1.0).expect("the parameters are positive"))
            as u32;
        let address = std::net::Ipv4Addr::from(0x0a00_0000 + entity);
        let (port, id) = (
            self.random.random_range(1024..=u16::MAX),
            self.random.random::<u64>(),
        );
        let (other_word, host) = (self.generate_word(3..11), format!("crane-{}", id % 40));
        let source = format!(r#""source":{{"ip":"{address}","port":{port}}}"#);
        let (classification, fields, message) = match rule_index % RULE_KIND_COUNT {
            0 => {
                let message = format!("Failed password for {word} from {address} port {port} ssh2");
                (
                    r#""authentication","outcome":"failure""#,
                    format!(r#"{source},"user":{{"name":"{word}"}},"message":"{message}""#),
                    format!("sshd[{port}]: {message}"),
                )
            }
            1 => (
                r#""network","action":"deny","type":["connection","denied"]"#,
                format!(
                    r#"{source},"destination":{{"ip":"{subnet}.9","port":443}},"network":{{"transport":"tcp"}}"#
                ),
                format!(
                    "kernel: [UFW BLOCK] IN=eth0 OUT= MAC=00:08:a2:0c:1f:12:00:c8:8b:e2:d6:87:08:00 SRC={address} DST={subnet}.9 \
                     LEN=60 TOS=0x00 PREC=0x00 TTL=63 ID={port} DF PROTO=TCP SPT={port} DPT=443 WINDOW=64240 RES=0x00 SYN URGP=0"
                ),
            ),
            2 => {
                let name = format!("{other_word}.{word}.com");
                (
                    r#""network","action":"dns_query""#,
                    format!(
                        r#"{source},"dns":{{"question":{{"name":"{name}","type":"A"}}}},"network":{{"protocol":"dns"}}"#
                    ),
                    format!(
                        "named[812]: client @0x7f65100ee4d8 {address}#{port} ({name}): query: {name} IN A +E(0) (10.0.0.53)"
                    ),
                )
            }
            3 | 4 => {
                let path = format!("/{other_word}/{word}/{port}.html");
                let agent = USER_AGENTS
                    .choose(&mut self.random)
                    .expect("the list is not empty");
                let time = jiff::Timestamp::from_millisecond(time_ms)
                    .unwrap_or_default()
                    .strftime("%d/%b/%Y:%T +0000");
                (
                    r#""web""#,
                    format!(
                        r#"{source},"http":{{"request":{{"method":"GET"}},"response":{{"status_code":200}}}},"url":{{"path":"{path}"}},"user_agent":{{"original":"{agent}"}}"#
                    ),
                    format!(
                        r#"nginx: {address} - - [{time}] "GET {path} HTTP/1.1" 200 {port} "-" "{agent}""#
                    ),
                )
            }
            _ => {
                let command = format!("/usr/bin/{word} --{other_word} /var/lib/cargo/{id:x}");
                (
                    r#""authentication","action":"sudo","outcome":"success""#,
                    format!(
                        r#""user":{{"name":"user{entity}"}},"process":{{"name":"sudo","command_line":"{command}"}}"#
                    ),
                    format!(
                        "sudo[{port}]: user{entity} : TTY=pts/0 ; PWD=/srv ; USER=root ; COMMAND={command}"
                    ),
                )
            }
        };
        let time = Timestamp(time_ms);
        events.json_lines.push(format!(
            r#"{{"@timestamp":"{time}","host":{{"name":"{host}"}},"event":{{"id":"{id:016x}","category":{classification}}},{fields}}}"#
        ));
        events
            .syslog_lines
            .push(format!("<38>{time} {host} {message}"));
    }
}

/// Returns the first three octets of the network that a rule tests for.
fn format_subnet(rule_index: usize) -> String {
    format!("100.{}.{}", rule_index / 256, rule_index % 256)
}
