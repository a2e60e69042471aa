//! Lookups that an archive answers for a member, once it holds that member's last entries. The member
//! may have just acknowledged them, and they travel along the tree while its request comes directly.

use hmesh_api::{ConnectionId, Lookup, RequestId};

use super::Mesh;
use crate::log::Coverage;
use crate::query::lookup::REQUEST_TIMEOUT_MS;
use crate::wire::Message;

/// Leaves a quarter of the requester's timeout for the lookup itself.
const ARRIVAL_TIMEOUT_MS: i64 = REQUEST_TIMEOUT_MS * 3 / 4;
const MAX_DEFERRED_LOOKUPS: usize = 256;

pub(super) struct DeferredLookup {
    requester: (ConnectionId, RequestId),
    missing: Coverage,
    lookup: Box<Lookup>,
    deadline_ms: i64,
}

impl Mesh {
    pub(super) fn defer_lookup(
        &mut self,
        requester: (ConnectionId, RequestId),
        positions: Coverage,
        lookup: Box<Lookup>,
    ) {
        let has_room = self.deferred_lookups.len() < MAX_DEFERRED_LOOKUPS;
        self.deferred_lookups.push(DeferredLookup {
            requester,
            missing: positions,
            lookup,
            deadline_ms: self.context.clock_ms + i64::from(has_room) * ARRIVAL_TIMEOUT_MS,
        });
        self.start_deferred_lookups();
    }

    /// Starts the lookups whose entries have arrived, and refuses those that have timed out.
    pub(super) fn start_deferred_lookups(&mut self) {
        for mut deferred in std::mem::take(&mut self.deferred_lookups) {
            let (connection, request) = deferred.requester;
            self.context.logs.retain_missing(&mut deferred.missing);
            if deferred.missing.is_empty() {
                let message = Message::RequestLookup {
                    request,
                    site: self.context.identity.site,
                    node: Some(self.context.identity.node),
                    lookup: deferred.lookup,
                };
                self.route_message(connection, message);
            } else if self.context.clock_ms >= deferred.deadline_ms {
                (self.context.links).send(connection, Message::LookupAnswer(request, None));
            } else {
                self.deferred_lookups.push(deferred);
            }
        }
    }
}
