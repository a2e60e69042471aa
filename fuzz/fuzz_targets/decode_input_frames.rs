//! The RELP, Lumberjack and syslog decoders never panic, and their result does not depend on read boundaries.
#![no_main]

use hmesh_ingest::framing::{LumberjackDecoder, SyslogDecoder, SyslogFrame, decode_relp_frame};

/// Decodes `input` as if it arrived in reads of `read_size` bytes.
fn split_syslog(input: &[u8], read_size: usize) -> Vec<&[u8]> {
    let (mut decoder, mut start, mut messages) = (SyslogDecoder::default(), 0, Vec::new());
    for end in (0..input.len()).step_by(read_size).chain([input.len()]) {
        while let Some((frame, length)) = decoder.decode_frame(&input[start..end]) {
            assert!(length > 0);
            if let SyslogFrame::Message(range) = frame {
                messages.push(&input[start..start + length][range]);
            }
            start += length;
        }
    }
    messages
}

/// Like [`split_syslog`]. Returns `None` for an invalid stream.
fn split_lumberjack(input: &[u8], read_size: usize) -> Option<Vec<String>> {
    let (mut decoder, mut items) = (LumberjackDecoder::default(), Vec::new());
    let mut buffer = bytes::BytesMut::new();
    for chunk in input.chunks(read_size) {
        buffer.extend_from_slice(chunk);
        while (decoder.decode_step(&mut buffer, |item| items.push(format!("{item:?}")))).ok()? {}
    }
    Some(items)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let expected = split_syslog(input, usize::MAX);
    let expected_items = split_lumberjack(input, usize::MAX);
    for read_size in [1, 7] {
        assert_eq!(split_lumberjack(input, read_size), expected_items);
        assert_eq!(split_syslog(input, read_size), expected);
    }
    let mut rest = input;
    while let Ok(Some((frame, length))) = decode_relp_frame(rest) {
        assert_eq!(decode_relp_frame(&rest[..length - 1]), Ok(None));
        assert_eq!(
            decode_relp_frame(&rest[..length]),
            Ok(Some((frame, length)))
        );
        rest = &rest[length..];
    }
});
