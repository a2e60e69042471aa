//! `hmesh entity`: prints what a console or node knows of an address, user or domain.

use std::io::Write;

use hmesh_alerts::EntityReport;
use hmesh_console::ApiClient;
use reqwest::Method;
use tabwriter::TabWriter;

use super::alerts::{format_fields, format_json};
use super::server::ServerArguments;

/// The arguments of `hmesh entity`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A field that some correlation rule groups by, such as source.ip or user.name
    field: String,
    /// Its value
    value: String,
    /// The most events to print, from the newest; at most 1000
    #[arg(long, default_value_t = 50)]
    limit: u32,
    /// Continue after the page that printed this cursor
    #[arg(long, value_name = "CURSOR")]
    before: Option<String>,
    /// Only events before this RFC 3339 time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Print the reply of GET /v1/entity
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    server: ServerArguments,
}

/// Prints the entity's scores and one page of its events.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments
        .server
        .run_with_client(async |client: &ApiClient| {
            let request = (client.build_request(Method::GET, "/v1/entity"))
                .query(&[("field", &arguments.field), ("value", &arguments.value)])
                .query(&[("limit", arguments.limit)])
                .query(&[("before", &arguments.before), ("until", &arguments.until)]);
            let report: EntityReport = ApiClient::send(request).await?.json().await?;
            if arguments.json {
                return Ok(writeln!(std::io::stdout(), "{}", format_json(&report)?)?);
            }
            anyhow::ensure!(
                report.scanned || !report.searched_rules.is_empty(),
                "no correlation rule groups by {:?} alone",
                arguments.field
            );
            Ok(print_report(&report)?)
        })
}

fn print_report(report: &EntityReport) -> std::io::Result<()> {
    let mut output = TabWriter::new(std::io::stdout());
    let bound = if report.lower_bound { "at least " } else { "" };
    writeln!(output, "events: {bound}{}", report.event_count)?;
    if let Some(time) = report.scanned_since {
        writeln!(
            output,
            "the logs were read back to {time} only; continue with --until {time}"
        )?;
    }
    for missing in &report.missing_sites {
        let since = missing
            .since
            .map_or(String::new(), |time| format!(" since {time}"));
        writeln!(output, "missing: {}{since}", missing.site.escape_debug())?;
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
    writeln!(output, "\nTIME\tNODE\tHOST\tRULES\tFIELDS")?;
    for event in &report.events {
        let host = event.host.as_deref().unwrap_or("-").escape_debug();
        let rules = Vec::from_iter(event.rules.iter().map(String::as_str)).join(",");
        let (node, rules, fields) = (
            event.node.escape_debug(),
            rules.escape_debug(),
            format_fields(&event.fields),
        );
        writeln!(output, "{}\t{node}\t{host}\t{rules}\t{fields}", event.time)?;
    }
    if let Some(next) = &report.next {
        writeln!(output, "\nolder events: --before {next}")?;
    }
    output.flush()
}
