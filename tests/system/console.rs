//! The console's outputs, and the commands that read from a running server.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;

use axum::http::HeaderMap;
use hmesh_cluster::{sum_metric, wait_until};
use hmesh_identity::{Authority, NEVER_EXPIRES_MS, Role, Uplink};
use serde_json::{Value, json};

use crate::entities::{put_annotation, wait_for_json};
use crate::harness::{
    ChildGuard, EXECUTABLE, Fleet, RECOVERY_TIMEOUT, RULES_DIRECTORY, expect_failure,
    expect_success, read_test_rules,
};

const NODES: [&str; 2] = ["port-01-001", "port-01-002"];

/// Returns the id of the alert once the console lists it.
fn raise_alert(fleet: &Fleet, address: &str) -> String {
    fleet.send_attack(NODES, address);
    fleet
        .wait_for_alert("console", address, RECOVERY_TIMEOUT)
        .id
}

fn add_webhook(fleet: &Fleet, address: std::net::SocketAddr) {
    let path = fleet.cluster.get_config_path(fleet.find_member("console"));
    let output = format!("\n[[output]]\nname = 'siem'\nurl = 'http://{address}/'");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &output).unwrap();
}

#[test]
fn a_webhook_receiver_that_is_down_while_the_console_restarts_gets_every_alert() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    // A bound socket that does not listen reserves the port and refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    add_webhook(&fleet, socket.local_addr().unwrap());
    let mut missing_ids = BTreeSet::new();
    for number in 1..=3 {
        fleet.run_action("kill console");
        fleet.run_action("start console");
        missing_ids.insert(raise_alert(&fleet, &format!("203.0.113.{number}")));
        assert!(wait_until(RECOVERY_TIMEOUT, || {
            let metrics = fleet.get_client("console").get_text("/metrics").unwrap();
            sum_metric(&metrics, "hmesh_output_failures_total", "") > 0.0
        }));
    }
    fleet.run_action("kill console");
    fleet.run_action("start console");

    let (sender, received_ids) = mpsc::channel();
    let handle_post = async move |headers: HeaderMap, _body: String| {
        let _ = sender.send(headers["idempotency-key"].to_str().unwrap().to_owned());
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(
        async move { axum::serve(socket.listen(8)?, axum::routing::post(handle_post)).await },
    );
    while !missing_ids.is_empty() {
        assert!(missing_ids.remove(&received_ids.recv_timeout(RECOVERY_TIMEOUT).unwrap()));
    }
}

#[test]
fn a_webhook_gets_what_the_console_shows_of_an_attack_on_24_nodes() {
    let mut rules = read_test_rules();
    rules[0].text = rules[0].text.replace("gte: 10", "gte: 600");
    let fleet = Fleet::create(&[("port", 2, 12)], &rules);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    add_webhook(&fleet, listener.local_addr().unwrap());
    let (sender, bodies) = mpsc::channel();
    let handle_post = async move |body: String| _ = sender.send(body.parse::<Value>().unwrap());
    runtime.spawn(axum::serve(listener, axum::routing::post(handle_post)).into_future());
    fleet.cluster.start_all().unwrap();
    for node in fleet.list_nodes() {
        fleet.send_failures(&node, "203.0.113.1", 25);
    }
    let mut bodies = std::iter::repeat_with(|| bodies.recv_timeout(RECOVERY_TIMEOUT).unwrap());
    let mut body = bodies.find(|body| body["verified"] == true).unwrap();
    let link = body.as_object_mut().unwrap().remove("url").unwrap();
    assert_eq!(
        link,
        format!(
            "{}/#incidents/{}",
            fleet.get_client("console").url,
            body["id"].as_str().unwrap()
        )
    );
    assert_eq!(body["sources"], json!(fleet.list_nodes()));
    let listed: Value = fleet.get_client("console").get_json("/v1/alerts").unwrap();
    assert_eq!(listed["alerts"], json!([body]));
}

