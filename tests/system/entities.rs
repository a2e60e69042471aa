//! What the fleet knows beyond its alerts: entities, the watchlist, and incidents that keep growing.

use hmesh_cluster::wait_until;
use serde_json::{Value, json};

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules};

const ADDRESS: &str = "2001:db8::9";
const ENTITY_PATH: &str = "/v1/entity?field=source.ip&value=2001:DB8:0::9";

/// Returns the first reply to `path` for which `is_expected` holds.
#[track_caller]
pub fn wait_for_json(
    fleet: &Fleet,
    name: &str,
    path: &str,
    is_expected: impl Fn(&Value) -> bool,
) -> Value {
    let mut reply = Value::Null;
    let has_matched = wait_until(RECOVERY_TIMEOUT, || {
        reply = fleet.get_client(name).get_json(path).unwrap_or_default();
        is_expected(&reply)
    });
    assert!(has_matched, "{name} {path}: {reply}");
    reply
}

/// Sends `body` to `/v1/incidents/{path}` on the console.
pub fn put_annotation(fleet: &Fleet, path: &str, body: Value) {
    let request = (fleet.get_client("console"))
        .build_request(reqwest::Method::PUT, &format!("/v1/incidents/{path}"));
    assert_eq!(request.json(&body).send().unwrap().status(), 200);
}

#[test]
fn an_entity_without_an_alert_is_listed_in_pages_also_while_a_vessel_is_cut_off() {
    let fleet = Fleet::start(&[("port", 2, 2), ("vessel", 1, 2)]);
    // A vessel's evidence can reach its mirror before its first report reaches the console.
    fleet.wait_until_connected();
    // The reply is a lower bound until 3 s after the holders' initial backlogs.
    wait_for_json(&fleet, "console", ENTITY_PATH, |report| {
        report["lower_bound"] == false
    });
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let copied = fleet.send_failures_at("port-01-001", ADDRESS, 3, now_ms - 1000);
    fleet
        .get_client("port-02-001")
        .post_events(&copied)
        .unwrap();
    fleet.send_failures_at("vessel-01-002", ADDRESS, 2, now_ms);
    fleet.send_failures_at("port-02-002", ADDRESS, 8, now_ms - 20 * 86_400_000);
    let expected_sites = json!({"port-01": 3, "port-02": 11, "vessel-01": 2});
    let report = wait_for_json(&fleet, "console", ENTITY_PATH, |report| {
        report["sites"] == expected_sites
    });
    assert_eq!(
        json!([
            report["event_count"],
            report["lower_bound"],
            report["missing_sites"]
        ]),
        json!([13, false, []])
    );
    let (score, event) = (&report["scores"][0], &report["events"][0]);
    assert_eq!(
        [&score["score"], &score["peak_score"], &score["threshold"]],
        [5.0, 8.0, 10.0]
    );
    assert_eq!(
        json!([event["node"], event["site"], event["rules"]]),
        json!(["vessel-01-002", "vessel-01", ["login_failure"]])
    );
    wait_for_json(&fleet, "vessel-01-001", ENTITY_PATH, |report| {
        report["event_count"] == 2
    });

    let (mut events, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(options) = cursor {
        let arguments = format!("entity source.ip {ADDRESS} --json --limit 4{options}");
        let output = fleet.build_api_command("console", &arguments).output();
        let page: Value = expect_success(output.unwrap()).parse().unwrap();
        events.extend_from_slice(page["events"].as_array().unwrap());
        cursor = page["next"]
            .as_str()
            .map(|next| format!(" --before {next}"));
    }
    assert_eq!(json!(events), report["events"]);

    fleet.run_action("partition vessel-01");
    let report = wait_for_json(&fleet, "console", ENTITY_PATH, |report| {
        report["missing_sites"][0]["site"] == "vessel-01"
    });
    assert_eq!(report["sites"], expected_sites);
}

#[test]
fn the_watchlist_ranks_single_sources_first_and_sums_across_sites() {
    let fleet = Fleet::start(&[("port", 2, 3), ("vessel", 1, 2)]);
    fleet.send_failures("vessel-01-001", "203.0.113.1", 500);
    for node in ["port-01-001", "port-02-001", "vessel-01-002"] {
        fleet.send_failures(node, "203.0.113.2", 3);
    }
    fleet.send_failures("port-01-002", "203.0.113.3", 5);
    fleet.send_attack(["port-01-001", "port-02-002"], "203.0.113.4");
    fleet.wait_for_alert("console", "203.0.113.4", RECOVERY_TIMEOUT);
    let wait_for_entities = |name, expected: Value| {
        wait_for_json(&fleet, name, "/v1/watchlist", |list| {
            let items = list["entities"].as_array().into_iter().flatten();
            let summarize = |item: &Value| {
                json!([
                    item["entity"]["source.ip"],
                    item["score"].as_f64().unwrap().min(10.0),
                    item["source_count"]
                ])
            };
            Value::from_iter(items.map(summarize)) == expected
        })
    };
    wait_for_entities(
        "console",
        json!([
            ["203.0.113.1", 10.0, 1],
            ["203.0.113.2", 9.0, 3],
            ["203.0.113.3", 5.0, 1]
        ]),
    );
    wait_for_entities(
        "vessel-01-002",
        json!([["203.0.113.1", 10.0, 1], ["203.0.113.2", 3.0, 1]]),
    );
    wait_for_json(&fleet, "console", "/v1/watchlist?level=critical", |list| {
        list["entities"] == json!([])
    });
    let flooded_path = "/v1/entity?field=source.ip&value=203.0.113.1";
    wait_for_json(&fleet, "console", flooded_path, |report| {
        report["lower_bound"] == true
    });
}

#[test]
fn a_retired_sites_evidence_stays_in_lookups_and_backtests() {
    let fleet = Fleet::start(&[("port", 1, 1), ("vessel", 1, 1)]);
    fleet.wait_until_connected();
    fleet.send_failures("vessel-01-001", ADDRESS, 2);
    let wait_for_evidence = || {
        wait_for_json(&fleet, "console", ENTITY_PATH, |report| {
            json!([report["sites"], report["missing_sites"]]) == json!([{"vessel-01": 2}, []])
        })
    };
    let run_command = |arguments| (fleet.build_api_command("console", arguments).output()).unwrap();
    wait_for_evidence();
    fleet.run_action("kill vessel-01");
    expect_success(run_command(
        "retire keys/vessel-01-001/certificate.pem --whole-site --operator keys/operator",
    ));
    wait_for_json(&fleet, "console", "/v1/fleet", |report| {
        report["sites"].as_array().map(Vec::len) == Some(1)
    });
    wait_for_evidence();
    fleet.run_action("kill console");
    fleet.run_action("start console");
    wait_for_evidence();
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        let output = run_command("rules backtest builtin");
        String::from_utf8_lossy(&output.stderr).contains("observations: 2,")
    }));
}

