//! Correlation rules.

use hmesh_rules::{Condition, Correlation, CorrelationKind, CorrelationV1, MAX_NESTING_DEPTH};

use hmesh_rules::RulePack;

use crate::{assert_refused, build_source, compile_text, format_rule};

/// Returns the detection rules `a` and `b`, and a correlation `outer` whose section is on line 8.
fn format_pack(section: &str) -> String {
    let [a, b] = ["a", "b"].map(|name| format_rule(name, "[x]"));
    format!("{a}{b}name: outer\ncorrelation: {{timespan: 1h, {section}}}\n")
}

/// Returns a pack in which the correlation `level{n}` is `n` levels deep.
fn format_chain(depth: usize) -> String {
    let levels = (1..=depth).map(|level| format!("name: level{level}\ncorrelation: {{type: temporal, rules: level{}, timespan: 1m}}\n---\n", level - 1));
    format_rule("level0", "[x]") + &levels.collect::<String>()
}

#[test]
fn risk_score_resolves_weights_and_aliases() {
    let pack = compile_text(&format_pack(
        "type: risk_score, rules: [b, a, b], weights: {a: 15, b: 2.5}, half-life: 15m, condition: {gt: 99}, \
         group-by: [address], aliases: {address: {a: source.ip, b: client.ip}}",
    ))
    .unwrap();
    let correlation = &pack.correlations()[0];
    let rules: Vec<_> = correlation
        .rules
        .iter()
        .map(|rule| (&*rule.name, rule.weight, &*rule.group_by_fields[0].name))
        .collect();
    assert_eq!(rules, [("b", 2.5, "client.ip"), ("a", 15.0, "source.ip")]);
    assert_eq!(correlation.kind, CorrelationKind::RiskScore);
    assert_eq!(
        (correlation.timespan_ms, correlation.half_life_ms),
        (3_600_000, Some(900_000))
    );
    assert_eq!(
        correlation.condition,
        Condition {
            threshold: 99.0,
            is_inclusive: false
        }
    );
}

#[test]
fn temporal_rules_require_every_listed_rule() {
    for (section, expected_threshold) in [
        ("type: temporal_ordered, rules: [a, b, a]", 3.0),
        ("type: temporal, rules: [a, b, a]", 2.0),
        ("type: temporal, rules: [a, b], condition: {gte: 2}", 2.0),
        ("type: temporal, rules: [a, b], condition: a and b", 2.0),
    ] {
        let pack = compile_text(&format_pack(section)).unwrap();
        assert_eq!(
            pack.correlations()[0].condition.threshold,
            expected_threshold
        );
    }
}

#[test]
fn nested_rule_alerts_only_with_generate_at_either_level() {
    for (inside, top_level, expected) in [
        ("", "", false),
        (", generate: true", "", true),
        ("", "generate: true\n", true),
    ] {
        let text = format_pack(&format!(
            "type: temporal, rules: [inner, b], group-by: u{inside}"
        )) + top_level
            + "---\nname: inner\ncorrelation: {type: event_count, rules: a, group-by: [h, u], timespan: 1m, condition: {gte: 3}}";
        let pack = compile_text(&text).unwrap();
        let [outer, inner] = pack.correlations() else {
            panic!("expected two correlations")
        };
        assert_eq!((outer.is_alerting, inner.is_alerting), (true, expected));
        assert_eq!(outer.rules[0].nested.as_deref(), Some(inner));
        assert_refused(
            &text.replace("[h, u]", "[h]"),
            8,
            "nested correlation `inner` lacks `u`",
        );
    }
}

