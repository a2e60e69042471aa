//! The third-party programs that the documentation names.

use std::fs::{self, File};
use std::process::Command;

use hmesh_cluster::wait_until;
use hmesh_ingest::config::InputKind;

use super::{
    ChildGuard, NODE, build_listener, format_failure, format_failure_at, send_request,
    start_single_node,
};
use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_success};

/// Returns the code block of docs/inputs.md that contains `marker`.
pub fn find_example(marker: &str) -> &'static str {
    let mut blocks = include_str!("../../../docs/inputs.md")
        .split("```")
        .skip(1)
        .step_by(2);
    blocks
        .find(|block| block.contains(marker))
        .unwrap()
        .split_once('\n')
        .unwrap()
        .1
}

#[test]
#[ignore = "needs rsyslog and rsyslog-relp"]
fn rsyslog_sends_again_after_a_kill_and_the_scores_are_exact() {
    const ADDRESS_COUNT: usize = 100;
    const FAILURES_PER_ADDRESS: usize = 40;
    let fleet = Fleet::start(&[("port", 1, 3)]);
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let relp_address = fleet.get_input_address(InputKind::Relp);
    let format_address = |index| format!("198.51.100.{}", index % ADDRESS_COUNT);
    let format_line = |index| {
        let address = format_address(index);
        format!("Failed password for ops from {address} port {index} ssh2\n")
    };
    let directory = fleet.cluster.get_directory().join("rsyslog");
    fs::create_dir(&directory).unwrap();
    fs::write(
        directory.join("auth.log"),
        String::from_iter((0..ADDRESS_COUNT * FAILURES_PER_ADDRESS).map(format_line)),
    )
    .unwrap();
    // The slowdown stretches the stream over several seconds.
    let settings = format!(
        r#"port="{}" queue.dequeueBatchSize="10" queue.dequeueSlowdown="10000""#,
        relp_address.port()
    );
    let config = format!(
        r#"global(workDirectory="{0}")
        module(load="imfile")
        input(type="imfile" file="{0}/auth.log" tag="sshd[812]:")
        {1}"#,
        directory.display(),
        find_example("omrelp").replace(r#"port="2514""#, &settings),
    );
    fs::write(directory.join("rsyslog.conf"), config).unwrap();
    let mut command = Command::new("rsyslogd");
    let _rsyslog = ChildGuard(
        command
            .args(["-n", "-iNONE", "-f"])
            .arg(directory.join("rsyslog.conf"))
            .spawn()
            .unwrap(),
    );

    let get_accepted_count = || fleet.get_metric("hmesh_ingest_accepted_events_total", "relp");
    assert!(wait_until(RECOVERY_TIMEOUT, || get_accepted_count() >= 500.0));
    // The pause leaves a window of messages that were sent but never read.
    fleet.run_action(&format!("pause {NODE}"));
    std::thread::sleep(std::time::Duration::from_millis(500));
    fleet.restart_node(|config| config.inputs[0].listen = Some(relp_address));

    let list_scores = || {
        Vec::from_iter(
            (0..ADDRESS_COUNT).map(|index| fleet.get_score("port-01-003", &format_address(index))),
        )
    };
    let expected = [FAILURES_PER_ADDRESS as f64; ADDRESS_COUNT];
    wait_until(2 * RECOVERY_TIMEOUT, || list_scores() == expected);
    assert_eq!(list_scores(), expected);
    assert!(
        get_accepted_count() > 0.0,
        "the stream ended before the kill"
    );
}

#[test]
#[ignore = "needs rsyslog and rsyslog-relp"]
fn rsyslog_keeps_logging_while_the_node_answers_no_message() {
    const LINE_COUNT: usize = 5000;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("input.log"), "marker\n".repeat(LINE_COUNT)).unwrap();
    let port = listener.local_addr().unwrap().port().to_string();
    // The minimum makes the first batch a full one, as a burst does.
    let settings = r#"queue.minDequeueBatchSize="128" queue.dequeueBatchSize="128" template="#;
    let config = format!(
        r#"global(workDirectory="{0}")
        module(load="imfile")
        input(type="imfile" file="{0}/input.log" tag="a:")
        action(type="omfile" file="{0}/output.log")
        {1}"#,
        path.display(),
        (find_example("omrelp").replace("2514", &port)).replace("template=", settings),
    );
    fs::write(path.join("rsyslog.conf"), config).unwrap();
    let mut command = Command::new("rsyslogd");
    command
        .args(["-n", "-iNONE", "-f"])
        .arg(path.join("rsyslog.conf"));
    let _rsyslog = ChildGuard(command.spawn().unwrap());
    let read_output = || fs::read_to_string(path.join("output.log")).unwrap_or_default();
    assert!(wait_until(RECOVERY_TIMEOUT, || read_output()
        .matches("marker")
        .count()
        == LINE_COUNT));
}

