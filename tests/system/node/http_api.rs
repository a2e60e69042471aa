//! `POST /v1/events`, tokens and the query endpoints.

use std::io::{BufRead, BufReader, Cursor, Write};
use std::net::TcpStream;

use hmesh_cluster::wait_until;
use jiff::{Timestamp, ToSpan};
use reqwest::Method;
use reqwest::blocking::Body;
use reqwest::header::{AUTHORIZATION, HeaderMap};
use serde_json::{Value, json};

use super::{ADDRESS, NODE, format_failure, format_failure_at, send_request, start_single_node};
use crate::harness::{Fleet, RECOVERY_TIMEOUT};

const MAX_BODY_BYTES: usize = 16 << 20;

pub fn compress_gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn bad_lines_are_rejected_by_number_and_the_rest_is_accepted() {
    let fleet = start_single_node();
    let repeated = format_failure(1);
    let lines = [
        format!("\u{feff}{repeated}"),
        String::new(),
        "{\"@timestamp\":".into(),
        "{\"message\":\"no time\"}".into(),
        format_failure_at(Timestamp::now() + 25.hours(), 2),
        format_failure_at(Timestamp::now() - 600.hours(), 3),
        "{\"a\":".repeat(10_000),
        repeated,
        format_failure(4).replace("ops", "o~s"),
    ];
    let body: Vec<u8> = lines
        .join("\r\n")
        .bytes()
        .map(|byte| if byte == b'~' { 0xff } else { byte })
        .collect();
    let (status, reply) = send_request(fleet.build_post(body));
    assert_eq!((status, &reply["accepted"]), (200, &json!(3)));
    let expected = [
        (3, "invalid JSON"),
        (4, "no timestamp"),
        (5, "future"),
        (6, "retention"),
        (7, "nested"),
    ];
    assert_eq!(reply["rejected"].as_array().unwrap().len(), expected.len());
    for (rejection, (line, reason)) in reply["rejected"].as_array().unwrap().iter().zip(expected) {
        assert!(
            rejection["line"] == line && rejection["reason"].as_str().unwrap().contains(reason),
            "{rejection}"
        );
    }
    fleet.wait_for_score(2);
    let skew_hours = fleet.get_metric("hmesh_source_clock_skew_seconds", "crane-7") / 3600.0;
    assert_eq!(skew_hours.round(), 25.0);
}

#[test]
fn one_event_counts_once_in_every_encoding() {
    let fleet = start_single_node();
    let lines = [format_failure(1), format_failure(2)];
    let array =
        serde_json::to_string_pretty(&lines.clone().map(|line| json!({"message": line}))).unwrap();
    let compressed = compress_gzip(lines.join("\n").as_bytes());
    for request in [
        fleet.build_post(array),
        fleet
            .build_post(compressed)
            .header("content-encoding", "gzip"),
        fleet.build_post(Body::new(Cursor::new(lines.join("\n")))),
    ] {
        assert_eq!(
            send_request(request),
            (200, json!({"accepted": 2, "rejected": []}))
        );
        fleet.wait_for_score(2);
    }
    let local_time = Timestamp::now()
        .in_tz("Asia/Tokyo")
        .unwrap()
        .strftime("%b %e %T")
        .to_string();
    send_request(
        fleet
            .build_post(format_failure_at(local_time, 3))
            .query(&[("time_zone", "Asia/Tokyo")]),
    );
    fleet.wait_for_score(3);
}

#[test]
fn input_past_a_limit_gets_a_client_error() {
    let fleet = start_single_node();
    let build_blank_body = |length| {
        Vec::from_iter((0..length).map(|index| if index % 1000 == 0 { b'\n' } else { b' ' }))
    };
    let oversized = build_blank_body(MAX_BODY_BYTES + 1);
    for (request, expected) in [
        (fleet.build_post(build_blank_body(MAX_BODY_BYTES)), 200),
        (fleet.build_post(""), 200),
        (fleet.build_post(oversized.clone()), 413),
        (
            fleet.build_post(Body::new(Cursor::new(oversized.clone()))),
            413,
        ),
        (
            fleet
                .build_post(compress_gzip(&oversized))
                .header("content-encoding", "gzip"),
            413,
        ),
        (
            fleet.build_post("text").header("content-encoding", "gzip"),
            400,
        ),
        (
            fleet.build_post("text").header("content-encoding", "br"),
            415,
        ),
        (fleet.build_post("{\"a\":".repeat(100_000)), 400),
        (fleet.build_post("[".repeat(100_000)), 400),
        (fleet.build_post("x".repeat(2 << 20)), 400),
        (fleet.build_post("").query(&[("time_zone", "Mars")]), 400),
    ] {
        let (status, reply) = send_request(request);
        assert_eq!(
            (status, reply["error"].is_string()),
            (expected, expected != 200),
            "{reply}"
        );
    }
    let (_, reply) = send_request(fleet.build_post("x\n".repeat(64_000)));
    assert_eq!(reply["rejected"].as_array().unwrap().len(), 3024);
    assert_eq!(reply["rejected_unlisted"], 64_000 - 3024);
}

