//! Measures the summaries under the built-in pack: a holder's CPU time, the bytes for the three
//! owners, the watches, and a new owner's load. The tables and codecs are real; the links are a model.
//!
//! `cargo run --profile quick -p hmesh-store --example summary_benchmark -- --help`

mod input;
mod live;
mod owner;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use hmesh_correlate::*;
use hmesh_log::Encoder;

use self::owner::{
    BATCH_HEADER_BYTES, Decider, OWNER_COUNT, Owner, StoredFacts, count_encoded_bytes, create_table,
};

const OBSERVATIONS_PER_STEP: usize = 2048;
/// Without `--logs`, the model of a holder keeps this many facts of each key.
const MAX_GENERATED_FACTS: usize = 1024;

/// Sends a fleet's observations through its holders' summaries to one owner of all partitions.
#[derive(Parser)]
struct Arguments {
    /// A directory of `hmesh bench detection --dir`. Its episodes are checked against all facts.
    #[arg(long)]
    logs: Option<PathBuf>,
    /// Without `--logs`, the observations a second of all 200,000 addresses in 15 sites.
    #[arg(long, default_value_t = 160_000.0)]
    rate: f64,
    /// Only one address in this many is generated, at its full rate.
    #[arg(long, default_value_t = 4000)]
    stride: u32,
    /// Hours of event time.
    #[arg(long, default_value_t = 48.0)]
    hours: f64,
    /// Measures no watches.
    #[arg(long)]
    skip_watches: bool,
    /// Only measures the CPU time of live changes, after the same load on this many days. `--stride 15
    /// --hours 0.03` is an owner's share of the dense fleet.
    #[arg(long)]
    live_after_days: Option<u8>,
    /// The new owner loads each site this many times, as that many sites.
    #[arg(long, default_value_t = 1)]
    copies: usize,
    /// The new owner spills the records beyond this much memory.
    #[arg(long, default_value_t = 256)]
    owner_megabytes: usize,
}

/// Returns the result of `operation`, and adds this thread's CPU time to `total_s`.
fn measure_cpu<T>(total_s: &mut f64, operation: impl FnOnce() -> T) -> T {
    let read_seconds = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let start_s = read_seconds();
    let result = operation();
    *total_s += read_seconds() - start_s;
    result
}

struct Holder {
    table: SiteTable,
    counters: CounterMap,
    /// The encoder of a feed of facts, for comparison.
    encoder: Encoder,
}

#[derive(Default)]
struct Totals {
    observation_count: usize,
    fact_count: usize,
    changed_count: usize,
    summary_bytes: usize,
    fed_bytes: usize,
    holder_s: f64,
}

fn print_watches(
    name: &str,
    owner: &Owner,
    rules: &RuleSet,
    totals: &Totals,
    truth: Option<&Decider>,
) {
    let decided = &owner.decider.decided;
    let alerted_keys = BTreeSet::from_iter(decided.iter().map(|episode| &episode.key));
    let mut vain_keys = BTreeMap::<_, BTreeSet<_>>::new();
    for Episode { key, .. } in owner
        .iter_undecided()
        .filter(|episode| !alerted_keys.contains(&episode.key))
    {
        let name = rules.get_rule(key.rule).map(|rule| rule.name());
        vain_keys
            .entry(name.unwrap_or_default())
            .or_default()
            .insert(key);
    }
    println!(
        "{name}: {:.1} B an observation; {} episodes, {:?} missed; {} needed a fetch from several sites, {} had a watch; \
         {} watches without an episode, {} keys without any: {:?}",
        owner.watch_bytes as f64 / totals.observation_count as f64,
        decided.len(),
        truth.map(|truth| truth.decided.difference(decided).count()),
        owner.fetched_count,
        owner.pushed_count,
        owner.iter_undecided().count(),
        vain_keys.values().map(BTreeSet::len).sum::<usize>(),
        BTreeMap::from_iter(vain_keys.iter().map(|(name, keys)| (name, keys.len()))),
    );
}

