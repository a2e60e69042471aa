//! OpenSSH server messages.
//!
//! One attempt writes several lines, which may reach different nodes. So the choice of the line that
//! counts needs no state: it is the line that sshd writes exactly once for each secret that it
//! checks. The other lines get entities and an action, but no outcome.

use super::pam;
use crate::entity::is_ip_address;
use crate::record::{DESTINATION, Escape, Record, SOURCE};
use crate::text::{
    skip_prefix, split_digits, split_first, split_last, split_word, strip_any_prefix, take_after,
    take_before,
};

/// sshd truncates a message at 500 characters. It quotes at most 200 bytes of a user name, which may
/// end in spaces that a relay trims. So a truncated message keeps at least this length.
const MIN_TRUNCATED_BYTES: usize = 300;
/// Only escape sequences make 200 bytes that long, and it takes more backslashes than this.
const MIN_TRUNCATED_BACKSLASH_COUNT: usize = 32;

/// An invalid user's name of more characters may be a client's padding, before an imitated address
/// at which a relay has cut the line.
const MAX_INVALID_NAME_CHARACTERS: usize = 64;

/// Returns whether the address after the name `user`, as sshd wrote it, can be trusted.
fn has_trusted_peer(user: &str, user_exists: bool) -> bool {
    user_exists || skip_prefix(user, " ").len() <= MAX_INVALID_NAME_CHARACTERS
}

/// Returns whether sshd may have removed the client's address from the end of `message`. Any address
/// that is left may then be part of the user name.
fn may_be_truncated(message: &str) -> bool {
    message.len() >= MIN_TRUNCATED_BYTES
        && message.matches('\\').count() >= MIN_TRUNCATED_BACKSLASH_COUNT
}

/// Returns whether the only escape sequence of `text` is the separator in an account such as
/// `CORP\\204511`. Decoded twice, it would give a byte that is not UTF-8.
fn has_numeric_account(text: &str) -> bool {
    take_after(text, "\\")
        .and_then(|rest| rest.strip_prefix('\\'))
        .is_some_and(|account| split_digits(account).0.len() > 3 && !account.contains('\\'))
}

/// Parses a message whose tag names sshd.
#[inline]
pub(super) fn parse_message<'a>(message: &'a str, record: &mut Record<'a>) {
    if parse_untagged_message(message, record).is_none() {
        if pam::add_fields("sshd", message, record).is_none() {
            record.unrecognised_program = Some("sshd");
        }
        record.add_text("event.dataset", "sshd");
    }
}

/// Parses a message if its wording is sshd's.
pub(super) fn parse_untagged_message<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    if may_be_truncated(message) {
        return None;
    }
    let text = skip_prefix(skip_prefix(message, "error: "), "fatal: ");
    // Before OpenSSH 10.3, the monitor escapes the messages of the unprivileged process a second time.
    let text = match text.strip_suffix(" [preauth]") {
        Some(text) if has_numeric_account(text) => text,
        Some(text) => record.decode_byte_escapes(text, Escape::Octal),
        None => text,
    };
    match split_word(text) {
        (result @ ("Accepted" | "Failed" | "Partial" | "Postponed"), rest) => {
            parse_result(result, rest, record)
        }
        ("PAM:", rest) => parse_interactive_failure(rest, record),
        ("Invalid" | "Illegal", rest) => {
            add_user_and_peer("invalid_user", rest.strip_prefix("user")?, false, record)
        }
        ("User", rest) => add_user_and_peer(
            "user_not_allowed",
            split_last(rest, " not allowed because ")?.0,
            true,
            record,
        ),
        ("maximum", rest) => {
            let rest = rest.strip_prefix("authentication attempts exceeded for ")?;
            let (user_exists, rest) = split_user_validity(rest);
            add_user_and_peer("too_many_attempts", rest, user_exists, record)
        }
        _ => parse_disconnect(text, record).or_else(|| parse_connection_message(text, record)),
    }?;
    record.add_text("event.dataset", "sshd");
    Some(())
}

