//! Windows events as Winlogbeat and NXLog ship them. Messages and keywords are localised, so only
//! the event id and the event data are read.

use crate::{
    Field, parse_ip_address,
    record::{FirewallAction, Record, SOURCE},
    text::{skip_prefix, split_last, strip_any_prefix, take_before},
};

/// Winlogbeat 7's name for each system field, and those of Winlogbeat 6, NXLog and Fluent Bit.
const SYSTEM_FIELDS: &[(&str, &[&str])] = &[
    ("winlog.event_id", &["event_id", "EventID"]),
    ("winlog.channel", &["log_name", "Channel"]),
    (
        "winlog.provider_name",
        &["source_name", "SourceName", "ProviderName"],
    ),
    (
        "winlog.computer_name",
        &["computer_name", "Hostname", "Computer"],
    ),
];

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
pub(super) fn map_record(record: &mut Record<'_>) -> Option<()> {
    if record.get("winlog.event_id").is_empty() {
        add_winlog_names(record)?;
    }
    let channel = record.to_lowercase(record.get("winlog.channel"));
    let event_id = record.get("winlog.event_id");
    let is_security = matches!(channel, "security" | "");
    // Winlogbeat itself writes `event.action` and `event.outcome`. A category comes from a pipeline.
    record.is_ecs = !record.get("event.category").is_empty();
    if !record.is_ecs {
        record.add_text("event.dataset", record.join_name("windows", channel));
        record.add_text("event.code", event_id);
        if record.get("host.name").is_empty() {
            record.copy_fields(&[("winlog.computer_name", "host.name")]);
        }
        match (channel, event_id) {
            _ if is_security => map_security_event(event_id, record),
            ("microsoft-windows-sysmon/operational", "1") => add_process_start(record),
            ("microsoft-windows-sysmon/operational", "22") => {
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

/// Gives a record in another shipper's layout the field names of Winlogbeat 7 too.
fn add_winlog_names(record: &mut Record<'_>) -> Option<()> {
    let has_value = |index: usize| !record.get_any(SYSTEM_FIELDS[index].1).is_empty();
    if !(has_value(0) && (has_value(1) || has_value(2))) {
        return None;
    }
    let is_flat = !record.get("EventID").is_empty();
    for index in 0..record.fields.len() {
        let field = record.fields[index];
        let is_data = is_flat && field.name.starts_with(char::is_uppercase);
        if let Some(key) = strip_any_prefix(field.name, &["event_data.", "EventData."])
            .or(is_data.then_some(field.name))
        {
            let name = record.join_name("winlog.event_data", key);
            record.fields.push(Field { name, ..field });
        }
    }
    for (name, native_names) in SYSTEM_FIELDS {
        record.add_text(name, record.get_any(native_names));
    }
    Some(())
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
