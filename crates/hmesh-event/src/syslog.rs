//! Syslog headers: RFC 5424, and RFC 3164 with the variations that real senders write.

use crate::formats::web::starts_with_client;
use crate::record::Record;
use crate::text::{
    skip_prefix, split_before_any, split_digits, split_first, split_quoted, split_while,
    split_word, strip_any_prefix,
};
use crate::time::split_unix_time;

/// The parts of a line. A part that is absent is empty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Header<'a> {
    pub priority: &'a str,
    pub time_ms: Option<i64>,
    pub host: &'a str,
    pub program: &'a str,
    pub pid: &'a str,
    pub message: &'a str,
    /// The text from `host` on, if there is no program, so that `host` may be the message's first word.
    pub ambiguous_message: Option<&'a str>,
    /// The host of the nearest enclosing header or envelope that names one.
    pub outer_host: &'a str,
    /// Whether the timestamp starts with a month's name, as syslog's does and few programs' do.
    pub has_bsd_time: bool,
    /// Whether this is the prefix of Kubernetes' container runtime interface.
    pub is_container_prefix: bool,
    /// Tells a container's standard output from its standard error.
    pub stream: &'a str,
}

impl<'a> Header<'a> {
    pub fn get_host(&self) -> &'a str {
        if self.host.is_empty() {
            self.outer_host
        } else {
            self.host
        }
    }

    /// Applies `host`, which the message itself names, unless it is empty.
    pub fn override_host(&mut self, host: &'a str) {
        if !host.is_empty() {
            self.host = host;
        }
    }

    /// Takes the parts that this header lacks from the header or envelope `outer` around it.
    pub fn inherit_missing_parts(&mut self, outer: &Self) {
        self.outer_host = outer.get_host();
        self.time_ms = self.time_ms.or(outer.time_ms);
        if self.program.is_empty() {
            (self.program, self.pid) = (outer.program, outer.pid);
        }
        if self.stream.is_empty() {
            self.stream = outer.stream;
        }
        if self.priority.is_empty() {
            self.priority = outer.priority;
        }
    }
}

/// Splits `line` into header and message. A line without a header is all message.
#[inline]
pub(crate) fn parse_header<'a>(line: &'a str, record: &Record<'a>) -> Header<'a> {
    let (priority, text) = split_priority(line).unwrap_or(("", line));
    let header = parse_rfc5424(text, !priority.is_empty(), record)
        .unwrap_or_else(|| parse_rfc3164(text, !priority.is_empty(), record));
    Header { priority, ..header }
}

/// Parses the header that `message` starts with if a relay or a shipper added its own before it.
#[inline]
pub(crate) fn parse_nested_header<'a>(message: &'a str, record: &Record<'a>) -> Option<Header<'a>> {
    (message.starts_with('<') || may_start_with_timestamp(message))
        .then(|| parse_header(message, record))
        .filter(|header| header.time_ms.is_some())
}

/// A cheap necessary condition: a number that starts no address, or the abbreviation of a month or a weekday.
#[inline(always)]
fn may_start_with_timestamp(text: &str) -> bool {
    match text.as_bytes() {
        [_, b'.', ..] | [_, _, b'.', ..] | [_, _, _, b'.', ..] => false,
        [b'0'..=b'9', ..] | [b'A'..=b'Z', _, _, b' ', ..] => true,
        _ => false,
    }
}

/// Removes a leading kernel uptime stamp, such as `[  443.300622]`.
pub(crate) fn skip_uptime(message: &str) -> &str {
    let strip_uptime = || {
        let text = split_while(message.strip_prefix('[')?, |byte| byte == b' ').1;
        split_digits(split_digits(text).1.strip_prefix('.')?)
            .1
            .strip_prefix(']')
    };
    strip_uptime().unwrap_or(message)
}

fn split_priority(line: &str) -> Option<(&str, &str)> {
    let (priority, rest) = split_digits(line.strip_prefix('<')?);
    Some((priority, rest.strip_prefix('>')?.trim_ascii_start()))
}

