//! Version 2 of the Lumberjack protocol, which the Logstash output of Beats uses.
//!
//! A frame is the byte `2`, a type, and big-endian 32-bit numbers. `W` announces a window of events,
//! `J` has one event's sequence number, length and JSON, and `C` has the length of a zlib stream of
//! further frames. That stream is decoded as it arrives, so its size needs no limit.

use bytes::{Buf, Bytes, BytesMut};
use flate2::{Decompress, FlushDecompress};
use hmesh_event::MAX_LINE_BYTES;

use super::long_json::JsonShortener;

const HEADER_BYTES: usize = 6;
const JSON_HEADER_BYTES: usize = 10;
/// The most that one step decompresses.
const STEP_BYTES: usize = 256 << 10;
const MAX_CARRIED_BYTES: usize = 16 << 10;

/// What a stream yields.
#[derive(Debug, PartialEq)]
pub enum LumberjackItem<'a> {
    /// One event as JSON.
    Event(&'a [u8]),
    /// An event over [`MAX_LINE_BYTES`], without the middle of its long strings and arrays, and its largest members.
    Shortened(&'a [u8]),
    /// The start of an oversized event that cannot be shortened, which the parser rejects.
    TooLong(&'a [u8]),
    /// A window is complete, and its acknowledgement carries this sequence number.
    WindowEnd(u32),
}

/// Why a stream cannot be decoded further.
#[derive(Debug, thiserror::Error)]
pub enum LumberjackError {
    /// The frame's version or type is unknown, or not valid at its position.
    #[error("unexpected frame `{}`: expected Lumberjack version 2, with TLS on both ends or neither", .0.escape_ascii())]
    UnexpectedFrame([u8; 2]),
    /// The zlib stream is damaged, or does not consist of whole frames.
    #[error("invalid compressed frame")]
    InvalidCompression,
}

/// The state of one connection.
#[derive(Default)]
pub struct LumberjackDecoder {
    window: AckWindow,
    compressed_frame: Option<CompressedFrame>,
}

struct CompressedFrame {
    stream: Decompress,
    unread_length: usize,
    /// Decompressed but not yet decoded.
    output: BytesMut,
}

#[derive(Default)]
struct AckWindow {
    missing_event_count: u32,
    /// The sequence number, the unread length and the content of an oversized event.
    long_event: Option<(u32, usize, JsonShortener)>,
}

impl AckWindow {
    fn count_event(&mut self, sequence: u32, emit: &mut impl FnMut(LumberjackItem<'_>)) {
        self.missing_event_count = self.missing_event_count.saturating_sub(1);
        if self.missing_event_count == 0 {
            emit(LumberjackItem::WindowEnd(sequence));
        }
    }

    /// Consumes whole frames. Stops after the header of a compressed frame, and returns its length.
    fn decode_frames(
        &mut self,
        input: &mut BytesMut,
        emit: &mut impl FnMut(LumberjackItem<'_>),
    ) -> Result<Option<usize>, LumberjackError> {
        loop {
            if let Some((sequence, unread_length, mut shortener)) = self.long_event.take() {
                let length = unread_length.min(input.len());
                shortener.push_bytes(&input[..length]);
                input.advance(length);
                if length < unread_length {
                    self.long_event = Some((sequence, unread_length - length, shortener));
                    return Ok(None);
                }
                emit(
                    (shortener.get_output())
                        .map_or_else(LumberjackItem::TooLong, LumberjackItem::Shortened),
                );
                self.count_event(sequence, emit);
            }
            let mut rest = &input[..];
            let (Ok(kind), Ok(number)) = (rest.try_get_u16(), rest.try_get_u32()) else {
                return Ok(None);
            };
            match &kind.to_be_bytes() {
                b"2W" => {
                    self.missing_event_count = number;
                    input.advance(HEADER_BYTES);
                }
                b"2C" => {
                    input.advance(HEADER_BYTES);
                    return Ok(Some(number as usize));
                }
                b"2J" => match rest.try_get_u32().map(|length| length as usize) {
                    Ok(length) if length > MAX_LINE_BYTES => {
                        self.long_event = Some((number, length, JsonShortener::default()));
                        input.advance(JSON_HEADER_BYTES);
                    }
                    Ok(length) if length <= rest.len() => {
                        emit(LumberjackItem::Event(&rest[..length]));
                        self.count_event(number, emit);
                        input.advance(JSON_HEADER_BYTES + length);
                    }
                    _ => return Ok(None),
                },
                kind => return Err(LumberjackError::UnexpectedFrame(*kind)),
            }
        }
    }
}

impl LumberjackDecoder {
    /// Consumes part of `input` in bounded time. Returns false if the next step needs more input.
    pub fn decode_step(
        &mut self,
        input: &mut BytesMut,
        mut emit: impl FnMut(LumberjackItem<'_>),
    ) -> Result<bool, LumberjackError> {
        let Some(CompressedFrame {
            stream,
            unread_length,
            output,
        }) = &mut self.compressed_frame
        else {
            let length = self.window.decode_frames(input, &mut emit)?;
            self.compressed_frame = length.map(|unread_length| CompressedFrame {
                stream: Decompress::new(true),
                unread_length,
                output: BytesMut::new(),
            });
            return Ok(length.is_some());
        };
        let (available_length, start) = (input.len().min(*unread_length), stream.total_in());
        // Only a short incomplete frame is copied. A long one may be continued by many small steps.
        let carried_length = if output.len() <= MAX_CARRIED_BYTES {
            output.len()
        } else {
            0
        };
        let mut block = Vec::with_capacity(carried_length + STEP_BYTES);
        block.extend_from_slice(&output.split_to(carried_length));
        stream
            .decompress_vec(
                &input[..available_length],
                &mut block,
                FlushDecompress::None,
            )
            .map_err(|_| LumberjackError::InvalidCompression)?;
        let consumed_length = (stream.total_in() - start) as usize;
        input.advance(consumed_length);
        *unread_length -= consumed_length;
        let has_output = block.len() > carried_length;
        if output.is_empty() {
            *output = Bytes::from(block).into();
        } else {
            output.extend_from_slice(&block);
        }
        if self.window.decode_frames(output, &mut emit)?.is_some() {
            return Err(LumberjackError::UnexpectedFrame(*b"2C"));
        }
        if consumed_length > 0 || has_output {
            return Ok(true);
        }
        if *unread_length > 0 && available_length == 0 {
            // A waiting connection must not keep the capacity of a whole step.
            *output = BytesMut::from(&output[..]);
            return Ok(false);
        }
        if *unread_length > 0 || !output.is_empty() || self.window.long_event.is_some() {
            return Err(LumberjackError::InvalidCompression);
        }
        self.compressed_frame = None;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn encode_frame(kind: &[u8; 2], numbers: &[usize], payload: &[u8]) -> Vec<u8> {
        let numbers = numbers
            .iter()
            .flat_map(|number| (*number as u32).to_be_bytes());
        [kind, &Vec::from_iter(numbers)[..], payload].concat()
    }

    fn encode_window(events: &[&[u8]], is_compressed: bool) -> Vec<u8> {
        let encode_event = |(event, sequence): (&&[u8], usize)| {
            encode_frame(b"2J", &[sequence, event.len()], event)
        };
        let mut frames = Vec::from_iter(events.iter().zip(1..).flat_map(encode_event));
        if is_compressed {
            let mut encoder =
                flate2::write::ZlibEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(&frames).unwrap();
            let payload = encoder.finish().unwrap();
            frames = encode_frame(b"2C", &[payload.len()], &payload);
        }
        encode_frame(b"2W", &[events.len()], &frames)
    }

    fn decode_stream(stream: &[u8], read_size: usize) -> Result<Vec<String>, LumberjackError> {
        let (mut decoder, mut input, mut items) =
            (LumberjackDecoder::default(), BytesMut::new(), Vec::new());
        for bytes in stream.chunks(read_size) {
            input.extend_from_slice(bytes);
            while decoder.decode_step(&mut input, |item| match item {
                LumberjackItem::TooLong(_) => items.push("TooLong".into()),
                item => items.push(format!("{item:?}")),
            })? {}
        }
        Ok(items)
    }

    #[test]
    fn pipelined_windows_decode_equally_at_any_read_size() {
        let events = [&[1][..], &vec![0; MAX_LINE_BYTES + 1], &[2]];
        let stream = [true, false, true]
            .map(|is_compressed| encode_window(&events, is_compressed))
            .concat();
        for read_size in [1, 7, 4096, stream.len()] {
            let expected = ["Event([1])", "TooLong", "Event([2])", "WindowEnd(3)"].repeat(3);
            assert_eq!(decode_stream(&stream, read_size).unwrap(), expected);
        }
    }

    #[test]
    fn a_damaged_stream_causes_neither_a_panic_nor_a_loop() {
        let stream = encode_window(&[b"{}", b"{\"a\":1}"], true).repeat(2);
        let is_refused = |bit_index: usize| {
            let mut damaged = stream.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            decode_stream(&damaged, 5).is_err()
        };
        let results = Vec::from_iter((0..8 * stream.len()).map(is_refused));
        // The first frame's version and type, and the last frame's checksum.
        assert_eq!(
            [&results[..16], &results[results.len() - 32..]].concat(),
            [true; 48]
        );
    }
}
