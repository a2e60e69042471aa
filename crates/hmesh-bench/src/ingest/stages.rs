//! The cost of parsing and of matching, in this process and without I/O.

use std::hint::black_box;
use std::time::Instant;

use hmesh_event::{Event, Parser};
use hmesh_rules::{MatchState, RulePack, RuleSource};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::lines::{CorpusMessages, Lines, generate_line};
use super::workload::{MATCHING_SHARE, Workload};
use super::{IngestOptions, sigmahq};

/// Too many for the branch predictor to learn.
const EVENT_COUNT: usize = 20_000;
const PASS_COUNT: usize = 30;

pub(super) fn measure_stages(options: &IngestOptions) -> anyhow::Result<()> {
    println!("Nanoseconds per event without I/O: the fastest of {PASS_COUNT} passes");
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let builtin_rules = hmesh_rules::get_default_sources();
    let lines = Lines::generate(EVENT_COUNT, MATCHING_SHARE, random, generate_line);
    measure_pack("built-in pack, generated", &builtin_rules, &lines.texts)?;
    if let Some(corpus) = &options.corpus {
        let messages = CorpusMessages::read(corpus)?;
        let lines = Lines::generate(
            EVENT_COUNT,
            MATCHING_SHARE,
            random,
            |time_ms, is_matching, random| messages.generate_line(time_ms, is_matching, random),
        );
        measure_pack("built-in pack, corpus", &builtin_rules, &lines.texts)?;
        let lines = Lines::generate(EVENT_COUNT, MATCHING_SHARE, random, sigmahq::generate_event);
        measure_pack("SigmaHQ, JSON", &sigmahq::read_rules(corpus)?, &lines.texts)?;
    }
    for rule_count in [20, 2000] {
        let mut workload = Workload::new(options.seed, rule_count);
        let (rules, events) = (
            workload.build_rules(),
            workload.generate_events(EVENT_COUNT),
        );
        measure_pack(
            &format!("{rule_count} rules, JSON"),
            &rules,
            &events.json_lines,
        )?;
        measure_pack(
            &format!("{rule_count} rules, syslog"),
            &rules,
            &events.syslog_lines,
        )?;
    }
    Ok(())
}

fn measure_pack(label: &str, sources: &[RuleSource], lines: &[String]) -> anyhow::Result<()> {
    let start = Instant::now();
    let pack = RulePack::compile(sources)?;
    let load_time = start.elapsed();
    let mut state = MatchState::default();
    // Contiguous, as in a request body.
    let body = lines.join("\n");
    let lines = &Vec::from_iter(body.lines());
    let (mut parse_ns, mut total_ns) = (f64::MAX, f64::MAX);
    for _ in 0..PASS_COUNT {
        parse_ns = parse_ns.min(time_pass(lines, |event| event.fields().len())?);
        total_ns = total_ns.min(time_pass(lines, |event| {
            pack.match_event(event, &mut state).len()
        })?);
    }
    let match_ns = total_ns - parse_ns;
    println!("  {label:26} parse {parse_ns:4.0}, match {match_ns:4.0}; loaded in {load_time:.1?}");
    Ok(())
}

fn time_pass(
    lines: &[&str],
    mut consume_event: impl FnMut(&Event) -> usize,
) -> anyhow::Result<f64> {
    let (mut parser, now_ms, start) = (
        Parser::default(),
        hmesh_cluster::get_unix_ms(),
        Instant::now(),
    );
    for line in lines {
        black_box(
            parser
                .parse_line(line.as_bytes(), now_ms)?
                .as_ref()
                .map(&mut consume_event),
        );
    }
    Ok(start.elapsed().as_nanos() as f64 / lines.len() as f64)
}