fn parse_rfc5424<'a>(text: &'a str, has_priority: bool, record: &Record<'a>) -> Option<Header<'a>> {
    let (version, text) = split_digits(text);
    let (timestamp, text) = split_word(text.strip_prefix(' ').filter(|_| version.len() <= 2)?);
    let time_ms = record
        .split_header_timestamp(timestamp)
        .map(|(time_ms, _)| time_ms);
    if time_ms.is_none() && !(has_priority && timestamp.contains('-')) {
        return None;
    }
    let (host, text) = split_word(text);
    let (program, text) = split_word(text);
    let (pid, text) = split_word(text);
    let (_message_id, text) = split_word(text);
    let message = skip_structured_data(text).trim_ascii_start();
    let [host, program, pid] =
        [host, program, pid].map(|value| if value == "-" { "" } else { value });
    Some(Header {
        time_ms,
        host,
        program,
        pid,
        message,
        ..Header::default()
    })
}

fn skip_structured_data(mut text: &str) -> &str {
    if let Some(rest) = text.strip_prefix('-') {
        return rest;
    }
    while text.starts_with('[') {
        loop {
            text = split_before_any(text, b"\"]").1;
            let Some((_, rest)) = split_quoted(text) else {
                break;
            };
            text = rest;
        }
        text = skip_prefix(text, "]");
    }
    text
}

#[inline]
fn parse_rfc3164<'a>(text: &'a str, has_priority: bool, record: &Record<'a>) -> Header<'a> {
    let has_bsd_time = text.starts_with(|character: char| character.is_ascii_uppercase());
    let Some((time_ms, text)) = record
        .split_header_timestamp(text)
        .or_else(|| split_unix_time(text))
    else {
        // Without a timestamp, only a priority or a process id distinguishes a tag from `error:`.
        let tag = split_tag(text).filter(|(_, pid, _)| has_priority || !pid.is_empty());
        let (program, pid, message) = tag.unwrap_or(("", "", text));
        return Header {
            program,
            pid,
            message,
            ..Header::default()
        };
    };
    let text = text.trim_ascii_start();
    let mut header = Header {
        time_ms: Some(time_ms),
        message: text,
        has_bsd_time,
        ..Header::default()
    };
    // The container runtime interface of Kubernetes writes the stream and whether the line is full.
    if let Some(message) =
        strip_any_prefix(text, &["stdout F ", "stderr F ", "stdout P ", "stderr P "])
    {
        return Header {
            message,
            is_container_prefix: true,
            stream: split_word(text).0,
            ..header
        };
    }
    // A timestamp of one word may be the virtual host of an access line, which the client chooses.
    if !has_bsd_time && starts_with_client(text) && text.contains("] \"") {
        return header;
    }
    // Nearly every line continues with `HOST TAG: `, for which the loop below scans each word twice.
    let (host, rest) = split_before_any(text, b" [=|%\"{,#\t<:");
    if let Some((program, pid, message)) = rest.strip_prefix(' ').and_then(split_tag)
        && (!pid.is_empty() || !is_facility_label(program))
        && !program.starts_with(|character: char| character == '<' || character.is_ascii_digit())
        && !is_facility_label(host)
    {
        return Header {
            host,
            program,
            pid,
            message,
            ..header
        };
    }
    let mut has_second_priority = false;
    loop {
        let (word, rest) = split_word(header.message);
        if is_facility_label(word) || (!word.is_empty() && word == header.host) {
            header.message = rest;
        } else if !has_second_priority && let Some((_, rest)) = split_priority(header.message) {
            // A relay puts its own header before a message whose priority it finds invalid.
            has_second_priority = true;
            header.message = rest;
        } else if may_start_with_timestamp(header.message)
            && record.split_timestamp(header.message).is_some()
        {
            return Header {
                ambiguous_message: None,
                ..header
            };
        } else if header.host.is_empty() && is_host_name(word) {
            header.ambiguous_message = Some(header.message);
            (header.host, header.message) = (word, rest);
        } else if let Some((program, pid, message)) = split_tag(header.message) {
            return Header {
                program,
                pid,
                message,
                ambiguous_message: None,
                ..header
            };
        } else {
            return header;
        }
    }
}

