//! The request bodies of Splunk, Slack and Teams.
//!
//! An attacker chooses user names and domains, so the chat formats put an alert's text only in
//! elements that interpret no markup.

use serde_json::{Value, json};

use super::WebhookFormat;
use super::text::LinkedMessage;

pub fn build_body(format: WebhookFormat, linked: &LinkedMessage) -> Value {
    match format {
        WebhookFormat::SplunkHec => super::splunk::build_body(linked),
        WebhookFormat::Slack => {
            let escape = |line: &str| {
                line.replace('&', "&amp;")
                    .replace('<', "&lt;")
                    .replace('>', "&gt;")
            };
            let lines = Vec::from_iter(linked.summarize().iter().map(|line| escape(line)));
            let texts = (lines.iter())
                .map(|line| json!({"type": "plain_text", "text": line, "emoji": false}));
            let link = format!("<{}|Open in hmesh>", escape(linked.url.as_str()));
            let texts = texts.chain([json!({"type": "mrkdwn", "text": link, "verbatim": true})]);
            let blocks = Vec::from_iter(texts.map(|text| json!({"type": "section", "text": text})));
            json!({
                "text": lines[0],
                "blocks": blocks,
                "mrkdwn": false,
                "unfurl_links": false,
                "unfurl_media": false,
            })
        }
        WebhookFormat::Teams => {
            let mut blocks = Vec::from_iter(linked.summarize().into_iter().map(|line| {
                let run = json!({"type": "TextRun", "text": line});
                json!({"type": "RichTextBlock", "inlines": [run]})
            }));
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
                        "actions": [{"type": "Action.OpenUrl", "title": "Open in hmesh", "url": linked.url}],
                    },
                }],
            })
        }
    }
}
