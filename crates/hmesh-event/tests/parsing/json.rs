//! The JSON scanner, with serde_json as the reference.

use std::cell::RefCell;

use hmesh_event::{MAX_JSON_DEPTH, ParseError, Parser};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;
use serde_json::Value;

use crate::{NOW_MS, parse_event};

fn generate_document() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        "[a-c\"\\\\\n\u{1}é😀 !#]{0,40}".prop_map(Value::from),
    ];
    let generate_object = |value| {
        prop::collection::btree_map("[abé.\"]{0,2}|k{30,70}", value, 0..4)
            .prop_map(Value::from_iter)
    };
    generate_object(
        scalar
            .prop_recursive(4, 24, 4, move |value| {
                prop_oneof![
                    prop::collection::vec(value.clone(), 0..4).prop_map(Value::from),
                    generate_object(value)
                ]
            })
            .boxed(),
    )
}

fn flatten_value(name: Option<&str>, value: &Value) -> Vec<(String, String)> {
    let text = match value {
        Value::Array(items) => {
            return items
                .iter()
                .flat_map(|item| flatten_value(name, item))
                .collect();
        }
        Value::Object(members) => {
            let prefix = name.map_or(String::new(), |name| format!("{name}."));
            return members
                .iter()
                .flat_map(|(key, member)| flatten_value(Some(&format!("{prefix}{key}")), member))
                .collect();
        }
        Value::String(text) => text.clone(),
        Value::Null => String::new(),
        _ => value.to_string(),
    };
    vec![(name.unwrap().into(), text)]
}

#[test]
fn fields_equal_those_of_a_flattened_serde_value() {
    let parser = RefCell::new(Parser::default());
    let result = TestRunner::deterministic().run(&generate_document(), |document| {
        for line in [document.to_string(), format!("{document:#}")]
            .iter()
            .cycle()
            .take(8)
        {
            let parser = &mut parser.borrow_mut();
            let fields: Vec<_> = parse_event(parser, line)
                .fields()
                .map(|field| (field.name.to_owned(), field.value.to_owned()))
                .collect();
            prop_assert_eq!(fields, flatten_value(None, &document));
        }
        Ok(())
    });
    result.unwrap();
}

#[test]
fn a_corrupted_document_is_accepted_only_if_serde_accepts_it() {
    let edits = prop::collection::vec((any::<prop::sample::Index>(), "[\\]\\[{}\",:0e\t-]?"), 32);
    let result =
        TestRunner::deterministic().run(&(generate_document(), edits), |(document, edits)| {
            let (original, mut parser) = (document.to_string(), Parser::default());
            let characters: Vec<_> = original.char_indices().skip(1).collect();
            for (index, replacement) in edits {
                parse_event(&mut parser, &original);
                let (mut line, (start, character)) = (original.clone(), *index.get(&characters));
                line.replace_range(start..start + character.len_utf8(), &replacement);
                let is_valid = serde_json::from_str::<serde::de::IgnoredAny>(&line).is_ok();
                prop_assert_eq!(
                    parser.parse_line(line.as_bytes(), NOW_MS).is_ok(),
                    is_valid,
                    "{}",
                    line
                );
            }
            Ok(())
        });
    result.unwrap();
}

#[test]
fn surrogate_pairs_are_joined_and_unpaired_surrogates_replaced() {
    let line = r#"{"a":"\ud83d\ude00\ud83d\u0041\ude00"}"#;
    assert_eq!(
        parse_event(&mut Parser::default(), line).get("a"),
        Some("😀\u{fffd}A\u{fffd}")
    );
}

#[test]
fn nesting_and_flattened_size_are_limited() {
    let get_error = |line: String| Parser::default().parse_line(line.as_bytes(), NOW_MS).err();
    let nest_arrays = |count| format!(r#"{{"a":{}{}}}"#, "[".repeat(count), "]".repeat(count));
    assert_eq!(get_error(nest_arrays(MAX_JSON_DEPTH - 1)), None);
    assert_eq!(
        get_error(nest_arrays(MAX_JSON_DEPTH)),
        Some(ParseError::TooDeep)
    );
    let line = format!(
        r#"{{"{}":[{}1]}}"#,
        "k".repeat(100_000),
        "1,".repeat(100_000)
    );
    assert_eq!(get_error(line), Some(ParseError::FieldNamesTooLong));
}
