//! The `hmesh cluster` commands, and a load over several machines.

use std::process::{Command, Output};

use hmesh_cluster::{Cluster, get_unix_ms};
use serde_json::Value;

use crate::harness::{EXECUTABLE, expect_failure, expect_success};

/// A working directory with a topology and the load's rules. Stops its clusters when dropped.
struct Workspace(tempfile::TempDir);

impl Workspace {
    fn new() -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        let topology = "[[site]]\nname = 'vessel'\nnodes = 2\nuplink = 'satellite'\n[[site]]\nname = 'port'\nnodes = 3";
        std::fs::write(workspace.0.path().join("topology.toml"), topology).unwrap();
        expect_success(workspace.run_command("load rules rules"));
        workspace
    }

    fn run_command(&self, command: &str) -> Output {
        Command::new(EXECUTABLE)
            .args(command.split(' '))
            .current_dir(&self.0)
            .output()
            .unwrap()
    }

    #[track_caller]
    fn read_json(&self, command: &str) -> Value {
        expect_success(self.run_command(command)).parse().unwrap()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        for entry in self.0.path().read_dir().unwrap() {
            if let Ok(cluster) = Cluster::open(&entry.unwrap().path()) {
                cluster.shut_down().unwrap();
            }
        }
    }
}

#[test]
fn each_command_has_taken_effect_when_it_returns() {
    let workspace = Workspace::new();
    let run_action = |action: &str| workspace.run_command(&format!("cluster --dir first {action}"));
    let get_status = || workspace.read_json("cluster status --json --dir first");
    let up = "up --topology topology.toml --rules rules";
    expect_failure(run_action("heal"), "holds no cluster");
    expect_failure(
        run_action("up --topology topology.toml --rules absent"),
        "absent",
    );
    expect_success(run_action(up));
    expect_failure(run_action(up), "a cluster is running");
    let manifest: Value = std::fs::read_to_string(workspace.0.path().join("first/cluster.json"))
        .unwrap()
        .parse()
        .unwrap();
    let node = &manifest["nodes"][2];
    assert_eq!([&node["name"], &node["site"]], ["port-01-001", "port-01"]);
    let count_data_files = || {
        std::fs::read_dir(node["data_directory"].as_str().unwrap())
            .unwrap()
            .count()
    };
    let initial = get_status();
    assert_eq!(
        [&initial["nodes"][2]["ready"], &initial["console"]["ready"]],
        [true, true]
    );

    expect_failure(run_action("kill port-01-001 port-09"), "unknown target");
    expect_failure(run_action("wipe port-01-001"), "is running");
    assert!(count_data_files() > 0);
    for (action, running, paused) in [
        ("pause", true, true),
        ("resume", true, false),
        ("kill", false, false),
        ("wipe", false, false),
    ] {
        expect_success(run_action(&format!("{action} port-01-001")));
        let status = &get_status()["nodes"][2];
        assert_eq!(
            [&status["running"], &status["paused"]],
            [running, paused],
            "{action}"
        );
    }
    assert_eq!(count_data_files(), 0);
    expect_success(run_action("start port-01"));
    let restarted = get_status();
    assert_eq!(restarted["nodes"][2]["running"], true);
    assert_eq!(restarted["nodes"][3]["pid"], initial["nodes"][3]["pid"]);

    expect_success(run_action("pause vessel-01"));
    expect_success(run_action("down"));
    assert_eq!(
        expect_success(run_action("status"))
            .matches("stopped")
            .count(),
        6
    );
    expect_failure(run_action("up --topology 24"), "other sites");
    expect_success(run_action(up));
}

/// Starts the workspace's fleet on two machines, and runs a load with `options` on both after `delay_s`.
fn run_load_on_two_machines(workspace: &Workspace, base_port: u16, delay_s: i64, options: &str) {
    // Addresses that only this process uses, because `init` does not reserve ports.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let machines = format!("127.{high}.{low}.2,127.{high}.{low}.3");
    expect_success(workspace.run_command(&format!("cluster init --dir original --topology topology.toml --rules rules --machines {machines} --base-port {base_port}")));
    std::fs::rename(
        workspace.0.path().join("original"),
        workspace.0.path().join("bundle"),
    )
    .unwrap();
    let run_on_machines = |command: &str| {
        std::thread::scope(|scope| {
            for machine in ["0", "1"] {
                let command = command.replace('#', machine);
                scope.spawn(move || expect_success(workspace.run_command(&command)));
            }
        })
    };
    run_on_machines("cluster join --dir machine# --bundle bundle --machine #");
    let start_s = get_unix_ms() / 1_000 + delay_s;
    run_on_machines(&format!(
        "load run steady --dir machine# {options} --start-at {start_s} --record #.record"
    ));
}

#[test]
fn two_machines_each_send_their_share_of_the_history() {
    let workspace = Workspace::new();
    std::fs::remove_dir_all(workspace.0.path().join("rules")).unwrap();
    expect_success(workspace.run_command("load rules rules --workload production"));
    let options = "--workload production --aged-millions 0.02 --duration-s 10 --rate 50";
    run_load_on_two_machines(&workspace, 9750, 60, options);
    let report = workspace.read_json("load check 0.record 1.record --json");
    let get_count = |pointer| report.pointer(pointer).and_then(Value::as_u64).unwrap();
    assert!(
        get_count("/correctness/required_episode_count") > get_count("/detection_ms/all/count")
    );
}

#[test]
fn the_records_of_two_machines_merge_into_one_checked_load() {
    let workspace = Workspace::new();
    run_load_on_two_machines(&workspace, 9730, 11, "--duration-s 10");

    expect_failure(
        workspace.run_command("load check 0.record"),
        "machine 1 has 0 records",
    );
    let report = workspace.read_json("load check 0.record 1.record --json");
    assert!(
        report["correctness"]["required_episode_count"]
            .as_u64()
            .unwrap()
            > 15
    );
    assert!(report["ingest"]["event_count"].as_u64().unwrap() > 5 * 3_300);
}
