//! PAM, sudo and su messages.

use crate::record::{Record, SOURCE};
use crate::text::{
    split_digits, split_first, split_last, split_word, strip_any_prefix, take_after, take_before,
};

/// Returns whether `batch` may have a PAM failure that counts or not according to a later record.
pub(crate) fn has_undecided_failure(batch: &[u8]) -> bool {
    // sshd's failures never count, and `PAM 2 more` follows the line that has decided.
    const DECIDED_PREFIXES: [&[u8]; 2] = [b"(sshd:auth): ", b" more "];
    memchr::memmem::find_iter(batch, "authentication failure")
        .any(|index| !(DECIDED_PREFIXES.iter()).any(|prefix| batch[..index].ends_with(prefix)))
}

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
    let (module, context, text) =
        if let Some(text) = strip_any_prefix(message, &["(pam_unix) ", "pam_unix: "]) {
            ("pam_unix", program, text)
        } else if message.starts_with("pam_") {
            let (module, rest) = split_first(message, "(")?;
            let (context, text) = split_first(rest, "): ")?;
            (module, context, text)
        } else if let Some(service) = legacy_service {
            ("pam_unix", service, message)
        } else {
            ("pam_unix", program, message.strip_prefix("PAM ")?)
        };
    let service = take_before(context, ":");
    record.add_text("pam.module", module);
    record.add_text("service.name", service);

    let (count, rest) = split_digits(text);
    if let Some(details) = rest
        .strip_prefix(" more ")
        .unwrap_or(text)
        .strip_prefix("authentication failure")
    {
        let user = add_attempt_details(details, service, record);
        // sudo's own summary includes the further failures.
        let is_summarized = program == "sudo" && !count.is_empty();
        let services = [service, find_owner(program, details).unwrap_or(service)];
        let logins = &record.history.shared.service_logins;
        if logins.has_fallback(services, record) {
            (services.iter())
                .for_each(|name| logins.defer_failure(name, record.get(SOURCE.ip), record));
            record.add_text("event.action", "login_detail");
        } else if !is_summarized && is_counted_failure(program, module, service, user, record) {
            record.multiply_repeat_count(count);
            add_counted_failure(services, record);
        } else {
            if module == "pam_unix" && !is_self_reporting(service) {
                logins.defer_failure(service, user.unwrap_or(""), record);
            }
            record.add_text("event.action", "login_detail");
        }
        // pam_unix names the user only if the account exists.
        record.add_user_existence(
            user.filter(|_| module == "pam_unix")
                .map(|user| !user.is_empty()),
        );
    } else if let Some(details) = text.strip_prefix("authentication success") {
        let user = add_attempt_details(details, service, record).unwrap_or("");
        record
            .history
            .shared
            .directory_accounts
            .insert(&[record.host, service, user]);
        if is_self_reporting(service) {
            record.add_text("event.action", "login_detail");
        } else {
            record.add_authentication(get_action(service), true);
        }
    } else if module == "pam_winbind" && context.ends_with(":auth") {
        add_winbind_result(service, text, record);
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
    } else if let Some((user, _)) = text
        .strip_prefix("user ")
        .and_then(|text| split_first(text, " authenticated as "))
    {
        record
            .history
            .shared
            .directory_accounts
            .insert(&[record.host, service, user]);
        record.add_user(user);
    }
    Some(())
}

/// Returns the program that has asked PAM, if an operator can choose the name of its service.
fn find_owner(program: &str, details: &str) -> Option<&'static str> {
    if take_before(details, " ruser=").ends_with(" tty=dovecot") {
        return Some("dovecot");
    }
    strip_any_prefix(program, &["openvpn", "ovpn"]).map(|_| "openvpn")
}

/// `services` are PAM's name of the service, and the result of [`find_owner`] or that name again.
fn add_counted_failure(services: [&str; 2], record: &mut Record<'_>) {
    let (history, action) = (&record.history.shared, get_action(services[0]));
    match action {
        "sudo" => history.sudo_pam_hosts.insert(&[record.host]),
        _ => history.service_logins.add_counted_failure(services, record),
    }
    record.add_authentication(action, false);
}

/// Parses `user 'NAME' RESULT`. The line names no client, so a failure takes that of pam_unix's line.
fn add_winbind_result<'a>(service: &str, text: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (account, result) = split_last(text.strip_prefix("user '")?, "' ")?;
    let history = &record.history.shared;
    if result == "granted access" && !is_self_reporting(service) {
        (history.directory_accounts).insert(&[record.host, service, account]);
    } else if result.starts_with("denied access")
        && let Some([address, user]) =
            (history.service_logins).find_deferred_failure(service, account, record)
    {
        record.add_text(SOURCE.ip, address);
        record.add_user(user);
        add_counted_failure([service; 2], record);
        return Some(());
    }
    record.add_user(account);
    Some(())
}

/// Returns whether the program of `service` logs each attempt in a line of its own.
fn is_self_reporting(service: &str) -> bool {
    matches!(service, "sshd" | "dropbear" | "sudo" | "sudo-i" | "")
}

