//! A temporary cluster that tests drive through the command line and the HTTP API.

use std::cell::Cell;
use std::process::{Child, Command, Output};
use std::time::Duration;

use hmesh_bench::load::RECONNECT_MS;
use hmesh_cluster::{Alert, Client, ScopedCluster, Topology, get_unix_ms, sleep_until, wait_until};
use hmesh_rules::RuleSource;
use jiff::Timestamp;
use serde_json::{Value, json};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_hmesh");
/// Holds the rule `ten_failures`: ten failed logins from one address within an hour.
pub const RULES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/rules");
/// The promised detection latency (P2), and the contact after which evidence is replicated (P4).
pub const DETECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The deadline for noticing a cut (P3), and for late alerts after a recovery (P5, P6).
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs `hmesh` with `arguments`.
pub fn run_hmesh(arguments: &[&str]) -> Output {
    Command::new(EXECUTABLE).args(arguments).output().unwrap()
}

/// Returns the standard output of a command that must have succeeded.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(
        output.status.success(),
        "{stdout}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    stdout
}

/// Asserts that a command failed with a message that contains `expected`.
#[track_caller]
pub fn expect_failure(output: Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains(expected),
        "{}: {stderr}",
        output.status
    );
}

/// Reads [`RULES_DIRECTORY`].
pub fn read_test_rules() -> Vec<RuleSource> {
    hmesh_rules::read_rule_directory(RULES_DIRECTORY.as_ref()).unwrap()
}

/// A child process that is killed when the test ends.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// A cluster that is killed and deleted when it is dropped.
pub struct Fleet {
    pub cluster: ScopedCluster,
    connected_ms: Cell<i64>,
    next_event_id: Cell<u64>,
}

impl Fleet {
    /// Starts sites given as `(name, site count, nodes per site)` with [`RULES_DIRECTORY`].
    pub fn start(sizes: &[(&str, u16, usize)]) -> Self {
        Self::start_with_rules(sizes, &read_test_rules())
    }

    pub fn start_with_rules(sizes: &[(&str, u16, usize)], rules: &[RuleSource]) -> Self {
        let fleet = Self::create(sizes, rules);
        fleet.cluster.start_all().unwrap();
        fleet.connected_ms.set(get_unix_ms() + RECONNECT_MS);
        fleet
    }

    /// Writes the keys and configuration files, and starts no process.
    pub fn create(sizes: &[(&str, u16, usize)], rules: &[RuleSource]) -> Self {
        Self::create_from_topology(&Topology::from_sizes(sizes).unwrap(), rules)
    }

    pub fn create_from_topology(topology: &Topology, rules: &[RuleSource]) -> Self {
        Self {
            cluster: ScopedCluster::create(None, topology, rules, EXECUTABLE.into()).unwrap(),
            connected_ms: Cell::new(0),
            next_event_id: Cell::new(0),
        }
    }

