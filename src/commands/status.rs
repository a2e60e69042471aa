//! `hmesh status`: prints the state of a node or console, and of the sites that it knows.

use std::collections::BTreeSet;
use std::io::Write;

use hmesh_alerts::FleetReport;
use hmesh_console::ApiClient;
use hmesh_identity::Uplink;
use hmesh_proto::Status;
use serde_json::{Map, Value};

use super::alerts::format_json;
use super::server::ServerArguments;

/// The arguments of `hmesh status`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Print one JSON object with the fields of /v1/status and /v1/fleet
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    server: ServerArguments,
}

/// Prints the server's state, then one row for each site and for each problem.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments
        .server
        .run_with_client(async |client: &ApiClient| {
            let mut fields: Map<String, Value> = client.fetch_json("/v1/status").await?;
            fields.append(&mut client.fetch_json("/v1/fleet").await?);
            let report = Value::Object(fields);
            if arguments.json {
                return Ok(writeln!(std::io::stdout(), "{}", format_json(&report)?)?);
            }
            Ok(print_report(
                serde_json::from_value(report.clone())?,
                serde_json::from_value(report)?,
            )?)
        })
}

fn print_report(status: Status, fleet: FleetReport) -> std::io::Result<()> {
    let mut table = tabwriter::TabWriter::new(std::io::stdout());
    let readiness = if status.ready { "ready" } else { "not ready" };
    // A node's own problems reach its site's report only while it has a parent.
    let mut problems = BTreeSet::new();
    let site_problems = fleet.sites.iter().flat_map(|site| &site.health.problems);
    for problem in site_problems.chain(&status.problems).cloned() {
        problems.insert((problem.node, problem.kind, problem.subject));
    }
    writeln!(
        table,
        "{} in site {}: {readiness}, rules {}\n",
        status.node, status.site, status.rule_version
    )?;
    writeln!(
        table,
        "SITE\tUPLINK\tLINK\tNODES\tLAST HEARD\tBACKLOG\tRULES"
    )?;
    for site in fleet.sites {
        let link = match site.connected {
            // A vessel's own row describes its contact with the shore.
            _ if site.site == status.site && site.uplink == Uplink::Terrestrial => "this site",
            true => "connected",
            false => "no news",
        };
        let backlog = match site.uplink_budget {
            Some(budget) => format!(
                "{} ({}{} of {} MiB used today)",
                site.backlog_entries,
                if budget.exhausted {
                    "until 00:00 UTC; "
                } else {
                    ""
                },
                budget.used_bytes >> 20,
                budget.daily_bytes >> 20
            ),
            None => site.backlog_entries.to_string(),
        };
        writeln!(
            table,
            "{}\t{}\t{}\t{}/{}\t{}\t{}\t{}",
            site.site.escape_debug(),
            format!("{:?}", site.uplink).to_lowercase(),
            link,
            site.members_alive,
            site.members_enrolled,
            site.last_heard_at
                .map_or("-".to_owned(), |time| time.to_string()),
            backlog,
            site.rule_version.as_deref().unwrap_or("-").escape_debug()
        )?;
    }
    if !problems.is_empty() {
        writeln!(table, "\nNODE\tPROBLEM\tSUBJECT")?;
    }
    for (node, kind, subject) in problems {
        let [node, kind, subject] =
            [node, kind, subject].map(|text| text.escape_debug().to_string());
        writeln!(table, "{node}\t{kind}\t{subject}")?;
    }
    table.flush()
}
