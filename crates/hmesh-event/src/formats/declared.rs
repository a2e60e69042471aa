//! Runs the one parser of a declared format.

use super::{
    cef, cisco, dns, dropbear, find_program_parser, fortigate, packet_filter, pam, sshd, web, zeek,
};
use crate::Format;
use crate::record::Record;
use crate::syslog::{self, Header};
use crate::text::split_word;

/// Parses the message of `header` if it has the format that `record` has selected, whatever its tag.
pub(super) fn parse_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    let (format, message) = (record.selection.format, header.message);
    if let Some((program_format, parse_message)) = find_program_parser(header.program)
        && program_format == format
    {
        return parse_message(message, record);
    }
    match format {
        Format::Sshd => sshd::parse_untagged_message(message, record),
        Format::Dropbear => dropbear::parse_message(message, record),
        Format::Pam => pam::parse_message(header.program, message, record),
        Format::Iptables => packet_filter::parse_iptables(message, record),
        Format::Pfsense => packet_filter::parse_filterlog(message, record),
        Format::Cisco => cisco::parse_message(header, record),
        Format::Fortigate => fortigate::parse_message(header, record),
        Format::Cef => cef::parse_message(header, record),
        Format::Bind => dns::parse_bind(message, record),
        Format::Unbound => dns::parse_unbound(message, record),
        Format::Dnsmasq => dns::parse_dnsmasq(message, record),
        Format::Zeek => zeek::parse_forwarded_line(header.program, message, record),
        Format::Web => {
            web::parse_error(message, record).or_else(|| web::parse_access(message, record))
        }
        Format::WebAccess | Format::WebAccessVhost => web::parse_access(message, record),
        Format::WebError => web::parse_error(message, record),
        Format::Auto
        | Format::Text
        | Format::Json
        | Format::Suricata
        | Format::Windows
        | Format::Parser(_) => None,
    }
}

/// Returns `header` with the first word of its message as the tag, if that is a known program's tag,
/// has a process id, or directly follows the host. A relay writes some tags without a colon.
pub(super) fn split_leading_tag<'a>(header: &Header<'a>) -> Option<Header<'a>> {
    let marked_tag = syslog::split_tag(header.message)
        .filter(|(program, pid, _)| !pid.is_empty() || find_program_parser(program).is_some());
    let (program, pid, message) = marked_tag.or_else(|| {
        let (word, rest) = split_word(header.message);
        let program = if word == "-" { "" } else { word };
        (header.ambiguous_message).map(|_| (program, "", rest))
    })?;
    Some(Header {
        program,
        pid,
        message,
        ambiguous_message: None,
        ..*header
    })
}
