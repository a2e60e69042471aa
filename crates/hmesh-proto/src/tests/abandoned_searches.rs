//! A search that exhausts its budget is reported.

use hmesh_correlate::{Extractor, RuleSource};
use hmesh_event::{Parser, ParserOptions};

use super::*;

/// Even amounts cannot give two odd sums without a remainder, and only a long search shows that.
const RULES: &str = "
{title: transfer, name: transfer, detection: {selection: {event.action: transfer}, condition: selection}}
---
{title: first, name: first, correlation: {type: value_sum, rules: [transfer], group-by: [user.name], timespan: 1h,
  condition: {field: amount, gte: 20821}}}
---
{title: second, name: second, correlation: {type: value_sum, rules: [transfer], group-by: [user.name], timespan: 1h,
  condition: {field: amount, gte: 20819}}}
---
{title: both, name: both, correlation: {type: temporal_ordered, rules: [first, second], group-by: [user.name], timespan: 1h}}
";

#[test]
fn the_console_lists_a_rule_whose_search_was_abandoned() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (path, text) = ("rules.yml".to_owned(), RULES.to_owned());
    let command = ControlCommand::PublishRules(vec![RuleSource { path, text }]);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    let (time_ms, mut parser) = (fleet.now.unix_ms, Parser::new(ParserOptions::default()));
    for index in 1..=40 {
        let (time, amount) = (crate::Timestamp(time_ms), 1000 + 2 * index);
        let line = format!(
            r#"{{"@timestamp":"{time}","event.action":"transfer","user.name":"anna","amount":{amount}}}"#
        );
        let event = parser
            .parse_line(line.as_bytes(), time_ms)
            .unwrap()
            .unwrap();
        let mut observations = Vec::new();
        Extractor::new(fleet.get_mesh(0).get_rules())
            .extract_observations(&event, &mut observations);
        fleet.submit_observations(index % 2, &observations);
    }
    fleet.run_until(REPAIR_MS, |fleet| {
        let reports = fleet.get_mesh(fleet.console).get_fleet();
        (reports
            .into_iter()
            .flat_map(|report| report.health.problems))
        .any(|problem| problem.kind == "search_abandoned" && problem.subject == "both")
    });
}
