//! Tests of rule loading and matching through the public API.

mod continuation;
mod corpus;
mod correlations;
mod detections;
mod differential;
mod evidence_of;
mod lists;
mod loading;
mod parsers;
mod rollback;
mod routing;
mod selectors;
mod service_logins;
mod stamps;

use hmesh_event::Parser;
use hmesh_rules::{MatchState, RuleError, RulePack, RuleSource};

fn compile_text(text: &str) -> Result<RulePack, RuleError> {
    RulePack::compile(&[build_source("test.yml", text)])
}

fn build_source(path: &str, text: &str) -> RuleSource {
    RuleSource {
        path: path.into(),
        text: text.into(),
    }
}

/// Returns a detection rule of three lines, including the document separator.
fn format_rule(name: &str, selection: &str) -> String {
    format!("name: {name}\ndetection: {{selection: {selection}, condition: selection}}\n---\n")
}

fn match_line<'a>(pack: &'a RulePack, line: &str) -> Vec<&'a str> {
    let mut parser = Parser::default();
    let event = parser
        .parse_line(line.as_bytes(), 1_800_000_000_000)
        .unwrap()
        .unwrap();
    let mut state = MatchState::default();
    let indexes = pack.match_event(&event, &mut state);
    indexes
        .iter()
        .map(|&index| pack.detection_names()[index].as_str())
        .collect()
}

/// Returns the indexes of the rules that each of `lines` matches under one state, which compiles a program
/// for each shape. Asserts that a new state, which runs the general program, agrees.
fn match_lines(pack: &RulePack, lines: &[String]) -> Vec<Vec<usize>> {
    let (mut parser, mut state) = (Parser::default(), MatchState::default());
    Vec::from_iter(lines.iter().map(|line| {
        let Ok(Some(event)) = parser.parse_line(line.as_bytes(), 1_800_000_000_000) else {
            return Vec::new();
        };
        let indexes = pack.match_event(&event, &mut state).to_vec();
        assert_eq!(
            indexes,
            pack.match_event(&event, &mut MatchState::default()),
            "{line}"
        );
        indexes
    }))
}

#[track_caller]
fn assert_matches(rules: &str, matching_lines: &[&str], other_lines: &[&str]) {
    let pack = compile_text(rules).unwrap();
    for (lines, expected_count) in [(matching_lines, 1), (other_lines, 0)] {
        for line in lines {
            assert_eq!(
                match_line(&pack, line).len(),
                expected_count,
                "{line} against {rules}"
            );
        }
    }
}

#[track_caller]
fn assert_refused(text: &str, expected_line: usize, expected_reason: &str) {
    let error = compile_text(text).map(drop).expect_err(expected_reason);
    assert!(
        error.reason.contains(expected_reason),
        "expected `{expected_reason}` in {error}"
    );
    assert_eq!(error.line, Some(expected_line), "{error}");
}
