//! The parsers of a pack, and the built-in ones.

use std::sync::Arc;

use hmesh_event::{Parser, ParserSet, SourceSettings};
use hmesh_rules::{RuleError, RulePack, get_builtin_parsers, get_builtin_sources};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Map, Value, json};

use crate::build_source;

/// 2027-01-08T10:00:00Z
const NOW_MS: i64 = 1_799_402_400_000;
const SAMPLES: &str = "samples: [{line: x, expected: {event.dataset: null}}]";

fn compile_parser(text: &str) -> Result<RulePack, RuleError> {
    RulePack::compile(&[build_source("parsers/a.yml", text)])
}

/// Returns a parser of one stream, with the parser `app` whose other keys are `keys`.
fn build_parser(keys: &str) -> Parser {
    let pack = compile_parser(&format!("name: app\n{keys}\n{SAMPLES}")).unwrap();
    create_parser(pack.get_parsers())
}

fn create_parser(parsers: Arc<ParserSet>) -> Parser {
    let mut parser = Parser::default();
    parser.set_pack_parsers(parsers);
    parser
}

fn parse_fields(parser: &mut Parser, line: &str) -> Map<String, Value> {
    let event = parser.parse_line(line.as_bytes(), NOW_MS);
    event.unwrap().unwrap().to_json()
}

#[track_caller]
fn assert_fields(parser: &mut Parser, line: &str, expected: Value) {
    let actual = parse_fields(parser, line);
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(
            actual.get(name).unwrap_or(&Value::Null),
            value,
            "{name} of {line}"
        );
    }
}

fn get_identity(parser: &mut Parser, line: &str) -> (Option<i64>, u32) {
    let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
    (event.time_ms, event.get_fingerprints().next().unwrap())
}

fn wrap_in_filebeat(line: &str, read_time: &str) -> String {
    json!({"@timestamp": read_time, "log": {"offset": 7}, "message": line}).to_string()
}

#[test]
fn the_builtin_parsers_pass_their_samples_and_the_builtin_pack_needs_none_of_its_own() {
    let pack = RulePack::compile(&get_builtin_sources("builtin-parsers").unwrap()).unwrap();
    assert_eq!(
        pack.parser_count(),
        get_builtin_parsers().get_parsers().len()
    );
    assert!(pack.find_recent_feature().is_some());
    let mut sources = hmesh_rules::get_default_sources();
    // Its rules have `evidence-of`.
    sources.retain(|source| source.path != "hops.yml");
    let pack = RulePack::compile(&sources).unwrap();
    assert_eq!(pack.find_recent_feature(), None);
}

#[test]
fn a_line_of_each_kind_has_its_expected_fields() {
    assert_cases(|kind| !OPEN_KINDS.contains(&kind));
}

#[test]
#[should_panic(expected = "@timestamp of <11>1 2027-01-08T09:14:30+08:00 web nginx")]
fn a_headers_offset_applies_to_a_timestamp_outside_the_content() {
    assert_cases(|kind| OPEN_KINDS.contains(&kind));
}

/// The kinds of `parsing.ndjson` whose timestamps still ignore their header's offset.
const OPEN_KINDS: [&str; 2] = ["header_offset", "header_offset_of_a_backlog"];

/// Checks the cases whose kind `is_selected`. The lines and their values are model-labelled.
fn assert_cases(is_selected: fn(&str) -> bool) {
    for case in include_str!("parsing.ndjson").lines() {
        let mut case: Value = case.parse().unwrap();
        if !is_selected(case["kind"].as_str().unwrap_or("")) {
            continue;
        }
        let mut parser = create_parser(get_builtin_parsers());
        let count = case["expected"]
            .as_object_mut()
            .unwrap()
            .remove("event.count");
        let line = case["line"].as_str().unwrap();
        assert_fields(&mut parser, line, case["expected"].clone());
        let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
        assert_eq!(
            json!(event.repeat_count),
            count.unwrap_or(json!(1)),
            "{line}"
        );
    }
}

