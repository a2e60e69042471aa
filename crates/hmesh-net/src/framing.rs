//! Messages on a stream: each is preceded by its length as a LEB128 integer.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use hmesh_api::MAX_MESSAGE_BYTES;

/// Above the size of a usual batch of entries.
const MAX_PREALLOCATED_BYTES: usize = 20 << 10;

/// Framed messages that the QUIC stream has not taken yet.
#[derive(Default)]
pub(crate) struct SendQueue {
    frames: VecDeque<Bytes>,
    queued_bytes: usize,
}

impl SendQueue {
    pub(crate) fn push_message(&mut self, payload: &[u8]) {
        let mut frame = postcard::to_extend(&payload.len(), Vec::with_capacity(payload.len() + 4))
            .expect("a Vec grows as needed");
        frame.extend_from_slice(payload);
        self.queued_bytes += frame.len();
        self.frames.push_back(frame.into());
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Offers up to `limit_bytes` to `write`, which returns how much it took. Returns the total taken.
    pub(crate) fn drain_into(
        &mut self,
        limit_bytes: usize,
        mut write: impl FnMut(Bytes) -> usize,
    ) -> usize {
        let mut total_bytes = 0;
        while let Some(frame) = self
            .frames
            .front_mut()
            .filter(|_| total_bytes < limit_bytes)
        {
            let written_bytes = write(frame.slice(..frame.len().min(limit_bytes - total_bytes)));
            total_bytes += written_bytes;
            frame.advance(written_bytes);
            if !frame.is_empty() {
                break;
            }
            self.frames.pop_front();
        }
        self.queued_bytes -= total_bytes;
        total_bytes
    }
}

/// A length prefix is malformed or exceeds `MAX_MESSAGE_BYTES`.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct InvalidLength;

/// Reassembles messages. Beyond [`MAX_PREALLOCATED_BYTES`], memory grows with the bytes received, not
/// with the announced length.
#[derive(Default)]
pub(crate) struct MessageDecoder {
    /// The incomplete prefix while `message_bytes` is `None`, then the incomplete message.
    buffer: Vec<u8>,
    message_bytes: Option<usize>,
}

impl MessageDecoder {
    /// Consumes `input` up to the end of the next message. Returns `None` once `input` is exhausted.
    pub(crate) fn decode_next(
        &mut self,
        input: &mut &[u8],
    ) -> Result<Option<Vec<u8>>, InvalidLength> {
        let message_bytes = loop {
            if let Some(length) = self.message_bytes {
                break length;
            }
            let Some(&byte) = input.split_off_first() else {
                return Ok(None);
            };
            self.buffer.push(byte);
            match postcard::from_bytes::<usize>(&self.buffer) {
                Ok(length) if length <= MAX_MESSAGE_BYTES => {
                    self.message_bytes = Some(length);
                    self.buffer = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => {}
                _ => return Err(InvalidLength),
            }
        };
        let (content, remaining) =
            input.split_at(input.len().min(message_bytes - self.buffer.len()));
        self.buffer.extend_from_slice(content);
        *input = remaining;
        if self.buffer.len() < message_bytes {
            return Ok(None);
        }
        self.message_bytes = None;
        Ok(Some(std::mem::take(&mut self.buffer)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_survive_every_chunk_size() {
        let expected = [0, 1, 127, 128, 0, 20_000].map(|length| vec![length as u8; length]);
        for chunk_bytes in [1, 2, 3, 129, 1145, usize::MAX] {
            let (mut queue, mut decoder) = (SendQueue::default(), MessageDecoder::default());
            expected
                .iter()
                .for_each(|message| queue.push_message(message));
            let mut received = Vec::new();
            while queue.queued_bytes() > 0 {
                queue.drain_into(chunk_bytes, |chunk| {
                    let mut input = &chunk[..];
                    received.extend(std::iter::from_fn(|| {
                        decoder.decode_next(&mut input).unwrap()
                    }));
                    chunk.len()
                });
            }
            assert_eq!(received, expected);
        }
    }

    #[test]
    fn oversized_or_unterminated_length_is_refused() {
        for prefix in [
            postcard::to_stdvec(&(MAX_MESSAGE_BYTES + 1)).unwrap(),
            vec![0x80; 11],
        ] {
            assert_eq!(
                MessageDecoder::default().decode_next(&mut &prefix[..]),
                Err(InvalidLength)
            );
        }
    }
}
