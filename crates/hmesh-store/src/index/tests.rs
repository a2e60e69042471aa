//! The index against a plain list of facts, through merges, crashes and disk faults.

use hmesh_correlate::{
    Contribution, Engine, Fact, Finding, Key, Limits, MemoryIndex, PostedEvent, RuleId, RuleSet,
    RuleSource, ScanCursor, ScanQuery, Source, Term,
};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::file_system::{MemoryFileSystem, UnsyncedWrites};

const ALL_TIMES: Range<i64> = i64::MIN..i64::MAX;

/// An engine without rules, whose checkpoints are lengths of `facts`.
struct Fixture {
    random: ChaCha8Rng,
    file_system: Arc<MemoryFileSystem>,
    engine: Engine,
    facts: Vec<Fact>,
}

fn open_engine(file_system: &Arc<MemoryFileSystem>) -> Engine {
    let index = DiskIndex::open(file_system.clone(), IndexName::Ring);
    Engine::new(
        Arc::default(),
        Box::new(DiskIndex {
            memtable_capacity: 64,
            ..index
        }),
    )
}

fn create_query(partitions: impl IntoIterator<Item = u16>, times: Range<i64>) -> ScanQuery {
    ScanQuery {
        partitions: partitions.into_iter().collect(),
        ranges: [0, 1].map(|rule| (RuleId(rule), times.clone())).into(),
    }
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let file_system = Arc::default();
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            engine: open_engine(&file_system),
            file_system,
            facts: Vec::new(),
        }
    }

    /// Inserts facts of unevenly frequent keys. Time advances by 1 ms a fact, and some facts are late.
    fn insert_facts(&mut self, count: usize) {
        for sequence in self.facts.len() as u64..(self.facts.len() + count) as u64 {
            let random = &mut self.random;
            let entity = (1.0 / random.random_range(0.001..1.0)) as usize;
            let node = random.random_range(0..200);
            let resolution_ms = *[1, 1, 3000].choose(random).unwrap();
            let contribution = Contribution {
                key: Key {
                    rule: RuleId(random.random_bool(0.1).into()),
                    entity: entity.to_string().repeat(entity % 9).as_bytes().into(),
                },
                provenance: hmesh_correlate::Provenance(sequence as u32 % 300),
                matched_rule: random.random_range(0..3),
                time_ms: sequence as i64 / resolution_ms * resolution_ms,
                fingerprint: random.random(),
                value: vec![7; *[0, 0, 3, 40].choose(random).unwrap()].into(),
            };
            self.insert_fact(Fact {
                contribution,
                source: Source {
                    site: 1,
                    node,
                    log: sequence / 1000,
                    sequence,
                },
            });
        }
    }

    fn insert_fact(&mut self, fact: Fact) {
        self.facts.push(fact.clone());
        self.engine.insert(fact);
    }

    fn commit(&mut self) {
        self.engine.commit(self.facts.len().to_le_bytes().into());
    }

    fn finish_work(&mut self) {
        finish_work(&self.file_system, &mut self.engine);
    }

    fn run_random_step(&mut self) {
        match self.random.random_range(0..10) {
            0 => self.commit(),
            1..3 => drop(self.file_system.complete_sync()),
            3..7 => self.engine.run_work(),
            _ => self.insert_facts(50),
        }
    }

    /// Opens the index again, inserts what its checkpoint lacks, and returns the checkpoint.
    fn restart(&mut self) -> usize {
        self.engine = open_engine(&self.file_system);
        let count = self
            .engine
            .get_checkpoint()
            .map_or(0, |bytes| usize::from_le_bytes(bytes.try_into().unwrap()));
        self.facts[count..]
            .iter()
            .for_each(|fact| self.engine.insert(fact.clone()));
        count
    }

    fn scan_all(&mut self) -> Vec<Fact> {
        let (query, mut cursor) = (create_query(0..1024, ALL_TIMES), ScanCursor::default());
        let mut facts: Vec<_> =
            std::iter::from_fn(|| self.engine.scan_facts(&query, &mut cursor, 1000))
                .flatten()
                .collect();
        facts.sort_by_key(|fact| fact.source.sequence);
        facts
    }

    fn assert_complete(&mut self) {
        let stored = self.scan_all();
        assert_eq!(
            stored
                .iter()
                .zip(&self.facts)
                .find(|(left, right)| left != right),
            None
        );
        assert_eq!(stored.len(), self.facts.len());
        assert!(!self.engine.is_damaged());
    }
}