/// Removes the words that mark an unknown user, and returns whether the user exists.
fn split_user_validity(text: &str) -> (bool, &str) {
    strip_any_prefix(text, &["invalid user ", "illegal user "])
        .map_or((true, text), |rest| (false, rest))
}

/// Parses `METHOD for [invalid user ]USER from ADDRESS port PORT ssh2[: KEY]`.
fn parse_result<'a>(result: &str, text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (method, text) = split_word(text);
    let text = text.strip_prefix("for ")?;
    let (user_exists, text) = split_user_validity(text);
    // The client chooses the user name, before the address, and a certificate's id, after it.
    let uses_key = matches!(method, "publickey" | "hostbased") || method.starts_with("gssapi");
    let (mut user, mut peer) = split_last(text, " from ")?;
    if uses_key && split_first(user, " from ").is_some() {
        (user, peer) = match user_exists {
            true => split_first(text, " from ")?,
            false if user.contains(" ssh2: ") => ("", ""),
            false => (user, peer),
        };
    }
    // A message that ends with the peer was truncated, perhaps inside the address.
    if split_word(peer).1.is_empty() || !has_trusted_peer(user, user_exists) {
        peer = "";
    }
    let uses_secret = method == "password" || method.starts_with("keyboard-interactive");
    match (result, method) {
        ("Accepted", _) if uses_key || uses_secret || method == "none" => {
            record.add_authentication("login", true)
        }
        ("Failed", "none") => record.add_text("event.action", "method_query"),
        // A client offers each of its keys in turn, also before a successful login.
        ("Failed", _) if uses_key => record.add_text("event.action", "key_rejected"),
        // For a valid user, sshd omits the first of these lines. The `PAM:` line counts instead.
        ("Failed", "keyboard-interactive/pam") if user_exists => {
            record.add_text("event.action", "login_detail")
        }
        ("Failed", _) if uses_secret => {
            if !record.history.shared.legacy_pam_hosts.is_empty() {
                record.history.shared.sshd_hosts.insert(&[record.host]);
            }
            record.add_authentication("login", false)
        }
        _ => record.add_text("event.action", "login_detail"),
    }
    record.add_user_existence((result != "Accepted").then_some(user_exists));
    record.add_text("sshd.method", method);
    record.add_escaped_user(user, Escape::Octal);
    add_peer(peer, record);
    Some(())
}

/// Parses `REASON for [illegal user ]USER from HOST`, written for each keyboard-interactive failure.
fn parse_interactive_failure<'a>(text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (user_exists, text) = split_user_validity(take_after(text, " for ")?);
    if !user_exists {
        return add_user_and_peer("login_detail", text, false, record);
    }
    add_user_and_peer("", text, true, record)?;
    record.add_authentication("login", false);
    Some(())
}

/// Parses `USER from ADDRESS[ port PORT]`, where nothing after the address comes from the client.
fn add_user_and_peer<'a>(
    action: &'static str,
    text: &'a str,
    user_exists: bool,
    record: &mut Record<'a>,
) -> Option<()> {
    let (user, peer) = split_last(text, " from ")?;
    record.add_user_existence(Some(user_exists));
    record.add_text("event.action", action);
    record.add_escaped_user(user, Escape::Octal);
    if has_trusted_peer(user, user_exists) {
        add_peer(peer, record);
    }
    Some(())
}

/// Splits the leading `ADDRESS port PORT`, `[ADDRESS]:PORT` or `ADDRESS`.
#[inline]
fn split_peer(text: &str) -> (&str, &str) {
    let (host, rest) = split_word(text);
    match rest.strip_prefix("port ") {
        Some(rest) => (host, split_digits(rest).0),
        None => host
            .strip_prefix('[')
            .and_then(|host| split_first(host, "]"))
            .map_or_else(
                || {
                    (
                        host.strip_suffix([':', ',', ')'])
                            .filter(|host| !host.ends_with(':'))
                            .unwrap_or(host),
                        "",
                    )
                },
                |(host, port)| (host, skip_prefix(port, ":")),
            ),
    }
}

fn add_peer<'a>(text: &'a str, record: &mut Record<'a>) {
    let (host, port) = split_peer(text);
    record.add_endpoint(SOURCE, host, port);
}

