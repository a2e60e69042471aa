//! An owner's bound never hides an episode, whatever happens to the holders and their feeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::generator::*;
use crate::naive::{Definition, Event, Listed};
use crate::properties::generate_case;
use crate::repeats::{format_failure, format_summary};
use crate::support::*;

const ALL_SLOTS: std::ops::Range<usize> = 0..usize::MAX;
const HOUR_MS: i64 = 3_600_000;

struct Holder {
    table: SiteTable,
    counters: CounterMap,
    feed: FeedId,
    /// Batches that the owner has yet to receive.
    in_transit: Vec<Vec<u8>>,
    partitions: BTreeSet<u16>,
    segments: Vec<Vec<u8>>,
}

/// A holder for each node that has facts, and the owner of all partitions.
struct Ring {
    plan: Arc<SummaryPlan>,
    holders: BTreeMap<u64, Holder>,
    owner: FleetTable,
    early_from_ms: i64,
    /// The holders to which each watch has extended.
    watches: BTreeMap<Episode, BTreeSet<u64>>,
    /// The episodes that the owner need not return.
    decided: BTreeSet<Episode>,
    sent_bytes: usize,
    /// The memory limit of each new owner.
    max_owner_bytes: usize,
}

fn create_owner(plan: &Arc<SummaryPlan>, max_heap_bytes: usize) -> FleetTable {
    let mut owner = FleetTable::new(plan.clone());
    owner.set_spill(Box::new(MemoryIndex::default()), max_heap_bytes);
    owner.set_partitions(&Vec::from_iter(0..PARTITION_COUNT));
    owner
}

impl Holder {
    fn send_all_records(&mut self) {
        let mut day = i32::MAX;
        while let Some(earlier) = self.table.find_day_before(day) {
            day = earlier;
            for partition in &self.partitions {
                (self.table).export_bucket((day, *partition), &self.counters, &mut self.in_transit);
            }
        }
        let partitions = Vec::from_iter(0..PARTITION_COUNT);
        for segment in &self.segments {
            (self.table)
                .export_segment((segment, &partitions), &self.counters, &mut self.in_transit)
                .unwrap();
        }
    }

    fn seal_records(&mut self, sealing: Sealing) {
        for (day, _) in Vec::from_iter(self.table.iter_open_days()) {
            self.segments.push(self.table.seal_records(day, sealing));
        }
    }

    fn restart_table(&mut self, plan: &Arc<SummaryPlan>) {
        let mut table = SiteTable::new(plan.clone(), self.table.list_slots().to_vec(), true);
        let mut day = i32::MAX;
        while let Some(earlier) = self.table.find_day_before(day) {
            day = earlier;
            let (segment, next_partition) = self.table.copy_records(day, 0);
            assert_eq!(next_partition, None);
            self.segments.push(segment);
            table.restore_day(day, self.table.get_next_generation(day));
        }
        self.table = table;
    }
}

impl Ring {
    fn new(rules: &Arc<RuleSet>) -> Self {
        Self::with_limit(rules, usize::MAX)
    }

    /// Half of the owners spill, some of them after every batch.
    fn with_random_limit(rules: &Arc<RuleSet>, random: &mut ChaCha8Rng) -> Self {
        Self::with_limit(
            rules,
            choose_one(random, &[0, 1500, usize::MAX, usize::MAX]),
        )
    }

    fn with_limit(rules: &Arc<RuleSet>, max_owner_bytes: usize) -> Self {
        let plan = Arc::new(SummaryPlan::new(rules.clone()));
        Self {
            owner: create_owner(&plan, max_owner_bytes),
            plan,
            holders: BTreeMap::new(),
            early_from_ms: i64::MAX,
            watches: BTreeMap::new(),
            decided: BTreeSet::new(),
            sent_bytes: 0,
            max_owner_bytes,
        }
    }

