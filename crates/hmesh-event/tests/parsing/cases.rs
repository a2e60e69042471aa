//! Sample lines of each kind, with model-labelled values, and seeded mutations of them.

use std::sync::Arc;

use hmesh_event::{Parser, ParserOptions};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::{NOW_MS, parse_last_line};

fn load_cases() -> impl Iterator<Item = Value> {
    include_str!("parsing.ndjson")
        .lines()
        .map(|case| serde_json::from_str(case).unwrap())
}

#[test]
fn each_sample_has_its_expected_fields() {
    let mut failures = Vec::new();
    for case in load_cases() {
        let fields = parse_last_line(case["line"].as_str().unwrap());
        for (name, expected) in case["expected"].as_object().unwrap() {
            let actual = fields.get(name).unwrap_or(&Value::Null);
            let is_listed = name == "event.type"
                && actual
                    .as_array()
                    .is_some_and(|values| values.contains(expected));
            if actual != expected && !is_listed {
                failures.push(format!(
                    "{name}: expected {expected}, got {actual}: {}",
                    case["line"]
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// `HMESH_FUZZ_LINES` sets the number of lines.
#[test]
fn spliced_and_mutated_samples_never_panic() {
    let line_count =
        std::env::var("HMESH_FUZZ_LINES").map_or(50_000, |count| count.parse().unwrap());
    let samples =
        Vec::from_iter(load_cases().map(|case| case["line"].as_str().unwrap().to_owned()));
    let tokens = [
        "é",
        "\u{feff}",
        "\"",
        " ",
        ":",
        "[",
        "]",
        "(",
        ")",
        "%",
        "=",
        ",",
        "\t",
        "#011",
        "-",
        "\\",
        "9999999999",
        "last message repeated 9 times",
    ];
    let mut random = ChaCha8Rng::seed_from_u64(line_count);
    let mut parser = Parser::default();
    for _ in 0..line_count {
        let mut text = samples.choose(&mut random).unwrap().clone().into_bytes();
        for _ in 0..random.random_range(1..4) {
            let other = samples.choose(&mut random).unwrap().as_bytes();
            let (head, tail) = other.split_at(random.random_range(0..other.len()));
            let token = tokens.choose(&mut random).unwrap().as_bytes();
            let start = random.random_range(0..=text.len());
            let end = text
                .len()
                .min(start + [0, 1, 4, 1000].choose(&mut random).unwrap());
            text.splice(
                start..end,
                [head, tail, token, token, b""]
                    .choose(&mut random)
                    .unwrap()
                    .iter()
                    .copied(),
            );
        }
        // An nginx entry would block all later lines.
        if random.random_bool(0.05) {
            let format = [
                "auto",
                "auto",
                "auto",
                "sshd",
                "cef",
                "json",
                "web",
                "web_access_vhost",
                "zeek",
                "text",
            ];
            let settings = json!({"host": "web-1", "format": format.choose(&mut random), "formats": {"sshd": "auto"}});
            parser = Parser::new(ParserOptions {
                count_equal_lines: true,
                ..ParserOptions::default()
            });
            parser.set_settings(Arc::new(serde_json::from_value(settings).unwrap()));
        }
        parser.preview_lines(&text);
        for line in text.split(|byte| *byte == b'\n') {
            if let Ok(Some(event)) = parser.parse_line(line, NOW_MS) {
                assert!(
                    (1..=1000).contains(&event.with_derived_fields().get_fingerprints().count())
                );
            }
        }
    }
}

#[test]
fn wrappers_beyond_the_limit_stay_in_the_message() {
    let line = "Jan  8 10:00:00 relay ".repeat(40_000) + crate::FAILED_LOGIN;
    assert!(!parse_last_line(&line).contains_key("source.ip"));
}