fn get_action(service: &str) -> &'static str {
    match service {
        "su" | "su-l" => "su",
        "sudo" | "sudo-i" | "sudo-rs" => "sudo",
        _ => "login",
    }
}

/// Returns whether the failure that `module` logged is the one line that counts for its attempt.
fn is_counted_failure(
    program: &str,
    module: &str,
    service: &str,
    user: Option<&str>,
    record: &Record<'_>,
) -> bool {
    let (history, account) = (record.history, [record.host, service, user.unwrap_or("")]);
    if program == "sshd(pam_unix)" {
        // Systems with this tag often write sshd's own lines to a file that is not collected.
        history.shared.legacy_pam_hosts.insert(&[record.host]);
        return !history.shared.sshd_hosts.contains(&[record.host]);
    }
    // sudo-rs logs no failure itself, and may have the tag `sudo`.
    if is_self_reporting(service) && get_action(service) != "sudo" {
        return false;
    }
    match module {
        // pam_unix fails for every directory account, also before a successful login.
        "pam_unix" => !history.shared.directory_accounts.contains(&account),
        "pam_sss" | "pam_krb5" => {
            history.shared.directory_accounts.insert(&account);
            true
        }
        _ => false,
    }
}

/// Parses `… ruser=ACTOR rhost=HOST[  user=USER]`, and returns `USER`.
fn add_attempt_details<'a>(
    details: &'a str,
    service: &str,
    record: &mut Record<'a>,
) -> Option<&'a str> {
    let (before, rest) = split_first(details, " rhost=")?;
    let actor = take_after(before, " ruser=").unwrap_or("");
    // FTP and mail servers copy the client's user name to `ruser`, so a second `rhost` is ambiguous.
    if split_first(rest, " rhost=").is_some() {
        return None;
    }
    let (host, rest) = split_word(rest);
    record.add_host(SOURCE, host);
    let user = match record.get("pam.module") {
        "pam_krb5" => take_before(take_after(before, " logname=").unwrap_or(""), " uid="),
        _ => rest.strip_prefix("user=").unwrap_or(""),
    };
    if get_action(service) == "su" {
        record.add_text("user.target.name", user);
        record.add_user(actor);
    } else {
        // With `rootpw` or `targetpw`, sudo checks the password of another user than the actor.
        let prefers_actor = user.is_empty() || (get_action(service) == "sudo" && !actor.is_empty());
        record.add_user(if prefers_actor { actor } else { user });
    }
    Some(user)
}

/// Parses a message of su: PAM's, or BSD's `[BAD SU ]ACTOR to TARGET on TERMINAL`.
pub(super) fn parse_su<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let failure = message.strip_prefix("BAD SU ");
    let (actor, text) = split_word(failure.unwrap_or(message));
    let Some(text) = text.strip_prefix("to ") else {
        return parse_message("su", message, record);
    };
    record.add_authentication("su", failure.is_none());
    record.add_user(actor);
    record.add_text("user.target.name", split_word(text).0.trim_end_matches(':'));
    record.add_text("event.dataset", "su");
    Some(())
}

/// Parses a message whose tag `program` names sudo or sudo-rs.
pub(super) fn parse_sudo<'a>(
    program: &'a str,
    message: &'a str,
    record: &mut Record<'a>,
) -> Option<()> {
    record.add_text("event.dataset", "sudo");
    if add_fields(program, message, record)
        .or_else(|| parse_sudo_command(message, record))
        .is_none()
    {
        record.unrecognised_program = Some(program);
    }
    Some(())
}

/// Parses `ACTOR : [ERROR ; ]TTY=… ; PWD=… ; USER=TARGET ; COMMAND=…`.
fn parse_sudo_command<'a>(message: &'a str, record: &mut Record<'a>) -> Option<()> {
    let (actor, text) = split_first(message, " : ")?;
    record.add_user(actor);
    let text =
        Some(text.trim_ascii_start()).filter(|text| !text.starts_with("(command continued)"))?;
    let (settings, command) = split_first(text, "COMMAND=")?;
    let first_item = take_before(settings, " ; ");
    if first_item.contains(" incorrect password attempt") {
        add_sudo_failures(split_digits(first_item).0.parse().unwrap_or(1), record);
    } else {
        record.add_authentication("sudo", first_item.contains('='));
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

/// Counts sudo's summary of `attempt_count` failures, less the one that PAM's line has counted.
fn add_sudo_failures(attempt_count: u32, record: &mut Record<'_>) {
    let has_pam_line = record
        .history
        .shared
        .sudo_pam_hosts
        .contains(&[record.host]);
    match attempt_count.saturating_sub(has_pam_line.into()) {
        0 => record.add_text("event.action", "login_detail"),
        remaining_count => {
            record.add_authentication("sudo", false);
            record.multiply_repeat_count(&remaining_count.to_string());
        }
    }
}
