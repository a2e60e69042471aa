//! Parsers that a rule pack defines. `hmesh-rules` reads their files; this module runs them.
//!
//! A parser sees only lines that no compiled format has recognised. It binds named values (regex
//! groups, decoded pairs or columns, and templates), and those with a dotted name become fields.

mod decode;
mod output;
mod pattern;
mod readings;
mod set;
mod template;

use bumpalo::collections::Vec as ArenaVec;

pub use self::decode::Decoder;
pub use self::output::{EventKind, check_constant, is_field_name};
pub use self::pattern::Pattern;
use self::readings::{Binding, clear_contested_values, have_overlap};
pub use self::set::{MAX_SELECTOR_COUNT, ParserSet, Selector};
pub use self::template::Template;
use crate::record::Record;

/// A longer message is not parsed, which bounds the time of one line.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// The definition of one format.
#[derive(Debug, Default)]
pub struct PackParser {
    /// The default `event.dataset`, and the name by which an input declares the parser.
    pub name: String,
    /// The lines that are tried without a declaration.
    pub selectors: Vec<Selector>,
    /// Splits the message into values before `common` is applied.
    pub decoder: Decoder,
    /// Must hold for every line.
    pub common: Case,
    /// If there are any, the first that holds applies after `common`.
    pub cases: Vec<Case>,
}

/// Conditions on a line's values, and the values that it gets if all of them hold.
#[derive(Debug, Default)]
pub struct Case {
    /// Each named value must equal one of the texts. An absent value is empty.
    pub equalities: Vec<(String, Vec<String>)>,
    /// Each named value must match one of the patterns, of which the first binds its groups.
    pub matches: Vec<(String, Vec<Pattern>)>,
    /// Each name is bound to the first of its templates that has a value.
    pub assignments: Vec<(String, Vec<Template>)>,
    /// Supplies the fields that classify the event.
    pub kind: Option<EventKind>,
    /// The PAM services that log the same attempts. See [`crate::service_logins`].
    pub pam_services: Vec<String>,
}

impl Case {
    /// Binds the case's groups in `scope` if its conditions hold, and otherwise leaves `scope` unchanged.
    fn bind_groups<'a>(&'a self, scope: &mut Scope<'a>, record: &Record<'a>) -> bool {
        let binding_count = scope.bindings.len();
        let holds = (self.equalities.iter()).all(|(name, texts)| {
            let value = scope.get_value(name, record);
            texts.iter().any(|text| text == value)
        }) && self.matches.iter().all(|(name, patterns)| {
            bind_first_pattern(patterns, scope.get_value(name, record), &mut scope.bindings)
        });
        if !holds {
            scope.bindings.truncate(binding_count);
        }
        holds
    }

    fn assign_values<'a>(&'a self, scope: &mut Scope<'a>, record: &Record<'a>) {
        for (name, templates) in &self.assignments {
            let mut values = templates.iter();
            let value = values.find_map(|template| template.render(scope, record));
            scope.bindings.extend(value.map(|value| (&**name, value)));
        }
    }

    /// Iterates over the name `group`, and those of the values that are assigned from it.
    fn iter_dependent_names<'a>(&'a self, group: &'a str) -> impl Iterator<Item = &'a str> {
        let assignments = self.assignments.iter().filter(move |(_, templates)| {
            (templates.iter().flat_map(Template::iter_names)).any(|name| name == group)
        });
        std::iter::once(group).chain(assignments.map(|(name, _)| &**name))
    }

    /// Iterates over the values whose patterns can give a client's text to a group.
    fn iter_exposed_names(&self) -> impl Iterator<Item = &str> {
        let is_exposed = |patterns: &[Pattern]| patterns.iter().any(Pattern::has_exposed_groups);
        (self
            .matches
            .iter()
            .filter(move |(_, patterns)| is_exposed(patterns)))
        .map(|(name, _)| &**name)
    }

    /// Returns whether a pattern of the case captures arbitrary text, which may be a client's.
    fn captures_free_text(&self) -> bool {
        let mut patterns = self.matches.iter().flat_map(|(_, patterns)| patterns);
        patterns.any(Pattern::captures_free_text)
    }
}

