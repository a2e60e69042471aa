//! nginx and Apache logs: the common and combined access formats, and error logs.

use crate::{
    parse_ip_address,
    record::{Record, SOURCE},
    text::{
        split_digits, split_first, split_last, split_quoted, split_word, take_after, take_before,
    },
};

/// Parses `[VHOST ]CLIENT IDENT USER [TIME] "REQUEST" STATUS BYTES[ "REFERRER" "AGENT"]`.
pub(super) fn parse_access<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    // Servers escape quotes in the user name, so the first `] "` ends the timestamp.
    let quote_index = memchr::memchr_iter(b'"', message.as_bytes())
        .find(|index| message[..*index].ends_with("] "))?;
    let (columns, timestamp) = split_last(&message[..quote_index], " [")?;
    let (time_ms, _) = record.split_timestamp(timestamp)?;
    let (virtual_host, client, user) = split_client_columns(columns)?;
    let (request, text) = split_request(&message[quote_index..])?;
    let (status, text) = split_word(text);
    let (byte_count, text) = split_word(text);

    record.time_ms = Some(time_ms);
    record.add_host(SOURCE, client);
    record.add_user(user.trim_matches('"'));
    record.add_text("url.domain", take_before(virtual_host, ":"));
    let (method, url, version) = split_request_line(request);
    record.add_http_request(method, url, status);
    record.add_text("http.version", version);
    record.add_number("http.response.body.bytes", byte_count);
    if let Some((referrer, text)) = split_quoted(text) {
        record.add_text("http.request.referrer", referrer);
        record.add_text(
            "user_agent.original",
            split_quoted(text).map_or("", |(agent, _)| agent),
        );
    }
    record.add_text("event.dataset", "web.access");
    Some(())
}

/// Returns the virtual host, client and user. The user may contain spaces, and comes from the client.
fn split_client_columns(columns: &str) -> Option<(&str, &str, &str)> {
    let (first, rest) = split_word(columns);
    let (second, rest) = split_word(rest);
    let (third, user) = split_word(rest);
    if second != "-" && (parse_ip_address(second).is_some() || (third == "-" && !user.is_empty())) {
        return Some((first, second, user));
    }
    (second == "-" || parse_ip_address(first).is_some()).then_some(("", first, rest))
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
fn parse_apache_error<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (time_ms, text) = record.split_timestamp(split_word(message.strip_prefix('[')?).1)?;
    let text = text.strip_prefix("] [")?;
    record.set_inner_time(Some(time_ms));
    if let Some((before, client)) = split_first(text, " [client ") {
        let (client, text) = split_first(client, "]").unwrap_or((client, ""));
        // Apache 2.2 writes neither the process id nor the port.
        let (host, port) = split_last(client, ":")
            .filter(|_| before.contains("[pid "))
            .unwrap_or((client, ""));
        record.add_endpoint(SOURCE, host, port);
        if let Some((" AH01617" | " AH01618", user)) = split_first(text, ": user ") {
            record.add_user(take_before(take_before(user, ": "), " not found"));
        }
    }
    Some(())
}

/// Parses `[TIME ][LEVEL] PID#TID: TEXT, client: ADDRESS, server: NAME, request: "REQUEST"`.
fn parse_nginx_error<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let timestamp = record.split_timestamp(message);
    let text = timestamp.map_or(message, |(_, rest)| rest.trim_ascii_start());
    let (level, text) = split_word(text.strip_prefix('[')?);
    let (level, text) = (
        level.strip_suffix(']')?,
        split_digits(text).1.strip_prefix('#')?,
    );
    record.set_inner_time(timestamp.map(|(time_ms, _)| time_ms));
    record.add_text("log.level", level);
    // The URL appears before and after the client, so a second candidate is ambiguous.
    if let Some(text) = take_after(text, ", client: ").filter(|text| !text.contains(", client: ")) {
        record.add_host(SOURCE, take_before(text, ","));
        if let Some((request, _)) = take_after(text, ", request: ").and_then(split_quoted) {
            record.add_text("http.request.method", split_request_line(request).0);
        }
    }
    Some(())
}
