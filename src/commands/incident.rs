//! `hmesh incident export`: writes everything about one incident to an archive for `hmesh verify`.

use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hmesh_alerts::StoredAlert;
use hmesh_console::{ApiClient, StatusError};
use hmesh_identity::Credentials;
use reqwest::StatusCode;
use serde_json::{Value, json};

use super::control::read_operator;
use super::incident_archive::{
    Files, REVOCATIONS_FILE, RULES_FILE, add_file, format_proof_path, write_archive,
};
use super::server::ServerArguments;

const PAGE_LENGTH: usize = 100;

/// The subcommands of `hmesh incident`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Write an incident's timeline, original lines, proofs, rules and analysts' actions to one archive
    Export(ExportArguments),
}

/// The arguments of `hmesh incident export`.
#[derive(clap::Args)]
pub struct ExportArguments {
    /// The id of the incident, or of any of its alerts
    id: String,
    /// The new tar file
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
    /// The credentials of an operator, whose signature protects the lines and the analysts' actions
    #[arg(long = "operator", env = "HMESH_OPERATOR", value_name = "DIR")]
    operator_directory: Option<PathBuf>,
    #[command(flatten)]
    server: ServerArguments,
}

fn check_id(id: &str) -> anyhow::Result<()> {
    ensure!(
        (1..=64).contains(&id.len()) && id.bytes().all(|byte| byte.is_ascii_hexdigit()),
        "{id:?} is not the id of an incident or an alert"
    );
    Ok(())
}

/// Returns the incident with its history, and all of its alerts, the oldest first.
async fn fetch_incident(client: &ApiClient, id: &str) -> anyhow::Result<(Value, Vec<StoredAlert>)> {
    let (mut alerts, mut before) = (Vec::<StoredAlert>::new(), i64::MAX);
    loop {
        let path = format!("/v1/incidents/{id}?limit={PAGE_LENGTH}&before={before}");
        let mut page: serde_json::Map<String, Value> = client.fetch_json(&path).await?;
        let listed = page.remove("alerts").unwrap_or_default();
        alerts.extend(serde_json::from_value::<Vec<StoredAlert>>(listed)?);
        let has_older_alerts = page.remove("has_older_alerts") == Some(true.into());
        match alerts.last() {
            Some(last) if has_older_alerts && last.sequence < before => before = last.sequence,
            _ => {
                alerts.reverse();
                return Ok((page.into(), alerts));
            }
        }
    }
}

/// Returns the events of `stored`, each with its original line or the reason for its absence.
async fn fetch_events(client: &ApiClient, stored: &StoredAlert) -> anyhow::Result<Vec<Value>> {
    let (id, evidence) = (&stored.alert.id, &stored.alert.evidence);
    let reply: Value = client.fetch_json(&format!("/v1/alerts/{id}/lines")).await?;
    let lines = (reply["lines"].as_array())
        .filter(|lines| lines.len() == evidence.len())
        .with_context(|| format!("alert {id} has changed during the export; repeat it"))?;
    let build_event = |(item, line)| {
        let mut event = json!(item);
        (event["alert_id"], event["original"]) = (json!(id), json!(line));
        event
    };
    Ok(evidence.iter().zip(lines).map(build_event).collect())
}

async fn export_incident(
    client: &ApiClient,
    id: &str,
    output_path: &Path,
    signer: Option<&Credentials>,
) -> anyhow::Result<()> {
    let (mut incident, alerts) = fetch_incident(client, id).await?;
    let (mut files, mut events, mut alert_ids) = (Files::new(), Vec::new(), Vec::new());
    for stored in alerts.iter().filter(|stored| !stored.withdrawn) {
        let id = &stored.alert.id;
        check_id(id)?;
        let is_absent = |error: &StatusError| error.status == StatusCode::NOT_FOUND;
        match client.fetch_bytes(&format!("/v1/alerts/{id}/proof")).await {
            Err(error) if error.downcast_ref().is_some_and(is_absent) => {
                eprintln!("warning: alert {id} has no proof, so `hmesh verify` will fail: {error}")
            }
            proof => add_file(&mut files, format_proof_path(id), proof?)?,
        }
        events.extend(fetch_events(client, stored).await?);
        alert_ids.push(id.clone());
    }
    // Each time has the same length and zone.
    events.sort_by(|left, right| left["time"].as_str().cmp(&right["time"].as_str()));
    let timeline = String::from_iter(events.iter().map(|event| format!("{event}\n")));
    incident["alerts"] = json!(alerts);
    for (path, bytes) in [
        ("incident.json", serde_json::to_vec_pretty(&incident)?),
        ("timeline.jsonl", timeline.into_bytes()),
        (RULES_FILE, client.fetch_bytes("/v1/control/rules").await?),
        (
            REVOCATIONS_FILE,
            client.fetch_bytes("/v1/control/revocations").await?,
        ),
    ] {
        add_file(&mut files, path.to_owned(), bytes)?;
    }
    let (alert_count, directory) = (alert_ids.len(), output_path.with_file_name("."));
    let describe_error = || format!("cannot write {}", output_path.display());
    let mut file = tempfile::NamedTempFile::new_in(directory).with_context(describe_error)?;
    write_archive(BufWriter::new(&mut file), files, alert_ids, signer)?;
    file.as_file().sync_all()?;
    (file
        .persist_noclobber(output_path)
        .map_err(|error| error.error))
    .with_context(describe_error)?;

    let count_lines = |status| {
        (events.iter())
            .filter(|event| event["original"]["status"] == status)
            .count()
    };
    println!(
        "Wrote {}: {alert_count} alerts, {} events, {} original lines",
        output_path.display(),
        events.len(),
        count_lines("found")
    );
    for (status, reason) in [
        (
            "unreachable",
            "are on nodes that cannot be reached; export again later",
        ),
        ("not_kept", "are no longer kept"),
        ("altered", "have been altered on their node's disk"),
    ] {
        if let count @ 1.. = count_lines(status) {
            eprintln!("warning: {count} lines {reason}");
        }
    }
    Ok(())
}

/// Runs `command`.
pub fn run(Command::Export(arguments): Command) -> anyhow::Result<()> {
    check_id(&arguments.id)?;
    let signer = (arguments.operator_directory.as_deref().map(read_operator)).transpose()?;
    arguments.server.run_with_client(async |client| {
        export_incident(
            client,
            &arguments.id,
            &arguments.output_path,
            signer.as_ref(),
        )
        .await
    })
}