    fn add_facts(&mut self, facts: &[Fact], slots: std::ops::Range<usize>) {
        for facts in facts.chunk_by(|left, right| left.source.node == right.source.node) {
            let holder = self.holders.entry(facts[0].source.node).or_insert_with(|| {
                let table = SiteTable::new(self.plan.clone(), Vec::new(), true);
                Holder {
                    counters: table.map_counters(&self.plan.list_counters()),
                    table,
                    feed: self.owner.open_feed(),
                    in_transit: Vec::new(),
                    partitions: BTreeSet::new(),
                    segments: Vec::new(),
                }
            });
            let mut updates = Vec::new();
            holder.table.add_facts(facts, &slots, &mut updates);
            (holder.partitions).extend(updates.iter().map(|update| update.partition));
            (holder.in_transit).push(holder.counters.encode_updates(&mut updates));
        }
    }

    /// Replaces the feed of `node`. What was in transit is lost.
    fn reconnect_holder(&mut self, node: u64) {
        let holder = self.holders.get_mut(&node).unwrap();
        self.owner.close_feed(holder.feed);
        holder.feed = self.owner.open_feed();
        holder.counters = holder.table.map_counters(&self.plan.list_counters());
        holder.in_transit.clear();
        holder.send_all_records();
    }

    /// A new owner knows nothing of the earlier candidates.
    fn replace_owner(&mut self) {
        self.owner = create_owner(&self.plan, self.max_owner_bytes);
        self.watches.clear();
        for holder in self.holders.values_mut() {
            holder.feed = self.owner.open_feed();
        }
        (Vec::from_iter(self.holders.keys().copied()).into_iter())
            .for_each(|node| self.reconnect_holder(node));
    }

    /// Changes the pack. `facts` are those of all stored entries under the new one.
    fn change_rules(&mut self, rules: &Arc<RuleSet>, facts: &[Fact]) {
        self.plan = Arc::new(SummaryPlan::new(rules.clone()));
        let mut slot_count = 0;
        for holder in self.holders.values_mut() {
            slot_count = holder.table.list_slots().len();
            holder.table.set_plan(self.plan.clone());
        }
        self.replace_owner();
        self.add_facts(facts, slot_count..usize::MAX);
    }

    fn inject_fault(&mut self, random: &mut ChaCha8Rng) {
        let Some((&node, holder)) = self.holders.iter_mut().choose(random) else {
            return;
        };
        match random.random_range(0..8) {
            0 => holder.seal_records(Sealing::All),
            1 => holder.seal_records(Sealing::Idle),
            2 | 3 => while self.owner.sweep_shard(i32::MIN..i32::MAX) {},
            4 => holder.send_all_records(),
            5 => self.reconnect_holder(node),
            6 => {
                holder.restart_table(&self.plan);
                self.reconnect_holder(node);
            }
            _ => self.replace_owner(),
        }
    }

    /// Delivers all batches in random order, and evaluates at random moments and at the end.
    fn deliver_batches(&mut self, random: &mut ChaCha8Rng) {
        let mut batches = Vec::new();
        for holder in self.holders.values_mut() {
            batches.extend(
                holder
                    .in_transit
                    .drain(..)
                    .map(|batch| (holder.feed, batch)),
            );
        }
        batches.shuffle(random);
        let (mut candidates, is_decided) = (Vec::new(), |episode: &Episode| {
            self.decided.contains(episode)
        });
        for (feed, batch) in batches {
            self.sent_bytes += batch.len();
            (self.owner.merge_batch(feed, &batch, random.random())).unwrap();
            (self.owner).evaluate_entity(true, self.early_from_ms, is_decided, &mut candidates);
        }
        while (self.owner).evaluate_entity(false, self.early_from_ms, is_decided, &mut candidates)
            || self.owner.requeue_shard().is_some()
        {}
        for candidate in candidates {
            let holders = self.holders.iter();
            let holders = holders.filter(|(_, holder)| candidate.feeds.contains(&holder.feed));
            (self.watches.entry(candidate.episode).or_default())
                .extend(holders.map(|(node, _)| node));
        }
    }

    /// Asserts that `episode` is watched at every holder with one of `facts` that counts at `time_ms`.
    #[track_caller]
    fn assert_watched(
        &self,
        rule: &Rule,
        (episode, time_ms): (&Episode, i64),
        facts: &[Fact],
        seed: u64,
    ) {
        let nodes = self.watches.get(episode);
        let nodes = nodes.unwrap_or_else(|| panic!("seed {seed}: {episode:?} is no candidate"));
        for Fact {
            contribution,
            source,
        } in facts
        {
            let is_evidence = contribution.key == episode.key
                && (time_ms - rule.horizon_ms() + 1..=time_ms).contains(&contribution.time_ms);
            assert!(
                !is_evidence || nodes.contains(&source.node),
                "seed {seed}: {episode:?} is not watched at node {}",
                source.node
            );
        }
    }
}

