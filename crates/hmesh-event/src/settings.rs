//! What an operator declares about the lines of an input: their host and their format.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::entity::canonicalize_host;
use crate::{CanonicalValue, SettingError};

/// The longest DNS name.
const MAX_HOST_BYTES: usize = 253;

/// The declarations of one input, request or file. The default declares nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct SourceSettings {
    /// The machine that wrote the lines. Equal lines count once for each declared host.
    pub host: Option<DeclaredHost>,
    /// The format of the lines that `formats` does not select.
    pub format: Format,
    /// The formats of single tags and files.
    pub formats: FormatTable,
    /// What a line such as `message repeated 5 times` counts as.
    pub repeat_summaries: RepeatSummaries,
    /// The file that the process reads itself.
    pub file_path: Option<String>,
    /// Whether the input is one file and no pattern, so that `format` is declared for that very file.
    pub is_single_file: bool,
}

impl SourceSettings {
    /// Returns these settings for the input's file at `path`, which is its name before any rotation.
    pub fn for_file(&self, path: &std::path::Path) -> Self {
        Self {
            file_path: Some(path.display().to_string()),
            ..self.clone()
        }
    }
}

/// The value of an input's `host`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum DeclaredHost {
    /// `*`: each line names the machine that wrote it, and no relay has replaced that name.
    EachLine,
    /// This machine wrote each line that names no other.
    Name(String),
}

impl FromStr for DeclaredHost {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, SettingError> {
        let is_name_character = |c: char| c.is_alphanumeric() || matches!(c, '-' | '_' | '.');
        let is_name = text.len() <= MAX_HOST_BYTES
            && text.chars().all(is_name_character)
            && matches!(canonicalize_host(text), Some(CanonicalValue::Text(_)));
        match text {
            "*" => Ok(Self::EachLine),
            _ if is_name => Ok(Self::Name(text.into())),
            _ => Err(SettingError::Host(text.chars().take(64).collect())),
        }
    }
}

impl TryFrom<String> for DeclaredHost {
    type Error = SettingError;

    fn try_from(text: String) -> Result<Self, SettingError> {
        text.parse()
    }
}

impl From<DeclaredHost> for String {
    fn from(host: DeclaredHost) -> Self {
        match host {
            DeclaredHost::EachLine => "*".into(),
            DeclaredHost::Name(name) => name,
        }
    }
}

/// The value of an input's `repeat_summaries`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepeatSummaries {
    /// The repeats count, except those whose full copies the node's site already has.
    #[default]
    Match,
    /// They all count, because no other path delivers full copies.
    Count,
    /// None counts, because another path delivers full copies.
    Ignore,
}

impl FromStr for RepeatSummaries {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

/// The format of the messages inside any syslog headers and shippers' envelopes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", remote = "Self")]
pub enum Format {
    /// Each line's tag and content select its parser.
    #[default]
    Auto,
    /// Text that no parser reads.
    Text,
    /// An application's JSON objects, in ECS or not. Their `message` is never parsed.
    Json,
    /// OpenSSH.
    Sshd,
    /// Dropbear.
    Dropbear,
    /// PAM modules, sudo and su.
    Pam,
    /// iptables, nftables and UFW.
    Iptables,
    /// The filterlog of pfSense and OPNsense.
    Pfsense,
    /// Cisco ASA, FTD and IOS.
    Cisco,
    /// FortiGate.
    Fortigate,
    /// The Common Event Format.
    Cef,
    /// BIND.
    Bind,
    /// Unbound.
    Unbound,
    /// dnsmasq and Pi-hole.
    Dnsmasq,
    /// Zeek's TSV and JSON logs.
    Zeek,
    /// Suricata's EVE log.
    Suricata,
    /// Windows events in a shipper's JSON.
    Windows,
    /// The access and error logs of nginx and Apache.
    Web,
    /// Their access logs.
    WebAccess,
    /// An access log whose first word is the virtual host, and never a list of forwarded addresses.
    WebAccessVhost,
    /// Their error logs.
    WebError,
    /// `parser:NAME`: a parser of the rule pack, or a built-in one.
    #[serde(skip)]
    Parser(ParserName),
}

/// Precedes a parser's name, so that a misspelled format is refused before any pack is known.
const PARSER_PREFIX: &str = "parser:";

/// The name of a pack's parser, padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ParserName([u8; 31]);

impl ParserName {
    /// Returns the name without its padding.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).map_or("", |text| text.trim_end_matches('\0'))
    }
}

