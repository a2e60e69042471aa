//! A regular expression that matches a whole value, and binds only what has one reading.
//!
//! `.*` usually stands for text that a client chose, which can imitate the rest of the line. So such
//! a pattern is matched twice, with its wildcards greedy and with them lazy. A group whose two results
//! differ has no value.

use std::sync::OnceLock;

use bumpalo::collections::Vec as ArenaVec;
use regex_automata::Input;
use regex_automata::meta::{Config, Regex};
use regex_automata::util::primitives::NonMaxUsize;
use regex_syntax::hir::{Capture, Dot, Hir, HirKind, Look, Repetition};

const MAX_PATTERN_BYTES: usize = 4096;
const MAX_GROUP_COUNT: usize = 31;
const MAX_COMPILED_BYTES: usize = 256 << 10;
/// A relay may have cut the line inside a longer user name, just after an imitated address.
const MAX_USER_NAME_BYTES: usize = 256;

type Slots = [Option<NonMaxUsize>; 2 * (MAX_GROUP_COUNT + 1)];

#[derive(Debug)]
struct Group {
    name: Box<str>,
    index: usize,
    has_wildcard: bool,
}

/// A pattern of a parser.
#[derive(Debug)]
pub struct Pattern {
    syntax: Hir,
    /// The named groups, from left to right.
    groups: Vec<Group>,
    has_wildcard: bool,
    /// The greedy reading, and the lazy one if it differs. Most nodes never see most formats.
    regexes: OnceLock<Result<Vec<Regex>, String>>,
}

impl Pattern {
    /// Checks the syntax of `text`. The error is the reason for a refusal.
    pub fn parse(text: &str) -> Result<Self, String> {
        if text.len() > MAX_PATTERN_BYTES {
            return Err(format!("the pattern exceeds {MAX_PATTERN_BYTES} bytes"));
        }
        let mut builder = regex_syntax::ParserBuilder::new();
        let mut parser = builder.dot_matches_new_line(true).nest_limit(32).build();
        let syntax = parser.parse(text).map_err(|error| {
            let (reason, span) = match &error {
                regex_syntax::Error::Parse(error) => (error.kind().to_string(), error.span()),
                regex_syntax::Error::Translate(error) => (error.kind().to_string(), error.span()),
                _ => return format!("invalid pattern: {error}"),
            };
            format!("invalid pattern at column {}: {reason}", span.start.column)
        })?;
        if syntax.properties().explicit_captures_len() > MAX_GROUP_COUNT {
            return Err(format!("the pattern has over {MAX_GROUP_COUNT} groups"));
        }
        let mut groups = Vec::new();
        let has_wildcard = collect_groups(&syntax, &mut groups);
        Ok(Self {
            syntax,
            groups,
            has_wildcard,
            regexes: OnceLock::new(),
        })
    }

    /// Compiles the pattern now, and not at its first use. Fails if it is too large.
    pub fn compile(&self) -> Result<(), String> {
        self.get_regexes().as_ref().map(drop).map_err(Clone::clone)
    }

    /// Returns the names of the groups.
    pub fn iter_group_names(&self) -> impl Iterator<Item = &str> {
        self.groups.iter().map(|group| &*group.name)
    }

    /// Returns whether a wildcard, and so a client's text, may decide where a group lies.
    pub(super) fn has_exposed_groups(&self) -> bool {
        self.has_wildcard && !self.groups.is_empty()
    }

    pub(super) fn captures_free_text(&self) -> bool {
        self.groups.iter().any(|group| group.has_wildcard)
    }

    fn get_regexes(&self) -> &Result<Vec<Regex>, String> {
        self.regexes.get_or_init(|| {
            let mut readings = Vec::from([true, false].map(|is_greedy| {
                { let syntax = set_wildcard_greed(&self.syntax, is_greedy, true);
Hir::concat(vec![Hir::look(Look::Start), syntax, Hir::look(Look::End)]) }
            }));
            readings.dedup();
            let config = Config::new()
                .nfa_size_limit(Some(MAX_COMPILED_BYTES))
                .onepass_size_limit(Some(MAX_COMPILED_BYTES))
                .hybrid_cache_capacity(MAX_COMPILED_BYTES);
            let compile = |reading| {
                (Regex::builder().configure(config.clone()).build_from_hir(reading)).map_err(|_| {
                    format!("the pattern compiles to over {MAX_COMPILED_BYTES} bytes; use smaller counts, or `[0-9a-z]` in place of `\\w`")
                })
            };
            readings.iter().map(compile).collect()
        })
    }