/// Asserts that the summaries of `facts` show every episode that the engine finds in them, and returns
/// the number of those.
pub fn assert_episodes_are_candidates(
    rules: &Arc<RuleSet>,
    facts: &[Fact],
    (seed, random): (u64, &mut ChaCha8Rng),
) -> usize {
    let mut ring = Ring::with_random_limit(rules, random);
    for facts in facts.chunks(facts.len().div_ceil(4).max(1)) {
        ring.inject_fault(random);
        ring.add_facts(facts, ALL_SLOTS);
        ring.deliver_batches(random);
    }
    let witnesses = collect_witnesses(&mut create_engine(rules, facts));
    for (episode, witness) in &witnesses {
        let rule = rules.get_rule(episode.key.rule).unwrap();
        ring.assert_watched(rule, (episode, witness.time_ms), facts, seed);
    }
    witnesses.len()
}

/// Multiplies the durations of `definition` by `factor`, and its thresholds by `threshold_factor`.
fn scale_definition(definition: &mut Definition, factor: i64, threshold_factor: u32) {
    definition.timespan_ms *= factor;
    definition.half_life_ms = (definition.half_life_ms * factor).min(8000 * HOUR_MS);
    if !definition.kind.starts_with("temporal") && definition.kind != "value_count" {
        definition.threshold_tenths *= threshold_factor;
        (definition.cap_tenths.values_mut()).for_each(|cap| *cap *= threshold_factor);
    }
    for listed in &mut definition.listed {
        if let Listed::Nested(nested) = listed {
            scale_definition(nested, factor, 1);
        }
    }
}

/// Returns a case whose timespans range from seconds to weeks, so that slices of every level occur.
fn generate_scaled_case(random: &mut ChaCha8Rng) -> (Definition, Vec<Event>) {
    let (mut definition, mut events) = generate_case(random);
    let factor = choose_one(random, &[1, 30, 400, 5000]);
    scale_definition(&mut definition, factor, choose_one(random, &[1, 3, 7]));
    let offset_ms = choose_one(random, &[0, -definition.timespan_ms, 7_777_777]);
    for event in &mut events {
        // Events that were 1 ms apart stay so.
        let rounded_ms = (event.time_ms - START_MS + 1) / 10 * 10;
        event.time_ms += rounded_ms * (factor - 1) + offset_ms;
    }
    (definition, events)
}

/// Checks `ring` against the naive evaluation of `events`, and returns the number of episodes.
fn check_against_oracle(
    ring: &Ring,
    rules: &Arc<RuleSet>,
    definition: &Definition,
    events: &[Event],
    seed: u64,
) -> usize {
    let (rule, facts) = (&rules.rules()[0], extract_facts(rules, events));
    let mut episode_count = 0;
    for address in ADDRESSES {
        let times_ms = definition.evaluate_address(events, address).find_episodes();
        for time_ms in times_ms.into_values() {
            let episode = rule.get_episode(&build_key(rules, address), time_ms);
            if !ring.decided.contains(&episode) {
                ring.assert_watched(rule, (&episode, time_ms), &facts, seed);
                episode_count += 1;
            }
        }
    }
    episode_count
}

#[test]
fn every_episode_is_watched_at_each_of_its_holders_despite_late_events_copies_and_faults() {
    let (mut episode_count, mut watch_count) = (0, 0);
    for (seed, mut random) in iterate_seeds(400) {
        let (definition, events) = generate_scaled_case(&mut random);
        let rules = compile_definition(&definition);
        let mut ring = Ring::with_random_limit(&rules, &mut random);
        let mut end = 0;
        for batch in events.chunks(events.len() / 4) {
            for event in batch.chunks(3) {
                ring.add_facts(&extract_facts(&rules, event), ALL_SLOTS);
                if random.random_bool(0.3) {
                    ring.inject_fault(&mut random);
                }
                if random.random() {
                    ring.deliver_batches(&mut random);
                }
            }
            ring.deliver_batches(&mut random);
            end += batch.len();
            episode_count += check_against_oracle(&ring, &rules, &definition, &events[..end], seed);
            watch_count += ring.watches.len();
        }
    }
    println!("{episode_count} episodes, {watch_count} watches");
    assert!(episode_count > 2500 && watch_count < 8 * episode_count);
}