impl FromStr for ParserName {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, SettingError> {
        let mut name = Self([0; _]);
        let is_name_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-' | b'.');
        (name.0.get_mut(..text.len()))
            .filter(|_| !text.is_empty() && text.bytes().all(is_name_byte))
            .ok_or_else(|| SettingError::ParserName(text.chars().take(64).collect()))?
            .copy_from_slice(text.as_bytes());
        Ok(name)
    }
}

impl Serialize for Format {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Parser(name) => {
                serializer.serialize_str(&[PARSER_PREFIX, name.as_str()].concat())
            }
            _ => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Format {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        name.parse().map_err(serde::de::Error::custom)
    }
}

impl FromStr for Format {
    type Err = SettingError;

    fn from_str(name: &str) -> Result<Self, SettingError> {
        match name.strip_prefix(PARSER_PREFIX) {
            Some(name) => name.parse().map(Self::Parser),
            None => Self::deserialize(name.into_deserializer()).map_err(SettingError::Format),
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// Formats by syslog tag, or by the glob pattern of a file's path or name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "FormatMap", into = "FormatMap")]
pub struct FormatTable(Vec<(glob::Pattern, Format)>);

type FormatMap = BTreeMap<String, Format>;

impl FormatTable {
    /// Returns whether the table has no entry.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the format of the longest key that matches the tag or path `name`, or its last component.
    #[inline]
    pub fn find_format(&self, name: &str) -> Option<Format> {
        let entry = self.0.iter().find(|(pattern, _)| {
            let last_component = name.rsplit(['/', '\\']).next().unwrap_or(name);
            !name.is_empty() && (pattern.matches(name) || pattern.matches(last_component))
        });
        entry.map(|(_, format)| *format)
    }

    /// Returns whether `word` is a key, and not only matched by one.
    pub(crate) fn contains_key(&self, word: &str) -> bool {
        self.0.iter().any(|(pattern, _)| pattern.as_str() == word)
    }
}

impl TryFrom<FormatMap> for FormatTable {
    type Error = SettingError;

    fn try_from(formats: FormatMap) -> Result<Self, SettingError> {
        let compile_entry = |(key, format): (String, Format)| match glob::Pattern::new(&key) {
            Ok(pattern) => Ok((pattern, format)),
            Err(error) => Err(SettingError::Pattern(key, error.msg)),
        };
        let mut entries =
            (formats.into_iter().map(compile_entry)).collect::<Result<Vec<_>, _>>()?;
        entries.sort_by_key(|(pattern, _)| std::cmp::Reverse(pattern.as_str().len()));
        Ok(Self(entries))
    }
}

impl From<FormatTable> for FormatMap {
    fn from(table: FormatTable) -> Self {
        let entries = table.0.into_iter();
        (entries.map(|(pattern, format)| (pattern.to_string(), format))).collect()
    }
}

/// The format of one line, which its wrappers narrow down from the outermost inwards.
#[derive(Clone, Copy)]
pub(crate) struct FormatSelection<'a> {
    pub settings: &'a SourceSettings,
    pub format: Format,
    /// Whether `format` is declared for this very source, and not for all of an input's.
    pub is_specific: bool,
    /// Whether the rest of the line is a declared source's message, in which a client may imitate a
    /// tag or a path.
    is_final: bool,
}

impl<'a> FormatSelection<'a> {
    /// Starts a line. `file_format` is the entry of `settings.formats` for `settings.file_path`.
    #[inline]
    pub fn new(settings: &'a SourceSettings, file_format: Option<Format>) -> Self {
        let mut selection = Self {
            settings,
            format: settings.format,
            is_specific: settings.is_single_file,
            is_final: false,
        };
        selection.apply_entry(file_format);
        selection
    }

    /// Applies the entry for the path that an envelope states.
    #[inline]
    pub fn select_path(&mut self, path: &str) {
        if !self.is_final {
            self.apply_entry(self.settings.formats.find_format(path));
        }
    }

    /// Applies the entry for the tag of a header.
    #[inline]
    pub fn select_tag(&mut self, tag: &str) {
        self.select_path(tag);
        self.is_final |= !tag.is_empty() && self.format != Format::Auto;
    }

    #[inline]
    fn apply_entry(&mut self, entry: Option<Format>) {
        if let Some(format) = entry {
            (self.format, self.is_specific) = (format, true);
            self.is_final = format != Format::Auto;
        }
    }

    /// Returns whether the line may be parsed as `format`.
    #[inline]
    pub fn allows(&self, format: Format) -> bool {
        match (self.format, format) {
            (Format::Auto, _)
            | (Format::Web, Format::WebAccess | Format::WebError)
            | (Format::WebAccessVhost, Format::WebAccess) => true,
            (declared, _) => declared == format,
        }
    }
}
