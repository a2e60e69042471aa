//! nginx and Apache logs: the common and combined access formats, and error logs.

use std::net::IpAddr;

use crate::record::{Escape, Record, SOURCE};
use crate::text::{
    skip_prefix, split_digits, split_first, split_last, split_quoted, split_word, take_after,
    take_before,
};
use crate::{Format, parse_ip_address};

/// nginx truncates an error entry at 2,048 bytes, which include its timestamp.
const MIN_TRUNCATED_ERROR_BYTES: usize = 2000;

/// Returns whether `text` starts with `CLIENT - `, as an access line does after its virtual host.
#[inline]
pub(crate) fn starts_with_client(text: &str) -> bool {
    let (client, rest) = split_word(text);
    rest.starts_with("- ") && parse_ip_address(client).is_some()
}

/// Returns whether `text` starts with `[VHOST ]CLIENT - `. The client chooses the virtual host, so
/// that word must not select another format.
#[inline]
pub(crate) fn starts_as_access_line(text: &str) -> bool {
    starts_with_client(text) || starts_with_virtual_host(text)
}

/// Returns whether `text` starts with `VHOST CLIENT - `.
#[inline]
pub(crate) fn starts_with_virtual_host(text: &str) -> bool {
    starts_with_client(split_word(text).1)
}

/// Returns whether the first unescaped quote of `line` starts a request with status 400, which is
/// how servers answer a Host header with spaces.
pub(crate) fn has_rejected_request(line: &str) -> bool {
    let mut quotes = line.match_indices('"').map(|(index, _)| index);
    quotes
        .find(|&index| !line[..index].ends_with('\\'))
        .filter(|&index| line[..index].ends_with("] "))
        .and_then(|index| split_request(&line[index..]))
        .is_some_and(|(_, rest)| split_word(rest).0 == "400")
}

/// Parses `[VHOST ]CLIENT IDENT USER [TIME] "REQUEST" STATUS BYTES[ "REFERRER" "AGENT"[ "FORWARDED"]]`.
pub(super) fn parse_access<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    // Servers escape quotes in the user name, so the first `] "` ends the timestamp.
    let quote_index = split_first(message, "] \"")?.0.len() + 2;
    let (columns, timestamp) = split_last(&message[..quote_index], " [")?;
    let (time_ms, _) = record.split_timestamp(timestamp)?;
    let (virtual_host, mut client, user) = match record.selection.format {
        Format::WebAccessVhost => split_virtual_host_columns(columns)?,
        _ => split_client_columns(columns)?,
    };
    let (request, text) = split_request(&message[quote_index..])?;
    let (status, text) = split_word(text);
    let (byte_count, text) = split_word(text);

    // Servers answer 400 to a Host header with spaces. Logged as the virtual host, it can imitate the
    // client, and the true one then looks like part of the user name.
    let is_ambiguous = status == "400"
        && (user.contains(' ') && !has_single_client(columns)
            || has_other_public_address(columns, client));

    record.time_ms = Some(time_ms);
    if !is_ambiguous {
        record.add_escaped_user(user.trim_matches('"'), Escape::Hexadecimal);
    }
    record.add_text("url.domain", take_before(virtual_host, ":"));
    let (method, url, version) = split_request_line(request);
    record.add_http_request(method, url, status);
    record.add_text("http.version", version);
    record.add_number("http.response.body.bytes", byte_count);
    if let Some((referrer, text)) = split_quoted(text) {
        record.add_text("http.request.referrer", referrer);
        let (agent, text) = split_quoted(text).unwrap_or_default();
        record.add_text("user_agent.original", agent);
        if let Some((forwarded_for, _)) = split_quoted(text).filter(|(list, _)| *list != "-") {
            client = choose_client(forwarded_for, client);
        }
    }
    if !is_ambiguous {
        record.add_host(SOURCE, client);
    }
    record.add_text("event.dataset", "web.access");
    Some(())
}

/// Returns whether `columns` start with `[VHOST ]CLIENT - `, and no later word can be the client.
fn has_single_client(columns: &str) -> bool {
    let words = columns.split(' ');
    let clients = (words.clone().zip(words.skip(1)))
        .filter(|&(word, next)| next == "-" && word != "-" && !word.starts_with('['));
    starts_as_access_line(columns) && clients.count() == 1
}

/// Returns whether a word of `columns` after the first is a public address other than `client`.
fn has_other_public_address(columns: &str, client: &str) -> bool {
    let client = parse_ip_address(client);
    (columns.split(' ').skip(1).filter_map(parse_ip_address))
        .any(|address| Some(address) != client && !is_private_address(address))
}

/// Splits `VHOST CLIENT - USER`.
fn split_virtual_host_columns(columns: &str) -> Option<(&str, &str, &str)> {
    let (virtual_host, text) = split_word(columns);
    let (client, rest) = split_word(text);
    starts_with_client(text).then(|| (virtual_host, client, split_word(rest).1))
}

