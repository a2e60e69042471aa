//! Counts the lines that no format recognised.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use crate::Event;

/// Senders choose program names, so their number and length are bounded.
const MAX_PROGRAM_COUNT: usize = 100;
const MAX_PROGRAM_BYTES: usize = 48;
const MAX_DISPLAYED_PROGRAM_COUNT: usize = 10;
const MAX_SAMPLE_CHARACTERS: usize = 200;

impl Event<'_> {
    /// Returns the start of the line, with its control characters escaped.
    pub fn format_sample(&self) -> String {
        let mut sample = String::new();
        for character in self.line().chars().take(MAX_SAMPLE_CHARACTERS) {
            match character.is_control() {
                true => sample.extend(character.escape_default()),
                false => sample.push(character),
            }
        }
        sample
    }
}

/// Line counts by program. A line without a program counts under `(none)`, and one whose program
/// is not a plain name or exceeds the bounds under `(other)`.
#[derive(Clone, Debug, Default)]
pub struct UnrecognisedCounts {
    programs: BTreeMap<Box<str>, u64>,
    /// The start of the first line of each program.
    samples: BTreeMap<Box<str>, String>,
    /// The lines that followed an entry of nginx's error log.
    blocked_count: u64,
}

impl UnrecognisedCounts {
    /// Counts the line of `event` if no format recognised it.
    #[inline]
    pub fn add_event(&mut self, event: &Event<'_>) {
        if let Some(program) = event.get_unrecognised_program() {
            let program_count = self.programs.len();
            self.add_count(program, 1);
            if self.programs.len() > program_count {
                let mut programs = self.programs.keys();
                let added = programs.find(|name| !self.samples.contains_key(*name));
                (self.samples).extend(added.map(|name| (name.clone(), event.format_sample())));
            }
        }
        self.blocked_count += u64::from(event.get_blocked_source().is_some());
    }

    /// Counts `line_count` lines of `program`.
    pub fn add_count(&mut self, program: &str, line_count: u64) {
        let program = if program.is_empty() {
            "(none)"
        } else {
            program
        };
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./()@".contains(&byte);
        if let Some(count) = self.programs.get_mut(program) {
            *count += line_count;
        } else if program == "(other)"
            || (self.programs.len() < MAX_PROGRAM_COUNT
                && program.len() <= MAX_PROGRAM_BYTES
                && program.bytes().all(is_name_byte))
        {
            self.programs.insert(program.into(), line_count);
        } else {
            self.add_count("(other)", line_count);
        }
    }

    /// Returns each program and its line count.
    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.programs
            .iter()
            .map(|(program, count)| (&**program, *count))
    }

    /// Returns whether every line was recognised.
    pub fn is_empty(&self) -> bool {
        self.programs.is_empty() && self.blocked_count == 0
    }
}

impl fmt::Display for UnrecognisedCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.blocked_count > 0 {
            writeln!(
                formatter,
                "lines that follow an nginx error entry, and are not parsed unless --format is given: {}",
                self.blocked_count
            )?;
        }
        let mut counts = Vec::from_iter(self.iter());
        counts.sort_by_key(|(_, count)| Reverse(*count));
        let total: u64 = self.programs.values().sum();
        write!(formatter, "lines in no recognised format: {total}")?;
        for (program, count) in counts.iter().take(MAX_DISPLAYED_PROGRAM_COUNT) {
            write!(formatter, "\n  {program}: {count}")?;
            if let Some(sample) = self.samples.get(*program) {
                write!(formatter, "\n    {sample}")?;
            }
        }
        match counts.len().saturating_sub(MAX_DISPLAYED_PROGRAM_COUNT) {
            0 => Ok(()),
            omitted_count => write!(formatter, "\n  and {omitted_count} more programs"),
        }
    }
}