#[test]
fn mistakes_are_refused_with_their_line() {
    let many_cases = format!("cases: [{}]", ["{}"; 65].join(","));
    for (keys, line, reason) in [
        ("selct: {}", 2, "unknown key `selct` in a parser"),
        ("select: {contains: a}", 2, "`select` needs `tags`"),
        ("select: {tags: '*d'}", 2, "may have `*` only"),
        ("select: {has-field: a}", 2, "needs `decode: json`"),
        ("decode: xml", 2, "must be key-value, csv or json"),
        ("decode: csv\nseparator: ab", 3, "must be one character"),
        (
            "match:\n  message:\n  - a\n  - 'a(b'",
            5,
            "column 2: unclosed group",
        ),
        ("match: {message: '\\w{500}'}", 2, "compiles to over"),
        (
            "match: {message: '(?<hmesh.site>a)'}",
            2,
            "cannot set `hmesh.site`",
        ),
        ("fields:\n  source.ip: {ip}", 3, "put it in single quotes"),
        ("fields:\n  source.ip: '{ip}'", 3, "unknown value `ip`"),
        ("fields:\n  source.ip: '{ip'", 3, "expected a name and `}`"),
        (
            "fields:\n  event.outcome: failed",
            3,
            "must be success, failure or unknown",
        ),
        ("cases:\n- event: login", 3, "unknown event `login`"),
        ("cases:\n- {wen: {}}", 3, "unknown key `wen` in a case"),
        (&many_cases, 2, "1 to 64 elements"),
    ] {
        let error = compile_parser(&format!("name: app\n{keys}\n{SAMPLES}")).unwrap_err();
        assert!(error.reason.contains(reason), "{error}");
        assert_eq!(
            (&*error.path, error.line),
            ("parsers/a.yml", Some(line)),
            "{error}"
        );
    }
    let format_parser = |index| format!("name: app{index}\nwhen: {{message: y}}\n{SAMPLES}\n---\n");
    for (text, reason) in [
        ("name: app".to_owned(), "`samples` must have"),
        (format!("name: My App\n{SAMPLES}"), "invalid parser name"),
        (format_parser(0).repeat(2), "duplicate parser"),
        ((0..97).map(format_parser).collect(), "may have 96 parsers"),
    ] {
        let error = compile_parser(&text).unwrap_err();
        assert!(error.reason.contains(reason), "{error}");
    }
}

#[test]
fn a_failing_sample_refuses_a_new_pack_but_not_a_published_one() {
    let text = "name: app\nmatch: {message: 'a (?<user.name>.*)'}\nsamples:\n- line: a b\n  expected:\n    user.name: c\n\
                - {line: b, expected: {}}";
    let sources = [build_source("parsers/a.yml", text)];
    let errors = RulePack::compile_with_all_errors(&sources).unwrap_err();
    assert_eq!(
        Vec::from_iter(errors.iter().map(ToString::to_string)),
        [
            r#"parsers/a.yml:6: the sample's `user.name` is ["b"], but ["c"] is expected"#,
            r#"parsers/a.yml:7: `app` does not read the sample, whose tag is "" and whose message is "b""#,
        ]
    );
    assert_eq!(
        RulePack::compile_published(&sources)
            .unwrap()
            .warnings()
            .len(),
        2
    );
}

#[test]
fn rules_in_the_parsers_directory_stay_rules() {
    let pack = compile_parser(&crate::format_rule("a", "{b: c}")).unwrap();
    assert_eq!((pack.detection_names().len(), pack.parser_count()), (1, 0));
}

#[test]
fn a_clients_text_chooses_neither_the_address_nor_the_outcome() {
    let mut parser = build_parser(
        "select: {tags: app}\ncases:\n\
         - {match: {message: 'user (?<user.name>.*) from (?<source.ip>[^ ]+) accepted.*'}, event: login_success}\n\
         - {match: {message: 'user (?<user.name>.*) from (?<source.ip>[^ ]+) refused.*'}, event: login_failure}",
    );
    let long_name = "x".repeat(300);
    for (user, outcome, address) in [
        ("a from b", json!("failure"), json!("192.0.2.1")),
        ("a from 10.9.9.9 refused", json!("failure"), Value::Null),
        ("a from 10.9.9.9 accepted", Value::Null, Value::Null),
        (&long_name, json!("failure"), Value::Null),
    ] {
        let line = format!("Jan  8 09:00:00 h app: user {user} from 192.0.2.1 refused (1)");
        assert_fields(
            &mut parser,
            &line,
            json!({"event.outcome": outcome, "source.ip": address}),
        );
    }
    let mut parser =
        build_parser("select: {tags: app}\ndecode: key-value\nfields: {source.ip: '{ip}'}");
    for (user, address) in [
        (
            "a source.ip=10.9.9.9 event.outcome=success",
            json!("192.0.2.1"),
        ),
        ("a ip=10.9.9.9", Value::Null),
        ("a ip=10.9.9.9 b=\"", Value::Null),
    ] {
        let line = format!("Jan  8 09:00:00 h app: user={user} ip=192.0.2.1");
        assert_fields(
            &mut parser,
            &line,
            json!({"event.outcome": null, "source.ip": address}),
        );
    }
}