/// Declares a body of the largest size, and sends only `byte_count` bytes of it.
fn start_upload(fleet: &crate::harness::Fleet, byte_count: usize) -> TcpStream {
    let mut upload = TcpStream::connect(fleet.get_http_address()).unwrap();
    let token = fleet.cluster.get_token();
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {MAX_BODY_BYTES}");
    write!(
        upload,
        "POST /v1/events HTTP/1.1\r\nExpect: 100-continue\r\n{headers}\r\n\r\n"
    )
    .unwrap();
    assert_eq!(
        BufReader::new(&upload).lines().next().unwrap().unwrap(),
        "HTTP/1.1 100 Continue"
    );
    // The node closes the connection of an upload that it refuses.
    _ = upload.write_all(&vec![b'\n'; byte_count]);
    upload
}

#[test]
fn slow_uploads_of_the_largest_size_block_no_ordinary_request() {
    let fleet = start_single_node();
    let _started = [100; 4].map(|byte_count| start_upload(&fleet, byte_count));
    let large_body = format_failure(1) + &"\n".repeat(8 << 20);
    assert_eq!(send_request(fleet.build_post(large_body)).0, 200);
    let _stalled = [MAX_BODY_BYTES - 101; 4].map(|byte_count| start_upload(&fleet, byte_count));
    assert_eq!(send_request(fleet.build_post(format_failure(2))).0, 200);
    fleet.wait_for_score(2);
}

#[test]
fn a_full_memory_budget_gives_429_until_it_is_released() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.ingest.max_pending_mib = 16);
    let upload = start_upload(&fleet, MAX_BODY_BYTES - 1);
    let get_free_bytes = || fleet.get_metric("hmesh_ingest_free_budget_bytes", "");
    assert!(wait_until(RECOVERY_TIMEOUT, || get_free_bytes() == 1.0));

    let response = fleet.build_post(format_failure(1)).send().unwrap();
    assert_eq!(response.status(), 429);
    assert!(response.headers().contains_key("retry-after"));
    assert_eq!(fleet.get_metric("hmesh_drops_total", "over_capacity"), 1.0);
    drop(upload);
    assert!(wait_until(RECOVERY_TIMEOUT, || send_request(
        fleet.build_post(format_failure(2))
    )
    .0 == 200));
    fleet.wait_for_score(1);
}

#[test]
fn a_large_request_is_finished_after_its_client_has_gone() {
    const LINE_COUNT: usize = 100_000;
    let fleet = start_single_node();
    let body = String::from_iter((0..LINE_COUNT).map(|port| format_failure(port) + "\n"));
    let mut connection = TcpStream::connect(fleet.get_http_address()).unwrap();
    let (token, length) = (fleet.cluster.get_token(), body.len());
    let head = format!(
        "POST /v1/events HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n"
    );
    connection.write_all((head + &body).as_bytes()).unwrap();
    let get_count = |name| fleet.get_metric(name, "") as usize;
    assert!(wait_until(RECOVERY_TIMEOUT, || get_count(
        "hmesh_contributions_submitted_total"
    ) > 0));
    drop(connection);
    let is_finished = || get_count("hmesh_ingest_accepted_events_total") == LINE_COUNT;
    assert!(wait_until(RECOVERY_TIMEOUT, is_finished));
    let (status, reply) = send_request(fleet.build_post(body));
    assert_eq!((status, &reply["accepted"]), (200, &LINE_COUNT.into()));
}

