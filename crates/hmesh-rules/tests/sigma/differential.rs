//! Generated rules and events, compared with a naive evaluator and with rsigma.
//!
//! Texts come from a tiny alphabet, so that rules share literals and often match.

use std::collections::BTreeSet;
use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hmesh_rules::RulePack;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use regex::Regex;
use serde_json::{Value, json};

use crate::{compile_text, match_line, match_lines};

type Predicate<T> = Box<dyn Fn(&T) -> bool>;
/// Pairs of a rule index and an event index.
type Matches = BTreeSet<(usize, usize)>;

const TEXT_FIELDS: [&str; 3] = ["x", "y", "list"];
const EVENT_TOKENS: [&str; 16] = [
    "ab", "ab", "AB", "c", "c", "C", "é", "É", "\\", "*", "?", "\"", " -c", " /c", "\n", ".",
];
/// A Sigma token, and the regular expression with the same meaning.
const RULE_TOKENS: [(&str, &str); 12] = [
    ("ab", "ab"),
    ("AB", "AB"),
    ("c", "c"),
    ("É", "É"),
    ("*", ".*"),
    ("?", "."),
    (r"\\", r"\\"),
    (r"\*", r"\*"),
    (r"\c", r"\\c"),
    ("\"", "\""),
    (" -c", " -c"),
    (".", r"\."),
];
const REGEX_TOKENS: [&str; 11] = [
    "ab",
    "abc",
    "cAB",
    "[cC]",
    "(abc|c)",
    "(abab|Éc)",
    "(abc)?",
    "(cab)+",
    ".",
    ".*",
    "é",
];

struct Generator(ChaCha8Rng);

fn get_values(value: &Value) -> Vec<&str> {
    match value {
        Value::Array(elements) => elements.iter().flat_map(get_values).collect(),
        Value::Object(members) => members.values().flat_map(get_values).collect(),
        _ => Vec::from_iter(value.as_str()),
    }
}

impl Generator {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.0).unwrap()
    }

    fn choose_items<T: Copy>(&mut self, items: &[T], max_count: usize) -> Vec<T> {
        (0..self.0.random_range(1..=max_count))
            .map(|_| self.choose_item(items))
            .collect()
    }

    fn generate_event(&mut self, index: usize) -> Value {
        let [x, y, first, second] = [(); 4].map(|()| self.choose_items(&EVENT_TOKENS, 4).concat());
        let mut event = json!({
            "encoded": BASE64.encode(self.choose_items(&["~", "~~", "}}}}"], 3).concat()),
            "x": x, "y": y, "list": [first, second],
            "nested": {"port": self.0.random_range(0..5)},
            "address": format!("10.0.0.{}", self.0.random_range(0..8)),
        });
        let field = self.choose_item(&["x", "y", "list", "nested", "address"]);
        match self.0.random_range(0..4) {
            0 => event[field] = Value::Null,
            1 => drop(event.as_object_mut().unwrap().remove(field)),
            _ => {}
        }
        event["index"] = index.into();
        event
    }

    /// Returns a key of a selection, its value, and their meaning.
    fn generate_entry(&mut self) -> (String, Value, Predicate<Value>) {
        let field = self.choose_item(&TEXT_FIELDS);
        let number: i64 = self.0.random_range(0..4);
        let get_port = |event: &Value| event["nested"]["port"].as_i64();
        match self.0.random_range(0..24) {
            0 => (
                field.into(),
                Value::Null,
                Box::new(move |event| event[field].is_null()),
            ),
            1 => (
                format!("{field}|exists"),
                json!(number > 0),
                Box::new(move |event| event.get(field).is_some() == (number > 0)),
            ),
            2 => (
                "nested.port".into(),
                json!(number),
                Box::new(move |event| get_port(event) == Some(number)),
            ),
            3 => (
                "nested.port|gt".into(),
                json!(number),
                Box::new(move |event| get_port(event) > Some(number)),
            ),
            4 => (
                "nested.port|neq".into(),
                json!(number),
                Box::new(move |event| get_port(event) != Some(number)),
            ),
            5 => {
                let addresses = [0, 1].map(|host| json!(format!("10.0.0.{}", number * 2 + host)));
                let network = format!("10.0.0.{}/31", number * 2);
                (
                    "address|cidr".into(),
                    json!(network),
                    Box::new(move |event| addresses.contains(&event["address"])),
                )
            }
            6 => {
                let predicate = |event: &Value| {
                    BASE64
                        .decode(event["encoded"].as_str().unwrap())
                        .unwrap()
                        .contains(&b'}')
                };
                (
                    "encoded|base64offset|contains".into(),
                    json!("}}}}"),
                    Box::new(predicate),
                )
            }
            7 => self.generate_text_entry("", "", "", "|all"),
            8..=11 => {
                let flags = self.choose_item(&["", "|i", "|s"]);
                self.generate_text_entry(field, "|re", flags, "")
            }
            _ => {
                let position = self.choose_item(&["", "|contains", "|startswith", "|endswith"]);
                let option = self.choose_item(&["", "", "|cased", "|windash"]);
                let quantifier = self.choose_item(&["", "", "|all"]);
                self.generate_text_entry(field, position, option, quantifier)
            }
        }
    }

    fn generate_text_entry(
        &mut self,
        field: &'static str,
        position: &str,
        option: &str,
        quantifier: &'static str,
    ) -> (String, Value, Predicate<Value>) {
        let generate_value = |_| {
            if position == "|re" {
                let text = self.choose_items(&REGEX_TOKENS, 3).concat();
                let regex = Regex::new(&format!("(?u{}){text}", option.replace('|', "")));
                return (text, regex.unwrap());
            }
            let (text, mut source): (String, String) =
                self.choose_items(&RULE_TOKENS, 3).into_iter().unzip();
            if option == "|windash" {
                source = source.replace('-', "[-/]");
            }
            let flags = if option == "|cased" { "s" } else { "si" };
            let (start, end) = match position {
                "" if !field.is_empty() => ("^", "$"),
                "|startswith" => ("^", ""),
                "|endswith" => ("", "$"),
                _ => ("", ""),
            };
            (
                text,
                Regex::new(&format!("(?{flags}){start}{source}{end}")).unwrap(),
            )
        };
        let (texts, regexes): (Vec<_>, Vec<_>) = (0..2).map(generate_value).unzip();
        let predicate = move |event: &Value| {
            let values = get_values(if field.is_empty() {
                event
            } else {
                &event[field]
            });
            let is_match = |regex: &Regex| values.iter().any(|value| regex.is_match(value));
            if quantifier.is_empty() {
                regexes.iter().any(is_match)
            } else {
                regexes.iter().all(is_match)
            }
        };
        (
            [field, position, option, quantifier].concat(),
            json!(texts),
            Box::new(predicate),
        )
    }

    /// Returns a condition and its meaning, and adds its selections to `detection`.
    fn generate_condition(
        &mut self,
        detection: &mut Value,
        depth: usize,
    ) -> (String, Predicate<Value>) {
        let operator = self.choose_item(&["", "", "and", "or", "not"]);
        if depth == 0 || operator.is_empty() {
            let name = format!("s{}", detection.as_object().unwrap().len());
            let (key, value, predicate) = self.generate_entry();
            detection[&name] = json!({key: value});
            return (name, predicate);
        }
        let (left_text, left) = self.generate_condition(detection, depth - 1);
        if operator == "not" {
            return (
                format!("not ({left_text})"),
                Box::new(move |event| !left(event)),
            );
        }
        let (right_text, right) = self.generate_condition(detection, depth - 1);
        let predicate = move |event: &Value| match operator {
            "and" => left(event) && right(event),
            _ => left(event) || right(event),
        };
        (
            format!("({left_text} {operator} {right_text})"),
            Box::new(predicate),
        )
    }
}