#[test]
#[ignore = "needs logger and curl"]
fn the_documented_logger_and_curl_commands_deliver_events() {
    let fleet = start_single_node();
    fleet.restart_node(|config| {
        config.inputs = [InputKind::SyslogTcp, InputKind::SyslogUdp]
            .map(build_listener)
            .into()
    });
    let [tcp_port, udp_port] = [InputKind::SyslogTcp, InputKind::SyslogUdp]
        .map(|kind| fleet.get_input_address(kind).port());
    let script = [find_example("logger "), find_example("curl ")]
        .concat()
        .replace("--tcp --port 5514", &format!("--tcp --port {tcp_port}"))
        .replace("--udp --port 5514", &format!("--udp --port {udp_port}"))
        .replace("127.0.0.1:7480", &fleet.get_http_address().to_string());
    assert!(
        !script.contains(" 5514 ") && !script.contains(":7480/"),
        "a default port remains in {script}"
    );
    let mut command = Command::new("sh");
    command
        .args(["-ec", &script])
        .env("HMESH_TOKEN", fleet.cluster.get_token())
        .env("no_proxy", "*");
    assert_eq!(
        expect_success(command.output().unwrap()),
        r#"{"accepted":1,"rejected":[]}"#
    );
    fleet.wait_for_score(4);
}

#[test]
#[ignore = "needs promtool"]
fn promtool_accepts_the_metrics_and_the_example_rules() {
    let fleet = start_single_node();
    // A metric of an input's problem exists only while the problem does.
    let log_path = fleet.cluster.get_directory().join("mixed.log");
    let hostless = serde_json::json!({
        "@timestamp": jiff::Timestamp::now().to_string(),
        "event": {"category": "authentication", "outcome": "failure"},
        "source": {"ip": "192.0.2.7"},
    });
    let nginx_error =
        r#"2027/01/08 09:59:00 [error] 41#41: *7 open() "/a" failed, client: unix:, server: a"#;
    fs::write(
        &log_path,
        format!("{hostless}\n{nginx_error}\n{}\n", format_failure(3)),
    )
    .unwrap();
    fleet.restart_node(|config| config.inputs = vec![super::build_file_input(&log_path)]);
    let has_blocked_line = || fleet.get_metric("hmesh_ingest_blocked_lines_total", "") > 0.0;
    assert!(hmesh_cluster::wait_until(
        crate::harness::RECOVERY_TIMEOUT,
        has_blocked_line
    ));
    send_request(
        fleet.build_post(format_failure(1) + "\n" + &format_failure_at("2019-03-01T10:00:00Z", 2)),
    );
    let path = fleet.cluster.get_directory().join("metrics.txt");
    let mut all_metrics = String::new();
    for name in [NODE, "console"] {
        let metrics = fleet.get_client(name).get_text("/metrics").unwrap();
        fs::write(&path, &metrics).unwrap();
        expect_success(
            Command::new("promtool")
                .args(["check", "metrics"])
                .stdin(File::open(&path).unwrap())
                .output()
                .unwrap(),
        );
        all_metrics += &metrics;
    }
    let rules_path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/packaging/prometheus-rules.yml"
    );
    expect_success(
        Command::new("promtool")
            .args(["check", "rules", rules_path])
            .output()
            .unwrap(),
    );
    let text =
        fs::read_to_string(rules_path).unwrap() + include_str!("../../../docs/configuration.md");
    let words = text.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for name in words.filter(|word| word.starts_with("hmesh_")) {
        assert!(
            all_metrics.contains(&format!("# TYPE {} ", name.trim_end_matches("_bucket"))),
            "{name} is not exported"
        );
    }
}

#[test]
#[ignore = "needs the Python packages pylogbeat and opentelemetry-exporter-otlp-proto-http"]
fn lines_acknowledged_over_beats_and_otlp_survive_a_kill_and_count_once() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Beats)]);
    let lines = [1, 2, 3, 4].map(format_failure);
    let output = Command::new("python3")
        .args(["-c", include_str!("ship_lines.py")])
        .arg(fleet.get_input_address(InputKind::Beats).port().to_string())
        .arg(format!("http://{}/v1/logs", fleet.get_http_address()))
        .arg(fleet.cluster.get_token())
        .args(&lines)
        .env("no_proxy", "*")
        .output();
    expect_success(output.unwrap());
    fleet.restart_node(|_| {});
    fleet.wait_for_score(4);
    assert_eq!(send_request(fleet.build_post(lines.join("\n"))).0, 200);
    fleet.wait_for_score(4);
}