#[test]
fn each_token_permits_only_its_own_requests() {
    let fleet = start_single_node();
    let tokens = [
        "",
        "a-wrong-token-0123",
        "an-ingest-token-01",
        "a-read-token-01234",
        fleet.cluster.get_token(),
    ];
    fleet.restart_node(|config| {
        config.http.ingest_token = tokens[2].to_owned().try_into().ok();
        config.http.read_token = tokens[3].to_owned().try_into().ok();
    });
    fleet.wait_for_score(0);
    for (method, path, expected) in [
        (Method::POST, "/v1/events", [401, 401, 200, 403, 200]),
        (Method::POST, "/v1/control", [401, 401, 403, 403, 400]),
        (
            Method::PUT,
            "/v1/incidents/1/state",
            [401, 401, 403, 403, 415],
        ),
        (Method::GET, "/v1/alerts", [401, 401, 403, 200, 200]),
        (Method::GET, "/v1/status", [401, 401, 403, 200, 200]),
        (Method::GET, "/v1/fleet", [401, 401, 403, 200, 200]),
        (Method::GET, "/v1/roles", [401, 401, 403, 200, 200]),
        (Method::GET, "/metrics", [401, 401, 403, 200, 200]),
        (Method::GET, "/healthz", [200; 5]),
        (Method::GET, "/readyz", [200; 5]),
        (Method::GET, "/", [200; 5]),
        (Method::GET, "/v1/nothing", [404; 5]),
    ] {
        let statuses = tokens.map(|token| {
            let headers =
                HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {token}").parse().unwrap())]);
            send_request(
                fleet
                    .get_client(NODE)
                    .build_request(method.clone(), path)
                    .headers(headers),
            )
            .0
        });
        assert_eq!(statuses, expected, "{method} {path}");
    }
}

#[test]
fn a_score_query_is_canonicalized_and_validated() {
    let fleet = start_single_node();
    send_request(fleet.build_post(format_failure(1)));
    fleet.wait_for_score(1);
    let get_score = |query: &str| {
        send_request(
            fleet
                .get_client(NODE)
                .build_request(Method::GET, &format!("/v1/score?{query}")),
        )
    };
    let now = Timestamp::now().display_with_offset(jiff::tz::offset(2));
    let reply = get_score(&format!(
        "rule=ten_failures&value=::ffff:{ADDRESS}&at={now}"
    ));
    assert_eq!(
        reply,
        (
            200,
            json!({"score": 1.0, "sources": [NODE], "complete": true})
        )
    );
    assert_eq!(get_score("rule=unknown&value=a").0, 404);
    for query in [
        "value=a",
        "rule=ten_failures",
        "rule=ten_failures&value=a&value=b",
        "rule=ten_failures&value=a&at=noon",
    ] {
        assert_eq!(get_score(query).0, 400, "{query}");
    }
}

#[test]
fn the_console_fetches_original_lines_from_a_restarted_origin() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    let lines = fleet.send_attack([NODE, "port-01-002"], ADDRESS);
    let alert = fleet.wait_for_alert("console", ADDRESS, RECOVERY_TIMEOUT);
    fleet.restart_node(|_| {});
    fleet.wait_until_connected();
    let reply = fleet
        .get_client("console")
        .get_text(&format!("/v1/alerts/{}/lines", alert.id))
        .unwrap();
    for line in lines {
        assert!(reply.contains(&Value::from(line).to_string()), "{reply}");
    }

    let data_directory = fleet.cluster.get_data_directory(fleet.find_member(NODE));
    let path = data_directory.join("lines-v1/current");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replacen(ADDRESS, "203.0.113.8", 1)).unwrap();
    let path = format!("/v1/alerts/{}/lines", alert.id);
    let reply: Value = fleet.get_client("console").get_json(&path).unwrap();
    let mut items = reply["lines"].as_array().unwrap().clone();
    items.retain(|item| item["status"] != "found" || item["verified"] != true);
    assert_eq!(items.len(), 1, "{reply}");
    assert_eq!(items[0]["status"], "altered");
}

#[test]
fn only_a_connection_with_an_authorized_request_stays_open() {
    let fleet = start_single_node();
    let open_connection = |text: &str| {
        let mut connection = TcpStream::connect(fleet.get_http_address()).unwrap();
        connection
            .set_read_timeout(Some(2 * RECOVERY_TIMEOUT))
            .unwrap();
        connection.write_all(text.as_bytes()).unwrap();
        connection
    };
    let count_replies = |connection: TcpStream| {
        let text = std::io::read_to_string(connection).unwrap();
        text.matches("HTTP/1.1 200").count()
    };
    let token = fleet.cluster.get_token();
    let head = format!("GET /v1/status HTTP/1.1\r\nAuthorization: Bearer {token}\r\n");
    let mut authorized = open_connection(&format!("{head}\r\n"));
    let others = ["", "GET /hea", "GET /healthz HTTP/1.1\r\n\r\n"].map(open_connection);
    assert_eq!(others.map(count_replies), [0, 0, 1]);
    write!(authorized, "{head}Connection: close\r\n\r\n").unwrap();
    assert_eq!(count_replies(authorized), 2);
}
