//! Format recognition, and one module for each format's mapping to ECS.
//!
//! A remote peer writes parts of many lines: user names, URLs, disconnect reasons. So the syslog tag
//! selects the parser, and every parser anchors its match. A parser that returns `None` has added no
//! fields.

mod cef;
mod cisco;
mod declared;
pub(crate) mod dns;
mod dropbear;
mod envelope;
pub(crate) mod error_log;
mod false_tag;
mod fortigate;
mod packet_filter;
pub(crate) mod pam;
mod shipper_fields;
mod shipper_time;
mod sshd;
mod suricata;
mod syslog_ng;
mod wazuh;
pub(crate) mod web;
pub(crate) mod windows;
pub(crate) mod zeek;

pub(crate) use envelope::parse_json_line;

use self::error_log::{Source, block_line};
use crate::fingerprint::Content;
use crate::record::Record;
use crate::syslog::{self, Header};
use crate::text::{skip_prefix, split_before_any, split_last, take_after, take_before};
use crate::{Format, ValueKind};

/// The most headers and envelopes that are removed from one line.
const MAX_WRAPPER_COUNT: u8 = 6;

/// Parses a line that is not JSON, though its message may be.
pub(crate) fn parse_text_line<'a>(line: &'a str, record: &mut Record<'a>) {
    let mut header = syslog::parse_header(line, record);
    syslog::resolve_last_message(line, &[], &mut header, record);
    if parse_syslog_message(&mut header, record) == MessageKind::Text {
        record.add_field("message", header.message, ValueKind::String);
    }
}

#[derive(PartialEq, Eq)]
enum MessageKind {
    Text,
    Document,
}

/// Adds the fields and the identity of the message of `header`, which becomes the innermost header.
fn parse_syslog_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> MessageKind {
    // The header to return to if the text after a bare timestamp has no known format.
    let mut outer_header = None;
    loop {
        record.wrapper_count += 1;
        record.time_ms = header.time_ms;
        normalize_header(header, record);
        record.host = header.get_host();
        record.selection.select_tag(header.program);
        if (!header.program.is_empty() || header.is_container_prefix)
            && block_line(Source::Tagged(header), header.message, record)
        {
            break;
        }
        if record.selection.allows(Format::WebAccess)
            && (parse_access_after_inner_tag(header, record).is_some()
                || (may_be_access_line(header)
                    && web::parse_access(header.message, record).is_some()))
        {
            break;
        }
        let mut inner_header = None;
        if record.wrapper_count < MAX_WRAPPER_COUNT {
            if envelope::parse_embedded_document(header, record).is_some() {
                return MessageKind::Document;
            }
            inner_header = syslog::parse_nested_header(header.message, record);
        }
        let is_syslog = inner_header.is_some_and(|inner| is_syslog_header(&inner, header.message));
        if !is_syslog && parse_known_format(header, record).is_some() {
            break;
        }
        if inner_header.is_none() && record.wrapper_count < MAX_WRAPPER_COUNT {
            inner_header = wazuh::split_location(header);
            if inner_header.is_none() && record.selection.format != Format::Auto {
                inner_header = declared::split_leading_tag(header);
            }
        }
        let Some(mut inner_header) = inner_header else {
            *header = outer_header.unwrap_or(*header);
            record.time_ms = header.time_ms;
            record.unrecognised_program = Some(header.program);
            break;
        };
        outer_header = outer_header.or(Some(*header)).filter(|_| !is_syslog);
        inner_header.inherit_missing_parts(header);
        *header = inner_header;
    }
    let text = match record.content {
        Some(Content::Message { text, .. }) => text,
        _ => header.message,
    };
    let pid = if header.program.starts_with("sshd") {
        header.pid
    } else {
        ""
    };
    record.content = Some(Content::Message { text, pid });
    record.add_text("host.name", header.get_host());
    record.add_text("process.name", header.program);
    record.add_number("process.pid", header.pid);
    record.add_number("log.syslog.priority", header.priority);
    if record.unrecognised_program.is_some() {
        parse_remaining_formats(header, record);
    }
    MessageKind::Text
}

/// Tries the formats that may replace a header's fields: Windows XML, and those of the pack's parsers.
#[inline]
fn parse_remaining_formats<'a>(header: &Header<'a>, record: &mut Record<'a>) -> Option<()> {
    record.host = header.get_host();
    (record.selection.allows(Format::Windows))
        .then(|| windows::xml::parse_message(header.message, record))
        .flatten()
        .or_else(|| (record.pack_parsers?).parse_text(header.program, header.message, record))
}

