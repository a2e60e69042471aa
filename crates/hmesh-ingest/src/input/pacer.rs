//! Reads the sockets of one syslog input in batches while their traffic is light and steady.
//!
//! Waking the process costs about fifty times as much as parsing a line, and a sender of a few hundred
//! lines a second writes each to its own segment. So these sockets are not in the runtime's reactor,
//! but in one of their own, which the runtime stops watching between two batches. Lines that follow
//! silence, and bulk traffic, are read at once. journal/design/collector-cost.md has the measurements.

use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Registry, Token};
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use slab::Slab;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

/// The pause shrinks so that a batch stays near this size, half of a new TCP connection's window.
const TARGET_BATCH_BYTES: usize = 32 << 10;
/// What a datagram or a RELP message counts as beyond its length. Each takes a slot of a socket's
/// buffer or of the client's window, so a batch has at most 64.
pub const MESSAGE_OVERHEAD_BYTES: usize = TARGET_BATCH_BYTES / 64;
/// Pauses begin after this many reads in a row without a silence, so a short burst has none.
const MIN_BUSY_READ_COUNT: u32 = 8;
/// A batch of this size is bulk traffic, or a client's whole window.
const BULK_BATCH_BYTES: usize = 2 * TARGET_BATCH_BYTES;
/// A shorter pause saves no wake-up.
const MIN_PAUSE: Duration = Duration::from_millis(1);

/// Decides when the sockets are polled next.
struct Schedule {
    max_pause: Duration,
    polled_at: Instant,
    busy_read_count: u32,
}

impl Schedule {
    /// Records a poll at `now` that led to `load_bytes` of input. Returns the time of the next one,
    /// or `None` to poll as soon as a socket is ready.
    fn plan_next_poll(&mut self, now: Instant, load_bytes: usize) -> Option<Instant> {
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        // A pause may end late.
        if !(1..BULK_BATCH_BYTES).contains(&load_bytes) || elapsed > 2 * self.max_pause {
            self.busy_read_count = 0;
            return None;
        }
        self.busy_read_count = self.busy_read_count.saturating_add(1);
        let pause = elapsed.mul_f64(TARGET_BATCH_BYTES as f64 / load_bytes as f64);
        (self.busy_read_count >= MIN_BUSY_READ_COUNT && pause >= MIN_PAUSE)
            .then(|| now + pause.min(self.max_pause))
    }
}

/// The reactor of one input's sockets.
pub struct ReadPacer {
    registry: Registry,
    /// By token: the task that waits for the socket. One task reads and writes it.
    wakers: Mutex<Slab<Option<Waker>>>,
    /// The input since the last poll.
    load_bytes: AtomicUsize,
    pub max_pause: Duration,
    _reactor: tokio_util::task::AbortOnDropHandle<()>,
}

impl ReadPacer {
    /// Spawns a task that runs as long as the pacer exists. A `max_pause` of zero disables batching.
    pub fn start(max_pause: Duration) -> io::Result<Arc<Self>> {
        let poll = mio::Poll::new()?;
        let (registry, timer) = (poll.registry().try_clone()?, PauseTimer::new()?);
        Ok(Arc::new_cyclic(|pacer| {
            let reactor = tokio::spawn(Self::run_reactor(pacer.clone(), max_pause, poll, timer));
            Self {
                registry,
                wakers: Mutex::default(),
                load_bytes: AtomicUsize::new(0),
                max_pause,
                _reactor: tokio_util::task::AbortOnDropHandle::new(reactor),
            }
        }))
    }

    /// Counts `byte_count` toward the size of the current batch.
    pub fn add_load(&self, byte_count: usize) {
        self.load_bytes.fetch_add(byte_count, Relaxed);
    }

    /// Prevents the next pause, because a client waits for its responses.
    pub fn skip_pause(&self) {
        self.add_load(BULK_BATCH_BYTES);
    }