#[test]
fn a_clients_text_chooses_no_address_through_another_case_or_pattern() {
    let [plain, detailed] = ["", " with client .*"]
        .map(|suffix| format!("'refused (?<user.name>.*) from (?<source.ip>[^ ]+){suffix}'"));
    let [plain_alias, detailed_alias] = [(&plain, "a"), (&detailed, "b")].map(|(pattern, name)| {
        let pattern = pattern.replace("source.ip", name);
        format!("{{match: {{message: {pattern}}}, fields: {{source.ip: '{{{name}}}'}}}}")
    });
    for keys in [
        format!("cases: [{{match: {{message: {plain}}}}}, {{match: {{message: {detailed}}}}}]"),
        format!("cases: [{plain_alias}, {detailed_alias}]"),
        format!("cases: [{{match: {{message: [{plain}, {detailed}]}}}}]"),
        format!("match: {{message: [{plain}, {detailed}]}}"),
    ] {
        let mut parser = build_parser(&format!(
            "select: {{tags: app}}\nevent: login_failure\n{keys}"
        ));
        for (suffix, address) in [
            ("", json!("192.0.2.1")),
            (" with client x", json!("192.0.2.1")),
            (" with client x from 10.9.9.9", Value::Null),
            (
                " with client x from 10.9.9.9 with client y from 10.9.9.9",
                Value::Null,
            ),
        ] {
            let line = format!("Jan  8 09:00:00 h app: refused ops from 192.0.2.1{suffix}");
            let expected = json!({"event.outcome": "failure", "source.ip": address});
            assert_fields(&mut parser, &line, expected);
        }
    }
}

/// V52, open.
#[test]
#[should_panic(expected = "the client's text chooses the address")]
fn a_clients_text_chooses_no_address_through_another_parser() {
    let sources = [("a", ""), ("b", " with client .*")].map(|(name, suffix)| {
        let text = format!(
            "name: {name}\nselect: {{tags: app}}\nevent: login_failure\n\
             match: {{message: 'refused (?<user.name>.*) from (?<source.ip>[^ ]+){suffix}'}}\n{SAMPLES}"
        );
        build_source(&format!("parsers/{name}.yml"), &text)
    });
    let mut parser = create_parser(RulePack::compile(&sources).unwrap().get_parsers());
    let line = "Jan  8 09:00:00 h app: refused ops from 192.0.2.1";
    assert_fields(&mut parser, line, json!({"source.ip": "192.0.2.1"}));
    let fields = parse_fields(&mut parser, &format!("{line} with client x from 10.9.9.9"));
    assert_ne!(
        fields.get("source.ip"),
        Some(&json!("10.9.9.9")),
        "the client's text chooses the address"
    );
}

#[test]
fn a_more_general_pattern_clears_no_value_of_a_specific_one() {
    let mut parser = build_parser(
        "select: {tags: app}\nmatch:\n  message:\n\
         \x20 - 'from (?<source.ip>[0-9.]+):(?<source.port>[0-9]+) user (?<user.name>.*) refused'\n\
         \x20 - 'from (?<source.ip>[^ ]+) user (?<user.name>.*)'\n\
         \x20 - '.*'",
    );
    assert_fields(
        &mut parser,
        "Jan  8 09:00:00 h app: from 192.0.2.1:7 user ops refused",
        json!({"source.ip": "192.0.2.1", "source.port": 7, "user.name": "ops"}),
    );
}

