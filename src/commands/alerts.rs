//! `hmesh alerts`: prints the alerts of a node or console.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

use hmesh_console::{AlertCursor, ApiClient, StatusError};
use hmesh_proto::Alert;

use super::server::ServerArguments;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of `hmesh alerts`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Keep printing new alerts, and reconnect if the server restarts
    #[arg(long, short)]
    follow: bool,
    /// Skip the alerts up to this sequence number
    #[arg(long, value_name = "SEQUENCE", default_value_t = 0)]
    after: u64,
    /// Print each alert as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    server: ServerArguments,
}

/// Prints one line for each alert, in sequence order.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments
        .server
        .run_with_client(async |client: &ApiClient| {
            let mut cursor = AlertCursor::new(arguments.after);
            let (mut has_failed, mut should_wait) = (false, false);
            loop {
                let alerts = match cursor.fetch_next(client, should_wait).await {
                    Ok(alerts) if alerts.is_empty() && !arguments.follow => return Ok(()),
                    Ok(alerts) => alerts,
                    Err(error) if arguments.follow && is_transient(&error) => {
                        if !has_failed {
                            eprintln!("retrying: {error:#}");
                        }
                        // An immediate reply shows at once whether the numbering has restarted.
                        (has_failed, should_wait) = (true, false);
                        tokio::time::sleep(RETRY_INTERVAL).await;
                        continue;
                    }
                    Err(error) => return Err(error),
                };
                (has_failed, should_wait) = (false, arguments.follow);
                for stored in alerts {
                    let line = match arguments.json {
                        true => format_json(&stored)?,
                        false => format!("{:>5}  {}", stored.sequence, format_alert(&stored.alert)),
                    };
                    writeln!(std::io::stdout(), "{line}")?;
                }
            }
        })
}

fn is_transient(error: &anyhow::Error) -> bool {
    !matches!(error.downcast_ref(), Some(StatusError { status, .. }) if !status.is_server_error())
}

/// Returns one line of JSON. Unlike `serde_json`, it also escapes DEL and the C1 controls, on which
/// terminals act.
pub fn format_json(value: &impl serde::Serialize) -> serde_json::Result<String> {
    let mut escaped = String::new();
    for character in serde_json::to_string(value)?.chars() {
        match character.is_control() {
            true => escaped.push_str(&format!("\\u{:04x}", u32::from(character))),
            false => escaped.push(character),
        }
    }
    Ok(escaped)
}

/// Returns a one-line summary in which control characters are escaped.
pub fn format_alert(alert: &Alert) -> String {
    format!(
        "{}  {:<8}  {}  {}  score {:.1}/{}  {} nodes  {}{}{}",
        alert.event_time,
        alert.level.escape_debug().to_string(),
        alert.rule.escape_debug(),
        format_fields(&alert.entity),
        alert.score,
        alert.threshold,
        alert.sources.len(),
        alert.id,
        if alert.finding {
            "  finding (not an alert)"
        } else {
            ""
        },
        if alert.verified { "" } else { "  unverified" }
    )
}

/// Returns `field="value"` for each of `fields`, with control characters escaped.
pub fn format_fields(fields: &BTreeMap<String, String>) -> String {
    let pairs = fields
        .iter()
        .map(|(field, value)| format!("{}={value:?}", field.escape_debug()));
    Vec::from_iter(pairs).join(" ")
}

#[cfg(test)]
mod tests {
    #[test]
    fn json_has_no_control_character() {
        let json = super::format_json(&"\u{9b}2J\u{7f}\u{1b}ø").unwrap();
        assert_eq!(json, r#""\u009b2J\u007f\u001bø""#);
    }
}