    /// Builds `hmesh ARGUMENTS`, which runs in the cluster's directory and calls the API of `name`.
    pub fn build_api_command(&self, name: &str, arguments: &str) -> Command {
        let url = self.cluster.get_layout().get_url(self.find_member(name));
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments.split(' '))
            .current_dir(self.cluster.get_directory())
            .env("HMESH_URL", url)
            .env("HMESH_TOKEN", self.cluster.get_token());
        command
    }

    /// Runs `hmesh COMMAND --dir DIR`, with `command` split at spaces.
    pub fn run_command(&self, command: &str) -> Output {
        let directory = self.cluster.get_directory().to_str().unwrap();
        run_hmesh(&Vec::from_iter(
            command.split(' ').chain(["--dir", directory]),
        ))
    }

    /// Runs an action of `hmesh cluster`, such as `kill port-01-001`, which must succeed.
    #[track_caller]
    pub fn run_action(&self, action: &str) {
        expect_success(self.run_command(&format!("cluster {action}")));
        self.connected_ms.set(get_unix_ms() + RECONNECT_MS);
    }

    pub fn send_sighup(&self, name: &str) {
        self.send_signal(name, rustix::process::Signal::HUP);
    }

    pub fn send_signal(&self, name: &str, signal: rustix::process::Signal) {
        let process = self
            .cluster
            .require_process(self.find_member(name))
            .unwrap();
        let pid = rustix::process::Pid::from_raw(process.pid).unwrap();
        rustix::process::kill_process(pid, signal).unwrap();
    }

    /// Waits until the nodes count as connected after the start or the last action.
    pub fn wait_until_connected(&self) {
        sleep_until(self.connected_ms.get());
    }

    pub fn find_member(&self, name: &str) -> usize {
        self.cluster.get_layout().find_member(name).unwrap()
    }

    pub fn list_nodes(&self) -> Vec<String> {
        let layout = self.cluster.get_layout();
        layout
            .get_nodes()
            .map(|node| layout.members[node].name.clone())
            .collect()
    }

    /// Returns a client of the node or console called `name`.
    pub fn get_client(&self, name: &str) -> Client<'_> {
        self.cluster.get_client(self.find_member(name))
    }

    /// Has `node` acknowledge `count` new failed logins from `address`, and returns their lines.
    #[track_caller]
    pub fn send_failures(&self, node: &str, address: &str, count: usize) -> Vec<String> {
        self.send_failures_at(node, address, count, get_unix_ms())
    }

    #[track_caller]
    pub fn send_failures_at(
        &self,
        node: &str,
        address: &str,
        count: usize,
        time_ms: i64,
    ) -> Vec<String> {
        let build_line = |_| {
            let id = self.next_event_id.replace(self.next_event_id.get() + 1);
            let event = json!({
                "@timestamp": Timestamp::from_millisecond(time_ms).unwrap().to_string(),
                "host": {"name": node},
                "event": {"id": id.to_string(), "category": "authentication", "outcome": "failure"},
                "source": {"ip": address},
            });
            event.to_string()
        };
        let lines: Vec<String> = (0..count).map(build_line).collect();
        self.get_client(node).post_events(&lines).unwrap();
        lines
    }

    /// Sends four failed logins to the first of `nodes` and six to the second.
    #[track_caller]
    pub fn send_attack(&self, nodes: [&str; 2], address: &str) -> Vec<String> {
        [
            self.send_failures(nodes[0], address, 4),
            self.send_failures(nodes[1], address, 6),
        ]
        .concat()
    }

    /// Returns the current `ten_failures` score of `address` at `node`, once the node is ready.
    #[track_caller]
    pub fn get_score(&self, node: &str, address: &str) -> f64 {
        self.get_rule_score(node, "ten_failures", address, Timestamp::now())
    }

    /// Returns the score of `address` under `rule` at `time`, once `node` is ready.
    #[track_caller]
    pub fn get_rule_score(&self, node: &str, rule: &str, address: &str, time: Timestamp) -> f64 {
        let path = format!("/v1/score?rule={rule}&value={address}&at={time:.3}");
        let mut reply = Ok(Value::Null);
        wait_until(RECOVERY_TIMEOUT, || {
            reply = self.get_client(node).get_json(&path);
            reply.is_ok()
        });
        reply.unwrap()["score"].as_f64().unwrap()
    }

    /// Returns the alert for `entity`, which `name` must list within `timeout`.
    #[track_caller]
    pub fn wait_for_alert(&self, name: &str, entity: &str, timeout: Duration) -> Alert {
        let alert = self.get_client(name).wait_for_alert(entity, timeout);
        assert!(
            alert.is_some(),
            "{name} has no alert for {entity} after {timeout:?}"
        );
        alert.unwrap()
    }

    /// Waits out the detection deadline, then asserts that `name` lists exactly one alert for
    /// each of `entities`, which are sorted.
    #[track_caller]
    pub fn assert_only_alerts(&self, name: &str, entities: &[&str]) {
        std::thread::sleep(DETECTION_TIMEOUT);
        let alerts = self.get_client(name).list_alerts().unwrap();
        let mut listed: Vec<String> = alerts.iter().map(Alert::format_entity).collect();
        listed.sort();
        assert_eq!(listed, entities, "the alerts of {name}");
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for member in self.cluster.get_local_members() {
            let path = self.cluster.get_log_path(member);
            let log = std::fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            eprintln!(
                "--- {}\n{}",
                path.display(),
                lines[lines.len().saturating_sub(8)..].join("\n")
            );
        }
    }
}