#[test]
fn the_watchlist_lists_a_weak_entity_behind_thousands_of_other_facts() {
    let fleet = Fleet::start(&[("port", 1, 1)]);
    for index in 0..80 {
        fleet.send_failures("port-01-001", &format!("198.51.100.{index}"), 60);
    }
    fleet.send_failures("port-01-001", "203.0.113.3", 5);
    wait_for_json(&fleet, "console", "/v1/watchlist?limit=100", |list| {
        [79, 80].map(|index| &list["entities"][index]["score"]) == [60.0, 5.0]
    });
}

#[test]
fn the_watchlist_lists_an_entity_behind_hundreds_that_have_alerts() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    fleet.send_failures("port-01-001", "203.0.113.3", 5);
    for index in 0..140 {
        let address = format!("198.51.100.{index}");
        fleet.send_attack(["port-01-001", "port-01-002"], &address);
    }
    wait_for_json(&fleet, "console", "/v1/incidents?limit=1", |list| {
        list["counts"]["state"]["open"] == 140
    });
    wait_for_json(&fleet, "console", "/v1/watchlist?limit=1", |list| {
        list["entities"][0]["entity"]["source.ip"] == "203.0.113.3"
    });
}

#[test]
fn an_incident_follows_the_attack_and_reopens_on_a_new_site() {
    let fleet = Fleet::start(&[("port", 2, 2), ("vessel", 1, 2)]);
    fleet.send_attack(["port-01-001", "port-01-002"], ADDRESS);
    let id = fleet
        .wait_for_alert("console", ADDRESS, RECOVERY_TIMEOUT)
        .id;
    let wait_for_count = |count| {
        let path = format!("/v1/incidents/{id}");
        wait_for_json(&fleet, "console", &path, |detail| {
            detail["incident"]["event_count"] == count
        })["incident"]
            .take()
    };
    // These share the alert's time, so they cannot raise an alert in the next window.
    let time_ms = fleet
        .get_client("console")
        .get_json::<hmesh_alerts::StoredAlert>(&format!("/v1/alerts/{id}"))
        .unwrap()
        .alert
        .event_time
        .0;
    fleet.send_failures_at("port-02-001", ADDRESS, 4, time_ms);
    wait_for_json(&fleet, "console", ENTITY_PATH, |report| {
        report["event_count"] == 14
    });
    put_annotation(&fleet, &format!("{id}/state"), json!({"state": "closed"}));
    fleet.send_failures_at("port-02-002", ADDRESS, 1, time_ms);
    assert_eq!(wait_for_count(15)["state"], "closed");

    fleet.send_failures_at("vessel-01-001", ADDRESS, 1, time_ms);
    let incident = wait_for_count(16);
    assert_eq!(
        [&incident["state"], &incident["reopen_reason"]],
        ["open", "new site vessel-01"]
    );
    assert_eq!(incident["sources"].as_array().unwrap().len(), 5);
    wait_for_json(&fleet, "console", "/v1/incidents?site=vessel-01", |list| {
        list["incidents"][0]["stable_id"] == id
    });
}