/// Appends the groups of the first of `patterns` that matches `text`, and returns whether there is one.
fn bind_first_pattern<'a>(
    patterns: &'a [Pattern],
    text: &'a str,
    bindings: &mut ArenaVec<'a, Binding<'a>>,
) -> bool {
    let (start, mut patterns) = (bindings.len(), patterns.iter());
    let Some(first) = patterns.find(|pattern| pattern.bind_groups(text, bindings)) else {
        return false;
    };
    let end = bindings.len();
    for rival in patterns.filter(|rival| first.has_exposed_groups() && rival.has_exposed_groups()) {
        rival.bind_groups(text, bindings);
        let (own, other) = bindings[start..].split_at_mut(end - start);
        clear_contested_values(own, other, |left, right| left == right);
        bindings.truncate(end);
    }
    true
}

/// The values of one line.
struct Scope<'a> {
    message: &'a str,
    /// The result of the decoder: pairs, or columns with an empty name.
    decoded: ArenaVec<'a, (&'a str, &'a str)>,
    /// A later binding hides an earlier one.
    bindings: ArenaVec<'a, Binding<'a>>,
}

impl<'a> Scope<'a> {
    /// Returns the value `name`, or an empty string. The record supplies JSON's fields and the header's.
    fn get_value(&self, name: &str, record: &Record<'a>) -> &'a str {
        if let Ok(number) = name.parse::<usize>() {
            let column = self.decoded.get(number.wrapping_sub(1));
            return column.map_or("", |(_, value)| value);
        }
        let mut values = self.bindings.iter().rev().chain(&self.decoded);
        match values.find(|(other, _)| *other == name) {
            Some((_, value)) => value,
            None if name == "message" => self.message,
            None => record.get(name),
        }
    }
}

impl PackParser {
    /// Adds the fields of the line to `record`. Returns `None`, and changes nothing, if it has another format.
    #[inline(never)]
    fn parse_message<'a>(&'a self, message: &'a str, record: &mut Record<'a>) -> Option<()> {
        (message.len() <= MAX_MESSAGE_BYTES).then_some(())?;
        let mut scope = Scope {
            message,
            decoded: self.decoder.split_message(message, record.arena),
            bindings: ArenaVec::with_capacity_in(16, record.arena),
        };
        self.common.bind_groups(&mut scope, record).then_some(())?;
        self.common.assign_values(&mut scope, record);
        let (mut case, mut cases) = (&self.common, self.cases.iter());
        if !self.cases.is_empty() {
            let common_count = scope.bindings.len();
            case = cases.find(|case| case.bind_groups(&mut scope, record))?;
            if case.iter_exposed_names().next().is_some() {
                self.compare_rivals(case, cases.as_slice(), common_count, &mut scope, record)?;
            }
            case.assign_values(&mut scope, record);
        }
        let kind = case.kind.or(self.common.kind);
        let pam_services = case.pam_services.iter().chain(&self.common.pam_services);
        output::add_fields(&self.name, kind, pam_services, &scope, record);
        Some(())
    }

    /// A client's text may make a line look like one of `case`, whose groups are the bindings from
    /// `common_count` on, although it is one of `rivals`. Clears the groups that such a case contests,
    /// and returns `None` if it has another outcome.
    fn compare_rivals<'a>(
        &'a self,
        case: &'a Case,
        rivals: &'a [Case],
        common_count: usize,
        scope: &mut Scope<'a>,
        record: &Record<'a>,
    ) -> Option<()> {
        let take_outcome = |case: &'a Case, scope: &mut Scope<'a>| {
            case.assign_values(scope, record);
            let kind = case.kind.or(self.common.kind);
            let outcome = output::find_outcome(kind, &scope.bindings[common_count..]);
            scope.bindings.truncate(common_count);
            outcome.filter(|_| case.captures_free_text())
        };
        let groups = record
            .arena
            .alloc_slice_copy(&scope.bindings[common_count..]);
        let outcome = take_outcome(case, scope);
        for rival in rivals {
            if rival.iter_exposed_names().next().is_none() || !rival.bind_groups(scope, record) {
                continue;
            }
            let iter_texts = |case: &'a Case| {
                (case.iter_exposed_names()).map(|name| scope.get_value(name, record))
            };
            if iter_texts(case).any(|own| iter_texts(rival).any(|other| have_overlap(own, other))) {
                clear_contested_values(groups, &scope.bindings[common_count..], |own, other| {
                    (case.iter_dependent_names(own))
                        .any(|name| rival.iter_dependent_names(other).any(|other| other == name))
                });
            }
            let outcomes = outcome.zip(take_outcome(rival, scope));
            (outcomes.is_none_or(|(own, other)| own == other)).then_some(())?;
        }
        scope.bindings.extend_from_slice(groups);
        Some(())
    }
}
