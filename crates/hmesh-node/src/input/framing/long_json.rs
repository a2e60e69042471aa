//! Shortens a JSON event that exceeds [`MAX_LINE_BYTES`], as its bytes arrive.
//!
//! A long string or array loses its middle, so the parsers and rules still see both of its ends. An
//! object keeps all its members, because a shipper writes them in any order. The result
//! does not depend on how the input is split, so an event that is sent again counts once.

use hmesh_event::{MAX_JSON_DEPTH, MAX_LINE_BYTES};

/// A long string keeps about this many bytes of its start, and one to two times as many of its end.
const PART_BYTES: usize = 16 << 10;
/// A long array keeps the elements that start within this many bytes, and its last.
const ARRAY_BYTES: usize = 64 << 10;
/// Replaces the middle of a string.
const OMISSION: &[u8] = b"...";

/// The state of one event.
#[derive(Default)]
pub struct JsonShortener {
    output: Vec<u8>,
    /// The offsets in `output` at which the parts of the open string start. Empty outside a string.
    part_starts: Vec<usize>,
    /// The number of digits that the open `\u` sequence lacks.
    unread_digit_count: u8,
    is_after_backslash: bool,
    /// The open arrays and objects, the innermost last.
    containers: Vec<Container>,
}

enum Container {
    Object,
    /// The offset in `output` of an array's start.
    Array(usize),
    /// The offset in `output` at which the first elements of a long array end.
    LongArray(usize),
}

impl JsonShortener {
    /// Appends `bytes`. Once the output exceeds [`MAX_LINE_BYTES`], it ignores them.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            if self.is_too_long() {
                return;
            }
            if std::mem::take(&mut self.is_after_backslash) {
                self.unread_digit_count = if byte == b'u' { 4 } else { 0 };
            } else if self.unread_digit_count > 0 {
                self.unread_digit_count -= 1;
            } else if byte == b'"' && self.part_starts.is_empty() {
                self.part_starts.push(self.output.len());
            } else if byte == b'"' {
                self.part_starts.clear();
            } else if let Some(&start) = self.part_starts.last() {
                self.is_after_backslash = byte == b'\\';
                if self.output.len() - start >= PART_BYTES && self.starts_character(byte) {
                    self.start_part();
                }
            } else {
                self.handle_structure(byte);
            }
            self.output.push(byte);
        }
    }

    /// Handles a `byte` outside of strings, before it is appended.
    fn handle_structure(&mut self, byte: u8) {
        let length = self.output.len();
        match (byte, self.containers.last_mut()) {
            (b'{', _) => self.containers.push(Container::Object),
            (b'[', _) => self.containers.push(Container::Array(length)),
            (b'}' | b']', _) => _ = self.containers.pop(),
            (b',', Some(Container::LongArray(end))) => self.output.truncate(*end),
            (b',', Some(container)) => {
                if matches!(container, Container::Array(start) if length - *start >= ARRAY_BYTES) {
                    *container = Container::LongArray(length);
                }
            }
            _ => {}
        }
    }

    /// Returns false if `byte` continues a UTF-8 sequence or a surrogate pair.
    fn starts_character(&self, byte: u8) -> bool {
        let is_after_high_surrogate = matches!(
            self.output[..],
            [
                ..,
                b'\\',
                b'u',
                b'd' | b'D',
                b'8' | b'9' | b'a' | b'b' | b'A' | b'B',
                _,
                _
            ]
        );
        byte & 0xc0 != 0x80 && !is_after_high_surrogate
    }

    /// Starts a part of the open string. If that has three already, removes the second one.
    fn start_part(&mut self) {
        if let [_, second, third] = self.part_starts[..] {
            self.output.splice(second..third, OMISSION.iter().copied());
            self.part_starts.pop();
        }
        self.part_starts.push(self.output.len());
    }

    /// Returns the shortened event, or `None` if it still exceeds [`MAX_LINE_BYTES`].
    pub fn get_output(&self) -> Option<&[u8]> {
        (!self.is_too_long()).then_some(&self.output)
    }

    fn is_too_long(&self) -> bool {
        self.output.len() > MAX_LINE_BYTES || self.containers.len() > MAX_JSON_DEPTH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shorten_json(json: &str, read_size: usize) -> Option<Vec<u8>> {
        let mut shortener = JsonShortener::default();
        (json.as_bytes().chunks(read_size)).for_each(|bytes| shortener.push_bytes(bytes));
        shortener.get_output().map(<[u8]>::to_vec)
    }

    #[test]
    fn a_long_string_keeps_its_ends_and_stays_valid() {
        for unit in [
            "x",
            "ø",
            r"\\",
            r#"\""#,
            r"\u00f8",
            r"\ud83d\ude00",
            r#"a\\\"€"#,
        ] {
            let middle = unit.repeat(MAX_LINE_BYTES / unit.len());
            let json = format!(r#"{{"a":"\"","long":"start{middle}end","b":[1,"two"]}}"#);
            let output = shorten_json(&json, 1).unwrap();
            assert!(shorten_json(&json, 4099).unwrap() == output);
            let event: serde_json::Value = serde_json::from_slice(&output).unwrap();
            let original: serde_json::Value = serde_json::from_str(&json).unwrap();
            assert_eq!((&event["a"], &event["b"]), (&original["a"], &original["b"]));
            let (start, end) = event["long"].as_str().unwrap().split_once("...").unwrap();
            let original = original["long"].as_str().unwrap();
            assert!(
                original.starts_with(start) && original.ends_with(end),
                "{unit}"
            );
            assert!(start.len().min(end.len()) >= PART_BYTES / 6, "{unit}");
        }
    }

    #[test]
    fn a_long_array_keeps_its_ends_and_stays_valid() {
        for element in ["1,", r#"{"a":["],"]},"#, "[2,3],"] {
            let middle = element.repeat(MAX_LINE_BYTES / element.len());
            let json = format!(r#"{{"a":[["first",{middle}"last"],4],"b":5}}"#);
            let output = shorten_json(&json, 1).unwrap();
            assert!(shorten_json(&json, 4099).unwrap() == output);
            let event: serde_json::Value = serde_json::from_slice(&output).unwrap();
            let long = event["a"][0].as_array().unwrap();
            assert!(long[0] == "first" && long[long.len() - 1] == "last");
            assert!(event["a"][1] == 4 && event["b"] == 5);
        }
    }

    #[test]
    fn an_object_of_many_short_members_has_no_output() {
        let json = format!(r#"{{{}"b":1}}"#, r#""a":1,"#.repeat(MAX_LINE_BYTES / 6));
        assert_eq!(shorten_json(&json, 4096), None);
    }
}
