//! A leaf keeps only its own logs, and looks like a holder to its clients.

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use hmesh_cluster::{get_unix_ms, sum_metric, wait_until};
use jiff::Timestamp;
use reqwest::Method;
use serde_json::{Value, json};

use crate::entities::wait_for_json;
use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules};

const ADDRESS: &str = "192.0.2.1";
const OTHER_ADDRESS: &str = "192.0.2.2";
const ARCHIVE_COUNT: usize = 5;
const WIPED_LEAF_TIMEOUT: Duration = Duration::from_secs(5);

/// A fleet, and the roles in its first site.
struct LeafFleet {
    fleet: Fleet,
    archives: Vec<String>,
    leaves: Vec<String>,
}

fn read_metric(fleet: &Fleet, node: &str, name: &str) -> f64 {
    sum_metric(
        &fleet.get_client(node).get_text("/metrics").unwrap(),
        name,
        "",
    )
}

fn start_fleet(sizes: &[(&str, u16, usize)]) -> LeafFleet {
    let fleet = Fleet::start(sizes);
    let mut nodes = fleet.list_nodes();
    nodes.truncate(sizes[0].2);
    let (mut archives, mut leaves): (Vec<_>, Vec<_>) = Default::default();
    let has_settled = wait_until(RECOVERY_TIMEOUT, || {
        let is_set = |node: &String, name| read_metric(&fleet, node, name) == 1.0;
        (leaves, archives) = (nodes.iter().cloned()).partition(|node| is_set(node, "hmesh_leaf"));
        archives.len() == ARCHIVE_COUNT
            && archives
                .iter()
                .all(|node| is_set(node, "hmesh_history_complete"))
    });
    assert!(has_settled, "holders {archives:?}, leaves {leaves:?}");
    LeafFleet {
        fleet,
        archives,
        leaves,
    }
}

/// Returns the first answer of `node`, which must have the status 200.
#[track_caller]
fn read_score(fleet: &Fleet, node: &str, address: &str) -> Value {
    let path = format!("/v1/score?rule=ten_failures&value={address}");
    fleet.get_client(node).get_json(&path).unwrap()
}

/// Asserts that the first answer with the status 200 of each of `nodes` is `expected`.
#[track_caller]
fn assert_scores(fleet: &Fleet, nodes: &[String], address: &str, expected: f64) {
    for node in nodes {
        assert_eq!(fleet.get_score(node, address), expected, "at {node}");
    }
}

/// Returns the archive whose alert store answers at `leaf`, and the id of that store.
fn find_pinned_holder<'a>(site: &'a LeafFleet, leaf: &str) -> (&'a str, String) {
    let get_store_id = |node: &str| {
        site.fleet
            .get_client(node)
            .get_alert_page(0, 0)
            .unwrap()
            .store_id
    };
    let store_id = get_store_id(leaf);
    let holder = (site.archives.iter()).find(|node| get_store_id(node) == store_id);
    (
        holder.expect("a leaf answers from an archive's store"),
        store_id,
    )
}

/// Sends four events of half an hour ago to each of two leaves, and restarts the site once the archives have them.
fn store_old_evidence(site: &LeafFleet, leaves: &[String]) {
    for leaf in leaves {
        (site.fleet).send_failures_at(leaf, ADDRESS, 4, get_unix_ms() - 1_800_000);
    }
    sleep(DETECTION_TIMEOUT);
    site.fleet.run_action("kill port-01");
    site.fleet.run_action("start port-01");
    site.fleet.wait_until_connected();
}

