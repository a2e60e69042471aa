//! Selectors in a correlation's `rules`, and `level-weights`.

use hmesh_rules::{RuleError, RulePack, RuleSource, continue_pack};

use crate::build_source;

fn build_sources(settings: &str) -> Vec<RuleSource> {
    let format_rule = |name, metadata| {
        format!("name: {name}\n{metadata}\ndetection: {{s: {{user.name: {name}x}}, condition: s}}")
    };
    vec![
        build_source(
            "sigma/a.yml",
            &format_rule("a", "level: low\ntags: [attack.execution]"),
        ),
        build_source(
            "sigma/x/b.yml",
            &format_rule("b", "level: High\nstatus: test\ntags: [attack.t1003.001]"),
        ),
        build_source(
            "c.yml",
            &format_rule("c", "tags: [attack.credential_access]"),
        ),
        build_source(
            "z.yml",
            &format!(
                "name: z\ncorrelation:\n  group-by: [host.name]\n  timespan: 1h\n  {settings}"
            ),
        ),
    ]
}

fn compile_score(rules: &str, weights: &str) -> Result<RulePack, RuleError> {
    RulePack::compile(&build_sources(&format!(
        "type: risk_score\n  half-life: 1h\n  condition: {{gte: 1}}\n  rules: [{rules}]\n  {weights}"
    )))
}

#[test]
fn a_selector_lists_the_detection_rules_that_meet_all_its_keys() {
    for (rules, expected) in [
        ("{path: '**'}", "a=1 b=7 c=2"),
        ("{path: 'sigma/*'}, b", "a=1 b=7"),
        ("b, {path: 'sigma/**'}, {level: low}", "b=7 a=1"),
        ("{path: 'sigma/**', level: [high, medium]}", "b=7"),
        (
            "{tags: ['attack.t1003*', attack.credential-access]}",
            "b=7 c=2",
        ),
        ("{status: [test, stable]}", "b=7"),
    ] {
        let pack = compile_score(
            rules,
            "level-weights: {low: 1, medium: 2, high: 3}\n  weights: {b: 7}",
        )
        .unwrap();
        let listed = pack.correlations()[0].rules.iter();
        let listed = Vec::from_iter(listed.map(|rule| format!("{}={}", rule.name, rule.weight)));
        assert_eq!(listed.join(" "), expected, "{rules}");
        assert_eq!(pack.find_recent_feature().unwrap().line, Some(8));
    }
}

#[test]
fn mistakes_in_selectors_and_level_weights_are_refused_with_their_line() {
    for (rules, weights, line, reason) in [
        ("{}", "", 8, "needs at least one of"),
        ("{tag: a}", "", 8, "unknown key `tag` in a selector"),
        ("{level: hihg}", "", 8, "unknown level `hihg`"),
        ("{path: 'a**'}", "", 8, "invalid pattern"),
        ("{path: 'other/**'}", "", 8, "matches no detection rule"),
        (
            "a, b",
            "level-weights: {low: 1}",
            9,
            "lacks `high`, the level of `b`",
        ),
        ("a", "level-weights: {lo: 1}", 9, "unknown level `lo`"),
        ("a", "level-weights: {low: 0}", 9, "must be positive"),
    ] {
        let error = compile_score(rules, weights).unwrap_err();
        assert!(
            error.reason.contains(reason) && error.line == Some(line),
            "{error}"
        );
    }
    let pack = compile_score("a, {level: critical}", "weights: {a: 1}").unwrap();
    assert!((pack.warnings().iter()).any(|warning| warning.reason.contains("line 8 matches no")));
}

#[test]
fn renaming_a_selected_rule_changes_no_count_of_rules() {
    let old = build_sources(
        "type: value_count\n  rules: [{path: '**'}]\n  condition: {field: hmesh.rule, gte: 2}",
    );
    let mut new = old.clone();
    new[0].text = new[0].text.replace("name: a\n", "name: renamed\n");
    let continuation = continue_pack(&old, &new, 1).unwrap();
    assert!(
        !continuation
            .report
            .to_string()
            .contains("changed correlation"),
        "{}",
        continuation.report
    );
    let pack = RulePack::compile(&continuation.sources).unwrap();
    assert_eq!(
        pack.correlations()[0].rules[0].counted_fields[0].constants,
        ["a"]
    );
}