/// Returns whether the message of `header` must be tried as an access line before any other format.
#[inline]
fn may_be_access_line(header: &Header<'_>) -> bool {
    // A known tag decides the format, unless it is itself the virtual host at the start of the line.
    web::starts_as_access_line(header.message)
        && (find_program_parser(header.program).is_none()
            || (header.host.is_empty() && web::starts_with_client(header.message)))
}

/// Parses an access line whose tag a relay has left in the message, and moves that tag to `header`.
#[inline]
fn parse_access_after_inner_tag<'a>(
    header: &mut Header<'a>,
    record: &mut Record<'a>,
) -> Option<()> {
    if !header.pid.is_empty() || !is_host_name_as_tag(header) {
        return None;
    }
    let (program, pid, message) = syslog::split_tag(header.message)?;
    // sshd and sudo log a client's text, which may imitate an access line.
    if find_program_parser(program).is_some() || find_program_parser(header.program).is_some() {
        return None;
    }
    web::parse_access(message, record)?;
    (header.program, header.pid, header.message) = (program, pid, message);
    Some(())
}

/// Returns whether `header`, which starts `text`, is more than a timestamp in a program's own log.
fn is_syslog_header(header: &Header<'_>, text: &str) -> bool {
    !text.starts_with(|character: char| character.is_ascii_digit())
        || text.starts_with("1 ")
        || !header.pid.is_empty()
        || find_program_parser(header.program).is_some()
}

/// Undoes what relays do to the tag and to the start of the message.
#[inline]
fn normalize_header<'a>(header: &mut Header<'a>, record: &mut Record<'a>) {
    if header.ambiguous_message.is_some() {
        split_unmarked_tag(header, record);
    }
    // A relay takes the first word of a device's message for the tag.
    let separator = match header.program {
        "CEF" => Some(":"),
        program if program.starts_with('%') => Some(": "),
        program => {
            (header.pid.is_empty() && program.bytes().any(|byte| byte == b'=')).then_some(" ")
        }
    };
    if header.pid.is_empty()
        && !header.host.is_empty()
        && header.program == header.host
        && find_program_parser(header.program).is_none()
    {
        // UniFi repeats its host name, which a relay takes for the tag.
        header.program = "";
    }
    if header.program.is_empty() && header.pid.contains('-') {
        // A relay takes a leading `[WAN_LOCAL-D-4001]` for the process id.
        let prefix = std::mem::take(&mut header.pid);
        header.message =
            bumpalo::format!(in record.arena, "[{}] {}", prefix, header.message).into_bump_str();
    } else if let Some(separator) = separator {
        let program = std::mem::take(&mut header.program);
        header.message =
            bumpalo::format!(in record.arena, "{}{}{}", program, separator, header.message)
                .into_bump_str();
    } else if let Some(message) = false_tag::restore_message(header, record) {
        // The lines of several clients may have one rest, and equal marks would pair them.
        record.text_without_tag =
            Some(header.message).filter(|_| crate::parse_ip_address(header.program).is_none());
        (header.program, header.message) = ("", message);
    }
    let message = skip_prefix(header.message, "\u{feff}").trim_ascii_start();
    // Solaris starts each message with `[ID 800047 auth.notice] `.
    let message = message
        .strip_prefix("[ID ")
        .and_then(|text| take_after(text, "] "))
        .unwrap_or(message);
    header.message = syslog::unwrap_repeated_message(message, record);
}

#[inline]
fn parse_known_format<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    if let Some(message) = header.ambiguous_message
        && parse_hostless_message(message, record).is_some()
    {
        (header.host, header.message) = ("", message);
        return Some(());
    }
    match record.selection.format {
        Format::Auto => parse_program_message(header, record),
        _ => declared::parse_message(header, record),
    }
}

/// Tries the formats whose first word can be mistaken for a host name.
fn parse_hostless_message<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let select_message = |format| record.selection.allows(format).then_some(message);
    let [sshd_message, bind_message] = [Format::Sshd, Format::Bind].map(select_message);
    (sshd_message.and_then(|message| sshd::parse_untagged_message(message, record)))
        .or_else(|| dns::parse_bind(bind_message?, record))
}

/// Parses the message of one program.
type MessageParser = for<'a> fn(&'a str, &mut Record<'a>) -> Option<()>;

