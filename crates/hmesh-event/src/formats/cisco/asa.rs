//! Cisco ASA and Firepower Threat Defense messages.
//!
//! The message id gives the meaning. The hundreds of layouts share one notation for endpoints and
//! name the source first, so one scanner reads them all.

use crate::entity::is_ip_address;
use crate::record::{FirewallAction, Record, SOURCE};
use crate::text::{
    skip_prefix, split_before_any, split_digits, split_first, split_last, split_word, take_after,
    take_before,
};

pub(super) fn map_message<'a>(message_id: u32, text: &'a str, record: &mut Record<'a>) {
    let action = match message_id {
        106100 | 106102 | 106103 => {
            record.multiply_repeat_count(
                split_last(text, " hit-cnt ").map_or("", |(_, count)| count),
            );
            match text.split(' ').nth(2) {
                Some("denied") => FirewallAction::Deny,
                Some("permitted" | "est-allowed") => FirewallAction::Allow,
                _ => FirewallAction::Log,
            }
        }
        106001..=106027
        | 109008
        | 109025
        | 313001..=313009
        | 338005..=338008
        | 338203
        | 338204
        | 401004
        | 434001..=434003
        | 710003
        | 710005 => FirewallAction::Deny,
        109007 | 302013 | 302015 | 302017 | 302020 | 302035 | 302303 | 710002 => {
            FirewallAction::Allow
        }
        302014 | 302016 | 302018 | 302021 | 302036 | 302304 | 338001..=338004 | 338201 | 338202 => {
            FirewallAction::Log
        }
        109000..110000
        | 113000..114000
        | 315011
        | 605004
        | 605005
        | 611101..=611103
        | 716000..717000
        | 722000..723000
        | 746012
        | 746013 => return map_user_message(message_id, text, record),
        _ => return,
    };
    record.add_firewall_action(action);
    let direction = text.split(' ').take(2).find_map(|word| {
        ["inbound", "outbound"]
            .into_iter()
            .find(|name| word.eq_ignore_ascii_case(name))
    });
    record.add_text("network.direction", direction.unwrap_or(""));
    // These messages name the outside end first, whichever end opened the connection.
    let is_reversed =
        matches!(message_id, 302013 | 302015 | 302020 | 302035) && direction == Some("outbound");
    add_endpoints(text, is_reversed, record);
    if let Some(user) = take_after(text, " for user ") {
        record.add_user(split_word(user).0.trim_matches('\''));
    } else if let Some((domain, rest)) = split_first(text, "\\") {
        // The identity firewall writes `(DOMAIN\user, GROUP)` after an endpoint.
        let start = domain.rfind(['(', ' ']).map_or(0, |index| index + 1);
        record.add_user(
            &text[start..=domain.len() + rest.find([',', ')', ' ']).unwrap_or(rest.len())],
        );
    }
}

