//! Parsers that a rule pack defines. `hmesh-rules` reads their files; this module runs them.
//!
//! A parser sees only lines that no compiled format has recognised. It binds named values (regex
//! groups, decoded pairs or columns, and templates), and those with a dotted name become fields.

mod decode;
mod output;
mod pattern;
mod set;
mod template;

use bumpalo::collections::Vec as ArenaVec;

pub use self::decode::Decoder;
pub use self::output::{EventKind, check_constant, is_field_name};
pub use self::pattern::Pattern;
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
    /// The PAM services whose own line about the same failure counts instead.
    pub pam_services: Vec<String>,
}

impl Case {
    /// Binds the case's values in `scope` if its conditions hold, and otherwise leaves `scope` unchanged.
    fn apply<'a>(&'a self, scope: &mut Scope<'a>, record: &Record<'a>) -> bool {
        let binding_count = scope.bindings.len();
        let holds = (self.equalities.iter()).all(|(name, texts)| {
            let value = scope.get_value(name, record);
            texts.iter().any(|text| text == value)
        }) && self.matches.iter().all(|(name, patterns)| {
            let value = scope.get_value(name, record);
            (patterns.iter()).any(|pattern| pattern.bind_groups(value, &mut scope.bindings))
        });
        if !holds {
            scope.bindings.truncate(binding_count);
            return false;
        }
        for (name, templates) in &self.assignments {
            let mut values = templates.iter();
            let value = values.find_map(|template| template.render(scope, record));
            scope.bindings.extend(value.map(|value| (&**name, value)));
        }
        true
    }

    /// Returns whether a pattern of the case captures arbitrary text, which may be a client's.
    fn captures_free_text(&self) -> bool {
        let mut patterns = self.matches.iter().flat_map(|(_, patterns)| patterns);
        patterns.any(Pattern::captures_free_text)
    }
}

/// The values of one line.
struct Scope<'a> {
    message: &'a str,
    /// The result of the decoder: pairs, or columns with an empty name.
    decoded: ArenaVec<'a, (&'a str, &'a str)>,
    /// A later binding hides an earlier one.
    bindings: ArenaVec<'a, (&'a str, &'a str)>,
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
        self.common.apply(&mut scope, record).then_some(())?;
        let common_count = scope.bindings.len();
        let mut cases = self.cases.iter();
        let case = match self.cases.is_empty() {
            true => &self.common,
            false => cases.find(|case| case.apply(&mut scope, record))?,
        };
        let kind = case.kind.or(self.common.kind);
        // A client's text may make a line look like one with another outcome.
        if case.captures_free_text() {
            let own_bindings = scope.bindings.split_off(common_count);
            let outcome = output::find_outcome(kind, &own_bindings);
            let mut rivals = cases.filter(|other| other.captures_free_text());
            let is_ambiguous = rivals.any(|other| {
                scope.bindings.truncate(common_count);
                other.apply(&mut scope, record) && {
                    let other_kind = other.kind.or(self.common.kind);
                    let bindings = &scope.bindings[common_count..];
                    output::find_outcome(other_kind, bindings)
                        .is_some_and(|other| outcome.is_some_and(|own| own != other))
                }
            });
            (!is_ambiguous).then_some(())?;
            scope.bindings.truncate(common_count);
            scope.bindings.extend(own_bindings);
        }
        let pam_services = case.pam_services.iter().chain(&self.common.pam_services);
        output::add_fields(&self.name, kind, pam_services, &scope, record);
        Some(())
    }
}
