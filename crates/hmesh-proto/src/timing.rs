//! The durations from which the parts derive theirs. One that follows from none of these stays with
//! the code that uses it.

pub const DAY_MS: i64 = 86_400_000;
/// That of VSAT. On a slower link, `Links::scale_delay` multiplies what derives from this.
pub const SATELLITE_ROUND_TRIP_MS: i64 = 700;
/// The duration of a handshake at 64 kbit/s, for half of which it fills the link.
pub const SATELLITE_HANDSHAKE_MS: i64 = 1000;
/// A node probes one member of its site in this time.
pub const PROBE_INTERVAL_MS: i64 = 1000;
/// A site's status is repeated this often.
pub const STATUS_INTERVAL_MS: i64 = 5000;
/// A backlog or a scan that is still running pauses at most this long.
pub const BACKLOG_PAUSE_MS: i64 = 3000;
/// A decider's longest wait for a backlog that may hold copies of a witness's events.
pub const COPY_WAIT_MS: i64 = 30_000;
/// An older event is late. This covers a change of gateway that is followed by a change of mirror.
pub const RECENT_EVENT_MS: i64 = 10_000;
/// Added to the retention period, so that nodes whose clocks differ agree on what is needed.
pub const CLOCK_MARGIN_MS: i64 = DAY_MS;
/// The wait of each of the next two deciders; several times a verdict's way through the site.
pub const RANK_WAIT_MS: i64 = 300;
/// The ring's extra wait when one site has all the evidence and normally decides by itself.
pub const SINGLE_SITE_WAIT_MS: i64 = 600;
/// After old evidence has arrived from one site, a ring owner waits this long for the others' verdicts.
pub const VERDICT_TRANSIT_MS: i64 = 800;
/// A peer that has answered no request and reported no progress for this long is passed over.
pub const PROGRESS_TIMEOUT_MS: i64 = 3100;
/// Reports of progress justify the lack of an answer for this long. A link without either is closed.
pub const ANSWER_TIMEOUT_MS: i64 = 30_000;