fn map_user_message<'a>(message_id: u32, text: &'a str, record: &mut Record<'a>) {
    match message_id {
        // The AAA subsystem reports each failed check once, with the client's address. Its success
        // message has no address, so there the service's own message counts.
        113005 | 113015..=113017 => {
            let reason = take_before(take_after(text, "reason = ").unwrap_or(""), ":");
            record.add_login(
                false,
                match reason.trim_ascii() {
                    "User was not found" => Some(false),
                    "Invalid password" | "Account has been locked out" | "Password has expired" => {
                        Some(true)
                    }
                    _ => None,
                },
            )
        }
        109005 | 113039 | 605005 | 716001 => record.add_authentication("login", true),
        109003 | 109006 | 113014 | 113021 | 605004 | 611102 | 716039 | 113004 | 113012 | 611101
        | 716038 => record.add_text("event.action", "login_detail"),
        _ => {}
    }
    let (user, client) = if message_id / 1000 == 109 {
        let (user, endpoints) = take_after(text, " for user '")
            .and_then(|rest| split_last(rest, "' from "))
            .unwrap_or(("", text));
        add_endpoints(endpoints, false, record);
        (user, "")
    } else if let (315011 | 605004 | 605005, Some((endpoints, user))) =
        (message_id, split_first(text, " for user "))
    {
        add_endpoints(endpoints, false, record);
        (take_before(skip_prefix(user, "\""), "\""), "")
    } else if let (611101..=611103, Some((before, user))) =
        (message_id, split_first(text, " Uname: "))
    {
        (
            user,
            take_before(take_after(before, "IP address: ").unwrap_or(""), ","),
        )
    } else if let (746012 | 746013, Some(mapping)) = (message_id, take_after(text, " mapping ")) {
        let (client, user) = split_first(mapping, " - ").unwrap_or_default();
        (split_word(user).0, client)
    } else if let Some(rest) = text
        .strip_prefix("Group <")
        .and_then(|rest| take_after(rest, "> User <"))
    {
        split_last(rest, "> IP <").map_or(("", ""), |(user, rest)| (user, take_before(rest, ">")))
    } else if let Some(rest) =
        take_after(text, " user = ").or_else(|| take_after(text, "Username = "))
    {
        let (user, client) = split_last(rest, " IP = ").unwrap_or((rest, ""));
        (
            user.strip_suffix(": user")
                .unwrap_or(user)
                .trim_end_matches(','),
            split_word(client).0.trim_end_matches(','),
        )
    } else if let Some(user) = take_after(text, " user '") {
        (take_before(user, "'"), "")
    } else {
        return;
    };
    record.add_user(user);
    record.add_host(SOURCE, client);
}

/// Adds the protocol and the first two endpoints that `text` names.
pub(super) fn add_endpoints<'a>(text: &'a str, is_reversed: bool, record: &mut Record<'a>) {
    let (mut endpoints, mut endpoint_count) = ([("", ""); 2], 0);
    let (mut protocol, mut previous, mut rest) = ("", "", text);
    while !rest.is_empty() && (endpoint_count < 2 || protocol.is_empty()) {
        let word;
        (word, rest) = split_word(rest);
        let is_protocol = matches!(
            word,
            "TCP"
                | "tcp"
                | "UDP"
                | "udp"
                | "ICMP"
                | "icmp"
                | "icmp6"
                | "IPv6-ICMP"
                | "GRE"
                | "SCTP"
                | "sctp"
        ) || (matches!(previous, "protocol" | "denied" | "permitted")
            && word.parse::<u8>().is_ok());
        // A translated address follows its real one in parentheses, or after `gaddr`.
        let is_translated = (word.starts_with('(') && previous != "from") || previous == "gaddr";
        if is_protocol && protocol.is_empty() {
            protocol = word;
        } else if endpoint_count < 2
            && !is_translated
            && let Some(endpoint) = parse_endpoint(word)
        {
            endpoints[endpoint_count] = endpoint;
            endpoint_count += 1;
        }
        previous = word;
    }
    if is_reversed {
        endpoints.reverse();
    }
    record.add_connection(protocol, endpoints[0], endpoints[1]);
}

/// Parses `[[CONTEXT:]INTERFACE:]HOST[/PORT]` or `[INTERFACE/]HOST(PORT)`.
fn parse_endpoint(word: &str) -> Option<(&str, &str)> {
    if split_before_any(word, b".:/").1.is_empty() {
        return None;
    }
    let word = skip_prefix(word, "(");
    let (word, suffix) = split_first(word, "(").unwrap_or((word, ""));
    let word = word.trim_end_matches([',', ':', '.', ')']);
    let (location, port) = split_last(word, "/").unwrap_or((word, ""));
    let (digits, after_digits) = split_digits(suffix);
    if after_digits.starts_with(')') && is_ip_address(word) {
        return Some((word, digits));
    }
    if !digits.is_empty()
        && after_digits.starts_with(')')
        && port.parse::<u16>().is_err()
        && !port.is_empty()
    {
        return Some((port, digits));
    }
    let mut candidates =
        std::iter::successors(Some(location), |text| take_after(text, ":")).take(3);
    let address = candidates.find(|text| is_ip_address(text));
    // An object's name is recognised only by the port after it.
    let name = || port.parse::<u16>().ok().and(location.rsplit(':').next());
    Some((address.or_else(name)?, port))
}