#[test]
fn cached_totals_and_decided_episodes_hide_no_other_episode() {
    let (mut undecided_count, mut decided_count) = (0, 0);
    for (seed, mut random) in iterate_seeds(400) {
        let (definition, events) = generate_scaled_case(&mut random);
        let rules = compile_definition(&definition);
        let mut ring = Ring::with_random_limit(&rules, &mut random);
        for event in events.chunks(1) {
            ring.add_facts(&extract_facts(&rules, event), ALL_SLOTS);
            ring.deliver_batches(&mut random);
            let episode = ring.watches.keys().choose(&mut random);
            (ring.decided).extend(episode.filter(|_| random.random_bool(0.05)).cloned());
        }
        undecided_count += check_against_oracle(&ring, &rules, &definition, &events, seed);
        decided_count += ring.decided.len();
    }
    assert!(decided_count > 100 && undecided_count > 100);
}

#[test]
fn a_change_reads_no_record_while_its_key_is_far_below_the_threshold_or_decided() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [source.ip], timespan: 7d, condition: {gte: 50}",
    );
    let (mut ring, mut origins) = (Ring::new(&rules), Origins::new(&rules));
    let mut count_reads = |ring: &mut Ring, nodes: std::ops::Range<u64>, time_ms| {
        let former_count = ring.owner.get_read_count();
        for node in nodes {
            ring.add_facts(&build_event(&mut origins, (node, time_ms), 1), ALL_SLOTS);
            ring.deliver_batches(&mut ChaCha8Rng::seed_from_u64(0));
        }
        ring.owner.get_read_count() - former_count
    };
    assert_eq!(count_reads(&mut ring, 0..49, START_MS), 2);
    assert!(ring.watches.is_empty());
    assert_eq!(count_reads(&mut ring, 49..51, START_MS), 2);
    ring.decided = std::mem::take(&mut ring.watches).into_keys().collect();
    assert_eq!(count_reads(&mut ring, 51..100, START_MS), 0);
    let next_window_ms = ring.decided.first().unwrap().get_time_range().end;
    count_reads(&mut ring, 0..1, next_window_ms);
    assert_eq!(ring.watches.len(), 1);
}

#[test]
fn cached_totals_also_serve_beside_the_default_of_a_preview() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [source.ip], timespan: 7d, condition: {gte: 50}",
    );
    let (mut ring, mut origins) = (Ring::new(&rules), Origins::new(&rules));
    let defaults = PreviewDefaults {
        days: get_day(START_MS)..get_day(START_MS) + 1,
        amounts: [(0, 10.0)].into(),
    };
    let vessel = ring.owner.open_feed();
    ring.owner.set_preview_defaults((vessel, 0), defaults);
    for node in 0..40 {
        assert!(ring.watches.is_empty());
        ring.add_facts(&build_event(&mut origins, (node, START_MS), 1), ALL_SLOTS);
        ring.deliver_batches(&mut ChaCha8Rng::seed_from_u64(0));
    }
    assert_eq!((ring.watches.len(), ring.owner.get_read_count()), (1, 3));
}

