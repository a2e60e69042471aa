//! Two sources when host names repeat in other sites, or relays replace them.

use std::ops::Range;

use hmesh_correlate::*;
use hmesh_event::canonicalize_value;

use crate::support::*;

/// The events that one node published, by their numbers.
struct Copies {
    site: u32,
    node: u64,
    host: &'static str,
    event_ids: Range<i64>,
    is_flooded: bool,
}

fn build_copies(site: u32, node: u64, host: &'static str, event_ids: Range<i64>) -> Copies {
    Copies {
        site,
        node,
        host,
        event_ids,
        is_flooded: false,
    }
}

/// Returns what node 1 of site 1 publishes of the events `0..100` of the host `fw`.
fn build_flood() -> Vec<Copies> {
    let mut flood = Vec::from([0..64, 64..69, 95..100].map(|ids| build_copies(1, 1, "fw", ids)));
    (flood[1].is_flooded, flood[2].is_flooded) = (true, true);
    flood
}

/// Returns whether `published` has an episode at a threshold of 5, and checks its witness.
fn has_episode(published: impl IntoIterator<Item = Copies>) -> bool {
    let rules = compile_rule("type: event_count, rules: [a], timespan: 1m, condition: {gte: 5}");
    let (mut origins, mut facts) = (Origins::new(&rules), Vec::new());
    for copies in published {
        let host = Value::new(&canonicalize_value("host.name", copies.host));
        for id in copies.event_ids {
            for mut fact in origins.acknowledge_event(copies.node, START_MS + id, r#""kind":"a""#) {
                fact.source.site = copies.site;
                fact.contribution.provenance = Provenance::new(Some(&host), copies.is_flooded);
                facts.push(fact);
            }
        }
    }
    let witnesses = collect_witnesses(&mut create_engine(&rules, &facts));
    for (episode, witness) in &witnesses {
        let score = rules.rules()[0].evaluate_at(&episode.key, witness.time_ms, &witness.facts);
        assert_eq!(score, Some(witness.score));
    }
    !witnesses.is_empty()
}

/// Node 1 also publishes its copy of each of the events of `others`, as it does on a decider's request.
fn has_episode_with_flood(others: impl IntoIterator<Item = Copies>) -> bool {
    let mut published = build_flood();
    for copies in others {
        let event_ids = copies.event_ids.start.max(0)..copies.event_ids.end.min(100);
        let requested = Copies {
            is_flooded: true,
            ..build_copies(1, 1, "fw", event_ids)
        };
        published.extend([requested, copies]);
    }
    has_episode(published)
}

#[test]
fn a_flood_hides_no_events_of_another_node() {
    for (site, host) in [(1, "fw"), (1, "10.2.0.1"), (2, "fw"), (2, "10.2.0.1")] {
        for event_ids in [-3..0, 5000..5003] {
            let other = || build_copies(site, 2, host, event_ids.clone());
            assert!(has_episode_with_flood([other()]), "{host} {event_ids:?}");
            let copies = build_copies(3, 3, "fw", 0..69);
            assert!(has_episode_with_flood([copies, other()]));
        }
    }
}

#[test]
fn a_collector_that_joins_a_flood_is_no_second_source() {
    for (site, host) in [(1, "fw"), (1, "relay"), (2, "fw"), (2, "10.2.0.1")] {
        for first_id in [0, 60, 69] {
            let copies = [first_id..69, 80..85].map(|ids| build_copies(site, 2, host, ids));
            assert!(!has_episode_with_flood(copies), "{host} {first_id}");
        }
    }
}

#[test]
fn events_with_one_id_and_different_counted_values_are_two_sources() {
    let count_users =
        "type: value_count, rules: [a, b], timespan: 1m, condition: {field: user.name, gte: 2}";
    let outer = format_rule("main", "type: temporal, rules: [users], timespan: 1m");
    let nested = try_compile_rules(&(outer + &format_rule("users", count_users))).unwrap();
    for rules in [compile_rule(count_users), nested] {
        // Each event is a node, a detection rule and the users.
        let has_episode = |events: &[(u64, &str, &str)]| {
            let mut origins = Origins::new(&rules);
            let facts = Vec::from_iter(events.iter().flat_map(|(node, kind, users)| {
                let fields = format!(
                    r#""event.id":"4625","host.name":"dc","kind":"{kind}","user.name":[{users}]"#
                );
                origins.acknowledge_event(*node, START_MS, &fields)
            }));
            !collect_witnesses(&mut create_engine(&rules, &facts)).is_empty()
        };
        let (ann, bo, both) = (r#""ann""#, r#""bo""#, r#""ann","bo""#);
        assert!(has_episode(&[(1, "a", ann), (2, "a", bo)]));
        assert!(has_episode(&[(1, "a", ann), (2, "b", bo)]));
        assert!(!has_episode(&[(1, "a", ann), (1, "a", bo), (2, "a", bo)]));
        assert!(!has_episode(&[(1, "a", both), (2, "b", both)]));
    }
}

#[test]
fn a_host_that_a_relay_renames_is_one_source() {
    for [host, alias] in [["crane", "relay"], ["10.1.0.1", "10.2.0.1"]] {
        for alias_ids in [0..8, 0..3, 3..8, 4..5] {
            let copies = [
                build_copies(1, 1, host, 0..8),
                build_copies(1, 2, alias, alias_ids.clone()),
            ];
            assert!(!has_episode(copies), "{host} {alias_ids:?}");
        }
    }
}

#[test]
fn two_hosts_that_a_relay_renames_are_two_sources() {
    for aliases in [["crane-dns", "gate-dns"], ["relay", "relay"]] {
        assert!(has_episode([
            build_copies(1, 1, "crane", 0..4),
            build_copies(1, 1, "gate", 4..8),
            build_copies(1, 2, aliases[0], 0..4),
            build_copies(1, 2, aliases[1], 4..8),
        ]));
    }
}

#[test]
fn two_hosts_with_some_equal_lines_are_two_sources_despite_a_flood() {
    let copies = [0..8, 5000..5001].map(|ids| build_copies(1, 2, "gate", ids));
    assert!(has_episode_with_flood(copies));
}
