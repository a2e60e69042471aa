//! Damage to any file of a data directory ends in repair or in a refusal that names the file.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use hmesh_cluster::wait_until;
use hmesh_ingest::config::{InputConfig, InputKind};
use hmesh_node::config::NodeConfig;
use jiff::Timestamp;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::recorder::{flush_to_segments, wait_for_index_commit};
use super::{NODE, PEER, copy_directory, publish_rules, wait_for_reply};
use crate::entities::{put_annotation, wait_for_json};
use crate::harness::{Fleet, RECOVERY_TIMEOUT, read_test_rules};

const ATTACKER: &str = "192.0.2.1";
const STORED_ADDRESSES: [&str; 3] = ["192.0.2.2", "192.0.2.3", "192.0.2.4"];
const FILE_ADDRESS: &str = "192.0.2.7";

/// Returns the non-empty files below `directory`.
fn list_files(directory: &Path) -> BTreeSet<PathBuf> {
    let mut files = BTreeSet::new();
    for path in directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        if path.is_dir() {
            files.extend(list_files(&path));
        } else if path.metadata().unwrap().len() > 0 {
            files.insert(path);
        }
    }
    files
}

/// Flips a few bits, outside of padding, or cuts the file short.
fn damage_file(path: &Path, is_truncation: bool, random: &mut impl Rng) {
    let mut content = fs::read(path).unwrap();
    let offsets = Vec::from_iter((0..content.len()).filter(|offset| content[*offset] != 0));
    for offset in offsets.choose_multiple(random, 3) {
        if is_truncation {
            content.truncate(*offset);
        } else {
            content[*offset] ^= 1 << random.random_range(0..8);
        }
    }
    fs::write(path, content).unwrap();
}

/// A fleet with one closed incident, under a pack that only the control log holds.
struct Scenario {
    fleet: Fleet,
    alert: Value,
    lines: Vec<String>,
    time: Timestamp,
}

impl Scenario {
    fn start() -> Self {
        let fleet = Fleet::create(&[("port", 1, 2)], &read_test_rules());
        let (time, log_path) = (
            Timestamp::from_second(Timestamp::now().as_second()).unwrap(),
            fleet.cluster.get_directory().join("auth.log"),
        );
        let format_failure = |time: &str, port| {
            format!(
                "{time} crane-7 sshd[8]: Failed password for ops from {FILE_ADDRESS} port {port} ssh2\n"
            )
        };
        let text = String::from_iter((0..60).map(|port| format_failure(&time.to_string(), port)));
        // The node defers the last line.
        fs::write(&log_path, text + &format_failure("2099-01-01T00:00:00Z", 0)).unwrap();
        fleet.cluster.start_all().unwrap();
        publish_rules(&fleet);
        // Only full chunks move to segments.
        for address in STORED_ADDRESSES {
            fleet.send_failures(NODE, address, 60);
        }
        let lines = fleet.send_attack([NODE, PEER], ATTACKER);
        let id = fleet
            .wait_for_alert("console", ATTACKER, RECOVERY_TIMEOUT)
            .id;
        put_annotation(&fleet, &format!("{id}/state"), json!({"state": "closed"}));
        let alert = json!({"id": id, "entity": {"source.ip": ATTACKER}, "score": 10.0, "sources": [NODE, PEER], "verified": true});

        let member = fleet.find_member(NODE);
        let config_path = fleet.cluster.get_config_path(member);
        let mut config = NodeConfig::load(&config_path).unwrap();
        config.inputs = vec![InputConfig {
            host: None,
            format: Default::default(),
            formats: Default::default(),
            repeat_summaries: Default::default(),
            kind: InputKind::File,
            path: Some(log_path),
            listen: None,
            time_zone: None,
            tls: None,
        }];
        fs::write(config_path, toml::to_string(&config).unwrap()).unwrap();
        let mesh_directory = fleet.cluster.get_data_directory(member).join("mesh");
        fleet.run_action(&format!("kill {NODE}"));
        flush_to_segments(&mesh_directory);
        fleet.cluster.start_all().unwrap();
        wait_for_index_commit(&mesh_directory);
        Self {
            fleet,
            alert,
            lines,
            time,
        }
    }

