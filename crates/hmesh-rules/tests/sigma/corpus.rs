//! Third-party Sigma files.

use std::path::Path;

use hmesh_rules::{RuleError, RulePack, read_rule_directory};

use crate::{match_line, match_lines};

fn compile_corpus(relative_path: &str) -> Result<RulePack, Vec<RuleError>> {
    let corpus = std::env::var("HMESH_CORPUS").unwrap();
    RulePack::compile_with_all_errors(
        &read_rule_directory(&Path::new(&corpus).join("sigma").join(relative_path)).unwrap(),
    )
}

#[test]
#[ignore = "needs the corpus in HMESH_CORPUS"]
fn every_file_loads_or_is_refused_for_the_correct_reason() {
    for (path, expected_counts) in [
        ("sigmahq", (15, 0, 0)),
        ("wrg", (12, 0, 10)),
        ("rsigma", (15, 2, 10)),
        ("specification/rules/rule_1.yml", (1, 0, 0)),
        ("specification/rules/rule_ecs.yml", (1, 0, 0)),
    ] {
        let pack = compile_corpus(path).unwrap();
        assert_eq!(
            (
                pack.detection_names().len(),
                pack.filter_count(),
                pack.correlations().len()
            ),
            expected_counts,
            "{path}"
        );
    }
    // The specification's examples list rules that it does not supply.
    for (names, expected_reason) in [
        (
            "correlation/value_avg correlation/value_percentile",
            "not monotone",
        ),
        (
            "correlation/event_count correlation/event_count_ecs correlation/value_count correlation/value_sum",
            "unknown rule",
        ),
        (
            "correlation/temporal correlation/temporal_ordered filter/filter_1 filter/filter_ecs",
            "unknown rule",
        ),
    ] {
        for name in names.split(' ') {
            let errors = compile_corpus(&format!("specification/{name}.yml")).unwrap_err();
            assert!(errors[0].reason.contains(expected_reason), "{errors:?}");
        }
    }
}

#[test]
#[ignore = "needs the corpus in HMESH_CORPUS"]
fn sigmahq_rules_match_raw_logs_of_their_own_source_only() {
    let pack = compile_corpus("sigmahq").unwrap();
    for (line, expected_ids) in [
        (
            "Jan  8 10:00:00 a sshd[1]: fatal: unexpected internal error",
            &["e76b413a"][..],
        ),
        (
            "Jan  8 10:00:00 a cron[1]: fatal: unexpected internal error",
            &[],
        ),
        (
            "Jan  8 10:00:00 a dnsmasq[1]: query[A] api.telegram.org from 10.0.0.2",
            &["c64c5175"],
        ),
        (
            "Jan  8 10:00:00 a dnsmasq[1]: query[A] example.org from 203.0.113.9",
            &[],
        ),
        (
            r#"{"_path":"rdp","ts":1.5,"uid":"C1","id.orig_h":"203.0.113.9"}"#,
            &["1fc0809e"],
        ),
        (
            r#"{"winlog":{"channel":"Security","event_id":"4625","event_data":{"IpAddress":"203.0.113.9"}}}"#,
            &["f88e112a"],
        ),
        (
            r#"{"winlog":{"channel":"Security","event_id":"4625","event_data":{"IpAddress":"-"}}}"#,
            &[],
        ),
    ] {
        let ids: Vec<_> = match_line(&pack, line)
            .into_iter()
            .map(|id| &id[..8])
            .collect();
        assert_eq!(ids, expected_ids, "{line}");
    }
}

#[test]
#[ignore = "needs the corpus in HMESH_CORPUS"]
fn the_programs_of_shapes_agree_with_the_general_one_on_real_logs() {
    let directory = Path::new(&std::env::var("HMESH_CORPUS").unwrap()).join("logs");
    let mut lines = Vec::new();
    for entry in walkdir::WalkDir::new(directory).sort_by_file_name() {
        let bytes = std::fs::read(entry.unwrap().path()).unwrap_or_default();
        lines.extend(String::from_utf8_lossy(&bytes).lines().map(str::to_owned));
    }
    let builtin = RulePack::compile(&hmesh_rules::get_default_sources()).unwrap();
    assert!(match_lines(&builtin, &lines).concat().len() > 1000);
    for path in ["sigmahq", "wrg", "rsigma"] {
        match_lines(&compile_corpus(path).unwrap(), &lines);
    }
}
