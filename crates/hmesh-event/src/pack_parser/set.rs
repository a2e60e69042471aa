//! Finds the parsers of a line with three table look-ups, however many there are.

use std::sync::Arc;

use super::{Decoder, PackParser};
use crate::Format;
use crate::record::Record;
use crate::text::split_last;

/// One bit for each selector of a set.
type SelectorMask = u128;
/// The most selectors of one [`ParserSet`].
pub const MAX_SELECTOR_COUNT: usize = SelectorMask::BITS as usize;

/// Cheap conditions on a line. Each list that is not empty must have an element that holds.
#[derive(Debug, Default)]
pub struct Selector {
    /// Syslog tags without a directory. An empty one is a line without a tag, and a final `*` any suffix.
    pub tags: Vec<String>,
    /// Starts of the message.
    pub prefixes: Vec<String>,
    /// Parts of the message.
    pub substrings: Vec<String>,
    /// Names of fields of a JSON object.
    pub field_names: Vec<String>,
}

impl Selector {
    fn accepts_line(&self, tag: &str, message: &str, record: &Record<'_>) -> bool {
        fn holds(texts: &[String], test: impl Fn(&str) -> bool) -> bool {
            texts.is_empty() || texts.iter().any(|text| test(text))
        }
        let is_tag = |expected: &str| match expected.strip_suffix('*') {
            Some(prefix) => tag.starts_with(prefix),
            None => tag == expected,
        };
        holds(&self.tags, is_tag)
            && holds(&self.prefixes, |prefix| message.starts_with(prefix))
            && holds(&self.substrings, |text| message.contains(text))
            && holds(&self.field_names, |name| !record.get(name).is_empty())
    }
}

/// The selectors that a text can meet, by a byte of that text.
#[derive(Debug)]
struct MaskTable(Box<[SelectorMask; 256]>);

impl Default for MaskTable {
    fn default() -> Self {
        Self(Box::new([0; 256]))
    }
}

impl MaskTable {
    /// Sets `bit` for each of `keys`, or for every byte if there are none.
    fn insert_keys(&mut self, bit: SelectorMask, keys: impl ExactSizeIterator<Item = u8>) {
        if keys.len() == 0 {
            self.0.iter_mut().for_each(|mask| *mask |= bit);
        }
        keys.for_each(|key| self.0[usize::from(key)] |= bit);
    }

    #[inline]
    fn get_mask(&self, key: u8) -> SelectorMask {
        self.0[usize::from(key)]
    }
}

#[inline]
fn get_first_byte(text: &str) -> u8 {
    text.bytes().next().unwrap_or(0)
}

#[inline]
fn hash_name(name: &str) -> u8 {
    let last_byte = name.bytes().next_back().unwrap_or(0);
    (get_first_byte(name).wrapping_mul(29))
        .wrapping_add(last_byte.wrapping_mul(11))
        .wrapping_add(name.len() as u8)
}

/// Hashes the first four bytes of `tag`, if it has them.
#[inline]
fn hash_tag_start(tag: &str) -> Option<u8> {
    let start = u32::from_le_bytes(*tag.as_bytes().first_chunk()?);
    Some((start.wrapping_mul(0x9e37_79b1) >> 24) as u8)
}

/// The parsers of a pack, in the order in which they are tried.
#[derive(Debug, Default)]
pub struct ParserSet {
    parsers: Vec<Arc<PackParser>>,
    /// For each bit of a mask, the indexes of its parser and of its selector in that parser.
    selectors: Vec<(usize, usize)>,
    by_tag: MaskTable,
    /// The selectors whose tag ends in `*`.
    by_tag_start: MaskTable,
    by_message: MaskTable,
    by_field_name: MaskTable,
    /// The lengths of the names in `by_field_name`, modulo 64, which rule out most fields without a hash.
    field_name_lengths: u64,
}

