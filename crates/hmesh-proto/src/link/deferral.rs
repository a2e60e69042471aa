//! Received backlog messages that wait for the mesh's next bulk slice. They are acknowledged only
//! when handled, so the sender's window bounds the queue.

use hmesh_api::{ConnectionId, MAX_MESSAGE_BYTES};

use super::Links;
use crate::wire::{Message, Priority};

/// Only a peer that ignores the window reaches this.
const MAX_DEFERRED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

impl Links {
    /// Queues `message` of `byte_count` bytes. Returns false if the link's queue is over its limit.
    pub fn defer_message(
        &mut self,
        connection: ConnectionId,
        message: Message,
        byte_count: usize,
    ) -> bool {
        let Some(link) = self.links.get_mut(&connection) else {
            return true;
        };
        if link.deferred.is_empty() {
            self.deferring.push_back(connection);
        }
        link.deferred.push_back((message, byte_count));
        link.deferred_bytes += byte_count;
        link.deferred_bytes + link.deferred.len() * size_of::<Message>() <= MAX_DEFERRED_BYTES
    }

    pub fn has_deferred_messages(&self) -> bool {
        !self.deferring.is_empty()
    }

    /// Removes and acknowledges the next message, taking the links in turn.
    pub fn take_deferred(&mut self) -> Option<(ConnectionId, Message, usize)> {
        loop {
            let connection = self.deferring.pop_front()?;
            if let Some(link) = self.links.get_mut(&connection)
                && let Some((message, byte_count)) = link.deferred.pop_front()
            {
                link.deferred_bytes -= byte_count;
                if !link.deferred.is_empty() {
                    self.deferring.push_back(connection);
                }
                self.acknowledge_bytes(connection, Priority::Backlog, byte_count);
                return Some((connection, message, byte_count));
            }
        }
    }
}
