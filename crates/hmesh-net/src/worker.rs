//! Moves a busy [`Transport`] to a thread of its own (journal/design/transport-thread.md).
//!
//! The worker does not wait for the socket or for commands. It runs once in each [`TICK_INTERVAL`], so
//! the caller sends without a system call, and is woken once for all events of a tick.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hmesh_api::NetworkCommand;
use parking_lot::Mutex;

use crate::{Transport, TransportEvent, TransportMetrics};

/// The granularity of the timers of tokio and of the mesh.
const TICK_INTERVAL: Duration = Duration::from_millis(1);
/// The load is measured over at least this time.
const LOAD_INTERVAL: Duration = Duration::from_secs(2);
/// Sent and received. From this rate on, the ticks cause fewer wake-ups than the packets would.
const WORKER_PACKETS_PER_SECOND: f64 = 1000.0;
/// The caller's share of a core. A less busy one gains nothing that would pay for the ticks and their delay.
const WORKER_CPU_SHARE: f64 = 0.2;
/// The worker ends when either measure falls below this share of its threshold.
const INLINE_LOAD: f64 = 0.4;
/// From this size of the queued events on, the worker leaves datagrams in the socket, so that QUIC slows
/// their senders down.
const MAX_EVENT_BYTES: usize = 128 << 10;
/// It also stops reading if the caller has ignored the events for this long. Peers take a handshake for a
/// sign of life, so a process whose protocol thread is stuck must complete none.
const MAX_CALLER_DELAY: Duration = Duration::from_millis(200);
/// Far below the mesh's shortest timeout.
const MAX_READ_AGE: Duration = Duration::from_millis(20);

#[derive(Default)]
struct EventQueue {
    events: VecDeque<TransportEvent>,
    byte_count: usize,
}

impl EventQueue {
    fn is_full(&self) -> bool {
        self.byte_count >= MAX_EVENT_BYTES
    }

    fn push_event(&mut self, event: TransportEvent) {
        self.byte_count += event.measure_bytes();
        self.events.push_back(event);
    }

    fn pop_event(&mut self) -> Option<TransportEvent> {
        let event = self.events.pop_front()?;
        self.byte_count -= event.measure_bytes();
        Some(event)
    }

    fn append_events(&mut self, other: &mut Self) {
        self.events.append(&mut other.events);
        self.byte_count += std::mem::take(&mut other.byte_count);
    }

    /// If `command` closes a connection, removes the events of that connection.
    fn discard_closed_events(&mut self, command: &NetworkCommand) {
        if let NetworkCommand::Close { connection } = command {
            (self.events).retain(|event| event.get_connection() != Some(*connection));
            self.byte_count = self.events.iter().map(TransportEvent::measure_bytes).sum();
        }
    }
}

/// What the caller and the worker pass to each other.
struct Exchange {
    commands: Vec<NetworkCommand>,
    events: EventQueue,
    /// The start of the last finished tick that has read the socket.
    read_time: Option<Instant>,
    /// When the caller last prepared a turn, or had taken all events.
    caller_time: Instant,
    traffic: Traffic,
    /// Woken by the next event.
    waker: Option<Waker>,
    is_stopping: bool,
}

#[derive(Clone, Copy)]
struct Traffic {
    packet_count: u64,
    wan_bytes: u64,
}

impl Traffic {
    fn measure(transport: &Transport) -> Self {
        Self {
            packet_count: transport.count_packets(),
            wan_bytes: transport.count_wan_bytes(),
        }
    }
}

