//! `hmesh-id`: writing it into rule files, and the identity that it gives.

use hmesh_rules::{RulePack, continue_pack, get_builtin_sources, stamp_sources};

use crate::{build_source, format_rule};

const DETECTION: &str = "detection: {selection: {a: b}, condition: selection}";

fn stamp_text(text: &str) -> String {
    let sources = [build_source("test.yml", text)];
    stamp_sources(&sources).unwrap().remove(0).text
}

fn format_stamped(name: &str, stamp: &str) -> String {
    format!("hmesh-id: {stamp}\n{}", format_rule(name, "[x]"))
}

#[test]
fn a_stamp_is_inserted_in_every_layout_and_nothing_else_changes() {
    for (text, expected) in [
        ("# é\nname: a\n$", "# é\nhmesh-id: a\nname: a\n$"),
        (
            "\u{feff}name: a\r\n$",
            "\u{feff}hmesh-id: a\r\nname: a\r\n$",
        ),
        ("---\n  name: a\n  $", "---\n  hmesh-id: a\n  name: a\n  $"),
        ("--- { name: a, $}", "--- { hmesh-id: a, name: a, $}"),
        (
            "title: 'é: \"x\"'\n$",
            "hmesh-id: \"é: \\\"x\\\"\"\ntitle: 'é: \"x\"'\n$",
        ),
        ("name: 'null'\n$", "hmesh-id: \"null\"\nname: 'null'\n$"),
        (
            "---\n---\nname: a\nhmesh-id: old\n$\n---\n\n...\n---\nname: b\n$\n",
            "---\n---\nname: a\nhmesh-id: old\n$\n---\n\n...\n---\nhmesh-id: b\nname: b\n$\n",
        ),
        // The key would become part of another one.
        ("? name\n: a\n$", "? name\n: a\n$"),
    ] {
        let [text, expected] = [text, expected].map(|text| text.replace('$', DETECTION));
        assert_eq!(stamp_text(&text), expected);
        assert_eq!(stamp_text(&expected), expected);
    }
}

#[test]
fn stamps_change_no_rule_of_the_built_in_packs() {
    for sources in ["builtin", "builtin-0.1"].map(|name| get_builtin_sources(name).unwrap()) {
        let stamped = stamp_sources(&sources).unwrap();
        let continuation = continue_pack(&sources, &stamped, 1).unwrap();
        assert_eq!(continuation.unstamped_names, [""; 0]);
        assert_eq!(continuation.report.to_string(), "no changes\n");
        let [pack, stamped] = [sources, stamped].map(|files| RulePack::compile(&files).unwrap());
        assert_eq!(pack.correlations(), stamped.correlations());
    }
}

#[test]
fn a_stamp_decides_whatever_the_previous_pack() {
    let text = format_stamped("b", "a") + &format_stamped("a", "a@1") + &format_rule("c", "[z]");
    let sources = [build_source("test.yml", &text)];
    for previous in [
        String::new(),
        format_rule("a", "[x]"),
        format_rule("b", "[x]") + &format_rule("a", "[y]"),
    ] {
        let continuation = continue_pack(&[build_source("test.yml", &previous)], &sources, 1);
        let continuation = continuation.unwrap();
        assert_eq!(continuation.unstamped_names, ["c"]);
        for sources in [continuation.sources, continuation.stamped_sources] {
            let pack = RulePack::compile(&sources).unwrap();
            assert_eq!(pack.detection_original_names(), ["a", "a@1", "c"]);
        }
    }
}

#[test]
fn a_rule_without_a_stamp_never_takes_that_of_another() {
    let previous = [build_source("test.yml", &format_rule("a", "[x]"))];
    let text = format_rule("a", "[x]") + &format_stamped("b", "a");
    let sources = vec![build_source("test.yml", &text)];
    let published = continue_pack(&previous, &sources, 1).unwrap().sources;
    for sources in [sources, published] {
        let pack = RulePack::compile(&sources).unwrap();
        assert_eq!(pack.detection_original_names(), ["a@1", "a"]);
    }
}

#[test]
fn a_copied_or_empty_stamp_is_refused() {
    for (text, expected) in [
        (
            format_stamped("a", "a") + &format_stamped("copy", "a"),
            "`a` at test.yml:1 also has `hmesh-id: a`; remove the line from the rule that is a copy",
        ),
        (
            format_stamped("a", ""),
            "`hmesh-id` must be a string of 1 to 272 bytes",
        ),
        (
            format_stamped("a", "[a]"),
            "`hmesh-id` must be a string of 1 to 272 bytes",
        ),
    ] {
        let sources = [build_source("test.yml", &text)];
        assert_eq!(RulePack::compile(&sources).unwrap_err().reason, expected);
        assert!(RulePack::compile_published(&sources).is_ok());
    }
}