struct Scenario {
    rules: Vec<String>,
    predicates: Vec<Predicate<Value>>,
    events: Vec<Value>,
}

impl Scenario {
    fn generate(seed: u64) -> Self {
        let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed));
        let events = (0..200)
            .map(|index| generator.generate_event(index))
            .collect();
        let generate_rule = |index: usize| {
            let mut detection = json!({});
            let (condition, predicate) = generator.generate_condition(&mut detection, 3);
            detection["condition"] = condition.into();
            let rule = json!({"title": index.to_string(), "logsource": {"product": "test"}, "detection": detection});
            (rule.to_string(), predicate)
        };
        let (rules, predicates) = (0..250).map(generate_rule).unzip();
        Self {
            rules,
            predicates,
            events,
        }
    }

    fn evaluate_naively(&self) -> Matches {
        let pairs = (0..self.rules.len())
            .flat_map(|rule| (0..self.events.len()).map(move |event| (rule, event)));
        (pairs.filter(|&(rule, event)| self.predicates[rule](&self.events[event]))).collect()
    }

    fn assert_matches_equal(&self, expected: &Matches) {
        let pack = compile_text(&self.rules.join("\n---\n")).unwrap();
        let mut actual = Matches::new();
        for (index, event) in self.events.iter().enumerate() {
            let line = event
                .to_string()
                .replace('B', r"\u0042")
                .replace('/', r"\/");
            actual.extend(
                match_line(&pack, &line)
                    .iter()
                    .map(|name| (name.parse().unwrap(), index)),
            );
        }
        assert!(actual.len() > 5000, "the generator gives too few matches");
        let mut differences: Vec<_> = actual
            .symmetric_difference(expected)
            .map(|pair| {
                format!(
                    "ours: {}, {} on {}",
                    actual.contains(pair),
                    self.rules[pair.0],
                    self.events[pair.1]
                )
            })
            .collect();
        differences.sort_by_key(String::len);
        assert!(
            differences.is_empty(),
            "{} differences, such as\n{}",
            differences.len(),
            differences[..differences.len().min(5)].join("\n")
        );
    }
}

