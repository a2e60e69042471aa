//! Resolver logs: BIND, and dnsmasq or Pi-hole.

use crate::{
    record::{DESTINATION, Record, SOURCE},
    text::{
        split_digits, split_first, split_last, split_while, split_word, take_after, take_before,
    },
};

/// Parses `[TIME ][CATEGORY: ][SEVERITY: ]client [@0x… ]ADDRESS#PORT[ (NAME)]: [view VIEW: ]TEXT`.
pub(super) fn parse_bind<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let timestamp = record.split_timestamp(message);
    let mut text = timestamp.map_or(message, |(_, rest)| rest.trim_ascii_start());
    while !text.starts_with("client ") {
        text = split_while(
            text,
            |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b' '),
        )
        .1
        .strip_prefix(": ")?;
    }
    text = split_word(text).1;
    if text.starts_with('@') {
        text = split_word(text).1;
    }
    let (address, rest) = split_first(split_word(text).0, "#")?;
    let mut text = take_after(&text[address.len()..], ": ")?;
    if text.starts_with("view ") {
        text = take_after(text, ": ")?;
    }
    record.add_endpoint(SOURCE, address, split_digits(rest).0);
    record.add_text("event.dataset", "bind");
    record.set_inner_time(timestamp.map(|(time_ms, _)| time_ms));
    match text.strip_prefix("query: ") {
        Some(query) => add_bind_query(query, record),
        None => add_bind_response(text, record).unwrap_or(()),
    }
    Some(())
}

/// Parses `NAME CLASS TYPE FLAGS (SERVER)`.
fn add_bind_query<'a>(text: &'a str, record: &mut Record<'a>) {
    let (name, text) = split_word(text);
    let (record_type, text) = split_word(split_word(text).1);
    record.add_dns_question(true, name, record_type);
    if let Some(server) = take_after(text, " (") {
        let server = take_before(server, ")");
        let (address, port) = split_first(server, "#").unwrap_or((server, "53"));
        record.add_endpoint(DESTINATION, address, port);
    }
}

/// Parses a refusal, a failure or a policy rewrite, which follow the `query:` line of their lookup.
fn add_bind_response<'a>(text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (question, response_code) = if let Some(text) = text.strip_prefix("query failed (") {
        let (code, question) = split_first(text, ") for ")?;
        (
            question,
            if code.bytes().all(|byte| byte.is_ascii_uppercase()) {
                code
            } else {
                "SERVFAIL"
            },
        )
    } else if text.starts_with("rpz ") {
        (take_after(text, " rewrite ")?, "")
    } else if let Some(question) = text.strip_prefix("bad zone transfer request: '") {
        (question, "NOTAUTH")
    } else {
        (
            split_last(take_after(text, " '")?, "' denied")?.0,
            "REFUSED",
        )
    };
    // The question is NAME/TYPE/CLASS, NAME/CLASS/TYPE or, for a zone, NAME/CLASS.
    let (rest, last) = split_last(split_word(question).0, "/")?;
    let (name, middle) = split_last(rest, "/").unwrap_or((rest, "AXFR"));
    record.add_dns_question(
        false,
        name,
        if matches!(middle, "IN" | "CH") {
            last
        } else {
            middle
        },
    );
    record.add_text("dns.response_code", response_code);
    Some(())
}

/// Parses `[SERIAL ADDRESS/PORT ]query[TYPE] NAME from ADDRESS`, and the answers to it.
pub(super) fn parse_dnsmasq<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (client, text) = match split_digits(message) {
        ("", _) => ("", message),
        (_, rest) => split_word(rest.strip_prefix(' ')?),
    };
    let (mut address, port) = split_first(client, "/").unwrap_or(("", ""));
    if let Some(text) = text.strip_prefix("query[") {
        let (record_type, text) = split_first(text, "] ")?;
        let name;
        (name, address) = split_last(text, " from ").unwrap_or((text, address));
        record.add_dns_question(true, name, record_type);
    } else if let ("reply" | "cached" | "config", text) = split_word(text) {
        let (name, answer) = split_first(text, " is ")?;
        record.add_dns_question(false, name, "");
        let is_error = matches!(answer, "NXDOMAIN" | "SERVFAIL" | "REFUSED");
        record.add_text(
            "dns.response_code",
            if is_error { answer } else { "NOERROR" },
        );
    } else {
        return None;
    }
    record.add_endpoint(SOURCE, split_word(address).0, port);
    record.add_text("event.dataset", "dnsmasq");
    Some(())
}
