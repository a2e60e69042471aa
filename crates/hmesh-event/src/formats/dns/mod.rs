//! Resolver logs: BIND, Unbound, and dnsmasq or Pi-hole.

mod lookups;

pub(crate) use self::lookups::RecentLookups;
use self::lookups::Stage;
use crate::parse_ip_address;
use crate::record::{DESTINATION, Record, SOURCE};
use crate::text::{
    skip_prefix, split_digits, split_first, split_last, split_while, split_word, strip_any_prefix,
    take_after, take_before,
};

/// Parses `[TIME ][CATEGORY: ][SEVERITY: ]client [@0x… ]ADDRESS#PORT[ (NAME)]: [view VIEW: ]TEXT`.
pub(super) fn parse_bind<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let timestamp = record.split_timestamp(message);
    let mut text = timestamp.map_or(message, |(_, rest)| rest.trim_ascii_start());
    while !text.starts_with("client ") {
        // A category or a severity is one word or `debug LEVEL`. Other text may quote a client.
        text = split_while(
            skip_prefix(text, "debug "),
            |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'),
        )
        .1
        .strip_prefix(": ")?;
    }
    let client_message = text;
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
    record.set_message(client_message);
    record.set_inner_time(timestamp.map(|(time_ms, _)| time_ms));
    let port = split_digits(rest).0;
    let question = match text.strip_prefix("query: ") {
        Some(query) => Some(add_bind_query(query, record)),
        None => add_bind_response([address, port], text, record),
    };
    if let Some((stage, name, record_type)) = question {
        let key = [record.host, address, port, name, record_type];
        (record.history.stream.bind_lookups).add_line(&key, stage, client_message, record);
    }
    Some(())
}

/// Parses `NAME CLASS TYPE FLAGS (SERVER)`. Returns the stage, the name and the record type.
fn add_bind_query<'a>(text: &'a str, record: &mut Record<'a>) -> (Stage, &'a str, &'a str) {
    let (name, text) = split_word(text);
    let (record_type, text) = split_word(split_word(text).1);
    record.add_dns_question(true, name, record_type);
    if let Some(server) = take_after(text, " (") {
        let server = take_before(server, ")");
        let (address, port) = split_first(server, "#").unwrap_or((server, "53"));
        record.add_endpoint(DESTINATION, address, port);
    }
    (Stage::Query, name, record_type)
}

/// Parses a refusal, a failure or a policy rewrite, which follow the `query:` line of their lookup.
fn add_bind_response<'a>(
    [address, port]: [&str; 2],
    text: &'a str,
    record: &mut Record<'a>,
) -> Option<(Stage, &'a str, &'a str)> {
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
    } else if text.starts_with("update ") {
        // A dynamic update is no lookup. Its `ZONE/CLASS` would read as a zone transfer's.
        return None;
    } else {
        (
            split_last(take_after(text, " '")?, "' denied")?.0,
            "REFUSED",
        )
    };
    // The question is NAME/TYPE/CLASS, NAME/CLASS/TYPE or, for a zone, NAME/CLASS.
    let (rest, last) = split_last(split_word(question).0, "/")?;
    let (name, middle) = split_last(rest, "/").unwrap_or((rest, "AXFR"));
    let record_type = if matches!(middle, "IN" | "CH") {
        last
    } else {
        middle
    };
    record.add_dns_question(false, name, record_type);
    // One refusal is `denied` in the category `security`, and then `query failed` in `query-errors`.
    let (refused_queries, query) = (
        &record.history.stream.refused_queries,
        [address, port, name],
    );
    let stage = if text.starts_with("query failed (") {
        Stage::Failure
    } else {
        Stage::Decision
    };
    if stage == Stage::Decision {
        refused_queries.insert(&query);
    }
    if stage == Stage::Decision || !refused_queries.contains(&query) {
        record.add_text("dns.response_code", response_code);
    }
    Some((stage, name, record_type))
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
        // An answer without a name is `error is REFUSED[ (EDE: REASON)]`.
        let is_error = name == "error";
        record.add_dns_question(false, if is_error { "" } else { name }, "");
        let answer = match take_before(answer, " (") {
            "not implemented" => "NOTIMP",
            answer => answer,
        };
        let is_error = is_error || matches!(answer, "NXDOMAIN" | "SERVFAIL" | "REFUSED");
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

/// Parses `[[TIME] unbound][PID:THREAD] LEVEL: ADDRESS NAME TYPE CLASS[ CODE …]`.
pub(super) fn parse_unbound<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (timestamp, text) = match message.strip_prefix('[').map(split_digits) {
        Some((timestamp, text)) if text.starts_with("] unbound[") => (timestamp, &text[2..]),
        _ => ("", message),
    };
    let message = skip_prefix(text, "unbound");
    let thread = split_digits(message.strip_prefix('[')?)
        .1
        .strip_prefix(':')?;
    let text = strip_any_prefix(
        thread.trim_start_matches(|character: char| character.is_ascii_hexdigit()),
        &["] info: ", "] query: ", "] reply: "],
    )?;
    let mut words = text.split(' ');
    let [client, name, record_type, class, response_code] =
        [(); 5].map(|()| words.next().unwrap_or(""));
    let (address, port) = split_first(client, "@").unwrap_or((client, ""));
    parse_ip_address(address).filter(|_| !class.is_empty())?;
    record.add_endpoint(SOURCE, address, port);
    record.add_dns_question(response_code.is_empty(), name, record_type);
    record.add_text("dns.response_code", response_code);
    record.add_text("event.dataset", "unbound");
    record.set_time(timestamp);
    record.set_message(message);
    Some(())
}
