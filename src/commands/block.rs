//! `hmesh block` and `hmesh unblock`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use hmesh_console::{ApiClient, StatusError};
use hmesh_proto::{BlockList, ControlCommand, Timestamp, canonicalize_block_value};
use jiff::SpanRelativeTo;
use reqwest::{Method, StatusCode};

use super::control::{OperatorArguments, Submission, wait_for_status};

/// The arguments of `hmesh unblock`, which `hmesh block` has too.
#[derive(clap::Args)]
pub struct ListArguments {
    /// The field, such as source.ip, user.name or dns.question.name
    field: String,
    /// The values. Those of an address field may be networks, such as 203.0.113.0/24
    #[arg(value_name = "VALUE", required_unless_present = "file")]
    values: Vec<String>,
    /// A file with further values, one a line, in the format of a pack's lists
    #[arg(long)]
    file: Option<PathBuf>,
    /// Shown with the block
    #[arg(long, default_value = "", hide_default_value = true)]
    reason: String,
    #[command(flatten)]
    operator: OperatorArguments,
}

/// The arguments of `hmesh block`.
#[derive(clap::Args)]
pub struct BlockArguments {
    #[command(flatten)]
    list: ListArguments,
    /// How long it lasts, such as 30m, 4h or 7d
    #[arg(long = "for", value_name = "DURATION")]
    duration: jiff::Span,
    /// The sites in which it is in force [default: all]
    #[arg(long = "site", value_name = "NAME", num_args = 1..)]
    site_names: Vec<String>,
}

/// How the server's records bear on the values of a command.
#[derive(serde::Deserialize)]
struct Conflicts {
    min_issue_ms: Option<i64>,
    covering_networks: Vec<String>,
}

/// Returns `None` from release 0.3.3.
async fn fetch_conflicts(
    client: &ApiClient,
    list: &BlockList,
) -> anyhow::Result<Option<Conflicts>> {
    let request = client.build_request(Method::POST, "/v1/control/block-conflicts");
    match ApiClient::send(request.json(list)).await {
        Ok(response) => Ok(Some(response.json().await?)),
        Err(error)
            if (error.downcast_ref::<StatusError>())
                .is_some_and(|error| error.status == StatusCode::NOT_FOUND) =>
        {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

impl ListArguments {
    fn read_list(&self) -> anyhow::Result<BlockList> {
        let field = BlockList::new(&self.field, [])?.field;
        let mut values = self.values.clone();
        if let Some(path) = &self.file {
            let text = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            for (line, value) in hmesh_rules::iter_list_values(&text) {
                let value = canonicalize_block_value(&field, value).map_err(anyhow::Error::msg);
                values.push(value.with_context(|| format!("{}:{line}", path.display()))?);
            }
            ensure!(!values.is_empty(), "{} has no value", path.display());
        }
        Ok(BlockList {
            reason: self.reason.clone(),
            ..BlockList::new(&field, values.iter().map(|value| value.trim()))?
        })
    }

    /// Submits the command that `build_command` makes of the values and their description. Fails afterwards
    /// if it is an unblock that leaves a value blocked.
    fn submit_list(
        self,
        build_command: impl FnOnce(BlockList, String) -> (ControlCommand, String),
    ) -> anyhow::Result<()> {
        let list = self.read_list()?;
        let description = match &list.values[..] {
            [value] => format!("{} {value}", list.field),
            values => format!("{} values of {}", values.len(), list.field),
        };
        let (command, summary) = build_command(list, description);
        command.check_size()?;
        let mut covering_networks = Vec::new();
        self.operator
            .submit_command(async |_, client: &ApiClient| {
                // This fails at a server that may lack the earlier commands.
                client.fetch_bytes("/v1/control/revocations").await?;
                let status = wait_for_status(client, |_| true).await?;
                let status = status.context("the server's release has no blocks")?;
                let mut min_issue_ms = status.min_block_issue_ms;
                let is_dated_ahead = min_issue_ms > Some(jiff::Timestamp::now().as_millisecond());
                let conflicts = match &command {
                    ControlCommand::Block { list, .. } if is_dated_ahead => {
                        fetch_conflicts(client, list).await?
                    }
                    ControlCommand::Unblock(list) => fetch_conflicts(client, list).await?,
                    _ => None,
                };
                if let Some(conflicts) = conflicts {
                    min_issue_ms = conflicts.min_issue_ms;
                    if matches!(command, ControlCommand::Unblock(_)) {
                        covering_networks = conflicts.covering_networks;
                    }
                }
                let summary = match covering_networks.is_empty() {
                    true => summary,
                    false => "Ended the blocks that name these values".to_owned(),
                };
                Ok(Submission {
                    command,
                    summary,
                    min_issue_ms,
                })
            })?;
        ensure!(
            covering_networks.is_empty(),
            "still blocked as part of {}; unblock that network, or add the value to lists/never_block.txt",
            covering_networks.join(", ")
        );
        Ok(())
    }
}

/// Blocks values until an absolute time.
pub fn block_values(arguments: BlockArguments) -> anyhow::Result<()> {
    let duration = (arguments.duration).to_duration(SpanRelativeTo::days_are_24_hours());
    let duration = duration.context("--for takes at most weeks, such as 4h or 30d")?;
    ensure!(duration.is_positive(), "--for must be above 0");
    let expires_at_ms = jiff::Timestamp::now()
        .checked_add(duration)?
        .as_millisecond();
    let site_names = arguments.site_names;
    let scope = match &site_names[..] {
        [] => "all sites".to_owned(),
        names => names.join(", "),
    };
    arguments.list.submit_list(|list, description| {
        let end = Timestamp(expires_at_ms);
        let command = ControlCommand::Block {
            list,
            expires_at_ms,
            site_names,
        };
        (
            command,
            format!("Blocked {description} in {scope} until {end}"),
        )
    })
}

/// Ends the existing blocks of values, in all sites.
pub fn unblock_values(arguments: ListArguments) -> anyhow::Result<()> {
    arguments.submit_list(|list, description| {
        let summary = format!("Unblocked {description}");
        (ControlCommand::Unblock(list), summary)
    })
}