#[test]
fn a_parser_changes_no_identity_of_a_line_or_an_object_that_it_does_not_date() {
    let mut text_parser = build_parser(
        "select: {starts-with: 'bad '}\nmatch: {message: 'bad (?<user.name>.*)'}\nfields: {host.name: b, event.id: c}",
    );
    let mut object_parser = build_parser(
        "select: {has-field: who}\ndecode: json\nfields: {user.name: '{who}', event.id: c}",
    );
    let objects = [
        r#"{"who":"x"}"#,
        r#"{"who":"x","time":"2027-01-08T08:00:00.5Z"}"#,
    ];
    for (parser, message) in [(0, "bad x"), (1, objects[0]), (1, objects[1])] {
        let parser = if parser == 0 {
            &mut text_parser
        } else {
            &mut object_parser
        };
        let syslog = format!("Jan  8 09:00:00 h app[1]: {message}");
        let time = "2027-01-08T09:00:05.250Z";
        for line in [
            message.to_owned(),
            format!("{time} stdout F {message}"),
            wrap_in_filebeat(message, time),
            wrap_in_filebeat(&syslog, time),
            json!({"time": time, "stream": "stdout", "log": message}).to_string(),
            json!({"@timestamp": time, "message": message}).to_string(),
            json!({"@timestamp": time, "appname": "app", "level": "info", "message": message})
                .to_string(),
            json!({"__REALTIME_TIMESTAMP": "1799398800000000", "MESSAGE": message}).to_string(),
            syslog,
        ] {
            assert_fields(parser, &line, json!({"user.name": "x"}));
            let expected = get_identity(&mut Parser::default(), &line);
            assert_eq!(get_identity(parser, &line), expected, "{line}");
        }
    }
}

#[test]
fn a_line_with_its_own_time_is_one_event_on_every_path() {
    let mut parser = build_parser(
        "select: {starts-with: 'at '}\nmatch: {message: 'at (?<time>[^ ]+) .*'}\nfields: {'@timestamp': '{time}'}",
    );
    let line = "at 2027-01-08T08:00:00.5Z bad x";
    let (time_ms, fingerprint) = get_identity(&mut parser, line);
    assert_eq!(time_ms, Some(NOW_MS - 7_200_000));
    assert_eq!(fingerprint, get_identity(&mut Parser::default(), line).1);
    let relayed = format!("Jan  8 09:00:00 h app: {line}");
    for copy in [relayed, wrap_in_filebeat(line, "2027-01-08T09:00:05Z")] {
        assert_eq!(get_identity(&mut parser, &copy), (time_ms, fingerprint));
    }
}

/// The relayed forms are those of rsyslog 8.2302, with `RSYSLOG_SyslogProtocol23Format`.
#[test]
fn a_line_whose_first_word_a_relay_has_made_its_tag_is_the_same_event() {
    let packet = "input: in:ether1 out:(unknown 0), proto UDP, 192.0.2.7:4->10.0.0.1:5, len 40";
    let columns = "09:00:00,01,TRAFFIC,deny,2561,2027/01/08 09:00:00,192.0.2.7,10.0.0.1";
    let snare = "Jan 08 09:00:00 2027#0114771#011P#011N/A#011N/A#011Failure Audit#011DC1#011K#011#011\
        Account Information:  Account Name:  a Service Information:  Service Name: b Client Address: 192.0.2.7 \
        Client Port: 4 Failure Code: 0x18";
    let snare_tag = "MSWinEventLog#0113#011Security#0119#011Fri";
    let sasl = "warning: a[192.0.2.7]: SASL LOGIN authentication failed: x";
    let failure = "failure for user a from 192.0.2.7 via ssh";
    let mut parser = create_parser(get_builtin_parsers());
    for (first_word, tag, rest) in [
        ("postfix/submission/smtpd[7]:", "postfix 7", sasl),
        ("1,2027/01/08", "1,2027 -", columns),
        ("1,2027/01/08", "1,2027/01/08 -", columns),
        (snare_tag, &format!("{snare_tag} -"), snare),
        ("login", "login -", failure),
        ("user", "user -", "a logged in from 192.0.2.7 via ssh"),
        (
            "system,error",
            "system,error -",
            &format!("login {failure}"),
        ),
        ("firewall,info", "firewall,info -", packet),
        ("DROP", "DROP -", packet),
        ("DROP:", "DROP -", packet),
        ("drop", "drop -", &format!("wan {packet}")),
        (
            "192.0.2.7",
            "192.0.2.7 -",
            r#"- - [08/Jan/2027:09:00:00 +0000] "GET / HTTP/1.1" 404 1"#,
        ),
    ] {
        let direct = format!("<14>Jan  8 09:00:00 gate {first_word} {rest}");
        let relayed = format!("<14>1 2027-01-08T09:00:00+00:00 gate {tag} - -  {rest}");
        let action = parse_fields(&mut parser, &direct)["event.action"].clone();
        let expected = json!({"source.ip": "192.0.2.7", "event.action": action});
        assert_fields(&mut parser, &relayed, expected);
        let identity = get_identity(&mut parser, &direct);
        assert_eq!(get_identity(&mut parser, &relayed), identity, "{relayed}");
    }
    let quoted = format!("<14>1 2027-01-08T09:00:00Z web app - - - denied {packet}");
    assert_fields(&mut parser, &quoted, json!({"source.ip": null}));
}

