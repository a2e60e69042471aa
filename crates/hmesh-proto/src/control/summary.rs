//! Describes a command for the audit trail.

use hmesh_api::CommandSummary;
use hmesh_identity::Identity;

use super::{BlockList, ControlCommand, ControlEntry};
use crate::encoding::compute_hash;
use crate::log::LogId;

const MAX_LISTED_VALUES: usize = 8;

fn describe_list(list: &BlockList) -> String {
    let listed = &list.values[..list.values.len().min(MAX_LISTED_VALUES)];
    let user = match &*list.user {
        "" => String::new(),
        user => format!(", by {user}"),
    };
    let (count, field) = (list.values.len(), &list.field);
    format!("{count} of {field}{user}: {}", listed.join(" "))
}

/// Returns `None` for a record that no person has caused.
pub(super) fn summarize_command(
    log: LogId,
    entry: &ControlEntry,
    signer: &Identity,
) -> Option<CommandSummary> {
    let (command, subject) = match &entry.command {
        ControlCommand::PublishRules(sources) => {
            ("publish_rules", format!("{} files", sources.len()))
        }
        ControlCommand::Revoke { public_key, .. }
        | ControlCommand::RevokeKeepingHistory { public_key, .. } => {
            ("revoke", format!("key {public_key}"))
        }
        ControlCommand::Retire { node } => ("retire", format!("node id {}", node.0)),
        ControlCommand::RetireSite { site } => ("retire", format!("site id {}", site.0)),
        ControlCommand::Block { list, .. } => ("block", describe_list(list)),
        ControlCommand::Unblock(list) => ("unblock", describe_list(list)),
        ControlCommand::Renew(renewal) => {
            let (count, site_name) = (renewal.certificates.len(), &renewal.site_name);
            ("renew", format!("{count} certificates of {site_name}"))
        }
        ControlCommand::Retain { .. } => return None,
    };
    Some(CommandSummary {
        id: compute_hash(&log),
        command,
        subject: subject.chars().take(500).collect(),
        signer: signer.name.clone(),
        signer_key: signer.public_key,
        issued_at_ms: entry.issued_at_ms,
    })
}
