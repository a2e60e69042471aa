//! String splitting for short ASCII delimiters.
//!
//! The standard library builds a two-way searcher for each `&str` pattern, which costs more than
//! scanning a log line. These functions inline to comparisons with constants, 16 bytes at a time.

use wide::u8x16;

/// Returns the index of the first byte at or after `index` whose lane `select` sets, or the length
/// of `bytes`. `predicate` is the same test for one byte.
#[inline(always)]
fn find_byte(
    bytes: &[u8],
    mut index: usize,
    select: impl Fn(u8x16) -> u8x16,
    predicate: impl Fn(u8) -> bool,
) -> usize {
    while let Some(chunk) = bytes[index..].first_chunk() {
        let mask = select(u8x16::new(*chunk)).move_mask();
        if mask != 0 {
            return index + mask.trailing_zeros() as usize;
        }
        index += 16;
    }
    index
        + match bytes.last_chunk() {
            // The last chunk overlaps bytes before `index`, which the shift discards.
            Some(chunk) => {
                let mask = select(u8x16::new(*chunk)).move_mask() | 1 << 16;
                (mask >> (index + 16 - bytes.len())).trailing_zeros() as usize
            }
            None => bytes[index..]
                .iter()
                .take_while(|byte| !predicate(**byte))
                .count(),
        }
}

/// Splits `text` before the first of the ASCII bytes `delimiters`, or at its end.
#[inline(always)]
pub(crate) fn split_before_any<'a, const N: usize>(
    text: &'a str,
    delimiters: &[u8; N],
) -> (&'a str, &'a str) {
    let select = |chunk: u8x16| {
        delimiters.iter().fold(u8x16::ZERO, |mask, byte| {
            mask | chunk.cmp_eq(u8x16::splat(*byte))
        })
    };
    text.split_at(find_byte(text.as_bytes(), 0, select, |byte| {
        delimiters.contains(&byte)
    }))
}

/// Splits `text` around the first occurrence of `delimiter`.
#[inline(always)]
pub(crate) fn split_first<'a>(text: &'a str, delimiter: &str) -> Option<(&'a str, &'a str)> {
    // Spaces are frequent, so the search is for the delimiter's first other byte.
    let offset = usize::from(delimiter.len() > 1 && delimiter.starts_with(' '));
    let expected = delimiter.as_bytes()[offset];
    let mut start = 0;
    while start + delimiter.len() <= text.len() {
        let select = |chunk: u8x16| chunk.cmp_eq(u8x16::splat(expected));
        start = find_byte(text.as_bytes(), start + offset, select, |byte| {
            byte == expected
        }) - offset;
        if text.as_bytes()[start..].starts_with(delimiter.as_bytes()) {
            return Some((&text[..start], &text[start + delimiter.len()..]));
        }
        start += 1;
    }
    None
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
    let (word, rest) = split_before_any(text, b" ");
    (word, rest.trim_ascii_start())
}

/// Like `starts_with`, but without a call to `memcmp` for a `prefix` of 8 to 32 bytes.
#[inline(always)]
pub(crate) fn has_prefix(bytes: &[u8], prefix: &[u8]) -> bool {
    #[inline(always)]
    fn have_equal_ends<const N: usize>(left: &[u8], right: &[u8]) -> bool {
        left.first_chunk::<N>() == right.first_chunk()
            && left.last_chunk::<N>() == right.last_chunk()
    }
    bytes
        .get(..prefix.len())
        .is_some_and(|start| match prefix.len() {
            8..16 => have_equal_ends::<8>(start, prefix),
            16..=32 => have_equal_ends::<16>(start, prefix),
            _ => start == prefix,
        })
}

/// Removes `prefix` from `text` if it is there.
#[inline(always)]
pub(crate) fn skip_prefix<'a>(text: &'a str, prefix: &str) -> &'a str {
    text.strip_prefix(prefix).unwrap_or(text)
}

/// Removes the first of `prefixes` that `text` starts with.
#[inline(always)]
pub(crate) fn strip_any_prefix<'a>(text: &'a str, prefixes: &[&str]) -> Option<&'a str> {
    // `find_map` is not inlined here, and would call `memcmp` for each prefix.
    for prefix in prefixes {
        if text.starts_with(*prefix) {
            return Some(&text[prefix.len()..]);
        }
    }
    None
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
/// the length of `bytes`.
#[inline(always)]
pub(crate) fn find_string_delimiter(bytes: &[u8], index: usize) -> usize {
    let select = |chunk: u8x16| {
        chunk.cmp_eq(u8x16::splat(b'"'))
            | chunk.cmp_eq(u8x16::splat(b'\\'))
            | chunk.min(u8x16::splat(0x1f)).cmp_eq(chunk)
    };
    find_byte(bytes, index, select, |byte| {
        matches!(byte, b'"' | b'\\' | ..0x20)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_of_any_length_is_compared_at_every_index() {
        let bytes = [b'a'; 40];
        for length in 1..=bytes.len() {
            assert!(has_prefix(&bytes, &bytes[..length]));
            assert!(!has_prefix(&bytes[..length - 1], &bytes[..length]));
            for index in 0..length {
                let mut prefix = bytes;
                prefix[index] = b'b';
                assert!(!has_prefix(&bytes, &prefix[..length]));
            }
        }
    }
}
