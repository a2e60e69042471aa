//! Equal lines count once for each declared host, and at least once.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::*;
use hmesh_event::DeclaredHost;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const LINE_COUNT: i64 = 40;

/// One node's copy of the line with the number `line`.
#[derive(Clone, Copy, Debug)]
struct LineCopy {
    line: i64,
    node: u64,
    declared_host: Option<u8>,
}

fn list_facts(origins: &mut Origins, copies: &[LineCopy]) -> Vec<Fact> {
    let acknowledge_copy = |copy: &LineCopy| {
        let host = (copy.declared_host).map(|host| DeclaredHost::Name(format!("web-{host}")));
        origins.declare_host(host);
        let fields = format!(r#""kind":"a","bytes":1,"line":{}"#, copy.line);
        origins.acknowledge_event(copy.node, START_MS + copy.line / 2, &fields)
    };
    copies.iter().flat_map(acknowledge_copy).collect()
}

fn count_events(copies: &[LineCopy]) -> usize {
    let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
    for copy in copies {
        (hosts.entry(copy.line).or_default()).extend(copy.declared_host);
    }
    hosts.values().map(|hosts| hosts.len().max(1)).sum()
}

/// Returns whether `copies` have an episode with the `threshold` of `kind`, and checks each score.
fn has_episode(kind: &str, threshold: usize, copies: &[LineCopy]) -> bool {
    let field = if kind == "value_sum" {
        "field: bytes, "
    } else {
        ""
    };
    let rules = compile_rule(&format!(
        "type: {kind}, rules: [a], timespan: 1m, condition: {{{field}gte: {threshold}}}"
    ));
    let (rule, facts) = (
        &rules.rules()[0],
        list_facts(&mut Origins::new(&rules), copies),
    );
    let exact_score = count_events(copies) as f64;
    let scores = rule.compute_scores(&facts[0].contribution.key, &facts, START_MS + LINE_COUNT);
    assert_eq!(scores.score, exact_score, "{copies:?}");
    let witnesses = collect_witnesses(&mut create_engine(&rules, &facts));
    for (episode, witness) in &witnesses {
        let score = rule.evaluate_at(&episode.key, witness.time_ms, &witness.facts);
        assert_eq!(score, Some(witness.score), "{copies:?}");
        assert!(witness.score <= exact_score, "{copies:?}");
        assert!(witness.facts.len() as f64 <= witness.score, "{copies:?}");
    }
    !witnesses.is_empty()
}

#[test]
fn equal_lines_count_once_for_each_declared_host_and_undeclared_copies_add_nothing() {
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Each of two servers has a line of its own, so there are two sources.
        let mut copies = Vec::from([0, 1].map(|index| LineCopy {
            line: index.into(),
            node: index.into(),
            declared_host: Some(index),
        }));
        let line_count = random.random_range(3..LINE_COUNT);
        for _ in 0..random.random_range(1..4 * line_count) {
            copies.push(LineCopy {
                line: random.random_range(2..line_count),
                node: random.random_range(0..4),
                declared_host: random.random_bool(0.6).then(|| random.random_range(0..3)),
            });
        }
        let kind = ["event_count", "value_sum"][seed as usize % 2];
        let event_count = count_events(&copies);
        assert!(has_episode(kind, event_count, &copies), "seed {seed}");
        assert!(!has_episode(kind, event_count + 1, &copies), "seed {seed}");
    }
}

#[test]
fn undeclared_copies_of_one_server_s_lines_are_no_second_source() {
    let build_copies = |node, declared_host, lines: std::ops::Range<i64>| {
        lines.map(move |line| LineCopy {
            line,
            node,
            declared_host,
        })
    };
    for (other_host, expected) in [(None, false), (Some(0), false), (Some(1), true)] {
        let copies = build_copies(0, Some(0), 0..6).chain(build_copies(1, other_host, 2..5));
        assert_eq!(
            has_episode("event_count", 5, &Vec::from_iter(copies)),
            expected
        );
    }
}
