//! The `[ingest]` and `[[input]]` sections of a node's configuration.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::path::PathBuf;

use hmesh_event::{DeclaredHost, Format, FormatTable, RepeatSummaries, SourceSettings};
use hmesh_runtime::config::TlsConfig;
use serde::{Deserialize, Serialize};

/// The `[ingest]` section.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct IngestConfig {
    /// The zone of timestamps that lack one. The default is the system's zone.
    pub time_zone: Option<TimeZoneName>,
    /// The most threads that parse and match. They start on demand and exit when idle.
    pub max_workers: NonZeroU8,
    /// The most input that is held in memory. Above it, HTTP clients get 429.
    pub max_pending_mib: u32,
    /// The disk budget for the original lines of matched events. 0 keeps none.
    pub matched_lines_mib: u32,
    /// The longest that steady, light syslog traffic waits to be read in one batch. 0 reads each line at once.
    pub max_read_delay_ms: u8,
}

impl Default for IngestConfig {
    fn default() -> Self {
        Self {
            time_zone: None,
            // A collector has other work to do.
            max_workers: NonZeroU8::new(2).expect("2 is not zero"),
            // Four requests of the largest size.
            max_pending_mib: 64,
            // About 12 days at 3 matching events of 300 bytes a second.
            matched_lines_mib: 256,
            // Within the 50 ms that the mesh leaves of an alert's 300. A longer delay saves little more.
            max_read_delay_ms: 40,
        }
    }
}

/// An IANA time zone name, checked when the configuration is read.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeZoneName(pub jiff::tz::TimeZone);

impl TryFrom<String> for TimeZoneName {
    type Error = jiff::Error;

    fn try_from(name: String) -> Result<Self, jiff::Error> {
        jiff::tz::TimeZone::get(&name).map(Self)
    }
}

impl From<TimeZoneName> for String {
    fn from(zone: TimeZoneName) -> Self {
        zone.0.iana_name().unwrap_or("UTC").to_owned()
    }
}

/// One `[[input]]` section.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct InputConfig {
    /// The protocol.
    #[serde(rename = "type")]
    pub kind: InputKind,
    /// The address of a network input.
    pub listen: Option<SocketAddr>,
    /// The path or glob pattern of a `file` input.
    pub path: Option<PathBuf>,
    /// Overrides `ingest.time_zone`.
    pub time_zone: Option<TimeZoneName>,
    /// The machine that wrote the lines, or `*` if each line names it.
    pub host: Option<DeclaredHost>,
    /// The format of the lines that `formats` does not select.
    #[serde(default)]
    pub format: Format,
    /// The formats of single syslog tags and files.
    #[serde(default, skip_serializing_if = "FormatTable::is_empty")]
    pub formats: FormatTable,
    /// What a line such as `message repeated 5 times` counts as.
    #[serde(default)]
    pub repeat_summaries: RepeatSummaries,
    /// Makes a `relp`, `beats` or `syslog_tcp` input accept TLS only.
    pub tls: Option<TlsConfig>,
}

impl InputConfig {
    /// Returns what the section declares about its lines.
    pub fn get_source_settings(&self) -> SourceSettings {
        let is_pattern = |path: &PathBuf| path.to_string_lossy().contains(['*', '?', '[']);
        SourceSettings {
            host: self.host.clone(),
            format: self.format,
            formats: self.formats.clone(),
            repeat_summaries: self.repeat_summaries,
            is_single_file: self.path.as_ref().is_some_and(|path| !is_pattern(path)),
            ..SourceSettings::default()
        }
    }
}

/// The protocol of an input.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum InputKind {
    /// RELP, acknowledged after the sync.
    Relp,
    /// The Lumberjack v2 protocol of Filebeat and Winlogbeat, acknowledged after the sync.
    Beats,
    /// Syslog over TCP with either framing of RFC 6587, unacknowledged.
    SyslogTcp,
    /// Syslog over UDP, unacknowledged.
    SyslogUdp,
    /// Files that are followed through rotation and truncation.
    File,
}
