//! Which lines are one event, and which line an event shows.

use jiff::Timestamp;
use serde_json::json;

use super::{ADDRESS, NODE, format_failure_at, start_single_node};
use crate::entities::wait_for_json;
use crate::harness::{Fleet, RECOVERY_TIMEOUT};

fn build_failure(address: &str, event_id: usize, time: Timestamp) -> serde_json::Value {
    json!({
        "@timestamp": time.as_millisecond(), "event.id": event_id.to_string(), "source.ip": address,
        "event.category": "authentication", "event.outcome": "failure",
    })
}

fn format_summary(time: Timestamp, port: usize, repeat_count: u32) -> String {
    let prefix = format!("message repeated {repeat_count} times: [ Failed");
    format_failure_at(time, port).replace("Failed", &prefix) + "]"
}

#[test]
fn events_that_share_an_id_show_their_own_lines() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    let time = Timestamp::now();
    let send_attack = |address| {
        for (node, event_ids) in [NODE, "port-01-002"].into_iter().zip([0..5, 5..10]) {
            let lines = event_ids.map(|id| build_failure(address, id, time).to_string());
            let lines = Vec::from_iter(lines);
            fleet.get_client(node).post_events(&lines).unwrap();
        }
        fleet
            .wait_for_alert("console", address, RECOVERY_TIMEOUT)
            .id
    };
    let count_own_lines = |alert_id: &str, address| {
        let path = format!("/v1/alerts/{alert_id}/lines");
        let reply = wait_for_json(&fleet, "console", &path, |reply| {
            (reply["lines"].as_array())
                .is_some_and(|items| items.iter().all(|item| item["status"] == "found"))
        });
        let items = reply["lines"].as_array().unwrap().iter();
        items
            .filter(|item| item["line"].as_str().unwrap().contains(address))
            .count()
    };
    let first_id = send_attack("203.0.113.10");
    assert_eq!(count_own_lines(&first_id, "203.0.113.10"), 10);
    let second_id = send_attack(ADDRESS);
    assert_eq!(
        count_own_lines(&first_id, "203.0.113.10") + count_own_lines(&second_id, ADDRESS),
        20,
        "an alert shows the lines of another entity"
    );
}

#[test]
fn a_repeat_summary_counts_once_beside_its_full_copies() {
    let fleet = start_single_node();
    let start_second = Timestamp::now().as_second() - 10;
    let get_time = |offset: i64| Timestamp::from_second(start_second + offset).unwrap();
    let full = Vec::from_iter((0..6).map(|offset| format_failure_at(get_time(offset), 1)));
    let reduced = [full[0].clone(), format_summary(get_time(5), 1, 5)];
    let client = fleet.get_client(NODE);
    client.post_events(&full).unwrap();
    assert_eq!(fleet.get_score(NODE, ADDRESS), 6.0);
    client.post_events(&reduced).unwrap();
    assert_eq!(fleet.get_score(NODE, ADDRESS), 6.0);
}

#[test]
fn later_full_copies_of_a_repeat_summary_count_once_on_the_entity_page_and_the_watchlist() {
    let fleet = start_single_node();
    let start_second = Timestamp::now().as_second() - 10;
    let get_time = |offset: i64| Timestamp::from_second(start_second + offset).unwrap();
    let full = Vec::from_iter((0..6).map(|offset| format_failure_at(get_time(offset), 1)));
    let client = fleet.get_client(NODE);
    (client.post_events(&[full[0].clone(), format_summary(get_time(5), 1, 5)])).unwrap();
    client.post_events(&full).unwrap();
    let get_json = |path: &str| wait_for_json(&fleet, NODE, path, |_| true);
    for query in [
        format!("source.ip&value={ADDRESS}"),
        format!("source.ip&value={ADDRESS}&scan=true"),
        "host.name&value=crane-7".to_owned(),
    ] {
        let page = get_json(&format!("/v1/entity?field={query}"));
        assert_eq!(page["event_count"], 6, "{page}");
        assert_eq!(page["events"].as_array().unwrap().len(), 6, "{page}");
        assert_eq!(
            page["sites"].as_object().unwrap().values().next().unwrap(),
            6
        );
    }
    let page = get_json(&format!("/v1/entity?field=source.ip&value={ADDRESS}"));
    let watchlist = get_json("/v1/watchlist?level=informational");
    for scores in [&page["scores"], &watchlist["entities"]] {
        let mut scores = scores.as_array().unwrap().iter();
        let score = scores
            .find(|score| score["rule"] == "ten_failures")
            .unwrap();
        assert_eq!(score["peak_score"], 6.0, "{score}");
    }
}

#[test]
fn a_repeat_summary_takes_no_events_of_a_host_in_another_domain() {
    let fleet = start_single_node();
    let start_second = Timestamp::now().as_second() - 20;
    let get_time = |offset: i64| Timestamp::from_second(start_second + offset).unwrap();
    let full = Vec::from_iter((1..7).map(|offset| format_failure_at(get_time(offset), 1)));
    let first_line = format_failure_at(get_time(0), 1);
    for (lines, host) in [
        (full, "ftp.dmz.example"),
        (vec![first_line.clone()], "ftp.ot.example"),
        (
            vec![first_line, format_summary(get_time(12), 1, 5)],
            "ftp.ot.example",
        ),
    ] {
        let lines = Vec::from_iter(lines.iter().map(|line| line.replace("crane-7", host)));
        fleet.get_client(NODE).post_events(&lines).unwrap();
    }
    assert_eq!(fleet.get_score(NODE, ADDRESS), 12.0);
}

#[test]
fn a_request_may_declare_that_its_repeat_summaries_are_ignored() {
    let fleet = start_single_node();
    for (port, value, expected) in [
        (1, "ignore", (200, 0)),
        (2, "count", (200, 5)),
        (3, "all", (400, 5)),
    ] {
        let request = fleet.build_post(format_summary(Timestamp::now(), port, 5));
        let status = super::send_request(request.query(&[("repeat_summaries", value)])).0;
        assert_eq!(status, expected.0);
        fleet.wait_for_score(expected.1);
    }
}

#[test]
fn a_repeat_summary_counts_in_full_or_is_rejected() {
    let fleet = start_single_node();
    let post_summary = |port, repeat_count| {
        super::send_request(fleet.build_post(format_summary(Timestamp::now(), port, repeat_count)))
    };
    let (status, reply) = post_summary(1, 10_001);
    assert_eq!(status, 400);
    assert!(
        reply.to_string().contains("exceeds the limit of 10000"),
        "{reply}"
    );
    assert_eq!(post_summary(2, 10_000).0, 200);
    let count = fleet.get_metric("hmesh_ingest_contributions_total", "http");
    assert!(count >= 10_000.0 && count % 10_000.0 == 0.0, "{count}");
}

#[test]
fn a_count_of_a_program_above_the_limit_is_reduced_and_counted_as_a_drop() {
    let fleet = start_single_node();
    for (repeat_count, expected_count) in [(10_000, 0.0), (10_001, 1.0)] {
        let line = format!(
            "{} crane-7 login[7]: PAM {repeat_count} more authentication failures; logname= ruser= rhost=203.0.113.9  user=root",
            Timestamp::now()
        );
        fleet.get_client(NODE).post_events(&[line]).unwrap();
        assert_eq!(
            fleet.get_metric("hmesh_drops_total", "repeat_limit"),
            expected_count
        );
    }
}