fn run_worker(transport: &Mutex<Transport>, exchange: &Mutex<Exchange>) {
    let (mut commands, mut events) = (Vec::new(), EventQueue::default());
    loop {
        let tick_time = Instant::now();
        let mut shared = exchange.lock();
        if shared.is_stopping {
            return;
        }
        std::mem::swap(&mut commands, &mut shared.commands);
        if shared.events.byte_count == 0 {
            shared.caller_time = tick_time;
        }
        let may_read =
            !shared.events.is_full() && tick_time < shared.caller_time + MAX_CALLER_DELAY;
        drop(shared);

        let mut transport = transport.lock();
        (commands.drain(..)).for_each(|command| transport.execute(command));
        let has_unread_datagrams = may_read && transport.receive_without_waiting();
        transport.flush();
        while let Some(event) = transport.try_next_event() {
            events.push_event(event);
        }
        let traffic = Traffic::measure(&transport);
        parking_lot::MutexGuard::unlock_fair(transport);

        let mut shared = exchange.lock();
        (shared.commands.iter()).for_each(|command| events.discard_closed_events(command));
        let waker = shared.waker.take_if(|_| events.byte_count > 0);
        shared.events.append_events(&mut events);
        shared.read_time = may_read.then_some(tick_time).or(shared.read_time);
        shared.traffic = traffic;
        drop(shared);
        waker.into_iter().for_each(Waker::wake);
        if !has_unread_datagrams {
            thread::sleep(TICK_INTERVAL.saturating_sub(tick_time.elapsed()));
        }
    }
}

struct Worker {
    exchange: Arc<Mutex<Exchange>>,
    thread: JoinHandle<()>,
}

/// A [`Transport`] that runs in the caller's task, and on a thread while both are busy.
///
/// In each turn, call [`Self::review_load`] and [`Self::prepare_turn`], and then take the events before firing any timer.
pub struct AdaptiveTransport {
    transport: Arc<Mutex<Transport>>,
    worker: Option<Worker>,
    /// Taken from the worker. They precede all other events.
    events: EventQueue,
    /// The start of the present measurement of the load, and the packet count and the caller's CPU time then.
    load_start: (Instant, u64, Duration),
}

impl AdaptiveTransport {
    /// Starts without a thread.
    pub fn new(transport: Transport) -> Self {
        Self {
            load_start: (Instant::now(), transport.count_packets(), Duration::ZERO),
            transport: Arc::new(Mutex::new(transport)),
            worker: None,
            events: EventQueue::default(),
        }
    }

    /// Whether the transport runs on its own thread.
    pub fn has_worker(&self) -> bool {
        self.worker.is_some()
    }

    /// See [`Transport::execute`].
    pub fn execute(&mut self, command: NetworkCommand) {
        self.events.discard_closed_events(&command);
        let Some(worker) = &self.worker else {
            return self.transport.lock().execute(command);
        };
        let mut shared = worker.exchange.lock();
        shared.events.discard_closed_events(&command);
        shared.commands.push(command);
    }

    /// See [`Transport::next_event`].
    pub async fn next_event(&mut self) -> TransportEvent {
        poll_fn(|context| self.poll_next_event(context)).await
    }

    fn poll_next_event(&mut self, context: &mut Context<'_>) -> Poll<TransportEvent> {
        if let Some(event) = self.events.pop_event() {
            return Poll::Ready(event);
        }
        let Some(worker) = &self.worker else {
            return self.transport.lock().poll_next_event(context);
        };
        let mut shared = worker.exchange.lock();
        let event = shared.events.pop_event();
        shared.waker = event.is_none().then(|| context.waker().clone());
        event.map_or(Poll::Pending, Poll::Ready)
    }

    /// See [`Transport::try_next_event`].
    pub fn try_next_event(&mut self) -> Option<TransportEvent> {
        match self.worker {
            Some(_) => self.events.pop_event(),
            None => (self.events.pop_event()).or_else(|| self.transport.lock().try_next_event()),
        }
    }

