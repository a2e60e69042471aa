//! Windows events in XML, or in the JSON of any shipper. Messages and keywords are localised, so only the event id
//! and the event data are read.

mod layouts;
pub(super) mod xml;

use super::shipper_time::set_vendor_time;
use super::sshd;
use crate::entity::canonicalize_host;
use crate::fingerprint::Content;
use crate::parse_ip_address;
use crate::record::{FirewallAction, Record, SOURCE};
use crate::text::{skip_prefix, split_last, take_after, take_before};

const SYSMON_CHANNEL: &str = "microsoft-windows-sysmon/operational";

/// The event data of 4688 and of Sysmon's events.
const PROCESS_FIELDS: &[(&str, &str)] = &[
    ("winlog.event_data.NewProcessName", "process.executable"),
    ("winlog.event_data.Image", "process.executable"),
    (
        "winlog.event_data.ParentProcessName",
        "process.parent.executable",
    ),
    ("winlog.event_data.ParentImage", "process.parent.executable"),
    ("winlog.event_data.CommandLine", "process.command_line"),
    (
        "winlog.event_data.ParentCommandLine",
        "process.parent.command_line",
    ),
];

/// Maps a JSON record if it is a Windows event.
pub(crate) fn map_record(record: &mut Record<'_>) -> Option<()> {
    if record.get("winlog.event_id").is_empty() {
        if let Some(creation_time) = layouts::add_wazuh_names(record) {
            record.set_time(creation_time);
        } else {
            layouts::add_winlog_names(record)?;
            set_vendor_time(record.get_any(layouts::CREATION_TIME_FIELDS), record);
        }
    }
    let channel = record.to_lowercase(record.get("winlog.channel"));
    let event_id = record.get("winlog.event_id");
    let is_security = matches!(channel, "security" | "");
    // Winlogbeat itself writes `event.action` and `event.outcome`. A category comes from a pipeline.
    record.is_ecs = !record.get("event.category").is_empty();
    identify_event(channel, record);
    if !record.is_ecs {
        record.add_text("event.code", event_id);
        if is_openssh_channel(channel) {
            map_openssh_event(record);
            return Some(());
        }
        record.add_text("event.dataset", record.join_name("windows", channel));
        match (channel, event_id) {
            _ if is_security => map_security_event(event_id, record),
            (SYSMON_CHANNEL, "1") => add_process_start(record),
            (SYSMON_CHANNEL, "22") => {
                record.add_dns_question(true, record.get("winlog.event_data.QueryName"), "")
            }
            _ => {}
        }
    }
    if is_security {
        add_qualifiers(event_id, record);
    } else {
        add_client_and_user(record);
    }
    Some(())
}

/// Gives the event the host and the identity that it has through every shipper.
fn identify_event<'a>(channel: &'a str, record: &mut Record<'a>) {
    let computer = record.get_any(&["winlog.computer_name", "host.name"]);
    // For a forwarded event, `host.name` may be the collector.
    if canonicalize_host(computer) != canonicalize_host(record.get("host.name")) {
        record.add_text("host.name", computer);
    }
    if let Ok(record_id) = record.get("winlog.record_id").parse() {
        record.content = Some(Content::WindowsEvent {
            computer: record.to_lowercase(take_before(computer, ".")),
            channel,
            record_id,
        });
    }
}

/// Returns whether `channel`, in lower case, is one of OpenSSH for Windows.
fn is_openssh_channel(channel: &str) -> bool {
    matches!(channel, "openssh/operational" | "openssh/admin")
}

/// Parses the message of sshd, which is the event's `payload`. The rendered text is `PROGRAM: PAYLOAD`.
fn map_openssh_event(record: &mut Record<'_>) {
    let payload = match record.get("winlog.event_data.payload") {
        "" => take_after(record.get_any(&["message", "Message"]), ": ").unwrap_or(""),
        payload => payload,
    };
    sshd::parse_message(payload.trim_ascii(), record);
}