#[test]
fn a_webhook_gets_no_repeat_after_the_console_loses_its_disk_and_learns_of_a_reopening() {
    let fleet = Fleet::create(&[("port", 2, 2)], &read_test_rules());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    add_webhook(&fleet, listener.local_addr().unwrap());
    let (sender, bodies) = mpsc::channel();
    let handle_post = async move |body: String| _ = sender.send(body.parse::<Value>().unwrap());
    runtime.spawn(axum::serve(listener, axum::routing::post(handle_post)).into_future());
    fleet.cluster.start_all().unwrap();
    fleet.wait_until_connected();
    // An event of this time completes no episode in a later window.
    let start_ms = jiff::Timestamp::now().as_millisecond();
    let id = raise_alert(&fleet, "203.0.113.1");
    assert_eq!(bodies.recv_timeout(RECOVERY_TIMEOUT).unwrap()["id"], id);
    put_annotation(&fleet, &format!("{id}/state"), json!({"state": "closed"}));
    // The documented time that replication needs.
    std::thread::sleep(std::time::Duration::from_secs(5));
    for action in ["kill console", "wipe console", "start console"] {
        fleet.run_action(action);
    }
    fleet.send_failures_at("port-02-001", "203.0.113.1", 1, start_ms);
    let body = bodies.recv_timeout(RECOVERY_TIMEOUT).unwrap();
    assert_eq!(body["reopened"]["reason"], "new site port-02", "{body}");
}

#[test]
fn alerts_and_status_read_from_a_console_and_follow_survives_its_wipe() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    let first_id = raise_alert(&fleet, "203.0.113.1");
    let run_command = |arguments| {
        fleet
            .build_api_command("console", arguments)
            .output()
            .unwrap()
    };
    let alert: Value = expect_success(run_command("alerts --json"))
        .parse()
        .unwrap();
    assert_eq!(alert["id"], first_id);
    assert_eq!(expect_success(run_command("alerts --after 1")), "");
    expect_failure(run_command("alerts --follow --token wrong"), "401");
    expect_failure(
        run_command("status --url console:7480"),
        "not an http:// or https:// URL",
    );
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        expect_success(run_command("status")).contains("port-01  terrestrial  connected  2/2")
    }));

    let follower = fleet
        .build_api_command("console", "alerts --follow")
        .stdout(Stdio::piped())
        .spawn();
    let mut follower = ChildGuard(follower.unwrap());
    let mut output = BufReader::new(follower.0.stdout.take().unwrap()).lines();
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || output.try_for_each(|line| sender.send(line.unwrap())));
    let read_line = || lines.recv_timeout(RECOVERY_TIMEOUT).unwrap();
    assert!(read_line().contains(r#"ten_failures  source.ip="203.0.113.1""#));
    for action in ["kill console", "wipe console", "start console"] {
        fleet.run_action(action);
    }
    let second_id = raise_alert(&fleet, "203.0.113.2");
    let renumbered = read_line() + &read_line();
    assert!(
        renumbered.contains(&first_id) && renumbered.contains(&second_id),
        "{renumbered}"
    );
}

#[test]
fn verify_accepts_only_an_intact_proof_under_a_known_rule() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    let id = raise_alert(&fleet, "203.0.113.1");
    let request = fleet
        .get_client("console")
        .build_request(Default::default(), &format!("/v1/alerts/{id}/proof"));
    let proof = request.send().unwrap().bytes().unwrap().to_vec();
    let directory = fleet.cluster.get_directory();
    let run_verify = |proof: &[u8], options: &[&str]| {
        std::fs::write(directory.join("alert.proof"), proof).unwrap();
        let arguments = [
            "verify",
            "alert.proof",
            "--credentials-directory",
            "keys/console",
        ];
        Command::new(EXECUTABLE)
            .current_dir(directory)
            .args(arguments)
            .args(options)
            .output()
            .unwrap()
    };
    let with_rules = ["--rules", RULES_DIRECTORY];
    assert!(expect_success(run_verify(&proof, &with_rules)).contains(&id));
    expect_failure(run_verify(&proof, &[]), "is not verified");
    expect_failure(
        run_verify(&proof[..proof.len() - 1], &with_rules),
        "not a valid proof",
    );
    for index in (0..proof.len()).step_by(97) {
        let mut altered = proof.clone();
        altered[index] ^= 1;
        expect_failure(run_verify(&altered, &with_rules), "not a valid proof");
    }

    let output = expect_success(run_verify(&proof, &with_rules));
    assert!(output.contains("revocations were not checked"), "{output}");
    let revoke_and_export = |options: &[&str]| {
        let arguments = format!(
            "revoke keys/{}/certificate.pem --operator keys/operator",
            NODES[0]
        );
        let mut command = fleet.build_api_command("console", &arguments);
        expect_success(command.args(options).output().unwrap());
        let client = fleet.get_client("console");
        let request = client.build_request(Default::default(), "/v1/control/revocations");
        request.send().unwrap().bytes().unwrap().to_vec()
    };
    let verify_with = |revocations: &[u8]| {
        std::fs::write(directory.join("revocations"), revocations).unwrap();
        run_verify(
            &proof,
            &["--rules", RULES_DIRECTORY, "--revocations", "revocations"],
        )
    };
    let output = expect_success(verify_with(&revoke_and_export(&[])));
    assert!(output.contains("has been revoked since"), "{output}");
    let mut revocations = revoke_and_export(&["--void-history"]);
    expect_failure(verify_with(&revocations), "comes from a revoked key");
    *revocations.last_mut().unwrap() ^= 1;
    expect_failure(verify_with(&revocations), "holds no valid revocations");
}