#[test]
fn invalid_correlations_are_refused() {
    for operator in ["lt", "lte", "eq", "neq"] {
        let section = format!("type: event_count, rules: a, condition: {{gte: 1, {operator}: 5}}");
        assert_refused(
            &format_pack(&section),
            8,
            &format!("`{operator}` is not monotone"),
        );
    }
    let risk = "type: risk_score, rules: [a, b], condition: {gte: 1}";
    for (section, reason) in [
        ("type: value_avg", "`value_avg` is not monotone"),
        (
            "type: value_percentile",
            "`value_percentile` is not monotone",
        ),
        (
            "type: temporal, rules: [a, b], condition: a and not b",
            "not monotone",
        ),
        (
            "type: temporal, rules: [a, b], condition: a",
            "lacks the listed rule `b`",
        ),
        (
            "type: temporal, rules: a, condition: a or b",
            "`b` in the condition is not a listed rule",
        ),
        (
            "type: temporal, rules: a, caps: {a: 1}",
            "only to type `risk_score`",
        ),
        (
            &format!("{risk}, half-life: 1m, weights: {{a: 1, b: 1}}, caps: {{a: 0}}"),
            "the cap of `a` must be positive",
        ),
        (
            "type: temporal, rules: a, group-by: u, site-local: {v: x}",
            "tests `v`, which is not in `group-by`",
        ),
        (
            "type: temporal, rules: a, group-by: u, site-local: {u|cidr: x}",
            "not a CIDR network",
        ),
        (
            "type: temporal, rules: [a, b], condition: {gte: 1}",
            "requires all 2",
        ),
        ("type: temporal, rules: [c]", "unknown rule `c`"),
        ("type: temporal, rules: []", "at least one rule"),
        ("type: temporal, rules: outer", "cycle"),
        (
            "type: temporal, rules: a, group_by: x",
            "unknown key `group_by`",
        ),
        (
            "type: value_sum, rules: a, condition: {gt: 1}",
            "exactly one `field`",
        ),
        (
            &format!("{risk}, weights: {{a: 1, b: 1}}"),
            "`half-life` is missing",
        ),
        (&format!("{risk}, half-life: 0m"), "positive integer"),
        (
            &format!("{risk}, half-life: 1m, weights: {{a: 1}}"),
            "`weights` lacks `b`",
        ),
        (
            &format!("{risk}, half-life: 1m, weights: {{a: 1, b: -1}}"),
            "must be positive",
        ),
    ] {
        assert_refused(&format_pack(section), 8, reason);
    }
}

#[test]
fn loading_and_deserialization_have_the_same_depth_limit() {
    assert_refused(
        &format_chain(MAX_NESTING_DEPTH + 1),
        3 * MAX_NESTING_DEPTH + 5,
        "nested over",
    );
    let pack = compile_text(&format_chain(MAX_NESTING_DEPTH)).unwrap();
    let deepest = pack.correlations().last().unwrap();
    let round_trip = |correlation: &Correlation| {
        serde_json::from_slice::<Correlation>(&serde_json::to_vec(correlation).unwrap())
            .map_err(|error| error.to_string())
    };
    assert_eq!(round_trip(deepest).as_ref(), Ok(deepest));
    let mut too_deep = deepest.clone();
    too_deep.rules[0].nested = Some(Box::new(deepest.clone()));
    assert!(round_trip(&too_deep).is_err());
}

#[test]
fn a_value_sum_rule_with_sigma_2_1_metadata_lists_a_rule_by_id() {
    let id = "6f1c2a54-0b7e-4c1d-9a35-2d8e7b90c4f1";
    let pack = compile_text(&format!(
        "title: Upload\nid: {id}\ndetection: {{selection: [x], condition: selection}}\n---\n\
         title: Large uploads\nstatus: test\ntaxonomy: sigma\ndate: 2027-01-08\nfalsepositives: [Backups]\n\
         correlation: {{type: value_sum, rules: [{id}], group-by: [User], timespan: 90m, condition: {{field: Size, gt: 2.5}}}}"
    ))
    .unwrap();
    let correlation = &pack.correlations()[0];
    assert_eq!(correlation.rules[0].name, id);
    assert_eq!(correlation.counted_fields, ["Size"]);
    assert_eq!(correlation.timespan_ms, 5_400_000);
}

