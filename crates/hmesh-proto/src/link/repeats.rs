//! Repeats the requests for copies, their answers and a failover's messages in datagrams, on a satellite link.
//!
//! An alert waits for each. On the control stream, one lost packet delays all that follow it by over a
//! round trip. The receiver takes the first of two equal messages (journal/design/uplink-failover.md).

use std::collections::VecDeque;

use hmesh_api::{Channel, ConnectionId, Lookup, LookupAnswer, NetworkCommand};
use hmesh_correlate::{Rate, TokenBucket};

use super::urgent::COPY_DELAY_MS;
use super::{LinkKind, Links, is_dialled};
use crate::encoding::compute_hash;
use crate::wire::{Message, Purpose, SyncMessage};

/// A witness of about 20 events.
const MAX_MESSAGE_BYTES: usize = 600;
/// A token is a message of about 200 bytes. The burst covers what waits for a failover, and the rate is at
/// most a fifth of a 64 kbit/s link.
const REPEAT_RATE: Rate = Rate {
    interval_ms: 125,
    burst: 32,
};
const BYTES_PER_TOKEN: usize = 200;
/// A copy that arrives after this many further messages is handled again, which only costs time.
const MAX_RECEIVED_HASHES: usize = 256;

#[derive(Default)]
pub(super) struct Repeats {
    /// The payloads with their due times.
    unsent: VecDeque<(i64, Vec<u8>)>,
    budget: TokenBucket,
    /// The messages that have arrived once.
    received_hashes: VecDeque<u64>,
    /// Whether a gateway's subscription has arrived.
    has_subscription: bool,
}

fn is_repeated(message: &Message, payload: &[u8]) -> bool {
    payload.len() <= MAX_MESSAGE_BYTES
        && match message {
            Message::RequestLookup { lookup, .. } => matches!(**lookup, Lookup::Copies(_)),
            Message::LookupAnswer(_, Some(answer)) => {
                matches!(&**answer, LookupAnswer::Copies(answer) if !answer.is_pending)
            }
            Message::MirrorSilent(_) => true,
            _ => false,
        }
}

impl Links {
    fn get_repeats(&mut self, connection: ConnectionId) -> Option<&mut Repeats> {
        let link = (self.get_mut(connection)).filter(|link| link.kind == LinkKind::Satellite)?;
        Some(link.repeats.get_or_insert_default())
    }

    /// Schedules a datagram with `payload`, if `message` is of a kind that is repeated.
    pub(super) fn schedule_repeat(
        &mut self,
        connection: ConnectionId,
        message: &Message,
        payload: &[u8],
    ) {
        let clock_ms = self.clock_ms;
        // A later `Subscribe` can equal an earlier one, so its repetition is a message of its own.
        let subscription = match message {
            Message::Sync(
                _,
                SyncMessage::Subscribe {
                    purpose: Purpose::Uplink,
                    covered,
                },
            ) if is_dialled(connection) && payload.len() <= MAX_MESSAGE_BYTES => {
                Some(Message::RepeatedSubscription(covered.clone()).encode())
            }
            _ => None,
        };
        let payload = subscription.as_deref().unwrap_or(payload);
        if (subscription.is_some() || is_repeated(message, payload))
            && self
                .get(connection)
                .is_some_and(|link| link.time_scale == 1)
            && let Some(repeats) = self.get_repeats(connection)
            && repeats.budget.has_tokens(REPEAT_RATE, clock_ms)
        {
            let token_count = (payload.len() + BYTES_PER_TOKEN / 2) / BYTES_PER_TOKEN;
            (repeats.budget).overdraw_tokens(REPEAT_RATE, token_count, clock_ms);
            (repeats.unsent).push_back((clock_ms + COPY_DELAY_MS, payload.to_vec()));
            self.schedule_flush_at(connection, clock_ms + COPY_DELAY_MS);
        }
    }

    /// Sends the datagrams that are due, and schedules a flush for the next.
    pub fn send_due_repeats(&mut self, connection: ConnectionId) {
        let link = self.links.get_mut(&connection);
        let Some(repeats) = link.and_then(|link| link.repeats.as_mut()) else {
            return;
        };
        while let Some((_, payload)) =
            (repeats.unsent).pop_front_if(|(due_ms, _)| *due_ms <= self.clock_ms)
        {
            self.commands.push_back(NetworkCommand::Send {
                connection,
                channel: Channel::Datagram,
                payload,
            });
        }
        if let Some(&(due_ms, _)) = repeats.unsent.front() {
            self.schedule_flush_at(connection, due_ms);
        }
    }

    /// Records the received `message`, and returns whether it is the second copy.
    pub fn is_second_copy(
        &mut self,
        connection: ConnectionId,
        message: &Message,
        payload: &[u8],
    ) -> bool {
        let is_repetition = matches!(message, Message::RepeatedSubscription(_));
        if is_repetition
            || matches!(
                message,
                Message::Sync(
                    _,
                    SyncMessage::Subscribe {
                        purpose: Purpose::Uplink,
                        ..
                    }
                )
            )
        {
            // The stream's copy always counts, since an `Unsubscribe` may precede it there.
            let is_known = (self.get_repeats(connection))
                .is_none_or(|repeats| std::mem::replace(&mut repeats.has_subscription, true));
            return is_repetition && is_known;
        }
        if !is_repeated(message, payload) {
            return false;
        }
        let Some(repeats) = self.get_repeats(connection) else {
            return false;
        };
        let (hashes, hash) = (&mut repeats.received_hashes, compute_hash(&payload));
        if let Some(index) = hashes.iter().position(|other| *other == hash) {
            hashes.remove(index);
            return true;
        }
        hashes.truncate(MAX_RECEIVED_HASHES - 1);
        hashes.push_front(hash);
        false
    }
}