/// Maps the event data of any other channel that rules group by under Sigma's standard names.
fn add_client_and_user(record: &mut Record<'_>) {
    if !record.is_ecs || record.get("source.ip").is_empty() {
        let client = record.get_any(&["winlog.event_data.SourceIp", "winlog.event_data.IpAddress"]);
        record.add_endpoint(SOURCE, client, "");
    }
    if !record.is_ecs || record.get("user.name").is_empty() {
        record.add_user(record.get_any(&[
            "winlog.event_data.User",
            "winlog.event_data.TargetUserName",
            "winlog.event_data.UserName",
            "winlog.event_data.Username",
        ]));
    }
}

/// Returns the NTSTATUS or Kerberos code of a logon event, which is 0 for a success.
fn get_status(record: &Record<'_>) -> Option<u32> {
    let [sub_status, status] = ["winlog.event_data.SubStatus", "winlog.event_data.Status"]
        .map(|name| u32::from_str_radix(skip_prefix(record.get(name), "0x"), 16).ok());
    sub_status.filter(|code| *code != 0).or(status)
}

/// Adds the fields that Elastic's pipelines may leave out.
fn add_qualifiers(event_id: &str, record: &mut Record<'_>) {
    match event_id {
        "4625" | "4768" | "4771" | "4776" => record.add_user_existence(match get_status(record) {
            Some(0x6 | 0xc000_0064) => Some(false),
            // A wrong or expired password, or a restricted, disabled, expired or locked account.
            Some(
                0xc
                | 0x12
                | 0x17
                | 0x18
                | 0xc000_006a
                | 0xc000_006e..=0xc000_0072
                | 0xc000_015b
                | 0xc000_0193
                | 0xc000_0224
                | 0xc000_0234,
            ) => Some(true),
            _ => None,
        }),
        "5152" | "5156" | "5157" => {
            let direction = match record.get("winlog.event_data.Direction") {
                "%%14592" | "Inbound" => "inbound",
                "%%14593" | "Outbound" => "outbound",
                _ => "",
            };
            record.add_text("network.direction", direction);
        }
        _ => {}
    }
}

fn add_process_start(record: &mut Record<'_>) {
    record.add_text("event.category", "process");
    record.add_text("event.type", "start");
    record.copy_fields(PROCESS_FIELDS);
    let name = split_last(record.get("process.executable"), "\\").map_or("", |(_, name)| name);
    record.add_text("process.name", name);
}

fn map_security_event(event_id: &str, record: &mut Record<'_>) {
    match event_id {
        "4624" => record.add_authentication("login", true),
        "4625" | "4771" => record.add_authentication("login", false),
        // A domain controller's Kerberos and NTLM checks. 0x19 only asks for pre-authentication.
        "4768" | "4776" => match get_status(record) {
            Some(0x19) => {
                record.add_text("event.action", "login_detail");
                record.add_text("event.outcome", "unknown");
            }
            Some(status) => record.add_authentication("login", status == 0),
            None => {}
        },
        "4688" | "4697" => {
            if event_id == "4688" {
                add_process_start(record);
            }
            // The subject is the actor. A target is named only if the process runs as another user.
            record.add_user(record.get("winlog.event_data.SubjectUserName"));
            if record.get("user.domain").is_empty() {
                record.copy_fields(&[("winlog.event_data.SubjectDomainName", "user.domain")]);
            }
            return;
        }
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
    // An NTLM client chooses its workstation's name, so that is never taken for an address.
    let workstation = record
        .get("winlog.event_data.Workstation")
        .trim_start_matches('\\');
    let client = match record.get("winlog.event_data.IpAddress") {
        "" if parse_ip_address(take_before(workstation.trim_matches(['[', ']']), "%"))
            .is_none() =>
        {
            workstation
        }
        address => address,
    };
    record.add_endpoint(
        SOURCE,
        client.trim_start_matches('\\'),
        record.get("winlog.event_data.IpPort"),
    );
    record.add_user(record.get("winlog.event_data.TargetUserName"));
    if record.get("user.domain").is_empty() {
        record.copy_fields(&[("winlog.event_data.TargetDomainName", "user.domain")]);
    }
}
