//! Fetching original log lines from their origin. A request goes hop by hop toward the origin's
//! site, against the flow of that site's presence reports, and the answer retraces its path.

use hmesh_identity::{NodeId, SiteId};

use crate::api::{ConnectionId, LineKey, Now, Output, RequestId};
use crate::link::LinkKind;
use crate::mesh::Mesh;
use crate::wire::{LinesQuery, Message};

const REQUEST_TIMEOUT_MS: i64 = 6000;
const MAX_PENDING_REQUESTS: usize = 256;
const MAX_KEYS: usize = 64;
/// The longest path: node, gateway, mirror, two mirrors of another vessel, its gateway, origin.
const HOP_LIMIT: u8 = 7;

pub struct PendingLines {
    /// The link and identifier of the request that this one serves; `None` for the driver's own.
    requester: Option<(ConnectionId, RequestId)>,
    next_hop: Option<ConnectionId>,
    deadline_ms: i64,
}

impl Mesh {
    /// Asks `node` of `site` for log lines. [`Output::LinesAnswered`] follows.
    pub fn request_lines(
        &mut self,
        now: Now,
        site: &str,
        node: &str,
        keys: Vec<LineKey>,
    ) -> RequestId {
        self.advance_clock(now);
        let query = LinesQuery {
            site: SiteId::from_name(site),
            node: NodeId::from_names(site, node),
            keys,
            hop_limit: HOP_LIMIT,
        };
        self.route_lines_query(None, query)
    }

    /// Answers [`Output::LinesRequested`].
    pub fn answer_lines(&mut self, now: Now, request: RequestId, lines: Vec<Option<String>>) {
        self.advance_clock(now);
        self.finish_lines_request(request, Some(lines));
    }

    fn find_next_hop(&mut self, query: &LinesQuery) -> Option<ConnectionId> {
        let member = if self.is_own_site(query.site) {
            query.node
        } else {
            let presence = self.directory.sites.get(&query.site)?.presence.as_ref();
            let source = presence
                .filter(|(_, time_ms, _)| self.is_presence_fresh(*time_ms))
                .map(|(.., connection)| *connection);
            if let Some(connection) = source.or(self.gateway.uplink) {
                return Some(connection);
            }
            *self.membership.view.order.first()?
        };
        let address = self
            .membership
            .get_address(member)
            .filter(|_| self.membership.view.order.contains(&member))?;
        Some(self.links.dial_link(address, LinkKind::Site))
    }

    pub(crate) fn route_lines_query(
        &mut self,
        requester: Option<(ConnectionId, RequestId)>,
        mut query: LinesQuery,
    ) -> RequestId {
        let request = RequestId(self.allocate_id());
        let is_permitted = query.keys.len() <= MAX_KEYS
            && query.hop_limit > 0
            && self.pending_lines.len() < MAX_PENDING_REQUESTS;
        let is_origin = query.node == self.identity.node;
        let next_hop = (is_permitted && !is_origin)
            .then(|| self.find_next_hop(&query))
            .flatten();
        self.pending_lines.insert(
            request,
            PendingLines {
                requester,
                next_hop,
                deadline_ms: self.clock_ms + REQUEST_TIMEOUT_MS,
            },
        );
        if let Some(connection) = next_hop {
            query.hop_limit = query.hop_limit.min(HOP_LIMIT) - 1;
            self.links
                .send(connection, Message::RequestLines(request, query));
        } else if is_permitted && is_origin {
            self.outputs.push_back(Output::LinesRequested {
                request,
                keys: query.keys,
            });
        } else {
            self.finish_lines_request(request, None);
        }
        request
    }

    pub(crate) fn handle_lines(
        &mut self,
        connection: ConnectionId,
        request: RequestId,
        lines: Option<Vec<Option<String>>>,
    ) {
        if self
            .pending_lines
            .get(&request)
            .is_some_and(|pending| pending.next_hop == Some(connection))
        {
            self.finish_lines_request(request, lines);
        }
    }

    fn finish_lines_request(&mut self, request: RequestId, lines: Option<Vec<Option<String>>>) {
        match self
            .pending_lines
            .remove(&request)
            .map(|pending| pending.requester)
        {
            Some(Some((connection, request))) => {
                self.links.send(connection, Message::Lines(request, lines))
            }
            Some(None) => self
                .outputs
                .push_back(Output::LinesAnswered { request, lines }),
            None => {}
        }
    }

    pub(crate) fn expire_lines_requests(&mut self) {
        while let Some((&request, _)) = self
            .pending_lines
            .first_key_value()
            .filter(|(_, pending)| pending.deadline_ms <= self.clock_ms)
        {
            self.finish_lines_request(request, None);
        }
    }
}
