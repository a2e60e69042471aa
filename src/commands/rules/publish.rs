//! `hmesh rules publish`: replaces the fleet's rules with a pack that continues them.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_alerts::FleetReport;
use hmesh_console::ApiClient;
use hmesh_proto::ControlCommand;
use hmesh_proto::Status;
use hmesh_rules::{Continuation, RuleError, RuleSource, compute_pack_version, continue_pack_since};
use reqwest::Method;

use super::{check_pack_size, compile_rules, read_sources};
use crate::commands::control::{OperatorArguments, Submission, wait_for_status};
use crate::commands::server::ServerArguments;

/// If the server's clock is further ahead of its peers' clocks, the pack is dated by those.
const MAX_CLOCK_ERROR_MS: i64 = 300_000;
/// The command warns if the pack's date is further ahead of the server's confirmed time.
const MAX_UNCONFIRMED_MS: i64 = 3_600_000;
/// After a start, a site that can connect reports its release within this time.
const RELEASE_REPORT_TIMEOUT: Duration = Duration::from_secs(20);

/// The arguments of `hmesh rules publish`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The rule directory, or `builtin`
    directory: PathBuf,
    /// Print what would change, and publish nothing
    #[arg(long)]
    dry_run: bool,
    /// Publish rules without an `hmesh-id` at a server that is cut off, or a pack that some site's release cannot read
    #[arg(long)]
    force: bool,
    /// The credentials directory of an operator
    #[arg(
        long = "operator",
        env = "HMESH_OPERATOR",
        value_name = "DIR",
        required_unless_present = "dry_run"
    )]
    operator_directory: Option<PathBuf>,
    #[command(flatten)]
    server: ServerArguments,
}

/// Prints what the pack changes, and publishes it unless this is a dry run.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        directory,
        dry_run,
        force,
        operator_directory,
        server,
    } = arguments;
    let sources = read_sources(&directory)?;
    let rules = compile_rules(&sources)?;
    let select_sources = async |client: &ApiClient| {
        let Some(problem) =
            find_release_problem(client, rules.pack().find_recent_feature(), force).await?
        else {
            return Ok(sources.clone());
        };
        if force {
            println!("warning: {problem}. A site on 0.2 keeps its present rules");
            return Ok(sources.clone());
        }
        ensure!(
            sources == hmesh_rules::get_default_sources() && !directory.exists(),
            "{problem}. A site on 0.2 keeps its present rules. Upgrade the sites first, or pass --force"
        );
        println!("warning: {problem}. That file is left out, so publish again after their upgrade");
        Ok(hmesh_rules::get_release_0_2_sources())
    };
    ensure!(
        !rules.rules().is_empty(),
        "{} has no correlation rule, so the fleet would raise no alerts",
        directory.display()
    );
    let Some(operator_directory) = operator_directory.filter(|_| !dry_run) else {
        return server.run_with_client(async |client| {
            continue_fleet_pack(client, &select_sources(client).await?, force).await?;
            println!("Dry run: nothing was published");
            Ok(())
        });
    };
    let operator = OperatorArguments {
        operator_directory,
        server,
    };
    let mut stamped_sources = Vec::new();
    operator.submit_command(async |_, client| {
        let sources = select_sources(client).await?;
        let (pack, min_issue_ms) = continue_fleet_pack(client, &sources, force).await?;
        stamped_sources = pack.stamped_sources;
        let version = compute_pack_version(&pack.sources);
        Ok(Submission {
            command: ControlCommand::PublishRules(pack.sources),
            summary: format!("Published rule version {version:016x}"),
            min_issue_ms,
        })
    })?;
    if directory.exists() {
        write_stamps(&directory, &sources, &stamped_sources);
    }
    Ok(())
}

/// Returns a message if the pack has a `recent_feature` and a known site may run release 0.2.
async fn find_release_problem(
    client: &ApiClient,
    recent_feature: Option<&RuleError>,
    is_forced: bool,
) -> anyhow::Result<Option<String>> {
    let Some(feature) = recent_feature else {
        return Ok(None);
    };
    let deadline = Instant::now() + RELEASE_REPORT_TIMEOUT;
    let fleet = loop {
        let fleet: FleetReport =
            (client.fetch_json("/v1/fleet").await).context("cannot get the sites' releases")?;
        let is_pending = (fleet.sites.iter()).any(|site| site.health.releases.is_empty());
        if !is_pending || is_forced || Instant::now() >= deadline {
            break fleet;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let status: Status = client.fetch_json("/v1/status").await?;
    if fleet.sites.iter().any(|site| site.site == status.site) {
        println!(
            "warning: {feature} needs release 0.3. A node knows only its own site's release; a console checks every site's"
        );
    }
    let sites = Vec::from_iter(fleet.sites.iter().filter_map(|site| {
        let release = find_outdated_release(site.health.releases.keys())?;
        Some(format!(
            "{} ({})",
            site.site.escape_debug(),
            release.escape_debug()
        ))
    }));
    Ok((!sites.is_empty()).then(|| {
        format!(
            "{feature} needs release 0.3, which these sites may not run: {}",
            sites.join(", ")
        )
    }))
}

/// Returns the first of a site's `releases` that precedes 0.3, or a note if it has reported none.
fn find_outdated_release<'a>(
    releases: impl ExactSizeIterator<Item = &'a String>,
) -> Option<&'a str> {
    let unreported = (releases.len() == 0).then_some("no release reported");
    let mut releases = releases.map(String::as_str);
    (releases.find(|release| release.starts_with("0.1.") || release.starts_with("0.2.")))
        .or(unreported)
}

