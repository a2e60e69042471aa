//! The problems that a node reports to the consoles.

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_proto::Problem;
use hmesh_runtime::data_directory::replace_file;
use hmesh_runtime::driver::MeshHandle;

use crate::pipeline::{Ingestor, InputProblem, InputProblemKind};

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// More than the programs that are counted.
const MAX_PROBLEMS_PER_KIND: usize = 128;
const HOSTS_FILE_NAME: &str = "hosts-v1.json";
const HOSTS_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Every daemon writes a few lines that no format knows, so a console lists a program only from this many
/// within one to two [`LINE_COUNT_PERIOD`]s.
const MIN_UNRECOGNISED_LINES: i64 = 100;
const LINE_COUNT_PERIOD: Duration = Duration::from_mins(30);

/// The counts of unrecognised lines, by program, at the starts of the last two periods.
struct LineBaselines(VecDeque<(Instant, HashMap<String, i64>)>);

impl LineBaselines {
    fn new(now: Instant) -> Self {
        Self([(now, HashMap::new())].into())
    }

    /// Removes from `problems` the programs that have had few unrecognised lines lately.
    fn retain_lasting(&mut self, problems: &mut Vec<InputProblem>, now: Instant) {
        let is_line_count =
            |problem: &InputProblem| problem.kind == InputProblemKind::UnrecognisedLines;
        if now - self.0[0].0 >= LINE_COUNT_PERIOD {
            let counts = problems.iter().filter(|problem| is_line_count(problem));
            self.0.push_front((
                now,
                counts
                    .map(|problem| (problem.subject.clone(), problem.value))
                    .collect(),
            ));
            self.0.truncate(2);
        }
        let (_, baseline) = &self.0[self.0.len() - 1];
        problems.retain(|problem| {
            !is_line_count(problem)
                || problem.value - baseline.get(&problem.subject).unwrap_or(&0)
                    >= MIN_UNRECOGNISED_LINES
        });
    }
}

/// Passes the problems of the inputs to the mesh. It never completes.
pub async fn report_problems(ingestor: Arc<Ingestor>, mesh: MeshHandle) {
    let node = mesh.run_query(|mesh| mesh.get_status()).node;
    let mut baselines = LineBaselines::new(Instant::now());
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let now = Instant::now();
        ingestor.access_hosts(|hosts| {
            let moved =
                mesh.search_hosts(hosts.take_due_searches(now), hosts.build_arrival_test(now));
            hosts.forget_hosts(&moved, now);
        });
        let mut problems = ingestor.get_health(MAX_PROBLEMS_PER_KIND).problems;
        baselines.retain_lasting(&mut problems, now);
        let problems = problems.into_iter().map(|problem| Problem {
            kind: serde_json::json!(problem.kind)
                .as_str()
                .unwrap_or_default()
                .to_owned(),
            node: node.clone(),
            subject: problem.subject,
            value: problem.value,
        });
        mesh.run_query(|mesh| mesh.set_problems(problems.collect()));
    }
}

/// Restores the hosts that sent to this node before its start. The returned future saves them
/// regularly, and never completes.
pub fn persist_hosts(ingestor: Arc<Ingestor>, data_directory: PathBuf) -> impl Future<Output = ()> {
    let path = data_directory.join(HOSTS_FILE_NAME);
    // A damaged file only delays the next report of a silent host.
    let saved = serde_json::from_slice(&std::fs::read(&path).unwrap_or_default());
    ingestor.access_hosts(|hosts| hosts.restore_hosts(saved.unwrap_or_default(), Instant::now()));
    async move {
        let mut has_failed = false;
        loop {
            tokio::time::sleep(HOSTS_SAVE_INTERVAL).await;
            let (hosts, path) = (
                ingestor.access_hosts(|hosts| hosts.save_hosts(Instant::now())),
                path.clone(),
            );
            let task = tokio::task::spawn_blocking(move || {
                replace_file(&path, &serde_json::to_vec(&hosts)?)
            });
            let result = task.await.expect("saving the hosts panicked");
            if !std::mem::replace(&mut has_failed, result.is_err())
                && let Err(error) = result
            {
                tracing::warn!(file = HOSTS_FILE_NAME, %error, "cannot save the hosts that send to this node");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_is_reported_only_while_it_has_many_unrecognised_lines() {
        let start = Instant::now();
        let (mut baselines, mut reports) = (LineBaselines::new(start), Vec::new());
        for minute in 0..200 {
            let counts = [("sshd", 3 + minute / 10), ("winch", 50 * minute.min(70))];
            let mut problems = Vec::from(counts.map(|(program, value)| InputProblem {
                kind: InputProblemKind::UnrecognisedLines,
                subject: program.to_owned(),
                value,
                sample: None,
            }));
            baselines.retain_lasting(&mut problems, start + Duration::from_mins(minute as u64));
            reports.extend(
                problems
                    .into_iter()
                    .map(|problem| (problem.subject, minute)),
            );
        }
        assert_eq!(
            reports,
            Vec::from_iter((2..120).map(|minute| ("winch".to_owned(), minute)))
        );
    }
}
