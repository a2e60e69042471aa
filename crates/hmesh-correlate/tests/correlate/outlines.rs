//! Outlines, requests and samples against the engine, on random rules and events.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::*;

use crate::generator::*;
use crate::naive::Event;
use crate::properties::generate_case;
use crate::support::*;

fn read_sorted_facts(rules: &Arc<RuleSet>, facts: &[Fact]) -> Vec<(u64, Fact)> {
    let mut engine = create_engine(rules, facts);
    let mut unread = Selection::new(rules.rules()[0].id(), 0..=u64::MAX, VALID_TIMES_MS);
    std::iter::from_fn(|| (!unread.is_empty()).then(|| engine.read_sorted_page(&mut unread, 7)))
        .flatten()
        .collect()
}

fn find_episodes(rules: &Arc<RuleSet>, facts: &[Fact]) -> BTreeSet<Episode> {
    (collect_witnesses(&mut create_engine(rules, facts)).into_keys()).collect()
}

#[test]
fn every_episode_that_a_backlog_completes_is_requested_and_nearly_all_are_in_the_answers() {
    let (mut late_count, mut answered_count) = (0, 0);
    for (seed, mut random) in iterate_seeds(600) {
        let (definition, events) = generate_case(&mut random);
        let rules = compile_definition(&definition);
        let rule = &rules.rules()[0];
        let all = extract_facts(&rules, &events);
        let (backlog, mut ashore): (Vec<_>, Vec<_>) =
            (all.iter().cloned()).partition(|fact| fact.source.node % 2 == 0);
        let mut late = find_episodes(&rules, &all);
        for side in [&backlog, &ashore] {
            late = &late - &find_episodes(&rules, side);
        }
        let backlog = read_sorted_facts(&rules, &backlog);
        let mut builder = OutlineBuilder::new(rule.clone());
        for (key_hash, fact) in &backlog {
            builder.add_contribution(*key_hash, &fact.contribution);
        }
        let Some(outline) = builder.finish() else {
            continue;
        };
        let outline: Outline =
            postcard::from_bytes(&postcard::to_stdvec(&outline).unwrap()).unwrap();
        let mut finder = WindowFinder::new(rule.clone(), vec![Arc::new(outline.clone())]);
        for (key_hash, fact) in read_sorted_facts(&rules, &ashore) {
            finder.add_contribution(key_hash, &fact.contribution);
        }
        finder.finish_key();
        let mut requests = Vec::new();
        for (_, request) in finder.take_requests(|_| false) {
            let mut finder = WindowFinder::for_request(rule.clone(), &outline, &request);
            for (key_hash, fact) in backlog.iter().filter(|(key_hash, fact)| {
                request.key.get_hashes().contains(key_hash)
                    && request.get_times(rule).contains(&fact.contribution.time_ms)
            }) {
                finder.add_contribution(*key_hash, &fact.contribution);
            }
            finder.finish_key();
            requests.extend(finder.take_requests(|_| false));
        }
        for episode in &late {
            let is_covered = |(_, request): &(usize, WindowRequest)| {
                request.key == KeyPrefix::new(episode.key.get_entity_hash())
                    && (0..request.window_count.into())
                        .contains(&(episode.window - request.first_window))
            };
            assert!(requests.iter().any(is_covered), "seed {seed}: {episode:?}");
        }
        for (_, request) in requests {
            let mut sampler = Sampler::new(rule.clone());
            let answer = backlog.iter().filter(|(key_hash, fact)| {
                request.key.get_hashes().contains(key_hash)
                    && request.get_times(rule).contains(&fact.contribution.time_ms)
            });
            answer.for_each(|(_, fact)| sampler.add_fact(fact.clone()));
            sampler.finish_key();
            ashore.extend(sampler.take_facts());
        }
        late_count += late.len();
        answered_count += late.intersection(&find_episodes(&rules, &ashore)).count();
    }
    println!("{answered_count} of {late_count} late episodes are in the answers");
    assert!(late_count > 500 && answered_count * 100 >= late_count * 99);
}