#[test]
fn matcher_agrees_with_naive_evaluation() {
    for scenario in (0..4).map(Scenario::generate) {
        scenario.assert_matches_equal(&scenario.evaluate_naively());
    }
}

#[test]
fn the_programs_of_shapes_agree_with_naive_evaluation() {
    // These two names are selectors, whose values are part of an event's shape.
    let rename_fields = |text: String| {
        let text = text
            .replace("\"x\"", "\"network.direction\"")
            .replace("\"x|", "\"network.direction|");
        text.replace("\"list\"", "\"network.transport\"")
            .replace("\"list|", "\"network.transport|")
    };
    for mut scenario in (10..14).map(Scenario::generate) {
        for index in 0..scenario.events.len() {
            for field in ["x", "list"] {
                let shared = scenario.events[index % 4][field].clone();
                if let Some(value) = scenario.events[index]
                    .get_mut(field)
                    .filter(|value| !value.is_null())
                {
                    *value = shared;
                }
            }
        }
        let lines = Vec::from_iter(
            scenario
                .events
                .iter()
                .map(|event| rename_fields(event.to_string())),
        );
        let expected = scenario.evaluate_naively();
        // A small pack has no triggers.
        for rule_count in [6, scenario.rules.len()] {
            let pack =
                compile_text(&rename_fields(scenario.rules[..rule_count].join("\n---\n"))).unwrap();
            let actual = Matches::from_iter(
                (match_lines(&pack, &lines).into_iter().enumerate())
                    .flat_map(|(event, rules)| rules.into_iter().map(move |rule| (rule, event))),
            );
            assert!(
                actual.iter().eq(expected.range(..(rule_count, 0))),
                "{rule_count} rules"
            );
        }
    }
}

#[test]
fn the_programs_of_shapes_agree_with_the_general_one_on_the_builtin_pack() {
    let kinds = [
        r#""event.category":"authentication","event.outcome":"failure","event.action":"sudo""#,
        r#""event.category":"authentication","event.outcome":"success","winlog.event_id":4624"#,
        r#""event.category":"network","event.type":["connection","denied"],"network.transport":"tcp""#,
        r#""event.category":"network","event.type":["connection","allowed"]"#,
        r#""event.action":"dns_query","dns.question.type":"TXT""#,
        r#""event.category":"web","http.response.status_code":404"#,
    ];
    let choices: [(&str, &[&str]); 6] = [
        (
            "source.ip",
            &[r#""10.1.2.3""#, r#""45.1.2.3""#, "null", r#"{"v":4}"#],
        ),
        (
            "destination.ip",
            &[r#""10.1.2.3""#, r#""45.1.2.3""#, r#""224.0.0.1""#],
        ),
        ("destination.port", &["22", "443", "502", "4444", "[80,23]"]),
        ("user.name", &[r#""root""#, r#""www-data""#, r#""HOST$""#]),
        (
            "dns.question.name",
            &[r#""a.example.com""#, r#""version.bind""#],
        ),
        ("url.original", &[r#""/""#, r#""/.env""#, r#""/?cmd=id""#]),
    ];
    let mut generator = Generator(ChaCha8Rng::seed_from_u64(1));
    let lines = Vec::from_iter((0..3000).map(|_| {
        let mut members = vec![generator.choose_item(&kinds).to_owned()];
        for (name, values) in choices {
            let value = generator.choose_item(values);
            members.extend(
                generator
                    .0
                    .random_bool(0.8)
                    .then(|| format!(r#""{name}":{value}"#)),
            );
        }
        format!("{{{}}}", members.join(","))
    }));
    let pack = RulePack::compile(&hmesh_rules::get_default_sources()).unwrap();
    let matched_rules = BTreeSet::from_iter(match_lines(&pack, &lines).concat());
    assert!(matched_rules.len() > 15, "{matched_rules:?}");
}

#[test]
#[ignore = "needs rsigma 0.26 in PATH"]
fn matcher_agrees_with_rsigma() {
    let directory = tempfile::tempdir().unwrap();
    for scenario in (0..40).map(Scenario::generate) {
        let lines: Vec<_> = scenario.events.iter().map(Value::to_string).collect();
        std::fs::write(directory.path().join("events.ndjson"), lines.join("\n")).unwrap();
        std::fs::write(
            directory.path().join("rules.yml"),
            scenario.rules.join("\n---\n"),
        )
        .unwrap();
        let arguments =
            "engine eval -q -r rules.yml -e @events.ndjson --include-event --output-format ndjson";
        let output = Command::new("rsigma")
            .args(arguments.split(' '))
            .current_dir(&directory)
            .output()
            .unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        let results = serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter::<Value>()
            .map(Result::unwrap);
        let expected = results.map(|result| {
            (
                result["rule_title"].as_str().unwrap().parse().unwrap(),
                result["event"]["index"].as_u64().unwrap() as usize,
            )
        });
        scenario.assert_matches_equal(&expected.collect());
    }
}