    /// Waits until the worker has read the
    /// socket recently, or a turn's worth of events is queued.
    ///
    /// So a pause of the process or of the worker alone makes the caller late, as it does without a worker,
    /// and never makes its peers seem silent. The wait also bounds the queued commands.
    pub async fn prepare_turn(&mut self) {
        let now = Instant::now();
        while let Some(worker) = &self.worker {
            {
                let mut shared = worker.exchange.lock();
                (shared.caller_time, shared.waker) = (Instant::now(), None);
                if !self.events.is_full() {
                    self.events.append_events(&mut shared.events);
                }
                let is_recent = |read_time| now <= read_time + MAX_READ_AGE;
                if self.events.is_full() || shared.read_time.is_some_and(is_recent) {
                    return;
                }
            }
            assert!(!worker.thread.is_finished(), "the transport thread failed");
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Starts or stops the worker, if a measurement of the load ends by `now`. `get_cpu_time` is that of the caller's thread.
    pub fn review_load(&mut self, now: Instant, get_cpu_time: impl FnOnce() -> Duration) {
        let (start_time, start_count, start_cpu_time) = self.load_start;
        let interval = now.saturating_duration_since(start_time);
        if interval < LOAD_INTERVAL {
            return;
        }
        let (packet_count, cpu_time) = (self.measure_traffic().packet_count, get_cpu_time());
        self.load_start = (now, packet_count, cpu_time);
        let rate = (packet_count - start_count) as f64 / interval.as_secs_f64();
        let cpu_share = (cpu_time.saturating_sub(start_cpu_time)).div_duration_f64(interval);
        let load = (rate / WORKER_PACKETS_PER_SECOND).min(cpu_share / WORKER_CPU_SHARE);
        let result = match self.worker {
            None if load >= 1.0 => self.start_worker(),
            Some(_) if load < INLINE_LOAD => {
                let result = self.transport.lock().register_socket();
                result.map(|()| self.stop_worker())
            }
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::debug!(%error, rate, "cannot move the transport to another thread");
        }
    }

    fn start_worker(&mut self) -> std::io::Result<()> {
        let exchange = Arc::new(Mutex::new(Exchange {
            commands: Vec::new(),
            events: EventQueue::default(),
            read_time: None,
            caller_time: Instant::now(),
            traffic: self.measure_traffic(),
            waker: None,
            is_stopping: false,
        }));
        let (transport, shared) = (self.transport.clone(), exchange.clone());
        let runtime = tokio::runtime::Handle::current();
        let thread = thread::Builder::new()
            .name("transport".into())
            .spawn(move || {
                // The tasks of TCP tunnels stay on the caller's runtime.
                let _context = runtime.enter();
                run_worker(&transport, &shared)
            })?;
        self.transport.lock().deregister_socket();
        self.worker = Some(Worker { exchange, thread });
        Ok(())
    }

    /// Blocks until the worker has finished its tick.
    fn stop_worker(&mut self) {
        let Some(Worker { exchange, thread }) = self.worker.take() else {
            return;
        };
        exchange.lock().is_stopping = true;
        thread.join().expect("the transport thread failed");
        let (mut shared, mut transport) = (exchange.lock(), self.transport.lock());
        self.events.append_events(&mut shared.events);
        (shared.commands.drain(..)).for_each(|command| transport.execute(command));
    }

    fn measure_traffic(&self) -> Traffic {
        match &self.worker {
            Some(worker) => worker.exchange.lock().traffic,
            None => Traffic::measure(&self.transport.lock()),
        }
    }

    /// See [`Transport::count_wan_bytes`].
    pub fn count_wan_bytes(&self) -> u64 {
        self.measure_traffic().wan_bytes
    }

    /// See [`Transport::get_metrics`].
    pub fn get_metrics(&self) -> TransportMetrics {
        self.transport.lock().get_metrics()
    }

    /// See [`Transport::shut_down`].
    pub fn shut_down(mut self) {
        self.stop_worker();
        self.transport.lock().shut_down();
    }
}

impl Drop for AdaptiveTransport {
    fn drop(&mut self) {
        if let Some(worker) = &self.worker {
            worker.exchange.lock().is_stopping = true;
        }
    }
}
