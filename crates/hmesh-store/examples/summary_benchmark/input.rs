//! The observations of a fleet, in order of time.

use std::collections::{BTreeMap, HashMap};
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use hmesh_correlate::{Extractor, Observation, ObservationOrigin, RuleSet, Source};
use hmesh_event::{Parser, ParserOptions};
use hmesh_log::{LogId, Position, Stream};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::Arguments;

/// 2027-01-08T00:00:00Z.
const START_MS: i64 = 1_799_366_400_000;
const ADDRESS_COUNT: u32 = 200_000;
const SHORE_SITE_COUNT: u32 = 15;
const NODES_PER_SITE: u64 = 250;

pub type Entries = Box<dyn Iterator<Item = (Observation, ObservationOrigin<'static>)>>;

fn build_source(site: u32, node: u64, sequence: u64) -> Source {
    let log = LogId {
        site: hmesh_identity::SiteId(site),
        stream: Stream::Evidence,
        origin: hmesh_identity::NodeId(node.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
        epoch: LogId::EPOCH_LIMIT - 1 - node,
    };
    Position { log, sequence }.into()
}

/// Reads the files `SITE-NNN.log` of `directory`.
pub fn read_logs(directory: &Path, rules: &Arc<RuleSet>) -> std::io::Result<Entries> {
    let paths = std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<std::io::Result<Vec<_>>>()?;
    paths.sort();
    let (mut entries, mut sites) = (Vec::new(), BTreeMap::new());
    for (node, path) in (0..).zip(&paths) {
        let name = (path
            .file_name()
            .and_then(|name| name.to_str()?.strip_suffix(".log")))
        .and_then(|stem| stem.rsplit_once('-'));
        let Some((site_name, _)) = name else { continue };
        let (site_name, next_site): (&'static str, _) =
            (site_name.to_owned().leak(), sites.len() as u32);
        let site = *sites.entry(site_name).or_insert(next_site);
        let is_satellite = site_name.starts_with("vessel");
        let mut parser = Parser::new(ParserOptions {
            count_equal_lines: true,
            ..Default::default()
        });
        let (mut extractor, mut observations) = (Extractor::new(rules.clone()), Vec::new());
        extractor.set_site(site_name, is_satellite);
        for line in std::fs::read(path)?.split(|byte| *byte == b'\n') {
            if let Ok(Some(event)) = parser.parse_line(line, START_MS) {
                extractor.extract_observations(&event, &mut observations);
            }
        }
        entries.extend((0..).zip(observations).map(|(sequence, observation)| {
            let origin = ObservationOrigin {
                source: build_source(site, node, sequence),
                site_name,
                is_satellite,
                is_flooded: false,
            };
            (observation, origin)
        }));
    }
    entries.sort_by_key(|(observation, _)| observation.time_ms);
    Ok(Box::new(entries.into_iter()))
}

fn format_message(address: Ipv4Addr, kind: u32) -> String {
    match kind {
        0..12 => format!(
            "kernel: [UFW BLOCK] IN=eth0 OUT= SRC={address} DST=10.0.0.5 PROTO=TCP SPT=40000 DPT={} SYN",
            [21, 22, 23, 3389, 5900, 22][kind as usize / 2]
        ),
        12..17 => format!("sshd[1]: Failed password for root from {address} port 40000 ssh2"),
        _ => format!(
            r#"nginx: {address} - - [08/Jan/2027:00:00:00 +0000] "GET /.env HTTP/1.1" 404 153 "-" "curl/8.5.0""#
        ),
    }
}

/// Generates the unthinned lines that every `stride`th of Zipf(1) internet addresses causes ashore.
pub fn generate_entries(arguments: &Arguments, rules: &Arc<RuleSet>) -> Entries {
    let get_weight = |rank: u32| 1.0 / f64::from(rank);
    let ranks = Vec::from_iter(
        (arguments.stride / 2 + 1..=ADDRESS_COUNT).step_by(arguments.stride as usize),
    );
    let weights = rand::distr::weighted::WeightedIndex::new(ranks.iter().copied().map(get_weight))
        .expect("the stride leaves an address");
    let rate =
        arguments.rate * weights.total_weight() / (1..=ADDRESS_COUNT).map(get_weight).sum::<f64>();
    let (mut random, mut extractor) = (ChaCha8Rng::seed_from_u64(0), Extractor::new(rules.clone()));
    let stride = u64::from(arguments.stride);
    let (mut templates, mut sequences) = (HashMap::new(), HashMap::new());
    Box::new(
        (0..(rate * arguments.hours * 3600.0) as u64).map(move |index| {
            // Each address has a network of its own.
            let address =
                Ipv4Addr::from((11 << 24) + (ranks[weights.sample(&mut random)] << 8) + 1);
            let kind = random.random_range(0..20);
            let template: &Observation = templates.entry((address, kind)).or_insert_with(|| {
                let line = format!(
                    "2027-01-08T00:00:00Z host {}",
                    format_message(address, kind)
                );
                let (mut parser, mut observations) = (Parser::default(), Vec::new());
                let event = parser.parse_line(line.as_bytes(), START_MS).ok().flatten();
                extractor.extract_observations(&event.expect("an event"), &mut observations);
                observations.pop().expect("the built-in pack matches it")
            });
            let observation = Observation {
                time_ms: START_MS + (index as f64 / rate) as i64 * 1000,
                fingerprint: random.random(),
                ..template.clone()
            };
            let site = random.random_range(0..SHORE_SITE_COUNT);
            let node = u64::from(site) * NODES_PER_SITE + random.random_range(0..NODES_PER_SITE);
            let sequence: &mut u64 = sequences.entry(node).or_default();
            *sequence += stride;
            let origin = ObservationOrigin {
                source: build_source(site, node, *sequence),
                site_name: "port",
                ..Default::default()
            };
            (observation, origin)
        }),
    )
}
