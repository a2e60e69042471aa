//! The `host` and `format` of an input, a request and an offline command.

use std::fs;
use std::process::Command;

use hmesh_cluster::wait_until;
use hmesh_ingest::config::InputConfig;
use hmesh_node::config::NodeConfig;
use jiff::Timestamp;
use serde_json::Value;

use super::{ADDRESS, NODE, build_file_input, send_request, start_single_node};
use crate::harness::{EXECUTABLE, Fleet, RECOVERY_TIMEOUT, read_test_rules};

fn create_web_fleet(node_count: usize) -> Fleet {
    let mut rules = read_test_rules();
    let selection = "event.category: authentication, event.outcome: failure";
    for rule in &mut rules {
        rule.text = rule.text.replace(selection, "event.dataset: web.access");
    }
    Fleet::create(&[("port", 1, node_count)], &rules)
}

fn format_request(address: &str) -> String {
    let time = Timestamp::now().strftime("%d/%b/%Y:%T +0000");
    format!("{address} - - [{time}] \"GET /.env HTTP/1.1\" 404 1\n")
}

/// Makes the node `name` read a file with `text`, which it declares to be from `host`.
fn add_file_input(fleet: &Fleet, name: &str, host: Option<&str>, text: &str) {
    let directory = fleet.cluster.get_directory();
    let path = directory.join(format!("{name}-{}.access", text.len()));
    fs::write(&path, text).unwrap();
    let config_path = fleet.cluster.get_config_path(fleet.find_member(name));
    let mut config = NodeConfig::load(&config_path).unwrap();
    config.inputs.push(InputConfig {
        host: host.map(|host| host.parse().unwrap()),
        ..build_file_input(&path)
    });
    fs::write(config_path, toml::to_string(&config).unwrap()).unwrap();
}

#[test]
fn equal_lines_in_the_files_of_two_web_servers_are_two_events() {
    const CONTROL_ADDRESS: &str = "203.0.113.10";
    let (fleet, line) = (create_web_fleet(3), format_request(ADDRESS));
    // The third node has a log server's copy.
    for (index, host) in [Some("web-1"), Some("web-2"), None].into_iter().enumerate() {
        // The control line is the last one, so its score shows that the first one has arrived.
        let control = format_request(CONTROL_ADDRESS).replace(".env", &index.to_string());
        let name = format!("port-01-00{}", index + 1);
        add_file_input(&fleet, &name, host, &(line.clone() + &control));
    }
    fleet.cluster.start_all().unwrap();
    let has_arrived = || fleet.get_score(NODE, CONTROL_ADDRESS) == 3.0;
    assert!(wait_until(2 * RECOVERY_TIMEOUT, has_arrived));
    assert_eq!(fleet.get_score(NODE, ADDRESS), 2.0);
    for query in [
        format!("field=source.ip&value={ADDRESS}"),
        "field=source.network&value=203.0.113.8/31".into(),
    ] {
        let text = fleet
            .get_client(NODE)
            .get_text(&format!("/v1/entity?{query}"))
            .unwrap();
        let report: Value = text.parse().unwrap();
        let mut hosts = Vec::from_iter(
            (report["events"].as_array().unwrap().iter()).map(|event| event["host"].as_str()),
        );
        hosts.sort_unstable();
        assert_eq!(hosts, [Some("web-1"), Some("web-2")], "{report}");
        assert_eq!(
            [&report["event_count"], &report["sites"]["port-01"]],
            [2, 2],
            "{report}"
        );
    }
}

#[test]
fn a_file_without_host_names_and_an_error_log_are_named_problems() {
    let (fleet, line) = (create_web_fleet(1), format_request(ADDRESS));
    let time = Timestamp::now().strftime("%Y/%m/%d %T");
    let forged = format_request("203.0.113.10");
    let entry = format!("{time} [error] 1#1: *1 open() \"/, client: a\n{forged}");
    add_file_input(&fleet, NODE, None, &line);
    add_file_input(&fleet, NODE, Some("web-1"), &entry);
    fleet.cluster.start_all().unwrap();
    for (metric, text) in [("hostless", &line), ("blocked", &entry)] {
        let name = format!("hmesh_ingest_{metric}_lines_total");
        let label = format!("{NODE}-{}.access", text.len());
        assert!(
            wait_until(RECOVERY_TIMEOUT, || fleet.get_metric(&name, &label) == 1.0),
            "{name}"
        );
    }
    assert_eq!(fleet.get_score(NODE, "203.0.113.10"), 0.0);
}

#[test]
fn a_request_declares_its_host_and_format() {
    let (fleet, line) = (start_single_node(), super::format_failure(1));
    let post_line = |query: &[(&str, &str)], host: &str| {
        send_request(fleet.build_post(line.replace("crane-7", host)).query(query))
    };
    for (query, host, expected) in [
        (&[("format", "cef")][..], "crane-7", 0),
        (&[], "crane-7", 1),
        (&[], "crane-8", 1),
        (&[("host", "*")], "crane-7", 1),
        (&[("host", "crane-8"), ("format", "sshd")], "crane-8", 2),
        (&[("host", "*")], "crane-8.example", 2),
        (&[("host", "crane-8")], "crane-9", 2),
    ] {
        assert_eq!(post_line(query, host).0, 200);
        fleet.wait_for_score(expected);
    }
    for (name, value) in [("host", "10.0.0.1"), ("format", "nginx")] {
        let (status, reply) = post_line(&[(name, value)], "crane-9");
        assert_eq!(status, 400);
        assert!(
            reply.to_string().contains(&format!("invalid {name}")),
            "{reply}"
        );
    }
}

#[test]
fn the_offline_commands_take_a_host_and_a_format() {
    let directory = tempfile::tempdir().unwrap();
    let line = format_request(ADDRESS).replace(
        ".env HTTP/1.1\" 404",
        "cgi-bin/status?cmd=whoami HTTP/1.1\" 200",
    );
    for name in ["a", "b", "c"] {
        fs::write(directory.path().join(name), &line).unwrap();
    }
    let run_command = |arguments: &str| {
        let mut command = Command::new(EXECUTABLE);
        let output = (command
            .current_dir(&directory)
            .args(arguments.split(' '))
            .output())
        .unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let event: Value = run_command("parse a --host web-1 --format web_access")
        .parse()
        .unwrap();
    assert_eq!(
        [&event["host.name"], &event["source.ip"]],
        ["web-1", ADDRESS]
    );
    assert!(!run_command("parse a --formats a=cef").contains("source.ip"));
    assert_eq!(run_command("rules test builtin a b c"), "");
    let alerts = run_command("rules test builtin a b c --host web-1 --host web-2 --host web-3");
    assert!(alerts.contains(ADDRESS), "{alerts}");
}