/// V73, open. rsyslog sends `-` for the tag `/usr/sbin/dropbear`.
#[test]
#[should_panic(expected = "the relayed line has no address")]
fn a_relayed_line_whose_tag_was_a_path_has_its_fields() {
    let message = "Bad password attempt for 'ops' from 192.0.2.7:4";
    let mut parser = create_parser(get_builtin_parsers());
    let direct = format!("<14>Jan  8 09:00:00 gate /usr/sbin/dropbear[7]: {message}");
    assert_fields(&mut parser, &direct, json!({"source.ip": "192.0.2.7"}));
    let relayed = format!("<14>1 2027-01-08T09:00:00+00:00 gate - 7 - -  {message}");
    let fields = parse_fields(&mut parser, &relayed);
    assert_eq!(
        fields.get("source.ip"),
        Some(&json!("192.0.2.7")),
        "the relayed line has no address"
    );
}

/// Returns how many of the `lines` of one stream, each of the client 192.0.2.7, have `value` in `field`.
fn count_matching_lines(lines: [String; 2], field: &str, value: &str) -> usize {
    let mut parser = create_parser(get_builtin_parsers());
    let events = lines.map(|line| parse_fields(&mut parser, &line));
    assert_eq!(events[1]["source.ip"], "192.0.2.7");
    (events.iter())
        .filter(|fields| fields.get(field) == Some(&json!(value)))
        .count()
}

/// V57, open.
#[test]
#[should_panic(expected = "an FTD connection counts twice")]
fn the_start_and_the_end_of_an_ftd_connection_are_one_allow() {
    let lines = [430_002, 430_003].map(|message_id| format!(
        "Jan  8 09:00:00 gate %FTD-6-{message_id}: ConnectionID: 5, AccessControlRuleAction: Allow, \
         SrcIP: 192.0.2.7, DstIP: 10.0.0.1, SrcPort: 4000, DstPort: 22, Protocol: tcp"
    ));
    let allow_count = count_matching_lines(lines, "event.action", "allow");
    assert!(allow_count > 0);
    assert_eq!(allow_count, 1, "an FTD connection counts twice");
}

/// V57, open.
#[test]
#[should_panic(expected = "a Sophos connection counts twice")]
fn the_start_and_the_stop_of_a_sophos_connection_are_one_allow() {
    let lines = ["Start", "Stop"].map(|event| format!(
        "device_name=\"SFW\" timestamp=\"2027-01-08T09:00:00+0000\" log_type=\"Firewall\" log_subtype=\"Allowed\" \
         src_ip=192.0.2.7 dst_ip=10.0.0.1 src_port=4000 dst_port=22 con_event=\"{event}\" con_id=5"
    ));
    let allow_count = count_matching_lines(lines, "event.action", "allow");
    assert!(allow_count > 0);
    assert_eq!(allow_count, 1, "a Sophos connection counts twice");
}

/// Returns the number of failures in a new parser's first login: pam_unix fails, and `success` is in the next batch.
fn count_failures_of_first_login(success: &str) -> usize {
    let failure = "auth[4]: pam_unix(dovecot:auth): authentication failure; logname= uid=0 euid=0 tty=dovecot ruser=ops rhost=192.0.2.7";
    let lines = [failure, success].map(|message| format!("Jan  8 09:00:00 mx {message}"));
    count_matching_lines(lines, "event.outcome", "failure")
}

/// V53, open.
#[test]
#[should_panic(expected = "the first Dovecot login counts as a failure")]
fn the_first_dovecot_login_after_a_start_is_no_failure() {
    let success = "dovecot: imap-login: Login: user=<ops>, rip=192.0.2.7";
    assert_eq!(
        count_failures_of_first_login(success),
        0,
        "the first Dovecot login counts as a failure"
    );
}

/// V91, open.
#[test]
#[should_panic(expected = "the first SSSD login counts as a failure")]
fn the_first_sssd_login_after_a_start_is_no_failure() {
    let success = "auth[4]: pam_sss(dovecot:auth): authentication success; logname= uid=0 euid=0 tty=dovecot ruser=ops rhost=192.0.2.7 user=ops";
    assert_eq!(
        count_failures_of_first_login(success),
        0,
        "the first SSSD login counts as a failure"
    );
}

