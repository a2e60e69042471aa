use hmesh_event::MAX_LINE_BYTES;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, KeyValue, KeyValueList};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use prost::Message;
use serde_json::{Map, json};

use super::decode::{Encoding, Item, MAX_REPEATED_BYTES, RequestDecoder};

/// Converts the types that the specification generates, as a reference for the node's decoder.
fn convert_record(resource: &Map<String, serde_json::Value>, record: LogRecord) -> String {
    let record = super::messages::LogRecord {
        time_unix_nano: record.time_unix_nano,
        observed_time_unix_nano: record.observed_time_unix_nano,
        body: convert_value(record.body.unwrap_or_default()),
        attributes: convert_attributes(record.attributes),
    };
    super::decode::convert_record(resource, record)
}

fn convert_attributes(attributes: Vec<KeyValue>) -> Map<String, serde_json::Value> {
    let convert_pair = |pair: KeyValue| (pair.key, convert_value(pair.value.unwrap_or_default()));
    attributes.into_iter().map(convert_pair).collect()
}

fn convert_value(value: AnyValue) -> serde_json::Value {
    use Value::*;
    match value.value {
        Some(StringValue(text)) => text.into(),
        Some(BoolValue(flag)) => flag.into(),
        Some(IntValue(number)) => number.into(),
        Some(DoubleValue(number)) => number.into(),
        Some(BytesValue(bytes)) => String::from_utf8_lossy(&bytes).into(),
        Some(ArrayValue(array)) => array.values.into_iter().map(convert_value).collect(),
        Some(KvlistValue(list)) => convert_attributes(list.values).into(),
        _ => serde_json::Value::Null,
    }
}

fn decode_request(encoding: Encoding, body: Vec<u8>) -> anyhow::Result<Vec<Item>> {
    let mut decoder = RequestDecoder::new(encoding, body.into())?;
    std::iter::from_fn(|| decoder.decode_record().transpose()).collect()
}

fn decode_json_bodies(bodies: &[serde_json::Value]) -> Vec<Item> {
    let records = Vec::from_iter(bodies.iter().map(|body| json!({"body": body})));
    let request = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]});
    decode_request(Encoding::Json, request.to_string().into()).unwrap()
}

fn encode_request(request: &ExportLogsServiceRequest) -> [(Encoding, Vec<u8>); 3] {
    [
        (Encoding::Protobuf, request.encode_to_vec()),
        (Encoding::Json, serde_json::to_vec(request).unwrap()),
        (Encoding::Json, serde_json::to_vec_pretty(request).unwrap()),
    ]
}

fn generate_attributes(
    values: impl Strategy<Value = AnyValue>,
) -> impl Strategy<Value = Vec<KeyValue>> {
    let pair = ("@timestamp|message|[a-c.]{0,3}", values).prop_map(|(key, value)| KeyValue {
        key,
        value: Some(value),
        ..KeyValue::default()
    });
    vec(pair, 0..3)
}

fn generate_value() -> impl Strategy<Value = AnyValue> {
    let wrap_value = |value| AnyValue { value: Some(value) };
    let scalar = prop_oneof![
        r#"[{}\[\],:"\\ aé\n]{0,8}"#.prop_map(Value::StringValue),
        any::<bool>().prop_map(Value::BoolValue),
        any::<i64>().prop_map(Value::IntValue),
        any::<i16>().prop_map(|number| Value::DoubleValue(f64::from(number) / 4.0)),
        vec(any::<u8>(), 0..4).prop_map(Value::BytesValue),
    ];
    scalar
        .prop_map(wrap_value)
        .prop_recursive(2, 8, 3, move |inner| {
            prop_oneof![
                vec(inner.clone(), 0..3)
                    .prop_map(|values| Value::ArrayValue(ArrayValue { values })),
                generate_attributes(inner)
                    .prop_map(|values| Value::KvlistValue(KeyValueList { values })),
            ]
            .prop_map(wrap_value)
        })
}

