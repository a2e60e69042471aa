//! When the datagrams to an address of another site take a tunnel, and when they return to UDP.
//!
//! A dial or probe without an answer opens a tunnel. Both paths then carry its datagrams, and the first to
//! answer is used. While the tunnel is, large UDP tests show when to return.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;

use super::tunnel::{Tunnel, TunnelReport};
use crate::Datagram;

/// Above a handshake by satellite. Opening a tunnel takes two more round trips, in which UDP can still answer.
const UDP_ANSWER_TIMEOUT: Duration = Duration::from_millis(1200);
/// A tunnel that answers no request for this long is replaced. After an outage, TCP's backoff would take minutes.
const TUNNEL_ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// The time from the start of a tunnel that never opened to the next one.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The interval between UDP tests doubles from the first to the second. Each test has 1,228 bytes.
const TEST_INTERVALS: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(60));
/// A filter may pass the tests and drop QUIC. So each fallback within [`ROUTE_LIFETIME`] of a return
/// quadruples the wait for the first test, up to this.
const MAX_FIRST_TEST_DELAY: Duration = Duration::from_secs(3600);
/// The mesh has abandoned a dial by then.
const MAX_HANDSHAKE_TIME: Duration = Duration::from_secs(20);
const ROUTE_LIFETIME: Duration = Duration::from_secs(60);
const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// The source of a probe is not authenticated.
const MAX_PROBE_SOURCES: usize = 4096;

/// What waits for an answer. An answered probe does not show that the larger packets of a dial pass.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Request {
    Probe,
    Dial,
}

/// Where a datagram goes.
#[derive(PartialEq, Eq)]
pub(super) enum Path {
    Udp,
    Both,
    Tunnel,
}

struct UdpTests {
    nonce: u64,
    due_at: Instant,
    interval: Duration,
}

struct Route {
    /// The oldest unanswered request's time, and the greatest one.
    request: Option<(Instant, Request)>,
    tunnel: Option<Tunnel>,
    /// Present while only the tunnel is used.
    tests: Option<UdpTests>,
    /// The tunnel's start or last datagram.
    heard_at: Instant,
    retry_at: Instant,
    returned_at: Option<Instant>,
    first_test_delay: Duration,
    used_at: Instant,
}

impl Route {
    fn close_tunnel(&mut self) {
        if let Some(tunnel) = self.tunnel.take() {
            tunnel.abort();
        }
        (self.request, self.tests) = (None, None);
    }
}

pub(super) struct Fallback {
    /// 0 stands for the number of each address's UDP port.
    tcp_port: u16,
    reports: mpsc::Sender<TunnelReport>,
    routes: BTreeMap<SocketAddr, Route>,
    /// The next probe to one of these is a reply, which gets no answer.
    probe_sources: BTreeSet<SocketAddr>,
    /// Whether a tunnel was the last path to succeed. A request then opens one without delay.
    is_udp_suspect: bool,
    review_at: Option<Instant>,
}

impl Fallback {
    pub(super) fn new(tcp_port: u16, reports: mpsc::Sender<TunnelReport>) -> Self {
        Self {
            tcp_port,
            reports,
            routes: BTreeMap::new(),
            probe_sources: BTreeSet::new(),
            is_udp_suspect: false,
            review_at: None,
        }
    }

    pub(super) fn record_request(&mut self, now: Instant, address: SocketAddr, request: Request) {
        if request == Request::Probe && self.probe_sources.remove(&address) {
            return;
        }
        let route = self.routes.entry(address).or_insert(Route {
            request: None,
            tunnel: None,
            tests: None,
            heard_at: now,
            retry_at: now,
            returned_at: None,
            first_test_delay: TEST_INTERVALS.0,
            used_at: now,
        });
        let (_, greatest) = route.request.get_or_insert((now, request));
        (*greatest, route.used_at) = (request.max(*greatest), now);
        self.review_at = Some(now);
    }

    pub(super) fn record_answer(&mut self, address: SocketAddr, answered: Request) {
        if answered == Request::Probe {
            if self.probe_sources.len() >= MAX_PROBE_SOURCES {
                self.probe_sources.clear();
            }
            self.probe_sources.insert(address);
        }
        if let Some(route) = self.routes.get_mut(&address)
            && (route.request.take_if(|(_, request)| *request <= answered)).is_some()
            && route.tests.is_none()
        {
            route.close_tunnel();
            self.is_udp_suspect &= answered == Request::Probe;
        }
    }