    /// Checks the answers of `name`. Its first score must already be exact.
    fn check_answers(&self, name: &str) {
        let (fleet, id) = (&self.fleet, self.alert["id"].as_str().unwrap());
        wait_for_reply(fleet, name, "/v1/alerts", &json!({"alerts": [self.alert]}));
        if name == "console" {
            let closed = json!({"incident": {"state": "closed"}});
            return wait_for_reply(fleet, name, &format!("/v1/incidents/{id}"), &closed);
        }
        assert_eq!(fleet.get_score(name, ATTACKER), 10.0);
        for address in STORED_ADDRESSES.into_iter().chain([FILE_ADDRESS]) {
            assert_eq!(fleet.get_score(name, address), 60.0);
        }
        let path = format!("/v1/score?rule=user_risk&value=ops&at={}", self.time);
        wait_for_reply(fleet, name, &path, &json!({"score": 30.0}));
        let reply = wait_for_json(fleet, name, &format!("/v1/alerts/{id}/lines"), |reply| {
            reply["lines"].is_array()
        });
        for item in reply["lines"].as_array().unwrap() {
            let is_original = self.lines.iter().any(|line| item["line"] == *line);
            assert!(
                is_original || item["status"] != "found" || item["verified"] == false,
                "{item}"
            );
        }
    }

    /// Damages each file of `name` in turn, in a copy of its directory. Returns the files' names.
    fn damage_each_file(&self, name: &str, random: &mut impl Rng) -> String {
        let (fleet, member) = (&self.fleet, self.fleet.find_member(name));
        self.check_answers(name);
        fleet.run_action(&format!("kill {name}"));
        let directory = fleet.cluster.get_data_directory(member);
        let original = directory.with_extension("original");
        copy_directory(&directory, &original);
        let paths = list_files(&directory);
        for (path, is_truncation) in paths.iter().flat_map(|path| [(path, false), (path, true)]) {
            eprintln!(
                "damaging {}, is_truncation = {is_truncation}",
                path.display()
            );
            fs::remove_dir_all(&directory).unwrap();
            copy_directory(&original, &directory);
            damage_file(path, is_truncation, random);
            let log_path = fleet.cluster.get_log_path(member);
            fs::write(&log_path, "").unwrap();
            _ = fleet.cluster.start(&[member]);
            let has_exited = || fleet.cluster.get_process(member).is_none();
            let is_ready = || fleet.get_client(name).get_text("/readyz").is_ok();
            assert!(wait_until(RECOVERY_TIMEOUT, || has_exited() || is_ready()));
            if has_exited() {
                let log = fs::read_to_string(log_path).unwrap();
                assert!(
                    log.contains(path.file_name().unwrap().to_str().unwrap()),
                    "{log}"
                );
            } else {
                self.check_answers(name);
            }
            fleet.run_action(&format!("kill {name}"));
        }
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(original, directory).unwrap();
        fleet.run_action(&format!("start {name}"));
        format!("{paths:?}")
    }
}

/// `HMESH_DAMAGE_SEED` selects other damage.
#[test]
fn damage_to_each_file_of_a_node_and_a_console_gives_no_wrong_answer_and_no_stall() {
    let seed = std::env::var("HMESH_DAMAGE_SEED").map_or(1, |text| text.parse().unwrap());
    let (scenario, mut random) = (Scenario::start(), ChaCha8Rng::seed_from_u64(seed));
    for (name, expected_kinds) in [
        (
            NODE,
            "wal- segment- .run -manifest alerts.sqlite lines-v1 deferred-v1 file-registry fleet.crt",
        ),
        ("console", "wal- alerts.sqlite-wal fleet.crt"),
    ] {
        let paths = scenario.damage_each_file(name, &mut random);
        for kind in expected_kinds.split(' ') {
            assert!(paths.contains(kind), "{name} has no {kind}: {paths}");
        }
    }
}
