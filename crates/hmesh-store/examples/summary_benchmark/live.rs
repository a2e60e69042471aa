//! The CPU time of live changes, in batches of the dense fleet's size and with cold caches.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use hmesh_correlate::*;

use crate::owner::create_table;
use crate::{Arguments, input, measure_cpu};

const OBSERVATIONS_PER_BATCH: usize = 40;
/// Other work overwrites this much of the caches between two batches.
const EVICTED_BYTES: usize = 256 << 10;

/// Sends the generated observations on each of `day_count` days, and prints the costs of the last.
pub fn measure_live_changes(arguments: &Arguments, rules: &Arc<RuleSet>, day_count: i64) {
    let plan = Arc::new(SummaryPlan::new(rules.clone()));
    let (mut owner, mut holders) = (create_table(&plan), BTreeMap::new());
    let (mut decided, mut other_memory) = (HashSet::new(), vec![0_u8; 512 * EVICTED_BYTES]);
    for day in 0..day_count {
        let [mut count_s, mut encode_s, mut merge_s, mut evaluate_s] = [0.0; 4];
        let (mut observation_count, mut record_count, mut batch_count) = (0, 0, 0);
        let is_measured = day == day_count - 1;
        for (mut observation, origin) in input::generate_entries(arguments, rules) {
            let (table, counters, feed, facts, pending_count) =
                holders.entry(origin.source.site).or_insert_with(|| {
                    let table = SiteTable::new(plan.clone(), Vec::new(), false);
                    let counters = table.map_counters(&plan.list_counters());
                    (table, counters, owner.open_feed(), Vec::new(), 0)
                });
            observation.time_ms += day * DAY_MS;
            rules.derive_facts(&observation, &origin, facts);
            (observation_count, *pending_count) = (observation_count + 1, *pending_count + 1);
            if *pending_count % OBSERVATIONS_PER_BATCH != 0 {
                continue;
            }
            batch_count += 1;
            if is_measured {
                let evicted =
                    &mut other_memory[batch_count % 512 * EVICTED_BYTES..][..EVICTED_BYTES];
                (std::hint::black_box(evicted).iter_mut()).for_each(|byte| *byte ^= 1);
            }
            let (mut updates, mut candidates) = (Vec::new(), Vec::new());
            measure_cpu(&mut count_s, || {
                table.add_facts(facts, &(0..usize::MAX), &mut updates)
            });
            facts.clear();
            let batch = measure_cpu(&mut encode_s, || counters.encode_updates(&mut updates));
            record_count += measure_cpu(&mut merge_s, || owner.merge_batch(*feed, &batch, true))
                .expect("the batch is well-formed");
            measure_cpu(&mut evaluate_s, || {
                while owner.evaluate_entity(
                    true,
                    i64::MAX,
                    |episode| decided.contains(episode),
                    &mut candidates,
                ) {}
            });
            decided.extend(candidates.into_iter().map(|candidate| candidate.episode));
        }
        if is_measured {
            println!(
                "{observation_count} observations, counted in {:.0} ns each; {record_count} records, encoded in {:.0} ns, \
                 merged in {:.0} ns and evaluated in {:.0} ns each; {} candidates",
                count_s * 1e9 / f64::from(observation_count),
                encode_s * 1e9 / record_count as f64,
                merge_s * 1e9 / record_count as f64,
                evaluate_s * 1e9 / record_count as f64,
                decided.len(),
            );
        }
    }
}
