//! One attempt that both PAM and its service log.

use std::sync::Arc;

use hmesh_event::{Parser, SharedHistory};
use hmesh_rules::get_builtin_parsers;

/// 2027-01-08T10:00:00Z
const NOW_MS: i64 = 1_799_402_400_000;

const DOVECOT_PAM: &str = "auth[4]: pam_unix(dovecot:auth): authentication failure; logname= uid=0 euid=0 tty=dovecot ruser=ops rhost=192.0.2.1";
const DOVECOT_FAILURE: &str =
    "dovecot: imap-login: Disconnected (auth failed, 1 attempts): user=<ops>, rip=192.0.2.1";
const DOVECOT_SUCCESS: &str = "dovecot: imap-login: Login: user=<ops>, rip=192.0.2.1";
const POSTFIX_FAILURE: &str = "postfix/smtpd[7]: warning: a[192.0.2.1]: SASL PLAIN authentication failed: x, sasl_username=ops";
const POSTFIX_SUCCESS: &str =
    "postfix/smtpd[7]: 4F2A: client=a[192.0.2.1], sasl_method=PLAIN, sasl_username=ops";
const OPENVPN_PAM: &str = "openvpn[4]: pam_unix(login:auth): authentication failure; logname= uid=0 euid=0 tty= ruser= rhost=192.0.2.1  user=ops";
const OPENVPN_FAILURE: &str =
    "openvpn[9]: 192.0.2.1:5 TLS Auth Error: Auth Username/Password verification failed for peer";
const OPENVPN_SUCCESS: &str =
    "openvpn[9]: 192.0.2.1:5 TLS: Username/Password authentication succeeded for username 'ops'";
const FTP_PAM: &str = "vsftpd: pam_unix(vsftpd:auth): authentication failure; logname= uid=0 euid=0 tty=ftp ruser=ops rhost=192.0.2.1  user=ops";
const WINBIND_FAILURE: &str = "vsftpd: pam_winbind(vsftpd:auth): user 'ops' denied access (incorrect password or invalid membership)";
const WINBIND_SUCCESS: &str = "vsftpd: pam_winbind(vsftpd:auth): user 'ops' granted access";

/// PAM's line, and the lines that follow it after a wrong and a right password.
const SERVICES: [[&str; 3]; 4] = [
    [DOVECOT_PAM, DOVECOT_FAILURE, DOVECOT_SUCCESS],
    [DOVECOT_PAM, POSTFIX_FAILURE, POSTFIX_SUCCESS],
    [OPENVPN_PAM, OPENVPN_FAILURE, OPENVPN_SUCCESS],
    [FTP_PAM, WINBIND_FAILURE, WINBIND_SUCCESS],
];

fn create_parser() -> Parser {
    let mut parser = Parser::default();
    parser.set_pack_parsers(get_builtin_parsers());
    parser
}

/// Parses `messages` in batches of `batch_size`, and returns the number of failures, each of which must
/// have its address and user.
fn count_failures(parser: &mut Parser, messages: &[&str], batch_size: usize) -> u32 {
    let mut failure_count = 0;
    let format_line = |(second, text)| format!("Jan  8 09:00:{second:02} mx {text}\n");
    let lines = Vec::from_iter(messages.iter().enumerate().map(format_line));
    for batch in lines.chunks(batch_size) {
        let lines = batch.concat();
        parser.preview_lines(lines.as_bytes());
        for line in lines.lines() {
            let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
            if event.get("event.outcome") == Some("failure") {
                let client = ["source.ip", "user.name"].map(|name| event.get(name));
                assert_eq!(client, [Some("192.0.2.1"), Some("ops")], "{line}");
                failure_count += event.repeat_count;
            }
        }
    }
    failure_count
}

#[test]
fn a_module_that_fails_before_a_successful_login_is_no_failure() {
    for [pam, _, success] in SERVICES {
        let messages = [pam, success].repeat(6);
        assert_eq!(
            count_failures(&mut create_parser(), &messages, 12),
            0,
            "{success}"
        );
        // The first PAM line is acknowledged before its successor has arrived.
        assert_eq!(
            count_failures(&mut create_parser(), &messages, 1),
            1,
            "{success}"
        );
    }
}

#[test]
fn a_wrong_password_counts_once_in_any_batching_before_and_after_a_login() {
    for [pam, failure, success] in SERVICES {
        let attempts = [
            [pam, failure].repeat(2),
            vec![success],
            [pam, failure].repeat(3),
        ]
        .concat();
        for batch_size in 1..=attempts.len() {
            let failure_count = count_failures(&mut create_parser(), &attempts, batch_size);
            assert_eq!(failure_count, 5, "{failure} in batches of {batch_size}");
        }
        assert_eq!(count_failures(&mut create_parser(), &[pam; 3], 3), 3);
    }
}

#[test]
fn a_wrong_password_counts_once_if_pam_and_the_service_write_to_different_files() {
    assert_single_count_in_files(&[&[(0, 4), (1, 4)], &[(0, 1), (1, 1)].repeat(4)]);
}

#[test]
#[should_panic(expected = "in the order [(1, 4), (0, 4)]")]
fn a_wrong_password_counts_once_if_the_services_file_is_read_first() {
    assert_single_count_in_files(&[&[(1, 4), (0, 4)]]);
}

