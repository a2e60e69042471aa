//! Execution of one machine's share of a load.

use std::sync::{Arc, OnceLock};

use anyhow::ensure;
use hmesh_cluster::parallel::{join_thread, map_chunks_parallel};
use hmesh_cluster::{Cluster, Process, get_unix_ms};

use super::failover::execute_failovers;
use super::inspection::{collect_node_alerts, collect_scores};
use super::monitor::{follow_alerts, sample_resources, wait_for_membership};
use super::options::Scenario;
use super::plan::Plan;
use super::record::{Record, SenderRecord};
use super::schedule::Schedule;
use super::sender::Sender;

/// A thread then needs about as much CPU as a node. On a saturated host each thread gets an equal
/// share, so a busier one would send late, and its delay would count as the nodes' latency.
const NODES_PER_THREAD: usize = 16;

/// Sends the events of the local nodes, causes their faults, and records what happens.
pub fn run_load(cluster: &Cluster, plan: Plan) -> anyhow::Result<Record> {
    let lateness_ms = get_unix_ms() - plan.start_ms;
    ensure!(
        lateness_ms <= 0,
        "the start time passed {lateness_ms} ms ago"
    );
    ensure!(
        plan.options.aged_millions.is_none() || plan.options.history_end_ms.is_some(),
        "only `hmesh bench SCENARIO` and `hmesh load run` send the history of --aged-millions"
    );
    let rules = cluster
        .get_rules_directory()
        .map(|path| hmesh_rules::read_rule_directory(&path))
        .transpose()?;
    ensure!(
        plan.options
            .workload
            .build_rule_sources()
            .iter()
            .all(|source| rules
                .iter()
                .flatten()
                .any(|other| other.text == source.text)),
        "the cluster must run the rules that `hmesh load rules` writes"
    );
    let mut record = Record::new(&plan, cluster.get_machine());
    let sender = Arc::new(Sender::new(plan, cluster.get_token()));
    let plan = &sender.plan;
    let (nodes, console) = cluster.split_console(cluster.get_local_members());
    let get_own_cpu_ms = || {
        Process::get_current()
            .get_usage()
            .map_or(0, |usage| usage.cpu_ms)
    };
    let initial_cpu_ms = get_own_cpu_ms();
    let drained_ms = OnceLock::new();

    let schedule = &Schedule::new(plan);
    let inspects_nodes = plan.options.scenario == Scenario::Promises;
    let mut results = Vec::new();
    std::thread::scope(|scope| {
        let samples = scope.spawn(|| sample_resources(cluster, plan));
        let alerts = console.map(|_| scope.spawn(|| follow_alerts(cluster, plan, &drained_ms)));
        let node_alerts =
            inspects_nodes.then(|| scope.spawn(|| collect_node_alerts(cluster, plan, &drained_ms)));
        let cut = plan.cut.as_ref().map(|cut| {
            scope.spawn(|| (cut.execute(cluster), wait_for_membership(cluster, schedule)))
        });
        let faults: Vec<_> = (0..plan.faults.len())
            .filter(|&index| cluster.is_local(plan.faults[index].member))
            .map(|index| scope.spawn(move || schedule.execute_fault(cluster, index)))
            .collect();
        let failovers = (plan.options.scenario == Scenario::Failover)
            .then(|| scope.spawn(|| execute_failovers(cluster, plan)));

        for (sender_record, result) in run_senders(&sender, &nodes) {
            record.senders.push(sender_record);
            results.push(result);
        }
        drained_ms.get_or_init(get_unix_ms);
        record.generator_cpu_ms = get_own_cpu_ms() - initial_cpu_ms;
        (record.samples, record.machine_samples) = join_thread(samples);
        for fault in faults {
            results.push(join_thread(fault).map(|fault| record.faults.push(fault)));
        }
        if let Some(faults) = failovers.map(join_thread) {
            results.push(faults.map(|faults| record.faults.extend(faults)));
        }
        if let Some((period_ms, whole_ms)) = cut.map(join_thread) {
            results.push(period_ms.map(|period_ms| record.cut_ms = Some(period_ms)));
            results.push(
                whole_ms
                    .map(|whole_ms| record.membership_whole_ms = vec![(record.machine, whole_ms)]),
            );
        }
        if let Some(alerts) = alerts.map(join_thread) {
            results.push(alerts.map(|alerts| record.alerts = alerts));
        }
        if let Some(alerts) = node_alerts.map(join_thread) {
            results.push(alerts.map(|alerts| (record.node_alerts, record.node_verdicts) = alerts));
        }
    });
    if inspects_nodes {
        results.push(
            collect_scores(cluster, plan, &record.faults).map(|scores| record.scores = scores),
        );
    }
    let crashes = cluster
        .get_local_members()
        .into_iter()
        .filter_map(|member| cluster.require_process(member).err());
    let errors = crashes.chain(results.into_iter().filter_map(Result::err));
    record.errors = errors.map(|error| format!("{error:#}")).collect();
    Ok(record)
}

/// Each thread has its own runtime, so that no socket waits for another thread to be scheduled.
fn run_senders(sender: &Arc<Sender>, nodes: &[usize]) -> Vec<(SenderRecord, anyhow::Result<()>)> {
    map_chunks_parallel(nodes, NODES_PER_THREAD, |nodes| {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .expect("cannot create a runtime")
            .block_on(run_sender_tasks(sender, nodes))
    })
}

async fn run_sender_tasks(
    sender: &Arc<Sender>,
    nodes: &[usize],
) -> Vec<(SenderRecord, anyhow::Result<()>)> {
    let mut tasks = tokio::task::JoinSet::new();
    for &node in nodes {
        let sender = Arc::clone(sender);
        tasks.spawn(async move {
            let mut record = SenderRecord {
                node,
                ..SenderRecord::default()
            };
            let result = sender.send_batches(&mut record).await;
            (record, result)
        });
    }
    tasks.join_all().await
}
