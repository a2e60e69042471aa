//! The signed form of an observation.
//!
//! The header's first 8 bytes are the pack id and the first detection id. Strings follow, each with
//! its length as a varint: the *layout*, the host (empty if there is none) and each field's value.
//! The layout is the number of detections, the remaining detection ids, and each field's tag and
//! flag. It rarely changes from one entry to the next, so a link sends it once.

use hmesh_correlate::{Fact, Observation, ObservationOrigin, ObservedField, Value};
use hmesh_identity::{Identity, Uplink};

use crate::contribution::decode_fact;
use crate::encoding::{put_bytes, put_varint, take_bytes, take_varint};
use crate::evidence::{ALERT_EVIDENCE_KIND, Header, OBSERVATION_KIND};
use crate::{Position, Stream};

/// Returns the log entry of `observation`.
pub fn encode_observation(observation: &Observation) -> Vec<u8> {
    let Observation {
        detections,
        fields,
        host,
        ..
    } = observation;
    let first_detection = detections.first().copied().unwrap_or(0);
    let header = Header {
        prefix: (u64::from(first_detection) << 32 | u64::from(observation.pack_id)).to_le_bytes(),
        fingerprint: observation.fingerprint,
        time_ms: observation.time_ms,
        kind: match observation.get_alert_link() {
            Some(_) => ALERT_EVIDENCE_KIND,
            None => OBSERVATION_KIND,
        },
    };
    let mut layout = Vec::with_capacity(4 * detections.len() + 5 * fields.len());
    put_varint(detections.len() as u64, &mut layout);
    layout.extend(detections.iter().skip(1).flat_map(|id| id.to_le_bytes()));
    for field in fields {
        layout.extend(field.tag.to_le_bytes());
        layout.push(field.is_entity.into());
    }
    let mut entry = Vec::with_capacity(observation.get_size_bytes());
    entry.extend(header.encode());
    put_bytes(&layout, &mut entry);
    put_bytes(host.as_ref().map_or(&[], Value::as_bytes), &mut entry);
    for field in fields {
        put_bytes(field.value.as_bytes(), &mut entry);
    }
    entry
}

#[inline]
fn decode_value(bytes: &[u8]) -> Option<Value> {
    Value::split_first(bytes).and_then(|(value, surplus)| surplus.is_empty().then_some(value))
}

/// Reverses [`encode_observation`]. Returns `None` for a malformed entry, or one of another kind.
#[inline]
pub fn decode_observation(entry: &[u8]) -> Option<Observation> {
    let (header, mut body) = Header::split(entry)
        .filter(|(header, _)| matches!(header.kind, OBSERVATION_KIND | ALERT_EVIDENCE_KIND))?;
    let prefix = u64::from_le_bytes(header.prefix);
    let mut layout = take_bytes(&mut body)?;
    let mut observation = Observation {
        time_ms: header.time_ms,
        fingerprint: header.fingerprint,
        pack_id: prefix as u32,
        host: match take_bytes(&mut body)? {
            [] => None,
            host => Some(decode_value(host)?),
        },
        ..Observation::default()
    };
    for index in 0..take_varint(&mut layout)? {
        observation.detections.push(match index {
            0 => (prefix >> 32) as u32,
            _ => u32::from_le_bytes(layout.split_off(..4)?.try_into().ok()?),
        });
    }
    let (fields, surplus) = layout.as_chunks::<5>();
    for &[tag @ .., is_entity] in fields {
        observation.fields.push(ObservedField {
            tag: u32::from_le_bytes(tag),
            is_entity: is_entity != 0,
            value: decode_value(take_bytes(&mut body)?)?,
        });
    }
    (surplus.is_empty() && body.is_empty()).then_some(observation)
}

/// Appends the facts of the evidence `entry` that `origin` logged at `position`. `derive` is the
/// `derive_facts` method of a rule or rule set. An entry of release 0.1 has at most one fact.
#[inline]
pub fn derive_facts(
    entry: &[u8],
    position: Position,
    origin: &Identity,
    derive: impl FnOnce(&Observation, &ObservationOrigin, &mut Vec<Fact>),
    facts: &mut Vec<Fact>,
) {
    let decode_version_1 = || {
        let contribution = decode_fact(position, entry)?.contribution;
        Some(Observation {
            time_ms: contribution.time_ms,
            fingerprint: contribution.fingerprint,
            version_1_contribution: Some(Box::new(contribution)),
            ..Observation::default()
        })
    };
    let Some(observation) = decode_observation(entry).or_else(decode_version_1) else {
        return;
    };
    let origin = ObservationOrigin {
        source: position.into(),
        site_name: &origin.site_name,
        is_satellite: origin.uplink == Uplink::Satellite,
        is_flooded: position.log.stream == Stream::Flood,
    };
    derive(&observation, &origin, facts);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signed_form_is_frozen_and_no_prefix_of_it_is_valid() {
        let build_field = |tag, is_entity, bytes| ObservedField {
            tag,
            is_entity,
            value: decode_value(bytes).unwrap(),
        };
        let observation = Observation {
            time_ms: 1_799_403_600_000,
            fingerprint: 0xf1,
            pack_id: 0xa1,
            host: decode_value(b"\x02\x05crane"),
            detections: [0xd1, 0xd2][..].into(),
            fields: [
                build_field(0xb1, true, &[0, 203, 0, 113, 9]),
                build_field(0xb2, false, b"\x02\x01-"),
            ][..]
                .into(),
            version_1_contribution: None,
        };
        let entry = encode_observation(&observation);
        let expected = "a1000000d1000000f100000080f8cff4a201000081\
                        0f02d2000000b100000001b2000000000702056372616e650500cb0071090302012d";
        assert_eq!(hex::encode(&entry), expected);
        assert_eq!(decode_observation(&entry), Some(observation));
        assert!((0..entry.len()).all(|length| decode_observation(&entry[..length]).is_none()));
    }
}
