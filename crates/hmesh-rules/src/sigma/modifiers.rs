//! Turns one `field|modifier|…: values` entry into an expression.

use std::cmp::Ordering;
use std::net::IpAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ipnet::IpNet;

use super::pcre::translate_pattern;
use super::yaml::{Node, Value};
use crate::error::LineError;
use crate::expression::{
    ComparableRegex, Expression, Literal, Position, Predicate, TimePart, get_number_bits,
    parse_number,
};
use crate::pattern::Pattern;
use crate::required_literals::find_required_literals;

/// From here on, different integers share an `f64`, so they are compared as text.
const MAX_EXACT_NUMBER: f64 = (1u64 << 53) as f64;

/// How the values of an entry are interpreted.
#[derive(Clone, Copy, PartialEq)]
enum ValueType {
    Text,
    FieldReference,
    Regex,
    Network,
    Number,
    Exists,
}

#[derive(Clone, Copy)]
enum Encoding {
    Base64,
    Base64Offset,
    Utf16 {
        is_big_endian: bool,
        has_byte_order_mark: bool,
    },
}

#[derive(Default)]
struct Modifiers<'a> {
    key: &'a str,
    field: Option<&'a str>,
    value_type: Option<ValueType>,
    position: Option<Position>,
    orderings: Option<&'static [Ordering]>,
    time_part: Option<TimePart>,
    encodings: Vec<Encoding>,
    regex_flags: String,
    requires_all: bool,
    is_negated: bool,
    is_cased: bool,
    has_windash: bool,
    has_placeholders: bool,
}

/// Parses an entry of a selection, whose placeholders are already expanded. A `key` without a field
/// name gives keywords.
pub(crate) fn parse_entry(key: &str, node: &Node) -> Result<Expression, LineError> {
    let modifiers =
        Modifiers::parse(key).map_err(|reason| node.build_error(format!("`{key}`: {reason}")))?;
    let values = node
        .as_list()
        .iter()
        .map(|value| modifiers.parse_value(value));
    let operands = values.collect::<Result<Vec<_>, _>>()?;
    let expression = if operands.is_empty() && modifiers.has_placeholders {
        Expression::any_of([])
    } else if operands.is_empty() {
        // pySigma reads an empty list as null.
        modifiers.parse_value(&Node {
            line: node.line,
            value: Value::Null,
        })?
    } else if modifiers.requires_all {
        Expression::all_of(operands)
    } else {
        Expression::any_value_of(modifiers.field, operands)
    };
    Ok(if modifiers.is_negated {
        !expression
    } else {
        expression
    })
}

/// Sets `option`, and fails if an earlier modifier set it to something else.
fn set_once<T: PartialEq + Copy>(
    option: &mut Option<T>,
    value: T,
    name: &str,
) -> Result<(), String> {
    match option.replace(value) {
        Some(previous) if previous != value => {
            Err(format!("`{name}` conflicts with an earlier modifier"))
        }
        _ => Ok(()),
    }
}

impl<'a> Modifiers<'a> {
    fn parse(key: &'a str) -> Result<Self, String> {
        let mut parts = key.split('|');
        let field = parts.next().filter(|name| !name.is_empty());
        let mut modifiers = Self {
            key,
            field,
            ..Self::default()
        };
        parts.try_for_each(|name| modifiers.add_modifier(name))?;
        let value_type = modifiers.value_type.unwrap_or(ValueType::Text);
        let compares_text = matches!(value_type, ValueType::Text | ValueType::FieldReference);
        if !compares_text && (modifiers.position.is_some() || modifiers.is_cased) {
            return Err(
                "`contains`, `startswith`, `endswith` and `cased` apply only to text".into(),
            );
        }
        if field.is_none() && !matches!(value_type, ValueType::Text | ValueType::Regex) {
            return Err("the modifier needs a field name".into());
        }
        Ok(modifiers)
    }