fn generate_request() -> impl Strategy<Value = ExportLogsServiceRequest> {
    let record = (
        generate_value(),
        generate_attributes(generate_value()),
        0..3u64,
    )
        .prop_map(|(body, attributes, time_unix_nano)| LogRecord {
            body: Some(body),
            attributes,
            time_unix_nano,
            observed_time_unix_nano: 7,
            ..LogRecord::default()
        });
    let scope = (vec(record, 0..3), "a?").prop_map(|(log_records, schema_url)| ScopeLogs {
        scope: Some(Default::default()),
        log_records,
        schema_url,
    });
    let resource = generate_attributes(generate_value()).prop_map(|attributes| Resource {
        attributes,
        ..Resource::default()
    });
    let logs = (prop::option::of(resource), vec(scope, 0..3), "a?").prop_map(
        |(resource, scope_logs, schema_url)| ResourceLogs {
            resource,
            scope_logs,
            schema_url,
        },
    );
    vec(logs, 1..4).prop_map(|resource_logs| ExportLogsServiceRequest { resource_logs })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_record_is_decoded_with_its_own_resource(request in generate_request()) {
        let mut expected = Vec::new();
        for logs in request.resource_logs.clone() {
            let resource = convert_attributes(logs.resource.unwrap_or_default().attributes);
            let records = logs.scope_logs.into_iter().flat_map(|scope| scope.log_records);
            expected.extend(records.map(|record| Item::Line(convert_record(&resource, record))));
        }
        for (encoding, body) in encode_request(&request) {
            prop_assert!(decode_request(encoding, body[..body.len() - 1].to_vec()).is_err());
            prop_assert_eq!(&decode_request(encoding, body).unwrap(), &expected);
        }
    }

    #[test]
    fn a_damaged_request_causes_neither_a_panic_nor_a_loop(
        request in generate_request(),
        mutations in vec(any::<(Index, u8)>(), 20),
    ) {
        for (encoding, body) in encode_request(&request) {
            for (index, byte) in &mutations {
                let mut damaged = body.clone();
                *index.get_mut(&mut damaged) = *byte;
                _ = decode_request(encoding, damaged);
            }
        }
    }
}

