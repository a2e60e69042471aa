//! Runs the `[[input]]` sections, and applies their changes at SIGHUP.
//!
//! An input whose section is unchanged keeps its port and its connections. Any other stops as it does at a
//! shutdown, so it loses nothing that it has acknowledged.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hmesh_runtime::reload::{ConfigWatcher, log_reload_error};
use hmesh_runtime::service::Service;
use hmesh_runtime::tls::ServerTls;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::file::{FileInputs, open_file_inputs};
use super::{check_input, start_input};
use crate::config::{InputConfig, InputKind};
use crate::pipeline::Ingestor;

/// A TCP input closes its port at once. Its connections may take longer than this to end.
const CONNECTION_DRAIN_TIMEOUT: Duration = Duration::from_millis(200);
const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(20);

fn encode_section(config: &InputConfig) -> String {
    serde_json::json!(config).to_string()
}

fn describe_section(index: usize) -> String {
    format!("[[input]] number {}", index + 1)
}

/// Fails if a node would refuse `configs`. It binds no port.
pub fn check_inputs(configs: &[InputConfig]) -> anyhow::Result<()> {
    (configs.iter().enumerate()).try_for_each(|(index, config)| {
        check_input(config).with_context(|| describe_section(index))
    })
}

struct RunningInput {
    config: InputConfig,
    tls: Option<ServerTls>,
    stop: CancellationToken,
    has_stopped: CancellationToken,
}

struct Supervisor {
    ingestor: Arc<Ingestor>,
    data_directory: PathBuf,
    shutdown: CancellationToken,
    inputs: Vec<RunningInput>,
    /// What the running file inputs share. It depends on all of their sections.
    file_inputs: Option<Arc<FileInputs>>,
    tasks: JoinSet<anyhow::Result<()>>,
}

impl Supervisor {
    /// Starts those of `configs` that do not run yet. Returns the first error after it has tried all.
    fn start_missing_inputs(&mut self, configs: &[InputConfig]) -> anyhow::Result<()> {
        let file_inputs = match &self.file_inputs {
            Some(file_inputs) => file_inputs.clone(),
            None => (self.file_inputs)
                .insert(open_file_inputs(configs, &self.data_directory)?)
                .clone(),
        };
        let mut running = Vec::from_iter(
            self.inputs
                .iter()
                .map(|input| encode_section(&input.config)),
        );
        let mut result = Ok(());
        for (index, config) in configs.iter().enumerate() {
            if remove_section(&mut running, config) {
                continue;
            }
            let (stop, has_stopped) = (self.shutdown.child_token(), CancellationToken::new());
            match start_input(&self.ingestor, config, &file_inputs, stop.clone()) {
                Ok((task, tls)) => {
                    let guard = has_stopped.clone().drop_guard();
                    self.tasks.spawn(async move {
                        let _guard = guard;
                        task.await
                    });
                    self.inputs.push(RunningInput {
                        config: config.clone(),
                        tls,
                        stop,
                        has_stopped,
                    });
                }
                Err(error) => result = result.and(Err(error.context(describe_section(index)))),
            }
        }
        result
    }

    async fn stop_removed_inputs(&mut self, configs: &[InputConfig]) {
        let is_file = |config: &&InputConfig| config.kind == InputKind::File;
        let running_files = self
            .inputs
            .iter()
            .map(|input| &input.config)
            .filter(is_file);
        let have_files_changed = (running_files.map(encode_section))
            .ne(configs.iter().filter(is_file).map(encode_section));
        let kept = (configs.iter()).filter(|config| !(have_files_changed && is_file(config)));
        let mut kept = Vec::from_iter(kept.map(encode_section));
        let removed = Vec::from_iter(
            (self.inputs).extract_if(.., |input| !remove_section(&mut kept, &input.config)),
        );
        removed.iter().for_each(|input| input.stop.cancel());
        for input in removed {
            let stopped = input.has_stopped.cancelled();
            match input.config.kind {
                InputKind::File | InputKind::SyslogUdp => stopped.await,
                _ => drop(tokio::time::timeout(CONNECTION_DRAIN_TIMEOUT, stopped).await),
            }
        }
        // A thread that decompresses an archive outlasts its input, and may still write the registry.
        if let Some(file_inputs) = self.file_inputs.take_if(|_| have_files_changed) {
            while Arc::strong_count(&file_inputs) > 1 {
                tokio::time::sleep(THREAD_POLL_INTERVAL).await;
            }
        }
    }

    /// An error leaves the previous sections in use.
    async fn reload_inputs(&mut self, configs: &[InputConfig]) -> anyhow::Result<()> {
        check_inputs(configs)?;
        let previous = Vec::from_iter(self.inputs.iter().map(|input| input.config.clone()));
        self.stop_removed_inputs(configs).await;
        if let Err(error) = self.start_missing_inputs(configs) {
            self.stop_removed_inputs(&previous).await;
            if let Err(error) = self.start_missing_inputs(&previous) {
                tracing::error!(
                    error = format!("{error:#}"),
                    "cannot start a previous input again"
                );
            }
            return Err(error);
        }
        (self.inputs.iter())
            .filter_map(|input| input.tls.as_ref().zip(input.config.tls.as_ref()))
            .try_for_each(|(tls, config)| tls.reload(config))
    }

    /// Returns when all inputs have stopped after the shutdown, or one has failed.
    async fn run(mut self, mut watcher: ConfigWatcher<Vec<InputConfig>>) -> anyhow::Result<()> {
        loop {
            let configs = tokio::select! {
                configs = watcher.wait_for_reload() => configs,
                Some(result) = self.tasks.join_next() => {
                    result??;
                    continue;
                }
            };
            let Some(configs) = configs else { break };
            match self.reload_inputs(&configs).await {
                Ok(()) => tracing::info!(input_count = configs.len(), "reloaded the inputs"),
                Err(error) => log_reload_error(&error),
            }
        }
        while let Some(result) = self.tasks.join_next().await {
            result??;
        }
        Ok(())
    }
}

/// Removes one occurrence of `config` from `sections`, and returns whether there was one.
fn remove_section(sections: &mut Vec<String>, config: &InputConfig) -> bool {
    let section = encode_section(config);
    let index = sections.iter().position(|other| *other == section);
    index.map(|index| sections.remove(index)).is_some()
}

/// Binds the ports of `configs` and starts following their files. After SIGHUP, `load_configs` gives their successors.
pub fn start_inputs(
    service: &mut Service,
    ingestor: Arc<Ingestor>,
    data_directory: &Path,
    configs: &[InputConfig],
    load_configs: fn(&Path) -> anyhow::Result<Vec<InputConfig>>,
) -> anyhow::Result<()> {
    let mut supervisor = Supervisor {
        ingestor,
        data_directory: data_directory.to_owned(),
        shutdown: service.shutdown.clone(),
        inputs: Vec::new(),
        file_inputs: None,
        tasks: JoinSet::new(),
    };
    supervisor.start_missing_inputs(configs)?;
    service.spawn_task(supervisor.run(service.watch_config(load_configs)));
    Ok(())
}