#[test]
fn annotations_reach_another_console_and_survive_the_loss_of_a_disk() {
    let fleet = Fleet::create(&[("port", 1, 2)], &read_test_rules());
    let authority = Authority::from_seed([0; 32], "annotations");
    let enrol_member = |member: &str, name, site, role, seed| {
        let credentials = authority.issue_credentials(
            name,
            site,
            role,
            Uplink::Terrestrial,
            [seed; 32],
            NEVER_EXPIRES_MS,
        );
        let directory = fleet.cluster.get_directory().join("keys").join(member);
        hmesh_credentials::write_credentials(&directory, &credentials).unwrap();
        fleet.run_action(&format!("start {member}"));
    };
    // The cluster has one console process, which plays two consoles in turn.
    let replace_console = |name, seed| {
        fleet.run_action("kill console");
        fleet.run_action("wipe console");
        enrol_member("console", name, "console", Role::Console, seed);
    };
    enrol_member(NODES[0], NODES[0], "port-01", Role::Node, 1);
    enrol_member(NODES[1], NODES[1], "port-01", Role::Node, 2);
    enrol_member("console", "console", "console", Role::Console, 3);
    fleet.wait_until_connected();
    let id = raise_alert(&fleet, "203.0.113.1");
    let wait_for_history = |length| {
        let has_length =
            |detail: &Value| detail["history"].as_array().map(Vec::len) == Some(length);
        wait_for_json(
            &fleet,
            "console",
            &format!("/v1/incidents/{id}"),
            has_length,
        )["incident"]
            .take()
    };
    let annotate = |path, body| {
        put_annotation(&fleet, &format!("{id}/{path}"), body);
        // The documented time that replication needs.
        std::thread::sleep(std::time::Duration::from_secs(5));
    };
    annotate("state", json!({"state": "closed", "reason": "drill"}));

    replace_console("second-console", 4);
    assert_eq!(wait_for_history(1)["close_reason"], "drill");
    annotate("assignee", json!({"assignee": "lee"}));

    fleet.run_action("kill port-01");
    replace_console("console", 3);
    fleet.run_action("start port-01");
    let incident = wait_for_history(2);
    assert_eq!(
        [&incident["state"], &incident["assignee"]],
        ["closed", "lee"]
    );
}

#[test]
fn a_console_with_a_damaged_alert_store_is_refilled() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    let id = raise_alert(&fleet, "203.0.113.1");
    fleet.run_action("kill console");
    let directory = fleet
        .cluster
        .get_data_directory(fleet.find_member("console"));
    for path in ["alerts.sqlite", "alerts.sqlite-wal"].map(|name| directory.join(name)) {
        let mut content = std::fs::read(&path).unwrap();
        (content.iter_mut().skip(200).step_by(64)).for_each(|byte| *byte ^= 1);
        std::fs::write(path, content).unwrap();
    }
    fleet.run_action("start console");
    raise_alert(&fleet, "203.0.113.2");
    assert_eq!(
        fleet
            .wait_for_alert("console", "203.0.113.1", RECOVERY_TIMEOUT)
            .id,
        id
    );
}
