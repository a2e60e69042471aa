//! Appending to this node's own logs.

use hmesh_identity::SiteId;
use hmesh_verdict::VerdictHeader;
use rand::Rng;

use super::{Context, Signal};
use crate::log::{
    Coverage, LogId, Position, Settlement, SettlementKind, Stream, get_event_time,
    get_settlement_margin_ms,
};

/// Returns the time from which an entry's retention period runs.
pub fn get_retention_time(stream: Stream, entry: &[u8], unix_ms: i64) -> i64 {
    let time_ms = match stream {
        Stream::Control | Stream::Annotation => Some(i64::MAX),
        Stream::Verdict | Stream::Notice => {
            VerdictHeader::decode(entry).map(|header| header.time_ms)
        }
        Stream::Settlement => {
            Settlement::decode(entry).map(|settlement| settlement.retained_from_ms)
        }
        Stream::Evidence | Stream::Flood | Stream::Withheld => get_event_time(entry),
    };
    time_ms.unwrap_or(unix_ms)
}

impl Context {
    /// Appends `entries` to this node's log of `stream` in the scope of `site`.
    pub fn append_entries(
        &mut self,
        site: SiteId,
        stream: Stream,
        entries: impl IntoIterator<Item = Vec<u8>>,
    ) {
        let unix_ms = self.unix_ms;
        let add_time = |entry: Vec<u8>| {
            let time_ms = get_retention_time(stream, &entry, unix_ms);
            (entry, time_ms)
        };
        let mut entries = entries.into_iter().map(add_time).peekable();
        while entries.peek().is_some() {
            let known_end = self.get_log_end(site, stream);
            let mut end = known_end
                .filter(|end| self.logs.can_append_at(*end))
                .unwrap_or_else(|| {
                    let epoch = self.random.random_range(0..LogId::EPOCH_LIMIT);
                    Position {
                        log: LogId {
                            site,
                            stream,
                            origin: self.identity.node,
                            epoch,
                        },
                        sequence: 0,
                    }
                });
            let change = self.logs.append_own(&self.credentials, end, &mut entries);
            end.sequence += change.offsets.len() as u64;
            self.log_ends.insert((site, stream), end);
            self.signals.push_back(Signal::Appended(change));
        }
    }

    /// Returns the position after the last entry of this node's open log of `stream`.
    pub fn get_log_end(&self, site: SiteId, stream: Stream) -> Option<Position> {
        self.log_ends.get(&(site, stream)).copied()
    }

    /// Returns the position of the last entry of each open evidence log, unless it has expired.
    pub fn select_last_entries(&mut self) -> Coverage {
        let ends = self
            .log_ends
            .values()
            .filter(|end| end.log.stream.is_evidence());
        let positions: Coverage = ends
            .map(|end| (end.log, end.sequence - 1..end.sequence))
            .collect();
        let mut positions = self.logs.held.select_common(&positions);
        self.logs.subtract_expired(&mut positions);
        positions
    }

    /// Makes the next entry of `stream` start a new log, and returns the old one.
    pub fn close_log(&mut self, site: SiteId, stream: Stream) -> Option<LogId> {
        self.log_ends.remove(&(site, stream)).map(|end| end.log)
    }

    /// Makes the next entry of its scope and stream continue the closed log that ends at `end`, if that is held.
    pub fn reopen_log(&mut self, end: Position) {
        self.log_ends.insert((end.log.site, end.log.stream), end);
    }

    /// Appends one entry to the settlement log of `site`. `settled` must fit it.
    pub fn append_settlement(&mut self, site: SiteId, settled: Coverage, kind: SettlementKind) {
        let margin_ms = get_settlement_margin_ms(self.config.get_retention_ms());
        let settlement = Settlement {
            retained_from_ms: self.unix_ms + margin_ms,
            settled,
            kind,
        };
        self.append_entries(site, Stream::Settlement, [settlement.encode()]);
    }
}
