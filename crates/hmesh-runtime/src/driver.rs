//! Connects the [`Mesh`] state machine to the transport, the disk and the clock.
//!
//! Request handlers call the mesh directly under a lock, which is uncontended because they run on
//! the driver's thread, and then wake the driver task to process the outputs. Only a busy
//! transport has its own thread, and the task has no tick: it sleeps until the mesh's next deadline.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use hmesh_alerts::{AlertStore, MeshFuture, MeshView};
use hmesh_correlate::{Observation, RuleSet};
use hmesh_identity::{NodeId, PublicKey, Role, Uplink};
use hmesh_net::{AdaptiveTransport, TransportEvent, TransportMetrics};
use hmesh_proto::{
    ControlError, Coverage, HostHash, LineKey, Lookup, LookupAnswer, Mesh, Now, Output, Position,
    ReportPause, RequestId, SilentHosts, SiteReport, Status, SubmissionId, SubmitError, SyncToken,
};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Notify, broadcast, mpsc, oneshot};
use tokio::time::Instant;

use crate::http::answer_member;
use crate::line_store::LineStore;
use crate::processor_time::ProcessorTimer;

/// Transport events that are handled before outputs and timers get a turn.
const MAX_EVENTS_PER_TURN: usize = 256;
/// After a turn that takes this long, as on a contended host, the other sockets are polled.
const LONG_TURN: Duration = Duration::from_millis(15);
/// A backlog gets as much of a turn as all other work took of the last, within these limits. So a
/// storm of decisions cannot starve it, and by itself it delays no request.
const BACKLOG_TIME: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(12);
/// The sleep when the mesh has no deadline.
const MAX_SLEEP_MS: i64 = 3_600_000;

const MAX_QUEUED_ANNOUNCEMENTS: usize = 256;
/// A leaf repeats a request for this long, in which it replaces a failed holder.
pub(crate) const FAILOVER_TIMEOUT: Duration = Duration::from_secs(8);
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(100);

type Lines = Option<Vec<Option<String>>>;

/// A message to the driver task.
pub(crate) enum DriverMessage {
    /// The disk thread has completed a sync.
    Synced(SyncToken, Result<(), String>),
    /// Asks for the transport's counters.
    GetTransportMetrics(oneshot::Sender<TransportMetrics>),
    /// Closes the connections and ends the task.
    Stop,
}

/// The mesh, and the callers that wait for its outputs.
struct DriverState {
    mesh: Mesh,
    submissions: HashMap<SubmissionId, oneshot::Sender<Result<(), SubmitError>>>,
    lookups: HashMap<RequestId, oneshot::Sender<Box<LookupAnswer>>>,
    processor_timer: ProcessorTimer,
}

impl DriverState {
    /// Returns the time of the next input, and tells the mesh how the thread has spent the time until then.
    fn start_input(&mut self, clock: Clock) -> Now {
        let now = clock.get_now();
        if let Some(time) = self.processor_timer.read_if_due(now.monotonic_ms) {
            self.mesh.record_processor_time(now, time);
        }
        now
    }
}

struct SharedDriver {
    state: Mutex<DriverState>,
    clock: Clock,
    has_outputs: Notify,
    has_renewal: Notify,
    announcements: broadcast::Sender<(NodeId, Vec<u8>)>,
    messages: mpsc::UnboundedSender<DriverMessage>,
}

/// Reads both clocks of [`Now`].
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self {
            origin: Instant::now(),
        }
    }

    pub fn get_now(self) -> Now {
        Now {
            monotonic_ms: self.origin.elapsed().as_millis() as i64,
            unix_ms: get_unix_ms(),
        }
    }
}

/// Returns the wall clock in Unix milliseconds.
pub fn get_unix_ms() -> i64 {
    jiff::Timestamp::now().as_millisecond()
}

pub(crate) fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// The pending result of a submission.
pub struct Acknowledgement(oneshot::Receiver<Result<(), SubmitError>>);

impl Acknowledgement {
    /// Returns `Ok` once the submission is on disk.
    pub async fn wait_until_durable(self) -> Result<(), SubmitError> {
        let stopped = || SubmitError::DiskFailure("the process is stopping".into());
        self.0.await.map_err(|_| stopped())?
    }
}

/// A cheap, cloneable reference to the running mesh.
#[derive(Clone)]
pub struct MeshHandle(Arc<SharedDriver>);

