//! The watchlist's scores across sites, which an owner computes from fetched facts.

use super::*;
use crate::{Lookup, LookupAnswer};

const PORTS: [&str; 3] = ["port-a", "port-b", "port-c"];

/// Returns the highest peak score that any port lists for each of `keys`, and whether an answer is partial.
fn fetch_peak_scores<const N: usize>(fleet: &mut Fleet, keys: [&Key; N]) -> ([f64; N], bool) {
    let (mut peak_scores, mut has_partial_answer) = ([0.0; N], false);
    for (host, site) in PORTS.into_iter().enumerate() {
        let lookup = Lookup::TopKeys {
            rules: keys.map(|key| key.rule).to_vec(),
            limit: 4,
            excluded_hashes: Vec::new(),
        };
        let request = fleet.apply_input(host, |mesh, now| {
            mesh.request_lookup(now, site, None, lookup)
        });
        fleet.run_for(3900);
        let Some(LookupAnswer::TopKeys {
            scores, is_partial, ..
        }) = &fleet.hosts[host].lookup_answers[&request]
        else {
            panic!("{site} has not answered")
        };
        has_partial_answer |= is_partial;
        for (key, peak_score) in keys.iter().zip(&mut peak_scores) {
            let scores = scores.iter().filter(|score| score.key == **key);
            *peak_score = scores.fold(*peak_score, |peak, score| score.peak_score.max(peak));
        }
    }
    (peak_scores, has_partial_answer)
}

#[test]
fn a_score_across_sites_is_exact_despite_copies_rounding_and_samples() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel-a", 1)]);
    let [small, large] = ["small", "large"].map(|user| build_key(HUGE_RULE, user));
    fleet.submit_events(0, &small, 0..11);
    fleet.submit_events(1, &small, 5..19);
    fleet.submit_events(3, &small, 19..21);
    fleet.submit_events(1, &large, 0..170);
    fleet.submit_events(2, &large, 170..333);
    for index in 0..40 {
        let weak = build_key(HUGE_RULE, &format!("weak-{index}"));
        fleet.submit_events(0, &weak, 0..1);
        fleet.submit_events(1, &weak, 1..2);
    }
    fleet.run_for(REPAIR_MS);
    assert_eq!(
        fetch_peak_scores(&mut fleet, [&small, &large]),
        ([21.0, 333.0], false)
    );
}

#[test]
fn a_holder_that_sends_no_facts_makes_the_answer_partial() {
    let mut fleet = Fleet::start(&PORTS.map(|site| (site, 1)));
    let key = build_key(HUGE_RULE, "target");
    for host in 0..3 {
        fleet.submit_events(host, &key, 10 * host as u32..10 * host as u32 + 10);
        fleet.add_filter(host, |_, payload| {
            !matches!(payload, Payload::Message(Message::LookupAnswer(..)))
        });
    }
    fleet.run_for(REPAIR_MS);
    assert_eq!(fetch_peak_scores(&mut fleet, [&key]), ([10.0], true));
}