/// Seals the holders' records, and loads a new owner from the segments.
fn measure_handoff(
    holders: &mut BTreeMap<u32, Holder>,
    plan: &Arc<SummaryPlan>,
    arguments: &Arguments,
) {
    let (mut seal_s, mut export_s, mut merge_s, mut evaluate_s) = (0.0, 0.0, 0.0, 0.0);
    let (mut saved_bytes, mut heap_bytes, mut loaded_bytes, mut candidates) = (0, 0, 0, Vec::new());
    let (mut owner, mut batches_by_day) = (create_table(plan), BTreeMap::<_, Vec<_>>::new());
    let file_system = Arc::new(hmesh_store::MemoryFileSystem::default());
    let index = hmesh_store::DiskIndex::open(file_system, hmesh_log::IndexName::Summaries);
    owner.set_spill(Box::new(index), arguments.owner_megabytes << 20);
    let partitions = Vec::from_iter(0..PARTITION_COUNT);
    for Holder {
        table, counters, ..
    } in holders.values_mut()
    {
        heap_bytes += table.get_heap_bytes();
        let feeds = Vec::from_iter((0..arguments.copies).map(|_| owner.open_feed()));
        loop {
            let Some((day, _)) = table.iter_open_days().next() else {
                break;
            };
            let mut batches = Vec::new();
            let segment = measure_cpu(&mut seal_s, || table.seal_records(day, Sealing::All));
            saved_bytes += segment.len();
            measure_cpu(&mut export_s, || {
                table.export_segment((&segment, &partitions), counters, &mut batches)
            });
            (batches_by_day.entry(day).or_default()).push((feeds.clone(), batches));
        }
    }
    for (feeds, batches) in batches_by_day.values().rev().flatten() {
        for (feed, batch) in
            (feeds.iter()).flat_map(|feed| batches.iter().map(move |batch| (feed, batch)))
        {
            loaded_bytes += batch.len();
            measure_cpu(&mut merge_s, || owner.merge_batch(*feed, batch, false));
        }
    }
    measure_cpu(&mut evaluate_s, || {
        while owner.evaluate_entity(false, i64::MAX, |_| false, &mut candidates)
            || owner.requeue_shard().is_some()
        {}
    });
    let (record_count, owner_bytes) = owner.measure_usage();
    let to_megabytes = |byte_count: usize| byte_count as f64 / 1e6;
    println!(
        "holders: {:.1} MB if all records are open, {:.1} MB sealed in {seal_s:.2} s, exported in {export_s:.2} s\n\
         new owner: {record_count} records in memory, {:.1} MB received, merged in {merge_s:.2} s, evaluated in {evaluate_s:.2} s, \
         {:.1} MB of memory, {} candidates",
        to_megabytes(heap_bytes),
        to_megabytes(saved_bytes),
        to_megabytes(loaded_bytes),
        to_megabytes(owner_bytes),
        candidates.len(),
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let rules = Arc::new(RuleSet::compile(&hmesh_rules::get_default_sources())?);
    if let Some(day_count) = arguments.live_after_days {
        live::measure_live_changes(&arguments, &rules, i64::from(day_count) + 1);
        return Ok(());
    }
    let plan = Arc::new(SummaryPlan::new(rules.clone()));
    let mut entries = match &arguments.logs {
        Some(directory) => input::read_logs(directory, &rules)?,
        None => input::generate_entries(&arguments, &rules),
    };
    let mut truth =
        (arguments.logs.is_some() && !arguments.skip_watches).then(|| Decider::new(&rules));
    let mut owners = [false, true].map(|is_early| Owner::new(&rules, &plan, is_early));
    let (mut holders, mut stored, mut totals) =
        (BTreeMap::new(), StoredFacts::new(), Totals::default());
    loop {
        let (mut facts, mut observations, mut updates) = (Vec::new(), Vec::new(), Vec::new());
        for (observation, origin) in entries.by_ref().take(OBSERVATIONS_PER_STEP) {
            holders.entry(origin.source.site).or_insert_with(|| {
                let table = SiteTable::new(plan.clone(), Vec::new(), origin.is_satellite);
                let counters = table.map_counters(&plan.list_counters());
                Holder {
                    table,
                    counters,
                    encoder: Encoder::default(),
                }
            });
            let start = facts.len();
            rules.derive_facts(&observation, &origin, &mut facts);
            observations.push((origin, start..facts.len(), 0..0));
        }
        if observations.is_empty() {
            break;
        }
        measure_cpu(&mut totals.holder_s, || {
            for (origin, fact_range, update_range) in &mut observations {
                let (holder, start) = (
                    holders.get_mut(&origin.source.site).expect("a holder"),
                    updates.len(),
                );
                (holder.table).add_facts(
                    &facts[fact_range.clone()],
                    &(0..usize::MAX),
                    &mut updates,
                );
                *update_range = start..updates.len();
            }
        });
        for (origin, fact_range, update_range) in observations {
            let holder = holders.get_mut(&origin.source.site).expect("a holder");
            let mut facts = facts[fact_range].to_vec();
            totals.fact_count += facts.len();
            facts.retain(
                |Fact {
                     contribution: Contribution { key, .. },
                     ..
                 }| {
                    origin.is_satellite
                        || !rules
                            .get_rule(key.rule)
                            .is_some_and(|rule| rule.is_site_local_key(key))
                },
            );
            let batch = holder.counters.encode_updates(&mut updates[update_range]);
            totals.observation_count += 1;
            totals.changed_count += usize::from(!batch.is_empty());
            totals.summary_bytes +=
                OWNER_COUNT * (batch.len() + usize::from(!batch.is_empty()) * BATCH_HEADER_BYTES);
            totals.fed_bytes += OWNER_COUNT * count_encoded_bytes(&mut holder.encoder, &facts);
            if arguments.skip_watches || facts.is_empty() {
                continue;
            }
            for fact in &facts {
                let sites = stored.entry(fact.contribution.key.clone()).or_default();
                let stored = sites.entry(fact.source.site).or_default();
                if truth.is_none() && stored.len() >= MAX_GENERATED_FACTS {
                    stored.pop_front();
                }
                stored.push_back(fact.clone());
            }
            (truth.iter_mut()).for_each(|truth| truth.insert_facts(&facts));
            (owners.iter_mut())
                .for_each(|owner| owner.receive_observation(&facts, &batch, &stored));
        }
    }
    let average = |total: f64| total / totals.observation_count as f64;
    println!(
        "{} observations of {:.1} facts, {} keys; {:.0} ns each in a holder's table; {:.1}% change a summary\n\
         for three owners, an observation costs {:.1} B of summaries, or {:.1} B of facts",
        totals.observation_count,
        average(totals.fact_count as f64),
        stored.len(),
        average(totals.holder_s * 1e9),
        average(totals.changed_count as f64 * 100.0),
        average(totals.summary_bytes as f64),
        average(totals.fed_bytes as f64),
    );
    for (name, owner) in ["watches on demand", "early watches"].iter().zip(&owners) {
        if !arguments.skip_watches {
            print_watches(name, owner, &rules, &totals, truth.as_ref());
        }
    }
    measure_handoff(&mut holders, &plan, &arguments);
    Ok(())
}
