//! Lists and the `expand` modifier.

use std::net::Ipv4Addr;

use hmesh_rules::{RuleError, RulePack, read_rule_directory};

use crate::{build_source, format_rule, match_line};

fn compile_with_list(selection: &str, list: &str) -> Result<RulePack, RuleError> {
    RulePack::compile(&[
        build_source("rule.yml", &format_rule("rule", selection)),
        build_source("lists/items.txt", list),
    ])
}

fn matches_value(pack: &RulePack, value: &str) -> bool {
    !match_line(pack, &format!(r#"{{"f":"{value}"}}"#)).is_empty()
}

#[test]
fn expand_combines_with_other_modifiers() {
    for (selection, list, matching, other) in [
        (
            "{f|expand: '%items%'}",
            "\u{feff}Ann \r\n\r\n# Bob\r\n",
            "ann",
            "# Bob",
        ),
        (
            "{f|expand|cidr: '%items%'}",
            "10.0.0.0/8\n::1",
            "10.1.2.3",
            "11.0.0.1",
        ),
        (
            "{f|cidr|expand: ['%items%', 11.0.0.1]}",
            "",
            "11.0.0.1",
            "10.0.0.1",
        ),
        (
            "{f|endswith|expand: '.%items%'}",
            "a.org\nb.org",
            "x.b.org",
            "xb.org",
        ),
        (r"{f|expand: '%items%\%%items%!'}", "a\nb", "b%a!", "ba!"),
    ] {
        let pack = compile_with_list(selection, list).unwrap();
        assert!(
            matches_value(&pack, matching) && !matches_value(&pack, other),
            "{selection}"
        );
    }
}

#[test]
fn a_comment_after_a_domain_is_skipped_and_one_after_other_text_is_reported() {
    let list = "bad.example  # ticket 4711\r\n::1\t#lab\nOrder # 12\nInvoice #1\n";
    let pack = compile_with_list("{f|expand: '%items%'}", list).unwrap();
    for value in ["bad.example", "::1", "Order # 12", "Invoice #1"] {
        assert!(matches_value(&pack, value), "{value}");
    }
    let warnings = (pack.warnings().iter()).filter(|warning| warning.path == "lists/items.txt");
    assert_eq!(
        Vec::from_iter(warnings.map(|warning| warning.line)),
        [Some(3)]
    );
}

#[test]
fn a_filter_with_an_empty_list_of_rules_applies_to_none() {
    let filter = "{title: t, filter: {rules: [], excluded: {f: x}, condition: not excluded}}";
    let pack = RulePack::compile(&[
        build_source("rule.yml", &format_rule("rule", "{f: x}")),
        build_source("filter.yml", filter),
    ])
    .unwrap();
    assert!(matches_value(&pack, "x"));
    assert!(pack.warnings()[0].reason.contains("applies to no rule"));
}

#[test]
fn an_empty_list_matches_nothing() {
    let pack = compile_with_list("{f|expand: '%items%'}", "# none\n").unwrap();
    assert!(!matches_value(&pack, ""));
    assert!(match_line(&pack, r#"{"g":1}"#).is_empty());
}

#[test]
fn a_list_of_100_000_addresses_loads_from_a_directory() {
    let directory = tempfile::tempdir().unwrap();
    let list =
        String::from_iter((0..100_000).map(|index| format!("{}\n", Ipv4Addr::from(index * 2))));
    std::fs::create_dir(directory.path().join("lists")).unwrap();
    std::fs::write(directory.path().join("lists/items.txt"), list).unwrap();
    std::fs::write(
        directory.path().join("rule.yml"),
        format_rule("rule", "{f|cidr|expand: '%items%'}"),
    )
    .unwrap();
    let pack = RulePack::compile(&read_rule_directory(directory.path()).unwrap()).unwrap();
    assert!(matches_value(&pack, "0.3.0.2") && !matches_value(&pack, "0.3.0.3"));
}

#[test]
fn an_exponential_expansion_is_refused() {
    let list = format!("{}\n", "x".repeat(10_000)).repeat(100);
    let error = compile_with_list("{f|expand: '%items%%items%%items%%items%'}", &list).unwrap_err();
    assert!(error.reason.contains("expand to over"), "{error}");
}