#[test]
fn key_loads_return_the_newest_facts() {
    for seed in 0..6 {
        let mut fixture = Fixture::new(seed);
        fixture.insert_facts(1);
        for _ in 0..80 {
            (0..10).for_each(|_| fixture.run_random_step());
            let Contribution { key, time_ms, .. } = fixture
                .facts
                .choose(&mut fixture.random)
                .unwrap()
                .contribution
                .clone();
            let times = [
                ALL_TIMES,
                0..time_ms,
                time_ms..time_ms + 1,
                time_ms..time_ms + 4000,
            ]
            .choose(&mut fixture.random)
            .unwrap()
            .clone();
            let limit = *[1, 100, 1500, usize::MAX]
                .choose(&mut fixture.random)
                .unwrap();
            let mut expected: Vec<_> = fixture
                .facts
                .iter()
                .filter(|fact| {
                    fact.contribution.key == key && times.contains(&fact.contribution.time_ms)
                })
                .collect();
            expected.sort_by_key(|fact| (fact.contribution.time_ms, fact.source));
            assert!(
                fixture
                    .engine
                    .load_facts(&key, times, limit)
                    .iter()
                    .eq(expected.into_iter().rev().take(limit)),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_scan_is_complete_despite_flushes_and_merges() {
    for seed in 0..10 {
        let mut fixture = Fixture::new(seed);
        fixture.insert_facts(6000);
        let query = create_query(
            (0..1024).filter(|_| fixture.random.random_bool(0.7)),
            500..5000,
        );
        let is_selected = |fact: &&Fact| {
            query
                .partitions
                .contains(&fact.contribution.key.get_partition())
                && (500..5000).contains(&fact.contribution.time_ms)
        };
        let expected: BTreeSet<_> = fixture.facts.iter().filter(is_selected).cloned().collect();
        let (mut cursor, mut scanned) = (ScanCursor::default(), BTreeSet::new());
        while let Some(facts) = fixture.engine.scan_facts(&query, &mut cursor, 20) {
            assert!(facts.len() <= 20);
            scanned.extend(facts);
            (0..3).for_each(|_| fixture.run_random_step());
        }
        assert!(scanned == expected, "seed {seed}");
    }
}

#[test]
fn a_power_loss_keeps_the_last_finished_commit() {
    for seed in 0..40 {
        let mut fixture = Fixture::new(seed);
        for round in 0..5 {
            fixture.finish_work();
            fixture.commit();
            fixture.finish_work();
            let committed_count = fixture.facts.len();
            (0..60).for_each(|_| fixture.run_random_step());
            fixture.file_system.lose_power(UnsyncedWrites::Tear {
                seed: seed * 5 + round,
            });
            assert!(fixture.restart() >= committed_count, "seed {seed}");
            fixture.assert_complete();
        }
    }
}

#[test]
fn a_corrupt_byte_is_detected_and_never_returned() {
    for seed in 0..40 {
        let mut fixture = Fixture::new(seed);
        fixture.insert_facts(1100);
        fixture.commit();
        fixture.finish_work();
        fixture.restart();
        let names = fixture.file_system.list_files(INDEX_PREFIX).unwrap();
        let name = names.choose(&mut fixture.random).unwrap();
        let offset = fixture
            .random
            .random_range(0..fixture.file_system.get_length(name).unwrap());
        fixture.file_system.corrupt_byte(name, offset).unwrap();
        if fixture.restart() > 0 {
            assert!(
                fixture
                    .scan_all()
                    .iter()
                    .all(|fact| fixture.facts[fact.source.sequence as usize] == *fact)
            );
            assert!(fixture.engine.is_damaged(), "seed {seed}");
            fixture.engine.clear();
            assert_eq!(fixture.restart(), 0);
        }
        fixture.assert_complete();
    }
}

#[test]
fn a_full_disk_delays_writes_and_loses_nothing() {
    let mut fixture = Fixture::new(0);
    fixture.insert_facts(600);
    fixture
        .file_system
        .set_capacity(Some(fixture.file_system.get_used_bytes() + 100));
    fixture.insert_facts(600);
    fixture.commit();
    fixture.finish_work();
    assert_eq!(fixture.engine.get_checkpoint(), None);
    fixture.assert_complete();
    fixture.file_system.set_capacity(None);
    fixture.commit();
    fixture.finish_work();
    assert_eq!(fixture.restart(), 1200);
    fixture.assert_complete();
}

#[test]
fn a_failed_sync_never_publishes_its_manifest() {
    let mut fixture = Fixture::new(0);
    for is_failing in [false, true] {
        fixture.file_system.set_sync_failing(is_failing);
        fixture.insert_facts(100);
        fixture.commit();
        fixture.finish_work();
        assert_eq!(fixture.engine.is_damaged(), is_failing);
    }
    assert_eq!(fixture.restart(), 100);
}

#[test]
fn expiry_bounds_the_files_and_keeps_the_rest() {
    let mut fixture = Fixture::new(0);
    for _ in 0..100 {
        fixture.insert_facts(500);
        fixture.engine.expire(fixture.facts.len() as i64 - 6000);
        fixture.finish_work();
        fixture.commit();
        fixture.finish_work();
    }
    assert!(fixture.file_system.list_files(INDEX_PREFIX).unwrap().len() < 20);
    fixture.restart();
    let mut stored = fixture.scan_all();
    assert!(stored.len() < 8000, "{}", stored.len());
    assert!(
        stored
            .iter()
            .all(|fact| fixture.facts[fact.source.sequence as usize] == *fact)
    );
    for facts in [&mut stored, &mut fixture.facts] {
        facts.retain(|fact| fact.contribution.time_ms >= 44_000);
    }
    assert!(stored == fixture.facts);
}

const TERM: TermId = TermId(7);
const DAY_MS: i64 = 86_400_000;

fn insert_posting(index: &mut DiskIndex, entity: u64, time_ms: i64) {
    let (entity, value) = (&entity.to_le_bytes(), Default::default());
    index.insert(&Posting {
        entity,
        entity_hash: hmesh_correlate::hash_entity(entity),
        event: PostedEvent {
            time_ms,
            ..PostedEvent::default()
        },
        terms: &[Term { id: TERM, value }],
    });
    while index.has_work() {
        index.run_work();
    }
}

#[test]
fn merges_keep_the_extent() {
    let mut index = DiskIndex::open(Arc::<MemoryFileSystem>::default(), IndexName::Ring);
    index.memtable_capacity = 16;
    let mut expected = Extent::default();
    for time_ms in 0..8 * 16 {
        insert_posting(&mut index, 0, time_ms);
        expected.add_fact(time_ms);
    }
    assert_eq!(index.state.runs.len(), 1);
    assert_eq!(index.get_extent(&[TERM], &ALL_TIMES), expected);
    assert_eq!(index.get_extent(&[TermId(8)], &ALL_TIMES).fact_count, 0);
}

#[test]
fn a_merge_needs_at_most_max_merge_bytes_of_extra_space() {
    let file_system = Arc::<MemoryFileSystem>::default();
    let mut index = DiskIndex::open(file_system.clone(), IndexName::Ring);
    (index.memtable_capacity, index.max_merge_bytes) = (64, 20_000);
    for time_ms in 0..64 * 64 {
        insert_posting(&mut index, 0, time_ms);
    }
    let names = file_system.list_files(INDEX_PREFIX).unwrap();
    assert_eq!(names.len(), 8);
    for name in names {
        assert!(file_system.get_length(&name).unwrap() <= index.max_merge_bytes);
    }
}

#[test]
fn a_past_day_becomes_one_run_that_expiry_deletes_without_rewriting() {
    let mut index = DiskIndex::open(Arc::<MemoryFileSystem>::default(), IndexName::Ring);
    index.memtable_capacity = 64;
    let list_runs = |index: &DiskIndex, day| {
        let runs = index.state.runs.iter().filter(|run| run.day == day);
        Vec::from_iter(runs.map(|run| run.name.clone()))
    };
    let mut final_runs = Vec::new();
    for day in 0..30 {
        for number in 0..1500 {
            let time_ms = day * DAY_MS + number * (DAY_MS / 1500);
            insert_posting(&mut index, number as u64 % 50, time_ms);
            if number % 100 == 0 {
                index.expire(time_ms - 21 * DAY_MS);
            }
            if day >= 21 && number == 1400 {
                assert_eq!(list_runs(&index, day - 21), final_runs[day as usize - 21]);
                assert!(list_runs(&index, day - 22).is_empty());
            }
        }
        if day > 0 {
            final_runs.push(list_runs(&index, day - 1));
            assert_eq!(list_runs(&index, day - 1).len(), 1);
        }
    }
}

#[test]
fn postings_of_arbitrary_days_fill_a_bounded_number_of_files() {
    let mut index = DiskIndex::open(Arc::<MemoryFileSystem>::default(), IndexName::Ring);
    index.memtable_capacity = 512;
    for day in -2560..2560 {
        insert_posting(&mut index, 0, day * DAY_MS);
    }
    assert!(index.state.runs.len() < 420, "{}", index.state.runs.len());
    let mut selection = Selection::new(RuleId(0), 0..=u64::MAX, ALL_TIMES);
    let mut days = Vec::new();
    while !selection.is_empty() {
        let mut visit = |posting: &Posting<'_>| days.push(posting.event.time_ms / DAY_MS);
        index.read_page(
            &[TERM],
            &mut selection,
            Direction::Ascending,
            1000,
            &mut visit,
        );
    }
    days.sort_unstable();
    assert!(days.into_iter().eq(-2560..2560));
}

#[test]
fn the_facts_of_one_entry_and_entity_share_a_posting_however_they_are_evaluated() {
    let rules = Arc::new(RuleSet::compile(&hmesh_rules::get_default_sources()).unwrap());
    let (mut parser, mut extractor) = (
        hmesh_event::Parser::default(),
        hmesh_correlate::Extractor::new(rules.clone()),
    );
    let (mut facts, mut newest_ms) = (Vec::new(), 0);
    for sequence in 0..5000 {
        let (minute, second, address) = (sequence / 100, sequence % 60, sequence % 50);
        let line = format!(
            "2027-01-08T00:{minute:02}:{second:02}Z host kernel: [UFW BLOCK] IN=eth0 OUT= SRC=11.0.0.{address} DST=10.0.0.5 ID={sequence} PROTO=TCP SPT=40000 DPT=22 SYN URGP=0"
        );
        let event = parser
            .parse_line(line.as_bytes(), 1_799_400_000_000)
            .unwrap()
            .unwrap();
        let mut observations = Vec::new();
        extractor.extract_observations(&event, &mut observations);
        let mut origin = hmesh_correlate::ObservationOrigin::default();
        (origin.source.sequence, newest_ms) = (sequence, observations[0].time_ms);
        rules.derive_facts(&observations[0], &origin, &mut facts);
    }
    assert!(facts.len() >= 3 * 5000);
    for age_ms in [0, 13 * DAY_MS / 2, 50 * DAY_MS] {
        let index = DiskIndex::open(Arc::<MemoryFileSystem>::default(), IndexName::Ring);
        let mut engine = Engine::new(rules.clone(), Box::new(index));
        assert_eq!(
            engine.insert_deferring(&facts, newest_ms + age_ms),
            age_ms > 0
        );
        engine.commit(Vec::new());
        assert!(
            engine.get_disk_bytes() < 11 * 5000,
            "{}",
            engine.get_disk_bytes()
        );
    }
}

#[test]
fn merges_drop_duplicates() {
    let mut fixture = Fixture::new(0);
    fixture.insert_facts(32);
    fixture
        .facts
        .iter()
        .cycle()
        .take(15 * 32)
        .for_each(|fact| fixture.engine.insert(fact.clone()));
    fixture.finish_work();
    fixture.assert_complete();
}

#[test]
fn values_beyond_the_dictionary_limit_are_stored_inline() {
    let mut fixture = Fixture::new(0);
    for sequence in 0..34_000 {
        let contribution = Contribution {
            provenance: Default::default(),
            matched_rule: sequence as u32,
            ..Contribution::default()
        };
        fixture.insert_fact(Fact {
            contribution,
            source: Source {
                site: 0,
                node: !sequence,
                log: sequence,
                sequence,
            },
        });
    }
    fixture.assert_complete();
}

fn compile_count_rule(timespan: &str) -> Arc<RuleSet> {
    let text = format!(
        "{{title: a, name: a, logsource: {{product: test}}, detection: {{selection: {{kind: a}}, condition: selection}}}}\n---\n\
         {{title: count, correlation: {{type: event_count, rules: [a], timespan: {timespan}, condition: {{gte: 6}}}}}}"
    );
    let path = "rules.yml".into();
    Arc::new(RuleSet::compile(&[RuleSource { path, text }]).unwrap())
}

/// Returns a fact of the rule of [`compile_count_rule`], whose time is `sequence`.
fn build_counted_fact(rules: &RuleSet, sequence: u64, entity: u64) -> Fact {
    let rule = &rules.rules()[0];
    Fact {
        contribution: Contribution {
            key: Key {
                rule: rule.id(),
                entity: entity.to_le_bytes()[..].into(),
            },
            matched_rule: rule.find_matched_rule("a").unwrap(),
            time_ms: sequence as i64,
            ..Default::default()
        },
        source: Source {
            node: sequence % 2,
            sequence,
            ..Default::default()
        },
    }
}

#[test]
fn sketches_are_saved_in_slices_between_inserts() {
    let (rules, file_system) = (
        compile_count_rule("7d"),
        Arc::new(MemoryFileSystem::default()),
    );
    let open_engine = || {
        let index = DiskIndex::open(file_system.clone(), IndexName::Ring);
        // A slice has 256 words, and every record is evicted at once.
        let limits = Limits {
            record_bytes: 0,
            search_facts: 256,
            unsaved_facts: 10_000,
            ..Limits::default()
        };
        Engine::with_limits(rules.clone(), Box::new(index), limits)
    };
    let (mut engine, mut sequences) = (open_engine(), 0..);
    // Entity 0 has five of the six events that an episode needs.
    let mut insert_facts = |engine: &mut Engine, count| {
        for sequence in sequences.by_ref().take(count) {
            let entity = if sequence < 5 { 0 } else { sequence };
            engine.insert(build_counted_fact(&rules, sequence, entity));
        }
    };
    insert_facts(&mut engine, 20_000);
    engine.commit(Vec::new());
    let get_page_bytes = || {
        file_system
            .get_length("index-ring-00000001.cache")
            .unwrap_or(0)
    };
    while engine.has_work() || file_system.complete_sync() {
        let former_bytes = get_page_bytes();
        engine.run_work();
        assert!(get_page_bytes() - former_bytes < 3000);
        insert_facts(&mut engine, 1);
    }
    assert!(get_page_bytes() > 30_000, "{}", get_page_bytes());
    engine.commit(Vec::new());
    finish_work(&file_system, &mut engine);
    let mut engine = open_engine();
    insert_facts(&mut engine, 200);
    finish_work(&file_system, &mut engine);
    assert_eq!(engine.poll_candidate(), None);
    assert!(
        engine.get_read_count() < 1000,
        "{}",
        engine.get_read_count()
    );
    engine.insert(build_counted_fact(&rules, 30_000, 0));
    assert!(engine.poll_candidate().is_some());
}

#[test]
fn a_restart_reads_only_the_facts_that_the_saved_bounds_lack() {
    let rules = compile_count_rule("7d");
    let build_fact = |sequence, entity| build_counted_fact(&rules, sequence, entity);
    for is_cache_damaged in [false, true] {
        let file_system = Arc::new(MemoryFileSystem::default());
        let open_engine = || {
            let index = DiskIndex::open(file_system.clone(), IndexName::Ring);
            let limits = Limits {
                unsaved_facts: 10_000,
                ..Limits::default()
            };
            Engine::with_limits(rules.clone(), Box::new(index), limits)
        };
        let mut engine = open_engine();
        // Entity 0 has three saved facts and two that are only in the index.
        for (sequences, target_count) in [(0..20_000, 3), (20_000..20_500, 2)] {
            let get_entity = |sequence| {
                if sequence < sequences.start + target_count {
                    0
                } else {
                    sequence
                }
            };
            engine.insert_facts(&Vec::from_iter(
                sequences
                    .clone()
                    .map(|sequence| build_fact(sequence, get_entity(sequence))),
            ));
            engine.commit(Vec::new());
            finish_work(&file_system, &mut engine);
        }
        if is_cache_damaged {
            file_system
                .append("index-ring-00000001.cache", b"x")
                .unwrap();
        }
        let mut engine = open_engine();
        engine.insert_facts(&Vec::from_iter(
            (20_500..20_700).map(|sequence| build_fact(sequence, sequence)),
        ));
        finish_work(&file_system, &mut engine);
        assert_eq!(engine.poll_candidate(), None);
        assert_eq!(engine.get_statistics().read_facts > 500, is_cache_damaged);
        engine.insert(build_fact(20_700, 0));
        let episode = engine.poll_candidate().unwrap();
        assert!(matches!(
            engine.find_witness(&episode, &|_| true),
            Finding::Found(_)
        ));
    }
}

fn finish_work(file_system: &MemoryFileSystem, engine: &mut Engine) {
    while engine.has_work() || file_system.complete_sync() {
        engine.run_work();
    }
}

#[test]
fn restarts_and_evictions_lose_no_episode() {
    let rules = compile_count_rule("2s");
    let decide_candidates = |engine: &mut Engine, episodes: &mut BTreeSet<_>| loop {
        match engine.poll_candidate() {
            Some(episode) if engine.find_witness(&episode, &|_| true) != Finding::Absent => {
                episodes.insert(episode);
            }
            None if !engine.has_work() => break,
            _ => engine.run_work(),
        }
    };
    for seed in 0..10 {
        let mut fixture = Fixture::new(seed);
        fixture.insert_facts(8000);
        let Fixture {
            mut facts,
            mut random,
            ..
        } = fixture;
        facts
            .chunks_mut(1 << (seed + 4))
            .for_each(|facts| facts.shuffle(&mut random));
        let file_system = Arc::new(MemoryFileSystem::default());
        let limits = Limits {
            record_bytes: (seed as usize % 2) << 20,
            unsaved_facts: [0, 1000, u64::MAX][seed as usize % 3],
            ..Limits::default()
        };
        let open_engine = || {
            Engine::with_limits(
                rules.clone(),
                Box::new(DiskIndex::open(file_system.clone(), IndexName::Ring)),
                limits,
            )
        };
        let (mut engine, mut reference) = (
            open_engine(),
            Engine::new(rules.clone(), Box::new(MemoryIndex::default())),
        );
        let (mut episodes, mut expected) = (BTreeSet::new(), BTreeSet::new());
        for batch in facts.chunks_mut(300) {
            for fact in batch {
                fact.contribution.key.rule = rules.rules()[0].id();
                fact.contribution.matched_rule = rules.rules()[0].find_matched_rule("a").unwrap();
                engine.insert(fact.clone());
                reference.insert(fact.clone());
            }
            if random.random() {
                decide_candidates(&mut engine, &mut episodes);
            }
            if random.random() {
                engine.commit(Vec::new());
                while engine.has_work() || file_system.complete_sync() {
                    engine.run_work();
                }
                file_system.lose_power(UnsyncedWrites::Drop);
                engine = open_engine();
            }
        }
        decide_candidates(&mut engine, &mut episodes);
        decide_candidates(&mut reference, &mut expected);
        assert!(expected.len() > 50, "seed {seed}: {}", expected.len());
        assert_eq!(
            episodes.symmetric_difference(&expected).next(),
            None,
            "seed {seed}"
        );
    }
}
