//! The encoding of a posting apart from its entity and time: a *body* and a *payload*.
//!
//! - The body is unique to the event: the fingerprint, the number of the origin, and the sequence number
//!   in as few little-endian bytes as it needs. An origin is a log and usually a provenance.
//! - The payload is what many events of an entity share: the number of the *shape*, which lists the
//!   terms, and then the distinct values of those terms.
//!
//! Number 0 is followed by the origin or the shape itself.

use std::ops::Range;

use hmesh_correlate::{
    CompactBytes, Extent, IndexPosition, PostedEvent, Posting, Provenance, Source, Term, TermId,
};
use hmesh_log::encoding::{
    encode_into, put_bytes, put_varint, take_bytes, take_value, take_varint,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::dictionary::Dictionary;

/// The most origins with a provenance. Their numbers take two bytes.
const MAX_HOST_ORIGINS: usize = 16_383;
/// The rest is for origins without a provenance: two days of the logs of 6,000 nodes that restart daily.
const MAX_ORIGINS: usize = 2 * MAX_HOST_ORIGINS;
const MAX_SHAPES: usize = 4095;

/// The site, the node and the log, and the provenance unless it follows the origin's number.
type Origin = (u32, u64, u64, Option<u32>);
/// The terms of a posting, each with the position of its value in the payload, from 1. An empty value is 0.
type Shape = Vec<(TermId, u8)>;

/// A set of shapes, in which numbers that are equal modulo 64 share a bit.
pub(super) type ShapeMask = u64;

#[inline]
pub(super) fn get_shape_mask(shape_number: u32) -> ShapeMask {
    1u64.rotate_left(shape_number)
}

#[inline]
pub(super) fn get_shape_number(mut payload: &[u8]) -> u32 {
    take_varint(&mut payload).unwrap_or(0) as u32
}

/// The extent of the postings of each shape, sorted by its number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ShapeExtents(Vec<(u32, Extent)>);

impl ShapeExtents {
    #[inline]
    pub fn add_extent(&mut self, shape_number: u32, extent: Extent) {
        match (self.0).binary_search_by_key(&shape_number, |(number, _)| *number) {
            Ok(index) => self.0[index].1 = self.0[index].1.merge(extent),
            Err(index) => self.0.insert(index, (shape_number, extent)),
        }
    }

    /// Returns the extent of those of the sorted `shape_numbers` that overlap `times`.
    pub fn select(&self, shape_numbers: &[u32], times: &Range<i64>) -> Extent {
        (self.0.iter())
            .filter(|(number, extent)| {
                extent.overlaps(times) && shape_numbers.binary_search(number).is_ok()
            })
            .fold(Extent::default(), |total, (_, extent)| total.merge(*extent))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Codec {
    origins: Dictionary<Origin>,
    shapes: Dictionary<Shape>,
    /// The shapes that have each term, as a mask and by number.
    #[serde(skip)]
    shapes_by_term: FxHashMap<TermId, (ShapeMask, Vec<u32>)>,
    /// The shape of the posting being encoded.
    #[serde(skip)]
    shape: Shape,
}

fn list_shape(
    shapes_by_term: &mut FxHashMap<TermId, (ShapeMask, Vec<u32>)>,
    number: u32,
    shape: &Shape,
) {
    for (term, _) in shape {
        let (mask, numbers) = shapes_by_term.entry(*term).or_default();
        *mask |= get_shape_mask(number);
        numbers.push(number);
    }
}

impl Codec {
    #[inline]
    pub fn encode_body(&mut self, event: &PostedEvent, output: &mut Vec<u8>) {
        let PostedEvent {
            time_ms,
            source,
            provenance,
            ..
        } = *event;
        output.extend(event.fingerprint.to_le_bytes());
        let mut find_number = |provenance, max_count| {
            let origin = (source.site, source.node, source.log, provenance);
            (self.origins.use_number(&origin, time_ms))
                .or_else(|| self.origins.add_value(origin, time_ms, max_count))
        };
        if let Some(number) = find_number(Some(provenance.0), MAX_HOST_ORIGINS) {
            put_varint(number.into(), output);
        } else {
            match find_number(None, MAX_ORIGINS) {
                Some(number) => put_varint(number.into(), output),
                None => encode_into(&(0u32, source.site, source.node, source.log), output),
            }
            output.extend(provenance.0.to_le_bytes());
        }
        output.extend(source.sequence.to_le_bytes());
        output.truncate(output.len() - (source.sequence | 1).leading_zeros() as usize / 8);
    }

    #[inline]
    fn decode_body(&self, time_ms: i64, body: &[u8]) -> Option<PostedEvent> {
        let (fingerprint, mut body) = body.split_first_chunk()?;
        let (site, node, log, provenance) = match take_varint(&mut body)? {
            0 => take_value(&mut body).map(|(site, node, log)| (site, node, log, None))?,
            number => *self.origins.get_value(number as u32)?,
        };
        let provenance = provenance.or_else(|| take_value(&mut body).map(u32::from_le_bytes))?;
        let sequence =
            (body.iter().rev()).fold(0, |sequence, byte| sequence << 8 | u64::from(*byte));
        Some(PostedEvent {
            time_ms,
            fingerprint: u32::from_le_bytes(*fingerprint),
            provenance: Provenance(provenance),
            source: Source {
                site,
                node,
                log,
                sequence,
            },
        })
    }

    /// Appends the payload of `terms`, and returns the number of its shape.
    #[inline]
    pub fn encode_payload(&mut self, terms: &[Term], time_ms: i64, output: &mut Vec<u8>) -> u32 {
        self.shape.clear();
        let mut value_count = 0;
        for (index, Term { id, value }) in terms.iter().enumerate() {
            let position = match value.is_empty() {
                true => 0,
                false => match terms[..index].iter().position(|term| term.value == *value) {
                    Some(earlier) => self.shape[earlier].1,
                    None => value_count + 1,
                },
            };
            value_count = value_count.max(position);
            self.shape.push((*id, position));
        }
        let number = self.shapes.use_number(&self.shape, time_ms).or_else(|| {
            let number = (self.shapes).add_value(self.shape.clone(), time_ms, MAX_SHAPES)?;
            list_shape(&mut self.shapes_by_term, number, &self.shape);
            Some(number)
        });
        match number {
            Some(number) => put_varint(number.into(), output),
            None => encode_into(&(0u32, &self.shape), output),
        }
        let mut next_position = 1;
        for (term, (_, position)) in terms.iter().zip(&self.shape) {
            if *position == next_position {
                put_bytes(&term.value, output);
                next_position += 1;
            }
        }
        number.unwrap_or(0)
    }

    /// Appends the terms of `payload` that are in `selected`.
    fn decode_payload(
        &self,
        mut payload: &[u8],
        selected: &[TermId],
        output: &mut Vec<Term>,
    ) -> Option<()> {
        let inline_shape: Shape;
        let shape = match take_varint(&mut payload)? {
            0 => {
                inline_shape = take_value(&mut payload)?;
                &inline_shape
            }
            number => self.shapes.get_value(number as u32)?,
        };
        for (id, position) in shape
            .iter()
            .filter(|(id, _)| selected.binary_search(id).is_ok())
        {
            let (mut values, mut value) = (payload, &[][..]);
            for _ in 0..*position {
                value = take_bytes(&mut values)?;
            }
            let value = CompactBytes::from_slice(value);
            output.push(Term { id: *id, value });
        }
        Some(())
    }

    /// Returns the sorted numbers of the shapes that may have one of `terms`.
    pub fn select_shapes(&self, terms: &[TermId]) -> Vec<u32> {
        let listed = terms
            .iter()
            .filter_map(|term| self.shapes_by_term.get(term));
        let mut numbers =
            Vec::from_iter(listed.flat_map(|(_, numbers)| numbers).copied().chain([0]));
        numbers.sort_unstable();
        numbers.dedup();
        numbers
    }

    /// Frees the numbers that no stored posting can use, and rebuilds the lookup tables.
    pub fn expire(&mut self, oldest_stored_ms: i64) {
        self.origins.expire(oldest_stored_ms);
        self.shapes.expire(oldest_stored_ms);
        self.shapes_by_term.clear();
        for (number, shape) in self.shapes.iter_values() {
            list_shape(&mut self.shapes_by_term, number, shape);
        }
    }

    pub fn create_decoder<'a>(
        &'a self,
        selected_terms: &'a [TermId],
        visit: &'a mut dyn FnMut(&Posting<'_>),
    ) -> PostingDecoder<'a> {
        let listed = (selected_terms.iter()).filter_map(|term| self.shapes_by_term.get(term));
        PostingDecoder {
            codec: self,
            selected_terms,
            shape_mask: listed.fold(get_shape_mask(0), |total, (mask, _)| total | mask),
            terms: Vec::new(),
            skipped_count: 0,
            visit,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.origins.get_memory_bytes() + 4 * self.shapes.get_memory_bytes()
    }
}

/// Decodes the postings that have a selected term, and passes them to a visitor.
pub(super) struct PostingDecoder<'a> {
    codec: &'a Codec,
    selected_terms: &'a [TermId],
    /// Includes every shape with a selected term.
    pub shape_mask: ShapeMask,
    /// The selected terms of the payloads that were decoded since the last [`Self::clear_payloads`].
    terms: Vec<Term>,
    pub skipped_count: u64,
    visit: &'a mut dyn FnMut(&Posting<'_>),
}

impl PostingDecoder<'_> {
    pub fn clear_payloads(&mut self) {
        self.terms.clear();
    }

    /// Returns the argument of [`Self::visit_posting`] for `payload`, or `None` if it is malformed.
    #[inline]
    pub fn decode_payload(&mut self, payload: &[u8]) -> Option<Range<usize>> {
        let start = self.terms.len();
        if self.shape_mask & get_shape_mask(get_shape_number(payload)) != 0 {
            (self.codec).decode_payload(payload, self.selected_terms, &mut self.terms)?;
        }
        Some(start..self.terms.len())
    }

    /// Returns `None` if `body` is malformed.
    #[inline]
    pub fn visit_posting(
        &mut self,
        position: IndexPosition,
        entity: &[u8],
        body: &[u8],
        terms: Range<usize>,
    ) -> Option<()> {
        if terms.is_empty() {
            self.skipped_count += 1;
            return Some(());
        }
        (self.visit)(&Posting {
            entity,
            entity_hash: position.key_hash,
            event: self.codec.decode_body(position.time_ms, body)?,
            terms: &self.terms[terms],
        });
        Some(())
    }
}