/// Returns the virtual host, client and user. The user may contain spaces, and comes from the client.
fn split_client_columns(columns: &str) -> Option<(&str, &str, &str)> {
    let (first, after_first) = split_word(columns);
    let (second, rest) = split_word(after_first);
    let (third, user) = split_word(rest);
    if second == "-" && !first.contains(',') {
        return Some(("", first, rest));
    }
    if !first.ends_with(',')
        && let Some(parts) = split_virtual_host_columns(columns)
    {
        return Some(parts);
    }
    for (virtual_host, text) in [("", columns), (first, after_first)] {
        if let Some((client, rest)) = split_forwarded_clients(text) {
            return Some((virtual_host, client, split_word(rest).1));
        }
    }
    if parse_ip_address(second).is_some() || (third == "-" && !user.is_empty()) {
        return Some((first, second, user));
    }
    parse_ip_address(first).map(|_| ("", first, rest))
}

/// Splits off a leading `CLIENT, PROXY…` or `PEER (CLIENT, PROXY…)`, and returns the client.
fn split_forwarded_clients(text: &str) -> Option<(&str, &str)> {
    let (mut word, mut rest) = split_word(text);
    if let Some((list, rest)) = rest
        .strip_prefix('(')
        .and_then(|text| split_first(text, ") "))
    {
        return Some((choose_client(list, word), rest));
    }
    word.find(',')?;
    while word.ends_with(',') {
        (word, rest) = split_word(rest);
    }
    Some((choose_client(&text[..text.len() - rest.len()], ""), rest))
}

/// Returns the last address of `forwarded_for` and `peer` that is not private, since the client can
/// forge those before it. If all are private, returns the last one before the final proxy.
pub(crate) fn choose_client<'a>(forwarded_for: &'a str, peer: &'a str) -> &'a str {
    let addresses = [peer]
        .into_iter()
        .chain(forwarded_for.rsplit(','))
        .map(str::trim_ascii)
        .filter_map(|text| Some((text, parse_ip_address(text)?)));
    let public = addresses
        .clone()
        .find(|(_, address)| !is_private_address(*address));
    public
        .or_else(|| addresses.take(2).last())
        .map_or(peer, |(text, _)| text)
}

fn is_private_address(address: IpAddr) -> bool {
    address.is_loopback()
        || match address {
            IpAddr::V4(address) => {
                address.is_private()
                    || address.is_link_local()
                    || matches!(address.octets(), [100, 64..128, ..])
            }
            IpAddr::V6(address) => address.is_unique_local() || address.is_unicast_link_local(),
        }
}

/// Maps a JSON record whose keys are the names of nginx variables.
pub(super) fn map_json_record(record: &mut Record<'_>) -> Option<()> {
    let (method, url, version) = match record.get("request") {
        request if request.contains(' ') => split_request_line(request),
        _ => (
            record.get_any(&["request_method", "method"]),
            record.get_any(&["request_uri", "uri", "request"]),
            "",
        ),
    };
    let peer =
        Some(record.get("remote_addr")).filter(|peer| !peer.is_empty() && !url.is_empty())?;
    let own_time = record.get_any(&["time_iso8601", "time_local", "msec"]);
    super::shipper_time::set_vendor_time(own_time, record);
    record.add_endpoint(
        SOURCE,
        choose_client(record.get("http_x_forwarded_for"), peer),
        record.get("remote_port"),
    );
    record.add_user(record.get("remote_user"));
    record.add_http_request(method, url, record.get("status"));
    record.add_text("http.version", version);
    record.add_number("http.response.body.bytes", record.get("body_bytes_sent"));
    record.copy_fields(&[
        ("http_host", "url.domain"),
        ("http_referer", "http.request.referrer"),
        ("http_user_agent", "user_agent.original"),
    ]);
    record.add_text("event.dataset", "web.access");
    Some(())
}

/// Splits off the quoted request. Some servers leave the quotes inside it unescaped.
fn split_request(text: &str) -> Option<(&str, &str)> {
    let has_status = |(_, rest): &(&str, &str)| rest.is_empty() || split_digits(rest).0.len() == 3;
    split_quoted(text).filter(has_status).or_else(|| {
        text[1..]
            .match_indices("\" ")
            .map(|(index, _)| (&text[1..=index], &text[index + 3..]))
            .find(has_status)
    })
}

fn split_request_line(request: &str) -> (&str, &str, &str) {
    let (method, target) = split_word(request);
    match split_last(target, " ") {
        Some((url, protocol)) if protocol.starts_with("HTTP") => {
            (method, url, take_after(protocol, "/").unwrap_or(""))
        }
        _ => (method, target, ""),
    }
}

/// Parses an error line that names a client. The access log counts the request itself.
#[inline]
pub(super) fn parse_error<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    parse_apache_error(message, record).or_else(|| parse_nginx_error(message, record))?;
    record.add_text("event.type", "error");
    record.add_text("event.dataset", "web.error");
    Some(())
}

