//! The samples of a lookup show each account and host against which an entity has succeeded.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::{Extractor, ObservationOrigin, RuleSet, RuleSource};
use hmesh_event::{Parser, ParserOptions};

use super::completeness::run_lookup;
use super::*;
use crate::{EvidenceLookup, Lookup, LookupAnswer};

const RULES: &str = "title: login\nname: login\ndetection: {selection: {event.outcome: success}, condition: selection}\n---\n\
    title: a\nname: a\ncorrelation: {type: event_count, rules: [login], group-by: [source.ip], timespan: 1h, condition: {gte: 900}}\n---\n\
    title: b\nname: b\ncorrelation: {type: event_count, rules: [login], group-by: [user.name], timespan: 1h, condition: {gte: 900}}";

#[test]
fn repeated_logins_hide_no_earlier_host_or_account() {
    let sources = vec![RuleSource {
        path: "rules.yml".into(),
        text: RULES.into(),
    }];
    let rules = Arc::new(RuleSet::compile(&sources).unwrap());
    let mut fleet = Fleet::start(&[("port", 1)]);
    fleet
        .submit_command(fleet.console, ControlCommand::PublishRules(sources))
        .unwrap();
    fleet.run_for(TIMELY_MS);
    let mut parser = Parser::new(ParserOptions::default());
    let (mut extractor, mut observations) = (Extractor::new(rules.clone()), Vec::new());
    let targets = [("db", "ops"), ("web", "root"), ("web", "ops")];
    for index in 0..300 {
        let (host, account) = targets[index.min(2)];
        let line = format!(
            r#"{{"@timestamp":"{}","event.outcome":"success","source.ip":"192.0.2.9","host.name":"{host}","user.name":"{account}"}}"#,
            crate::Timestamp(START_MS + index as i64)
        );
        let event = parser.parse_line(line.as_bytes(), START_MS);
        extractor.extract_observations(&event.unwrap().unwrap(), &mut observations);
    }
    fleet.submit_observations(0, &observations);
    fleet.run_for(TIMELY_MS);

    let (rule, mut facts) = (rules.find_rule("a").unwrap(), Vec::new());
    rule.derive_facts(&observations[0], &ObservationOrigin::default(), &mut facts);
    let lookup = Lookup::Evidence(EvidenceLookup {
        keys: vec![facts[0].contribution.key.clone()],
        times: 0..i64::MAX,
        max_facts: 1000,
        returns_facts: false,
        before: None,
        max_events: 0,
    });
    let Some(LookupAnswer::Evidence(evidence)) = run_lookup(&mut fleet, 0, "port", lookup) else {
        panic!("the lookup has no answer");
    };
    let sampled = (evidence.samples.iter())
        .map(|event| (event.host.as_deref().unwrap(), &*event.fields["user.name"]));
    assert_eq!(BTreeSet::from_iter(sampled), BTreeSet::from(targets));
}
