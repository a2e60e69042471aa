//! Rules that return after a removal, and packs from a server that missed publications.

use hmesh_rules::{PackHeader, RulePack, RuleSource, continue_pack, inherit_renames};

use crate::{build_source, format_rule};

/// Returns a detection rule `name` for `action`, and a correlation `{name}_count` over it.
fn format_pair(name: &str, action: &str, threshold: u32) -> String {
    format_rule(name, &format!("{{event.action: {action}}}"))
        + &format!(
            "name: {name}_count\ncorrelation: {{type: event_count, rules: {name}, group-by: user.name, timespan: 1m, condition: {{gte: {threshold}}}}}\n---\n"
        )
}

/// Publishes each of `texts` after the first, at the times from `first_ms` on.
fn publish_packs(first_ms: i64, texts: &[&str]) -> Vec<RuleSource> {
    let initial = vec![build_source("test.yml", texts[0])];
    (texts[1..].iter().zip(first_ms..)).fold(initial, |previous, (text, time_ms)| {
        let sources = [build_source("test.yml", text)];
        continue_pack(&previous, &sources, time_ms).unwrap().sources
    })
}

fn list_original_names(sources: &[RuleSource]) -> String {
    let pack = RulePack::compile(sources).unwrap();
    let correlations = pack.correlations().iter().map(|rule| &rule.original_name);
    let names = pack.detection_original_names().iter().chain(correlations);
    Vec::from_iter(names.map(String::as_str)).join(" ")
}

#[test]
fn a_rule_keeps_its_original_name_through_a_removal_or_a_rollback() {
    let [first, renamed] = ["a", "b"].map(|name| format_pair(name, "login", 3));
    let (edited, other) = (format_pair("b", "logon", 4), format_pair("c", "probe", 3));
    for texts in [
        &[&*first, &renamed, &other, &renamed][..],
        &[&first, &renamed, &other, &other, &edited],
        &[&first, &other, &renamed],
        &[&first, &renamed, &edited, &first],
        &[&first, &renamed, &edited, &first, &edited],
    ] {
        assert_eq!(list_original_names(&publish_packs(1, texts)), "a a_count");
    }
    let reused = renamed.clone() + &format_pair("a", "query", 2);
    let sources = publish_packs(1, &[&first, &renamed, &reused, &other, &reused]);
    assert_eq!(list_original_names(&sources), "a a@1 a_count a_count@1");
}

#[test]
fn the_report_names_a_restored_rule() {
    let (first, other) = (format_pair("a", "login", 3), format_pair("c", "probe", 3));
    let sources = [build_source("test.yml", &(first.clone() + &other))];
    let continuation = continue_pack(&publish_packs(1, &[&first, &other]), &sources, 2);
    assert_eq!(
        continuation.unwrap().report.to_string(),
        "restored correlation `a_count`: it continues `a_count`\n\
         restored detection rule `a`: it continues `a`\n\
         changed file test.yml\n\
         warning: `a_count` cannot count earlier events of `a` from after that rule's removal\n"
    );
}

#[test]
fn a_pack_knows_the_first_change_that_an_earlier_one_lacks() {
    let [first, second, third] = [5, 4, 3].map(|threshold| format_pair("a", "login", threshold));
    let other = format_pair("c", "probe", 3);
    let sources = publish_packs(1, &[&first, &second, &third, &other, &third, &third]);
    let pack = RulePack::compile(&sources).unwrap();
    assert_eq!(pack.get_published_ms(), Some(4));
    let first_changes_ms = [None, Some(1), Some(3), Some(4)]
        .map(|applied_ms| pack.find_unapplied_change_ms("a_count", applied_ms));
    assert_eq!(first_changes_ms, [Some(1), Some(2), Some(4), None]);
}

/// Returns `sources` with the lineage that release 0.2 would have written.
fn convert_to_release_0_2(mut sources: Vec<RuleSource>) -> Vec<RuleSource> {
    let text = &mut sources.last_mut().unwrap().text;
    let mut lineage: serde_json::Map<_, _> = serde_json::from_str(text).unwrap();
    lineage.retain(|key, _| !["earlier_packs", "histories", "initial_digests"].contains(&&**key));
    let names = lineage["original_names"].as_object_mut().unwrap();
    names.retain(|name, original_name| name != original_name);
    *text = serde_json::to_string(&lineage).unwrap();
    sources
}

#[test]
fn only_a_pack_of_release_0_2_inherits_missed_renames() {
    let [first, renamed] = ["a", "b"].map(|name| format_pair(name, "login", 3));
    let edited = format_pair("b", "logon", 4);
    let missed = PackHeader::read(&publish_packs(1, &[&first, &renamed, &edited]));
    let inherit_missed = |text: &str| {
        let sources = publish_packs(5, &[&first, text]);
        assert!(!PackHeader::read(&sources).lacks_renames_of(&missed));
        // Release 0.2 tries to, and finds an entry for every rule.
        let pack = RulePack::compile(&sources).unwrap();
        assert_eq!(inherit_renames(&pack, &sources, &[&missed]), None);
        let sources = convert_to_release_0_2(sources);
        assert!(PackHeader::read(&sources).lacks_renames_of(&missed));
        inherit_renames(&RulePack::compile(&sources).unwrap(), &sources, &[&missed])
    };
    let sources = inherit_missed(&edited).unwrap();
    assert_eq!(list_original_names(&sources), "a a_count");
    assert!(!PackHeader::read(&sources).lacks_renames_of(&missed));
    assert_eq!(inherit_missed(&(first.clone() + &edited)), None);
}

#[test]
fn a_change_with_an_earlier_time_than_the_previous_publication_is_unapplied() {
    let [first, second, third] = [5, 4, 3].map(|threshold| format_pair("a", "login", threshold));
    let sources = [build_source("test.yml", &third)];
    let next = continue_pack(&publish_packs(1_000_000, &[&first, &second]), &sources, 5).unwrap();
    let pack = RulePack::compile(&next.sources).unwrap();
    let changes_ms =
        [1_000_000, 5].map(|time_ms| pack.find_unapplied_change_ms("a_count", Some(time_ms)));
    assert_eq!(changes_ms, [Some(5), None]);
}

#[test]
fn a_publisher_whose_clock_is_slightly_behind_dates_its_pack_after_the_previous_one() {
    let [first, second, third] = [5, 4, 3].map(|threshold| format_pair("a", "login", threshold));
    let sources = [build_source("test.yml", &third)];
    let next = continue_pack(&publish_packs(50_000, &[&first, &second]), &sources, 5).unwrap();
    assert_eq!(
        PackHeader::read(&next.sources).get_published_ms(),
        Some(50_001)
    );
}

#[test]
fn a_history_keeps_its_versions_for_90_days() {
    const DAY_MS: i64 = 86_400_000;
    let mut previous = vec![build_source("test.yml", &format_pair("a", "login", 1))];
    for day in [10, 20, 105] {
        let sources = [build_source("test.yml", &format_pair("a", "login", day))];
        previous = (continue_pack(&previous, &sources, i64::from(day) * DAY_MS).unwrap()).sources;
    }
    let pack = RulePack::compile(&previous).unwrap();
    let history = pack.get_history("a_count").unwrap();
    let versions = Vec::from_iter(history.former_versions.iter().map(|version| {
        let threshold = version.decode_definition().unwrap().condition.threshold;
        (threshold, version.until_ms / DAY_MS)
    }));
    assert_eq!(versions, [(10.0, 20), (20.0, 105)]);
    assert_eq!(history.scope.unwrap().since_ms, 105 * DAY_MS - 60_000);
}
