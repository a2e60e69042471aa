//! Format recognition, and one module for each format's mapping to ECS.
//!
//! A remote peer writes parts of many lines: user names, URLs, disconnect reasons. So the syslog tag
//! selects the parser, and every parser anchors its match. A parser that returns `None` has added no
//! fields.

mod asa;
mod cef;
mod dns;
mod envelope;
mod fortigate;
mod packet_filter;
mod pam;
mod sshd;
mod suricata;
mod web;
mod windows;
pub(crate) mod zeek;

pub(crate) use envelope::parse_json_line;

use crate::{
    ValueKind,
    identity::Content,
    record::Record,
    syslog::{self, Header},
    text::{skip_prefix, split_before_any, split_last},
};

/// What parsing found out about a line, beyond its fields.
pub(crate) struct Classification<'a> {
    /// What identifies the event if it has no `event.id`.
    pub content: Content<'a>,
    /// Whether the line is an ECS document, whose values are all taken literally.
    pub is_ecs: bool,
}

/// Parses a line that is not JSON, though its message may be.
pub(crate) fn parse_text_line<'a>(line: &'a str, record: &mut Record<'a>) -> Classification<'a> {
    let mut header = syslog::parse_header(line, record);
    let document = skip_prefix(header.message, "@cee:").trim_ascii_start();
    if document.starts_with('{') {
        record.time_ms = header.time_ms;
        if let Ok(mut classification) = parse_json_line(document, record) {
            if record.get("host.name").is_empty() {
                record.add_text("host.name", header.host);
                classification.content = Content::Line { line, host: "" };
            }
            return classification;
        }
        record.fields.clear();
    }
    parse_syslog_message(&mut header, record);
    record.add_field("message", header.message, ValueKind::String);
    Classification {
        content: Content::Line { line, host: "" },
        is_ecs: false,
    }
}

/// Adds the fields of `header` and of its message, and returns whether the message's format is known.
#[inline]
fn parse_syslog_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> bool {
    record.time_ms = header.time_ms;
    if header.ambiguous_message.is_some() {
        split_unmarked_tag(header);
    }
    header.message = syslog::unwrap_repeated_message(header.message, record);
    let is_known = match header.ambiguous_message {
        Some(message) if parse_hostless_message(message, record).is_some() => {
            (header.host, header.message) = ("", message);
            true
        }
        _ => parse_program_message(header, record).is_some(),
    };
    record.add_text("host.name", header.host);
    record.add_text("process.name", header.program);
    record.add_number("process.pid", header.pid);
    record.add_number("log.syslog.priority", header.priority);
    is_known
}

/// Tries the formats whose first word can be mistaken for a host name.
fn parse_hostless_message<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    sshd::parse_untagged_message(message, record).or_else(|| dns::parse_bind(message, record))
}

/// Parses the message of one program.
type MessageParser = for<'a> fn(&'a str, &mut Record<'a>) -> Option<()>;

/// Returns the parser of the syslog tag `program`, which may be a path.
#[inline]
fn find_program_parser(program: &str) -> Option<MessageParser> {
    Some(
        match split_last(program, "/").map_or(program, |(_, name)| name) {
            "sshd" | "sshd-session" | "sshd-auth" | "sshd.pam" | "sshd-session.pam"
            | "sshd-auth.pam" => |message, record| {
                sshd::parse_message(message, record);
                Some(())
            },
            "sudo" | "sudo-rs" => |message, record| {
                pam::parse_sudo(message, record);
                Some(())
            },
            "kernel" | "ulogd" => packet_filter::parse_iptables,
            "filterlog" => packet_filter::parse_filterlog,
            "named" => dns::parse_bind,
            "dnsmasq" | "pihole-FTL" => dns::parse_dnsmasq,
            _ => return None,
        },
    )
}

/// RFC 3164 lets a space or a bare colon end the tag, and rsyslog writes the former when it relays
/// RFC 5424 without a process id. Only a known program name tells such a tag from a first word.
fn split_unmarked_tag(header: &mut Header<'_>) {
    let (program, rest) = split_before_any(header.message, b" :");
    if find_program_parser(program).is_some() {
        header.program = program;
        header.message = skip_prefix(rest, ":").trim_ascii_start();
        header.ambiguous_message = None;
    }
}

#[inline]
fn parse_program_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    let message = header.message;
    match find_program_parser(header.program) {
        Some(parse_message) => parse_message(message, record),
        None if header.program.is_empty() => parse_self_describing_message(header, record)
            .or_else(|| sshd::parse_untagged_message(message, record))
            .or_else(|| dns::parse_dnsmasq(message, record))
            .or_else(|| asa::parse_message(header, record))
            .or_else(|| packet_filter::parse_filterlog(message, record))
            // This is last because its prefix is free text.
            .or_else(|| packet_filter::parse_iptables(message, record)),
        None => parse_self_describing_message(header, record)
            .or_else(|| asa::parse_message(header, record)),
    }
}

/// Tries the formats that are written under arbitrary tags, and that their first bytes identify.
fn parse_self_describing_message<'a>(
    header: &mut Header<'a>,
    record: &mut Record<'a>,
) -> Option<()> {
    let message = header.message;
    pam::parse_message(header.program, message, record)
        .or_else(|| cef::parse_message(header, record))
        .or_else(|| fortigate::parse_message(header, record))
        .or_else(|| web::parse_access(message, record))
        .or_else(|| web::parse_error(message, record))
        .or_else(|| dns::parse_bind(message, record))
}