#[test]
fn the_cached_totals_of_a_long_rule_follow_the_later_days_of_a_short_one() {
    let correlations = [("short", "a", "1d", 2), ("long", "b", "7d", 50)].map(|(name, listed, timespan, count)| {
        format_rule(name, &format!(
            "type: event_count, rules: [{listed}], group-by: [source.ip], timespan: {timespan}, condition: {{gte: {count}}}"
        ))
    });
    let rules = try_compile_rules(&correlations.concat()).unwrap();
    let (mut ring, mut origins) = (Ring::new(&rules), Origins::new(&rules));
    for (node, kind, day) in [(1, "b", 0), (2, "b", 0), (1, "a", 2), (2, "a", 2)] {
        let fields = format!(r#""kind":"{kind}","source.ip":"10.0.0.1""#);
        let facts = origins.acknowledge_event(node, START_MS + day * DAY_MS, &fields);
        ring.add_facts(&facts, ALL_SLOTS);
        ring.deliver_batches(&mut ChaCha8Rng::seed_from_u64(0));
    }
    assert_eq!((ring.watches.len(), ring.owner.get_read_count()), (1, 3));
}

#[test]
fn every_episode_of_a_changed_rule_is_watched() {
    let (mut episode_count, mut kept_count) = (0, 0);
    for (seed, mut random) in iterate_seeds(300) {
        let (mut definition, events) = generate_scaled_case(&mut random);
        let mut former = definition.clone();
        match random.random_range(0..3) {
            0 => scale_definition(&mut former, 1, 5),
            1 => scale_definition(&mut definition, 1, 3),
            _ => scale_definition(&mut definition, 3, 1),
        }
        let [former_rules, rules] = [&former, &definition].map(compile_definition);
        let (earlier, later) = events.split_at(events.len() / 2);
        let mut ring = Ring::with_random_limit(&former_rules, &mut random);
        ring.add_facts(&extract_facts(&former_rules, earlier), ALL_SLOTS);
        (0..4).for_each(|_| ring.inject_fault(&mut random));
        let former_counters = ring.plan.list_counters();
        ring.change_rules(&rules, &extract_facts(&rules, earlier));
        kept_count += usize::from(ring.plan.list_counters() == former_counters);
        ring.add_facts(&extract_facts(&rules, later), ALL_SLOTS);
        ring.deliver_batches(&mut random);
        episode_count += check_against_oracle(&ring, &rules, &definition, &events, seed);
    }
    assert!(episode_count > 500 && kept_count > 200);
}

#[test]
fn every_episode_is_watched_when_rules_share_counters_and_have_aliases_arrays_and_entries_of_release_0_1()
 {
    let aliases = "aliases: {ip: {a: source.ip, b: destination.ip}}, group-by: [ip]";
    let by_ip = "group-by: [source.ip]";
    let correlations = [
        format!("type: event_count, rules: [a, b], {aliases}, timespan: 1h, condition: {{gte: 9}}"),
        format!("type: temporal_ordered, rules: [a, b, a], {aliases}, timespan: 10m"),
        format!("type: event_count, rules: [a], {by_ip}, timespan: 1h, condition: {{gte: 4}}"),
        format!("type: event_count, rules: [a, c], {by_ip}, timespan: 70m, condition: {{gte: 20}}"),
        format!(
            "type: value_count, rules: [a, b], {by_ip}, timespan: 9h, condition: {{field: user.name, gte: 70}}"
        ),
        format!(
            "type: value_count, rules: [a], {by_ip}, timespan: 2d, condition: {{field: user.name, gte: 9}}"
        ),
        format!(
            "type: value_sum, rules: [c], {by_ip}, timespan: 1h, condition: {{field: amount, gt: 7.5}}"
        ),
        format!(
            "type: event_count, rules: [b], {by_ip}, site-local: {{source.ip: 10.0.0.1}}, timespan: 1h, condition: {{gte: 3}}"
        ),
    ];
    let texts = (correlations.iter().enumerate())
        .map(|(index, text)| format_rule(&format!("rule_{index}"), text));
    let rules = try_compile_rules(&texts.collect::<String>()).unwrap();
    let leaf_count = 12;
    assert!(SummaryPlan::new(rules.clone()).list_counters().len() < leaf_count);
    let mut episode_count = 0;
    for (seed, mut random) in iterate_seeds(60) {
        let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
        for id in 0..150 {
            let mut format_array = |prefix: &str, limit: u32| {
                let elements = (0..choose_one(&mut random, &[1, 1, 3]))
                    .map(|_| format!("{prefix}{}", random.random_range(0..limit)));
                format!("{:?}", Vec::from_iter(elements))
            };
            let fields = format!(
                r#""event.id":"{id}","source.ip":{},"destination.ip":{},"user.name":{},"amount":{},"kind":"{}""#,
                format_array("10.0.0.", 3),
                format_array("10.0.0.", 3),
                format_array("a-long-user-name-", 200),
                format_array("0.", 999),
                choose_one(&mut random, &["a", "b", "c", "ab", "abc"]),
            );
            let time_ms = START_MS + random.random_range(-4 * HOUR_MS..4 * HOUR_MS);
            let mut event = origins.acknowledge_event(random.random_range(1..5), time_ms, &fields);
            if random.random_bool(0.2) {
                // Release 0.1 logged each contribution by itself, and markers of floods.
                event.retain(|_| random.random());
                for Fact { contribution, .. } in &mut event {
                    contribution.provenance = Provenance::default();
                    if random.random_bool(0.3) {
                        contribution.matched_rule = FLOOD_MARKER_RULE;
                    }
                }
            }
            facts.extend(event);
        }
        episode_count += assert_episodes_are_candidates(&rules, &facts, (seed, &mut random));
    }
    assert!(episode_count > 3000);
}

#[test]
fn every_episode_of_repeat_summaries_is_watched() {
    let rules = try_compile_rules(crate::repeats::RULES).unwrap();
    let mut episode_count = 0;
    for (seed, mut random) in iterate_seeds(100) {
        let (mut extractor, mut origin) =
            (Extractor::new(rules.clone()), ObservationOrigin::default());
        let (mut observations, mut facts) = (Vec::new(), Vec::new());
        for node in 1..4 {
            (origin.source.node, origin.source.log) = (node, node);
            let (mut parser, second) = (hmesh_event::Parser::default(), random.random_range(0..50));
            let repeat_count = random.random_range(1..5);
            for line in [
                format_failure(second),
                format_summary(second + 5, repeat_count),
            ] {
                let event = parser
                    .parse_line(line.as_bytes(), START_MS)
                    .unwrap()
                    .unwrap();
                extractor.extract_observations(&event, &mut observations);
            }
            for observation in observations.drain(..) {
                origin.source.sequence += 1;
                rules.derive_facts(&observation, &origin, &mut facts);
            }
        }
        episode_count += assert_episodes_are_candidates(&rules, &facts, (seed, &mut random));
    }
    assert!(episode_count >= 30);
}

/// Returns the number of watches after each of `events`, which are a node, an hour and a user.
fn count_watches(correlation: &str, early_from_ms: i64, events: &[(u64, i64, &str)]) -> Vec<usize> {
    let rules = compile_rule(&format!("rules: [a], group-by: [source.ip], {correlation}"));
    let (mut ring, mut origins) = (Ring::new(&rules), Origins::new(&rules));
    ring.early_from_ms = early_from_ms;
    let count_after = |(id, (node, hour, user)): (usize, &(u64, i64, &str))| {
        let fields =
            format!(r#""event.id":"{id}","kind":"a","source.ip":"10.0.0.1","user.name":"{user}""#);
        let facts = origins.acknowledge_event(*node, START_MS + hour * HOUR_MS, &fields);
        ring.add_facts(&facts, ALL_SLOTS);
        ring.deliver_batches(&mut ChaCha8Rng::seed_from_u64(0));
        ring.watches.len()
    };
    events.iter().enumerate().map(count_after).collect()
}

#[test]
fn the_bound_applies_the_window_decay_and_shared_values() {
    let count = "type: event_count, timespan: 3h, condition: {gte: 3}";
    let events = [(1, 0, ""), (2, 1, ""), (3, 4, ""), (4, 5, ""), (1, 5, "")];
    assert_eq!(count_watches(count, i64::MAX, &events), [0, 0, 0, 0, 1]);
    let risk =
        "type: risk_score, weights: {a: 40}, half-life: 1h, timespan: 6h, condition: {gte: 100}";
    let events = [(1, 0, ""), (2, 2, ""), (3, 3, ""), (4, 3, "")];
    assert_eq!(count_watches(risk, i64::MAX, &events), [0, 0, 0, 1]);
    let distinct = "type: value_count, timespan: 1d, condition: {field: user.name, gte: 3}";
    let events = [
        (1, 0, "root"),
        (2, 1, "root"),
        (3, 2, "admin"),
        (1, 3, "admin"),
        (2, 4, "ops"),
    ];
    assert_eq!(count_watches(distinct, i64::MAX, &events), [0, 0, 0, 0, 1]);
}

#[test]
fn merged_slices_count_exactly_the_fullest_timespan() {
    // Three hours are 16 slices. A timespan has four of the events, and they span 17 slices.
    let times_ms =
        [1, 2, 3, 4, 9, 15, 21].map(|hour| START_MS + hour * HOUR_MS - i64::from(hour == 4));
    for (threshold, watch_count) in [(4, 8), (5, 0)] {
        let rules = compile_rule(&format!(
            "type: event_count, rules: [a], group-by: [source.ip], timespan: 3h, condition: {{gte: {threshold}}}"
        ));
        let (mut ring, mut origins) = (Ring::new(&rules), Origins::new(&rules));
        for time_ms in times_ms {
            let facts =
                origins.acknowledge_event(1, time_ms, r#""kind":"a","source.ip":"10.0.0.1""#);
            ring.add_facts(&facts, ALL_SLOTS);
        }
        ring.holders.get_mut(&1).unwrap().seal_records(Sealing::All);
        ring.replace_owner();
        ring.deliver_batches(&mut ChaCha8Rng::seed_from_u64(0));
        assert_eq!(ring.watches.len(), watch_count);
    }
}

#[test]
fn only_a_current_key_is_watched_one_event_early() {
    let rule = "type: event_count, timespan: 1d, condition: {gte: 4}";
    let events = [(1, 0, ""), (2, 1, ""), (3, 2, ""), (4, 3, "")];
    assert_eq!(count_watches(rule, START_MS, &events), [0, 0, 1, 1]);
    assert_eq!(
        count_watches(rule, START_MS + 24 * HOUR_MS, &events),
        [0, 0, 0, 1]
    );
}

#[test]
fn a_busy_key_stops_changing_its_summary() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [source.ip], timespan: 1d, condition: {gte: 1000}",
    );
    let (mut ring, mut random) = (Ring::new(&rules), ChaCha8Rng::seed_from_u64(0));
    let facts =
        Origins::new(&rules).acknowledge_event(1, START_MS, r#""kind":"a","source.ip":"10.0.0.1""#);
    let mut count_changes = |event_count| {
        let has_changed = |_: &usize| {
            ring.add_facts(&facts, ALL_SLOTS);
            ring.deliver_batches(&mut random);
            std::mem::take(&mut ring.sent_bytes) > 0
        };
        (0..event_count).filter(has_changed).count()
    };
    assert_eq!([count_changes(1000), count_changes(1000)], [37, 0]);
}

#[test]
fn a_replaced_feed_counts_no_longer_and_a_damaged_batch_causes_no_panic() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [source.ip], timespan: 1h, condition: {gte: 2}",
    );
    let (mut ring, mut random) = (Ring::new(&rules), ChaCha8Rng::seed_from_u64(0));
    let facts =
        Origins::new(&rules).acknowledge_event(1, START_MS, r#""kind":"a","source.ip":"10.0.0.1""#);
    ring.add_facts(&facts, ALL_SLOTS);
    let batch = ring.holders[&1].in_transit[0].clone();
    ring.deliver_batches(&mut random);
    ring.reconnect_holder(1);
    ring.deliver_batches(&mut random);
    while ring.owner.sweep_shard(i32::MIN..i32::MIN) {}
    assert_eq!((ring.watches.len(), ring.owner.measure_usage().0), (0, 1));
    let (feed, mut refused_count) = (ring.owner.open_feed(), 0);
    for _ in 0..20_000 {
        let mut damaged = batch.clone();
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..damaged.len());
            damaged.splice(index..index + random.random_range(0..2), [random.random()]);
        }
        refused_count += usize::from(ring.owner.merge_batch(feed, &damaged, true).is_none());
        ring.owner
            .evaluate_entity(true, 0, |_| false, &mut Vec::new());
    }
    assert!((10_000..20_000).contains(&refused_count));
}

