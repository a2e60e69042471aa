//! Gives each shipper's layout of a Windows event the field names of Winlogbeat.

use bumpalo::collections::Vec as ArenaVec;

use crate::Field;
use crate::record::Record;
use crate::text::strip_any_prefix;

/// Winlogbeat's name for each system field, and those of Winlogbeat 6, NXLog, Fluent Bit, Vector and
/// the OpenTelemetry Collector.
const SYSTEM_FIELDS: [(&str, &[&str]); 5] = [
    ("winlog.event_id", &["event_id", "EventID", "event_id.id"]),
    ("winlog.channel", &["log_name", "Channel", "channel"]),
    (
        "winlog.provider_name",
        &[
            "source_name",
            "SourceName",
            "ProviderName",
            "provider_name",
            "provider.name",
        ],
    ),
    (
        "winlog.computer_name",
        &[
            "computer_name",
            "Computer",
            "ComputerName",
            "Hostname",
            "computer",
        ],
    ),
    (
        "winlog.record_id",
        &[
            "record_number",
            "EventRecordID",
            "RecordNumber",
            "record_id",
        ],
    ),
];

/// The creation time, in the layouts whose other time may be that of reading.
pub(super) const CREATION_TIME_FIELDS: &[&str] =
    &["TimeCreated", "TimeGenerated", "EventTime", "system_time"];

const SUBJECT: &str = "SubjectUserSid SubjectUserName SubjectDomainName SubjectLogonId";
const TARGET: &str = "TargetUserName TargetDomainName TargetSid";
const CONNECTION: &str =
    "Application Direction SourceAddress SourcePort DestAddress DestPort Protocol";

/// Returns the names of an event's data, in the order of its provider's template. A later version of
/// a template only appends names.
fn get_data_names(channel: &str, event_id: &str) -> &'static [&'static str] {
    match (channel, event_id) {
        ("security", "4624") => &[
            SUBJECT,
            "TargetUserSid TargetUserName TargetDomainName TargetLogonId LogonType LogonProcessName \
             AuthenticationPackageName WorkstationName LogonGuid TransmittedServices LmPackageName \
             KeyLength ProcessId ProcessName IpAddress IpPort ImpersonationLevel",
        ],
        ("security", "4625") => &[
            SUBJECT,
            "TargetUserSid TargetUserName TargetDomainName Status FailureReason SubStatus LogonType \
             LogonProcessName AuthenticationPackageName WorkstationName TransmittedServices \
             LmPackageName KeyLength ProcessId ProcessName IpAddress IpPort",
        ],
        ("security", "4634") => {
            &["TargetUserSid TargetUserName TargetDomainName TargetLogonId LogonType"]
        }
        ("security", "4648") => &[
            SUBJECT,
            "LogonGuid TargetUserName TargetDomainName TargetLogonGuid TargetServerName TargetInfo \
             ProcessId ProcessName IpAddress IpPort",
        ],
        ("security", "4672") => &[SUBJECT, "PrivilegeList"],
        ("security", "4688") => &[
            SUBJECT,
            "NewProcessId NewProcessName TokenElevationType ProcessId CommandLine TargetUserSid \
             TargetUserName TargetDomainName TargetLogonId ParentProcessName MandatoryLabel",
        ],
        ("security", "4697") => &[
            SUBJECT,
            "ServiceName ServiceFileName ServiceType ServiceStartType ServiceAccount",
        ],
        ("security", "4720" | "4740") => &[TARGET, SUBJECT],
        ("security", "4728" | "4732" | "4756") => &["MemberName MemberSid", TARGET, SUBJECT],
        ("security", "4768") => &[
            TARGET,
            "ServiceName ServiceSid TicketOptions Status TicketEncryptionType PreAuthType IpAddress IpPort",
        ],
        ("security", "4769") => &[
            "TargetUserName TargetDomainName ServiceName ServiceSid TicketOptions \
             TicketEncryptionType IpAddress IpPort Status",
        ],
        ("security", "4771") => &[
            "TargetUserName TargetSid ServiceName TicketOptions Status PreAuthType IpAddress IpPort",
        ],
        ("security", "4776") => &["PackageName TargetUserName Workstation Status"],
        ("security", "5152") => &["ProcessId", CONNECTION],
        ("security", "5156" | "5157") => &["ProcessID", CONNECTION],
        (super::SYSMON_CHANNEL, "1") => &[
            "RuleName UtcTime ProcessGuid ProcessId Image FileVersion Description Product Company \
             OriginalFileName CommandLine CurrentDirectory User LogonGuid LogonId TerminalSessionId \
             IntegrityLevel Hashes ParentProcessGuid ParentProcessId ParentImage ParentCommandLine ParentUser",
        ],
        (super::SYSMON_CHANNEL, "3") => &[
            "RuleName UtcTime ProcessGuid ProcessId Image User Protocol Initiated SourceIsIpv6 SourceIp \
             SourceHostname SourcePort SourcePortName DestinationIsIpv6 DestinationIp \
             DestinationHostname DestinationPort DestinationPortName",
        ],
        (super::SYSMON_CHANNEL, "22") => &[
            "RuleName UtcTime ProcessGuid ProcessId QueryName QueryStatus QueryResults Image User",
        ],
        _ if super::is_openssh_channel(channel) => &["process payload"],
        _ => &[],
    }
}

