//! The event loop, which does for every host what the node's driver does for one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use hmesh_correlate::{Extractor, Fact, Observation, ObservationOrigin, RuleSet};
use hmesh_event::MAX_FUTURE_MS;
use hmesh_identity::Uplink;
use hmesh_proto::{Output, SubmitError, VerdictOutcome};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::alert_store::ConsoleStore;
use crate::fault::ALERT_COMMIT_MS;
use crate::follower::FOLLOWER_PREFIX;
use crate::history::{History, Publication, Quarantine, ScoreReply, ServedAlert, Submission};
use crate::host::{Host, Input, Request};
use crate::network::{Network, ProcessState, TransportEvent};
use crate::operator::Office;
use crate::pack::get_publication_index;
use crate::scheduler::Scheduler;
use crate::workload::EPOCH_MS;
use crate::{Action, Event, HostFault, HostIndex, Pack, RuleKind, Scenario, Topology};

/// A query that is the first to read a corrupt index is refused. A client repeats it after this.
const QUERY_RETRY_MS: i64 = 8000;

/// Half a chunk, so that every full chunk is sampled.
const QUERY_STRIDE: usize = 32;
/// Counted over all nodes that are asked. Only the scanner of the 6,000-node fleet exceeds it.
const MAX_QUERIES_PER_KEY: usize = 6400;

/// The invariants of the logs are the costly ones, so they are checked after every so many steps.
const LOG_CHECK_STRIDE: u64 = 32;

enum WorldEvent {
    Boot(HostIndex),
    /// These hold an index in `Scenario::actions`.
    Action(usize),
    FaultEnd(usize),
    Timer(HostIndex),
    SyncCompletion(HostIndex),
    /// A node continues the query of a score that began at the given time.
    ScorePoll(HostIndex, Event, i64),
    /// The console's alert store commits.
    Commit,
}