/// Adds the leading peer of `text` and `action`, provided that the peer is an IP address.
fn add_address_and_action<'a>(
    action: &'static str,
    text: &'a str,
    record: &mut Record<'a>,
) -> Option<()> {
    let (host, port) = split_peer(text);
    is_ip_address(take_before(host, "%")).then_some(())?;
    record.add_endpoint(SOURCE, host, port);
    record.add_text("event.action", action);
    Some(())
}

/// Parses the messages that name a connection as `[[STATE ]user USER ]ADDRESS port PORT`.
fn parse_disconnect<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let prefixes = [
        "Connection closed by ",
        "Connection reset by ",
        "Disconnected from ",
        "Disconnecting ",
        "Timeout, client not responding from ",
    ];
    let text = strip_any_prefix(message, &prefixes)?;
    let (state, rest) = split_word(text);
    let (action, text) = match (state, rest) {
        ("user", rest) => ("disconnect", rest),
        ("invalid" | "illegal" | "authenticating", rest) => {
            ("login_abandoned", rest.strip_prefix("user")?)
        }
        _ => return add_address_and_action("disconnect", text, record),
    };
    let (user_and_address, _) = split_last(text, " port ")?;
    // The reason after `Disconnecting` can quote the client too, so a second candidate is ambiguous.
    if message.starts_with("Disconnecting") && user_and_address.contains(" port ") {
        return None;
    }
    let (user, _) = split_last(user_and_address, " ")?;
    let user_exists = matches!(state, "user" | "authenticating");
    match has_trusted_peer(user, user_exists) {
        true => add_address_and_action(action, &text[user.len() + 1..], record)?,
        false => record.add_text("event.action", action),
    }
    record.add_user_existence(Some(user_exists));
    record.add_escaped_user(user, Escape::Octal);
    Some(())
}

/// Parses the messages that name a peer but no user.
fn parse_connection_message<'a>(text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (word, rest) = split_word(text);
    let (action, peer) = match word {
        "Received" => ("disconnect", rest.strip_prefix("disconnect from ")?),
        "Read" => ("disconnect", rest.strip_prefix("error from remote host ")?),
        "Closing" => ("disconnect", rest.strip_prefix("connection to ")?),
        "Connection" => ("connect", rest.strip_prefix("from ")?),
        "Did" => (
            "protocol_error",
            rest.strip_prefix("not receive identification string from ")?,
        ),
        "Unable" => ("protocol_error", rest.strip_prefix("to negotiate with ")?),
        "banner" => (
            "protocol_error",
            rest.strip_prefix("exchange: Connection from ")?,
        ),
        "ssh_dispatch_run_fatal:" => ("protocol_error", rest.strip_prefix("Connection from ")?),
        "Bad" => (
            "protocol_error",
            split_last(rest.strip_prefix("protocol version ")?, " from ")?.1,
        ),
        "Magic" => (
            "protocol_error",
            split_last(rest.strip_prefix("value check failed ")?, " from ")?.1,
        ),
        "Timeout" => (
            "timeout",
            skip_prefix(
                rest.strip_prefix("before authentication for ")?,
                "connection from ",
            ),
        ),
        "ROOT" => (
            "user_not_allowed",
            rest.strip_prefix("LOGIN REFUSED FROM ")?,
        ),
        "drop" => (
            "connection_refused",
            take_after(rest.strip_prefix("connection #")?, " from ")?,
        ),
        "refused" => (
            "connection_refused",
            split_last(rest.strip_prefix("connect from ")?, "(")?.1,
        ),
        "reverse" => (
            "reverse_lookup_failed",
            split_word(rest.strip_prefix("mapping checking getaddrinfo for ")?).1,
        ),
        _ => return None,
    };
    add_address_and_action(action, peer, record)?;
    if let ("Connection" | "drop", Some(listener)) = (word, take_after(peer, " on ")) {
        let (host, port) = split_peer(listener);
        record.add_endpoint(DESTINATION, host, port);
    }
    Some(())
}
