//! The blind spots of a node's inputs: silent hosts, wrong clocks and lines that lack a format or a host.
//!
//! Host and program names come from log text, so their number and length are bounded.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Instant;

use hmesh_event::Event;
use hmesh_runtime::metrics::MetricsWriter;
use serde::{Deserialize, Serialize};

use super::hosts::{HostTable, SKEW_THRESHOLD_MS};

const MAX_PROGRAMS: usize = 100;
/// Spares most batches the growth of their tables.
const INITIAL_NAME_COUNT: usize = 48;
const MAX_NAME_BYTES: usize = 64;
const MAX_SERIES_PER_METRIC: usize = MAX_PROGRAMS + 1;
const UNKNOWN_NAME: &str = "unknown";
/// Stands for the programs beyond [`MAX_PROGRAMS`].
const OTHER_PROGRAMS: &str = "other";

/// A class of [`InputProblem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InputProblemKind {
    /// A host has sent nothing for `value` seconds, much longer than it usually pauses.
    SilentSource,
    /// A host's events are dated `value` seconds after their receipt. Whole hours suggest a wrong zone.
    ClockSkew,
    /// No format recognised `value` lines of a program since the node started.
    UnrecognisedLines,
    /// `value` matching lines of a file name no host, so another server's equal lines count with them once.
    UndeclaredHost,
    /// `value` lines of a source gave no evidence, because they follow an entry of nginx's error log.
    NginxErrorLog,
}

/// The kinds whose value is a number of lines.
const LINE_KINDS: [InputProblemKind; 3] = [
    InputProblemKind::UnrecognisedLines,
    InputProblemKind::UndeclaredHost,
    InputProblemKind::NginxErrorLog,
];

/// One reason why a node may be missing evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputProblem {
    /// What is wrong.
    pub kind: InputProblemKind,
    /// The host, program or source, in at most 64 bytes.
    pub subject: String,
    /// The size of the problem, in the unit of `kind`.
    pub value: i64,
    /// The start of a recent line, if the kind is `unrecognised_lines`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample: Option<String>,
}

/// The worst problems of a node's inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputHealth {
    /// Sorted by kind, and then from the largest.
    pub problems: Vec<InputProblem>,
    /// The number of further problems.
    pub omitted_count: usize,
}

/// The distinct names in one batch, with a value each.
type NameTable<T> = indexmap::IndexMap<String, T, foldhash::fast::RandomState>;

fn get_entry<'a, T: Default>(table: &'a mut NameTable<T>, name: &str) -> &'a mut T {
    let name = match name {
        "" => UNKNOWN_NAME,
        _ => &name[..name.floor_char_boundary(MAX_NAME_BYTES)],
    };
    if table.capacity() == 0 {
        table.reserve(INITIAL_NAME_COUNT);
    }
    let index = (table.get_index_of(name))
        .unwrap_or_else(|| table.insert_full(name.into(), T::default()).0);
    &mut table[index]
}

/// Shortens `path` to the part that best identifies a file.
fn keep_end(path: &str) -> &str {
    &path[path.ceil_char_boundary(path.len().saturating_sub(MAX_NAME_BYTES))..]
}

/// What one batch shows of its sources.
#[derive(Default)]
pub struct SourceSamples {
    /// The clock skew of each host, if it has one.
    skews_ms: NameTable<Option<i64>>,
    unrecognised_counts: NameTable<i64>,
    /// One line for each of the first [`MAX_PROGRAMS`] of those programs.
    unrecognised_lines: NameTable<String>,
    hostless_counts: NameTable<i64>,
    blocked_counts: NameTable<i64>,
}

impl SourceSamples {
    pub fn add_event(&mut self, event: &Event<'_>, received_ms: i64) {
        let entry = get_entry(
            &mut self.skews_ms,
            event.get("host.name").unwrap_or_default(),
        );
        let skew_ms = event
            .time_ms
            .map_or(0, |time_ms| time_ms.saturating_sub(received_ms));
        if skew_ms.unsigned_abs() > SKEW_THRESHOLD_MS {
            entry.get_or_insert(skew_ms);
        }
        if let Some(program) = event.get_unrecognised_program() {
            let count = get_entry(&mut self.unrecognised_counts, program);
            *count += 1;
            if *count == 1 && self.unrecognised_lines.len() < MAX_PROGRAMS {
                *get_entry(&mut self.unrecognised_lines, program) = event.format_sample();
            }
        }
        if let Some(source) = event.get_blocked_source() {
            *get_entry(&mut self.blocked_counts, keep_end(source)) += 1;
        }
    }

    /// Counts a matching line of the file at `path` that names no host.
    pub fn add_hostless_line(&mut self, path: &str) {
        *get_entry(&mut self.hostless_counts, keep_end(path)) += 1;
    }
}

/// The hosts and programs that a node has seen since it started.
#[derive(Default)]
pub struct SourceTracker {
    pub hosts: HostTable,
    /// For each of [`LINE_KINDS`], by program or source.
    line_counts: [HashMap<String, i64>; LINE_KINDS.len()],
    /// A recent unrecognised line of each program that is counted by name.
    unrecognised_lines: HashMap<String, String>,
}