#[test]
fn a_temporal_condition_with_or_becomes_alternatives() {
    for rules in ["rules: [a, b, c],", ""] {
        let text = format_rule("c", "[x]")
            + &format_pack(&format!(
                "type: temporal, {rules} condition: a and (b or c)"
            ));
        let pack = compile_text(&text).unwrap();
        assert_eq!(pack.correlations()[0].alternatives, [[0, 1], [0, 2]]);
        assert_eq!(pack.correlations()[0].condition.threshold, 2.0);
    }
}

#[test]
fn site_local_holds_if_one_of_its_selections_does() {
    let pack = compile_text(&format_pack(
        "type: temporal, rules: a, group-by: source.ip, \
         site-local: [{source.ip|cidr: 192.168.0.0/16}, {source.ip|cidr: 10.0.0.0/8, hmesh.uplink: satellite}]",
    )).unwrap();
    let bytes = postcard::to_stdvec(pack.correlations()[0].site_local.as_ref().unwrap()).unwrap();
    let site_local: hmesh_rules::SiteLocal = postcard::from_bytes(&bytes).unwrap();
    for (address, uplink, expected) in [
        ("192.168.1.5", "terrestrial", true),
        ("10.0.0.1", "satellite", true),
        ("10.0.0.1", "terrestrial", false),
        ("203.0.113.9", "satellite", false),
    ] {
        let fields = [("source.ip", address), ("hmesh.uplink", uplink)];
        assert_eq!(site_local.matches(&fields), expected, "{fields:?}");
    }
}

#[test]
fn nested_correlations_share_one_site_local() {
    let compile_nest = |outer: &str, inner: &str| {
        let outer = format_pack(&format!(
            "type: temporal, rules: inner, group-by: u, {outer}"
        ));
        compile_text(&format!(
            "{outer}---\nname: inner\ncorrelation: {{type: temporal, rules: a, group-by: [u, h], timespan: 1m, {inner}}}"
        ))
    };
    let stated = "site-local: {u: root}";
    for (outer, inner) in [(stated, ""), ("", stated), (stated, stated)] {
        for correlation in compile_nest(outer, inner).unwrap().correlations() {
            assert!(
                correlation
                    .site_local
                    .as_ref()
                    .unwrap()
                    .matches(&[("u", "root")])
            );
        }
    }
    for (outer, reason) in [(stated, "differs"), ("", "tests `h`")] {
        let error = compile_nest(outer, "site-local: {h: x}").unwrap_err();
        assert!(error.reason.contains(reason), "{error}");
    }
}

#[test]
fn the_version_1_encoding_is_frozen() {
    let pack = compile_text(&format_pack(
        "type: risk_score, rules: a, weights: {a: 2}, group-by: u, half-life: 1s, condition: {gte: 4}",
    )).unwrap();
    let correlation = &pack.correlations()[0];
    let expected = b"\x05outer\x05outer\x06medium\0\0\x01\x01a\0\0\0\0\0\0\0\x40\x01\x01u\0\0\0\
        \x01\x01u\0\x80\xba\xb7\x03\x01\xd0\x0f\0\0\0\0\0\0\x10\x40\x01\x01";
    assert_eq!(
        postcard::to_stdvec(&CorrelationV1::from(correlation.clone())).unwrap(),
        expected
    );
    let decoded: CorrelationV1 = postcard::from_bytes(expected).unwrap();
    assert_eq!(Correlation::from(decoded), *correlation);
}

#[test]
fn a_group_by_field_that_no_event_has_gives_a_warning() {
    for (field, expected_count) in [
        ("source.ip/24", 1),
        ("source.adress", 1),
        ("user.name|lower", 1),
        ("hmesh.node", 1),
        ("dns.question.name/2", 1),
        ("source.network", 0),
        ("source.geo.name", 0),
        ("hmesh.site", 0),
    ] {
        let pack = compile_text(&format_pack(&format!(
            "type: temporal, rules: [a, b], group-by: {field}"
        )))
        .unwrap();
        assert_eq!(pack.warnings().len(), expected_count, "{field}");
    }
}

