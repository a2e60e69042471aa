//! Dropbear's login messages.

use crate::record::{Record, SOURCE};
use crate::text::{split_last, take_before};

/// The start of a message, whether the login succeeded, and whether the user exists.
const LOGIN_MESSAGES: &[(&str, bool, bool)] = &[
    ("Bad password attempt for ", false, true),
    ("Bad PAM password attempt for ", false, true),
    ("Login attempt for nonexistent user", false, false),
    ("Password auth succeeded for ", true, true),
    ("PAM password auth succeeded for ", true, true),
    ("Pubkey auth succeeded for ", true, true),
    ("Auth succeeded with blank password for ", true, true),
];

/// Parses `START['USER'][ with KEY][ from ADDRESS:PORT]`. Old releases start in lower case.
pub(super) fn parse_message<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let &(start, is_success, user_exists) = LOGIN_MESSAGES.iter().find(|(start, ..)| {
        message
            .get(..start.len())
            .is_some_and(|text| text.eq_ignore_ascii_case(start))
    })?;
    let text = &message[start.len()..];
    let (user, peer) = split_last(text, " from ").unwrap_or((text, ""));
    let user = take_before(user, "' with ").trim_matches([' ', '\'']);
    if user == "<invalid username>" {
        // This restates `Login attempt for nonexistent user`.
        record.add_text("event.action", "login_detail");
    } else {
        record.add_login(is_success, Some(user_exists));
        record.add_user(user);
    }
    let (host, port) = split_last(peer, ":").unwrap_or((peer, ""));
    record.add_endpoint(SOURCE, host, port);
    record.add_text("event.dataset", "dropbear");
    Some(())
}