    fn add_modifier(&mut self, name: &str) -> Result<(), String> {
        use Ordering::{Equal, Greater, Less};
        let mut set_orderings =
            |orderings| set_once(&mut self.orderings, orderings, name).map(|()| ValueType::Number);
        let mut set_time_part =
            |part| set_once(&mut self.time_part, part, name).map(|()| ValueType::Number);
        let mut add_encoding = |encoding| {
            self.encodings.push(encoding);
            ValueType::Text
        };
        let value_type = match name {
            "contains" => return set_once(&mut self.position, Position::Anywhere, name),
            "startswith" => return set_once(&mut self.position, Position::Prefix, name),
            "endswith" => return set_once(&mut self.position, Position::Suffix, name),
            "all" | "neq" | "cased" | "expand" => {
                self.has_placeholders |= name == "expand";
                self.requires_all |= name == "all";
                self.is_negated |= name == "neq";
                self.is_cased |= name == "cased";
                return Ok(());
            }
            "windash" => {
                self.has_windash = true;
                ValueType::Text
            }
            "i" | "m" | "s" | "ignorecase" | "multiline" | "dotall" => {
                if self.value_type != Some(ValueType::Regex) {
                    return Err(format!("`{name}` must follow `re`"));
                }
                let flag = if name == "dotall" { "s" } else { &name[..1] };
                self.regex_flags += &format!("(?{flag})");
                ValueType::Regex
            }
            "re" => ValueType::Regex,
            "cidr" => ValueType::Network,
            "exists" => ValueType::Exists,
            "fieldref" => ValueType::FieldReference,
            "base64" => add_encoding(Encoding::Base64),
            "base64offset" => add_encoding(Encoding::Base64Offset),
            "wide" | "utf16le" | "utf16be" | "utf16" => add_encoding(Encoding::Utf16 {
                is_big_endian: name == "utf16be",
                has_byte_order_mark: name == "utf16",
            }),
            "lt" => set_orderings(&[Less])?,
            "lte" => set_orderings(&[Less, Equal])?,
            "gt" => set_orderings(&[Greater])?,
            "gte" => set_orderings(&[Greater, Equal])?,
            "minute" => set_time_part(TimePart::Minute)?,
            "hour" => set_time_part(TimePart::Hour)?,
            "day" => set_time_part(TimePart::Day)?,
            "week" => set_time_part(TimePart::Week)?,
            "month" => set_time_part(TimePart::Month)?,
            "year" => set_time_part(TimePart::Year)?,
            _ => return Err(format!("unknown modifier `{name}`")),
        };
        if self.encodings.len() > 4 {
            return Err("over 4 encoding modifiers".into());
        }
        set_once(&mut self.value_type, value_type, name)
    }

    fn parse_value(&self, node: &Node) -> Result<Expression, LineError> {
        let is_equality =
            self.field.is_some() && self.value_type.is_none() && self.position.is_none();
        let build_atom = |predicate| Expression::from_predicate(self.field, predicate);
        match &node.value {
            Value::Null if is_equality => {
                return Ok(build_atom(Predicate::Null {
                    includes_objects: false,
                }));
            }
            Value::Scalar {
                text,
                is_plain: true,
            } if is_equality => {
                if let Some(literals) = parse_number_literals(text) {
                    return Ok(build_atom(Predicate::AnyLiteral(literals)));
                }
            }
            _ => {}
        }
        let text = node.as_text(self.key)?;
        let result = match self.value_type.unwrap_or(ValueType::Text) {
            ValueType::Text => self.parse_text(text),
            ValueType::Regex => self.parse_regex(text),
            ValueType::Network => parse_network(text)
                .map(|network| build_atom(Predicate::AnyLiteral(vec![Literal::Network(network)])))
                .ok_or_else(|| format!("`{text}` is not a CIDR network")),
            ValueType::Exists if node.as_boolean(self.key)? => Ok(build_atom(Predicate::Exists)),
            ValueType::Exists => Ok(!build_atom(Predicate::Exists)),
            ValueType::Number => Ok(build_atom(Predicate::Compare {
                time_part: self.time_part,
                uses_event_time: self.time_part.is_some() && self.field == Some("@timestamp"),
                orderings: self.orderings.unwrap_or(&[Ordering::Equal]),
                bound_bits: get_number_bits(node.as_number(self.key)?),
            })),
            ValueType::FieldReference => Ok(build_atom(Predicate::FieldReference {
                other: text.into(),
                position: self.position.unwrap_or(Position::Whole),
                is_cased: self.is_cased,
            })),
        };
        result.map_err(|reason| node.build_error(format!("`{}`: {reason}", self.key)))
    }

