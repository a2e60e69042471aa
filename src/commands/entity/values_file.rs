//! Reads a list of indicators as editors, spreadsheets and feeds save it.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use hmesh_alerts::{
    Indicator, IndicatorKind, ValuesRequest, refang_text, remove_quotes, trim_invisible,
};

/// Comments, Markdown's code fence, and the line in which Excel names a CSV file's separator.
const SKIPPED_PREFIXES: [&str; 5] = ["#", "//", "; ", "```", "sep="];
const SEPARATORS: [char; 4] = [',', ';', '|', '\t'];

/// Returns the distinct values of the file `bytes`, in lower case.
pub fn parse_values(bytes: &[u8]) -> anyhow::Result<BTreeMap<String, IndicatorKind>> {
    let text = encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n");
    let mut values = BTreeMap::new();
    for (number, line) in (1..).zip(text.split(['\n', '\r'])) {
        let indicators = parse_line(line).with_context(|| format!("line {number}"))?;
        values.extend((indicators.iter()).map(|item| (item.value.to_lowercase(), item.kind)));
    }
    ensure!(!values.is_empty(), "the file has no values");
    Ok(values)
}

/// Removes what follows a `#`, or a `;` or `//` between spaces, and the separators of empty columns.
fn remove_comment(line: &str) -> &str {
    let mut line = trim_invisible(line);
    if (SKIPPED_PREFIXES.iter()).any(|prefix| line.starts_with(prefix)) {
        return "";
    }
    if remove_quotes(line).is_none() {
        for marker in [" #", "\t#", " ; ", " // "] {
            line = line.split_once(marker).map_or(line, |(before, _)| before);
        }
    }
    line.trim_matches(|character: char| {
        character.is_whitespace() || SEPARATORS.contains(&character)
    })
}

fn parse_line(line: &str) -> anyhow::Result<Vec<Indicator>> {
    let line = remove_comment(line);
    let unquoted = remove_quotes(line);
    // A JSON array has lines with only a bracket, and a spreadsheet's comments may be quoted.
    if matches!(remove_comment(unquoted.unwrap_or(line)), "" | "[" | "]") {
        return Ok(Vec::new());
    }
    ensure!(
        !line.contains(|character: char| character == '\u{fffd}'
            || character.is_control() && character != '\t'),
        "this is not text in UTF-8, or in UTF-16 with a byte order mark; save the file as UTF-8 text"
    );
    let refanged = refang_text(line);
    let is_url = refanged.matches("://").count() == 1;
    let is_separator =
        |character: char| character.is_whitespace() || !is_url && SEPARATORS.contains(&character);
    let words = match unquoted {
        Some(_) => vec![line],
        None => Vec::from_iter(refanged.split(is_separator).filter(|word| !word.is_empty())),
    };
    let indicators = (words.iter()).map(|word| Indicator::recognise_text(word));
    let indicators = indicators.collect::<Result<Vec<_>, _>>()?;
    // A list of addresses and domains is unambiguous. Other words may be a title or further columns.
    if words.len() > 1 && (indicators.iter()).any(|item| item.kind == IndicatorKind::Text) {
        bail!(
            "{:?} has several words or columns; keep only the column with the values, start a comment with #, or quote a value that has spaces",
            truncate_text(line)
        );
    }
    for Indicator { value, kind } in &indicators {
        let limit = ValuesRequest::MAX_VALUE_BYTES;
        ensure!(
            value.len() <= limit,
            "{:?} has {} bytes, but the limit is {limit}",
            truncate_text(value),
            value.len()
        );
        ensure!(
            *kind != IndicatorKind::Text || !value.contains(['"', '[', ']', '{', '}']),
            "{value:?} has an unmatched quote or a bracket; write one plain value on each line"
        );
    }
    Ok(indicators)
}

fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(80)]
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "203.0.113.9\n10.9.0.0/16\nevil.example\njürgen\n";

    fn encode_utf16(text: &str, encode_unit: fn(u16) -> [u8; 2]) -> Vec<u8> {
        text.encode_utf16().flat_map(encode_unit).collect()
    }

    #[test]
    fn saved_forms_of_a_list_have_the_same_values() {
        let expected = parse_values(PLAIN.as_bytes()).unwrap();
        assert_eq!(
            Vec::from_iter(expected.keys()),
            ["10.9.0.0/16", "203.0.113.9", "evil.example", "jürgen"]
        );
        let windows_text = format!("\u{feff}{}", PLAIN.replace('\n', "\r\n"));
        for bytes in [
            encode_utf16(&windows_text, u16::to_le_bytes),
            encode_utf16(&windows_text, u16::to_be_bytes),
            windows_text.into(),
            PLAIN.replace('\n', "\r").into(),
            format!("sep=;\n```text\n{PLAIN}```").into(),
            PLAIN.replace('\n', " ;;\n\n\t").into(),
            [b"# caf\xe9, in Latin-1\n", PLAIN.as_bytes()].concat(),
            "; feed\n203[.]0[.]113[.]9 # C2, seen twice\n10.9.0.0/16 ; SBL1\nhxxp://EVIL[.]example/a,b\n'Jürgen'".into(),
            "[\n  \"203.0.113.9\",\n  \"10.9.0.0/16\",\n  \"evil.example\",\n  \"jürgen\"\n]".into(),
            "\"203.0.113.9\", \"10.9.0.0/16\" evil [.] example\njürgen\n203.0.113.9".into(),
        ] {
            let values = parse_values(&bytes).unwrap();
            assert_eq!(values, expected, "{}", String::from_utf8_lossy(&bytes));
        }
    }

    #[test]
    fn an_unreadable_file_gets_a_message_with_the_line_and_the_cause() {
        for (bytes, expected) in [
            (&b"# only a comment\n"[..], "the file has no values"),
            (b"a\r\nj\xfcrgen", "line 2: this is not text in UTF-8"),
            (
                &encode_utf16(PLAIN, u16::to_le_bytes),
                "line 1: this is not text in UTF-8",
            ),
            (b"PK\x03\x04", "line 1: this is not text in UTF-8"),
            (
                b"Threat feed\n",
                "line 1: \"Threat feed\" has several words or columns",
            ),
            (b"203.0.113.9,2027-01-08,c2", "has several words or columns"),
            (
                b"\n203.0.113.256",
                "line 2: \"203.0.113.256\" is not an IP address",
            ),
            (b"203.0.113.9,http://evil.example", "is not one URL"),
            (b"evil[.example", "has an unmatched quote or a bracket"),
            (&[b'a'; 256], "has 256 bytes, but the limit is 255"),
        ] {
            let message = format!("{:#}", parse_values(bytes).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
