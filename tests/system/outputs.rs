//! Outputs on nodes, and the kinds of messages. `tests/operations/responding` has e-mail and two consoles.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use serde_json::{Value, json};

use crate::entities::put_annotation;
use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT, read_test_rules};

/// Longer than a lease, after which a second sender would repeat a message.
pub const REPEAT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Webhook {
    pub url: String,
    pub bodies: Receiver<Value>,
    _runtime: tokio::runtime::Runtime,
}

impl Webhook {
    pub fn start() -> Self {
        let (runtime, (sender, bodies)) =
            (tokio::runtime::Runtime::new().unwrap(), mpsc::channel());
        let listener = runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let handle_post = async move |axum::Json(body): axum::Json<Value>| _ = sender.send(body);
        runtime.spawn(async { axum::serve(listener, axum::routing::post(handle_post)).await });
        Self {
            url,
            bodies,
            _runtime: runtime,
        }
    }

    #[track_caller]
    fn receive_only_body(&self, timeout: Duration) -> Value {
        let body = self.bodies.recv_timeout(timeout).unwrap();
        assert_eq!(
            self.bodies.recv_timeout(REPEAT_TIMEOUT).ok(),
            None,
            "after {body}"
        );
        body
    }
}

pub fn append_config(fleet: &Fleet, name: &str, text: &str) {
    let path = fleet.cluster.get_config_path(fleet.find_member(name));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + "\n" + text).unwrap();
}

pub fn start_fleet(fleet: &Fleet) {
    fleet.cluster.start_all().unwrap();
    std::thread::sleep(Duration::from_millis(
        hmesh_bench::load::RECONNECT_MS as u64,
    ));
}

#[test]
fn one_node_of_a_cut_off_vessel_sends_each_alert_through_kills_and_a_wipe() {
    let (fleet, webhook) = (
        Fleet::create(&[("port", 1, 1), ("vessel", 1, 8)], &read_test_rules()),
        Webhook::start(),
    );
    let senders = ["vessel-01-001", "vessel-01-007", "vessel-01-008"];
    for node in senders {
        let template = format!(
            "{{ node = '{node}', address = \"{{{{ entity['source.ip'] }}}}\", link = '{{{{ url }}}}' }}"
        );
        append_config(
            &fleet,
            node,
            &format!(
                "[[output]]\nname = 'crew'\nurl = '{}'\ntemplate = {template}",
                webhook.url
            ),
        );
    }
    start_fleet(&fleet);
    fleet.run_action("partition vessel-01");
    let mut killed = Vec::new();
    for number in 1..=3 {
        let address = format!("203.0.113.{number}");
        fleet.send_attack(["vessel-01-003", "vessel-01-004"], &address);
        let body = webhook.receive_only_body(DETECTION_TIMEOUT);
        assert_eq!(body["address"], address);
        let node = body["node"].as_str().unwrap().to_owned();
        let id = fleet.wait_for_alert(&node, &address, DETECTION_TIMEOUT).id;
        assert_eq!(
            body["link"],
            format!("{}/#incidents/{id}", fleet.get_client(&node).url)
        );
        if number < 3 {
            fleet.run_action(&format!("kill {node}"));
            killed.push(node);
        }
    }
    fleet.run_action(&format!("wipe {}", killed[0]));
    fleet.run_action(&format!("start {}", killed.join(" ")));
    for node in &killed {
        fleet.wait_for_alert(node, "203.0.113.3", RECOVERY_TIMEOUT);
    }
    assert_eq!(webhook.bodies.recv_timeout(REPEAT_TIMEOUT).ok(), None);
}