impl ParserSet {
    /// Indexes the first [`MAX_SELECTOR_COUNT`] selectors of `parsers`.
    pub fn new(parsers: Vec<Arc<PackParser>>) -> Self {
        let mut set = Self::default();
        let selectors = parsers
            .iter()
            .enumerate()
            .flat_map(|(parser_index, parser)| {
                (0..parser.selectors.len()).map(move |index| (parser_index, index))
            });
        set.selectors = selectors.take(MAX_SELECTOR_COUNT).collect();
        for (position, &(parser_index, index)) in set.selectors.iter().enumerate() {
            let (bit, parser) = (1 << position, &parsers[parser_index]);
            let selector = &parser.selectors[index];
            let first_byte = |text: &String| get_first_byte(text);
            for tag in &selector.tags {
                match tag.strip_suffix('*') {
                    Some(start) => {
                        (set.by_tag_start).insert_keys(bit, hash_tag_start(start).into_iter())
                    }
                    None => set.by_tag.insert_keys(bit, [hash_name(tag)].into_iter()),
                }
            }
            if selector.tags.is_empty() {
                set.by_tag.insert_keys(bit, [].into_iter());
            }
            if parser.decoder == Decoder::Json {
                let names = selector.field_names.iter();
                let lengths = names.clone().map(|name| 1 << (name.len() % 64));
                set.field_name_lengths |= lengths
                    .reduce(|left, right| left | right)
                    .unwrap_or(u64::MAX);
                (set.by_field_name).insert_keys(bit, names.map(|name| hash_name(name)));
            } else {
                (set.by_message).insert_keys(bit, selector.prefixes.iter().map(first_byte));
            }
        }
        Self { parsers, ..set }
    }

    /// Returns the parsers.
    pub fn get_parsers(&self) -> &[Arc<PackParser>] {
        &self.parsers
    }

    /// Returns the parser called `name`.
    pub fn find_parser(&self, name: &str) -> Option<&Arc<PackParser>> {
        self.parsers.iter().find(|parser| parser.name == name)
    }

    /// Adds the fields of a line's `message` to `record`, if a parser reads it.
    #[inline]
    pub(crate) fn parse_text<'a>(
        &'a self,
        tag: &str,
        message: &'a str,
        record: &mut Record<'a>,
    ) -> Option<()> {
        let candidates = self.by_message.get_mask(get_first_byte(message));
        self.parse_line(candidates, false, tag, message, record)
    }

    /// Adds further fields to `record`, which holds a JSON object, if a parser reads it.
    pub(crate) fn parse_object<'a>(&'a self, tag: &str, record: &mut Record<'a>) -> Option<()> {
        let fields = (record.fields.iter())
            .filter(|field| self.field_name_lengths >> (field.name.len() % 64) & 1 == 1);
        let candidates = fields.fold(0, |mask, field| {
            mask | self.by_field_name.get_mask(hash_name(field.name))
        });
        self.parse_line(candidates, true, tag, "", record)
    }

    #[inline]
    fn parse_line<'a>(
        &'a self,
        mut candidates: SelectorMask,
        is_object: bool,
        mut tag: &str,
        message: &'a str,
        record: &mut Record<'a>,
    ) -> Option<()> {
        let run_parser = |parser: &'a PackParser, record: &mut Record<'a>| {
            let message = if is_object {
                record.get("message")
            } else {
                message
            };
            ((parser.decoder == Decoder::Json) == is_object).then_some(())?;
            parser.parse_message(message, record)
        };
        match record.selection.format {
            Format::Auto => {}
            Format::Parser(name) => return run_parser(self.find_parser(name.as_str())?, record),
            _ => return None,
        }
        (candidates != 0).then_some(())?;
        if tag.starts_with('/') {
            tag = split_last(tag, "/").map_or(tag, |(_, name)| name);
        }
        candidates &= self.by_tag.get_mask(hash_name(tag))
            | self.by_tag_start.get_mask(hash_tag_start(tag).unwrap_or(0));
        while candidates != 0 {
            let (parser_index, index) = self.selectors[candidates.trailing_zeros() as usize];
            let parser = &self.parsers[parser_index];
            if parser.selectors[index].accepts_line(tag, message, record)
                && run_parser(parser, record).is_some()
            {
                return Some(());
            }
            candidates &= candidates - 1;
        }
        None
    }
}
