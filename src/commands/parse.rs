//! `hmesh parse`: shows the events that a node would see in a log file.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use hmesh_event::{DeclaredHost, Parser, ParserOptions, ParserSet, TimeZone, UnrecognisedCounts};
use indicatif::ProgressBar;

use super::alerts::format_json;
use super::log_file::open_lines;
use super::rules::{compile_rules, read_sources};
use super::source::FormatArguments;

/// The arguments of `hmesh parse`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The log file, or - for standard input. gzip, bzip2, xz and zstd are decompressed
    file: PathBuf,
    /// The IANA time zone of timestamps that state none
    #[arg(long, default_value = "UTC", value_parser = TimeZone::get)]
    time_zone: TimeZone,
    /// The machine that wrote the lines, or * if each line names it
    #[arg(long)]
    host: Option<DeclaredHost>,
    /// Also use the parsers of this rule directory
    #[arg(long, value_name = "DIR")]
    rules: Option<PathBuf>,
    #[command(flatten)]
    formats: FormatArguments,
}

/// Prints each event to standard output, and each rejected line's reason to standard error.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let parsers = match &arguments.rules {
        Some(directory) => (compile_rules(&read_sources(directory)?)?.pack()).get_parsers(),
        None => hmesh_rules::get_builtin_parsers(),
    };
    arguments.formats.check_parser_names(&parsers)?;
    match print_events(&arguments, parsers) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.with_context(|| format!("cannot parse {}", arguments.file.display())),
    }
}

fn print_events(
    Arguments {
        file,
        time_zone,
        host,
        formats,
        ..
    }: &Arguments,
    parsers: Arc<ParserSet>,
) -> io::Result<()> {
    let mut lines = open_lines(file, &ProgressBar::hidden())?;
    let mut output = BufWriter::new(io::stdout().lock());
    let mut parser = Parser::new(ParserOptions {
        time_zone: time_zone.clone(),
        ..ParserOptions::default()
    });
    parser.set_settings(formats.build_settings(file, host.clone()));
    parser.set_pack_parsers(parsers);
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let (mut has_events, mut has_errors) = (false, false);
    let mut unrecognised_counts = UnrecognisedCounts::default();
    while let Some((line_number, line)) = lines.read_previewed_line(&parser)? {
        match parser.parse_line(line, now_ms) {
            Ok(Some(event)) => {
                let mut object = event.with_derived_fields().to_json();
                object.insert("log.line".into(), line_number.into());
                if event.repeat_count > 1 {
                    object.insert("event.count".into(), event.repeat_count.into());
                }
                writeln!(output, "{}", format_json(&object)?)?;
                unrecognised_counts.add_event(&event);
                has_events = true;
            }
            Ok(None) => {}
            Err(error) => {
                eprintln!("{}:{line_number}: {error}", file.display());
                has_errors = true;
            }
        }
    }
    if has_errors && !has_events {
        return Err(io::Error::other("every line was rejected"));
    }
    output.flush()?;
    if !unrecognised_counts.is_empty() {
        eprintln!("{unrecognised_counts}");
    }
    Ok(())
}
