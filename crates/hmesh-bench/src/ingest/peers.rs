//! syslog-ng and rsyslog, configured to do the part of a collector's work that they can.
//!
//! Each extracts the fields of six formats, tests five conditions, and syncs the matching lines to a
//! file. Neither correlates, signs or replicates.

use std::net::{Ipv4Addr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use hmesh_cluster::wait_until;
use tempfile::TempDir;

use super::clients::{Input, Ports};
use super::comparison::Receiver;

const START_TIMEOUT: Duration = Duration::from_secs(20);

/// A running syslog daemon. Dropping it kills the process.
pub(super) struct SyslogDaemon {
    process: Child,
    directory: TempDir,
    ports: Ports,
}

impl SyslogDaemon {
    /// `root` is `/`, or the directory into which the package was unpacked.
    pub(super) fn start_syslog_ng(root: &Path) -> anyhow::Result<Self> {
        let libraries = root.join("usr/lib/syslog-ng");
        let modules = (glob::glob(&format!("{}/[0-9]*", libraries.display()))?.next())
            .with_context(|| format!("{} has no modules of syslog-ng", libraries.display()))??;
        Self::start(include_str!("syslog-ng.conf"), |directory| {
            let mut command = Command::new(root.join("usr/sbin/syslog-ng"));
            let names = ["cfgfile", "persist-file", "pidfile", "control"];
            command
                .env("LD_LIBRARY_PATH", &libraries)
                .args(["--foreground", "--no-caps"])
                .arg(format!("--module-path={}", modules.display()))
                .args(names.map(|name| format!("--{name}={}/{name}", directory.display())));
            command
        })
    }

    pub(super) fn start_rsyslog(executable: &Path) -> anyhow::Result<Self> {
        Self::start(include_str!("rsyslog.conf"), |directory| {
            let mut command = Command::new(executable);
            command
                .args(["-n", "-iNONE", "-f"])
                .arg(directory.join("cfgfile"));
            command
        })
    }

    fn start(template: &str, build_command: impl FnOnce(&Path) -> Command) -> anyhow::Result<Self> {
        let (directory, ports) = (tempfile::tempdir()?, Ports::allocate()?);
        let config = template
            .replace("TCP_PORT", &ports.tcp.to_string())
            .replace("UDP_PORT", &ports.udp.to_string())
            .replace("RELP_PORT", &ports.relp.to_string())
            .replace("DIRECTORY", &directory.path().to_string_lossy());
        std::fs::write(directory.path().join("cfgfile"), config)?;
        let mut command = build_command(directory.path());
        let process = (command.stdin(Stdio::null()).spawn())
            .with_context(|| format!("cannot run {command:?}"))?;
        let daemon = Self {
            process,
            directory,
            ports,
        };
        let is_listening = || TcpStream::connect((Ipv4Addr::LOCALHOST, ports.tcp)).is_ok();
        ensure!(
            wait_until(START_TIMEOUT, is_listening),
            "{command:?} does not listen"
        );
        Ok(daemon)
    }
}

impl Receiver for SyslogDaemon {
    fn get_pid(&self) -> anyhow::Result<i32> {
        Ok(self.process.id().try_into()?)
    }

    fn count_matches(&self) -> anyhow::Result<usize> {
        // The daemon creates the file at the first match.
        let bytes = std::fs::read(self.directory.path().join("matches")).unwrap_or_default();
        Ok(bytes.iter().filter(|byte| **byte == b'\n').count())
    }

    fn send_lines(
        &self,
        input: Input,
        lines: &[String],
        lines_per_s: Option<f64>,
    ) -> anyhow::Result<()> {
        self.ports.send_lines(input, lines, lines_per_s)
    }
}

impl Drop for SyslogDaemon {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
