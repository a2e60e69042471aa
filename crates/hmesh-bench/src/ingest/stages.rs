//! The cost of parsing and of matching, in this process and without I/O.

use std::hint::black_box;
use std::time::Instant;

use hmesh_event::{Event, Parser};
use hmesh_rules::{MatchState, RulePack, RuleSource};

use super::IngestOptions;
use super::workload::Workload;

/// Too many for the branch predictor to learn.
const EVENT_COUNT: usize = 20_000;
const PASS_COUNT: usize = 30;

pub(super) fn measure_stages(options: &IngestOptions) -> anyhow::Result<()> {
    println!("Nanoseconds per event without I/O: the fastest of {PASS_COUNT} passes");
    for &rule_count in &options.rule_counts {
        let workload = Workload::new(options.seed, rule_count.into());
        measure_pack(
            &format!("{rule_count} rules"),
            &workload.build_rules(),
            workload,
        )?;
    }
    measure_pack(
        "built-in",
        &hmesh_rules::get_default_sources(),
        Workload::new(options.seed, 20),
    )
}

fn measure_pack(label: &str, sources: &[RuleSource], mut workload: Workload) -> anyhow::Result<()> {
    let start = Instant::now();
    let pack = RulePack::compile(sources)?;
    print!("  {label:12} loaded in {:7.1?}", start.elapsed());
    let events = workload.generate_events(EVENT_COUNT);
    let mut state = MatchState::default();
    for (format, lines) in [
        ("JSON", &events.json_lines),
        ("syslog", &events.syslog_lines),
    ] {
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
        print!(
            "; {format}: parse {parse_ns:.0}, match {:.0}",
            total_ns - parse_ns
        );
    }
    println!();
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
