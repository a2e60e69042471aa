//! Shortens a JSON event that exceeds [`MAX_LINE_BYTES`], as its bytes arrive.
//!
//! A long string or array loses its middle, so the parsers and rules still see both of its ends. A large
//! object loses its largest members. The result depends neither on how the input is split nor on the
//! order of members, so an event that is sent again counts once.

use hmesh_event::{MAX_JSON_DEPTH, MAX_LINE_BYTES};

use super::long_object::MemberSet;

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
    /// The offset in `output` at which the open member starts, and the complete members.
    Object(usize, MemberSet),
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
            } else if !self.handle_structure(byte) {
                continue;
            }
            self.output.push(byte);
        }
    }

    /// Handles a `byte` outside of strings, and returns whether to append it.
    fn handle_structure(&mut self, byte: u8) -> bool {
        let (length, depth) = (self.output.len(), self.containers.len());
        match (byte, self.containers.last_mut()) {
            (b'{', _) => {
                (self.containers).push(Container::Object(length + 1, MemberSet::new(depth)))
            }
            (b',' | b'}', Some(Container::Object(start, members))) => {
                members.insert_member(self.output[*start..].trim_ascii());
                self.output.truncate(*start);
                if byte == b',' {
                    return false;
                }
                members.write_members(&mut self.output);
                self.containers.pop();
            }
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
        true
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

    /// Returns the shortened event. If that exceeds [`MAX_JSON_DEPTH`] or still [`MAX_LINE_BYTES`],
    /// the error is its start, which the parser rejects for that reason.
    pub fn get_output(&self) -> Result<&[u8], &[u8]> {
        match self.is_too_long() {
            true => Err(&self.output),
            false => Ok(&self.output),
        }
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
        shortener.get_output().ok().map(<[u8]>::to_vec)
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
    fn a_large_object_keeps_the_same_members_in_any_order() {
        let build_members = |prefix: &str| {
            let build_member =
                |index: usize| format!(r#""{prefix}{index}":"{}""#, ",".repeat(index % 40));
            Vec::from_iter((0..MAX_LINE_BYTES / 16).map(build_member))
        };
        let message = "m".repeat(2000);
        let build_event = |is_reversed: bool| {
            let join_members = |mut members: Vec<String>| {
                if is_reversed {
                    members.reverse();
                }
                format!("{{{}}}", members.join(","))
            };
            let mut http = build_members("header");
            http.push(r#""version":1"#.into());
            let mut members = build_members("f");
            members.push(format!(r#""http":{}"#, join_members(http)));
            members.push(format!(
                r#" "message":"{message}","source.ip":"203.0.113.9","user":{{}}"#
            ));
            join_members(members)
        };
        let output = shorten_json(&build_event(false), 1).unwrap();
        assert!(shorten_json(&build_event(true), 4099).unwrap() == output);
        let event: serde_json::Value = serde_json::from_slice(&output).unwrap();
        assert!(event["message"] == message && event["source.ip"] == "203.0.113.9");
        assert!(event["http"]["version"] == 1 && event["f0"] == "" && event["f39"].is_null());
    }

    #[test]
    fn a_message_survives_large_objects_under_every_other_standard_name() {
        let members = Vec::from_iter((0..2000).map(|index| format!(r#""{index}":"{:999}""#, "")));
        let object = format!("{{{}}}", members.join(","));
        let json = format!(r#"{{"http":{object},"url":{object},"message":"m","dns":{object}}}"#);
        let event: serde_json::Value =
            serde_json::from_slice(&shorten_json(&json, 4096).unwrap()).unwrap();
        assert_eq!(event["message"], "m");
    }

    #[test]
    fn the_parser_rejects_an_event_that_cannot_be_shortened() {
        use hmesh_event::{ParseError, Parser};
        for (unit, expected) in [
            ("1", ParseError::LineTooLong),
            (r#"{"a":"#, ParseError::TooDeep),
        ] {
            let mut shortener = JsonShortener::default();
            shortener.push_bytes(format!(r#"{{"a":{}"#, unit.repeat(MAX_LINE_BYTES)).as_bytes());
            let start = shortener.get_output().unwrap_err();
            assert_eq!(Parser::default().parse_line(start, 0).err(), Some(expected));
        }
    }

    /// J3, open. Beats acknowledges every event, so a rejected one is lost.
    #[test]
    #[should_panic(expected = "an event with 70 levels is rejected")]
    fn an_oversized_event_with_over_64_levels_keeps_its_other_members() {
        let is_address_kept = |depth: usize| {
            let (start, end) = (r#"{"a":"#.repeat(depth), "}".repeat(depth));
            let text = "x".repeat(MAX_LINE_BYTES);
            let line = format!(r#"{{"source.ip":"192.0.2.7","a":{start}"{text}"{end}}}"#);
            let mut shortener = JsonShortener::default();
            shortener.push_bytes(line.as_bytes());
            let Ok(output) = shortener.get_output() else {
                return false;
            };
            let mut parser = hmesh_event::Parser::default();
            let event = parser.parse_line(output, 0);
            matches!(event, Ok(Some(event)) if event.get("source.ip") == Some("192.0.2.7"))
        };
        assert!(is_address_kept(3));
        assert!(is_address_kept(70), "an event with 70 levels is rejected");
    }
}
