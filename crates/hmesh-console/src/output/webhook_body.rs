//! The request bodies of Splunk, Slack and Teams.
//!
//! An attacker chooses user names and domains, so the chat formats put an alert's text only in
//! elements that interpret no markup.

use hmesh_alerts::StoredAlert;
use serde_json::{Value, json};

use super::{WebhookFormat, format_title};

/// After escaping, a line stays within Slack's 3,000 characters for a section.
const MAX_LINE_CHARACTERS: usize = 590;

pub fn build_body(format: WebhookFormat, stored: &StoredAlert) -> Value {
    match format {
        WebhookFormat::SplunkHec => super::splunk::build_body(stored),
        WebhookFormat::Slack => {
            let lines = summarize_alert(stored).map(|line| {
                line.replace('&', "&amp;")
                    .replace('<', "&lt;")
                    .replace('>', "&gt;")
            });
            let blocks = lines.each_ref().map(|line| {
                let text = json!({"type": "plain_text", "text": line, "emoji": false});
                json!({"type": "section", "text": text})
            });
            json!({
                "text": lines[0],
                "blocks": blocks,
                "mrkdwn": false,
                "unfurl_links": false,
                "unfurl_media": false,
            })
        }
        WebhookFormat::Teams => {
            let mut blocks = summarize_alert(stored).map(|line| {
                let run = json!({"type": "TextRun", "text": line});
                json!({"type": "RichTextBlock", "inlines": [run]})
            });
            blocks[0]["inlines"][0]["weight"] = "bolder".into();
            json!({
                "type": "message",
                "attachments": [{
                    "contentType": "application/vnd.microsoft.card.adaptive",
                    "contentUrl": null,
                    "content": {
                        "$schema": "http://adaptivecards.io/schemas/adaptive-card.json",
                        "type": "AdaptiveCard",
                        "version": "1.2",
                        "body": blocks,
                    },
                }],
            })
        }
    }
}

/// Returns a heading and the further lines of a chat message.
fn summarize_alert(stored: &StoredAlert) -> [String; 5] {
    let alert = &stored.alert;
    let entity = Vec::from_iter(
        alert
            .entity
            .iter()
            .map(|(field, value)| format!("{field} = {value:?}")),
    );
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
    [
        format!("[{}] {}", alert.level, format_title(stored)),
        format!("Entity: {}", entity.join(", ")),
        format!("Score {score:.1} (threshold {threshold}) at {time}"),
        format!("Sites: {sites}. Nodes: {nodes}"),
        format!("Alert {}, {verification}", alert.id),
    ]
    .map(|line| match line.char_indices().nth(MAX_LINE_CHARACTERS) {
        Some((index, _)) => format!("{}…", &line[..index]),
        None => line,
    })
}
