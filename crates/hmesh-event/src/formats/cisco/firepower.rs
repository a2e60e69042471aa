//! Firepower Threat Defense's security events, which are lists of `Name: value`.

use crate::record::{FirewallAction, Record};
use crate::text::split_first;

pub(super) fn map_message<'a>(message_id: u32, mut text: &'a str, record: &mut Record<'a>) {
    while !text.is_empty() {
        let item;
        (item, text) = split_first(text, ", ").unwrap_or((text, ""));
        if let Some((name, value)) = split_first(item, ": ") {
            record.add_text(record.join_name("cisco.ftd", name), value);
        }
    }
    record.copy_connection([
        "cisco.ftd.Protocol",
        "cisco.ftd.SrcIP",
        "cisco.ftd.SrcPort",
        "cisco.ftd.DstIP",
        "cisco.ftd.DstPort",
    ]);
    match record.get("cisco.ftd.User") {
        "No Authentication Required" | "Not Found" | "Unknown" => {}
        user => record.add_user(user),
    }
    match message_id {
        430001 => {
            record.add_text("event.category", "intrusion_detection");
            record.copy_fields(&[
                ("cisco.ftd.Message", "rule.name"),
                ("cisco.ftd.SID", "rule.id"),
                ("cisco.ftd.Classification", "rule.category"),
            ]);
        }
        430002 | 430003 => {
            let is_blocked = record
                .get("cisco.ftd.AccessControlRuleAction")
                .contains("Block");
            record.add_firewall_action(if is_blocked {
                FirewallAction::Deny
            } else {
                FirewallAction::Allow
            });
            record.copy_fields(&[
                ("cisco.ftd.AccessControlRuleName", "rule.name"),
                ("cisco.ftd.DNSQuery", "dns.question.name"),
                ("cisco.ftd.URL", "url.original"),
            ]);
        }
        430004 => record.add_text("event.category", "file"),
        _ => record.add_text("event.category", "malware"),
    }
}