/// Returns `sources` as the successor of the server's pack, with the lowest issue time that
/// replaces that pack, and prints the changes.
async fn continue_fleet_pack(
    client: &ApiClient,
    sources: &[RuleSource],
    is_forced: bool,
) -> anyhow::Result<(Continuation, Option<i64>)> {
    let status = wait_for_status(client, |status| !status.is_cut_off).await;
    let status = (status.context("cannot get the rules in use")?).unwrap_or_default();
    let request = client.build_request(Method::GET, "/v1/control/rules");
    let response = (ApiClient::send(request).await).context("cannot get the rules in use")?;
    let min_issue_ms = (response
        .headers()
        .get(ControlCommand::MIN_ISSUE_TIME_HEADER))
    .and_then(|value| value.to_str().ok()?.parse().ok());
    let previous: Vec<RuleSource> = response.json().await?;
    let mut published_ms = jiff::Timestamp::now().as_millisecond();
    // A date in the future would hide the episodes of a site that is cut off until then.
    if status.clock_error_ms > MAX_CLOCK_ERROR_MS {
        let error_seconds = status.clock_error_ms / 1000;
        println!(
            "warning: the server's clock is {error_seconds} s ahead, so its peers' clocks date the pack"
        );
        published_ms = published_ms.saturating_sub(status.clock_error_ms);
    }
    let min_time_ms = status.get_min_time_ms();
    if min_time_ms.is_some_and(|time_ms| published_ms.saturating_sub(time_ms) > MAX_UNCONFIRMED_MS)
    {
        println!(
            "warning: not every site has confirmed the server's clock, so older episodes of the changed rules can raise retroactive alerts"
        );
    }
    let pack = continue_pack_since(&previous, sources, published_ms, min_time_ms)?;
    println!("{}", pack.report.to_string().trim_end());
    check_pack_size(&pack.sources)?;
    if let Some(name) = pack.unstamped_names.first() {
        ensure!(
            is_forced || !status.is_cut_off,
            "the server is cut off and may have missed a rename, and {} rules have no `hmesh-id`, such as `{name}`. \
             Publish at a connected server, or pass --force if no rule has been renamed meanwhile",
            pack.unstamped_names.len()
        );
    }
    Ok((pack, min_issue_ms))
}

/// Replaces each file of `sources` with its stamped version. The pack is published already, so a failure is
/// only a warning.
fn write_stamps(directory: &Path, sources: &[RuleSource], stamped_sources: &[RuleSource]) {
    let mut file_count = 0;
    for (source, stamped) in sources.iter().zip(stamped_sources) {
        let path = match directory.is_dir() {
            true => directory.join(&source.path),
            false => directory.to_owned(),
        };
        match (source != stamped).then(|| replace_text(&path, &source.text, &stamped.text)) {
            Some(Ok(())) => file_count += 1,
            Some(Err(error)) => eprintln!(
                "warning: cannot add `hmesh-id` to {}: {error:#}; `hmesh rules export --pack fleet` writes a copy that has it",
                path.display()
            ),
            None => {}
        }
    }
    if file_count > 0 {
        eprintln!("Added `hmesh-id` to {file_count} files; keep those lines");
    }
}

/// Replaces the file at `path` atomically, if it still has `former_text`.
fn replace_text(path: &Path, former_text: &str, text: &str) -> anyhow::Result<()> {
    let path = path.canonicalize()?;
    ensure!(
        fs::read_to_string(&path)? == former_text,
        "it has changed meanwhile"
    );
    let metadata = path.metadata()?;
    ensure!(!metadata.permissions().readonly(), "it is read-only");
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    file.write_all(text.as_bytes())?;
    file.as_file().set_permissions(metadata.permissions())?;
    // Only root can give a file away, and only then does it matter.
    _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_outdated_unless_all_its_reported_releases_are_recent() {
        let find = |releases: &[&str]| {
            let releases = Vec::from_iter(releases.iter().map(ToString::to_string));
            find_outdated_release(releases.iter()).map(str::to_owned)
        };
        assert_eq!(find(&["0.3.0", "0.20.1", "1.0.0"]), None);
        assert_eq!(find(&["0.2.3", "0.3.0"]).unwrap(), "0.2.3");
        assert_eq!(find(&[]).unwrap(), "no release reported");
    }
}