impl SourceTracker {
    pub fn add_samples(&mut self, samples: &SourceSamples, now: Instant) {
        for (name, skew_ms) in &samples.skews_ms {
            self.hosts.record_host(name, *skew_ms, now);
        }
        let tables = [
            &samples.unrecognised_counts,
            &samples.hostless_counts,
            &samples.blocked_counts,
        ];
        for (counts, table) in self.line_counts.iter_mut().zip(tables) {
            for (program, count) in table {
                if let Some(total_count) = counts.get_mut(program) {
                    *total_count += count;
                } else {
                    let program = if counts.len() < MAX_PROGRAMS {
                        program
                    } else {
                        OTHER_PROGRAMS
                    };
                    *counts.entry(program.into()).or_default() += count;
                }
            }
        }
        let [unrecognised_counts, ..] = &self.line_counts;
        let lines = samples.unrecognised_lines.iter();
        let lines = lines.filter(|(program, _)| unrecognised_counts.contains_key(*program));
        (self.unrecognised_lines)
            .extend(lines.map(|(program, line)| (program.clone(), line.clone())));
    }

    /// Returns the `max_count` worst problems of each kind.
    pub fn get_health(&self, max_count: usize, now: Instant) -> InputHealth {
        let mut all_problems = self.hosts.list_problems(now);
        for (kind, counts) in LINE_KINDS.into_iter().zip(&self.line_counts) {
            all_problems.extend(counts.iter().map(|(name, count)| (kind, name, *count)));
        }
        all_problems
            .sort_unstable_by_key(|&(kind, name, value)| (kind, Reverse(value.abs()), name));
        let problems: Vec<_> = all_problems
            .chunk_by(|left, right| left.0 == right.0)
            .flat_map(|problems| problems.iter().take(max_count))
            .map(|&(kind, name, value)| InputProblem {
                kind,
                subject: name.clone(),
                value,
                sample: (kind == InputProblemKind::UnrecognisedLines)
                    .then(|| self.unrecognised_lines.get(name).cloned())
                    .flatten(),
            })
            .collect();
        InputHealth {
            omitted_count: all_problems.len() - problems.len(),
            problems,
        }
    }

    pub fn write_metrics(&self, writer: &mut MetricsWriter) {
        let health = self.get_health(MAX_SERIES_PER_METRIC, Instant::now());
        for problems in health
            .problems
            .chunk_by(|left, right| left.kind == right.kind)
        {
            let (writer, label) = match problems[0].kind {
                InputProblemKind::SilentSource => {
                    let help = "Time since the last event, for hosts that usually pause much less.";
                    (writer.begin_gauge("source_silence_seconds", help), "host")
                }
                InputProblemKind::ClockSkew => {
                    let help = "Event time minus receipt time, if it was recently over 5 minutes.";
                    (
                        writer.begin_gauge("source_clock_skew_seconds", help),
                        "host",
                    )
                }
                InputProblemKind::UnrecognisedLines => {
                    let help = "Lines that no log format recognised.";
                    (
                        writer.begin_counter("ingest_unrecognised_lines", help),
                        "program",
                    )
                }
                InputProblemKind::UndeclaredHost => {
                    let help = "Matching lines of a file that name no host.";
                    (writer.begin_counter("ingest_hostless_lines", help), "path")
                }
                InputProblemKind::NginxErrorLog => {
                    let help =
                        "Lines that gave no evidence, because they follow an nginx error entry.";
                    (writer.begin_counter("ingest_blocked_lines", help), "source")
                }
            };
            for problem in problems {
                writer.write_sample(&[(label, &problem.subject)], problem.value);
            }
        }
        writer.add_drops("ingest", "host_table_full", self.hosts.untracked_count);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::pipeline::hosts::MAX_HOSTS;

    #[test]
    fn only_a_host_that_pauses_much_longer_than_usual_is_silent() {
        let (mut tracker, start) = (SourceTracker::default(), Instant::now());
        let mut silent_minutes = Vec::new();
        for minute in 0..1000 {
            let (mut samples, now) = (
                SourceSamples::default(),
                start + Duration::from_mins(minute),
            );
            let is_down = (100..500).contains(&minute) || minute >= 900;
            for (name, is_active) in [
                ("busy", !is_down),
                ("hourly", minute % 60 == 0),
                ("once", minute == 0),
            ] {
                if is_active {
                    get_entry(&mut samples.skews_ms, name);
                }
            }
            tracker.add_samples(&samples, now);
            for problem in tracker.get_health(8, now).problems {
                assert_eq!(
                    (problem.kind, &*problem.subject),
                    (InputProblemKind::SilentSource, "busy")
                );
                silent_minutes.push(minute);
            }
        }
        assert_eq!(silent_minutes, Vec::from_iter((114..500).chain(944..1000)));
    }

    #[test]
    fn many_names_leave_the_tables_and_the_summary_bounded() {
        let (mut tracker, mut samples, now) = (
            SourceTracker::default(),
            SourceSamples::default(),
            Instant::now(),
        );
        for index in 0..MAX_HOSTS + 5 {
            let name = format!("{index}{}", "é".repeat(100));
            *get_entry(&mut samples.skews_ms, &name) = Some(-1000 * (1000 + index as i64));
            *get_entry(&mut samples.unrecognised_counts, &name) += 1;
        }
        tracker.add_samples(&samples, now);
        let health = tracker.get_health(1, now);
        let values = Vec::from_iter(health.problems.iter().map(|problem| problem.value));
        assert_eq!(
            values,
            [
                -(999 + MAX_HOSTS as i64),
                (MAX_HOSTS + 5 - MAX_PROGRAMS) as i64
            ]
        );
        assert_eq!(health.problems[0].subject.len(), MAX_NAME_BYTES);
        assert_eq!(
            (health.omitted_count, tracker.hosts.untracked_count),
            (MAX_HOSTS + MAX_PROGRAMS - 1, 5)
        );
        // The idle hosts make room.
        let later = now + Duration::from_mins(15);
        tracker.hosts.record_host("new", Some(1_000_000), later);
        assert_eq!(tracker.hosts.list_problems(later).len(), 1);
    }
}