/// Parses `[Thu Oct 13 12:24:49.880562 2022] [MODULE:LEVEL] [pid …] [client ADDRESS:PORT] TEXT`.
/// Through syslog, the line has no time. Over HTTP/2, it has `remote` in place of `client`.
fn parse_apache_error<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (first_word, rest) = split_word(message.strip_prefix('[')?);
    let text = if first_word.contains(':') && first_word.ends_with(']') && rest.starts_with("[pid ")
    {
        message
    } else {
        let (time_ms, text) = record.split_timestamp(rest)?;
        let text = text.strip_prefix("] [")?;
        record.set_inner_time(Some(time_ms));
        text
    };
    // A client's text follows the peer and the message's code, and may imitate the peer.
    let peer = text.match_indices(" [").find_map(|(index, _)| {
        let (label, rest) = split_word(&text[index + 2..]);
        matches!(label, "client" | "remote").then(|| (&text[..index], label, rest))
    });
    if let Some((before, label, peer)) = peer.filter(|(before, ..)| !before.contains(" AH")) {
        let (peer, text) = split_first(peer, "]").unwrap_or((peer, ""));
        let text = text
            .strip_prefix(" AH")
            .map_or(text, |text| skip_prefix(split_digits(text).1, ":"));
        let user = add_authentication_failure(text, record);
        // In mod_proxy's lines, `remote` is the backend.
        if label == "client" || user.is_some() {
            // Apache 2.2 writes neither the process id nor the port.
            let (host, port) = split_last(peer, ":")
                .filter(|_| before.contains("[pid "))
                .unwrap_or((peer, ""));
            record.add_endpoint(SOURCE, host, port);
        }
        if let Some(user) = user {
            record.add_escaped_user(user, Escape::Hexadecimal);
        }
    }
    Some(())
}

/// Parses `[TIME ][LEVEL] PID#TID: TEXT, client: ADDRESS, server: NAME, request: "REQUEST"`.
fn parse_nginx_error<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let timestamp = record.split_timestamp(message);
    let message = timestamp.map_or(message, |(_, rest)| rest.trim_ascii_start());
    let (level, text) = split_word(message.strip_prefix('[')?);
    let (level, text) = (
        level.strip_suffix(']')?,
        split_digits(text).1.strip_prefix('#')?,
    );
    record.set_inner_time(timestamp.map(|(time_ms, _)| time_ms));
    record.set_message(message);
    record.add_text("log.level", level);
    let connection = split_digits(text).1.strip_prefix(": *");
    let connection = connection.map_or("", |connection| split_digits(connection).1);
    let context = find_basic_authentication_context(connection);
    // The client's address is near the end, so an address in a truncated entry may be client text.
    if context.is_none() && message.len() >= MIN_TRUNCATED_ERROR_BYTES {
        return Some(());
    }
    if let Some(user) = add_authentication_failure(connection, record) {
        record.add_user(user);
    }
    // The URL appears before and after the client, so a second candidate is ambiguous.
    if let Some(text) = context
        .or_else(|| take_after(text, ", client: ").filter(|text| !text.contains(", client: ")))
    {
        record.add_host(SOURCE, take_before(text, ","));
        if let Some((request, _)) = take_after(text, ", request: ").and_then(split_quoted) {
            record.add_text("http.request.method", split_request_line(request).0);
        }
    }
    Some(())
}

/// Returns the text after `client: ` if `text` reports a failed basic authentication and reaches the
/// request. nginx ends a user name at its first colon, so no name can imitate that part.
fn find_basic_authentication_context(text: &str) -> Option<&str> {
    let (before, after) = split_first(text.strip_prefix(" user \"")?, ":")?;
    let context = match after.strip_prefix(" password mismatch, client: ") {
        Some(context) => context,
        None if before.ends_with("\", client") => after.strip_prefix(' ')?,
        None => return None,
    };
    context.contains(", request: \"").then_some(context)
}

/// The text before and after the user name of a failed authentication, and whether the user exists.
const AUTHENTICATION_FAILURES: &[(&str, &str, Option<bool>)] = &[
    (" user \"", "\": password mismatch", Some(true)),
    (" user \"", "\" was not found in ", Some(false)),
    (" PAM: user '", "' - not authenticated", None),
    (" user ", ": authentication failure for ", Some(true)),
    (" user ", ": password mismatch", Some(true)),
    (" user `", "' in realm ", Some(false)),
    (" user ", " not found: ", Some(false)),
];

/// Adds the failed login that `text` reports, if any, and returns its user name as written.
fn add_authentication_failure<'a>(text: &'a str, record: &mut Record<'a>) -> Option<&'a str> {
    for &(before, after, user_exists) in AUTHENTICATION_FAILURES {
        if let Some((user, _)) = text
            .strip_prefix(before)
            .and_then(|text| split_first(text, after))
        {
            record.add_login(false, user_exists);
            return Some(user);
        }
    }
    None
}
