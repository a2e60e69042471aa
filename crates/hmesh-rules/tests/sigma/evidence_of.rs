//! The items `{evidence-of: NAME}`.

use hmesh_rules::{RuleError, RulePack, RuleSource};

/// Compiles the detection rule `event`, and a correlation for each name and list of rules.
fn compile_correlations(correlations: &[(&str, &str)]) -> Result<RulePack, RuleError> {
    let mut text =
        "{title: event, detection: {selection: {event.action: a}, condition: selection}}"
            .to_owned();
    for (name, rules) in correlations {
        text += &format!(
            "\n---\n{{title: {name}, correlation: {{type: temporal, rules: {rules}, group-by: [user.name], timespan: 1h}}}}"
        );
    }
    let path = "rules.yml".to_owned();
    RulePack::compile(&[RuleSource { path, text }])
}

#[test]
fn a_followed_correlation_keeps_its_alerts_and_needs_release_0_3() {
    let pack = compile_correlations(&[
        ("first", "[event]"),
        ("second", "[{evidence-of: first}, event]"),
    ])
    .unwrap();
    assert!(pack.correlations().iter().all(|rule| rule.is_alerting));
    assert_eq!(pack.correlations()[1].list_followed_rules(), ["first"]);
    assert_eq!(pack.find_recent_feature().unwrap().reason, "`evidence-of`");
    assert_eq!(pack.warnings(), []);
}

#[test]
fn invalid_items_are_refused() {
    let follow_first = "[{evidence-of: first}]";
    for (correlations, expected) in [
        (&[("first", follow_first)][..], "cycle"),
        (
            &[
                ("first", "[{evidence-of: second}]"),
                ("second", follow_first),
            ],
            "cycle",
        ),
        (&[("first", "[second]"), ("second", follow_first)], "cycle"),
        (
            &[("first", "[{evidence-of: event}]")],
            "is a detection rule",
        ),
        (
            &[("first", "[{evidence-of: absent}]")],
            "unknown rule `absent`",
        ),
        (
            &[
                ("first", "[event]"),
                ("second", "[{evidence-of: first, level: high}]"),
            ],
            "no other key",
        ),
        (
            &[
                ("first", "[event]"),
                ("second", "[{evidence-of: first}, first]"),
            ],
            "both",
        ),
        (
            &[
                ("first", "[event]"),
                ("second", "[first]"),
                ("third", follow_first),
            ],
            "generate: true",
        ),
    ] {
        let error = compile_correlations(correlations).unwrap_err();
        assert!(
            error.reason.contains(expected) && error.line.is_some(),
            "{correlations:?}: {error}"
        );
    }
}
