//! The usual case of a derivation: each field of a leaf has one short value, whose recorded bytes are
//! those that an entity or a token needs. It decodes nothing.

use hmesh_rules::ACCOUNT_FIELD;
use smallvec::SmallVec;

use crate::derivation::{SITE_FIELD, UPLINK_FIELD};
use crate::encoding::{MAX_UNCUT_VALUES, append_token, is_short_value, tokenize_tuple};
use crate::evidence::copy_bytes;
use crate::plan::{Field, Leaf, Token};
use crate::{CompactBytes, Observation};

/// The encoded value of each field of a leaf.
pub(crate) type VerbatimValues<'a> = SmallVec<[&'a CompactBytes; 4]>;

/// Returns whether `leaf`, whose rule sums nothing, uses the recorded values of its fields unchanged.
pub(crate) fn is_verbatim_leaf(leaf: &Leaf) -> bool {
    let is_recorded = |field: &Field| {
        !field.name.is_constant()
            && ![SITE_FIELD, UPLINK_FIELD, ACCOUNT_FIELD].contains(&field.name.name.as_str())
            && (field.tags.iter()).all(|(_, is_domain_name)| *is_domain_name || !field.is_domain)
    };
    let is_uncut =
        |token: &Token| matches!(token, Token::Tuple(indexes) if indexes.len() <= MAX_UNCUT_VALUES);
    !leaf.is_alert_evidence
        && leaf.fields.iter().all(is_recorded)
        && leaf.entity.len() <= MAX_UNCUT_VALUES
        && leaf.tokens.iter().all(is_uncut)
}

/// Appends the values of the fields of `leaf` to `values`, up to the first field that `observation` lacks.
/// Returns `None` if this is not the usual case.
#[inline]
pub(crate) fn read_verbatim_values<'a>(
    leaf: &Leaf,
    observation: &'a Observation,
    values: &mut VerbatimValues<'a>,
) -> Option<()> {
    leaf.is_verbatim.then_some(())?;
    for (index, field) in leaf.fields.iter().enumerate() {
        let mut found = None;
        for &(tag, _) in &field.tags {
            for recorded in &observation.fields {
                if recorded.tag == tag
                    && (recorded.is_entity || !leaf.group_fields.contains(&index))
                    && found.replace(&recorded.value.0).is_some()
                {
                    return None;
                }
            }
            if found.is_some() {
                break;
            }
        }
        match found {
            Some(value) => values.push(Some(value).filter(|value| is_short_value(value))?),
            None => break,
        }
    }
    Some(())
}

/// Returns the encoded tuple of the `values` at `indexes`.
#[inline]
pub(crate) fn join_values(values: &[&CompactBytes], indexes: &[usize]) -> CompactBytes {
    let Some((&first, rest)) = indexes.split_first() else {
        return CompactBytes::new();
    };
    let mut tuple = copy_bytes(values[first]);
    for &index in rest {
        tuple.extend_from_slice(values[index]);
    }
    tuple
}

/// Returns the [`crate::Contribution::value`] that `values` give to `leaf`.
#[inline]
pub(crate) fn encode_tokens(leaf: &Leaf, values: &[&CompactBytes]) -> CompactBytes {
    (leaf.tokens.iter()).fold(CompactBytes::new(), |value, token| match token {
        Token::Tuple(indexes) => append_token(
            value,
            match indexes[..] {
                [index] => tokenize_tuple(values[index]),
                _ => tokenize_tuple(&join_values(values, indexes)),
            },
        ),
        Token::Amount(_) => unreachable!("a verbatim leaf has no amount"),
    })
}

#[cfg(test)]
mod tests {
    use hmesh_event::CanonicalValue;
    use rand::prelude::*;

    use crate::*;

    fn generate_value(random: &mut impl Rng) -> Value {
        // The last or the first address of a network, or one next to it.
        let start = [
            0,
            0x0a00_0000,
            0x0b00_0000,
            0x6440_0000,
            0x6480_0000,
            0xc0a9_0000u32,
        ];
        let address = start
            .choose(random)
            .unwrap()
            .wrapping_add_signed(random.random_range(-2..2));
        let texts = ["root", "crew", "a\\b@c", "example.org.", "é", ""];
        Value::new(&match random.random_range(0..10) {
            ..5 => CanonicalValue::Address(std::net::Ipv4Addr::from(address).into()),
            5 => CanonicalValue::Address(
                ["fd00::1", "2001:db8::1"]
                    .choose(random)
                    .unwrap()
                    .parse()
                    .unwrap(),
            ),
            6 => CanonicalValue::Text("x".repeat(*[127, 128, 2040].choose(random).unwrap()).into()),
            _ => CanonicalValue::Text((*texts.choose(random).unwrap()).into()),
        })
    }

    #[test]
    fn facts_equal_those_of_the_general_derivation_and_of_the_uncached_site_local_test() {
        let rules = RuleSet::compile(&hmesh_rules::get_default_sources()).unwrap();
        let leaves = Vec::from_iter(
            (rules.rules().iter())
                .flat_map(|rule| rule.plan.leaves.iter().map(move |leaf| (rule, leaf))),
        );
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut verbatim_count, mut site_local_count) = (0, 0);
        for _ in 0..20_000 {
            let mut observation = Observation::default();
            // The evidence of an alert matches no detection rule, and has a link.
            let chosen = leaves.choose_multiple(&mut random, 3);
            for (_, leaf) in chosen.filter(|(_, leaf)| !leaf.is_alert_evidence) {
                observation.detections.push(leaf.detection_id);
                for (tag, _) in leaf.fields.iter().flat_map(|field| &field.tags) {
                    let is_new = observation.fields.iter().all(|field| field.tag != *tag);
                    if random.random_bool(if is_new { 0.9 } else { 0.1 }) {
                        observation.fields.push(ObservedField {
                            tag: *tag,
                            is_entity: random.random_bool(0.9),
                            value: generate_value(&mut random),
                        });
                    }
                }
            }
            observation.detections.sort();
            observation.detections.dedup();
            let origin = ObservationOrigin {
                site_name: "site",
                is_satellite: random.random(),
                ..Default::default()
            };
            let (mut actual, mut expected) = (Vec::new(), Vec::new());
            rules.derive_facts(&observation, &origin, &mut actual);
            for (rule, leaf) in &leaves {
                if observation.detections.contains(&leaf.detection_id) {
                    let (start, provenance) = (expected.len(), observation.get_provenance(false));
                    rule.derive_leaf_facts(leaf, &observation, &origin, provenance, &mut expected);
                    verbatim_count += usize::from(leaf.is_verbatim && expected.len() == start + 1);
                }
            }
            actual.sort();
            expected.sort();
            assert_eq!(actual, expected, "{observation:?}");
            for Fact { contribution, .. } in &actual {
                let rule = rules.get_rule(contribution.key.rule).unwrap();
                let (value, _) = encoding::decode_value(&contribution.key.entity).unwrap();
                let is_site_local = rule.is_site_local(&[&value], &origin);
                assert_eq!(
                    rule.is_site_local_key(&contribution.key),
                    is_site_local,
                    "{value}"
                );
                site_local_count += usize::from(is_site_local);
            }
        }
        assert!(verbatim_count > 20_000 && site_local_count > 5000);
    }
}
