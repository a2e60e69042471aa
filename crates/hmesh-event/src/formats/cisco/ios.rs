//! Cisco IOS logins and access lists.

use super::asa::add_endpoints;
use crate::record::{FirewallAction, Record, SOURCE};
use crate::text::{split_last, split_word, take_after, take_before};

pub(super) const FACILITIES: &[&str] = &["SEC_LOGIN", "SEC", "FMANFP", "IPV6_ACL"];

pub(super) fn map_message<'a>(mnemonic: &str, text: &'a str, record: &mut Record<'a>) {
    match mnemonic {
        "LOGIN_FAILED" | "WEBLOGIN_FAILED" => map_login(false, text, record),
        "LOGIN_SUCCESS" | "WEBLOGIN_SUCCESS" => map_login(true, text, record),
        _ if mnemonic.contains("ACCESSLOG") => map_access_list(text, record),
        _ => None,
    };
}

/// Parses `… [user: USER] [Source: ADDRESS] [localport: PORT][ [Reason: REASON]] …`.
fn map_login<'a>(is_success: bool, text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (user, text) = split_last(take_after(text, "[user:")?, "] [Source: ")?;
    let user_exists = if text.contains("BadUser") {
        Some(false)
    } else {
        text.contains("BadPassword").then_some(true)
    };
    record.add_login(is_success, user_exists);
    record.add_user(user);
    record.add_host(SOURCE, take_before(text, "]"));
    record.add_number(
        "destination.port",
        take_before(take_after(text, "[localport: ")?, "]"),
    );
    Some(())
}

/// Parses `list NAME ACTION PROTOCOL SOURCE(PORT) -> DESTINATION(PORT), 2 packets`.
fn map_access_list<'a>(text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (name, text) = split_word(take_after(text, "list ")?);
    record.add_firewall_action(match split_word(text).0 {
        "denied" => FirewallAction::Deny,
        "permitted" => FirewallAction::Allow,
        _ => return None,
    });
    record.add_text("rule.name", name);
    add_endpoints(text, false, record);
    Some(())
}
