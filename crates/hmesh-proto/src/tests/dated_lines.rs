//! A line is sent before and after a parser dates it, and its copies match different rules.

use std::sync::Arc;

use hmesh_correlate::{Extractor, RuleSet, RuleSource, hash_name};
use hmesh_event::{Parser, ParserOptions};

use super::*;

const DETECTIONS: [&str; 4] = ["one", "two", "three", "four"];
const PARSER: &str = "name: app\nselect: {starts-with: ['2027-']}\nmatch: {message: '(?<time>[^ ]+) bad'}\n\
    fields: {'@timestamp': '{time}'}\nsamples: [{line: x, expected: {event.dataset: null}}]";

fn build_sources() -> Vec<RuleSource> {
    let detections = DETECTIONS.map(|name| {
        format!(
            "title: {name}\nname: {name}\nlogsource: {{product: test}}\n\
             detection: {{selection: {{message|contains: bad}}, condition: selection}}\n---\n"
        )
    });
    let rules = detections.concat()
        + "title: main\nname: main\ncorrelation: {type: risk_score, rules: [one, two, three, four], \
           weights: {one: 10, two: 20, three: 40, four: 1}, half-life: 30d, group-by: [host.name], \
           timespan: 1h, condition: {gte: 69}}";
    let files = [("rules.yml", rules), ("parsers/app.yml", PARSER.into())];
    Vec::from(files.map(|(path, text)| RuleSource {
        path: path.into(),
        text,
    }))
}

/// Has `host` log the line of `second`, as a pack would whose rules `matched` match it.
fn submit_line(fleet: &mut Fleet, host: HostIndex, second: u32, is_dated: bool, matched: &[&str]) {
    let rules = Arc::new(RuleSet::compile(&build_sources()).unwrap());
    let mut parser = Parser::new(ParserOptions::default());
    if is_dated {
        parser.set_pack_parsers(rules.pack().get_parsers());
    }
    let line = format!("Jan  8 10:00:50 crane-7 app[1]: 2027-01-08T10:00:{second:02}Z bad");
    let (event, mut observations) = (parser.parse_line(line.as_bytes(), START_MS), Vec::new());
    Extractor::new(rules).extract_observations(&event.unwrap().unwrap(), &mut observations);
    (observations[0].detections).retain(|id| matched.iter().any(|name| hash_name(name) == *id));
    fleet.submit_observations(host, &observations);
}

/// Returns the rounded score of each alert at the console, and whether it is verified.
fn list_scores(fleet: &Fleet) -> Vec<(f64, bool)> {
    let outcomes = fleet.hosts[fleet.console].outcomes.values();
    Vec::from_iter(outcomes.filter_map(|outcome| match outcome {
        VerdictOutcome::Accepted { alert, .. } => Some((alert.score.round(), alert.verified)),
        _ => None,
    }))
}

#[test]
fn the_rules_of_both_copies_count_once_and_are_one_source() {
    // The second copy is in the same site, or in another.
    for second_host in [1, 3] {
        let mut fleet = Fleet::start(&[("port", 3), ("harbour", 1)]);
        let command = ControlCommand::PublishRules(build_sources());
        fleet.submit_command(fleet.console, command).unwrap();
        fleet.run_for(TIMELY_MS);
        submit_line(&mut fleet, 0, 0, false, &["one", "three"]);
        submit_line(&mut fleet, second_host, 0, true, &["two", "three"]);
        fleet.run_for(REPAIR_MS);
        assert_eq!(list_scores(&fleet), [], "second_host={second_host}");
        submit_line(&mut fleet, 2, 1, false, &["four"]);
        fleet.run_for(2 * TIMELY_MS);
        assert_eq!(
            list_scores(&fleet),
            [(71.0, true)],
            "second_host={second_host}"
        );
    }
}