/// Returns the format and the parser of the syslog tag `program`, which may be a path.
#[inline]
fn find_program_parser(program: &str) -> Option<(Format, MessageParser)> {
    Some(
        match split_last(program, "/").map_or(program, |(_, name)| name) {
            "sshd" | "sshd-session" | "sshd-auth" | "sshd.pam" | "sshd-session.pam"
            | "sshd-auth.pam" => (Format::Sshd, |message, record| {
                sshd::parse_message(message, record);
                Some(())
            }),
            "sudo" => (Format::Pam, |message, record| {
                pam::parse_sudo("sudo", message, record)
            }),
            "sudo-rs" => (Format::Pam, |message, record| {
                pam::parse_sudo("sudo-rs", message, record)
            }),
            "su" => (Format::Pam, pam::parse_su),
            "dropbear" => (Format::Dropbear, |message, record| {
                dropbear::parse_message(message, record)
                    .or_else(|| pam::parse_message("dropbear", message, record))
            }),
            "unbound" => (Format::Unbound, dns::parse_unbound),
            "kernel" | "ulogd" => (Format::Iptables, packet_filter::parse_iptables),
            "filterlog" => (Format::Pfsense, packet_filter::parse_filterlog),
            "named" => (Format::Bind, dns::parse_bind),
            "dnsmasq" | "pihole-FTL" => (Format::Dnsmasq, dns::parse_dnsmasq),
            _ => return None,
        },
    )
}

/// RFC 3164 lets a space or a bare colon end the tag, and rsyslog writes the former when it relays
/// RFC 5424 without a process id. Only a known or declared name tells such a tag from a first word.
fn split_unmarked_tag(header: &mut Header<'_>, record: &Record<'_>) {
    let (program, rest) = split_before_any(header.message, b" :");
    if find_program_parser(program).is_some()
        || record.selection.settings.formats.contains_key(program)
    {
        header.program = program;
        header.message = skip_prefix(rest, ":").trim_ascii_start();
        header.ambiguous_message = None;
    }
}

#[inline]
fn parse_program_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    let message = header.message;
    if let Some((_, parse_message)) = find_program_parser(header.program) {
        return parse_message(message, record);
    }
    // Under the tag of a container or a device, the program's own tag may follow.
    if !message
        .starts_with(|character: char| character.is_ascii_uppercase() || character.is_ascii_digit())
        && let Some((program, pid, message)) = syslog::split_tag(message)
        && let Some((_, parse_message)) = find_program_parser(program)
    {
        (header.program, header.pid, header.message) = (program, pid, message);
        return parse_message(message, record);
    }
    if is_host_name_as_tag(header)
        && let Some((program, pid, message)) = syslog::split_tag(message)
        && web::parse_error(message, record).is_some()
    {
        (header.program, header.pid, header.message) = (program, pid, message);
        return Some(());
    }
    if message.starts_with(['%', ':']) {
        return cisco::parse_message(header, record).or_else(|| web::parse_access(message, record));
    }
    parse_self_describing_message(header, record)
        .or_else(|| {
            sshd::parse_untagged_message(may_wrap_sshd(header.program).then_some(message)?, record)
        })
        .or_else(|| dns::parse_dnsmasq(message, record))
        .or_else(|| dns::parse_unbound(message, record))
        .or_else(|| cisco::parse_message(header, record))
        .or_else(|| zeek::parse_forwarded_line(header.program, message, record))
        .or_else(|| packet_filter::parse_filterlog(message, record))
        // This is last because its prefix is free text. Another program may quote such a line.
        .or_else(|| packet_filter::parse_untagged_iptables(header, record))
}

/// Returns whether a relay may have taken the host name that nginx writes to `/dev/log` for the tag.
/// [`normalize_header`] has removed such a tag if it equals the host.
fn is_host_name_as_tag(header: &Header<'_>) -> bool {
    let [tag, host] = [header.program, header.host].map(|name| take_before(name, "."));
    !host.is_empty() && (tag.is_empty() || tag.eq_ignore_ascii_case(host))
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

/// Returns whether `tag` can be that of a container or a forwarded file, such as `docker/0a1b2c`.
/// A plain word is another program's name, and that program may log a client's text.
fn may_wrap_sshd(tag: &str) -> bool {
    !tag.bytes().all(|byte| byte.is_ascii_alphabetic())
        || matches!(
            tag,
            "" | "docker" | "dockerd" | "podman" | "conmon" | "auth" | "secure" | "sftp"
        )
        || tag.contains("ssh")
}
