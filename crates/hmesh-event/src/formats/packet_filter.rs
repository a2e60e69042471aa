//! Packet logs: Linux netfilter (iptables, nftables, UFW) and pfSense or OPNsense filterlog.

use crate::record::{FirewallAction, Record};
use crate::syslog::{Header, skip_uptime};
use crate::text::{
    split_before_any, split_digits, split_first, split_word, strip_any_prefix, take_after,
    take_before,
};

/// The most words of a prefix without brackets in a line that has no tag, as in `iptables denied:`.
const MAX_LABEL_WORD_COUNT: usize = 2;

/// Parses a netfilter line that lacks the kernel's tag. Any program may quote a client's text, so the
/// prefix may be a sentence only after an uptime, or after the header that ulogd writes.
pub(super) fn parse_untagged_iptables<'a>(
    header: &Header<'a>,
    record: &mut Record<'a>,
) -> Option<()> {
    let (prefix, fields) = split_first(header.message, "IN=")?;
    let has_uptime = skip_uptime(prefix).len() < prefix.len();
    // `dmesg -T` writes a date in place of the uptime.
    let strip_date = || {
        record
            .split_timestamp(prefix.strip_prefix('[')?)?
            .1
            .strip_prefix("] ")
    };
    let label = take_before(strip_date().unwrap_or(prefix), "DESCR=\"");
    let is_bracketed = (label.strip_prefix('['))
        .and_then(|text| take_after(text, "]"))
        .is_some_and(|rest| rest.trim_ascii().is_empty());
    let is_short =
        !label.starts_with('[') && label.split_whitespace().count() <= MAX_LABEL_WORD_COUNT;
    let is_prefix = has_uptime
        || is_bracketed
        || (header.program.is_empty() && (is_short || header.has_bsd_time));
    let is_quoted = fields.contains(['"', '\'']);
    (is_prefix && !is_quoted).then(|| parse_iptables(header.message, record))?
}

/// Parses `[UPTIME] PREFIX IN=… OUT=… SRC=… DST=… PROTO=…`.
pub(super) fn parse_iptables<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (prefix, text) = split_first(message, "IN=")?;
    let (ingress, text) = split_word(text);
    let text = text
        .strip_prefix("PHYSIN=")
        .map_or(text, |text| split_word(text).1);
    let (egress, text) = split_before_any(text.strip_prefix("OUT=")?, b" ");
    let (source, text) = split_word(split_first(text, " SRC=")?.1);
    let (destination, text) = split_word(text.strip_prefix("DST=")?);
    let (protocol, text) = split_word(split_first(text, "PROTO=").map_or("", |(_, rest)| rest));
    // Ports follow the protocol directly. Later ones belong to the packet that an ICMP error quotes.
    let (source_port, text) = split_word(text.strip_prefix("SPT=").unwrap_or(""));
    let (destination_port, text) = split_word(text.strip_prefix("DPT=").unwrap_or(""));
    record.add_connection(
        protocol,
        (source, source_port),
        (destination, destination_port),
    );
    if let Some((_, text)) = split_first(text, "RES=") {
        let flags = text
            .as_bytes()
            .split(|byte| *byte == b' ')
            .filter(|word| word.len() == 3);
        add_tcp_flags(flags.map(|word| word[0]), record);
    }

    let prefix = skip_uptime(prefix).trim_matches([' ', ':']);
    record.add_firewall_action(classify_prefix(
        record.to_lowercase(take_before(prefix, " DESCR=")),
    ));
    record.add_text("rule.name", prefix);
    add_interfaces(ingress, egress, record);
    record.add_text("event.dataset", "iptables");
    Some(())
}

/// Infers the action from the log prefix, which is free text, given in lower case.
fn classify_prefix(prefix: &str) -> FirewallAction {
    let mut action = FirewallAction::Log;
    let starts = prefix
        .bytes()
        .enumerate()
        .filter(|(_, byte)| matches!(byte, b'a' | b'b' | b'd' | b'p' | b'r' | b'-'));
    for rest in starts.map(|(index, _)| &prefix[index..]) {
        // UniFi abbreviates the action to one letter, as in `[WAN_LOCAL-D-4001]`.
        if strip_any_prefix(
            rest,
            &[
                "block", "drop", "reject", "deny", "denied", "refused", "-d-", "-r-", "-d]", "-r]",
            ],
        )
        .is_some()
        {
            return FirewallAction::Deny;
        } else if strip_any_prefix(rest, &["allow", "accept", "permit", "-a-", "-a]"]).is_some() {
            action = FirewallAction::Allow;
        }
    }
    action
}

/// Parses filterlog's comma-separated columns, which depend on the IP version.
pub(super) fn parse_filterlog<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    split_digits(message).1.strip_prefix(',')?;
    let mut rest = message;
    let columns: [&str; 24] = std::array::from_fn(|_| {
        let column;
        (column, rest) = split_first(rest, ",").unwrap_or((rest, ""));
        column
    });
    let [
        _,
        _,
        _,
        tracker,
        interface,
        _,
        action,
        direction @ ("in" | "out"),
        version,
        ..,
    ] = columns
    else {
        return None;
    };
    let (protocol, packet) = match version {
        "4" => (columns[16], &columns[18..]),
        "6" => (columns[12], &columns[15..]),
        _ => return None,
    };
    record.add_connection(protocol, (packet[0], packet[2]), (packet[1], packet[3]));
    if protocol.eq_ignore_ascii_case("tcp") {
        add_tcp_flags(packet[5].bytes(), record);
    }
    record.add_firewall_action(match action {
        "block" | "reject" => FirewallAction::Deny,
        "pass" => FirewallAction::Allow,
        _ => FirewallAction::Log,
    });
    record.add_text("rule.id", tracker);
    let (ingress, egress) = if direction == "in" {
        (interface, "")
    } else {
        ("", interface)
    };
    add_interfaces(ingress, egress, record);
    record.add_text("event.dataset", "pfsense");
    Some(())
}

fn add_interfaces<'a>(ingress: &'a str, egress: &'a str, record: &mut Record<'a>) {
    record.add_text("observer.ingress.interface.name", ingress);
    record.add_text("observer.egress.interface.name", egress);
    if ingress.is_empty() != egress.is_empty() {
        record.add_text(
            "network.direction",
            if egress.is_empty() {
                "inbound"
            } else {
                "outbound"
            },
        );
    }
}

fn add_tcp_flags(initials: impl Iterator<Item = u8>, record: &mut Record<'_>) {
    for initial in initials {
        let flag = match initial {
            b'S' => "syn",
            b'A' => "ack",
            b'F' => "fin",
            b'R' => "rst",
            b'P' => "psh",
            b'U' => "urg",
            _ => continue,
        };
        record.add_text("network.tcp_flags", flag);
    }
}