/// Adds Winlogbeat's names to `record` if it is a Windows event in another layout.
pub(super) fn add_winlog_names(record: &mut Record<'_>) -> Option<()> {
    let [event_id, channel, provider, computer, record_id] =
        SYSTEM_FIELDS.map(|(_, names)| record.get_any(names));
    // Applications use `event_id` and `channel` too.
    let has_windows_names = !record
        .get_any(&["EventID", "log_name", "source_name"])
        .is_empty()
        || !(computer.is_empty() || record_id.is_empty());
    if event_id.is_empty() || (channel.is_empty() && provider.is_empty()) || !has_windows_names {
        return None;
    }
    let is_flat = !record.get("EventID").is_empty();
    let channel = record.to_lowercase(channel);
    let mut insert_names =
        (get_data_names(channel, event_id).iter()).flat_map(|names| names.split(' '));
    let prefixes = ["event_data.data.", "event_data.", "EventData."];
    let mut data = ArenaVec::with_capacity_in(record.fields.len(), record.arena);
    let mut inserts = ArenaVec::new_in(record.arena);
    for field in record.fields.iter() {
        let rename_field = |key| Field {
            name: record.join_name("winlog.event_data", key),
            ..*field
        };
        if matches!(field.name, "StringInserts" | "string_inserts") {
            inserts.extend(insert_names.next().map(rename_field));
        } else if let Some(key) = strip_any_prefix(field.name, &prefixes) {
            data.push(rename_field(key));
        } else if is_flat && (field.name.starts_with(char::is_uppercase) || field.name == "payload")
        {
            data.push(rename_field(field.name));
        }
    }
    inserts.retain(|insert| data.iter().all(|field| field.name != insert.name));
    record.fields.append_fields(&data);
    record.fields.append_fields(&inserts);
    for (name, native_names) in SYSTEM_FIELDS {
        record.add_text(name, record.get_any(native_names));
    }
    Some(())
}

/// Adds Winlogbeat's names to `record` if it is a Windows event of a Wazuh agent, or a manager's alert
/// or archive entry about one. Returns its creation time.
pub(super) fn add_wazuh_names<'a>(record: &mut Record<'a>) -> Option<&'a str> {
    record
        .get_any(&["win.system.eventID", "data.win.system.eventID"])
        .bytes()
        .next()?;
    let mut creation_time = "";
    for index in 0..record.fields.len() {
        let Field {
            name, value, kind, ..
        } = record.fields[index];
        let name = match strip_any_prefix(name, &["win.", "data.win."]).unwrap_or("") {
            "system.eventID" => "winlog.event_id",
            "system.channel" => "winlog.channel",
            "system.providerName" => "winlog.provider_name",
            "system.computer" => "winlog.computer_name",
            "system.eventRecordID" => "winlog.record_id",
            "system.systemTime" => {
                creation_time = value;
                continue;
            }
            name => {
                // Wazuh writes the first letter of a name in lower case, and doubles backslashes.
                if let Some(key) = name.strip_prefix("eventdata.") {
                    let key = record.arena.alloc_str(key);
                    key.get_mut(..1).map(str::make_ascii_uppercase);
                    let value = record.arena.alloc_str(&value.replace("\\\\", "\\"));
                    record.add_field(record.join_name("winlog.event_data", key), value, kind);
                }
                continue;
            }
        };
        record.add_text(name, value);
    }
    Some(creation_time)
}
