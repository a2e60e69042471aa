//! The same records give the same events through every input, in any batching, in a zone other than UTC,
//! and across restarts and reloads. `HMESH_SEED` selects another run.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};

use hmesh_ingest::config::TimeZoneName;
use jiff::Zoned;
use jiff::tz::TimeZone;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::inputs::send_beats_event;
use super::reload::reload_node;
use super::*;

/// The lines of one attempt, and its number of failures. `{address}` and the times are replaced.
const ATTEMPTS: [(&[&str], usize); 8] = [
    (
        &["{bsd} crane sshd[4]: Failed password for ops from {address} port 1 ssh2"],
        1,
    ),
    (
        &["{bsd} crane sshd[4]: Accepted password for ops from {address} port 1 ssh2"],
        0,
    ),
    (
        &["{iso} rt system,error login failure for user ops from {address} via ssh"],
        1,
    ),
    (
        &[
            "{bsd} vpn ovpn-a[9]: {local} {address}:5 TLS Auth Error: Auth Username/Password verification failed for peer",
        ],
        1,
    ),
    (
        &[
            r#"<30>device="SFW" date={date} time={time} log_type="Event" log_subtype="Authentication" status="Failed" src_ip={address}"#,
        ],
        1,
    ),
    (
        &[
            "{bsd} mx dovecot: imap-login: Disconnected (auth failed, 2 attempts): user=<a>, rip={address}",
        ],
        2,
    ),
    (
        &[
            PAM_LINE,
            "{bsd} mx dovecot: imap-login: Disconnected (auth failed, 1 attempts): user=<ops>, rip={address}",
        ],
        1,
    ),
    (
        &[
            "{bsd} mx dovecot: imap-login: Login: user=<ops>, rip={address}",
            PAM_LINE,
            "{bsd} mx dovecot: imap-login: Disconnected (auth failed, 1 attempts): user=<ops>, rip={address}",
        ],
        1,
    ),
];
const PAM_LINE: &str = "{bsd} mx auth: pam_unix(imap:auth): authentication failure; tty=dovecot ruser=ops rhost={address}";
const ATTEMPT_COUNT: usize = 12;

#[derive(Clone, Copy, Debug)]
enum Route {
    File,
    Relp,
    Tcp,
    Udp,
    Beats,
    HttpLines,
    HttpArray,
    Otlp,
}

const ROUTES: [Route; 8] = {
    use Route::*;
    [File, Relp, Tcp, Udp, Beats, HttpLines, HttpArray, Otlp]
};

fn format_line(template: &str, time: &Zoned, address: &str) -> String {
    let formats = [
        ("{bsd}", "%b %e %T"),
        ("{iso}", "%FT%T%:z"),
        ("{local}", "%F %T"),
        ("{date}", "%F"),
        ("{time}", "%T"),
    ];
    (formats.into_iter()).fold(
        template.replace("{address}", address),
        |line, (name, format)| line.replace(name, &time.strftime(format).to_string()),
    )
}

/// Returns when the node has stored `lines`.
fn send_lines(fleet: &Fleet, route: Route, path: &Path, lines: &[String]) {
    let text = lines.join("\n") + "\n";
    let wrap_line = |line: &String| json!({"message": line});
    let wait_for_events = |protocol, send: &dyn Fn() -> std::io::Result<()>| {
        let count_events = || fleet.get_metric("hmesh_ingest_accepted_events_total", protocol);
        let expected = count_events() + lines.len() as f64;
        send().unwrap();
        assert!(wait_until(RECOVERY_TIMEOUT, || count_events() >= expected));
    };
    match route {
        Route::File => {
            let file = std::fs::File::options()
                .append(true)
                .create(true)
                .open(path);
            file.unwrap().write_all(text.as_bytes()).unwrap()
        }
        Route::Relp => fleet.send_over_relp(NODE, lines),
        Route::Tcp => wait_for_events("syslog_tcp", &|| {
            TcpStream::connect(fleet.get_input_address(InputKind::SyslogTcp))?
                .write_all(text.as_bytes())
        }),
        Route::Udp => wait_for_events("syslog_udp", &|| {
            let (socket, address) = (
                UdpSocket::bind("127.0.0.1:0")?,
                fleet.get_input_address(InputKind::SyslogUdp),
            );
            (lines.iter()).try_for_each(|line| socket.send_to(line.as_bytes(), address).map(drop))
        }),
        Route::Beats => assert!(
            lines
                .iter()
                .all(|line| send_beats_event(fleet, &wrap_line(line)))
        ),
        Route::HttpLines => assert_eq!(send_request(fleet.build_post(text)).0, 200),
        Route::HttpArray => {
            let body = Value::from_iter(lines.iter().map(wrap_line));
            assert_eq!(send_request(fleet.build_post(body.to_string())).0, 200);
        }
        Route::Otlp => {
            let records = Value::from_iter(
                lines
                    .iter()
                    .map(|line| json!({"body": {"stringValue": line}})),
            );
            let body = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]});
            let request = fleet
                .get_client(NODE)
                .build_request(Method::POST, "/v1/logs");
            assert_eq!(send_request(request.json(&body)).0, 200);
        }
    }
}

