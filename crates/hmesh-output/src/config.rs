//! The `[[output]]` sections of a configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use hmesh_alerts::MessageKind;
use hmesh_runtime::config::resolve_paths;
use serde::{Deserialize, Serialize};
use url::Url;

/// One destination for messages.
#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct OutputConfig {
    /// Identifies the output's durable queue. A new name receives every stored alert.
    pub name: String,
    /// The receiver.
    pub url: OutputUrl,
    /// The body of a webhook's requests, if that is not the alert's JSON.
    pub format: Option<WebhookFormat>,
    /// The lowest level that is sent. The default is `medium`, except that an output without a
    /// `format` gets every alert of a rule that is not built in.
    pub min_level: Option<String>,
    /// Additional request headers of a webhook.
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
    /// PEM certificates to trust instead of the system's roots.
    pub ca_file: Option<PathBuf>,
    /// The PEM certificate chain that a `relp+tls` or `syslog+tls` output presents to its receiver.
    pub certificate_file: Option<PathBuf>,
    /// The PEM private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
    /// The kinds of messages that are sent.
    #[serde(default = "list_default_kinds")]
    pub include: Vec<MessageKind>,
    /// A webhook's body, or the `subject` and `body` of an e-mail. Its strings are Jinja templates.
    pub template: Option<serde_json::Map<String, serde_json::Value>>,
    /// The sender of an e-mail.
    pub from: Option<String>,
    /// Its recipients.
    #[serde(default)]
    pub to: Vec<String>,
    /// The account at the mail server.
    pub user: Option<String>,
    /// The password of `user`.
    pub password: Option<String>,
}

fn list_default_kinds() -> Vec<MessageKind> {
    vec![MessageKind::Alerts]
}

/// It omits the fields that may hold secrets.
impl std::fmt::Debug for OutputConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "OutputConfig({:?})", self.name)
    }
}

impl OutputConfig {
    /// Checks the names of `outputs`, and makes their relative paths start at the directory of `config_path`.
    pub fn prepare_sections(outputs: &mut [Self], config_path: &Path) -> anyhow::Result<()> {
        let mut names = BTreeSet::new();
        for output in outputs {
            let (name, path) = (&output.name, config_path.display());
            ensure!(
                names.insert(name.clone()),
                "{path}: two outputs have the name {name:?}"
            );
            let paths = [
                &mut output.ca_file,
                &mut output.certificate_file,
                &mut output.key_file,
            ];
            resolve_paths(config_path, paths.into_iter().flatten());
        }
        Ok(())
    }

    /// Fails if a key does not apply to the protocol.
    pub(super) fn check_keys(&self) -> anyhow::Result<()> {
        let protocol = self.url.protocol;
        let is_webhook = protocol == Protocol::Webhook;
        ensure!(!self.include.is_empty(), "include is empty");
        ensure!(
            protocol.is_syslog_tls() || self.certificate_file.is_none() && self.key_file.is_none(),
            "certificate_file and key_file apply to relp+tls and syslog+tls only"
        );
        ensure!(
            is_webhook || self.headers.is_empty(),
            "headers apply to webhooks only"
        );
        ensure!(
            protocol.is_smtp()
                || self.to.is_empty() && [&self.from, &self.user, &self.password] == [&None; 3],
            "from, to, user and password apply to e-mail only"
        );
        ensure!(
            self.template.is_none() || protocol.is_smtp() || is_webhook && self.format.is_none(),
            "template applies only to e-mail, and to a webhook without format"
        );
        Ok(())
    }

    /// Returns a text that is equal on the servers that share this output's deliveries. A console's
    /// loopback address is its own receiver, unless that is a mail server.
    pub(super) fn format_address(&self, console_name: Option<&str>) -> String {
        let url = &self.url.url;
        if self.url.protocol.is_smtp() {
            return format!("{:?}", BTreeSet::from_iter(&self.to));
        }
        // A syslog URL's IPv4 address is parsed as an opaque host.
        let host = url.host_str().unwrap_or_default().to_ascii_lowercase();
        let is_local = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) => address.to_canonical().is_loopback() || address.is_unspecified(),
            Err(_) => host.trim_end_matches('.').rsplit('.').next() == Some("localhost"),
        };
        format!("{url} {}", console_name.filter(|_| is_local).unwrap_or(""))
    }
}

/// A service that needs a body of its own.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WebhookFormat {
    /// Splunk's HTTP Event Collector.
    SplunkHec,
    /// A Slack incoming webhook.
    Slack,
    /// A Microsoft Teams workflow that takes an Adaptive Card.
    Teams,
}

/// A URL whose scheme names a supported protocol.
#[derive(Clone, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct OutputUrl {
    pub(super) url: Url,
    pub(super) protocol: Protocol,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Protocol {
    Webhook,
    SyslogTcp,
    SyslogTls,
    SyslogUdp,
    Relp,
    RelpTls,
    Smtp,
    SmtpStartTls,
    SmtpTls,
}

impl Protocol {
    pub(super) fn is_relp(self) -> bool {
        matches!(self, Self::Relp | Self::RelpTls)
    }

    pub(super) fn is_smtp(self) -> bool {
        matches!(self, Self::Smtp | Self::SmtpStartTls | Self::SmtpTls)
    }

    /// Returns whether it carries syslog messages over TLS.
    pub(super) fn is_syslog_tls(self) -> bool {
        matches!(self, Self::SyslogTls | Self::RelpTls)
    }

    pub(super) fn is_acknowledged(self) -> bool {
        self == Self::Webhook || self.is_relp() || self.is_smtp()
    }
}

impl TryFrom<String> for OutputUrl {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let protocol = match text.split_once("://").map(|(scheme, _)| scheme) {
            Some("http" | "https") => Protocol::Webhook,
            Some("syslog+tcp") => Protocol::SyslogTcp,
            Some("syslog+tls") => Protocol::SyslogTls,
            Some("syslog+udp") => Protocol::SyslogUdp,
            Some("relp") => Protocol::Relp,
            Some("relp+tls") => Protocol::RelpTls,
            Some("smtp") => Protocol::Smtp,
            Some("smtp+starttls") => Protocol::SmtpStartTls,
            Some("smtps") => Protocol::SmtpTls,
            _ => bail!(
                "url must start with http://, https://, relp://, relp+tls://, syslog+tcp://, syslog+tls://, syslog+udp://, smtp://, smtp+starttls:// or smtps://"
            ),
        };
        let url = Url::parse(&text)?;
        ensure!(url.has_host(), "url has no host");
        Ok(Self { url, protocol })
    }
}

impl From<OutputUrl> for String {
    fn from(output_url: OutputUrl) -> Self {
        output_url.url.into()
    }
}
