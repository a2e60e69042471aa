//! Compares the program of each event's shape with the general program. The input is log lines,
//! optionally after a rule file and a zero byte; without one, the built-in pack applies.
//! Seed it with log files.

#![no_main]

use std::sync::LazyLock;

use hmesh_event::Parser;
use hmesh_rules::{MatchState, RulePack, RuleSource};

/// More than a state matches before it compiles a program.
const MIN_LINE_COUNT: usize = 40;

static BUILTIN_PACK: LazyLock<RulePack> =
    LazyLock::new(|| RulePack::compile(&hmesh_rules::get_default_sources()).unwrap());

libfuzzer_sys::fuzz_target!(|text: &str| {
    let (rules, log) = text.split_once('\0').unwrap_or(("", text));
    let source = RuleSource {
        path: "fuzz.yml".into(),
        text: rules.into(),
    };
    let own_pack = RulePack::compile(&[source]).ok();
    let pack = own_pack.as_ref().filter(|_| !rules.is_empty());
    let pack = pack.unwrap_or(&BUILTIN_PACK);
    let (mut parser, mut state) = (Parser::default(), MatchState::default());
    let line_count = MIN_LINE_COUNT + 2 * log.lines().count();
    for line in log.lines().cycle().take(line_count) {
        if let Ok(Some(event)) = parser.parse_line(line.as_bytes(), 0) {
            let expected = pack
                .match_event(&event, &mut MatchState::default())
                .to_vec();
            assert_eq!(pack.match_event(&event, &mut state), expected, "{line}");
        }
    }
});