/// Logs the ids of the episodes of `observations`, which the deciders' log lines use. Site-local keys get wrong ones.
fn log_episode_ids(rules: &RuleSet, observations: &[Observation]) {
    let mut facts = Vec::new();
    for observation in observations {
        rules.derive_facts(observation, &Default::default(), &mut facts);
    }
    for Fact { contribution, .. } in facts {
        let (key, time_ms) = (&contribution.key, contribution.time_ms);
        if let Some(rule) = rules.get_rule(key.rule) {
            let alert_id = hex::encode(rule.get_episode(key, time_ms).get_id());
            let entity = rule.describe_entity(key);
            tracing::debug!(alert_id, ?entity, time_ms = time_ms - EPOCH_MS, "event");
        }
    }
}

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub now_ms: i64,
    pub rng: ChaCha8Rng,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub history: History,
    pub office: Office,
    pub console_store: ConsoleStore,
    /// The `store_id` and the last sequence of a client that follows the console's alerts.
    client_cursor: (String, i64),
    /// The pack with which every process starts.
    pub first_rules: Arc<RuleSet>,
    scheduler: Scheduler<WorldEvent>,
    pub extractor: Extractor,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let topology = &scenario.topology;
        let mut rng = ChaCha8Rng::seed_from_u64(!scenario.seed);
        let (office, credentials) = Office::enrol_fleet(topology, &mut rng);
        let sources = scenario.insert_responses(Pack::default().build_sources(
            scenario.omitted_rules,
            scenario.has_followers,
            0,
        ));
        let first_rules = Arc::new(RuleSet::compile(&sources).expect("rules.yml is valid"));
        let mut scheduler = Scheduler::default();
        for host in topology.get_hosts() {
            scheduler.schedule_event(rng.random_range(0..1000), WorldEvent::Boot(host));
        }
        for (index, (time_ms, _)) in scenario.actions.iter().enumerate() {
            scheduler.schedule_event(*time_ms, WorldEvent::Action(index));
        }
        World {
            scenario,
            now_ms: 0,
            hosts: (credentials.into_iter().enumerate())
                .map(|(host, credentials)| Host::new(credentials, topology.get_retention_ms(host)))
                .collect(),
            network: Network::new(topology.clone(), ChaCha8Rng::from_rng(&mut rng)),
            rng,
            history: History {
                publications: vec![Publication {
                    pack: Pack::default(),
                    command_index: None,
                    is_accepted: true,
                }],
                has_followers: scenario.has_followers,
                ..History::default()
            },
            office,
            console_store: ConsoleStore::new(),
            client_cursor: Default::default(),
            scheduler,
            extractor: Extractor::new(first_rules.clone()),
            first_rules,
        }
    }

    fn run_until(&mut self, end_ms: i64) {
        loop {
            self.now_ms = end_ms
                .min(self.scheduler.peek_time())
                .min(self.network.peek_time());
            self.network.now_ms = self.now_ms;
            if self.now_ms == end_ms {
                break;
            } else if self.network.peek_time() == self.now_ms {
                self.network.run_event();
            } else if let Some(event) = self.scheduler.pop_event() {
                self.run_event(event);
            }
            while let Some((host, event)) = self.network.delivered.pop_front() {
                self.handle_input(host, Input::Transport(event));
            }
        }
    }

    pub fn run(mut self) -> History {
        self.network.coalesces_messages = self.scenario.coalesces_messages;
        self.record_period(i64::MIN);
        if self.scenario.processor_bytes_per_ms.is_some() {
            let periods = (0..self.hosts.len()).map(|host| (usize::MAX, host, 0..i64::MAX));
            self.history.slow_periods.extend(periods);
        }
        let end_ms = self.scenario.compute_deadline_ms();
        self.run_until(end_ms);
        let alert_count = self.history.alerts.len();
        self.follow_alerts();
        let (console_follower_alerts, console_alerts) =
            (self.console_store.list_alerts(0).alerts.into_iter())
                .partition(|stored| stored.alert.rule.starts_with(FOLLOWER_PREFIX));
        self.history.console_findings = self.console_store.list_findings();
        self.history.final_publication_indexes = (self.hosts.iter().enumerate())
            .filter_map(|(index, host)| {
                let process = host.process.as_ref().filter(|_| host.is_healthy())?;
                Some((index, get_publication_index(&process.mesh.get_rules())))
            })
            .collect();
        self.record_final_blocks();
        self.history.final_identities = (self.hosts.iter().enumerate())
            .filter(|(_, host)| host.is_healthy())
            .map(|(index, host)| {
                let identity = host.credentials.identity().clone();
                (index, (identity, host.key_index == 0))
            })
            .collect();
        self.record_final_responses();
        for process in self.hosts.iter().filter_map(|host| host.process.as_ref()) {
            for counter in process.mesh.get_metrics().counters {
                *self.history.final_counters.entry(counter.name).or_default() +=
                    counter.value as u64;
            }
        }
        // A leaf answers from a holder's store.
        let has_own_store =
            |host: &Host| (host.process.iter()).all(|process| process.mesh.lists_verdicts());
        self.history.final_alert_indexes = (self.scenario.topology.get_nodes())
            .filter(|&node| self.hosts[node].is_healthy() && has_own_store(&self.hosts[node]))
            .map(|node| (node, self.hosts[node].alert_indexes.clone()))
            .collect();
        if self.scenario.queries_scores {
            self.query_all_scores();
            self.run_until(end_ms + QUERY_RETRY_MS);
            self.query_all_scores();
        }
        // A query can trigger a repair, so alerts served after `end_ms` do not count.
        self.history.alerts.truncate(alert_count);
        History {
            end_ms,
            console_alerts,
            console_follower_alerts,
            ..self.history
        }
    }

    /// Asks every node for the scores of a sample of each request that its site received.
    fn query_all_scores(&mut self) {
        let mut query_counts = BTreeMap::<_, usize>::new();
        let mut admit_query = |event: &Event, node_count: usize| {
            let query_count = query_counts.entry((event.rule, event.entity)).or_default();
            *query_count += node_count;
            *query_count <= MAX_QUERIES_PER_KEY
        };
        for index in 0..self.history.submissions.len() {
            let submission = &self.history.submissions[index];
            let peers = self.scenario.topology.get_peers(submission.host);
            let events: Vec<_> = submission
                .events
                .iter()
                .step_by(QUERY_STRIDE)
                .copied()
                .filter(|event| admit_query(event, peers.len()))
                .collect();
            for peer in peers {
                events
                    .iter()
                    .for_each(|&event| self.query_score(peer, event, true, None));
            }
        }
    }

    /// Reads the console's new alerts as a client does, which starts again at a new `store_id`.
    fn follow_alerts(&mut self) {
        let (store_id, sequence) = &mut self.client_cursor;
        let mut listing = self.console_store.list_alerts(*sequence);
        if listing.store_id != *store_id {
            listing = self.console_store.list_alerts(0);
            (*store_id, *sequence) = (listing.store_id, 0);
        }
        for stored in listing.alerts {
            *sequence = stored.sequence;
            self.history.followed_ids.insert(stored.alert.id);
        }
    }

    pub fn enter_span(&self, host: HostIndex) -> tracing::span::EnteredSpan {
        tracing::info_span!(parent: None, "", ms = self.now_ms, host).entered()
    }

    fn run_event(&mut self, event: WorldEvent) {
        let now_ms = self.now_ms;
        let take_if_due =
            |time_ms: &mut Option<i64>| time_ms.take_if(|time_ms| *time_ms == now_ms).is_some();
        match event {
            WorldEvent::Boot(host) => {
                self.apply_host_faults(host);
                self.record_period(now_ms);
            }
            WorldEvent::Action(index) => self.run_action(index),
            WorldEvent::FaultEnd(id) => {
                tracing::info!(ms = now_ms, id, "end of {:?}", self.scenario.actions[id].1);
                self.end_fault(id);
            }
            WorldEvent::Timer(host) => {
                if self.hosts[host]
                    .process
                    .as_mut()
                    .is_some_and(|process| take_if_due(&mut process.timer_ms))
                {
                    self.handle_input(host, Input::Timeout);
                }
            }
            WorldEvent::ScorePoll(host, event, started_ms) => {
                self.query_score(host, event, false, Some(started_ms))
            }
            WorldEvent::Commit => {
                let console = &mut self.hosts[self.scenario.topology.get_console()];
                if (console.process.as_mut())
                    .is_some_and(|process| take_if_due(&mut process.commit_ms))
                {
                    self.follow_alerts();
                }
            }
            WorldEvent::SyncCompletion(index) => {
                let host = &mut self.hosts[index];
                if let Some(process) = &mut host.process
                    && take_if_due(&mut process.sync_completion_ms)
                {
                    host.disk.complete_sync();
                    if let Ok(result) = process.sync_results.try_recv() {
                        self.handle_input(index, Input::Synced(result));
                    }
                    self.schedule_sync_completion(index);
                }
            }
        }
    }

    fn run_action(&mut self, index: usize) {
        let action = &self.scenario.actions[index].1;
        tracing::info!(ms = self.now_ms, id = index, "{action:?}");
        match action {
            Action::Send(host, _) | Action::SendLines(host, ..)
                if self.hosts[*host].process.is_none() => {}
            Action::Send(host, events) | Action::SendLines(host, events, _) => {
                let submission = Submission {
                    host: *host,
                    events: events.clone(),
                    line_form: match action {
                        Action::SendLines(.., form) => Some(*form),
                        _ => None,
                    },
                    sent_ms: self.now_ms,
                    pack: Pack::default(),
                    publication_index: 0,
                    key_index: self.hosts[*host].key_index,
                    acknowledged_ms: None,
                    is_site_full: false,
                    is_throttled: false,
                };
                self.history.submissions.push(submission);
                self.handle_input(*host, Input::Submission(self.history.submissions.len() - 1));
            }
            Action::QueryScore(host, event) => {
                self.query_score(*host, *event, true, None);
                if self.scenario.checks_complete_scores {
                    self.query_score(*host, *event, true, Some(self.now_ms));
                }
            }
            Action::Command(server, command) => self.run_command(index, *server, *command),
            Action::Reenrol { host, keeps_disk } => self.reenrol_host(*host, *keeps_disk),
            Action::SetRetention(host, retention_ms) => {
                self.hosts[*host].retention_ms = *retention_ms
            }
            Action::BackUpDisks => {
                self.console_store.back_up_store();
                for host in &mut self.hosts {
                    host.backup = (host.disk.take_snapshot(), host.alert_indexes.clone());
                }
            }
            Action::Inject { fault, duration_ms } => {
                self.scheduler
                    .schedule_event(self.now_ms + duration_ms, WorldEvent::FaultEnd(index));
                self.start_fault(index, fault);
            }
        }
    }

    /// With `started_ms`, the query awaits the members' evidence as the HTTP API does, and can be complete.
    fn query_score(
        &mut self,
        index: HostIndex,
        event: Event,
        may_forward: bool,
        started_ms: Option<i64>,
    ) {
        let host = &mut self.hosts[index];
        let now = host.read_clocks(self.now_ms);
        // A node may have either version of a changed rule.
        if let (ProcessState::Running, Some(process)) =
            (host.get_process_state(), &mut host.process)
            && !RuleKind::CHANGED.contains(&event.rule)
            && started_ms.is_none_or(|started_ms| process.started_ms <= started_ms)
        {
            let observation = &event.extract_observations(&mut self.extractor)[0];
            let mut facts = Vec::new();
            let identity = host.credentials.identity();
            let origin = ObservationOrigin {
                site_name: &identity.site_name,
                is_satellite: identity.uplink == Uplink::Satellite,
                ..Default::default()
            };
            (self.first_rules.find_rule(event.rule.get_name()))
                .expect("the first pack has every unchanged rule")
                .derive_facts(observation, &origin, &mut facts);
            let contribution = &facts[0].contribution;
            let reply = (process.mesh).get_score(&contribution.key, contribution.time_ms);
            let lookup = hmesh_proto::Lookup::Score(contribution.key.clone(), contribution.time_ms);
            // A node forwards the query once if only the archives have its evidence.
            if let Some(archive) = process.mesh.find_holder(&lookup).filter(|_| may_forward) {
                let is_archive = |host: &Host| host.credentials.identity().node == archive;
                let archive_index = self
                    .hosts
                    .iter()
                    .position(is_archive)
                    .expect("an archive is a host");
                return self.query_score(archive_index, event, false, started_ms);
            }
            let mut has_arrived = false;
            if let Some(started_ms) = started_ms {
                let age_ms = self.now_ms - started_ms;
                let Poll::Ready(result) = process.mesh.poll_evidence(now, &lookup, age_ms) else {
                    let poll = WorldEvent::ScorePoll(index, event, started_ms);
                    (self.scheduler).schedule_event(self.now_ms + 1 + age_ms / 8, poll);
                    return self.handle_input(index, Input::Timeout);
                };
                has_arrived = result;
            }
            self.history.scores.push(ScoreReply {
                host: index,
                time_ms: self.now_ms,
                event,
                score: reply.as_ref().map(|reply| reply.score),
                is_complete: has_arrived && reply.is_some_and(|reply| reply.complete),
            });
        }
    }

    pub fn handle_input(&mut self, index: HostIndex, input: Input) {
        let is_stuttering =
            self.hosts[index].has_fault(|fault| matches!(fault, HostFault::Stutter { .. }));
        let _span = self.enter_span(index);
        let Some(input) = self.hosts[index].take_due_input(
            input,
            self.now_ms,
            self.scenario.processor_bytes_per_ms,
        ) else {
            let process = self.hosts[index].process.as_mut().expect("it is busy");
            let timer_ms = process.busy_until_ms;
            if process.timer_ms.replace(timer_ms) != Some(timer_ms) {
                (self.scheduler).schedule_event(timer_ms, WorldEvent::Timer(index));
            }
            return;
        };
        let now = self.hosts[index].read_clocks(self.now_ms);
        let state = self.hosts[index].get_process_state();
        let peer_identity = match input {
            Input::Transport(TransportEvent::Connected { peer, .. }) => {
                Some(self.hosts[peer].credentials.identity().clone())
            }
            _ => None,
        };
        let Host {
            process: Some(process),
            alert_indexes,
            credentials,
            ..
        } = &mut self.hosts[index]
        else {
            return;
        };
        if state == ProcessState::Paused {
            return process.deferred_inputs.push(input);
        }
        let (mesh, history) = (&mut process.mesh, &mut self.history);
        if let Input::Transport(
            TransportEvent::Message(_, payload) | TransportEvent::Probe { payload, .. },
        ) = &input
        {
            history.traffic_hash =
                xxh3_64_with_seed(payload, history.traffic_hash ^ self.now_ms as u64);
        }
        match input {
            Input::Transport(TransportEvent::Connected { connection, peer }) => {
                tracing::debug!(connection = connection.0, peer, "connected");
                mesh.handle_connected(
                    now,
                    connection,
                    peer_identity.expect("it was looked up above"),
                    Topology::get_address(peer),
                );
            }
            Input::Transport(TransportEvent::Closed(connection)) => {
                tracing::debug!(connection = connection.0, "closed");
                mesh.handle_closed(now, connection);
            }
            Input::Transport(TransportEvent::Message(connection, payload)) => {
                mesh.handle_message(now, connection, &payload)
            }
            Input::Transport(TransportEvent::Probe { peer, payload }) => {
                mesh.handle_probe(now, Topology::get_address(peer), &payload)
            }
            Input::Synced((token, result)) => mesh.handle_synced(now, token, result),
            Input::Submission(submission_index) if mesh.is_replication_behind() => {
                history.submissions[submission_index].is_throttled = true
            }
            Input::Submission(submission_index) => {
                let (submission, rules) =
                    (&mut history.submissions[submission_index], mesh.get_rules());
                submission.publication_index = get_publication_index(&rules);
                submission.pack = history.publications[submission.publication_index].pack;
                // The reply lists the others as rejected.
                let valid_times_ms =
                    now.unix_ms - process.retention_ms..=now.unix_ms + MAX_FUTURE_MS;
                (submission.events)
                    .retain(|event| valid_times_ms.contains(&(EPOCH_MS + event.time_ms)));
                let mut extractor = Extractor::new(rules.clone());
                let observations: Vec<_> = (submission.events.iter())
                    .flat_map(|event| match submission.line_form {
                        Some(form) => form.extract_observations(event, &mut extractor, mesh),
                        None => event.extract_observations(&mut extractor),
                    })
                    .collect();
                if tracing::enabled!(tracing::Level::DEBUG) {
                    log_episode_ids(&rules, &observations);
                }
                match mesh.submit_observations(now, &observations) {
                    Ok(id) => drop(
                        process
                            .submissions
                            .insert(id, Request::Events(submission_index)),
                    ),
                    Err(error) => {
                        submission.is_site_full =
                            matches!(error, SubmitError::ArchivesFull | SubmitError::StandInsFull)
                    }
                }
            }
            Input::Control(command_index, record) => match mesh.submit_control(now, &record) {
                Ok(id) => {
                    (process.submissions).insert(id, Request::Command(command_index));
                    (history.publications.iter_mut())
                        .filter(|publication| publication.command_index == Some(command_index))
                        .for_each(|publication| publication.is_accepted = true);
                }
                Err(error) => tracing::info!(%error, "the command is refused"),
            },
            Input::Annotation(audience, index) => {
                mesh.share_annotation(now, audience, i64::MAX, index.to_le_bytes().into());
            }
            Input::Timeout => mesh.handle_timeout(now),
        }
        let is_console = index == self.scenario.topology.get_console();
        while let Some(output) = mesh.poll_output(now) {
            if is_console && let Output::Verdict { position, outcome } = &output {
                (self.console_store.open_store()).submit(*position, outcome.clone());
                if process.commit_ms.is_none() {
                    let commit_ms = *process.commit_ms.insert(self.now_ms + ALERT_COMMIT_MS);
                    self.scheduler.schedule_event(commit_ms, WorldEvent::Commit);
                }
            }
            match output {
                Output::Network(hmesh_proto::NetworkCommand::SetCertificate(certificate)) => {
                    *credentials = (credentials.renew(&certificate))
                        .expect("a process installs only a renewal of its certificate")
                }
                Output::Network(command) => self.network.execute_command(index, command),
                Output::Acknowledged { submission, result } => {
                    let request = process.submissions.remove(&submission);
                    match request.expect("each submission gets one reply") {
                        Request::Events(index) => {
                            history.submissions[index].acknowledged_ms =
                                result.is_ok().then_some(self.now_ms)
                        }
                        Request::Command(index) => {
                            history.commands[index].is_acknowledged = result.is_ok()
                        }
                    }
                }
                Output::Verdict { position, outcome } => match *outcome {
                    VerdictOutcome::Accepted { alert, .. }
                        if alert.rule.starts_with(FOLLOWER_PREFIX) =>
                    {
                        history.follower_alerts.push(ServedAlert {
                            host: index,
                            time_ms: self.now_ms,
                            position,
                            alert,
                        })
                    }
                    VerdictOutcome::Accepted { alert, .. } => {
                        tracing::info!(alert.id, entity = ?alert.entity, window = %alert.window.start, alert.detected_by, alert.verified, "alert");
                        alert_indexes.push(history.alerts.len());
                        history.alerts.push(ServedAlert {
                            host: index,
                            time_ms: self.now_ms,
                            position,
                            alert,
                        });
                    }
                    VerdictOutcome::Finding { finding, .. } => {
                        tracing::info!(entity = ?finding.entity, window = %finding.window.start, finding.detected_by, "finding");
                        history.findings.push(ServedAlert {
                            host: index,
                            time_ms: self.now_ms,
                            position,
                            alert: finding,
                        });
                    }
                    VerdictOutcome::Quarantined { origin, reason, .. } => {
                        history.quarantines.push(Quarantine {
                            host: index,
                            origin,
                            reason,
                        });
                    }
                    VerdictOutcome::Duplicate | VerdictOutcome::RevocationsApplied => {}
                },
                Output::SingleSource { alert_id, node } => {
                    tracing::info!(alert_id, node, "single source");
                    (history.single_source_marks_ms.entry(alert_id.clone())).or_insert(self.now_ms);
                    self.console_store.mark_single_source(alert_id, node)
                }
                Output::SingleSourceCleared { alert_id } => {
                    history.single_source_marks_ms.remove(&alert_id);
                    self.console_store.clear_single_source(alert_id)
                }
                Output::RulesChanged(_)
                | Output::Command(_)
                | Output::Announcement { .. }
                | Output::LinesRequested { .. }
                | Output::ApiRequested { .. }
                | Output::LookupAnswered { .. } => {}
            }
        }
        if process.commit_ms.is_none() {
            mesh.handle_verdicts_committed();
        }
        process.step_count += 1;
        if let Err(invariant) = mesh.check_invariants(process.step_count % LOG_CHECK_STRIDE == 0) {
            (history.broken_invariants.entry(invariant)).or_insert((self.now_ms, index));
        }
        let deleted = mesh.take_early_deletions();
        // Like a real timer, the simulated one has a resolution of 1 ms.
        let timeout_ms =
            match process.queued_inputs.is_empty() && process.busy_until_ms <= self.now_ms {
                true => mesh.poll_timeout().saturating_add(process.started_ms),
                false => process.busy_until_ms,
            };
        // Between two stops, a process handles all that has queued. So does one whose work is charged.
        let is_draining = (is_stuttering || self.scenario.processor_bytes_per_ms.is_some())
            && !process.queued_inputs.is_empty();
        let timer_ms = timeout_ms.max(self.now_ms + i64::from(!is_draining));
        if process.timer_ms.replace(timer_ms) != Some(timer_ms) {
            self.scheduler
                .schedule_event(timer_ms, WorldEvent::Timer(index));
        }
        self.schedule_sync_completion(index);
        self.hosts[index].last_step_ms = self.now_ms;
        if !deleted.is_empty() {
            self.audit_deletion(index, &deleted);
        }
    }

    fn schedule_sync_completion(&mut self, index: HostIndex) {
        let host = &mut self.hosts[index];
        let max_latency_ms = if host.has_fault(|fault| matches!(fault, HostFault::SlowDisk)) {
            3000
        } else {
            20
        };
        if let Some(process) = &mut host.process
            && process.sync_completion_ms.is_none()
            && host.disk.get_pending_sync_count() > 0
        {
            let time_ms = self.now_ms + self.rng.random_range(1..=max_latency_ms);
            process.sync_completion_ms = Some(time_ms);
            self.scheduler
                .schedule_event(time_ms, WorldEvent::SyncCompletion(index));
        }
    }
}