impl MeshHandle {
    pub(crate) fn new(
        mesh: Mesh,
        clock: Clock,
        messages: mpsc::UnboundedSender<DriverMessage>,
    ) -> Self {
        let state = DriverState {
            mesh,
            submissions: HashMap::new(),
            lookups: HashMap::new(),
            processor_timer: ProcessorTimer::start(),
        };
        Self(Arc::new(SharedDriver {
            state: Mutex::new(state),
            clock,
            has_outputs: Notify::new(),
            has_renewal: Notify::new(),
            announcements: broadcast::Sender::new(MAX_QUEUED_ANNOUNCEMENTS),
            messages,
        }))
    }

    /// Calls one of the mesh's `get_*` methods, which produce no outputs.
    pub fn run_query<T>(&self, query: impl FnOnce(&mut Mesh) -> T) -> T {
        query(&mut self.0.state.lock().mesh)
    }

    /// Returns the rules in use, which change when a pack is published.
    pub fn get_rules(&self) -> Arc<RuleSet> {
        self.run_query(|mesh| mesh.get_rules())
    }

    fn apply_input<T>(&self, input: impl FnOnce(&mut DriverState, Now) -> T) -> T {
        // The clock is read under the lock, so that the mesh never sees it go backwards.
        let mut state = self.0.state.lock();
        let now = state.start_input(self.0.clock);
        let result = input(&mut state, now);
        drop(state);
        self.0.has_outputs.notify_one();
        result
    }

    pub(crate) fn apply_mesh_input<T>(&self, input: impl FnOnce(&mut Mesh, Now) -> T) -> T {
        self.apply_input(|state, now| input(&mut state.mesh, now))
    }

    /// See [`Mesh::is_resuming`].
    pub fn is_resuming(&self) -> bool {
        self.apply_input(|state, now| state.mesh.is_resuming(now))
    }

    /// See [`Mesh::poll_evidence`].
    pub async fn wait_for_evidence(&self, lookup: &Lookup) -> bool {
        let started_ms = self.0.clock.get_now().monotonic_ms;
        loop {
            let age_ms = match self.apply_input(|state, now| {
                let age_ms = now.monotonic_ms - started_ms;
                (state.mesh.poll_evidence(now, lookup, age_ms), age_ms)
            }) {
                (Poll::Ready(has_arrived), _) => return has_arrived,
                (Poll::Pending, age_ms) => age_ms,
            };
            tokio::time::sleep(Duration::from_millis(1 + age_ms as u64 / 8)).await;
        }
    }

    /// Returns `None` without an answer.
    pub async fn request_lookup(
        &self,
        site: &str,
        node: Option<NodeId>,
        lookup: Lookup,
    ) -> Option<LookupAnswer> {
        let (sender, receiver) = oneshot::channel();
        self.apply_input(|state, now| {
            let request = state.mesh.request_lookup(now, site, node, lookup);
            state.lookups.insert(request, sender);
        });
        Some(*receiver.await.ok()?)
    }

    fn track_submission<E>(
        &self,
        submit: impl FnOnce(&mut Mesh, Now) -> Result<SubmissionId, E>,
    ) -> Result<Acknowledgement, E> {
        self.apply_input(|state, now| {
            let (sender, receiver) = oneshot::channel();
            state
                .submissions
                .insert(submit(&mut state.mesh, now)?, sender);
            Ok(Acknowledgement(receiver))
        })
    }

    /// Logs `observations`, and returns their acknowledgement.
    pub fn submit_observations(
        &self,
        observations: &[Observation],
    ) -> Result<Acknowledgement, SubmitError> {
        self.track_submission(|mesh, now| mesh.submit_observations(now, observations))
    }

    /// See [`Mesh::store_driver_state`].
    pub fn store_state(&self, name: &str, value: Vec<u8>) {
        self.0.state.lock().mesh.store_driver_state(name, value);
    }

    /// See [`Mesh::send_announcement`].
    pub fn send_announcement(&self, payload: Vec<u8>) {
        self.apply_input(|state, now| state.mesh.send_announcement(now, payload));
    }

    /// Returns a receiver of the later announcements of peers, each with its sender.
    pub fn subscribe_announcements(&self) -> broadcast::Receiver<(NodeId, Vec<u8>)> {
        self.0.announcements.subscribe()
    }

    pub(crate) fn submit_control(&self, record: &[u8]) -> Result<Acknowledgement, ControlError> {
        self.track_submission(|mesh, now| mesh.submit_control(now, record))
    }

