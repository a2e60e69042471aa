//! The measured node, and a client for each of its inputs.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use hmesh_cluster::{ScopedCluster, Topology, Usage, sum_metric};
use hmesh_node::config::NodeConfig;
use hmesh_rules::RuleSource;
use reqwest::StatusCode;

/// The measured node has two peers, so that its cost includes signing and broadcasting.
pub(super) const SITE_NODE_COUNT: usize = 3;
/// The default window of rsyslog's `omrelp`.
const RELP_WINDOW: usize = 128;

/// The first node of a site, with every kind of stream input.
pub(super) struct Node {
    pub(super) cluster: ScopedCluster,
    /// Whether an event may add several contributions to the counter, as in release 0.1.
    pub(super) may_count_each_rule: bool,
    /// Keeps connections alive, as log shippers do. The cluster's own client does not.
    http: reqwest::blocking::Client,
    relp_address: SocketAddr,
    syslog_address: SocketAddr,
    log_path: PathBuf,
}

impl Node {
    pub(super) fn start(executable: &Path, rules: &[RuleSource]) -> anyhow::Result<Self> {
        let topology = Topology::from_sizes(&[("port", 1, SITE_NODE_COUNT)])?;
        let cluster = ScopedCluster::create(None, &topology, rules, executable.to_owned())?;
        cluster.destroy_on_signal()?;
        for member in cluster.get_local_members() {
            remove_optional_settings(&cluster.get_config_path(member))?;
        }
        let bind_port = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
        let (relp_address, syslog_address) =
            (bind_port()?.local_addr()?, bind_port()?.local_addr()?);
        let log_path = cluster.get_directory().join("input.log");
        File::create(&log_path)?;
        writeln!(
            File::options()
                .append(true)
                .open(cluster.get_config_path(0))?,
            "\n[[input]]\ntype = 'relp'\nlisten = '{relp_address}'\n\
             [[input]]\ntype = 'syslog_tcp'\nlisten = '{syslog_address}'\n\
             [[input]]\ntype = 'file'\npath = {log_path:?}"
        )?;
        cluster.start_all()?;
        Ok(Self {
            cluster,
            may_count_each_rule: false,
            http: reqwest::blocking::Client::builder().no_proxy().build()?,
            relp_address,
            syslog_address,
            log_path,
        })
    }

    pub(super) fn get_usage(&self) -> anyhow::Result<Usage> {
        self.cluster
            .get_process(0)
            .and_then(|process| process.get_usage())
            .context("the node has exited")
    }

    /// Returns the CPU time of the live threads. [`Self::get_usage`] counts in steps of 10 ms.
    pub(super) fn get_thread_cpu_time(&self) -> anyhow::Result<Duration> {
        let pid = self
            .cluster
            .get_process(0)
            .context("the node has exited")?
            .pid;
        procfs::process::Process::new(pid)?
            .tasks()?
            .map(|task| Ok(Duration::from_nanos(task?.schedstat()?.sum_exec_runtime)))
            .sum()
    }

    /// Returns the sum of a counter over all labels.
    pub(super) fn get_counter(&self, name: &str) -> anyhow::Result<usize> {
        Ok(sum_metric(&self.cluster.get_client(0).get_text("/metrics")?, name, "") as usize)
    }

    /// Returns whether `body` was acknowledged, rather than refused with 429.
    pub(super) fn post_body(&self, body: Bytes) -> anyhow::Result<bool> {
        let url = self.cluster.get_client(0).url + "/v1/events";
        let response = self
            .http
            .post(url)
            .bearer_auth(self.cluster.get_token())
            .body(body)
            .send()?;
        let (status, text) = (response.status(), response.text()?);
        ensure!(
            status == StatusCode::TOO_MANY_REQUESTS || text.contains(r#""rejected":[]"#),
            "the node answered {status}: {text}"
        );
        Ok(status.is_success())
    }

    /// Posts `lines` in consecutive requests, none of which may be refused.
    pub(super) fn post_batches(&self, lines: &[String], batch_size: usize) -> anyhow::Result<()> {
        lines.chunks(batch_size).try_for_each(|batch| {
            ensure!(
                self.post_body(batch.join("\n").into())?,
                "the node refused its only request"
            );
            Ok(())
        })
    }

    pub(super) fn send_syslog(&self, lines: &[String]) -> anyhow::Result<()> {
        write_lines(TcpStream::connect(self.syslog_address)?, lines)
    }

    pub(super) fn append_to_file(&self, lines: &[String]) -> anyhow::Result<()> {
        write_lines(File::options().append(true).open(&self.log_path)?, lines)
    }

    /// Sends one window at a time, and waits for its acknowledgements.
    pub(super) fn send_relp(&self, lines: &[String]) -> anyhow::Result<()> {
        let mut stream = TcpStream::connect(self.relp_address)?;
        stream.set_nodelay(true)?;
        // The response to `open` continues with lines of offers.
        let response_lines = BufReader::new(stream.try_clone()?)
            .lines()
            .map_while(Result::ok);
        let mut responses = response_lines.filter(|line| line.contains(" rsp "));
        let mut transaction = 0;
        let mut send_window = |command: &str, payloads: &[String]| {
            let frames = payloads.iter().map(|payload| {
                transaction += 1;
                format!("{transaction} {command} {} {payload}\n", payload.len())
            });
            stream.write_all(String::from_iter(frames).as_bytes())?;
            let success_count = responses
                .by_ref()
                .take(payloads.len())
                .filter(|line| line.contains(" 200 "))
                .count();
            ensure!(
                success_count == payloads.len(),
                "the node refused a RELP `{command}` command"
            );
            Ok(())
        };
        send_window("open", &["relp_version=0\ncommands=syslog".into()])?;
        lines
            .chunks(RELP_WINDOW)
            .try_for_each(|window| send_window("syslog", window))
    }
}

/// Removes link emulation and every default value from a configuration, so that another release accepts it.
fn remove_optional_settings(config_path: &Path) -> anyhow::Result<()> {
    fn remove_defaults(table: &mut toml::Table, defaults: &toml::Value) {
        table.retain(|key, value| {
            if let (Some(section), Some(defaults)) = (value.as_table_mut(), defaults.get(key)) {
                remove_defaults(section, defaults);
            }
            key != "emulation_file" && defaults.get(key) != Some(value)
        });
    }
    let mut config = std::fs::read_to_string(config_path)?.parse()?;
    let defaults = NodeConfig::new(PathBuf::new(), PathBuf::new());
    remove_defaults(&mut config, &toml::Value::try_from(defaults)?);
    Ok(std::fs::write(config_path, config.to_string())?)
}

pub(super) fn write_lines(mut output: impl Write, lines: &[String]) -> anyhow::Result<()> {
    Ok(lines
        .chunks(1000)
        .try_for_each(|chunk| output.write_all((chunk.join("\n") + "\n").as_bytes()))?)
}
