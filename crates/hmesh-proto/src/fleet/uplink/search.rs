//! A gateway's search for any shore node that answers.

use hmesh_api::ConnectionId;

use super::{ANSWER_TIMEOUT_MS, FALLBACK_MS, Gateway, LATE_ANSWER_TIMEOUT_MS};
use crate::context::Context;
use crate::link::LinkKind;

const FAST_SEARCH_MS: i64 = 4000;
const SEARCH_INTERVAL_MS: i64 = 200;
/// One handshake takes half a second of a 64 kbit/s link.
const SLOW_SEARCH_INTERVAL_MS: i64 = 1000;
/// After this many dials, something drops or refuses handshakes, and each costs a metered link 7 kB.
const MAX_FREQUENT_SEARCH_DIALS: usize = 60;
const FUTILE_SEARCH_INTERVAL_MS: i64 = 15_000;

impl Gateway {
    /// Starts or ends the search. `responsive` is the uplink if it has been heard since the last failure.
    pub(super) fn reconcile_search(
        &mut self,
        context: &mut Context,
        is_satisfied: bool,
        responsive: Option<ConnectionId>,
        shore_links: &[ConnectionId],
    ) {
        let outage_ms = context.clock_ms - self.outage_start_ms;
        let is_answer_overdue =
            !is_satisfied && outage_ms > context.links.scale_delay(LATE_ANSWER_TIMEOUT_MS);
        let has_received_within = |connection: ConnectionId, period_ms: i64| {
            (context.links.get(connection))
                .is_some_and(|link| context.clock_ms - link.last_received_ms < period_ms)
                && (!is_answer_overdue || self.is_dialled_since_outage(context, connection))
        };
        // Once the shore answers, further handshakes would only delay the subscription.
        let is_answering = responsive.is_some_and(|uplink| {
            has_received_within(uplink, context.links.scale_delay(FALLBACK_MS))
        });
        let is_shore_silent = outage_ms > context.links.scale_delay(ANSWER_TIMEOUT_MS)
            && !(shore_links.iter()).any(|connection| {
                has_received_within(*connection, context.links.scale_delay(ANSWER_TIMEOUT_MS))
            });
        self.search_dials.retain(|dial| {
            context
                .links
                .get(*dial)
                .is_some_and(|link| link.peer.is_none())
        });
        if is_answering {
            for dial in std::mem::take(&mut self.search_dials) {
                context.close_link(dial, false);
            }
        }
        let schedule = &mut self.dial_schedule;
        schedule.is_searching = !is_satisfied
            && !is_answering
            && (responsive.is_none() || is_shore_silent)
            && schedule.may_search(context.clock_ms);
        if is_satisfied {
            self.outage_start_ms = context.clock_ms;
            (self.search_dial_count, self.next_search_ms) = (0, 0);
        } else if schedule.is_searching {
            self.search_shore(context, outage_ms);
        }
    }

    /// Dials the next address, going round the shore sites.
    fn search_shore(&mut self, context: &mut Context, outage_ms: i64) {
        let sites = context.directory.list_shore_sites();
        if context.links.is_cut_off() {
            (self.search_dial_count, self.next_search_ms) = (0, 0);
        }
        if sites.is_empty() || context.links.is_cut_off() || context.clock_ms < self.next_search_ms
        {
            return;
        }
        let time_scale = context.links.scale_delay(1);
        let interval_ms = if outage_ms < FAST_SEARCH_MS && time_scale == 1 {
            SEARCH_INTERVAL_MS
        } else if self.search_dial_count < MAX_FREQUENT_SEARCH_DIALS {
            // A slow link has both a longer round trip and a lower rate.
            SLOW_SEARCH_INTERVAL_MS * time_scale * time_scale
        } else {
            FUTILE_SEARCH_INTERVAL_MS
        };
        self.next_search_ms = context.clock_ms + interval_ms;
        self.search_dial_count += 1;
        self.search_cursor += 1;
        let site = context
            .directory
            .sites
            .get_mut(&sites[self.search_cursor % sites.len()]);
        if let Some(address) = self
            .answered_address
            .take()
            .or_else(|| site?.take_search_address())
        {
            let dial = context.links.dial_link(address, LinkKind::Satellite);
            self.search_dials.insert(dial);
        }
    }
}
