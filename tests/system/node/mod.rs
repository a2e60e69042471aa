//! Tests of one node's HTTP API, inputs and life cycle.

mod check;
mod clock;
mod collectors;
mod data_directory;
mod declarations;
mod files;
mod http_api;
mod identity;
mod input_equivalence;
mod inputs;
mod lifecycle;
mod process;
mod record_paths;
mod reload;
mod rule_packs;
mod send;
mod shippers;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use hmesh_cluster::{sum_metric, wait_until};
use hmesh_ingest::config::{InputConfig, InputKind};
use hmesh_node::config::NodeConfig;
use jiff::Timestamp;
use reqwest::Method;
use reqwest::blocking::RequestBuilder;
use serde_json::Value;

use crate::harness::{ChildGuard, EXECUTABLE, Fleet, RECOVERY_TIMEOUT};

const NODE: &str = "port-01-001";
const ADDRESS: &str = "203.0.113.9";

fn start_single_node() -> Fleet {
    Fleet::start(&[("port", 1, 1)])
}

/// Returns an sshd line, dated `time`, of a failed login from [`ADDRESS`].
fn format_failure_at(time: impl std::fmt::Display, port: usize) -> String {
    format!("{time} crane-7 sshd[812]: Failed password for ops from {ADDRESS} port {port} ssh2")
}

fn format_failure(port: usize) -> String {
    format_failure_at(format_args!("{:.3}", Timestamp::now()), port)
}

/// Returns an input on a port that the kernel chooses.
fn build_listener(kind: InputKind) -> InputConfig {
    InputConfig {
        kind,
        listen: Some(([127, 0, 0, 1], 0).into()),
        path: None,
        time_zone: None,
        host: None,
        format: Default::default(),
        formats: Default::default(),
        repeat_summaries: Default::default(),
        tls: None,
    }
}

fn build_file_input(path: &Path) -> InputConfig {
    InputConfig {
        listen: None,
        path: Some(path.to_owned()),
        ..build_listener(InputKind::File)
    }
}

/// Returns the status code and the JSON body.
fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().unwrap();
    (
        response.status().as_u16(),
        response.json().unwrap_or_default(),
    )
}

/// Operations on [`NODE`].
impl Fleet {
    fn get_config_path(&self) -> PathBuf {
        self.cluster.get_config_path(self.find_member(NODE))
    }

    fn get_http_address(&self) -> SocketAddr {
        NodeConfig::load(&self.get_config_path())
            .unwrap()
            .http
            .listen
    }

    fn edit_config(&self, edit: impl FnOnce(&mut NodeConfig)) {
        let mut config = NodeConfig::load(&self.get_config_path()).unwrap();
        edit(&mut config);
        std::fs::write(self.get_config_path(), toml::to_string(&config).unwrap()).unwrap();
    }

    /// Kills the node, edits its configuration, starts it and waits until it answers.
    fn restart_node(&self, edit: impl FnOnce(&mut NodeConfig)) {
        self.run_action(&format!("kill {NODE}"));
        self.edit_config(edit);
        let log_length = self.read_log().len();
        self.run_action(&format!("start {NODE}"));
        // A background thread writes the log, so a reply may precede the lines of the start.
        let listeners = NodeConfig::load(&self.get_config_path()).unwrap().inputs;
        let listener_count = listeners.iter().filter_map(|input| input.listen).count();
        assert!(wait_until(RECOVERY_TIMEOUT, || {
            self.read_log()[log_length..].matches("listening").count() >= listener_count
                && self.get_client(NODE).get_status().is_ok()
        }));
    }

    /// Kills the node, and returns a command that runs it after the shell command `prelude`.
    fn build_node_command(&self, prelude: &str) -> Command {
        self.run_action(&format!("kill {NODE}"));
        let log_path = self.cluster.get_log_path(self.find_member(NODE));
        let mut command = Command::new("sh");
        command
            .args([
                "-ec",
                &format!(r#"{prelude}; exec "$0" node --config "$1""#),
                EXECUTABLE,
            ])
            .arg(self.get_config_path())
            .stderr(
                std::fs::File::options()
                    .append(true)
                    .open(log_path)
                    .unwrap(),
            );
        command
    }

    /// Replaces the node with a child of this process, which starts after the shell command `prelude`.
    fn spawn_node(&self, prelude: &str) -> ChildGuard {
        ChildGuard(self.build_node_command(prelude).spawn().unwrap())
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.cluster.get_log_path(self.find_member(NODE))).unwrap()
    }

    #[track_caller]
    fn wait_for_log(&self, expected: &str) {
        assert!(wait_until(RECOVERY_TIMEOUT, || self
            .read_log()
            .contains(expected)));
    }

    /// Returns the address that the node last logged for an input of `kind`.
    fn get_input_address(&self, kind: InputKind) -> SocketAddr {
        self.find_input_address(NODE, kind)
    }

    /// Like [`Self::get_input_address`], for the node `name`.
    fn find_input_address(&self, name: &str, kind: InputKind) -> SocketAddr {
        let path = self.cluster.get_log_path(self.find_member(name));
        let mut entry = None;
        // A separate thread writes the log.
        wait_until(RECOVERY_TIMEOUT, || {
            entry = (std::fs::read_to_string(&path).unwrap().lines().rev())
                .filter_map(|line| line.parse::<Value>().ok())
                .find(|entry| {
                    entry["message"] == "listening" && entry["kind"] == format!("{kind:?}")
                });
            entry.is_some()
        });
        entry.unwrap()["address"].as_str().unwrap().parse().unwrap()
    }

    fn build_post(&self, body: impl Into<reqwest::blocking::Body>) -> RequestBuilder {
        self.get_client(NODE)
            .build_request(Method::POST, "/v1/events")
            .timeout(RECOVERY_TIMEOUT)
            .body(body)
    }

    fn get_metric(&self, name: &str, label: &str) -> f64 {
        sum_metric(
            &self.get_client(NODE).get_text("/metrics").unwrap(),
            name,
            label,
        )
    }

    /// Waits until the score of [`ADDRESS`] reaches `expected`, which it must not exceed.
    #[track_caller]
    fn wait_for_score(&self, expected: usize) {
        wait_until(RECOVERY_TIMEOUT, || {
            self.get_score(NODE, ADDRESS) >= expected as f64
        });
        assert_eq!(self.get_score(NODE, ADDRESS), expected as f64);
    }
}
