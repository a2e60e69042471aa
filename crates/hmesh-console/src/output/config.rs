//! The `[[output]]` sections of the console's configuration.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};
use url::Url;

/// One destination for alerts. It has no `Debug`, because `url` and `headers` may hold secrets.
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
}

impl Protocol {
    pub(super) fn is_relp(self) -> bool {
        matches!(self, Self::Relp | Self::RelpTls)
    }

    /// Returns whether it carries syslog messages over TLS.
    pub(super) fn is_syslog_tls(self) -> bool {
        matches!(self, Self::SyslogTls | Self::RelpTls)
    }

    pub(super) fn is_acknowledged(self) -> bool {
        self == Self::Webhook || self.is_relp()
    }
}

impl OutputUrl {
    /// Returns a text that is equal on the consoles that reach the same receiver with this URL.
    pub(super) fn format_address(&self, console_name: &str) -> String {
        // A syslog URL's IPv4 address is parsed as an opaque host.
        let host = self.url.host_str().unwrap_or_default().to_ascii_lowercase();
        let is_local = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) => address.to_canonical().is_loopback() || address.is_unspecified(),
            Err(_) => host.trim_end_matches('.').rsplit('.').next() == Some("localhost"),
        };
        format!("{} {}", self.url, if is_local { console_name } else { "" })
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
            _ => bail!(
                "url must start with http://, https://, relp://, relp+tls://, syslog+tcp://, syslog+tls:// or syslog+udp://"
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
