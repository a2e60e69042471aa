//! Timestamps, zones, years and the accepted time window.

use hmesh_event::{MAX_FUTURE_MS, Parser, ParserOptions, TimeError, TimeZone};
use jiff::Timestamp;
use serde_json::json;

use crate::{NOW_MS, parse_event};

fn parse_reference_time(text: &str) -> i64 {
    text.parse::<Timestamp>().unwrap().as_millisecond()
}

fn validate_timestamp(value: serde_json::Value) -> Result<i64, TimeError> {
    parse_event(
        &mut Parser::default(),
        &json!({"@timestamp": value}).to_string(),
    )
    .validate_time(NOW_MS, 1000)
}

#[test]
fn all_spellings_of_an_instant_truncate_to_the_same_millisecond() {
    let texts = [
        "2027-01-08T10:00:00.12Z",
        "2027-01-08t10:00:00.120999999z",
        "2027-01-08 10:00:00,120",
        "2027-01-08T15:30:00.120+05:30",
        "2027-01-07T23:00:00.120-1100",
        "1799402400120999",
        "1.79940240012e9",
    ];
    let numbers = [
        json!(1799402400.1209),
        json!(1799402400120u64),
        json!(1799402400120999999u64),
    ];
    for value in texts.map(Into::into).into_iter().chain(numbers) {
        assert_eq!(
            validate_timestamp(value.clone()),
            Ok(NOW_MS + 120),
            "{value}"
        );
    }
}

#[test]
fn an_invalid_timestamp_is_named() {
    for text in [
        "yesterday",
        "2027-02-30T10:00:00Z",
        "2027-01-08T24:00:00Z",
        "2027-01-08T10:00:00Zx",
        "2027-01-08",
        "",
    ] {
        assert_eq!(
            validate_timestamp(text.into()),
            Err(TimeError::Invalid(text.into()))
        );
    }
    assert_eq!(validate_timestamp(json!(null)), Err(TimeError::Missing));
}

#[test]
fn the_time_window_includes_its_bounds() {
    for time_ms in [NOW_MS - 1000, NOW_MS + MAX_FUTURE_MS] {
        assert_eq!(validate_timestamp(json!(time_ms)), Ok(time_ms));
    }
    assert_eq!(
        validate_timestamp(json!(NOW_MS - 1001)),
        Err(TimeError::TooOld(1000))
    );
    assert_eq!(
        validate_timestamp(json!(NOW_MS + MAX_FUTURE_MS + 1)),
        Err(TimeError::TooFarAhead(MAX_FUTURE_MS + 1))
    );
}

#[test]
fn a_missing_year_and_zone_come_from_the_clock_and_the_input() {
    let time_zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    let mut parser = Parser::new(ParserOptions {
        time_zone,
        ..ParserOptions::default()
    });
    for (now, timestamp, expected) in [
        (
            "2027-01-01T00:00:05Z",
            "Dec 31 23:59:59",
            "2026-12-31T22:59:59Z",
        ),
        (
            "2026-12-31T22:59:00Z",
            "Jan  1 00:00:01",
            "2026-12-31T23:00:01Z",
        ),
        (
            "2027-12-31T22:59:00Z",
            "Jan  1 00:00:01",
            "2027-12-31T23:00:01Z",
        ),
        (
            "2027-01-08T10:00:00Z",
            "Jul  1 12:00:00",
            "2026-07-01T10:00:00Z",
        ),
        (
            "2027-03-01T10:00:00Z",
            "Feb 29 12:00:00",
            "2024-02-29T11:00:00Z",
        ),
        (
            "2026-10-25T03:00:00Z",
            "Oct 25 02:30:00",
            "2026-10-25T00:30:00Z",
        ),
        (
            "2027-01-08T10:00:00Z",
            "Jul 01 2020 12:00:00 UTC",
            "2020-07-01T12:00:00Z",
        ),
    ] {
        let line = format!("{timestamp} host program: text");
        let event = parser
            .parse_line(line.as_bytes(), parse_reference_time(now))
            .unwrap()
            .unwrap();
        assert_eq!(
            event.time_ms,
            Some(parse_reference_time(expected)),
            "{timestamp} at {now}"
        );
    }
}

