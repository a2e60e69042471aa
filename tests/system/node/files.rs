//! The file input under the real logrotate, rsync and rsyslog, with kills and changes of the time zone.

use std::fs;
use std::io::Write;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Command;

use hmesh_cluster::wait_until;
use hmesh_ingest::config::{InputConfig, TimeZoneName};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::{ADDRESS, NODE, build_file_input, format_failure_at, start_single_node};
use crate::harness::{ChildGuard, Fleet, RECOVERY_TIMEOUT};

/// A line that is read in both has two times, an hour apart.
const ZONES: [&str; 2] = ["Etc/GMT+1", "UTC"];

/// A log whose writer's zone changes whenever that of the node does.
struct Scenario {
    fleet: Fleet,
    directory: tempfile::TempDir,
    zone_index: usize,
    line_count: usize,
}

fn run_command(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

impl Scenario {
    fn start(pattern: &str) -> Self {
        let scenario = Self {
            fleet: start_single_node(),
            directory: tempfile::tempdir().unwrap(),
            zone_index: 0,
            line_count: 0,
        };
        for name in ["logs", "mirror"] {
            fs::create_dir(scenario.directory.path().join(name)).unwrap();
        }
        let input = build_file_input(&scenario.directory.path().join(pattern));
        scenario.fleet.restart_node(|config| {
            let time_zone = Some(TimeZoneName(scenario.get_zone()));
            config.inputs = vec![InputConfig { time_zone, ..input }];
        });
        scenario
    }

    fn get_zone(&self) -> TimeZone {
        TimeZone::get(ZONES[self.zone_index % 2]).unwrap()
    }

    /// The node must have read every line, or it would date the others in the new zone.
    fn change_zone_and_kill_node(&mut self) {
        self.zone_index += 1;
        let time_zone = Some(TimeZoneName(self.get_zone()));
        (self.fleet).edit_config(|config| config.inputs[0].time_zone = time_zone);
        self.fleet.run_action(&format!("kill {NODE}"));
    }

    fn append_line(&mut self) {
        self.line_count += 1;
        let time = Timestamp::now().to_zoned(self.get_zone());
        let line = format_failure_at(time.strftime("%b %e %T"), self.line_count);
        let path = self.directory.path().join("logs/auth.log");
        let file = fs::File::options().append(true).create(true).open(path);
        writeln!(file.unwrap(), "{line}").unwrap();
    }

    fn rotate_log(&self, options: &str) {
        let path = self.directory.path();
        let config = format!(
            "{}/logs/auth.log {{\nrotate 50\n{options}\n}}\n",
            path.display()
        );
        fs::write(path.join("logrotate.conf"), config).unwrap();
        let arguments = ["--force", "--state", "state", "logrotate.conf"];
        run_command(Command::new("logrotate").args(arguments).current_dir(path));
    }

    fn update_mirror(&self) {
        let arguments = ["--archive", "--checksum", "--delete", "logs/", "mirror/"];
        run_command(
            Command::new("rsync")
                .args(arguments)
                .current_dir(&self.directory),
        );
    }

    fn count_events(&self) -> u64 {
        let path = format!("/v1/entity?field=source.ip&value={ADDRESS}");
        let reply = self
            .fleet
            .get_client(NODE)
            .get_text(&path)
            .unwrap_or_default();
        let reply: serde_json::Value = reply.parse().unwrap_or_default();
        reply["event_count"].as_u64().unwrap_or(0)
    }

    /// Rotates the log with the node running, paused and stopped, and checks the count at any time.
    fn run_rotations(mut self, options: &str) {
        for round in 0..4 {
            match round {
                0 => {}
                1 => self.fleet.run_action(&format!("pause {NODE}")),
                _ => self.change_zone_and_kill_node(),
            }
            for _ in 0..2 {
                self.append_line();
                self.update_mirror();
                self.append_line();
                self.rotate_log(options);
                self.update_mirror();
            }
            match round {
                0 => {}
                1 => self.fleet.run_action(&format!("resume {NODE}")),
                _ => self.fleet.restart_node(|_| {}),
            }
            self.fleet.wait_for_score(self.line_count);
            assert_eq!(self.count_events(), self.line_count as u64, "{options}");
        }
    }
}

fn run_scenarios(directory: &str) {
    std::thread::scope(|scope| {
        for (name, options) in [
            ("auth.log", "nocreate\ncompress"),
            ("auth.log*", "copytruncate\ncompress\ndelaycompress"),
        ] {
            let pattern = Path::new(directory).join(name).display().to_string();
            scope.spawn(move || Scenario::start(&pattern).run_rotations(options));
        }
    });
}

#[test]
#[ignore = "needs logrotate and rsync"]
fn each_line_counts_once_under_logrotate() {
    run_scenarios("logs");
}

#[test]
#[ignore = "needs logrotate and rsync"]
fn each_line_counts_once_in_a_mirror_that_rsync_updates() {
    run_scenarios("mirror");
}

#[test]
#[ignore = "needs rsyslog"]
fn a_file_that_rsyslog_writes_loses_nothing_if_both_are_killed() {
    const LINE_COUNT: usize = 20;
    let scenario = Scenario::start("logs/auth.log");
    let path = scenario.directory.path();
    let config = format!(
        r#"module(load="imuxsock" SysSock.Name="{0}/socket")
        action(type="omfile" file="{0}/logs/auth.log" template="RSYSLOG_FileFormat")"#,
        path.display()
    );
    fs::write(path.join("rsyslog.conf"), config).unwrap();
    scenario.fleet.run_action(&format!("kill {NODE}"));
    for ports in [0..LINE_COUNT, LINE_COUNT..2 * LINE_COUNT] {
        let mut command = Command::new("rsyslogd");
        command
            .args(["-n", "-iNONE", "-f"])
            .arg(path.join("rsyslog.conf"));
        let _rsyslog = ChildGuard(command.spawn().unwrap());
        let socket = UnixDatagram::unbound().unwrap();
        assert!(wait_until(RECOVERY_TIMEOUT, || socket
            .connect(path.join("socket"))
            .is_ok()));
        for port in ports.clone() {
            let message =
                format!("<38>sshd[812]: Failed password for ops from {ADDRESS} port {port} ssh2");
            socket.send(message.as_bytes()).unwrap();
        }
        let read_log = || fs::read_to_string(path.join("logs/auth.log")).unwrap_or_default();
        assert!(wait_until(RECOVERY_TIMEOUT, || read_log()
            .matches(" ssh2\n")
            .count()
            == ports.end));
    }
    scenario.fleet.restart_node(|_| {});
    scenario.fleet.wait_for_score(2 * LINE_COUNT);
}

#[test]
fn equal_files_of_inputs_with_different_zones_are_different_events() {
    let mut scenario = Scenario::start("logs/auth.log");
    scenario.zone_index += 1;
    scenario.append_line();
    let [path, copy_path] =
        ["logs", "mirror"].map(|name| scenario.directory.path().join(name).join("auth.log"));
    fs::copy(path, &copy_path).unwrap();
    scenario.fleet.restart_node(|config| {
        let time_zone = Some(TimeZoneName(scenario.get_zone()));
        config.inputs.push(InputConfig {
            time_zone,
            ..build_file_input(&copy_path)
        });
    });
    assert!(wait_until(RECOVERY_TIMEOUT, || scenario.count_events() == 2));
}
