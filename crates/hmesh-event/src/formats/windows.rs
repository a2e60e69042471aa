//! Windows events as Winlogbeat ships them. Messages and keywords are localised, so only the event
//! id and the event data are read.

use crate::record::{FirewallAction, Record, SOURCE};

/// Maps a record that has `winlog.event_id`.
pub(super) fn map_record(record: &mut Record<'_>) {
    let channel = record.to_lowercase(record.get("winlog.channel"));
    record.add_text("event.dataset", record.join_name("windows", channel));
    let event_id = record.get("winlog.event_id");
    record.add_text("event.code", event_id);
    if record.get("host.name").is_empty() {
        record.copy_fields(&[("winlog.computer_name", "host.name")]);
    }
    match (channel, event_id) {
        ("security" | "", _) => map_security_event(event_id, record),
        ("microsoft-windows-sysmon/operational", "22") => {
            record.add_dns_question(true, record.get("winlog.event_data.QueryName"), "")
        }
        _ => {}
    }
}

fn map_security_event(event_id: &str, record: &mut Record<'_>) {
    match event_id {
        "4624" => record.add_authentication("login", true),
        // 4771 is a wrong password at a domain controller. 4776, its NTLM counterpart, has no
        // address and restates the 4625 of the server that was asked.
        "4625" | "4771" => record.add_authentication("login", false),
        "5152" | "5156" | "5157" => {
            record.add_firewall_action(if event_id == "5156" {
                FirewallAction::Allow
            } else {
                FirewallAction::Deny
            });
            return record.copy_connection([
                "winlog.event_data.Protocol",
                "winlog.event_data.SourceAddress",
                "winlog.event_data.SourcePort",
                "winlog.event_data.DestAddress",
                "winlog.event_data.DestPort",
            ]);
        }
        _ => {}
    }
    record.add_endpoint(
        SOURCE,
        record.get("winlog.event_data.IpAddress"),
        record.get("winlog.event_data.IpPort"),
    );
    record.add_user(record.get("winlog.event_data.TargetUserName"));
    if record.get("user.domain").is_empty() {
        record.copy_fields(&[("winlog.event_data.TargetDomainName", "user.domain")]);
    }
}
