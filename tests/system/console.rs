//! The console's outputs, and the commands that read from a running server.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;

use axum::http::HeaderMap;
use hmesh_cluster::{sum_metric, wait_until};
use serde_json::Value;

use crate::harness::{
    ChildGuard, EXECUTABLE, Fleet, RECOVERY_TIMEOUT, RULES_DIRECTORY, expect_failure,
    expect_success,
};

const NODES: [&str; 2] = ["port-01-001", "port-01-002"];

/// Returns the id of the alert once the console lists it.
fn raise_alert(fleet: &Fleet, address: &str) -> String {
    fleet.send_attack(NODES, address);
    fleet
        .wait_for_alert("console", address, RECOVERY_TIMEOUT)
        .id
}

#[test]
fn a_webhook_receiver_that_is_down_while_the_console_restarts_gets_every_alert() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    // A bound socket that does not listen reserves the port and refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let config_path = fleet.cluster.get_config_path(fleet.find_member("console"));
    let output = format!(
        "\n[[output]]\nname = 'siem'\nurl = 'http://{}/'",
        socket.local_addr().unwrap()
    );
    std::fs::write(
        &config_path,
        std::fs::read_to_string(&config_path).unwrap() + &output,
    )
    .unwrap();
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
}
