//! Remembers the results of `site-local` for the entities that a thread has derived last. One test takes
//! as long as the rest of an observation's derivation.

use std::cell::RefCell;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ObservationOrigin;

/// 128 KiB for each thread that derives.
const SLOT_COUNT: usize = 4096;
/// Enough for an IPv6 address and most account names. Longer entities are not cached.
const MAX_ENTITY_BYTES: usize = 22;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// A hash of the predicate and the site. The entity is compared in full, because log text chooses it.
    context_hash: u64,
    entity: [u8; MAX_ENTITY_BYTES],
    entity_length: u8,
    is_local: Option<bool>,
}

thread_local!(static SLOTS: RefCell<Vec<Slot>> = RefCell::new(vec![Slot::default(); SLOT_COUNT]));

/// Returns the result of `evaluate`, which applies the predicate `site_local_id` to `entity` and `origin`.
#[inline]
pub(crate) fn get_cached_site_local(
    site_local_id: u64,
    entity: &[u8],
    origin: &ObservationOrigin<'_>,
    evaluate: impl FnOnce() -> bool,
) -> bool {
    if entity.len() > MAX_ENTITY_BYTES {
        return evaluate();
    }
    let seed = site_local_id ^ u64::from(origin.is_satellite);
    let context_hash = xxh3_64_with_seed(origin.site_name.as_bytes(), seed);
    SLOTS.with_borrow_mut(|slots| {
        let slot = &mut slots[xxh3_64_with_seed(entity, context_hash) as usize % SLOT_COUNT];
        if slot.context_hash != context_hash || slot.entity[..slot.entity_length.into()] != *entity
        {
            slot.entity[..entity.len()].copy_from_slice(entity);
            (slot.context_hash, slot.entity_length) = (context_hash, entity.len() as u8);
            slot.is_local = None;
        }
        *slot.is_local.get_or_insert_with(evaluate)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_reused_only_for_the_same_predicate_entity_and_site() {
        for number in (0..200_000u32).map(|number| number % 50_000) {
            let origin = ObservationOrigin {
                site_name: ["port", "plant"][number as usize & 1],
                is_satellite: number & 2 != 0,
                ..ObservationOrigin::default()
            };
            let (id, entity) = (u64::from(number & 4), (number >> 3).to_string());
            let expected = number.count_ones() % 2 == 0;
            let get_result =
                |result| get_cached_site_local(id, entity.as_bytes(), &origin, || result);
            assert_eq!([get_result(expected), get_result(!expected)], [expected; 2]);
        }
    }
}
