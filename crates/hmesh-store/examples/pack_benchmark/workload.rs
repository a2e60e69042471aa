//! The observations of Zipf(1) internet addresses under the built-in pack.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use hmesh_correlate::*;
use hmesh_event::CanonicalValue;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::{Arguments, START_MS};

const FIRST_ADDRESS: u32 = Ipv4Addr::new(11, 0, 0, 0).to_bits();
const USER_COUNT: u32 = 5000;
/// The values in a template that each line replaces.
const TEMPLATE_ADDRESS: &str = "12.0.0.1";
const TEMPLATE_NETWORK: &str = "12.0.0.0/24";
const TEMPLATE_USER: &str = "crewmember";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LineKind {
    Login,
    ZoneTransfer,
    PortTouch(u32),
    RootFailure,
    NamedFailure,
    WebProbe,
}

/// One matching log line.
pub struct Line {
    pub kind: LineKind,
    /// The address with rank `r` has a share of about `1 / r` of the lines.
    pub rank: u32,
    pub user: u32,
    pub node: u64,
    pub time_ms: i64,
}

pub fn get_address(rank: u32) -> Ipv4Addr {
    Ipv4Addr::from(FIRST_ADDRESS + rank)
}

fn format_template(kind: LineKind) -> String {
    let (address, user) = (TEMPLATE_ADDRESS, TEMPLATE_USER);
    let message = match kind {
        LineKind::Login => {
            format!("sshd[1]: Accepted password for {user} from {address} port 40000 ssh2")
        }
        LineKind::ZoneTransfer => format!(
            "named[812]: client @0x1 {address}#40000 (example.org): query: example.org IN AXFR -T (10.0.0.5)"
        ),
        LineKind::PortTouch(port) => format!(
            "kernel: [UFW BLOCK] IN=eth0 OUT= SRC={address} DST=10.0.0.5 LEN=60 TTL=50 ID=1 PROTO=TCP SPT=40000 DPT={port} WINDOW=1024 SYN URGP=0"
        ),
        LineKind::RootFailure => {
            format!("sshd[1]: Failed password for root from {address} port 40000 ssh2")
        }
        LineKind::NamedFailure => {
            format!("sshd[1]: Failed password for {user} from {address} port 40000 ssh2")
        }
        LineKind::WebProbe => {
            return format!(
                r#"{{"@timestamp":{START_MS},"host.name":"host","event.category":"web","source.ip":"{address}","url.path":"/.env","url.original":"/.env?1","http.response.status_code":404}}"#
            );
        }
    };
    format!("2027-01-08T00:00:00Z host {message}")
}

fn encode_text(text: String) -> Value {
    Value::new(&CanonicalValue::Text(text.into()))
}

/// Parses one line of each kind, and derives the others from its observation. Parsing all of them
/// would take longer than the work that is measured.
pub struct Workload {
    pub random: ChaCha8Rng,
    extractor: Extractor,
    templates: BTreeMap<LineKind, Observation>,
    /// The encodings of the template's address, network and user.
    placeholders: [Value; 3],
    hosts: Vec<Value>,
    sequences: Vec<u64>,
}

impl Workload {
    pub fn new(rules: Arc<RuleSet>, arguments: &Arguments) -> Self {
        let address = CanonicalValue::Address(TEMPLATE_ADDRESS.parse().expect("an address"));
        Self {
            random: ChaCha8Rng::seed_from_u64(arguments.seed),
            extractor: Extractor::new(rules),
            templates: BTreeMap::new(),
            placeholders: [
                Value::new(&address),
                encode_text(TEMPLATE_NETWORK.into()),
                encode_text(TEMPLATE_USER.into()),
            ],
            hosts: (0..arguments.nodes)
                .map(|node| encode_text(format!("host-{node}")))
                .collect(),
            sequences: vec![0; arguments.nodes as usize],
        }
    }

    pub fn generate_line(&mut self, arguments: &Arguments, time_ms: i64) -> Line {
        let random = &mut self.random;
        // Rounding a log-uniform number from 0.5 gives rank r a share close to 1/r.
        let rank = (2.0 * f64::from(arguments.entities)).powf(random.random()) / 2.0;
        let rank = rank.round() as u32;
        let kind = match random.random::<f64>() {
            share if share < arguments.rare_share => LineKind::Login,
            share if share < 2.0 * arguments.rare_share => LineKind::ZoneTransfer,
            ..0.6 => {
                let index = random.random_range(0..3 + rank as usize % 3);
                LineKind::PortTouch([21, 22, 23, 3389, 5900][index])
            }
            ..0.85 if random.random_bool(arguments.named_share) => LineKind::NamedFailure,
            ..0.85 => LineKind::RootFailure,
            _ => LineKind::WebProbe,
        };
        let user = match kind {
            LineKind::NamedFailure => random.random_range(0..USER_COUNT),
            LineKind::Login => rank % USER_COUNT,
            _ => USER_COUNT,
        };
        let node = random.random_range(0..arguments.nodes);
        let lag_ms = i64::from(node == 0) * arguments.lag_minutes * 60_000;
        Line {
            kind,
            rank,
            user,
            node,
            time_ms: time_ms - time_ms % 1000 - lag_ms,
        }
    }

    pub fn build_observation(&mut self, line: &Line) -> (Observation, ObservationOrigin<'static>) {
        let template = self.templates.entry(line.kind).or_insert_with(|| {
            let (mut parser, text) = (hmesh_event::Parser::default(), format_template(line.kind));
            let event = parser.parse_line(text.as_bytes(), START_MS).ok().flatten();
            let mut observations = Vec::new();
            (self.extractor).extract_observations(&event.expect("an event"), &mut observations);
            observations.pop().expect("the built-in pack matches it")
        });
        let mut observation = Observation {
            time_ms: line.time_ms,
            fingerprint: self.random.random(),
            host: Some(self.hosts[line.node as usize].clone()),
            ..template.clone()
        };
        for ObservedField { value, .. } in &mut observation.fields {
            *value = match self.placeholders.iter().position(|other| other == value) {
                Some(0) => Value::new(&CanonicalValue::Address(get_address(line.rank).into())),
                Some(1) => encode_text(format!("{}/24", get_address(line.rank & !255))),
                Some(_) => encode_text(format!("crew{}", line.user)),
                None => continue,
            };
        }
        self.sequences[line.node as usize] += 1;
        let origin = ObservationOrigin {
            source: Source {
                site: 0,
                node: line.node,
                log: line.node,
                sequence: self.sequences[line.node as usize],
            },
            site_name: "port",
            ..Default::default()
        };
        (observation, origin)
    }
}
