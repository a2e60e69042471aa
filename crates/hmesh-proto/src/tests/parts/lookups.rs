//! Lookups.

use super::*;
use crate::fleet::uplink::Gateway;
use crate::query::lookup::Lookups;
use crate::{Lookup, LookupAnswer, Output};

#[test]
fn a_forwarded_lookup_takes_an_answer_only_from_its_next_hop_and_times_out() {
    let (mut context, replicas) = create_node("vessel");
    let (replicator, mut gateway, mut lookups) = <(Replicator, Gateway, Lookups)>::default();
    let uplink = dial_seed(&mut context, LinkKind::Satellite);
    gateway.force_uplink(uplink);
    let origin = issue_node("origin", "port").identity().clone();
    let [refused, answered, lost] = [0, 2, 2].map(|hop_limit| {
        let lookup = Lookup::Lines {
            keys: Vec::new(),
            hop_limit,
        };
        lookups.handle_request(
            &mut context,
            &replicas,
            (&replicator, &gateway),
            None,
            (origin.site, Some(origin.node)),
            lookup,
        )
    });
    assert_eq!(take_messages(&mut context, uplink).len(), 2);
    let lines = Some(LookupAnswer::Lines(Vec::new()));
    lookups.handle_answer(&mut context, ConnectionId(99), lost, lines.clone());
    lookups.handle_answer(&mut context, uplink, answered, lines);
    advance_time(&mut context, 6000);
    lookups.expire_requests(&mut context);
    let results = context.outputs.iter().filter_map(|output| match output {
        Output::LookupAnswered { request, answer } => Some((*request, answer.is_some())),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(results),
        [(refused, false), (answered, true), (lost, false)]
    );
}

#[test]
fn an_event_that_only_a_sum_lists_has_the_fingerprint_of_its_line() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let mut sources = build_rule_pack(&[(SMALL_RULE, 3)]);
    let text = sources[0].text.replace("event_count", "value_sum");
    sources[0].text = text.replace("gte: 3", "gte: 3, field: user.name");
    let command = crate::ControlCommand::PublishRules(sources);
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(1000);
    fleet.submit_events(0, &build_key(SMALL_RULE, "2"), 7..8);
    fleet.run_for(1000);
    let rules = fleet.get_mesh(0).get_rules();
    let lookup = Lookup::Evidence(crate::EvidenceLookup {
        keys: vec![rules.rules()[0].build_key(&["2"]).unwrap()],
        times: START_MS..START_MS + 9,
        max_facts: 9,
        returns_facts: false,
        before: None,
        max_events: 9,
    });
    let request = fleet.apply_input(0, |mesh, now| {
        mesh.request_lookup(now, "port", None, lookup)
    });
    fleet.run_for(1000);
    let Some(LookupAnswer::Evidence(evidence)) = &fleet.hosts[0].lookup_answers[&request] else {
        panic!("the lookup has no answer")
    };
    assert_eq!(evidence.events[0].key.fingerprint, 7);
}