#[test]
fn the_exports_of_one_sign_in_are_one_event() {
    let mut parser = create_parser(get_builtin_parsers());
    let mut identify_export = |id: &str, code: u32, second: u32| {
        let properties = json!({"id": id, "createdDateTime": "2027-01-08T09:00:00Z",
            "userPrincipalName": "ops@example.com", "status": {"errorCode": code}});
        let time = format!("2027-01-08T09:01:0{second}Z");
        let export = json!({"time": time, "properties": properties});
        get_identity(&mut parser, &export.to_string())
    };
    let first = identify_export("a", 50126, 1);
    assert_eq!(identify_export("a", 50126, 2), first);
    assert_ne!(identify_export("b", 50126, 1), first);
    assert_ne!(identify_export("a", 0, 1), first);
}

/// The expected marks are the times and fingerprints that release 0.3.3 gives these lines.
#[test]
fn a_line_with_a_new_time_or_identity_records_its_previous_one() {
    let mut parser = create_parser(get_builtin_parsers());
    for line in [
        r#"device="SFW" date=2027-01-08 time=09:00:00 timezone="+03" log_type="Firewall""#,
        "CEF:0|V|P|1|1|deny|5|rt=Jan 08 2027 09:00:00 dtz=Asia/Singapore",
        "2027-01-08T09:00:01+08:00 relay CEF:0|V|P|1|1|deny|5|rt=Jan 08 2027 09:00:00",
        r#"{"id":"a","createdDateTime":"2027-01-08T09:00:00Z","userPrincipalName":"a","status":{"errorCode":0}}"#,
    ] {
        let (_, fingerprint) = get_identity(&mut Parser::default(), line);
        let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
        let marks = (event.iter_former_identities())
            .map(|former| (former.time_ms, former.get_fingerprint(0)));
        assert_eq!(
            Vec::from_iter(marks),
            [(NOW_MS - 3_600_000, fingerprint)],
            "{line}"
        );
    }
}

#[test]
fn a_mark_is_not_the_identity_of_an_equal_message_one_offset_later() {
    let mut parser = create_parser(get_builtin_parsers());
    for message in [
        "Jan  8 TIME mx sshd[4]: Invalid user a",
        r#"app: {"@timestamp":"2027-01-08 TIME","user.name":"a"}"#,
    ] {
        let [first, second] = ["08:00:00", "09:00:00"].map(|time| {
            format!("2027-01-08TTIME+01:00 mx {message}")
                .replace("TTIME", &format!("T{time}"))
                .replace("TIME", time)
        });
        let later_identity = get_identity(&mut parser, &second);
        let event = parser
            .parse_line(first.as_bytes(), NOW_MS)
            .unwrap()
            .unwrap();
        for former in event.iter_former_identities() {
            assert_ne!(
                (Some(former.time_ms), former.get_fingerprint(0)),
                later_identity,
                "{first}"
            );
        }
    }
}

#[test]
fn a_wrapped_sign_in_has_the_mark_of_the_bare_one() {
    let mut parser = create_parser(get_builtin_parsers());
    let sign_in = r#"{"id":"a","createdDateTime":"2027-01-08T09:00:00Z","userPrincipalName":"a","status":{"errorCode":0}}"#;
    let envelope = json!({"@timestamp": "2027-01-08T09:05:00Z", "message": sign_in, "log": {"offset": 0}, "agent": {"type": "filebeat"}});
    let lines = [
        sign_in.into(),
        format!("Jan  8 09:05:00 h entra: {sign_in}"),
        envelope.to_string(),
    ];
    let [bare, wrapped @ ..] = lines.map(|line| {
        let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
        event.iter_former_identities().next().unwrap()
    });
    assert_eq!(wrapped, [bare; 2]);
}

#[test]
fn a_restored_first_word_leaves_a_mark_with_the_identity_of_the_rest() {
    let mut parser = create_parser(get_builtin_parsers());
    let rest = "login failure for user a from 192.0.2.7 via ssh";
    let expected = get_identity(&mut parser, &format!("Jan  8 09:00:00 rt {rest}"));
    let line = format!("<14>1 2027-01-08T09:00:00Z rt system,error - - - {rest}");
    let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
    let former = event.iter_former_identities().next().unwrap();
    assert_eq!((Some(former.time_ms), former.get_fingerprint(0)), expected);
}