/// Returns whether `word` can be a host name or an address.
#[inline]
pub(crate) fn is_host_name(word: &str) -> bool {
    word.as_bytes()
        .last()
        .is_some_and(|byte| *byte != b':' || word.ends_with("::"))
        && split_before_any(word, b"[=|%\"{,#\t").1.is_empty()
}

/// Recognises BusyBox's `auth.info` and FreeBSD's `<auth.info>` or `<4.6>`.
#[inline]
fn is_facility_label(word: &str) -> bool {
    if !word.ends_with(['g', 'o', 'e', 'n', 'r', 't', ':', '>']) {
        return false;
    }
    (word.starts_with('<') && word.find('>') == Some(word.trim_end_matches(':').len() - 1))
        || split_first(word, ".").is_some_and(|(facility, severity)| {
            matches!(
                severity.trim_end_matches(':'),
                "debug"
                    | "info"
                    | "notice"
                    | "warn"
                    | "warning"
                    | "err"
                    | "crit"
                    | "alert"
                    | "emerg"
            ) && matches!(
                facility.trim_end_matches(|character: char| character.is_ascii_digit()),
                "auth"
                    | "authpriv"
                    | "cron"
                    | "daemon"
                    | "ftp"
                    | "kern"
                    | "local"
                    | "mail"
                    | "syslog"
                    | "user"
            )
        })
}

/// Splits `program[pid]: message`, in which either the process id or the colon may be missing.
#[inline(always)]
pub(crate) fn split_tag(text: &str) -> Option<(&str, &str, &str)> {
    let (program, rest) = split_before_any(text, b" [:%=|\"");
    let (pid, message) = match rest.as_bytes() {
        _ if program.is_empty() => return None,
        [b'[', b'0'..=b'9', ..] => {
            let (pid, rest) = split_digits(&rest[1..]);
            (pid, skip_prefix(rest.strip_prefix(']')?, ":"))
        }
        [b':'] | [b':', b' ', ..] => ("", &rest[1..]),
        _ => return None,
    };
    Some((program, pid, message.trim_ascii_start()))
}

/// Unwraps rsyslog's `message repeated 5 times: [ … ]`, and records the count.
#[inline]
pub(crate) fn unwrap_repeated_message<'a>(message: &'a str, record: &mut Record<'a>) -> &'a str {
    let Some((count, rest)) = message.strip_prefix("message repeated ").map(split_digits) else {
        return message;
    };
    let Some(inner) = rest.strip_prefix(" times: [") else {
        return message;
    };
    record.multiply_repeat_count(count);
    record.is_repeat_summary = true;
    inner.strip_suffix(']').unwrap_or(inner).trim_ascii()
}

/// Replaces BSD's `last message repeated 5 times` with the previous message of the same host, and
/// records the count. Any other `line` becomes that host's previous message. `origin` is the host and
/// the path that an envelope states.
#[inline]
pub(crate) fn resolve_last_message<'a>(
    line: &str,
    origin: &[&str],
    header: &mut Header<'a>,
    record: &mut Record<'a>,
) {
    let stream = &record.history.stream;
    let log_key = stream.get_log_key(origin, header.host);
    record.log_key = log_key;
    let Some(count) = skip_prefix(header.message, "--- ").strip_prefix("last message repeated ")
    else {
        return stream.set_last_line(log_key, line);
    };
    let Some(previous) = stream.get_last_line(log_key) else {
        return;
    };
    let previous = parse_header(record.arena.alloc_str(&previous), record);
    if ["", "syslogd", previous.program].contains(&header.program) {
        record.multiply_repeat_count(count);
        record.is_repeat_summary = true;
        *header = Header {
            time_ms: header.time_ms,
            ..previous
        };
    }
}