    pub(crate) fn submit_own_command(
        &self,
        command: hmesh_proto::ControlCommand,
    ) -> Result<Acknowledgement, ControlError> {
        self.track_submission(|mesh, now| mesh.submit_own_command(now, command))
    }

    /// See [`Mesh::set_has_outputs`].
    pub fn set_has_outputs(&self, has_outputs: bool) {
        self.apply_input(|state, _| state.mesh.set_has_outputs(has_outputs));
    }

    pub(crate) fn install_certificate(&self, certificate: &hmesh_identity::Certificate) -> bool {
        self.apply_input(|state, now| state.mesh.install_certificate(now, certificate))
    }

    /// Returns once the mesh has installed a certificate since the last call.
    pub(crate) async fn wait_for_renewal(&self) {
        self.0.has_renewal.notified().await
    }

    pub(crate) async fn get_transport_metrics(&self) -> Option<TransportMetrics> {
        let (sender, receiver) = oneshot::channel();
        self.0
            .messages
            .send(DriverMessage::GetTransportMetrics(sender))
            .ok()?;
        receiver.await.ok()
    }

    pub(crate) fn submit_resolved_name(&self, name: &str, addresses: Vec<std::net::SocketAddr>) {
        self.apply_input(|state, now| state.mesh.handle_resolved_name(now, name, addresses));
    }

    /// See [`Mesh::search_hosts`].
    pub fn search_hosts(
        &self,
        silent: SilentHosts,
        has_heard_since: impl Fn(HostHash, u32) -> bool,
    ) -> BTreeSet<HostHash> {
        self.apply_input(|state, now| state.mesh.search_hosts(now, silent, has_heard_since))
    }

    pub(crate) fn request_refill(&self) {
        self.apply_input(|state, now| {
            state.mesh.handle_timeout(now);
            state.mesh.report_stored(&Default::default())
        });
    }

    pub(crate) fn stop_driver(&self) {
        _ = self.0.messages.send(DriverMessage::Stop);
    }
}

impl MeshView for MeshHandle {
    fn get_status(&self) -> Status {
        self.run_query(|mesh| mesh.get_status())
    }

    fn get_rules(&self) -> Arc<RuleSet> {
        self.get_rules()
    }

    fn read_verdict(&self, position: Position) -> Option<Vec<u8>> {
        self.run_query(|mesh| mesh.read_verdict(position))
    }

    fn export_proof(&self, proof: Vec<u8>) -> Vec<u8> {
        self.run_query(|mesh| mesh.export_proof(proof))
    }

    fn has_annotations(&self) -> bool {
        self.run_query(|mesh| mesh.has_annotations())
    }

    fn list_voided_keys(&self) -> Option<BTreeSet<PublicKey>> {
        self.run_query(|mesh| mesh.list_voided_keys())
    }

    fn is_history_void(&self, certificate: &hmesh_identity::Certificate) -> bool {
        self.run_query(|mesh| mesh.is_history_void(certificate))
    }

    fn read_annotations(&self, read: &mut Coverage) -> Vec<(Vec<u8>, Vec<PublicKey>)> {
        self.run_query(|mesh| mesh.read_annotations(read))
    }

    fn read_voided_annotations(&self, read: &mut Coverage) -> Vec<Vec<u8>> {
        self.run_query(|mesh| mesh.read_voided_annotations(read))
    }

    fn append_annotations(&self, entries: Vec<Vec<u8>>) {
        self.apply_input(|state, now| state.mesh.append_annotations(now, entries));
    }

    fn send_lookup(
        &self,
        site: &str,
        node: Option<NodeId>,
        lookup: Lookup,
    ) -> MeshFuture<'_, Option<LookupAnswer>> {
        let site = site.to_owned();
        let is_console = self.run_query(|mesh| mesh.get_identity()).role != Role::Node;
        Box::pin(async move {
            if is_console || node.is_some() {
                return self.request_lookup(&site, node, lookup).await;
            }
            let find_holder = || self.run_query(|mesh| mesh.find_holder(&lookup));
            let started = Instant::now();
            loop {
                let holder = find_holder();
                if holder.is_none() {
                    self.wait_for_evidence(&lookup).await;
                }
                let answer = self.request_lookup(&site, None, lookup.clone()).await;
                if answer.is_some() || holder.is_none() || started.elapsed() >= FAILOVER_TIMEOUT {
                    return answer;
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        })
    }

    fn get_fleet(&self) -> MeshFuture<'_, Vec<SiteReport>> {
        Box::pin(async { self.run_query(|mesh| mesh.list_evidence_sites()) })
    }