#[test]
fn the_same_records_give_the_same_events_on_every_route() {
    let seed = std::env::var("HMESH_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut random, fleet) = (ChaCha8Rng::seed_from_u64(seed), start_single_node());
    let zones = ["Asia/Kolkata", "America/Lima", "Pacific/Guadalcanal"];
    let zone = TimeZone::get(zones.choose(&mut random).unwrap()).unwrap();
    let path = fleet.cluster.get_directory().join("all.log");
    fleet.restart_node(|config| {
        use InputKind::*;
        config.ingest.time_zone = Some(TimeZoneName(zone.clone()));
        config.inputs = [Relp, SyslogTcp, SyslogUdp, Beats]
            .map(build_listener)
            .into();
        config.inputs.push(build_file_input(&path));
    });
    let start_s = Timestamp::now().as_second() - 600;
    let attempts = Vec::from_iter((0..ATTEMPT_COUNT).map(|index| {
        let time = Timestamp::from_second(start_s + 5 * index as i64).unwrap();
        let kind = ATTEMPTS
            .get(index)
            .or(ATTEMPTS.choose(&mut random))
            .unwrap();
        (kind, time.to_zoned(zone.clone()))
    }));
    // Each route has an address of its own, which shows a loss. All send the lines of `ADDRESS`, which
    // shows a difference in identity. Which line of a pair counts depends on what the node has read.
    let format_address = |route: Route| format!("198.51.100.{}", route as u8);
    let mut pending = Vec::from(ROUTES.map(|route| (route, &attempts[..])));
    for step in 0.. {
        pending.shuffle(&mut random);
        let Some((route, mut rest)) = pending.pop() else {
            break;
        };
        let batch = rest
            .split_off(..random.random_range(1..=rest.len()))
            .unwrap();
        pending.extend((!rest.is_empty()).then_some((route, rest)));
        let mut lines = Vec::new();
        for ((templates, _), time) in batch {
            lines.extend(
                templates
                    .iter()
                    .map(|template| format_line(template, time, &format_address(route))),
            );
            if let [template] = templates {
                lines.push(format_line(template, time, ADDRESS));
            }
        }
        send_lines(&fleet, route, &path, &lines);
        match random.random_range(0..8) {
            0 => fleet.restart_node(|_| {}),
            1 | 2 => reload_node(&fleet, "reloaded the inputs", |config| {
                (config.inputs).push(build_file_input(&path.with_extension(step.to_string())))
            }),
            _ => {}
        }
    }
    let count_failures = |max_line_count| {
        let kinds = attempts
            .iter()
            .filter(|((templates, _), _)| templates.len() <= max_line_count);
        kinds
            .map(|((_, failure_count), _)| *failure_count as f64)
            .sum::<f64>()
    };
    for route in ROUTES {
        let get_score = || fleet.get_score(NODE, &format_address(route));
        wait_until(RECOVERY_TIMEOUT, || get_score() >= count_failures(3));
        assert_eq!(get_score(), count_failures(3), "{route:?} with seed {seed}");
    }
    assert_eq!(
        fleet.get_score(NODE, ADDRESS),
        count_failures(1),
        "seed {seed}"
    );
}
