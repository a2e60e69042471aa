//! `hmesh rules test`: runs log files through a node's extractor and engine, without a mesh.

use std::{
    collections::BTreeSet,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use hmesh_correlate::{Engine, Extractor, Fact, Finding, MemoryIndex, RuleSet, Source};
use hmesh_event::{Parser, ParserOptions, TimeZone};
use hmesh_proto::{Alert, Timestamp};
use indicatif::ProgressBar;

use crate::commands::log_file::{RejectionLog, open_lines};

/// The arguments of `hmesh rules test`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The rule directory, or `builtin`
    directory: PathBuf,
    /// Log files. Each is the log of one node, and an alert needs evidence from two
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The IANA time zone of timestamps that state none
    #[arg(long, default_value = "UTC", value_parser = TimeZone::get)]
    time_zone: TimeZone,
}

/// Prints the alerts to standard output in event time order, and a summary to standard error.
pub fn run(mut arguments: Arguments) -> anyhow::Result<()> {
    let rules = Arc::new(super::compile_rules(&super::read_sources(
        &arguments.directory,
    )?)?);
    let mut seen_paths = BTreeSet::new();
    arguments
        .files
        .retain(|path| seen_paths.insert(path.clone()));
    let mut replay = Replay {
        extractor: Extractor::new(rules.clone()),
        engine: Engine::new(rules.clone(), Box::new(MemoryIndex::default())),
        rules,
        time_zone: arguments.time_zone,
        now_ms: jiff::Timestamp::now().as_millisecond(),
    };
    for (node, path) in (0..).zip(&arguments.files) {
        replay
            .read_file(path, node)
            .with_context(|| format!("cannot read {}", path.display()))?;
    }
    let alerts = replay.find_alerts(&arguments.files);
    match print_alerts(&alerts) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        result => result?,
    }
    eprintln!("alerts: {}", alerts.len());
    if arguments.files.len() == 1 {
        eprintln!("note: one file is one node, and an alert needs evidence from two nodes");
    }
    Ok(())
}

struct Replay {
    rules: Arc<RuleSet>,
    extractor: Extractor,
    engine: Engine,
    time_zone: TimeZone,
    now_ms: i64,
}

impl Replay {
    fn read_file(&mut self, path: &Path, node: u64) -> io::Result<()> {
        let progress = ProgressBar::new(path.metadata()?.len());
        let mut lines = open_lines(path, &progress)?;
        let mut parser = Parser::new(ParserOptions {
            time_zone: self.time_zone.clone(),
            count_equal_lines: true,
        });
        let mut source = Source {
            site: 0,
            node,
            log: node,
            sequence: 0,
        };
        let (mut event_count, mut rejections) = (0u64, RejectionLog::new(&progress));
        let mut contributions = Vec::new();
        while let Some((line_number, line)) = lines.read_line()? {
            match parser.parse_line(line, self.now_ms) {
                Ok(None) => {}
                Ok(Some(event)) => match event.require_time() {
                    Ok(_) => {
                        event_count += 1;
                        self.extractor
                            .extract_contributions(&event, &mut contributions);
                    }
                    Err(error) => rejections.report_line(path, line_number, error),
                },
                Err(error) => rejections.report_line(path, line_number, error),
            }
            for contribution in contributions.drain(..) {
                self.engine.insert(Fact {
                    contribution,
                    source,
                });
                source.sequence += 1;
            }
        }
        progress.finish_and_clear();
        eprintln!(
            "{}: events: {event_count}, contributions: {}, rejected lines: {}",
            path.display(),
            source.sequence,
            rejections.count
        );
        Ok(())
    }

    /// Decides only after all files are read, so that their order cannot change the result.
    fn find_alerts(&mut self, paths: &[PathBuf]) -> Vec<Alert> {
        let name_source = |source: &Source| {
            (
                paths[source.node as usize].display().to_string(),
                String::new(),
            )
        };
        let mut alerts = std::collections::BTreeMap::new();
        loop {
            if let Some(episode) = self.engine.poll_candidate() {
                if let Finding::Found(witness) = self.engine.find_witness(&episode, &|_| true)
                    && let Some(rule) = self.rules.get_rule(episode.key.rule)
                {
                    self.engine.mark_decided(&episode);
                    let alert = Alert {
                        detected_at: Timestamp(self.now_ms),
                        detected_by: "rules test".into(),
                        ..Alert::from_witness(rule, &episode.key, &witness, &name_source)
                    };
                    // The engine may forget a decision, and then finds the same witness again.
                    alerts.insert((witness.time_ms, episode), alert);
                }
            } else if self.engine.has_work() {
                self.engine.run_work();
            } else {
                return alerts.into_values().collect();
            }
        }
    }
}

fn print_alerts(alerts: &[Alert]) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    for (sequence, alert) in (1u64..).zip(alerts) {
        let mut object = serde_json::to_value(alert)?;
        object["sequence"] = sequence.into();
        object["received_at"] = alert.detected_at.to_string().into();
        writeln!(output, "{object}")?;
    }
    output.flush()
}