    /// If the pattern matches all of `text`, appends the groups that took part to `bindings`.
    pub(super) fn bind_groups<'a>(
        &'a self,
        text: &'a str,
        bindings: &mut ArenaVec<'a, (&'a str, &'a str)>,
    ) -> bool {
        let Ok(regexes) = self.get_regexes() else {
            return false;
        };
        let mut readings: [Slots; 2] = [[None; _]; 2];
        let slot_count = 2 * regexes[0].captures_len();
        for (regex, slots) in regexes.iter().zip(&mut readings) {
            if (regex.search_slots(&Input::new(text), &mut slots[..slot_count])).is_none() {
                return false;
            }
        }
        let mut may_be_truncated = false;
        for group in &self.groups {
            let get_range = |slots: &Slots| {
                Some(slots[2 * group.index]?.get()..slots[2 * group.index + 1]?.get())
            };
            let range = get_range(&readings[0]);
            let is_unique = range == get_range(&readings[regexes.len() - 1]);
            if !is_unique || may_be_truncated {
                bindings.push((&group.name, ""));
            } else if let Some(range) = range {
                may_be_truncated |= is_user_name(&group.name) && range.len() > MAX_USER_NAME_BYTES;
                bindings.push((&group.name, &text[range]));
            }
        }
        true
    }
}

fn is_user_name(name: &str) -> bool {
    matches!(name, "user.name" | "winlog.event_data.TargetUserName")
}

fn is_wildcard(repetition: &Repetition) -> bool {
    *repetition.sub == Hir::dot(Dot::AnyChar)
}

/// Appends the named groups of `syntax` to `groups`, and returns whether it has a wildcard.
fn collect_groups(syntax: &Hir, groups: &mut Vec<Group>) -> bool {
    let position = groups.len();
    let mut has_wildcard =
        matches!(syntax.kind(), HirKind::Repetition(inner) if is_wildcard(inner));
    for child in syntax.kind().subs() {
        has_wildcard |= collect_groups(child, groups);
    }
    if let HirKind::Capture(capture) = syntax.kind()
        && let Some(name) = capture.name.clone()
    {
        let index = capture.index as usize;
        groups.insert(
            position,
            Group {
                name,
                index,
                has_wildcard,
            },
        );
    }
    has_wildcard
}

/// A wildcard for which `is_last` holds ends the pattern. It has one reading, so it is always greedy.
fn set_wildcard_greed(syntax: &Hir, is_greedy: bool, is_last: bool) -> Hir {
    let convert = |child: &Hir, is_last| set_wildcard_greed(child, is_greedy, is_last);
    match syntax.kind() {
        HirKind::Repetition(repetition) => Hir::repetition(Repetition {
            greedy: match is_wildcard(repetition) {
                true => is_greedy || is_last,
                false => repetition.greedy,
            },
            ..repetition.with(convert(
                &repetition.sub,
                is_last && repetition.max == Some(1),
            ))
        }),
        HirKind::Capture(capture) => Hir::capture(Capture {
            index: capture.index,
            name: capture.name.clone(),
            sub: Box::new(convert(&capture.sub, is_last)),
        }),
        HirKind::Concat(children) => {
            let numbered = children.iter().zip(1..);
            Hir::concat(
                numbered
                    .map(|(child, number)| convert(child, is_last && number == children.len()))
                    .collect(),
            )
        }
        HirKind::Alternation(children) => Hir::alternation(
            children
                .iter()
                .map(|child| convert(child, is_last))
                .collect(),
        ),
        _ => syntax.clone(),
    }
}
