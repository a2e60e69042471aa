//! The measured node.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use hmesh_cluster::{ScopedCluster, Topology, Usage, sum_metric};
use hmesh_node::config::NodeConfig;
use hmesh_rules::RuleSource;
use reqwest::StatusCode;

use super::clients::{Input, Ports, encode_otlp_request, write_lines};
use super::comparison::Receiver;

/// The measured node has two peers, so that its cost includes signing and broadcasting.
pub(super) const SITE_NODE_COUNT: usize = 3;
/// The records in one request of an OpenTelemetry Collector, whose default is up to 8,192.
const OTLP_BATCH_SIZE: usize = 1000;

/// The first node of a site, with one input besides HTTP.
pub(super) struct Node {
    pub(super) cluster: ScopedCluster,
    pub(super) ports: Ports,
    /// Keeps connections alive, as log shippers do. The cluster's own client does not.
    http: reqwest::blocking::Client,
    log_path: PathBuf,
}

impl Node {
    /// `settings` is TOML that is appended to the node's configuration.
    pub(super) fn start(
        executable: &Path,
        rules: &[RuleSource],
        input: Input,
        settings: &str,
    ) -> anyhow::Result<Self> {
        let topology = Topology::from_sizes(&[("port", 1, SITE_NODE_COUNT)])?;
        let cluster =
            ScopedCluster::create(None, &topology, rules, std::path::absolute(executable)?)?;
        cluster.destroy_on_signal()?;
        for member in cluster.get_local_members() {
            remove_optional_settings(&cluster.get_config_path(member))?;
        }
        let (ports, log_path) = (
            Ports::allocate()?,
            cluster.get_directory().join("input.log"),
        );
        File::create(&log_path)?;
        let mut config = File::options()
            .append(true)
            .open(cluster.get_config_path(0))?;
        let format_listener =
            |kind, port| format!("[[input]]\ntype = '{kind}'\nlisten = '127.0.0.1:{port}'");
        let section = match input {
            Input::Tcp => format_listener("syslog_tcp", ports.tcp),
            Input::Udp => format_listener("syslog_udp", ports.udp),
            Input::Relp => format_listener("relp", ports.relp),
            Input::Beats => format_listener("beats", ports.beats),
            Input::File => format!("[[input]]\ntype = 'file'\npath = {log_path:?}"),
            Input::Http { .. } | Input::Otlp => String::new(),
        };
        writeln!(config, "\n{settings}\n{section}")?;
        cluster.start_all()?;
        Ok(Self {
            cluster,
            ports,
            http: reqwest::blocking::Client::builder().no_proxy().build()?,
            log_path,
        })
    }

    pub(super) fn get_usage(&self) -> anyhow::Result<Usage> {
        self.cluster
            .get_process(0)
            .and_then(|process| process.get_usage())
            .context("the node has exited")
    }

    fn build_post(&self, path: &str) -> reqwest::blocking::RequestBuilder {
        let url = self.cluster.get_client(0).url + path;
        self.http.post(url).bearer_auth(self.cluster.get_token())
    }

    /// Returns whether `body` was acknowledged, rather than refused with 429.
    pub(super) fn post_body(&self, body: Bytes) -> anyhow::Result<bool> {
        let response = self.build_post("/v1/events").body(body).send()?;
        let (status, text) = (response.status(), response.text()?);
        ensure!(
            status == StatusCode::TOO_MANY_REQUESTS || text.contains(r#""rejected":[]"#),
            "the node answered {status}: {text}"
        );
        Ok(status.is_success())
    }
}

impl Receiver for Node {
    fn get_pid(&self) -> anyhow::Result<i32> {
        Ok(self
            .cluster
            .get_process(0)
            .context("the node has exited")?
            .pid)
    }

    fn count_matches(&self) -> anyhow::Result<usize> {
        let metrics = self.cluster.get_client(0).get_text("/metrics")?;
        let rejected_count = sum_metric(&metrics, "hmesh_ingest_rejected_events_total", "");
        ensure!(
            rejected_count == 0.0,
            "the node rejected {rejected_count} lines"
        );
        Ok(sum_metric(&metrics, "hmesh_ingest_contributions_total", "") as usize)
    }

    fn send_lines(
        &self,
        input: Input,
        lines: &[String],
        lines_per_s: Option<f64>,
    ) -> anyhow::Result<()> {
        match input {
            Input::Http { batch_size } => {
                super::clients::send_batches(lines, batch_size, lines_per_s, |batch| {
                    ensure!(
                        self.post_body(batch.join("\n").into())?,
                        "the node refused its only request"
                    );
                    Ok(())
                })
            }
            Input::Otlp => lines.chunks(OTLP_BATCH_SIZE).try_for_each(|batch| {
                let request = self
                    .build_post("/v1/logs")
                    .header("content-type", "application/x-protobuf");
                request
                    .body(encode_otlp_request(batch))
                    .send()?
                    .error_for_status()?
                    .bytes()?;
                Ok(())
            }),
            Input::File => write_lines(File::options().append(true).open(&self.log_path)?, lines),
            _ => self.ports.send_lines(input, lines, lines_per_s),
        }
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
    config.retain(|_, value| value.as_table().is_none_or(|section| !section.is_empty()));
    Ok(std::fs::write(config_path, config.to_string())?)
}
