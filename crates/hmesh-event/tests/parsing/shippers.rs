//! Real syslog daemons, with each stock template, give one identity for one event.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use hmesh_event::Parser;

use crate::parse_event;

const MESSAGES: &[&str] = &[
    "sshd[41]: Failed password for bjørn from 203.0.113.9 port 4022 ssh2 ",
    "sudo:      ops : 1 incorrect password attempt ; PWD=/srv/203.0.113.9 ; USER=root ; COMMAND=/usr/bin/cut -d\t -f2",
    "kernel: [  443.300622] [UFW BLOCK] IN=eth0 OUT= SRC=203.0.113.9 DST=192.0.2.7 PROTO=TCP SPT=4022 DPT=23",
    "%ASA-4-106023: Deny tcp src outside:203.0.113.9/4022 dst inside:192.0.2.7/23",
    "CEF:0|Example Corp|Gate|1.0|100|Login failed|5|src=203.0.113.9 suser=ops",
    "logver=702 logid=\"13\" type=\"traffic\" srcip=203.0.113.9 action=\"deny\"",
    "[WAN_LOCAL-D-4001] DESCR=\"a\" IN=eth0 OUT= SRC=203.0.113.9 DST=192.0.2.7 PROTO=TCP SPT=4022 DPT=23",
];

struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn wait_until(description: &str, is_done: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting for {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn get_identity(line: &str) -> (Option<i64>, Vec<u32>) {
    let mut parser = Parser::default();
    let event = parse_event(&mut parser, line);
    assert_eq!(event.get_unrecognised_program(), None, "{line}");
    (event.time_ms, event.get_fingerprints().collect())
}

/// Runs `command`, which copies the socket `input` in `directory` to each file of `output_names`.
fn assert_identities_are_kept(command: &mut Command, directory: &Path, output_names: &[&str]) {
    let _daemon = Daemon(command.env("TZ", "UTC").spawn().unwrap());
    let lines = Vec::from_iter(
        MESSAGES
            .iter()
            .map(|message| format!("<38>2027-01-08T09:59:00.250+00:00 crane-7 {message}")),
    );
    let socket = UnixDatagram::unbound().unwrap();
    wait_until("the socket", || {
        socket.connect(directory.join("input")).is_ok()
    });
    for line in &lines {
        socket.send(line.as_bytes()).unwrap();
    }
    for name in output_names {
        let read_output = || fs::read_to_string(directory.join(name)).unwrap_or_default();
        wait_until(name, || {
            read_output().matches("203.0.113.9").count() == lines.len()
        });
        // Forwarding templates end without a line feed.
        let output = read_output().replace("<38>", "\n<38>");
        let copies = output.lines().filter(|line| !line.is_empty());
        for (copy, line) in copies.zip(&lines) {
            assert_eq!(get_identity(copy), get_identity(line), "{name}: {copy}");
        }
    }
}

#[test]
#[ignore = "needs rsyslogd"]
fn rsyslog_keeps_identities() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    let templates = [
        "TraditionalFileFormat",
        "FileFormat",
        "SysklogdFileFormat",
        "TraditionalForwardFormat",
        "ForwardFormat",
        "SyslogProtocol23Format",
    ];
    let mut config = format!(
        "module(load=\"imuxsock\" SysSock.Use=\"off\")\n\
         input(type=\"imuxsock\" Socket=\"{path}/input\" UseSpecialParser=\"off\" \
         ParseHostname=\"on\" IgnoreTimestamp=\"off\")\n"
    );
    for name in templates {
        config += &format!("*.* {path}/{name};RSYSLOG_{name}\n");
    }
    fs::write(directory.path().join("config"), config).unwrap();
    let mut command = Command::new("rsyslogd");
    command.args(["-n", "-iNONE", "-f", &format!("{path}/config")]);
    assert_identities_are_kept(&mut command, directory.path(), &templates);
}

/// Debian's syslog-ng-core conflicts with rsyslog, so it is unpacked with `dpkg -x`.
#[test]
#[ignore = "needs syslog-ng unpacked in HMESH_SYSLOG_NG_ROOT"]
fn syslog_ng_keeps_identities() {
    let root = std::env::var("HMESH_SYSLOG_NG_ROOT").expect("HMESH_SYSLOG_NG_ROOT is not set");
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    let config = format!(
        r#"@version: 3.38
        options {{ keep-hostname(yes); use-dns(no); dns-cache(no); }};
        log {{
            source {{ unix-dgram("{path}/input" flags(expect-hostname) so-passcred(no)); }};
            destination {{ file("{path}/rfc3164"); file("{path}/rfc5424" flags(syslog-protocol)); }};
        }};"#
    );
    fs::write(directory.path().join("config"), config).unwrap();
    let mut command = Command::new(format!("{root}/usr/sbin/syslog-ng"));
    command
        .env("LD_LIBRARY_PATH", format!("{root}/usr/lib/syslog-ng"))
        .args([
            "--foreground",
            "--no-caps",
            &format!("--module-path={root}/usr/lib/syslog-ng/3.38"),
        ])
        .arg(format!("--cfgfile={path}/config"))
        .args(["persist-file", "pidfile", "control"].map(|name| format!("--{name}={path}/{name}")));
    assert_identities_are_kept(&mut command, directory.path(), &["rfc3164", "rfc5424"]);
}

#[test]
fn an_escape_in_an_entry_of_journald_is_the_text_of_its_program() {
    let message = r"Failed password for caf\xe9 from 203.0.113.9 port 22 ssh2";
    let entry = serde_json::json!({
        "__REALTIME_TIMESTAMP": "1799402340000000", "_HOSTNAME": "crane-7",
        "SYSLOG_IDENTIFIER": "sshd", "MESSAGE": message,
    });
    assert_eq!(
        get_identity(&entry.to_string()),
        get_identity(&format!("2027-01-08T09:59:00Z crane-7 sshd: {message}"))
    );
}

#[test]
fn an_ambiguous_escape_in_the_json_of_syslog_ng_is_an_invalid_byte() {
    let format_failure = |user| format!("Failed password for {user} from 203.0.113.9 port 22 ssh2");
    let format_line = |user| {
        format!(
            "2027-01-08T09:59:00Z crane-7 sshd: {}",
            format_failure(user)
        )
    };
    // syslog-ng writes this for the byte 0xE9, and for the program's own four characters.
    let envelope = serde_json::json!({
        "ISODATE": "2027-01-08T09:59:00+00:00", "PROGRAM": "sshd", "MESSAGE": format_failure(r"caf\xe9"),
    });
    let identity = get_identity(&envelope.to_string());
    assert_eq!(identity, get_identity(&format_line("caf\u{fffd}")));
    assert_ne!(identity, get_identity(&format_line(r"caf\xe9")));
}

#[test]
fn the_json_of_syslog_ng_keeps_the_identity_of_a_line_that_is_not_utf_8() {
    let access =
        r#"203.0.113.9 - - [08/Jan/2027:09:59:00 +0000] "GET /caf\xe9 HTTP/1.1" 404 1 "-" "a""#;
    let format_failure = |user: &[u8]| {
        [
            b"Failed password for ",
            user,
            b" from 203.0.113.9 port 22 ssh2",
        ]
        .concat()
    };
    let own_escapes = format_failure(br"\xc3\xb8\xe9");
    for (program, raw, shipped) in [
        (
            "sshd",
            format_failure(b"caf\xe9\xe2\x82"),
            format_failure(br"caf\xe9\xe2\x82"),
        ),
        ("sshd", own_escapes.clone(), own_escapes),
        ("apache2", access.into(), access.into()),
    ] {
        let line = [
            format!("2027-01-08T09:59:00Z crane-7 {program}[41]: ").as_bytes(),
            &raw,
        ]
        .concat();
        let envelope = serde_json::json!({
            "ISODATE": "2027-01-08T09:59:00+00:00", "HOST": "crane-7", "PROGRAM": program, "PID": "41",
            "MESSAGE": String::from_utf8(shipped).unwrap(),
        });
        assert_eq!(
            get_identity(&envelope.to_string()),
            get_identity(&String::from_utf8_lossy(&line))
        );
    }
}