#[test]
fn sighup_gives_a_leaf_of_a_cut_off_vessel_its_first_output_and_keeps_it_if_the_next_is_invalid() {
    let fleet = Fleet::start(&[("port", 1, 1), ("vessel", 1, 8)]);
    let (nodes, webhook) = (fleet.list_nodes(), Webhook::start());
    let is_leaf = |node: &&String| {
        let metrics = fleet.get_client(node).get_text("/metrics").unwrap();
        hmesh_cluster::sum_metric(&metrics, "hmesh_leaf", "") == 1.0
    };
    let mut leaf = None;
    hmesh_cluster::wait_until(RECOVERY_TIMEOUT, || {
        leaf = nodes.iter().rfind(is_leaf);
        leaf.is_some()
    });
    let (leaf, attacked) = (leaf.unwrap(), ["vessel-01-003", "vessel-01-004"]);
    fleet.run_action("partition vessel-01");
    fleet.send_attack(attacked, "203.0.113.0");
    fleet.wait_for_alert(leaf, "203.0.113.0", RECOVERY_TIMEOUT);
    let output = format!("[[output]]\nname = 'crew'\nurl = '{}'", webhook.url);
    let invalid = "[[output]]\nname = 'siem'\nurl = 'https://siem.example'\nca_file = 'absent.pem'";
    // The first reload delivers the earlier alert, and the others repeat none.
    for (number, section) in [&*output, "", invalid].into_iter().enumerate() {
        append_config(&fleet, leaf, section);
        fleet.send_sighup(leaf);
        let address = format!("203.0.113.{number}");
        if number > 0 {
            fleet.send_attack(attacked, &address);
        }
        let body = webhook.bodies.recv_timeout(RECOVERY_TIMEOUT).unwrap();
        assert_eq!(body["entity"]["source.ip"], address, "{body}");
    }
    assert_eq!(webhook.bodies.recv_timeout(REPEAT_TIMEOUT).ok(), None);
    let log = std::fs::read_to_string(fleet.cluster.get_log_path(fleet.find_member(leaf)));
    assert!(log.unwrap().contains("absent.pem"));
}

#[test]
fn an_output_includes_findings_updates_and_the_start_and_end_of_problems() {
    let (fleet, webhook) = (
        Fleet::create(&[("port", 1, 3), ("vessel", 1, 1)], &read_test_rules()),
        Webhook::start(),
    );
    let kinds = "['findings', 'incident_updates', 'fleet_problems']";
    append_config(
        &fleet,
        "console",
        &format!(
            "[[output]]\nname = 'siem'\nurl = '{}'\ninclude = {kinds}",
            webhook.url
        ),
    );
    start_fleet(&fleet);
    let receive_body = || webhook.bodies.recv_timeout(3 * RECOVERY_TIMEOUT).unwrap();
    fleet.send_failures("port-01-001", "203.0.113.1", 10);
    let finding = receive_body();
    assert_eq!(finding["finding"], true);
    assert!(finding["url"].as_str().unwrap().contains("/#findings?id="));

    fleet.send_attack(["port-01-001", "port-01-002"], "203.0.113.2");
    let id = fleet
        .wait_for_alert("console", "203.0.113.2", DETECTION_TIMEOUT)
        .id;
    put_annotation(&fleet, &format!("{id}/state"), json!({"state": "closed"}));
    let update = receive_body();
    assert_eq!(
        [
            &update["type"],
            &update["state"],
            &update["entity"]["source.ip"]
        ],
        ["incident_update", "closed", "203.0.113.2"]
    );

    let receive_problems = || {
        let mut problems = [receive_body(), receive_body()]
            .map(|body| format!("{} {} {}", body["kind"], body["site"], body["state"]));
        problems.sort();
        problems.map(|text| text.replace('"', ""))
    };
    fleet.run_action("kill port-01-003 vessel-01");
    assert_eq!(
        receive_problems(),
        ["node_down port-01 started", "site_silent vessel-01 started"]
    );
    fleet.run_action("kill console");
    fleet.run_action("start console port-01-003 vessel-01");
    assert_eq!(
        receive_problems(),
        ["node_down port-01 ended", "site_silent vessel-01 ended"]
    );
}
