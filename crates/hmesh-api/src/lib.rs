//! The inputs and outputs of the protocol's `Mesh`, for the transport, the driver and the alert store.

mod health;
mod lookup;
mod response;
mod status;

use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_correlate::RuleSet;
use hmesh_log::Position;
use hmesh_verdict::alert::VerdictOutcome;
use serde::{Deserialize, Serialize};

pub use self::health::{Health, HostHash, MAX_BLOCK_RECORDS, Problem, SilentHosts};
pub use self::lookup::*;
pub use self::response::{Audience, SharedAnnotation};
pub use self::status::*;

/// The size limit of one message on a stream.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;

/// The current time on both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never decreases, and is not negative. Drives all timers.
    pub monotonic_ms: i64,
    /// The wall clock. Used for retention and for `detected_at`, never for a score.
    pub unix_ms: i64,
}

/// The scheduler's totals for the thread that runs the mesh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProcessorTime {
    /// The time on a processor.
    pub running_us: i64,
    /// The time in which the thread was runnable, but had no processor.
    pub waiting_us: i64,
}

/// Identifies a connection. The mesh allocates even values, the transport odd ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A sub-channel of a connection, in order of falling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Unreliable datagrams of at most 1,150 bytes.
    Datagram,
    /// A reliable, ordered stream of requests and replies.
    Control,
    /// A reliable, ordered stream of new entries.
    Live,
    /// A reliable, ordered stream of old entries.
    Backlog,
}

/// Whether traffic stays inside the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scope {
    /// Between two nodes of one site.
    Site,
    /// Everything else, the console's traffic included.
    Wan,
}

/// An instruction to the transport.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetworkCommand {
    /// Open a connection; answered by `handle_connected` or `handle_closed`.
    Dial {
        /// The identifier of the new connection.
        connection: ConnectionId,
        /// The peer's address.
        address: SocketAddr,
        /// Where the peer is.
        scope: Scope,
        /// Whether the path is a satellite link with a round trip of seconds, and likely a low rate.
        is_slow: bool,
    },
    /// Send one message on an established connection.
    Send {
        /// The connection.
        connection: ConnectionId,
        /// The channel.
        channel: Channel,
        /// The message.
        payload: Vec<u8>,
    },
    /// Report a rate that the path has just carried for another connection, so that congestion
    /// control can start from it. The driver may ignore this.
    SuggestRate {
        /// The connection.
        connection: ConnectionId,
        /// The delivered rate, headers included.
        bytes_per_second: u64,
    },
    /// Close a connection or abandon a dial. No `handle_closed` is expected.
    Close {
        /// The connection.
        connection: ConnectionId,
    },
    /// Use this renewal of the process's certificate in later handshakes, and at the next start.
    SetCertificate(hmesh_identity::Certificate),
    /// Send one datagram outside any connection. The mesh has authenticated it.
    Probe {
        /// The peer's address.
        address: SocketAddr,
        /// Where the peer is.
        scope: Scope,
        /// At most 1,350 bytes.
        payload: Vec<u8>,
    },
}

/// Identifies one `submit_observations` call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

/// Why contributions were not made durable. The client must send their events again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// A write or sync failed.
    #[error("disk failure: {0}")]
    DiskFailure(String),
    /// All stored evidence is still needed.
    #[error(
        "{used_mib} MiB of data that must be kept leave no room in disk_budget_mib = {budget_mib}"
    )]
    DiskBudget {
        /// The space in use.
        used_mib: u64,
        /// The configured budget.
        budget_mib: u64,
    },
    /// No further evidence could be kept for the retention period.
    #[error("the archives of this site have used up their disk_budget_mib")]
    ArchivesFull,
    /// No peer would accept the events.
    #[error("the key of this node is revoked; send the events to another node")]
    KeyRevoked,
    /// No further evidence would get copies on two other nodes.
    #[error(
        "fewer than three archives of this site are available, and the nodes that stand in for them have used up their disk_budget_mib"
    )]
    StandInsFull,
}

/// Which stored verdicts wait for their [`Output::Verdict`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReportPause {
    /// No verdict waits.
    #[default]
    None,
    /// Those of a storm, a backlog or a revocation.
    Backlog,
    /// Every verdict waits.
    All,
}

/// Identifies one lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Identifies the log line behind a contribution at its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LineKey {
    /// The contribution's time.
    pub time_ms: i64,
    /// The contribution's fingerprint.
    pub fingerprint: u32,
}

/// A signed command, as the audit trail shows it.
pub struct CommandSummary {
    /// The same in every process.
    pub id: u64,
    /// Its kind, in snake case.
    pub command: &'static str,
    /// What it concerns, for people.
    pub subject: String,
    /// The name of the operator or console.
    pub signer: String,
    /// The signer's key.
    pub signer_key: hmesh_identity::PublicKey,
    /// By the signer's clock.
    pub issued_at_ms: i64,
}

/// Something that the driver must do or learn.
pub enum Output {
    /// An instruction to the transport.
    Network(NetworkCommand),
    /// A submission is durable, or has failed.
    Acknowledged {
        /// The submission.
        submission: SubmissionId,
        /// `Ok` permits the acknowledgement to the client.
        result: Result<(), SubmitError>,
    },
    /// A verdict has been checked, and on a node it has been synced. One position may be reported
    /// again with another outcome, and one episode may have several verdicts.
    Verdict {
        /// Where the verdict is logged. Add it to the coverage passed to `Mesh::new` only if
        /// [`VerdictOutcome::is_final`].
        position: Position,
        /// The result of the check.
        outcome: Box<VerdictOutcome>,
    },
    /// On a console: one node had acknowledged all evidence of an alert, which its decider could not
    /// know. It may be reported more than once.
    SingleSource {
        /// The alert.
        alert_id: String,
        /// The name of that node.
        node: String,
    },
    /// On a console: the episode of an alert has two sources, so a [`Output::SingleSource`] of any console
    /// no longer holds. It may be reported more than once, and for an alert without a mark.
    SingleSourceCleared {
        /// The alert.
        alert_id: String,
    },
    /// A node of this site, or on a console another console, has called `send_announcement`.
    Announcement {
        /// That process.
        sender: hmesh_identity::NodeId,
        /// What it passed.
        payload: Vec<u8>,
    },
    /// This process has received a command that it did not hold.
    Command(Box<CommandSummary>),
    /// A published rule pack replaces the rules in use.
    RulesChanged(Arc<RuleSet>),
    /// A peer asks for log lines of this node; reply with `answer_lookup`.
    LinesRequested {
        /// The value to pass to `answer_lookup`.
        request: RequestId,
        /// At most 64 lines.
        keys: Vec<LineKey>,
    },
    /// A member forwards a request to this node's alert store; reply with `answer_lookup`.
    ApiRequested {
        /// The value to pass to `answer_lookup`.
        request: RequestId,
        /// The HTTP request.
        content: Box<ApiRequest>,
    },
    /// The result of `request_lookup` or `request_lines`.
    LookupAnswered {
        /// The value that the call returned.
        request: RequestId,
        /// `None` if no holder answered in time.
        answer: Option<Box<LookupAnswer>>,
    },
}