#[test]
fn json_may_have_empty_lists_and_doubles_in_strings() {
    let items = decode_json_bodies(&[
        json!({"arrayValue": {}}),
        json!({"kvlistValue": {}}),
        json!({"doubleValue": "NaN"}),
        json!({"doubleValue": "1.5"}),
    ]);
    let expected = [r#"{"message":[]}"#, "{}", "{}", r#"{"message":1.5}"#];
    assert_eq!(items, expected.map(|line| Item::Line(line.into())));
}

#[test]
fn an_oversized_record_loses_no_other() {
    let bodies = [MAX_LINE_BYTES, 1].map(|length| json!({"stringValue": "a".repeat(length)}));
    let expected = [Item::TooLong, Item::Line(r#"{"message":"a"}"#.into())];
    assert_eq!(decode_json_bodies(&bodies), expected);
}

#[test]
fn an_invalid_record_loses_no_other() {
    let items = decode_json_bodies(&[json!(7), json!({"stringValue": "a"})]);
    assert!(matches!(items[..], [Item::Invalid(_), Item::Line(_)]));
}

#[test]
fn a_byte_that_is_not_utf_8_is_replaced_in_any_string() {
    let attributes = |key| json!([{"key": key, "value": {"stringValue": "caf~"}}]);
    let record =
        json!({"body": {"stringValue": "~"}, "severityText": "~", "attributes": attributes("a~")});
    let logs = json!({"resource": {"attributes": attributes("b")}, "scopeLogs": [{"logRecords": [record]}]});
    let request = json!({"resourceLogs": [logs]});
    let line = json!({"a~": "caf~", "b": "caf~", "message": "~"}).to_string();
    let expected = [Item::Line(line.replace('~', "\u{fffd}"))];
    let generated: ExportLogsServiceRequest = serde_json::from_value(request.clone()).unwrap();
    for (encoding, body) in encode_request(&generated) {
        let latin_1 = body
            .into_iter()
            .map(|byte| if byte == b'~' { 0xe9 } else { byte });
        assert_eq!(
            decode_request(encoding, latin_1.collect()).unwrap(),
            expected
        );
    }
    let surrogates = request.to_string().replace('~', r"\udce9");
    assert_eq!(
        decode_request(Encoding::Json, surrogates.into()).unwrap(),
        expected
    );
}

#[test]
fn json_may_have_nulls_unknown_fields_and_every_form_of_a_number() {
    let attributes = [
        ("a", json!({"intValue": "1e2", "later": 1})),
        ("b", json!({"intValue": -3})),
        ("c", json!({"stringValue": null, "bytesValue": "Pj4-Pw"})),
        ("d", json!({"arrayValue": {"values": null}})),
        ("e", json!(null)),
    ];
    let attributes = attributes.map(|(key, value)| json!({"key": key, "value": value}));
    let records = json!([
        {"attributes": null, "body": null, "timeUnixNano": null, "traceId": null, "flags": null},
        {"attributes": attributes, "timeUnixNano": 5, "severityNumber": "SEVERITY_NUMBER_INFO"},
    ]);
    let request = json!({"resourceLogs": [
        {"resource": null, "scopeLogs": null},
        {"resource": {"attributes": null}, "scopeLogs": [{"scope": null, "logRecords": records}]},
    ]});
    let expected = [
        json!({}),
        json!({"@timestamp": 5, "a": 100, "b": -3, "c": ">>>?", "d": [], "e": null}),
    ];
    assert_eq!(
        decode_request(Encoding::Json, request.to_string().into()).unwrap(),
        expected.map(|line| Item::Line(line.to_string()))
    );
}

#[test]
fn an_invalid_or_oversized_resource_loses_no_other() {
    let long_value = json!([{"key": "a".repeat(MAX_LINE_BYTES)}]);
    let logs = [json!(7), long_value, json!([])].map(|attributes| {
        json!({"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": [{}]}]})
    });
    let items = decode_request(
        Encoding::Json,
        json!({"resourceLogs": logs}).to_string().into(),
    );
    assert!(matches!(
        items.unwrap()[..],
        [Item::Invalid(_), Item::Invalid(_), Item::Line(_)]
    ));
}

#[tokio::test]
async fn an_error_is_a_status_in_the_encoding_of_the_request_and_a_timeout_is_retried() {
    use axum::http::{HeaderValue, StatusCode};
    use axum::response::IntoResponse;

    for (content_type, expected_body) in [
        ("application/x-protobuf", "\x12\x04slow"),
        ("application/json", r#"{"message":"slow"}"#),
    ] {
        let error = hmesh_alerts::ApiError::new(StatusCode::REQUEST_TIMEOUT, "slow");
        let content_type = HeaderValue::from_static(content_type);
        let response = super::convert_error(Some(&content_type), error.into_response()).await;
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(response.headers()["content-type"], content_type);
        let body = axum::body::to_bytes(response.into_body(), 100).await;
        assert_eq!(body.unwrap(), expected_body);
    }
}

#[test]
fn attributes_and_the_observed_time_leave_the_identity_of_a_body_unchanged() {
    let parse_line = |line: &str| {
        let mut parser = hmesh_event::Parser::default();
        let event = parser.parse_line(line.as_bytes(), 0).unwrap().unwrap();
        let fields = ["host.name", "user.name"].map(|name| event.get(name).map(str::to_owned));
        (
            (event.time_ms, Vec::from_iter(event.get_fingerprints())),
            fields,
        )
    };
    let resource = json!({"host.name": "crane-7", "user.name": "ops"});
    let convert_body = |body: &str, observed_time_unix_nano| {
        let record = LogRecord {
            body: Some(AnyValue {
                value: Some(Value::StringValue(body.into())),
            }),
            observed_time_unix_nano,
            ..LogRecord::default()
        };
        parse_line(&convert_record(resource.as_object().unwrap(), record))
    };
    let document = r#"{"@timestamp":"2027-01-08T10:00:00.250Z","source.ip":"10.0.0.9"}"#;
    let expected_fields = ["crane-7", "ops"].map(|value| Some(value.to_owned()));
    assert_eq!(
        convert_body(document, 1 << 60),
        (parse_line(document).0, expected_fields)
    );
    let line = r#"{"time":"2027-01-08T10:00:00.250Z","action":"login_failed"}"#;
    assert_eq!(convert_body(line, 1 << 60).0, parse_line(line).0);
    let [first, second] = [1 << 60, 1 << 61].map(|time_ns| convert_body("text", time_ns).0);
    assert_ne!(first.0, second.0);
    assert_eq!(first.1, second.1);
}

#[test]
fn a_user_name_attribute_leaves_the_body_a_log_line() {
    let parse_line = |line: &str| {
        let mut parser = hmesh_event::Parser::default();
        let event = parser.parse_line(line.as_bytes(), 0).unwrap().unwrap();
        let fields = ["source.ip", "user.name"].map(|name| event.get(name).map(str::to_owned));
        (Vec::from_iter(event.get_fingerprints()), fields)
    };
    let convert_body = |attributes: &serde_json::Value, body: &str| {
        let record = LogRecord {
            body: Some(AnyValue {
                value: Some(Value::StringValue(body.into())),
            }),
            ..LogRecord::default()
        };
        parse_line(&convert_record(attributes.as_object().unwrap(), record))
    };
    let line =
        "Jan  1 00:00:00 crane-7 sshd[41]: Failed password for ops from 10.0.0.9 port 1 ssh2";
    let mut attributes = json!({"user.name": "collector"});
    assert_eq!(convert_body(&attributes, line), parse_line(line));

    // Other text, and an event that the sender has classified, remain documents.
    for (body, outcome) in [("text", None), (line, Some("success"))] {
        if let Some(outcome) = outcome {
            attributes["event.outcome"] = outcome.into();
        }
        let mut document = attributes.clone();
        document["message"] = body.into();
        assert_eq!(
            convert_body(&attributes, body),
            parse_line(&document.to_string())
        );
    }
}

#[test]
fn a_resource_that_its_records_repeat_past_the_limit_loses_no_other() {
    const RESOURCE_BYTES: usize = 512 << 10;
    let build_logs = |value_bytes: usize, record_count: usize| {
        let attribute = json!({"key": "a", "value": {"stringValue": "a".repeat(value_bytes)}});
        let scopes = vec![json!({"logRecords": [{}]}); record_count];
        json!({"resource": {"attributes": [attribute]}, "scopeLogs": scopes})
    };
    let max_count = MAX_REPEATED_BYTES / RESOURCE_BYTES;
    let value_bytes = RESOURCE_BYTES - r#"{"a":""}"#.len();
    // The second resource is past the limit only together with the first.
    let counts = [1, max_count, max_count - 1];
    let logs = counts.map(|record_count| build_logs(value_bytes, record_count));
    let request = serde_json::from_value(json!({"resourceLogs": logs})).unwrap();
    for (encoding, body) in encode_request(&request) {
        let mut decoder = RequestDecoder::new(encoding, body.into()).unwrap();
        let mut decode_item = || decoder.decode_record().unwrap().unwrap();
        assert!(matches!(decode_item(), Item::Line(_)));
        for _ in 0..max_count {
            let is_rejected =
                matches!(decode_item(), Item::Invalid(error) if error.contains("512 MiB"));
            assert!(is_rejected, "a record past the limit was converted");
        }
        assert!(matches!(decode_item(), Item::Line(_)));
    }
}

#[test]
fn each_value_of_a_resource_counts_as_64_bytes() {
    let values = vec![json!({"boolValue": true}); 8191];
    let attribute = json!({"key": "a", "value": {"arrayValue": {"values": values}}});
    for (record_count, is_accepted) in [(1024, true), (1025, false)] {
        let scope = json!({"logRecords": vec![json!({}); record_count]});
        let logs = json!({"resource": {"attributes": [attribute]}, "scopeLogs": [scope]});
        let body = json!({"resourceLogs": [logs]}).to_string();
        let mut decoder = RequestDecoder::new(Encoding::Json, body.into()).unwrap();
        let item = decoder.decode_record().unwrap();
        assert_eq!(matches!(item, Some(Item::Line(_))), is_accepted);
    }
}

#[test]
fn a_kubernetes_json_line_has_its_fields_beside_any_attribute() {
    let line = r#"2027-01-08T09:00:01.1Z stdout F {"action":"login_failed"}"#;
    let record = json!({"body": {"stringValue": line}});
    let envelope = convert_record(
        json!({"service.name": "portal"}).as_object().unwrap(),
        serde_json::from_value(record).unwrap(),
    );
    let [bare, wrapped] = [line, &envelope].map(|line| {
        let mut parser = hmesh_event::Parser::default();
        let event = parser.parse_line(line.as_bytes(), 0).unwrap().unwrap();
        assert_eq!(event.get("action"), Some("login_failed"));
        (event.time_ms, Vec::from_iter(event.get_fingerprints()))
    });
    assert_eq!(wrapped, bare);
}