    async fn run_reactor(
        pacer: std::sync::Weak<Self>,
        max_pause: Duration,
        mut poll: mio::Poll,
        timer: PauseTimer,
    ) {
        let mut schedule = Schedule {
            max_pause,
            polled_at: Instant::now(),
            busy_read_count: 0,
        };
        let (mut events, mut watcher) = (Events::with_capacity(256), None);
        let mut next_poll = None;
        loop {
            match next_poll {
                Some(deadline) if deadline > Instant::now() => {
                    // While the runtime watches the descriptor, every segment wakes the process.
                    watcher = None;
                    timer.sleep_until(deadline).await;
                }
                _ => wait_until_readable(&mut watcher, poll.as_raw_fd()).await,
            }
            let now = Instant::now();
            let Some(pacer) = pacer.upgrade() else { return };
            pacer.wake_ready_tasks(&mut poll, &mut events);
            // The tasks read their sockets now.
            tokio::task::yield_now().await;
            next_poll = schedule.plan_next_poll(now, pacer.load_bytes.swap(0, Relaxed));
        }
    }

    fn wake_ready_tasks(&self, poll: &mut mio::Poll, events: &mut Events) {
        // A poll that does not wait cannot be interrupted, and has no other error.
        while poll.poll(events, Some(Duration::ZERO)).is_ok() {
            let mut wakers = self.wakers.lock();
            let ready = events
                .iter()
                .filter_map(|event| wakers.get_mut(event.token().0)?.take());
            ready.for_each(Waker::wake);
            if events.iter().count() < events.capacity() {
                return;
            }
        }
    }

    /// Adds the non-blocking `socket` to the reactor.
    pub fn register<S: AsRawFd>(self: &Arc<Self>, socket: S) -> io::Result<PacedSocket<S>> {
        let socket = PacedSocket {
            socket,
            token: self.wakers.lock().insert(None),
            pacer: self.clone(),
        };
        let interest = Interest::READABLE | Interest::WRITABLE;
        (self.registry).register(
            &mut SourceFd(&socket.socket.as_raw_fd()),
            Token(socket.token),
            interest,
        )?;
        Ok(socket)
    }
}

/// A kernel timer. The runtime's timer wheel would wake the process a second time in most pauses, to
/// move the deadline to a finer level.
struct PauseTimer(AsyncFd<OwnedFd>);

impl PauseTimer {
    fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        // SAFETY: the result owns the descriptor, and never replaces it.
        Ok(Self(unsafe {
            AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE)
        }?))
    }

    /// Setting the timer resets its count, so it is never read.
    async fn sleep_until(&self, deadline: Instant) {
        // A value of zero would disarm it.
        let duration = (deadline - Instant::now()).max(Duration::from_nanos(1));
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Timespec::try_from(duration).expect("a pause is under a second"),
        };
        if timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).is_ok()
            && let Ok(mut readiness) = self.0.readable().await
        {
            readiness.clear_ready();
        }
    }
}

/// Waits until the reactor `descriptor` may have events. `watcher` keeps its registration.
async fn wait_until_readable(watcher: &mut Option<AsyncFd<RawFd>>, descriptor: RawFd) {
    if watcher.is_none() {
        // SAFETY: the caller owns the descriptor, and drops `watcher` before it.
        *watcher =
            unsafe { AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE) }
                .ok();
    }
    if let Some(watcher) = watcher
        && let Ok(mut readiness) = watcher.readable().await
    {
        return readiness.clear_ready();
    }
    // The kernel has no memory for the registration, so the caller polls.
    tokio::time::sleep(MIN_PAUSE).await;
}

/// A socket whose readiness a [`ReadPacer`] reports. Closing it ends its registration.
pub struct PacedSocket<S> {
    socket: S,
    token: usize,
    pacer: Arc<ReadPacer>,
}

impl<S> PacedSocket<S> {
    /// Tries `operation`, whether or not the socket is known to be ready.
    pub fn poll_operation<T>(
        &self,
        context: &mut Context<'_>,
        operation: impl FnOnce(&S) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        // A socket that is always ready must not starve the other tasks.
        let budget = ready!(tokio::task::coop::poll_proceed(context));
        // The lock keeps the reactor from reporting an event before the waker is stored.
        let mut wakers = self.pacer.wakers.lock();
        match operation(&self.socket) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                wakers[self.token] = Some(context.waker().clone());
                Poll::Pending
            }
            result => {
                budget.made_progress();
                Poll::Ready(result)
            }
        }
    }

    pub fn get_socket(&self) -> &S {
        &self.socket
    }
}

