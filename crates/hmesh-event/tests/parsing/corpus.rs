//! Compares the parser with the values that other projects assert for their own sample logs.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use hmesh_event::{Parser, canonicalize_value};
use serde_json::{Map, Value};

const MIN_AGREEMENT: f64 = 0.95;
/// Rows of log file, fields, line numbers and reason.
const EXPLANATIONS: &str = include_str!("corpus-disagreements.tsv");

fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

fn is_explained(log_name: &str, field: &str, line_number: u64) -> bool {
    EXPLANATIONS.lines().any(|row| {
        let columns: Vec<_> = row.split('\t').collect();
        columns[0] == log_name
            && columns[1].split(',').any(|name| name == field)
            && columns[2]
                .split(',')
                .any(|number| number.parse() == Ok(line_number))
    })
}

fn canonicalize_json(field: &str, value: &Value) -> String {
    let text = value
        .as_str()
        .map_or_else(|| value.to_string(), str::to_owned);
    canonicalize_value(field, &text).to_string()
}

fn parse_log(path: &Path) -> BTreeMap<u64, Map<String, Value>> {
    let mut parser = Parser::default();
    let bytes = fs::read(path.with_extension("log"))
        .or_else(|_| fs::read(path.with_extension("json")))
        .unwrap();
    (1..)
        .zip(bytes.split(|byte| *byte == b'\n'))
        .filter_map(|(line_number, line)| {
            Some((line_number, parser.parse_line(line, 0).unwrap()?.to_json()))
        })
        .collect()
}

#[test]
#[ignore = "needs HMESH_CORPUS"]
fn entity_values_agree_with_upstream_and_each_disagreement_is_explained() {
    let corpus = PathBuf::from(std::env::var_os("HMESH_CORPUS").expect("HMESH_CORPUS is not set"));
    let (mut failures, mut format_count) = (Vec::new(), 0);
    for format_directory in list_directory(&corpus.join("logs")) {
        let (mut value_count, mut agreement_count) = (0, 0);
        for path in list_directory(&format_directory) {
            let Some(log_name) = path
                .file_name()
                .unwrap()
                .to_str()
                .unwrap()
                .strip_suffix(".expected.ndjson")
            else {
                continue;
            };
            let events = parse_log(&format_directory.join(log_name));
            for row in fs::read_to_string(&path).unwrap().lines() {
                let mut row: Map<String, Value> = serde_json::from_str(row).unwrap();
                let line_number = row.remove("line").unwrap().as_u64().unwrap();
                for (field, expected) in &row {
                    let actual = events.get(&line_number).and_then(|event| event.get(field));
                    let is_equal = actual.is_some_and(|actual| {
                        canonicalize_json(field, actual) == canonicalize_json(field, expected)
                    });
                    if is_equal == is_explained(log_name, field, line_number) {
                        let problem = if is_equal {
                            "stale explanation"
                        } else {
                            "unexplained"
                        };
                        failures.push(format!("{problem}: {log_name}:{line_number} {field}: expected {expected}, got {actual:?}"));
                    }
                    // An outcome is no entity, and upstreams label every line of one attempt.
                    if field != "event.outcome" {
                        value_count += 1;
                        agreement_count += u32::from(is_equal);
                    }
                }
            }
        }
        if value_count > 0 {
            let summary = format!(
                "{}: {agreement_count} of {value_count}",
                format_directory.file_name().unwrap().display()
            );
            println!("{summary}");
            format_count += 1;
            if f64::from(agreement_count) < MIN_AGREEMENT * f64::from(value_count) {
                failures.push(summary);
            }
        }
    }
    assert!(
        format_count > 0,
        "no expected values under {}",
        corpus.display()
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