/// Returns the facts of one event of the address with `number`.
fn build_event(origins: &mut Origins, (node, time_ms): (u64, i64), number: u32) -> Vec<Fact> {
    let address = std::net::Ipv4Addr::from((11 << 24) + number);
    origins.acknowledge_event(
        node,
        time_ms,
        &format!(r#""kind":"a","source.ip":"{address}""#),
    )
}

#[test]
fn a_flood_of_distinct_keys_stays_within_the_memory_limits_and_hides_no_episode() {
    const MAX_BYTES: usize = 200_000;
    const KEY_COUNT: u32 = 20_000;
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [source.ip], timespan: 1d, condition: {gte: 3}",
    );
    let (mut ring, mut origins) = (Ring::with_limit(&rules, MAX_BYTES), Origins::new(&rules));
    let mut random = ChaCha8Rng::seed_from_u64(0);
    // Each event of an episode comes after the former has left the memory of its holder and of the owner.
    for (round, node, step) in [(0, 1, 1), (1, 1, 10), (2, 2, 100)] {
        for numbers in Vec::from_iter((0..KEY_COUNT).step_by(step)).chunks(100) {
            for number in numbers {
                let facts = build_event(&mut origins, (node, START_MS + round), *number);
                ring.add_facts(&facts, ALL_SLOTS);
            }
            let holder = ring.holders.get_mut(&node).unwrap();
            while holder.table.get_heap_bytes() > MAX_BYTES {
                let (day, sealing) = holder.table.choose_sealing(i32::MIN).unwrap();
                (holder.segments).push(holder.table.seal_records(day, sealing));
            }
            ring.deliver_batches(&mut random);
            assert!(ring.owner.measure_usage().1 < 2 * MAX_BYTES);
        }
    }
    let watches = std::mem::take(&mut ring.watches);
    assert_eq!(watches.len(), KEY_COUNT as usize / 100);
    ring.replace_owner();
    ring.deliver_batches(&mut random);
    assert_eq!(ring.watches, watches);
}