impl<S> Drop for PacedSocket<S> {
    fn drop(&mut self) {
        self.pacer.wakers.lock().remove(self.token);
    }
}

impl AsyncRead for PacedSocket<socket2::Socket> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // SAFETY: `recv` writes only initialized bytes, and returns their number.
        let length = unsafe {
            let length =
                ready!(self.poll_operation(context, |socket| socket.recv(buffer.unfilled_mut())))?;
            buffer.assume_init(length);
            length
        };
        buffer.advance(length);
        self.pacer.add_load(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PacedSocket<socket2::Socket> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_operation(context, |mut socket| socket.write(bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.shutdown(std::net::Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const MAX_PAUSE: Duration = Duration::from_millis(40);

    /// Returns the number of polls and the longest delay for lines of 200 bytes that arrive at `arrivals_us`.
    fn simulate_arrivals(arrivals_us: impl Iterator<Item = u64>) -> (usize, Duration) {
        let start = Instant::now();
        let mut schedule = Schedule {
            max_pause: MAX_PAUSE,
            polled_at: start,
            busy_read_count: 0,
        };
        let mut arrivals = arrivals_us
            .map(|time_us| start + Duration::from_micros(time_us))
            .peekable();
        let (mut next_poll, mut poll_count, mut max_delay) = (None, 0, Duration::ZERO);
        while let Some(&first) = arrivals.peek() {
            let now = next_poll.unwrap_or(first);
            let line_count = std::iter::from_fn(|| arrivals.next_if(|time| *time <= now)).count();
            (poll_count, max_delay) = (poll_count + 1, max_delay.max(now - first));
            next_poll = schedule.plan_next_poll(now, 200 * line_count);
        }
        (poll_count, max_delay)
    }

    #[test]
    fn steady_light_traffic_is_read_once_in_each_pause() {
        let (poll_count, max_delay) = simulate_arrivals((0..3330).map(|index| index * 3000));
        assert!(
            poll_count <= 260 && max_delay <= MAX_PAUSE,
            "{poll_count} polls, {max_delay:?}"
        );
    }

    #[test]
    fn lines_and_short_bursts_that_follow_silence_are_not_delayed() {
        let bursts =
            (1..=100).flat_map(|burst| (0..8).map(move |index| burst * 200_000 + index * 1000));
        assert_eq!(simulate_arrivals(bursts), (800, Duration::ZERO));
    }

    #[test]
    fn the_pause_shrinks_as_the_rate_grows() {
        let (_, max_delay) = simulate_arrivals((0..20_000).map(|index| index * 50));
        assert!(max_delay < Duration::from_millis(9), "{max_delay:?}");
        assert_eq!(
            simulate_arrivals((0..20_000).map(|index| index * 5)).1,
            Duration::ZERO
        );
    }

    #[tokio::test]
    async fn every_byte_of_many_paced_connections_is_echoed() {
        let pacer = ReadPacer::start(Duration::from_millis(5)).unwrap();
        let mut tasks = tokio::task::JoinSet::new();
        for index in 0..300 {
            let (mut client, server) = tokio::net::UnixStream::pair().unwrap();
            let mut server = pacer
                .register(socket2::Socket::from(server.into_std().unwrap()))
                .unwrap();
            // The first reply exceeds the socket's buffer.
            let block = vec![index as u8; if index == 0 { 100_000 } else { 10 }];
            tokio::spawn(async move {
                let mut bytes = Vec::new();
                server.read_to_end(&mut bytes).await.unwrap();
                server.write_all(&bytes).await.unwrap();
            });
            tasks.spawn(async move {
                for _ in 0..20 {
                    client.write_all(&block).await.unwrap();
                    tokio::time::sleep(MIN_PAUSE).await;
                }
                client.shutdown().await.unwrap();
                let mut reply = Vec::new();
                client.read_to_end(&mut reply).await.unwrap();
                assert!(reply == block.repeat(20));
            });
        }
        tasks.join_all().await;
    }
}
