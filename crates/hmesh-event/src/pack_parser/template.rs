//! Text with `{name}` in place of a value.

use bumpalo::collections::String as ArenaString;

use super::Scope;
use crate::record::Record;

/// The value of one field of a parser.
#[derive(Debug)]
pub struct Template {
    /// Literal text at the even indexes, and names at the odd ones.
    parts: Vec<String>,
}

impl Template {
    /// Parses `text`. The error is the reason for a refusal.
    pub fn parse(text: &str) -> Result<Self, String> {
        let (mut parts, mut rest) = (Vec::new(), text);
        while let Some((literal, tail)) = rest.split_once('{') {
            let name;
            (name, rest) = (tail.split_once('}'))
                .filter(|(name, _)| !name.is_empty() && !name.contains('{'))
                .ok_or_else(|| format!("expected a name and `}}` after `{{` in `{text}`"))?;
            parts.extend([literal, name].map(str::to_owned));
        }
        parts.push(rest.to_owned());
        Ok(Self { parts })
    }

    /// Returns the names of the values that the template reads.
    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().skip(1).step_by(2).map(String::as_str)
    }

    /// Returns the text, unless one of its values is empty, a dash or an unspecified address.
    pub(super) fn render<'a>(&'a self, scope: &Scope<'a>, record: &Record<'a>) -> Option<&'a str> {
        let get_value = |name| {
            Some(scope.get_value(name, record))
                .filter(|value| !matches!(*value, "" | "-" | "0.0.0.0" | "::"))
        };
        match &self.parts[..] {
            [literal] => Some(literal),
            [prefix, name, suffix] if prefix.is_empty() && suffix.is_empty() => get_value(name),
            parts => {
                let mut text = ArenaString::new_in(record.arena);
                for (index, part) in parts.iter().enumerate() {
                    text.push_str(if index % 2 == 0 {
                        part
                    } else {
                        get_value(part)?
                    });
                    (text.len() <= super::MAX_MESSAGE_BYTES).then_some(())?;
                }
                Some(text.into_bump_str())
            }
        }
    }
}
