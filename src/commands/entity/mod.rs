//! `hmesh entity`: prints what a console or node knows of an address, user or domain.

mod values;
mod values_file;

use std::io::Write;
use std::path::PathBuf;

use hmesh_alerts::{EntityEvent, EntityReport, LineStatus, LogLine, MissingSite, Timestamp};
use hmesh_console::ApiClient;
use reqwest::Method;
use tabwriter::TabWriter;

use super::alerts::{format_fields, format_json};
use super::server::ServerArguments;

const EVENT_HEADER: &str = "TIME\tNODE\tHOST\tRULES\tFIELDS";

/// The arguments of `hmesh entity`.
#[derive(clap::Args)]
pub struct Arguments {
    /// An address, network, user, host, domain or URL to find in any field; or a field such as user.name
    #[arg(value_name = "VALUE|FIELD", required_unless_present = "values")]
    first_word: Option<String>,
    /// The exact value of that field
    value: Option<String>,
    /// Check the values in this file, one on each line; - reads standard input
    #[arg(long, value_name = "FILE", conflicts_with_all = ["first_word", "limit", "before", "lines"])]
    values: Option<PathBuf>,
    /// The most events to print, from the newest; at most 1000
    #[arg(long, default_value_t = 50)]
    limit: u32,
    /// Continue after the page that printed this cursor
    #[arg(long, value_name = "CURSOR")]
    before: Option<String>,
    /// Only events from this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only events before this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Fetch each event's original log line from its node
    #[arg(long)]
    lines: bool,
    /// Print the API's reply
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    server: ServerArguments,
}

fn parse_time(text: &str) -> Result<Timestamp, jiff::Error> {
    Ok(Timestamp(text.parse::<jiff::Timestamp>()?.as_millisecond()))
}

/// Prints the entity's scores and one page of its events, or the matches of a file of values.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let values = (arguments.values.as_deref().map(values::read_values)).transpose()?;
    let (since, until) = (arguments.since, arguments.until);
    let print_json = |text| writeln!(std::io::stdout(), "{text}");
    (arguments.server).run_with_client(async |client: &ApiClient| {
        if let Some(values) = &values {
            let report = values::check_values(client, values, (since, until)).await?;
            match arguments.json {
                true => print_json(format_json(&report)?)?,
                false => values::print_report(values, &report)?,
            }
            let has_answer = report.unanswered_sites.len() < report.searched_sites.len();
            anyhow::ensure!(has_answer, "no site answered, so nothing was checked");
            return Ok(());
        }
        let first_word = arguments.first_word.as_deref().unwrap_or_default();
        let (field, value) =
            (arguments.value.as_deref()).map_or(("*", first_word), |value| (first_word, value));
        let request = (client.build_request(Method::GET, "/v1/entity"))
            .query(&[("field", field), ("value", value)])
            .query(&[
                ("typed", arguments.value.is_none()),
                ("lines", arguments.lines),
            ])
            .query(&[("limit", arguments.limit)])
            .query(&[("before", &arguments.before)])
            .query(&[("since", since), ("until", until)]);
        let report: EntityReport = ApiClient::send(request).await?.json().await?;
        if arguments.json {
            return Ok(print_json(format_json(&report)?)?);
        }
        anyhow::ensure!(
            report.scanned || !report.searched_rules.is_empty(),
            "no correlation rule groups by {field:?} alone"
        );
        Ok(print_report(&report)?)
    })
}

fn format_missing_site(missing: &MissingSite) -> String {
    let since = (missing.since).map_or(String::new(), |time| format!(" since {time}"));
    format!("{}{since}", missing.site.escape_debug())
}

/// Returns the columns of [`EVENT_HEADER`].
fn format_event(event: &EntityEvent) -> String {
    let host = event.host.as_deref().unwrap_or("-").escape_debug();
    let rules = Vec::from_iter(event.rules.iter().map(String::as_str)).join(",");
    let (node, rules) = (event.node.escape_debug(), rules.escape_debug());
    let fields = format_fields(&event.fields);
    format!("{}\t{node}\t{host}\t{rules}\t{fields}", event.time)
}

fn format_line(original: &LogLine) -> String {
    let note = match (original.status, original.verified, original.truncated) {
        (LineStatus::Unreachable, ..) => "(the node is unreachable)",
        (LineStatus::NotKept, ..) => "(the node no longer holds this line)",
        (LineStatus::Altered, ..) => "(altered on the node) ",
        (_, Some(false), _) => "(not checked for alterations) ",
        (.., Some(true)) => "(only the start was kept) ",
        _ => "",
    };
    let text = original.line.iter().flat_map(|line| line.chars());
    note.to_owned()
        + &String::from_iter(text.map(|character| match character {
            '"' | '\'' | '\\' => character.to_string(),
            _ => character.escape_debug().to_string(),
        }))
}

fn print_report(report: &EntityReport) -> std::io::Result<()> {
    let mut output = TabWriter::new(std::io::stdout());
    let bound = if report.lower_bound { "at least " } else { "" };
    if report.kind.is_some() {
        writeln!(output, "searched for: {}", format_fields(&report.entity))?;
    }
    for spelling in &report.other_spellings {
        writeln!(output, "also searched for: {}", format_fields(spelling))?;
    }
    writeln!(output, "events: {bound}{}", report.event_count)?;
    if let Some(time) = report.scanned_since {
        writeln!(
            output,
            "the logs were read back to {time} only; continue with --until {time}"
        )?;
    }
    for missing in &report.missing_sites {
        writeln!(output, "missing: {}", format_missing_site(missing))?;
    }
    writeln!(output, "\nRULE\tSCORE\tPEAK\tTHRESHOLD\tENTITY")?;
    for item in &report.scores {
        let (rule, entity) = (item.rule.escape_debug(), format_fields(&item.entity));
        writeln!(
            output,
            "{rule}\t{:.1}\t{:.1}\t{}\t{entity}",
            item.score, item.peak_score, item.threshold
        )?;
    }
    writeln!(output, "\n{EVENT_HEADER}")?;
    for event in &report.events {
        writeln!(output, "{}", format_event(event))?;
        if let Some(original) = &event.original {
            writeln!(output, "  {}", format_line(original))?;
        }
    }
    if let Some(next) = &report.next {
        writeln!(output, "\nolder events: --before {next}")?;
    }
    output.flush()
}