    /// The tunnel to `address` has answered before UDP.
    pub(super) fn handle_opened(&mut self, now: Instant, address: SocketAddr) {
        let Some(route) = (self.routes.get_mut(&address)).filter(|route| route.tunnel.is_some())
        else {
            return;
        };
        if let Some(returned_at) = route.returned_at.take() {
            route.first_test_delay = match now - returned_at < ROUTE_LIFETIME {
                true => MAX_FIRST_TEST_DELAY.min(route.first_test_delay * 4),
                false => TEST_INTERVALS.0,
            };
        }
        (route.heard_at, route.retry_at) = (now, now);
        route.tests = Some(UdpTests {
            nonce: rand::random(),
            due_at: now + route.first_test_delay,
            interval: TEST_INTERVALS.0,
        });
        if !std::mem::replace(&mut self.is_udp_suspect, true) {
            tracing::warn!(%address, "UDP is unanswered; using TCP");
        }
    }

    pub(super) fn record_tunnel_datagram(&mut self, now: Instant, address: SocketAddr) {
        if let Some(route) = self.routes.get_mut(&address) {
            (route.heard_at, route.used_at) = (now, now);
        }
    }

    pub(super) fn handle_test_answer(&mut self, now: Instant, address: SocketAddr, nonce: u64) {
        // QUIC cannot change its path during a handshake.
        if let Some(route) = self.routes.get_mut(&address)
            && !matches!(route.request, Some((sent_at, Request::Dial)) if now - sent_at < MAX_HANDSHAKE_TIME)
            && route.tests.take_if(|tests| tests.nonce == nonce).is_some()
        {
            (route.tunnel, route.request, route.returned_at) = (None, None, Some(now));
            if std::mem::take(&mut self.is_udp_suspect) {
                tracing::info!(%address, "UDP works again");
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.review_at
    }

    /// Opens and closes tunnels. Returns the addresses that are due a UDP test, with its nonce.
    pub(super) fn review_routes(&mut self, now: Instant) -> Vec<(SocketAddr, u64)> {
        let mut due_tests = Vec::new();
        if self.review_at.take_if(|due_at| *due_at <= now).is_none() {
            return due_tests;
        }
        for (&address, route) in &mut self.routes {
            let waited = route.request.map(|(sent_at, _)| now - sent_at);
            let is_stalled = route.tests.is_some()
                && waited.is_some_and(|waited| {
                    waited.min(now - route.heard_at) >= TUNNEL_ANSWER_TIMEOUT
                });
            if is_stalled || route.tunnel.as_ref().is_some_and(Tunnel::is_closed) {
                route.close_tunnel();
            } else if route.tunnel.is_none()
                && now >= route.retry_at
                && waited.is_some_and(|waited| self.is_udp_suspect || waited >= UDP_ANSWER_TIMEOUT)
            {
                let mut tcp_address = address;
                if self.tcp_port != 0 {
                    tcp_address.set_port(self.tcp_port);
                }
                route.tunnel = Some(Tunnel::dial(tcp_address, address, self.reports.clone()));
                route.retry_at = now + RETRY_INTERVAL;
            } else if let Some(tests) = route.tests.as_mut().filter(|tests| tests.due_at <= now) {
                due_tests.push((address, tests.nonce));
                tests.due_at = now + tests.interval;
                tests.interval = TEST_INTERVALS.1.min(tests.interval * 2);
            }
        }
        (self.routes)
            .retain(|_, route| route.tunnel.is_some() || now - route.used_at < ROUTE_LIFETIME);
        let is_active = |route: &Route| route.request.is_some() || route.tunnel.is_some();
        self.review_at = (self.routes.values().any(is_active)).then_some(now + REVIEW_INTERVAL);
        due_tests
    }

    /// Queues `datagram` in the tunnel to its address, if there is one. A full queue drops it.
    pub(super) fn route_datagram(&self, now: Instant, datagram: &Datagram) -> Path {
        let Some(Route {
            tunnel: Some(tunnel),
            tests,
            ..
        }) = self.routes.get(&datagram.remote)
        else {
            return Path::Udp;
        };
        tunnel.send_datagram(now, datagram.payload.clone());
        match tests {
            Some(_) => Path::Tunnel,
            None => Path::Both,
        }
    }

    pub(super) fn count_tunnels(&self) -> usize {
        let routes = self.routes.values();
        routes.filter(|route| route.tests.is_some()).count()
    }
}