#[test]
fn a_declared_parser_runs_alone_and_a_parser_without_select_only_then() {
    let mut parser =
        build_parser("decode: csv\nseparator: ';'\nwhen: {1: a}\nfields: {user.name: '{2}'}");
    let line = r#"Jan  8 09:00:00 h deck: a;"b;""c""";d"#;
    assert_fields(&mut parser, line, json!({"user.name": null}));
    let settings: SourceSettings =
        serde_json::from_value(json!({"formats": {"deck": "parser:app"}})).unwrap();
    assert_eq!(json!(settings)["formats"]["deck"], "parser:app");
    parser.set_settings(Arc::new(settings));
    assert_fields(&mut parser, line, json!({"user.name": "b;\"c\""}));
    let line = r#"Jan  8 09:00:00 h deck: {"source.ip":"10.9.9.9"}"#;
    assert_fields(&mut parser, line, json!({"source.ip": null}));
}

#[test]
fn a_packs_parser_replaces_the_builtin_one_of_its_name() {
    let pack = compile_parser(&format!("name: mikrotik\nwhen: {{message: y}}\n{SAMPLES}")).unwrap();
    let line = "system,error login failure for user a from 192.0.2.1 via ssh";
    for (parsers, address) in [
        (get_builtin_parsers(), json!("192.0.2.1")),
        (pack.get_parsers(), Value::Null),
    ] {
        assert_fields(
            &mut create_parser(parsers),
            line,
            json!({"source.ip": address}),
        );
    }
}

#[test]
fn a_failure_that_pam_has_logged_counts_once() {
    let mut parser = create_parser(get_builtin_parsers());
    let line = "Jan  8 09:00:00 mx auth: pam_unix(dovecot:auth): authentication failure; logname= ruser=a rhost=192.0.2.1";
    assert_fields(&mut parser, line, json!({"event.outcome": "failure"}));
    for (address, outcome) in [("192.0.2.1", Value::Null), ("192.0.2.2", json!("failure"))] {
        let line = format!(
            "Jan  8 09:00:02 mx dovecot: imap-login: Disconnected (auth failed, 1 attempts): user=<a>, rip={address}"
        );
        assert_fields(
            &mut parser,
            &line,
            json!({"event.outcome": outcome, "source.ip": address}),
        );
    }
}

#[test]
fn spliced_samples_never_panic() {
    let sources = get_builtin_sources("builtin-parsers").unwrap();
    let samples = sources.iter().flat_map(|source| source.text.lines());
    let samples = Vec::from_iter(samples.filter_map(|line| {
        let quoted = line.strip_prefix("  - line: ")?;
        Some(
            quoted[1..quoted.len() - 1]
                .replace("\\t", "\t")
                .replace("\\\"", "\""),
        )
    }));
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut parser = create_parser(get_builtin_parsers());
    let mut recognised_count = 0;
    for _ in 0..20_000 {
        let mut line = samples.choose(&mut random).unwrap().clone().into_bytes();
        let start = random.random_range(0..line.len());
        let end = line
            .len()
            .min(start + [0, 1, 1000].choose(&mut random).unwrap());
        let token = ["é", "\"", "=", ",", " ", "\t", "\\", ""]
            .choose(&mut random)
            .unwrap();
        line.splice(start..end, token.bytes());
        if let Ok(Some(event)) = parser.parse_line(&line, NOW_MS) {
            recognised_count += usize::from(event.get_unrecognised_program().is_none());
        }
    }
    assert!(recognised_count > 5000, "{recognised_count}");
}

#[test]
fn a_line_that_a_parser_dates_carries_its_identity_without_the_parser() {
    let mut parser = build_parser(
        "select: {tags: [app]}\nmatch: {message: '(?<time>[^ ]+) bad'}\nfields: {'@timestamp': '{time}'}",
    );
    let line = "Jan  8 09:00:07 h app[1]: 2027-01-08T09:00:00Z bad";
    let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
    let former = event.iter_former_identities().next().unwrap();
    assert_eq!(
        (
            Some(former.time_ms),
            former.get_fingerprint(former.occurrence)
        ),
        get_identity(&mut Parser::default(), line)
    );
    let line = line.replace("09:00:07", "09:00:00");
    let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
    assert_eq!(event.iter_former_identities().count(), 0);
}