#[test]
fn the_level_gives_findings_unless_single_source_overrides_it() {
    let compile = |top_level: &str, inside: &str| {
        compile_text(&format!(
            "{}name: count\n{top_level}\ncorrelation: {{type: event_count, rules: login, timespan: 1h, condition: {{gte: 2}}, {inside}}}",
            format_rule("login", "{a: b}")
        ))
    };
    for (top_level, inside, has_findings) in [
        ("", "", false),
        ("level: high", "", true),
        ("level: Critical", "", true),
        ("level: high", "single-source: ignore", false),
        ("level: low", "single-source: finding", true),
        ("single-source: finding", "", true),
    ] {
        let pack = compile(top_level, inside).unwrap();
        assert_eq!(
            pack.has_findings("count"),
            has_findings,
            "{top_level} {inside}"
        );
        assert_eq!(pack.find_recent_feature().is_none(), inside.is_empty());
    }
    let error = compile("", "single-source: alert").unwrap_err();
    assert_eq!(
        error.reason,
        "`single-source` must be `finding` or `ignore`, not `alert`"
    );
}

#[test]
fn respond_blocks_a_field_of_an_alerting_rule_without_evidence_of() {
    let compile = |top_level: &str, inside: &str, other_rule: &str| {
        compile_text(&format!(
            "{}name: count\n{top_level}\ncorrelation: {{type: event_count, group-by: source.ip, timespan: 1h, condition: {{gte: 2}}, {inside}}}{other_rule}",
            format_rule("login", "{a: b}")
        ))
    };
    let respond = "respond: {block: source.ip, duration: 4h}";
    for (top_level, inside) in [
        (respond, "rules: login"),
        ("", &*format!("rules: login, {respond}")),
    ] {
        let pack = compile(top_level, inside, "").unwrap();
        let response = &pack.get_responses()["count"];
        assert_eq!(
            (&*response.blocked_field, response.duration_ms),
            ("source.ip", 14_400_000)
        );
        assert_eq!(pack.find_recent_feature().is_some(), top_level.is_empty());
    }
    let format_other = |rule| {
        format!(
            "\n---\nname: other\ncorrelation: {{type: event_count, rules: {rule}, group-by: source.ip, timespan: 1h, condition: {{gte: 2}}}}"
        )
    };
    for (top_level, inside, other_rule, expected) in [
        (
            "respond: {block: user.name, duration: 4h}",
            "rules: login",
            "",
            "not in `group-by`",
        ),
        (
            "respond: {block: source.ip}",
            "rules: login",
            "",
            "duration",
        ),
        (
            "respond: {block: source.ip, duration: 400d}",
            "rules: login",
            "",
            "at most 366d",
        ),
        (
            "respond: {block: source.ip, for: 4h}",
            "rules: login",
            "",
            "unknown key `for`",
        ),
        (
            respond,
            "rules: login",
            &*format_other("count"),
            "needs alerts",
        ),
        (
            respond,
            "rules: [{evidence-of: other}]",
            &*format_other("login"),
            "cannot be used with `evidence-of`",
        ),
    ] {
        let reason = compile(top_level, inside, other_rule).unwrap_err().reason;
        assert!(reason.contains(expected), "{reason}");
    }
    let builtin = hmesh_rules::RulePack::compile(&hmesh_rules::get_default_sources()).unwrap();
    assert!(builtin.get_responses().is_empty());
}