#[test]
fn a_deferred_episode_and_an_event_of_a_saturated_key_that_publishes_all_are_candidates_again() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [source.ip], timespan: 1h, condition: {gte: 2}",
    );
    for max_owner_bytes in [0, usize::MAX] {
        let (mut ring, mut origins) = (
            Ring::with_limit(&rules, max_owner_bytes),
            Origins::new(&rules),
        );
        let facts = build_event(&mut origins, (1, START_MS), 1);
        let episode = rules.rules()[0].get_episode(&facts[0].contribution.key, START_MS);
        let take_candidate = |ring: &mut Ring, event_count| {
            (0..event_count).for_each(|_| ring.add_facts(&facts, ALL_SLOTS));
            ring.deliver_batches(&mut ChaCha8Rng::seed_from_u64(0));
            ring.watches.remove(&episode).is_some()
        };
        assert!(take_candidate(&mut ring, 2) && !take_candidate(&mut ring, 1));
        ring.owner.defer_episode(&episode);
        assert!(take_candidate(&mut ring, 0) && !take_candidate(&mut ring, 0));
        ring.owner.queue_key(&episode.key, START_MS);
        assert!(take_candidate(&mut ring, 0));
        let table = &mut ring.holders.get_mut(&1).unwrap().table;
        table.publish_all_events(&episode.key.entity, &episode.get_time_range());
        assert!(take_candidate(&mut ring, 1));
    }
}

/// The owner used to decode the entity's whole day at each change, which took minutes here.
#[test]
fn a_busy_entity_under_a_rule_of_seconds_costs_one_part_of_its_day_for_each_change() {
    let correlations = [("short", "10s", 13), ("long", "1d", 1_000_000)].map(|(name, timespan, count)| {
        format_rule(name, &format!(
            "type: event_count, rules: [a], group-by: [source.ip], timespan: {timespan}, condition: {{gte: {count}}}"
        ))
    });
    let rules = try_compile_rules(&correlations.concat()).unwrap();
    let (mut ring, mut origins) = (Ring::new(&rules), Origins::new(&rules));
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let burst = (0..3).map(|offset_ms| 20_005_100 + offset_ms);
    for offset_ms in (0..40_000).map(|second| second * 1000).chain(burst) {
        ring.add_facts(
            &build_event(&mut origins, (1, START_MS + offset_ms), 1),
            ALL_SLOTS,
        );
        ring.deliver_batches(&mut random);
    }
    let windows = Vec::from_iter(ring.watches.keys().map(|episode| episode.get_time_range()));
    assert_eq!(windows[0].start, START_MS + 20_000_000);
    assert!(windows.len() <= 2 && ring.owner.measure_usage().0 > 900);
}