#[test]
fn values_that_most_keys_share_count_once_over_all_sites() {
    let rules = compile_rule(
        "type: value_count, rules: [a], group-by: [source.ip], timespan: 1h, condition: {field: user.name, gte: 6}",
    );
    let rule = &rules.rules()[0];
    let mut addresses = Vec::from_iter(1..=200);
    addresses.sort_by_key(|address| build_key(&rules, *address).get_entity_hash());
    let attacker = addresses[100];
    // Each site sees three common users of every address, and one more of `attacker`.
    let list_facts = |node: u64| {
        let common = addresses
            .iter()
            .flat_map(|&address| (0..3).map(move |user| (address, user)));
        let pairs = common.chain([(attacker, 10 + node as u32)]);
        let events = pairs.enumerate().map(|(index, (address, user))| Event {
            id: node as usize * 1000 + index,
            time_ms: START_MS,
            kinds: "a".into(),
            address,
            user,
            amount_tenths: 0,
            nodes: [node].into(),
            hosts: Default::default(),
            flooded_nodes: Default::default(),
        });
        read_sorted_facts(&rules, &extract_facts(&rules, &Vec::from_iter(events)))
    };
    let build_outline = |node| {
        let mut builder = OutlineBuilder::new(rule.clone());
        for (key_hash, fact) in list_facts(node) {
            builder.add_contribution(key_hash, &fact.contribution);
        }
        Arc::new(builder.finish().unwrap())
    };
    let mut finder = WindowFinder::new(rule.clone(), vec![build_outline(1), build_outline(2)]);
    for (key_hash, fact) in list_facts(3) {
        finder.add_contribution(key_hash, &fact.contribution);
    }
    finder.finish_key();
    let requests = [finder.find_shared_keys(), finder.take_requests(|_| false)].concat();
    // The first four keys are read before their values are known to be shared.
    let expected = addresses[..4].iter().chain([&attacker]);
    assert_eq!(
        BTreeSet::from_iter(requests.iter().map(|(_, request)| request.key)),
        expected
            .map(|address| KeyPrefix::new(build_key(&rules, *address).get_entity_hash()))
            .collect()
    );
}

#[test]
fn the_defaults_of_many_vessels_do_not_make_every_key_a_request() {
    let rules = compile_rule(
        "type: event_count, rules: [a], group-by: [user.name], timespan: 1h, condition: {gte: 4}",
    );
    let rule = &rules.rules()[0];
    let build_contribution = |index: u32, fingerprint| Contribution {
        key: rule.build_key(&[&format!("user-{index}")]).unwrap(),
        matched_rule: rule.find_matched_rule("a").unwrap(),
        time_ms: START_MS,
        fingerprint,
        ..Contribution::default()
    };
    let mut backlog = Vec::from_iter((0..10_000).map(|index| build_contribution(index, 0)));
    backlog.sort_by_key(|contribution| contribution.key.get_entity_hash());
    let mut builder = OutlineBuilder::new(rule.clone());
    for contribution in &backlog {
        builder.add_contribution(contribution.key.get_entity_hash(), contribution);
    }
    let outline = Arc::new(builder.finish().unwrap());
    for (vessel_count, own_count, is_requested) in
        [(2, 1, false), (2, 2, true), (10, 1, false), (10, 3, true)]
    {
        let mut finder = WindowFinder::new(rule.clone(), vec![outline.clone(); vessel_count]);
        for contribution in (0..own_count).map(|fingerprint| build_contribution(0, fingerprint)) {
            finder.add_contribution(contribution.key.get_entity_hash(), &contribution);
        }
        finder.finish_key();
        assert_eq!(
            !finder.take_requests(|_| false).is_empty(),
            is_requested,
            "{vessel_count} vessels, {own_count} events"
        );
    }
}
