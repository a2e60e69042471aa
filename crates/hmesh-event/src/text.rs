//! String splitting for short ASCII delimiters.
//!
//! The standard library builds a two-way searcher for each `&str` pattern, which costs more than
//! scanning a log line. These functions inline to a comparison with a constant.

/// Splits `text` around the first occurrence of `delimiter`.
#[inline(always)]
pub(crate) fn split_first<'a>(text: &'a str, delimiter: &str) -> Option<(&'a str, &'a str)> {
    let mut windows = text.as_bytes().windows(delimiter.len());
    let index = windows.position(|window| window == delimiter.as_bytes())?;
    Some((&text[..index], &text[index + delimiter.len()..]))
}

/// Splits `text` around the last occurrence of `delimiter`.
#[inline(always)]
pub(crate) fn split_last<'a>(text: &'a str, delimiter: &str) -> Option<(&'a str, &'a str)> {
    let mut windows = text.as_bytes().windows(delimiter.len());
    let index = windows.rposition(|window| window == delimiter.as_bytes())?;
    Some((&text[..index], &text[index + delimiter.len()..]))
}

/// Returns `text` up to the first `delimiter`, or all of it.
#[inline(always)]
pub(crate) fn take_before<'a>(text: &'a str, delimiter: &str) -> &'a str {
    split_first(text, delimiter).map_or(text, |(before, _)| before)
}

/// Returns what follows the first `delimiter` in `text`.
#[inline(always)]
pub(crate) fn take_after<'a>(text: &'a str, delimiter: &str) -> Option<&'a str> {
    Some(split_first(text, delimiter)?.1)
}

/// Splits off the longest prefix whose bytes satisfy `predicate`, which must give the same answer
/// for all non-ASCII bytes.
#[inline(always)]
pub(crate) fn split_while(text: &str, predicate: impl Fn(u8) -> bool) -> (&str, &str) {
    text.split_at(
        text.bytes()
            .position(|byte| !predicate(byte))
            .unwrap_or(text.len()),
    )
}

/// Splits off the leading decimal digits.
#[inline]
pub(crate) fn split_digits(text: &str) -> (&str, &str) {
    split_while(text, |byte| byte.is_ascii_digit())
}

/// Splits off the first space-delimited word and the whitespace after it.
#[inline]
pub(crate) fn split_word(text: &str) -> (&str, &str) {
    let (word, rest) = split_while(text, |byte| byte != b' ');
    (word, rest.trim_ascii_start())
}

/// Removes `prefix` from `text` if it is there.
#[inline(always)]
pub(crate) fn skip_prefix<'a>(text: &'a str, prefix: &str) -> &'a str {
    text.strip_prefix(prefix).unwrap_or(text)
}

/// Removes the first of `prefixes` that `text` starts with.
#[inline(always)]
pub(crate) fn strip_any_prefix<'a>(text: &'a str, prefixes: &[&str]) -> Option<&'a str> {
    prefixes.iter().find_map(|prefix| text.strip_prefix(prefix))
}

/// Splits off a leading double-quoted string, leaving its backslash escapes as they are. A string
/// that was truncated extends to the end of `text`.
pub(crate) fn split_quoted(text: &str) -> Option<(&str, &str)> {
    let text = text.strip_prefix('"')?;
    let mut index = 0;
    while let Some(byte) = text.as_bytes().get(index) {
        match byte {
            b'"' => return Some((&text[..index], text[index + 1..].trim_ascii_start())),
            b'\\' => index += 2,
            _ => index = find_string_delimiter(text.as_bytes(), index + 1),
        }
    }
    Some((text, ""))
}

/// Returns the index of the first quote, backslash or control character at or after `index`, or
/// the length of `bytes`. It examines eight bytes at a time.
#[inline(always)]
pub(crate) fn find_string_delimiter(bytes: &[u8], mut index: usize) -> usize {
    const ONES: u64 = u64::MAX / 255;
    while let Some(chunk) = bytes[index..].first_chunk() {
        let word = u64::from_le_bytes(*chunk);
        // XOR with 2 maps a quote to 0x20 and keeps control characters below it.
        let quote_or_control = (word ^ (ONES * 2)).wrapping_sub(ONES * 0x21);
        let backslash = (word ^ (ONES * u64::from(b'\\'))).wrapping_sub(ONES);
        let mask = (quote_or_control | backslash) & !word & (ONES * 0x80);
        if mask != 0 {
            return index + mask.trailing_zeros() as usize / 8;
        }
        index += 8;
    }
    index
        + bytes[index..]
            .iter()
            .take_while(|byte| !matches!(byte, b'"' | b'\\' | ..0x20))
            .count()
}