/// Adds a rule over `user.name`, and makes the private addresses of `ten_failures` site-local.
const SITE_LOCAL_RULES: &str = "  site-local: {source.ip|cidr: 192.168.0.0/16}
---
title: Many bytes for one address
name: many_bytes
correlation:
  type: value_sum
  rules: [login_failure]
  group-by: [source.ip]
  timespan: 1h
  condition: {field: source.bytes, gte: 1000}
---
title: Many failures of one user
name: user_failures
correlation: {type: event_count, rules: [login_failure], group-by: [user.name], timespan: 1h, condition: {gte: 50}}
";

#[test]
fn a_site_local_address_has_readable_events_and_a_score_and_an_incident_in_each_site() {
    const PRIVATE_ADDRESS: &str = "192.168.1.9";
    let mut rules = read_test_rules();
    rules[0].text += SITE_LOCAL_RULES;
    let fleet = Fleet::start_with_rules(&[("port", 1, 2), ("vessel", 1, 2)], &rules);
    let now = jiff::Timestamp::now();
    let send_failures = |node: &str, host: &str, user: &str, count: usize| {
        let lines = (0..count).map(|index| {
            let event = json!({"id": format!("{index}"), "category": "authentication", "outcome": "failure"});
            let source = json!({"ip": PRIVATE_ADDRESS, "bytes": 1});
            json!({"@timestamp": now.to_string(), "host.name": host, "user.name": user, "event": event, "source": source}).to_string()
        });
        fleet
            .get_client(node)
            .post_events(&Vec::from_iter(lines))
            .unwrap();
    };
    send_failures("vessel-01-001", "radar", "Ubuntu", 7);
    send_failures("port-01-001", "crane-1", "maintenance-account", 5);
    let path = format!("/v1/entity?field=source.ip&value={PRIVATE_ADDRESS}");
    let report = wait_for_json(&fleet, "console", &path, |report| {
        report["sites"] == json!({"port-01": 5, "vessel-01": 7})
    });
    assert_eq!(report["event_count"], 12);
    assert_eq!(report["hosts"], json!(["crane-1", "radar"]));
    assert_eq!(
        report["values"]["user.name"],
        json!(["maintenance-account", "ubuntu"])
    );
    let summarize_scores = |scores: &Value| {
        let local =
            (scores.as_array().into_iter().flatten()).filter(|item| item["rule"] == "ten_failures");
        Value::from_iter(local.map(|item| json!([item["entity"]["hmesh.site"], item["score"]])))
    };
    assert_eq!(
        summarize_scores(&report["scores"]),
        json!([["port-01", 5.0], ["vessel-01", 7.0]])
    );
    wait_for_json(&fleet, "console", "/v1/watchlist", |list| {
        summarize_scores(&list["entities"]) == json!([["vessel-01", 7.0], ["port-01", 5.0]])
    });
    let report = wait_for_json(
        &fleet,
        "console",
        "/v1/entity?field=user.name&value=ubuntu",
        |report| report["event_count"] == 7,
    );
    let event = &report["events"][0];
    assert_eq!(
        [&event["host"], &event["fields"]["source.ip"]],
        ["radar", PRIVATE_ADDRESS]
    );

    send_failures("port-01-002", "crane-2", "root", 5);
    wait_for_json(&fleet, "console", "/v1/alerts", |list| {
        list["alerts"][0]["entity"]["hmesh.site"] == "port-01"
    });
    send_failures("port-01-002", "crane-3", "late-user", 1);
    for search in ["late-user", "crane-3", "maintenance-account"] {
        let list = wait_for_json(
            &fleet,
            "console",
            &format!("/v1/incidents?search={search}"),
            |list| list["incidents"][0]["event_count"] == 11,
        );
        assert_eq!(list["incidents"][0]["sites"], json!(["port-01"]));
    }
}

#[test]
fn the_watchlist_shows_the_threshold_of_the_most_advanced_alternative() {
    let mut rules = read_test_rules();
    for name in ["first", "second", "third", "alone"] {
        rules[0].text += &format!(
            "---\ntitle: {name}\nname: {name}\nlogsource: {{product: any}}\ndetection: {{selection: {{step: {name}}}, condition: selection}}\n"
        );
    }
    rules[0].text += "---
title: Either way
name: either
level: high
correlation:
  type: temporal
  rules: [first, second, third, alone]
  group-by: [source.ip]
  timespan: 1h
  condition: alone or first and second and third
";
    let fleet = Fleet::start_with_rules(&[("port", 1, 1)], &rules);
    let now = jiff::Timestamp::now().to_string();
    let lines = [
        ("192.0.2.1", "first"),
        ("192.0.2.1", "second"),
        ("192.0.2.2", "alone"),
    ]
    .map(|(address, step)| {
        json!({"@timestamp": now, "source.ip": address, "step": step}).to_string()
    });
    fleet.get_client("port-01-001").post_events(&lines).unwrap();
    let list = wait_for_json(&fleet, "console", "/v1/watchlist", |list| {
        list["entities"][1].is_object()
    });
    let summarize = |index: usize| {
        ["peak_score", "threshold"].map(|name| list["entities"][index][name].clone())
    };
    assert_eq!([summarize(0), summarize(1)], [[1.0, 1.0], [2.0, 3.0]]);
}