#[test]
fn a_leaf_answers_every_query_of_a_holder() {
    let site = start_fleet(&[("port", 1, 8)]);
    let (fleet, [first, second, reader]) =
        (&site.fleet, [0, 1, 2].map(|index| &site.leaves[index]));
    let client = fleet.get_client(reader);
    let get_json = |path: &str| client.get_json::<Value>(path).unwrap();
    let entity_path = format!("/v1/entity?field=source.ip&value={ADDRESS}");
    for count in 1..=4 {
        fleet.send_failures(first, ADDRESS, 1);
        let score = read_score(fleet, first, ADDRESS);
        assert_eq!(
            score,
            json!({"score": f64::from(count), "sources": [first], "complete": true})
        );
        let page: Value = fleet.get_client(first).get_json(&entity_path).unwrap();
        assert_eq!(page["event_count"], count, "{page}");
    }
    fleet.send_failures(second, ADDRESS, 3);
    assert_eq!(
        read_score(fleet, second, ADDRESS)["sources"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    wait_for_json(fleet, reader, "/v1/watchlist", |list| {
        list["entities"][0]["score"] == 7.0
    });
    assert_scores(fleet, &fleet.list_nodes(), ADDRESS, 7.0);
    let scan = get_json(&format!("/v1/entity?field=host.name&value={second}"));
    assert_eq!(scan["event_count"], 3, "{scan}");

    let text = read_test_rules()[0].text.replace("gte: 10", "gte: 6");
    std::fs::write(fleet.cluster.get_directory().join("new.yml"), text).unwrap();
    let backtest = fleet
        .build_api_command(reader, "rules backtest new.yml")
        .output();
    let report = expect_success(backtest.unwrap());
    assert!(report.contains(ADDRESS), "{report}");

    let cursor = get_json("/v1/alerts")["cursor"]
        .as_str()
        .unwrap()
        .to_owned();
    let (page, lines) = scope(|scope| {
        let poll = scope.spawn(|| get_json(&format!("/v1/alerts?cursor={cursor}&wait=20")));
        // The poll outlasts its first slice.
        sleep(Duration::from_secs(11));
        let lines = fleet.send_failures(second, ADDRESS, 3);
        let sent = Instant::now();
        let page = poll.join().unwrap();
        assert!(sent.elapsed() < DETECTION_TIMEOUT);
        (page, lines)
    });
    let alert_id = page["alerts"][0]["id"].as_str().unwrap();
    let (holder, store_id) = find_pinned_holder(&site, reader);
    assert_eq!(page["store_id"], store_id);
    let read_proof = |node: &str| {
        let request = (fleet.get_client(node))
            .build_request(Method::GET, &format!("/v1/alerts/{alert_id}/proof"));
        request
            .send()
            .unwrap()
            .error_for_status()
            .unwrap()
            .bytes()
            .unwrap()
    };
    assert_eq!(read_proof(reader), read_proof(holder));
    let found_lines = get_json(&format!("/v1/alerts/{alert_id}/lines"));
    let items = found_lines["lines"].as_array().unwrap();
    assert!(
        items.iter().all(|item| item["status"] == "found"),
        "{found_lines}"
    );
    assert!(
        items.iter().any(|item| item["line"] == lines[0]),
        "{found_lines}"
    );

    let incident_id = &get_json("/v1/incidents")["incidents"][0]["id"];
    let incident_path = format!(
        "/v1/incidents/{}",
        incident_id.to_string().trim_matches('"')
    );
    let note = client.build_request(Method::POST, &format!("{incident_path}/notes"));
    let response = note
        .json(&json!({"text": "seen at a leaf"}))
        .send()
        .unwrap();
    assert_eq!(response.status(), 200, "{}", response.text().unwrap());
    assert!(
        client
            .get_text(&incident_path)
            .unwrap()
            .contains("seen at a leaf")
    );
    for (path, expected) in [("/v1/alerts/unknown", 404), ("/v1/alerts?wait=-1", 400)] {
        let response = client.build_request(Method::GET, path).send().unwrap();
        assert_eq!(response.status(), expected, "{path}");
        assert!(response.json::<Value>().unwrap()["error"].is_string());
    }

    fleet.send_failures(first, OTHER_ADDRESS, 10);
    let findings = get_json("/v1/findings?wait=20");
    assert_eq!(
        findings["findings"][0]["entity"]["source.ip"],
        OTHER_ADDRESS
    );
    assert!(read_metric(fleet, reader, "hmesh_storage_entries") < 10.0);
}

#[test]
fn a_leaf_matches_a_repeat_summary_with_the_full_copies_of_another_leaf() {
    let site = start_fleet(&[("port", 1, 7)]);
    let (fleet, [relay, shipper]) = (&site.fleet, [0, 1].map(|index| &site.leaves[index]));
    let start_second = Timestamp::now().as_second() - 10;
    let format_line = |offset: i64, address: &str| {
        let time = Timestamp::from_second(start_second + offset).unwrap();
        format!("{time} crane-7 sshd[812]: Failed password for ops from {address} port 1 ssh2")
    };
    for (address, has_previous_line) in [(ADDRESS, true), (OTHER_ADDRESS, false)] {
        let full = Vec::from_iter((0..6).map(|offset| format_line(offset, address)));
        fleet.get_client(relay).post_events(&full).unwrap();
        let has_arrived = || {
            site.archives
                .iter()
                .all(|node| fleet.get_score(node, address) == 6.0)
        };
        assert!(wait_until(DETECTION_TIMEOUT, has_arrived));
        let summary = full[5].replace("Failed", "message repeated 5 times: [ Failed") + "]";
        let reduced = [full[0].clone(), summary];
        let client = fleet.get_client(shipper);
        client
            .post_events(&reduced[usize::from(!has_previous_line)..])
            .unwrap();
        assert_eq!(read_score(fleet, shipper, address)["score"], 6.0);
    }
    fleet.assert_only_alerts("console", &[]);
}

#[test]
fn scores_stay_exact_and_long_polls_continue_when_a_holder_fails() {
    let site = start_fleet(&[("port", 1, 8)]);
    let (fleet, leaf) = (&site.fleet, &site.leaves[0]);
    fleet.send_attack([leaf, &site.leaves[1]], OTHER_ADDRESS);
    let alert = fleet.wait_for_alert(leaf, OTHER_ADDRESS, RECOVERY_TIMEOUT);
    let (holder, store_id) = find_pinned_holder(&site, leaf);
    let mut survivors = fleet.list_nodes();
    survivors.retain(|node| node != holder);
    let client = fleet.get_client(leaf);
    scope(|scope| {
        let poll = scope.spawn(|| {
            (
                client.get_alert_page(alert.sequence, 20).unwrap(),
                Instant::now(),
            )
        });
        sleep(Duration::from_millis(500));
        fleet.run_action(&format!("pause {holder}"));
        let paused = Instant::now();
        fleet.send_failures(leaf, ADDRESS, 4);
        let cluster = &fleet.cluster;
        let read_scores = Vec::from_iter(survivors.iter().map(|node| {
            let client = cluster.get_client(fleet.find_member(node));
            scope.spawn(move || {
                client.get_json::<Value>(&format!("/v1/score?rule=ten_failures&value={ADDRESS}"))
            })
        }));
        for (node, reply) in survivors.iter().zip(read_scores) {
            // A holder answers 503 while the leaf's backlog arrives.
            match reply.join().unwrap() {
                Ok(reply) => assert_eq!(reply["score"], 4.0, "at {node}"),
                Err(error) => assert!(site.archives.contains(node), "{error}"),
            }
        }
        let (page, answered) = poll.join().unwrap();
        assert_ne!(page.store_id, store_id);
        assert!(answered - paused < DETECTION_TIMEOUT);
    });
    assert_scores(fleet, &survivors, ADDRESS, 4.0);
    assert_eq!(client.list_alerts().unwrap()[0].id, alert.id);
}

#[test]
fn a_side_of_two_leaves_detects_from_their_old_evidence() {
    let site = start_fleet(&[("port", 1, 8)]);
    let (fleet, side) = (&site.fleet, &site.leaves[..2]);
    store_old_evidence(&site, side);
    fleet.run_action(&format!("partition {}", side.join(",")));
    fleet.send_failures(&side[0], ADDRESS, 2);
    let sent = Instant::now();
    let alert = fleet.wait_for_alert(&side[1], ADDRESS, DETECTION_TIMEOUT);
    assert!(sent.elapsed() < DETECTION_TIMEOUT, "{:?}", sent.elapsed());
    assert_eq!(
        fleet
            .wait_for_alert(&side[0], ADDRESS, DETECTION_TIMEOUT)
            .id,
        alert.id
    );
    for leaf in side {
        let score = read_score(fleet, leaf, ADDRESS);
        assert_eq!(
            (&score["score"], &score["complete"]),
            (&json!(10.0), &json!(false))
        );
    }
    fleet.run_action("heal");
    assert_eq!(
        fleet
            .wait_for_alert("console", ADDRESS, RECOVERY_TIMEOUT)
            .id,
        alert.id
    );
    fleet.wait_until_connected();
    assert_scores(fleet, &fleet.list_nodes(), ADDRESS, 10.0);
    fleet.assert_only_alerts(&side[0], &[ADDRESS]);
}

#[test]
fn leaves_score_and_detect_when_all_holders_are_killed() {
    let site = start_fleet(&[("port", 1, 11)]);
    let (fleet, leaves) = (&site.fleet, &site.leaves);
    store_old_evidence(&site, &leaves[..2]);
    fleet.send_failures(&leaves[2], OTHER_ADDRESS, 3);
    sleep(DETECTION_TIMEOUT);
    fleet.run_action(&format!("kill {}", site.archives.join(" ")));
    fleet.send_failures(&leaves[3], ADDRESS, 2);
    let sent = Instant::now();
    for leaf in leaves {
        fleet.wait_for_alert(leaf, ADDRESS, DETECTION_TIMEOUT);
    }
    assert!(sent.elapsed() < DETECTION_TIMEOUT, "{:?}", sent.elapsed());
    assert_scores(fleet, leaves, ADDRESS, 10.0);
    assert_scores(fleet, leaves, OTHER_ADDRESS, 3.0);
    for leaf in leaves {
        let path = format!("/v1/entity?field=source.ip&value={OTHER_ADDRESS}");
        let page: Value = fleet.get_client(leaf).get_json(&path).unwrap();
        assert_eq!(page["event_count"], 3, "{page}");
    }
}

#[test]
fn evidence_survives_the_disks_of_its_leaf_and_of_that_leafs_holder() {
    let site = start_fleet(&[("port", 1, 7)]);
    let (fleet, leaf) = (&site.fleet, &site.leaves[0]);
    fleet.send_failures(leaf, ADDRESS, 4);
    sleep(DETECTION_TIMEOUT);
    let (holder, _) = find_pinned_holder(&site, leaf);
    for action in ["kill", "wipe"] {
        fleet.run_action(&format!("{action} {leaf} {holder}"));
    }
    fleet.run_action(&format!("start {leaf}"));
    let is_ready = || (fleet.get_client(leaf).get_status()).is_ok_and(|status| status.ready);
    assert!(wait_until(WIPED_LEAF_TIMEOUT, is_ready));
    assert_eq!(read_score(fleet, leaf, ADDRESS)["score"], 4.0);
    fleet.run_action(&format!("start {holder}"));
    assert_scores(fleet, &fleet.list_nodes(), ADDRESS, 4.0);

    // The leaf has its logs back, so they count on a side without holders.
    fleet.wait_until_connected();
    fleet.run_action(&format!("partition {}", site.leaves.join(",")));
    fleet.send_failures(&site.leaves[1], ADDRESS, 6);
    fleet.wait_for_alert(leaf, ADDRESS, DETECTION_TIMEOUT);
}

#[test]
fn a_leaf_of_a_cut_off_vessel_lists_its_alerts() {
    let site = start_fleet(&[("vessel", 1, 7), ("port", 1, 1)]);
    let (fleet, leaves) = (&site.fleet, &site.leaves);
    fleet.run_action("partition vessel-01");
    fleet.send_attack([&leaves[0], &leaves[1]], ADDRESS);
    for leaf in leaves {
        fleet.wait_for_alert(leaf, ADDRESS, DETECTION_TIMEOUT);
        wait_for_json(fleet, leaf, "/v1/fleet", |report| {
            report["sites"][0]["backlog_entries"].as_u64() >= Some(10)
        });
    }
    assert_scores(fleet, leaves, ADDRESS, 10.0);
}