    fn parse_text(&self, text: &str) -> Result<Expression, String> {
        let mut pattern = Pattern::parse(text);
        if self.has_windash {
            pattern.apply_windash();
        }
        let patterns = if self.encodings.is_empty() {
            vec![pattern]
        } else {
            self.encode_pattern(&pattern)?
        };
        let default_position = if self.field.is_some() {
            Position::Whole
        } else {
            Position::Anywhere
        };
        let position = self.position.unwrap_or(default_position);
        let operands = patterns
            .into_iter()
            .map(|pattern| pattern.into_expression(self.field, position, self.is_cased));
        Ok(Expression::any_value_of(self.field, operands.collect()))
    }

    fn encode_pattern(&self, pattern: &Pattern) -> Result<Vec<Pattern>, String> {
        let mut values: Vec<_> = pattern
            .list_spellings()?
            .into_iter()
            .map(String::into_bytes)
            .collect();
        for encoding in &self.encodings {
            values = values
                .iter()
                .flat_map(|value| encoding.encode(value))
                .collect();
        }
        let to_pattern = |value: &Vec<u8>| match str::from_utf8(value) {
            Ok("") => Err("the value is too short to encode".to_owned()),
            Ok(text) => Ok(Pattern::from_plain_text(text)),
            Err(_) => {
                Err("the UTF-16 value is not text; add `base64` or `base64offset`".to_owned())
            }
        };
        values.iter().map(to_pattern).collect()
    }

    fn parse_regex(&self, text: &str) -> Result<Expression, String> {
        let source = format!("{}{}", self.regex_flags, translate_pattern(text));
        let regex = regex::Regex::new(&source).map_err(|error| {
            // The last line is the cause; the others draw the pattern.
            let message = error.to_string();
            let cause = message
                .lines()
                .last()
                .unwrap_or_default()
                .trim_start_matches("error: ");
            format!("invalid regular expression `{text}`: {cause}")
        })?;
        let required = regex_syntax::parse(&source)
            .ok()
            .and_then(|hir| find_required_literals(&hir));
        let precondition = required.map(|texts| {
            Predicate::AnyLiteral(
                texts
                    .into_iter()
                    .map(|text| Literal::Text(text, Position::Anywhere))
                    .collect(),
            )
        });
        let predicates = precondition
            .into_iter()
            .chain([Predicate::Regex(ComparableRegex(regex))]);
        Ok(Expression::all_of(predicates.map(|predicate| {
            Expression::from_predicate(self.field, predicate)
        })))
    }
}

impl Encoding {
    fn encode(self, value: &[u8]) -> Vec<Vec<u8>> {
        match self {
            Self::Base64 => vec![BASE64.encode(value).into_bytes()],
            // Keeps the characters whose six bits all come from `value`, at each alignment.
            Self::Base64Offset => (0..3usize)
                .map(|offset| {
                    let encoded = BASE64.encode([&[0, 0][..offset], value].concat());
                    let range = (offset * 8).div_ceil(6)..(offset + value.len()) * 8 / 6;
                    encoded.as_bytes().get(range).unwrap_or_default().to_vec()
                })
                .collect(),
            Self::Utf16 {
                is_big_endian,
                has_byte_order_mark,
            } => {
                let text = String::from_utf8_lossy(value);
                let units = has_byte_order_mark
                    .then_some(0xfeff)
                    .into_iter()
                    .chain(text.encode_utf16());
                let to_bytes = if is_big_endian {
                    u16::to_be_bytes
                } else {
                    u16::to_le_bytes
                };
                vec![units.flat_map(to_bytes).collect()]
            }
        }
    }
}

/// A YAML number matches the same number, and its own spelling (`0x1F`, `007`).
fn parse_number_literals(text: &str) -> Option<Vec<Literal>> {
    let number = match text.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok()? as f64,
        None => parse_number(text)?,
    };
    let mut literals = vec![Literal::Number(get_number_bits(number))];
    if text.starts_with("0x") {
        literals.push(Literal::Text(text.to_ascii_lowercase(), Position::Whole));
    }
    (number.abs() < MAX_EXACT_NUMBER).then_some(literals)
}

/// Parses a network or a single address. IPv4-mapped networks become IPv4, as addresses do.
fn parse_network(text: &str) -> Option<IpNet> {
    let network = text
        .parse()
        .or_else(|_| text.parse::<IpAddr>().map(IpNet::from))
        .ok()?
        .trunc();
    match network.addr().to_canonical() {
        address if address == network.addr() => Some(network),
        address => IpNet::new(address, network.prefix_len().checked_sub(96)?).ok(),
    }
}