/// Each entry of an order is a file's index (0 is PAM's), and how many of its lines are read next.
fn assert_single_count_in_files(orders: &[&[(usize, usize)]]) {
    for [pam, failure, _] in &SERVICES[..3] {
        for &order in orders {
            let node_history = SharedHistory::default();
            let mut files = [pam, failure].map(|message| {
                let mut parser = create_parser();
                parser.set_shared_history(Arc::new(node_history.create_file_history()));
                (
                    parser,
                    (1..).map(move |second| format!("Jan  8 09:00:0{second} mx {message}")),
                )
            });
            let mut failure_count = 0;
            for &(index, line_count) in order {
                let (parser, lines) = &mut files[index];
                for line in lines.take(line_count) {
                    let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
                    failure_count += u32::from(event.get("event.outcome") == Some("failure"));
                }
            }
            assert_eq!(failure_count, 4, "{failure} in the order {order:?}");
        }
    }
}

#[test]
fn a_restated_failure_that_is_sent_again_does_not_count() {
    let messages = [DOVECOT_PAM, DOVECOT_FAILURE, DOVECOT_FAILURE];
    let mut parser = create_parser();
    let outcomes = messages.map(|message| {
        let line = format!("Jan  8 09:00:00 mx {message}");
        let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
        event.get("event.outcome").is_some()
    });
    assert_eq!(outcomes, [true, false, false]);
}

#[test]
fn attempts_that_span_another_clients_first_login_count_once() {
    let success = DOVECOT_SUCCESS.replace("192.0.2.1", "192.0.2.2");
    let failure = DOVECOT_FAILURE.replace("1 attempts", "3 attempts");
    let messages = [DOVECOT_PAM, &success, DOVECOT_PAM, DOVECOT_PAM, &failure];
    assert_eq!(count_failures(&mut create_parser(), &messages, 1), 3);
}

#[test]
fn a_failure_of_dovecot_counts_once_under_any_pam_service() {
    for service in ["(imap:", "(dovecot-mail:"] {
        let pam = DOVECOT_PAM.replace("(dovecot:", service);
        let messages = [&pam, DOVECOT_FAILURE, &pam, POSTFIX_FAILURE];
        assert_eq!(count_failures(&mut create_parser(), &messages, 4), 2);
    }
}

#[test]
fn a_login_at_one_service_hides_no_failure_of_another() {
    let telnet = OPENVPN_PAM.replace("openvpn[4]", "login[4]");
    let messages = [OPENVPN_SUCCESS, DOVECOT_SUCCESS, &telnet, FTP_PAM];
    assert_eq!(count_failures(&mut create_parser(), &messages, 4), 2);
}

/// Parses each message at its second as a batch, and returns `user.name` and `user.exists` of each failure.
fn list_failures(parser: &mut Parser, messages: &[(u32, &str)]) -> Vec<String> {
    let parse_failure = |(second, message): &(u32, &str)| {
        let line = format!("Jan  8 09:00:{second:02} mx {message}");
        parser.preview_lines(line.as_bytes());
        let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
        let values = ["user.name", "user.exists"].map(|name| event.get(name).unwrap_or("-"));
        (event.get("event.outcome") == Some("failure")).then(|| values.join(" "))
    };
    messages.iter().filter_map(parse_failure).collect()
}

#[test]
fn pams_line_counts_with_its_user_whatever_the_node_has_read_of_the_service() {
    let [ann, bob] = ["ann", "bob"].map(|user| format!("{DOVECOT_PAM}  user={user}"));
    let summary = DOVECOT_FAILURE.replace("1 attempts", "2 attempts");
    let attempts = [(20, &*ann), (24, &bob), (26, &summary), (30, &ann)];
    for earlier in [
        &[][..],
        &[(0, POSTFIX_SUCCESS)],
        &[(0, DOVECOT_FAILURE)],
        &[(0, DOVECOT_PAM), (2, DOVECOT_SUCCESS)],
    ] {
        let mut parser = create_parser();
        list_failures(&mut parser, earlier);
        let expected = ["ann true", "bob true", "ann true"];
        assert_eq!(
            list_failures(&mut parser, &attempts),
            expected,
            "{earlier:?}"
        );
    }
}

#[test]
fn guesses_in_a_connection_that_ends_with_a_login_all_count() {
    let messages = [vec![DOVECOT_PAM; 6], vec![DOVECOT_SUCCESS]].concat();
    assert_eq!(count_failures(&mut create_parser(), &messages, 7), 6);
}

#[test]
fn a_summary_after_a_replay_of_pams_file_completes_the_count() {
    let (mut parser, attempts) = (create_parser(), [(10, DOVECOT_PAM)]);
    list_failures(&mut parser, &[(0, POSTFIX_SUCCESS)]);
    let first_count = list_failures(&mut parser, &attempts).len();
    let mut parser = create_parser();
    parser.replay_line(format!("2027-01-08T09:00:10Z mx {DOVECOT_PAM}").as_bytes());
    let second_count = list_failures(&mut parser, &[(12, DOVECOT_FAILURE)]).len();
    assert_eq!(first_count + second_count, 1);
}

#[test]
#[should_panic(expected = "a restated failure counts after a restart")]
fn a_services_line_that_is_sent_again_after_a_restart_does_not_count() {
    let messages = [(0, DOVECOT_PAM), (2, DOVECOT_FAILURE)];
    list_failures(&mut create_parser(), &messages);
    let failures = list_failures(&mut create_parser(), &messages[1..]);
    assert!(
        failures.is_empty(),
        "a restated failure counts after a restart"
    );
}

#[test]
fn a_pair_that_is_read_again_hides_no_later_failure_of_the_service() {
    let mut parser = create_parser();
    let pairs = [(0, DOVECOT_PAM), (2, DOVECOT_FAILURE)].repeat(2);
    list_failures(&mut parser, &pairs);
    let failures = list_failures(&mut parser, &[(20, DOVECOT_FAILURE)]);
    assert_eq!(failures.len(), 1);
}
