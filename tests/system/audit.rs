//! The audit trail, and users from a trusted proxy.

use std::collections::BTreeMap;

use reqwest::blocking::Client;
use serde_json::Value;

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules};
use crate::outputs::{Webhook, append_config};

#[test]
fn failures_lookups_and_a_command_from_a_cut_off_vessel_reach_an_output() {
    let fleet = Fleet::create(&[("port", 1, 1), ("vessel", 1, 1)], &read_test_rules());
    let webhook = Webhook::start();
    let output = format!(
        "[[output]]\nname = 'siem'\nurl = '{}'\ninclude = ['audit']",
        webhook.url
    );
    append_config(&fleet, "console", &output);
    fleet.cluster.start_all().unwrap();
    fleet.send_attack(["port-01-001", "vessel-01-001"], "203.0.113.1");
    let id = (fleet.wait_for_alert("console", "203.0.113.1", RECOVERY_TIMEOUT)).id;
    fleet.run_action("partition vessel-01");
    let block = "block source.ip 203.0.113.1 --for 1h --operator keys/operator";
    expect_success(
        fleet
            .build_api_command("vessel-01-001", block)
            .output()
            .unwrap(),
    );
    fleet.run_action("heal");

    let console = fleet.get_client("console");
    let lookup = "/v1/entity?field=source.ip&value=203.0.113.1";
    for path in [
        lookup,
        &format!("/v1/alerts/{id}/lines"),
        &format!("/v1/alerts/{id}/proof"),
    ] {
        console
            .build_request(reqwest::Method::GET, path)
            .send()
            .unwrap();
    }
    let client = Client::builder().no_proxy().build().unwrap();
    let request = client.post(format!(
        "{}/v1/control?token=a-misplaced-secret",
        console.url
    ));
    assert_eq!(
        request
            .bearer_auth("a-wrong-secret")
            .send()
            .unwrap()
            .status(),
        401
    );

    let records = BTreeMap::from_iter((0..5).map(|_| {
        let record = webhook.bodies.recv_timeout(RECOVERY_TIMEOUT).unwrap();
        assert!(
            record["type"] == "audit" && !record.to_string().contains("secret"),
            "{record}"
        );
        (record["action"].as_str().unwrap().to_owned(), record)
    }));
    assert_eq!(
        Vec::from_iter(records.keys()),
        [
            "authentication_failed",
            "command",
            "export",
            "line_fetch",
            "lookup"
        ]
    );
    assert_eq!(records["authentication_failed"]["address"], "127.0.0.1");
    assert_eq!(records["command"]["signer"], "operator");
    assert_eq!(records["command"]["subject"], "1 of source.ip: 203.0.113.1");
    assert_eq!(records["lookup"]["user"], "admin");
    assert_eq!(records["lookup"]["target"], lookup);
    assert_eq!(records["export"]["status"], 200);
    let path = fleet
        .cluster
        .get_log_path(fleet.find_member("vessel-01-001"));
    let log = std::fs::read_to_string(path).unwrap();
    assert!(
        log.contains(r#""action":"change""#) && log.contains(r#""action":"command""#),
        "{log}"
    );
}

#[test]
fn only_a_listed_proxy_names_a_user_and_only_for_the_pages_own_requests() {
    let fleet = Fleet::create(&[("port", 1, 1)], &read_test_rules());
    let sections = "[http.proxy]\naddresses = ['127.0.0.2']\nuser_header = 'X-Forwarded-User'\nrole = 'read'\n\
        [[http.user]]\nname = 'kim'";
    append_config(&fleet, "console", sections);
    fleet.cluster.start_all().unwrap();
    let url = fleet.get_client("console").url.clone();
    let [other, proxy] = [1, 2].map(|host| {
        let address = std::net::IpAddr::from([127, 0, 0, host]);
        Client::builder()
            .no_proxy()
            .local_address(address)
            .build()
            .unwrap()
    });
    let get_user = |client: &Client, names: &[&str]| {
        let request = (names.iter())
            .fold(client.get(format!("{url}/v1/users")), |request, name| {
                request.header("X-Forwarded-User", *name)
            });
        request.send().unwrap().json::<Value>().unwrap()["current_user"].clone()
    };
    assert_eq!(get_user(&proxy, &["kim"]), "kim");
    assert_eq!(get_user(&proxy, &["lee"]), "lee");
    for (client, names) in [
        (&other, &["kim"][..]),
        (&proxy, &[]),
        (&proxy, &[""]),
        (&proxy, &["admin"]),
        (&proxy, &["lee", "kim"]),
    ] {
        assert_eq!(get_user(client, names), Value::Null, "{names:?}");
    }
    // The incident does not exist, so an authorized request gets 404.
    for (name, site, expected_status) in [
        ("kim", "same-origin", 404),
        ("kim", "cross-site", 401),
        ("kim", "same-site", 401),
        ("lee", "same-origin", 403),
    ] {
        let request = (proxy.post(format!("{url}/v1/incidents/{:032}/notes", 0)))
            .header("X-Forwarded-User", name)
            .header("Sec-Fetch-Site", site);
        let response = request.json(&serde_json::json!({"text": "a"})).send();
        assert_eq!(response.unwrap().status(), expected_status, "{name} {site}");
    }
}
