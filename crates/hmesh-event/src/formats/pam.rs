//! Linux-PAM and sudo messages.

use crate::{
    record::{Record, SOURCE},
    text::{split_digits, split_first, split_word, take_after, take_before},
};

/// Parses a PAM message of any program other than sshd and sudo.
#[inline]
pub(super) fn parse_message<'a>(
    program: &'a str,
    message: &'a str,
    record: &mut Record<'a>,
) -> Option<()> {
    add_fields(program, message, record)?;
    record.add_text("event.dataset", "pam");
    Some(())
}

/// Parses `MODULE(SERVICE:TYPE): TEXT`, `PAM 2 more TEXT`, or `TEXT` under the tag `SERVICE(pam_unix)`.
pub(super) fn add_fields<'a>(
    program: &'a str,
    message: &'a str,
    record: &mut Record<'a>,
) -> Option<()> {
    let legacy_service = program.strip_suffix("(pam_unix)");
    let (module, service, text) = if message.starts_with("pam_") {
        let (module, rest) = split_first(message, "(")?;
        let (context, text) = split_first(rest, "): ")?;
        (module, take_before(context, ":"), text)
    } else if let Some(service) = legacy_service {
        ("pam_unix", service, message)
    } else {
        ("pam_unix", program, message.strip_prefix("PAM ")?)
    };
    record.add_text("pam.module", module);
    record.add_text("service.name", service);

    let (count, rest) = split_digits(text);
    if let Some(details) = rest
        .strip_prefix(" more ")
        .unwrap_or(text)
        .strip_prefix("authentication failure")
    {
        // sshd and sudo report each attempt themselves, and other modules restate pam_unix's failure.
        // Systems with the legacy tag write sshd's own lines to a different file.
        let is_restated =
            matches!(service, "sshd" | "sudo" | "sudo-i" | "") && legacy_service.is_none();
        let is_su = matches!(service, "su" | "su-l");
        if module == "pam_unix" && !is_restated {
            record.add_authentication(if is_su { "su" } else { "login" }, false);
            record.multiply_repeat_count(count);
        } else {
            record.add_text("event.action", "login_detail");
        }
        add_failure_details(details, is_su, record);
    } else if let Some((state, user)) = text
        .strip_prefix("session ")
        .and_then(|text| split_first(text, " for user "))
    {
        record.add_text("event.category", "session");
        record.add_text(
            "event.action",
            if state == "opened" {
                "session_open"
            } else {
                "session_close"
            },
        );
        record.add_user(take_before(take_before(user, " by "), "(uid="));
    } else if let Some((user, _)) = text
        .strip_prefix("user ")
        .and_then(|text| split_first(text, " ("))
    {
        record.add_user(user);
    }
    Some(())
}

/// Parses `… ruser=ACTOR rhost=HOST[  user=USER]`.
fn add_failure_details<'a>(details: &'a str, is_su: bool, record: &mut Record<'a>) -> Option<()> {
    let (before, rest) = split_first(details, " rhost=")?;
    let actor = take_after(before, " ruser=").unwrap_or("");
    // FTP and mail servers copy the client's user name to `ruser`, so a second `rhost` is ambiguous.
    if split_first(rest, " rhost=").is_some() {
        return None;
    }
    let (host, rest) = split_word(rest);
    record.add_host(SOURCE, host);
    let user = rest.strip_prefix("user=").unwrap_or("");
    if is_su {
        record.add_text("user.target.name", user);
    }
    record.add_user(if is_su { actor } else { user });
    Some(())
}

/// Parses a message whose tag names sudo.
pub(super) fn parse_sudo<'a>(message: &'a str, record: &mut Record<'a>) {
    add_fields("sudo", message, record).or_else(|| parse_sudo_command(message, record));
    record.add_text("event.dataset", "sudo");
}

/// Parses `ACTOR : [ERROR ; ]TTY=… ; PWD=… ; USER=TARGET ; COMMAND=…`.
fn parse_sudo_command<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (actor, text) = split_first(message, " : ")?;
    record.add_user(actor);
    let text =
        Some(text.trim_ascii_start()).filter(|text| !text.starts_with("(command continued)"))?;
    let (settings, command) = split_first(text, "COMMAND=")?;
    let first_item = take_before(settings, " ; ");
    record.add_authentication("sudo", first_item.contains('='));
    if first_item.contains(" incorrect password attempt") {
        record.multiply_repeat_count(first_item);
    }
    for (key, name) in [
        ("PWD=", "process.working_directory"),
        ("; USER=", "user.target.name"),
    ] {
        record.add_text(
            name,
            take_before(take_after(settings, key).unwrap_or(""), " ;"),
        );
    }
    record.add_text("process.command_line", command);
    Some(())
}