    fn fetch_lines(&self, site: String, node: String, keys: Vec<LineKey>) -> MeshFuture<'_, Lines> {
        let (sender, receiver) = oneshot::channel();
        self.apply_input(|state, now| {
            let request = state.mesh.request_lines(now, &site, &node, keys);
            state.lookups.insert(request, sender);
        });
        Box::pin(async {
            match *receiver.await.ok()? {
                LookupAnswer::Lines(lines) => Some(lines),
                _ => None,
            }
        })
    }
}

/// The task that feeds the mesh and executes its outputs.
pub(crate) struct Driver {
    pub handle: MeshHandle,
    pub transport: AdaptiveTransport,
    pub messages: mpsc::UnboundedReceiver<DriverMessage>,
    pub alerts: AlertStore,
    pub audit: crate::audit::AuditTrail,
    /// Answers the requests that leaves forward.
    pub alert_router: axum::Router,
    pub lines: Arc<LineStore>,
    /// How long the last turn took without its additional backlog slices.
    pub foreground_time: Duration,
    /// What the last turn has told the mesh.
    pub report_pause: ReportPause,
}

impl Driver {
    /// Runs until [`MeshHandle::stop_driver`].
    pub async fn run(mut self) {
        let shared = self.handle.0.clone();
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let (mut event, mut message) = (None, None);
            let pause = self.report_pause;
            // The transport comes first because polling it sends what the last turn queued.
            tokio::select! {
                biased;
                first = self.transport.next_event() => event = Some(first),
                first = self.messages.recv() => message = first,
                () = shared.has_outputs.notified() => {}
                () = &mut timer => {}
                () = self.alerts.wait_for_pause_change(pause), if pause != ReportPause::None => {}
            }
            (self.transport).review_load(Instant::now().into(), get_thread_cpu_time);
            self.transport.prepare_turn().await;
            let turn_start = Instant::now();
            let Some(deadline_ms) = self.run_turn(&mut shared.state.lock(), event, message) else {
                return self.transport.shut_down();
            };
            let deadline = shared.clock.origin + Duration::from_millis(deadline_ms as u64);
            let turn_end = Instant::now();
            if deadline <= turn_end {
                // A timer would round up to its next tick.
                shared.has_outputs.notify_one();
            } else if timer.deadline() != deadline {
                // After `Sleep::reset` to a later time, the runtime would still wake at the earlier one.
                timer.set(tokio::time::sleep_until(deadline));
            }
            // A mesh with deferred work, or a busy socket, must not starve the request handlers.
            if turn_end - turn_start < LONG_TURN {
                reschedule_task().await;
            } else {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Serves every source, whichever caused the wake-up, so that none starves another. Returns the
    /// next deadline, or `None` to stop.
    fn run_turn(
        &mut self,
        state: &mut DriverState,
        first_event: Option<TransportEvent>,
        mut first_message: Option<DriverMessage>,
    ) -> Option<i64> {
        let (now, turn_start) = (state.start_input(self.handle.0.clock), Instant::now());
        let mesh = &mut state.mesh;
        // Reading this clock is a system call.
        let cpu_start = mesh.has_bulk_work().then(get_thread_cpu_time);
        self.report_pause = self.alerts.get_report_pause();
        mesh.set_report_pause(self.report_pause);
        mesh.record_wan_bytes(self.transport.count_wan_bytes());
        let received = std::iter::from_fn(|| self.transport.try_next_event());
        for event in first_event
            .into_iter()
            .chain(received)
            .take(MAX_EVENTS_PER_TURN)
        {
            match event {
                TransportEvent::Connected {
                    connection,
                    identity,
                    address,
                } => mesh.handle_connected(now, connection, identity, address),
                TransportEvent::Closed { connection } => mesh.handle_closed(now, connection),
                TransportEvent::Message {
                    connection,
                    payload,
                } => mesh.handle_message(now, connection, &payload),
                TransportEvent::Probe { address, payload } => {
                    mesh.handle_probe(now, address, &payload)
                }
            }
        }
        while let Some(message) = first_message
            .take()
            .or_else(|| self.messages.try_recv().ok())
        {
            match message {
                DriverMessage::Synced(token, result) => mesh.handle_synced(now, token, result),
                DriverMessage::GetTransportMetrics(reply) => {
                    _ = reply.send(self.transport.get_metrics())
                }
                DriverMessage::Stop => return None,
            }
        }
        if mesh.poll_timeout() <= now.monotonic_ms {
            mesh.handle_timeout(now);
        }
        let backlog_start = Instant::now();
        let backlog_limit =
            (self.foreground_time).clamp(*BACKLOG_TIME.start(), *BACKLOG_TIME.end());
        if cpu_start.is_some() {
            while mesh.continue_backlog(now) && backlog_start.elapsed() < backlog_limit {}
        }
        let backlog_time = backlog_start.elapsed();
        while let Some(output) = state.mesh.poll_output(now) {
            self.execute_output(state, output);
        }
        let turn_time = turn_start.elapsed();
        self.foreground_time = turn_time - backlog_time;
        if let Some(cpu_start) = cpu_start {
            let descheduled_time = turn_time.saturating_sub(get_thread_cpu_time() - cpu_start);
            (state.mesh).record_preemption(descheduled_time.as_millis() as i64);
        }
        if self.alerts.is_committed() {
            state.mesh.handle_verdicts_committed();
        }
        Some(
            state
                .mesh
                .poll_timeout()
                .clamp(0, now.monotonic_ms + MAX_SLEEP_MS),
        )
    }

    fn execute_output(&mut self, state: &mut DriverState, output: Output) {
        match output {
            Output::Network(command) => {
                if matches!(command, hmesh_proto::NetworkCommand::SetCertificate(_)) {
                    self.handle.0.has_renewal.notify_one();
                }
                self.transport.execute(command)
            }
            Output::Acknowledged { submission, result } => {
                if let Some(waiter) = state.submissions.remove(&submission) {
                    _ = waiter.send(result);
                }
            }
            Output::Verdict { position, outcome } => self.alerts.submit(position, outcome),
            Output::SingleSource { alert_id, node } => {
                let alerts = self.alerts.clone();
                tokio::spawn(async move {
                    if let Err(error) = alerts.mark_single_source(alert_id.clone(), node).await {
                        tracing::error!(alert_id, %error, "cannot mark an alert as single-source");
                    }
                });
            }
            Output::SingleSourceCleared { alert_id } => {
                let alerts = self.alerts.clone();
                tokio::spawn(async move {
                    if let Err(error) = alerts.clear_single_source(alert_id.clone()).await {
                        tracing::error!(alert_id, %error, "cannot clear a single-source mark");
                    }
                });
            }
            // The ingest path reads the mesh's rules for each batch.
            Output::RulesChanged(rules) => {
                let version = format!("{:016x}", rules.version());
                tracing::info!(version, rule_count = rules.rules().len(), "rules changed");
            }
            Output::Command(summary) => self.audit.record_command(*summary),
            Output::Announcement { sender, payload } => {
                _ = self.handle.0.announcements.send((sender, payload))
            }
            Output::LinesRequested { request, keys } => {
                let (handle, store) = (self.handle.clone(), self.lines.clone());
                tokio::spawn(async move {
                    let answer = LookupAnswer::Lines(store.find_lines(keys).await);
                    handle.apply_input(|state, now| state.mesh.answer_lookup(now, request, answer));
                });
            }
            Output::ApiRequested { request, content } => {
                let (handle, router) = (self.handle.clone(), self.alert_router.clone());
                // On a vessel, every member's annotations reach this store anyway.
                let is_read_only = state.mesh.has_outputs()
                    && state.mesh.get_identity().uplink == Uplink::Terrestrial;
                let reply = answer_member(router, is_read_only, *content);
                tokio::spawn(async move {
                    if let Some(answer) = reply.await.map(LookupAnswer::Api) {
                        handle.apply_input(|state, now| {
                            state.mesh.answer_lookup(now, request, answer)
                        });
                    }
                });
            }
            Output::LookupAnswered { request, answer } => {
                if let Some((waiter, answer)) = state.lookups.remove(&request).zip(answer) {
                    _ = waiter.send(answer);
                }
            }
        }
    }
}

/// Moves the task to the back of the run queue. `tokio::task::yield_now` would also force an
/// `epoll_wait` call.
async fn reschedule_task() {
    let mut is_rescheduled = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut is_rescheduled, true) {
            return std::task::Poll::Ready(());
        }
        context.waker().wake_by_ref();
        std::task::Poll::Pending
    })
    .await
}