#[test]
fn a_block_is_listed_under_the_event_s_field_and_a_response_that_cannot_work_is_refused() {
    let compile = |field: &str, section: &str| {
        compile_text(&format!(
            "name: logon\nlogsource: {{product: windows, service: security}}\ndetection: {{s: {{EventID: 4625}}, condition: s}}\n---\n\
             {}name: count\nrespond: {{block: '{field}', duration: 4h}}\n\
             correlation: {{type: event_count, group-by: ['{field}'], timespan: 1h, condition: {{gte: 2}}, {section}}}",
            format_rule("login", "{a: b}")
        ))
    };
    for (field, section, expected) in [
        ("IpAddress", "rules: logon", Ok("source.ip")),
        (
            "address",
            "rules: [logon, login], aliases: {address: {logon: IpAddress, login: source.ip}}",
            Ok("source.ip"),
        ),
        (
            "address",
            "rules: [logon, login], aliases: {address: {logon: IpAddress, login: destination.ip}}",
            Err("destination.ip and source.ip"),
        ),
        ("cs(Host)", "rules: login", Err("is not a name")),
    ] {
        match (compile(field, section), expected) {
            (Ok(pack), Ok(name)) => assert_eq!(pack.get_responses()["count"].listed_field, name),
            (Err(error), Err(text)) => assert!(error.to_string().contains(text), "{error}"),
            (result, _) => panic!("{field}, {section}: {:?}", result.err()),
        }
    }
}

#[test]
fn a_line_of_never_block_that_cannot_work_is_refused_unless_it_is_published() {
    let build_sources = |line: &str| {
        let text = format!("# exemptions\n{line}\n");
        let rule = build_source("test.yml", &format_rule("login", "{a: b}"));
        [build_source("lists/never_block.txt", &text), rule]
    };
    for line in [
        "192.0.2.10-192.0.2.20",
        "192.0.2.31 192.0.2.32",
        "192.0.2.41, 192.0.2.42",
        "198.51.100.*",
        "198.51.100.x",
        "198.18.0.0/255.255.0.0",
        "192.0.2.51#dns",
        "192.0.2.51 gateway.example",
        "192.0.2.0/33",
        "192.0.2.256",
        "192.0.2.1:53",
        "[2001:db8::1]",
        "2001:db8:::1",
        "*.example.com",
        "root # the administrator",
        "gateway 192.0.2.1",
        "gateway,192.0.2.0/24",
        "00:1a:2b:3c:4d:5e 00:1a:2b:3c:4d:5f",
    ] {
        let error = RulePack::compile(&build_sources(line)).expect_err(line);
        assert!(error.to_string().contains("never_block.txt:2"), "{error}");
        assert!(RulePack::compile_published(&build_sources(line)).is_ok());
    }
    for line in [
        "192.0.2.1 # DNS",
        "2001:DB8::/32",
        "::ffff:192.0.2.1",
        "CORP\\Kim Berg",
        "kim@example.com",
        "1.2.0.192.in-addr.arpa",
        "192.0.2.1-static.example.com",
        "00:1a:2b:3c:4d:5e",
        "0011.2233.4455",
        "16:27:ac:a5:76:28:2d:36:63:1b:56:4d:eb:df:a6:48",
        "root@10.1.2.3",
        "curl/8.5.0",
    ] {
        assert!(RulePack::compile(&build_sources(line)).is_ok(), "{line}");
    }
}

#[test]
fn addresses_are_equivalent_only_under_a_site_local_of_networks() {
    for (selection, expected) in [
        (
            "{u|cidr: 10.0.0.0/8, hmesh.site|contains: a}",
            Some("10.0.0.0"),
        ),
        (
            "[{u|cidr|neq: 10.1.2.0/31}, {u|cidr: '::/0'}]",
            Some("10.1.2.2"),
        ),
        ("{hmesh.uplink: satellite}", Some("0.0.0.0")),
        ("[{u|cidr: 10.0.0.0/8}, {u|endswith: '.3'}]", None),
        ("{u|re: '3$'}", None),
        ("{hmesh.site|fieldref: u}", None),
    ] {
        let correlation = format!("type: temporal, rules: a, group-by: u, site-local: {selection}");
        let pack = compile_text(&format_pack(&correlation)).unwrap();
        let site_local = pack.correlations()[0].site_local.as_ref().unwrap();
        let actual = site_local.find_equivalent_address("u", [10, 1, 2, 3].into());
        assert_eq!(
            actual,
            expected.map(|text| text.parse().unwrap()),
            "{selection}"
        );
    }
}