#[test]
fn the_repeated_hour_is_resolved_by_the_order_of_the_stream_or_by_the_clock() {
    for (now, local_times, expected) in [
        (
            "12:00",
            &["02:58", "02:57", "02:01", "02:30", "03:00"][..],
            &["00:58", "00:57", "01:01", "01:30", "02:00"][..],
        ),
        ("00:30", &["02:30"], &["00:30"]),
        ("00:50", &["02:50", "02:30"], &["00:50", "00:30"]),
        ("01:30", &["02:30"], &["01:30"]),
        ("01:05", &["01:59", "02:05"], &["23:59", "00:05"]),
    ] {
        let mut parser = Parser::default();
        let now_ms = parse_reference_time(&format!("2026-10-25T{now}:00Z"));
        for (local_time, expected) in local_times.iter().zip(expected) {
            parser.set_time_zone(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
            let line = format!("Oct 25 {local_time}:00 host program: text");
            let event = parser.parse_line(line.as_bytes(), now_ms).unwrap().unwrap();
            let time = Timestamp::from_millisecond(event.time_ms.unwrap()).unwrap();
            assert_eq!(
                time.strftime("%R").to_string(),
                *expected,
                "{local_time} at {now}"
            );
        }
    }
}

#[test]
fn a_host_whose_name_is_a_number_is_not_a_year() {
    for (header, expected_time, expected_host) in [
        ("Jan  8 09:59:00 2041", "2027", Some("2041")),
        ("Jan  8 09:59:00 2001", "2027", Some("2001")),
        ("Jan  8 09:59:00 2001 crane-7", "2001", Some("crane-7")),
        ("Mon Jan  8 09:59:00 2001", "2001", None),
    ] {
        crate::assert_fields(
            &format!("{header} sshd[1]: text"),
            json!({"@timestamp": format!("{expected_time}-01-08T09:59:00.000Z"), "host.name": expected_host}),
        );
    }
}

#[test]
fn a_fortigate_line_and_a_bind_lookup_have_one_time_on_every_node() {
    let event_ms = parse_reference_time("2027-01-08T10:00:00Z");
    let cef = format!(
        "2027-01-08T11:00:00Z fw CEF:0|Fortinet|Fortigate|v7|00013|deny|3|FTNTFGTeventtime={}",
        event_ms * 1_000_000
    );
    let client = "ns named[1]: client @0x7f 203.0.113.9#4022 (a.example):";
    let query = format!("2027-01-08T10:00:00Z {client} query: a.example IN A + (10.0.0.53)");
    let denied = format!("2027-01-08T10:00:01Z {client} query (cache) 'a.example/A/IN' denied");
    let mut parser = Parser::default();
    let times_ms = [&cef, &query, &denied].map(|line| parse_event(&mut parser, line).time_ms);
    assert_eq!(times_ms, [Some(event_ms); 3]);
}

#[test]
fn a_late_line_of_the_repeated_hour_gets_the_earlier_time_and_is_marked_as_ambiguous() {
    for (time, now, expected, is_ambiguous) in [
        ("02:30:10", "00:30:10", "00:30:10", false),
        ("02:30:10", "01:30:10", "01:30:10", false),
        ("02:30:10", "12:00:00", "00:30:10", true),
        ("03:30:10", "12:00:00", "02:30:10", false),
    ] {
        let mut parser = Parser::new(ParserOptions {
            time_zone: TimeZone::get("Europe/Berlin").unwrap(),
            ..ParserOptions::default()
        });
        let [now_ms, expected_ms] =
            [now, expected].map(|time| parse_reference_time(&format!("2026-10-25T{time}Z")));
        let line = format!("Oct 25 {time} a b: c");
        for _ in 0..2 {
            let event = parser.parse_line(line.as_bytes(), now_ms).unwrap().unwrap();
            let actual = (event.time_ms, event.has_ambiguous_time);
            assert_eq!(actual, (Some(expected_ms), is_ambiguous), "{time} {now}");
        }
    }
}

#[test]
fn the_abbreviation_of_another_zone_leaves_a_line_in_the_zone_of_its_input() {
    for (zone, expected) in [("UTC", "18:00"), ("Asia/Tokyo", "09:00")] {
        let mut parser = Parser::new(ParserOptions {
            time_zone: TimeZone::get(zone).unwrap(),
            ..ParserOptions::default()
        });
        let line = "Jan 08 2027 18:00:00 JST: %SEC_LOGIN-4-LOGIN_FAILED: Login failed";
        let expected_ms = parse_reference_time(&format!("2027-01-08T{expected}:00Z"));
        assert_eq!(parse_event(&mut parser, line).time_ms, Some(expected_ms));
    }
}

#[test]
fn a_zone_after_an_old_year_is_not_a_tag() {
    for zone in ["UTC", "GMT", "CET"] {
        let line = format!("Jan 9 10:00:00 2024 {zone}: %SEC_LOGIN-4-LOGIN_FAILED: Login failed");
        let mut parser = Parser::default();
        let time_ms = crate::parse_event(&mut parser, &line).time_ms;
        assert_eq!(time_ms, Some(1_704_794_400_000), "{line}");
    }
}

#[test]
fn the_abbreviation_of_the_input_zone_resolves_the_repeated_hour() {
    let parse_ms = |text: &str| text.parse::<jiff::Timestamp>().unwrap().as_millisecond();
    for now in ["2026-10-25T01:30:00Z", "2026-10-25T12:00:00Z"] {
        for line in [
            "Oct 25 2026 02:30:00 ZONE host program: text",
            "Sun 2026-10-25 02:30:00 ZONE host program[1]: text",
            "<188>123: Oct 25 02:30:00.000 ZONE: %SEC_LOGIN-4-LOGIN_FAILED: Login failed [user: a] [Source: 203.0.113.9]",
            r#"{"time":"2026-10-25 02:30:00 ZONE","source.ip":"203.0.113.9"}"#,
        ] {
            let mut parser = Parser::default();
            parser.set_time_zone(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
            for (name, expected) in [
                ("CET", "2026-10-25T01:30:00Z"),
                ("CEST", "2026-10-25T00:30:00Z"),
            ] {
                let line = line.replace("ZONE", name);
                let event = parser
                    .parse_line(line.as_bytes(), parse_ms(now))
                    .unwrap()
                    .unwrap();
                assert_eq!(event.time_ms, Some(parse_ms(expected)), "{line} at {now}");
            }
        }
    }
}
