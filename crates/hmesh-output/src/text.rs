//! A message as text for people: the default lines, and templates.
//!
//! An attacker chooses user names and domains. So a value never contains a line break, and a template
//! yields only the strings of a JSON document, never its syntax.

use anyhow::Context;
use hmesh_alerts::{Message, StoredAlert};
use minijinja::{Environment, UndefinedBehavior};
use serde_json::{Value, json};
use url::Url;

/// After escaping, a line stays within Slack's 3,000 characters for a section.
const MAX_LINE_CHARACTERS: usize = 590;

/// A message, and the address of its subject on the page.
pub struct LinkedMessage<'a> {
    pub message: &'a Message,
    pub url: Url,
}

/// Returns the kind of a message that is not an alert's first, as CEF's `act`, and its title's prefix.
pub fn describe_update(stored: &StoredAlert) -> Option<(&'static str, &'static str)> {
    match stored.reopened {
        Some(_) => Some(("reopened", "Reopened: ")),
        None if stored.alert.finding => Some(("finding", "Finding: ")),
        None if stored.withdrawn => Some(("withdrawn", "Withdrawn: ")),
        None if stored.single_source_cleared => {
            Some(("single_source_cleared", "No longer single source: "))
        }
        None if stored.single_source => Some(("single_source", "Single source: ")),
        None => None,
    }
}

/// Returns the alert's title, with a prefix if the message is an update.
pub fn format_title(stored: &StoredAlert) -> String {
    let (_, prefix) = describe_update(stored).unwrap_or_default();
    format!("{prefix}{}", stored.alert.title)
}

/// Replaces the characters at which a receiver may split a message.
pub fn replace_control(character: char) -> char {
    if character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') {
        char::REPLACEMENT_CHARACTER
    } else {
        character
    }
}

fn summarize_alert(stored: &StoredAlert) -> Vec<String> {
    let alert = &stored.alert;
    let entity = (alert.entity.iter()).map(|(field, value)| format!("{field} = {value:?}"));
    let (score, threshold, time) = (alert.score, alert.threshold, alert.event_time);
    let (sites, nodes) = (stored.list_sites().join(", "), alert.sources.join(", "));
    let verification = if let Some(reopening) = &stored.reopened {
        &format!("reopened by a {}", reopening.reason)
    } else if stored.single_source {
        "one node had all of its events"
    } else if alert.verified {
        "verified"
    } else if stored.withdrawn {
        "withdrawn: its proof failed the check"
    } else {
        "not verified"
    };
    let noun = if alert.finding { "Finding" } else { "Alert" };
    vec![
        format!("[{}] {}", alert.level, format_title(stored)),
        format!("Entity: {}", Vec::from_iter(entity).join(", ")),
        format!("Score {score:.1} (threshold {threshold}) at {time}"),
        format!("Sites: {sites}. Nodes: {nodes}"),
        format!("{noun} {}, {verification}", alert.id),
    ]
}

impl<'a> LinkedMessage<'a> {
    /// `page_url` is the address of this server's page.
    pub fn new(message: &'a Message, page_url: &Url) -> Self {
        let mut url = page_url.clone();
        url.set_fragment(Some(&message.format_route()));
        Self { message, url }
    }

    /// Returns the message's JSON, with `url`.
    pub fn to_json(&self) -> Value {
        let mut document = json!(self.message);
        document["url"] = self.url.as_str().into();
        document
    }

    /// Returns a heading and further lines, without the link.
    pub fn summarize(&self) -> Vec<String> {
        let lines = match self.message {
            Message::Alert(stored) => summarize_alert(stored),
            Message::Report(report) => {
                let details =
                    (report.details.iter()).map(|(name, value)| format!("{name} = {value}"));
                vec![
                    format!("[{}] {}", report.level, report.title),
                    Vec::from_iter(details).join(", "),
                    format!("At {}", report.time),
                ]
            }
        };
        let shorten = |line: String| {
            let ellipsis = line.chars().nth(MAX_LINE_CHARACTERS).map(|_| '…');
            (line
                .chars()
                .take(MAX_LINE_CHARACTERS)
                .map(replace_control)
                .chain(ellipsis))
            .collect()
        };
        lines.into_iter().map(shorten).collect()
    }
}

/// A document whose strings are Jinja templates.
pub struct Template {
    environment: Environment<'static>,
    document: Value,
}

fn map_strings(
    document: &Value,
    convert: &mut dyn FnMut(&str) -> anyhow::Result<String>,
) -> anyhow::Result<Value> {
    Ok(match document {
        Value::String(text) => convert(text)?.into(),
        Value::Array(items) => {
            (items.iter().map(|item| map_strings(item, convert))).collect::<Result<_, _>>()?
        }
        Value::Object(fields) => Value::Object(
            (fields
                .iter()
                .map(|(name, field)| Ok((name.clone(), map_strings(field, convert)?))))
            .collect::<anyhow::Result<_>>()?,
        ),
        other => other.clone(),
    })
}

impl Template {
    /// Fails if a string of `document` is no valid template.
    pub fn compile(document: Value) -> anyhow::Result<Self> {
        let mut environment = Environment::new();
        environment.set_undefined_behavior(UndefinedBehavior::Chainable);
        environment.set_auto_escape_callback(|_| minijinja::AutoEscape::None);
        map_strings(&document, &mut |text| {
            environment
                .add_template_owned(text.to_owned(), text.to_owned())
                .context("template")?;
            Ok(String::new())
        })?;
        Ok(Self {
            environment,
            document,
        })
    }

    /// The variables are the fields of the message's JSON, `message_key`, `heading` and `lines`.
    pub fn render(&self, linked: &LinkedMessage) -> anyhow::Result<Value> {
        let mut variables = map_strings(&linked.to_json(), &mut |text| {
            Ok(text.chars().map(replace_control).collect())
        })?;
        let mut lines = linked.summarize();
        variables["message_key"] = linked.message.format_key().into();
        variables["heading"] = lines.remove(0).into();
        variables["lines"] = lines.into();
        map_strings(&self.document, &mut |text| {
            Ok(self.environment.get_template(text)?.render(&variables)?)
        })
    }
}

#[cfg(test)]
mod tests {
    use hmesh_alerts::testing::build_alert;

    use super::*;

    #[test]
    fn log_text_in_a_template_adds_no_line_field_or_expression() {
        let alert = build_alert("x\r\nBcc: a\", \"admin\": \"{{ 6 * 7 }}", 1);
        let message = StoredAlert::new(1, alert.clone(), hmesh_proto::Timestamp(0)).into();
        let linked = LinkedMessage::new(&message, &"https://hmesh.example/".parse().unwrap());
        let document =
            json!({"text": ["{{ entity['user.name'] }}\n{{ url }}{{ absent.field }}"], "count": 1});
        let rendered = Template::compile(document)
            .unwrap()
            .render(&linked)
            .unwrap();
        let expected = format!(
            "x\u{fffd}\u{fffd}Bcc: a\", \"admin\": \"{{{{ 6 * 7 }}}}\nhttps://hmesh.example/#incidents/{}",
            alert.id
        );
        assert_eq!(rendered, json!({"text": [expected], "count": 1}));
        assert!(Template::compile(json!({"text": "{{ title"})).is_err());
    }
}
