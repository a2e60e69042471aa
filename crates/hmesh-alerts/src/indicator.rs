//! Recognises a value as people type it, or copy it from a threat report.

use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use hmesh_correlate::remove_domain;
use ipnet::IpNet;
use regex::Regex;
use serde::{Deserialize, Serialize};
use url::{Host, Url};

const QUOTE_PAIRS: [(char, char); 8] = [
    ('"', '"'),
    ('\'', '\''),
    ('`', '`'),
    ('<', '>'),
    ('“', '”'),
    ('‘', '’'),
    ('„', '“'),
    ('«', '»'),
];

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is a constant")
}

/// Each defanged spelling, and its replacement.
static DEFANGED: LazyLock<[(Regex, &str); 4]> = LazyLock::new(|| {
    [
        (r"(?i) ?[\[({](?:\.|dot)[\])}] ?", "."),
        (r"(?i) ?[\[({](?:@|at)[\])}] ?", "@"),
        (r"\[(:|://|:/|/|//)\]", "$1"),
        (r"\\\.", "."),
    ]
    .map(|(pattern, replacement)| (compile_pattern(pattern), replacement))
});
/// Four numbers or wildcards, which were meant as the start of an address.
static ADDRESS_LIKE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^[0-9]+(\.[0-9*x]+){3}([-–/:,;|\s].*)?$|^[0-9a-fA-F]{4}(:[0-9a-fA-F]*){2,}(/.*)?$",
    )
});
static DOMAIN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"^(?:\*?\.)?((?:[\w-]+\.)+\p{L}[\w-]+)\.?(?::[0-9]+)?(?:/.*)?$")
});

/// `DOMAIN\user` or `user@domain`, as opposed to a path or a URL.
static QUALIFIED_ACCOUNT: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^[\w. -]+\\+[^\\/:]+$|^[^\\/:@\s]+@[\w.-]+$"));
/// A run of bytes outside ASCII, as sshd, web servers and Zeek escape them.
static ESCAPED_BYTES: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?:\\+(?:[23][0-7]{2}|x[89a-fA-F][0-9a-fA-F]))+"));

/// What an [`Indicator`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndicatorKind {
    /// An IP address.
    Address,
    /// A network, which matches its addresses.
    Network,
    /// A name with dots: a domain, or a user such as `j.doe`.
    Name,
    /// Anything else, which is compared as it is.
    Text,
}

/// A value in the form in which logs have it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Indicator {
    /// The value to search for.
    pub value: String,
    /// What it is.
    pub kind: IndicatorKind,
}

/// A text that no event can have, although it was meant as a value.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndicatorError {
    /// Nothing is left without spaces and quotes.
    #[error("the value is empty")]
    Empty,
    /// For example an octet above 255, a range or a wildcard.
    #[error(
        "{0:?} is not an IP address or a network; write it as 203.0.113.9 or 203.0.113.0/24, without leading zeros"
    )]
    InvalidAddress(String),
    /// It has a scheme, but no host.
    #[error("{0:?} is not one URL with a host")]
    InvalidUrl(String),
}

/// Removes spaces and invisible characters from both ends of `text`.
pub fn trim_invisible(text: &str) -> &str {
    text.trim_matches(|character: char| {
        character.is_whitespace()
            || matches!(
                character,
                '\u{1a}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}'
            )
    })
}

/// Returns `text` without the quotes around it, if it has a pair.
pub fn remove_quotes(text: &str) -> Option<&str> {
    let mut inner = (QUOTE_PAIRS.iter()).filter_map(|&(open, close)| {
        Some(text.strip_prefix(open)?.strip_suffix(close)?).filter(|inner| !inner.contains(close))
    });
    inner.next()
}

/// Returns `text` with its defanged spellings, such as `[.]`, replaced.
pub fn refang_text(text: &str) -> String {
    (DEFANGED.iter()).fold(text.to_owned(), |text, (pattern, replacement)| {
        pattern.replace_all(&text, *replacement).into_owned()
    })
}

/// Returns `text` with each run of [`ESCAPED_BYTES`] decoded, if that run is UTF-8.
fn decode_escaped_bytes(text: &str) -> String {
    let decode_run = |captures: &regex::Captures| {
        let escapes = captures[0].split('\\').filter(|escape| !escape.is_empty());
        let bytes = escapes.filter_map(|escape| match escape.strip_prefix('x') {
            Some(digits) => u8::from_str_radix(digits, 16).ok(),
            None => u8::from_str_radix(escape, 8).ok(),
        });
        String::from_utf8(bytes.collect()).unwrap_or_else(|_| captures[0].to_owned())
    };
    ESCAPED_BYTES.replace_all(text, decode_run).into_owned()
}

/// Iterates over `text` without the punctuation of a sentence around it, the longest result first.
/// Square brackets and colons may belong to an IPv6 address.
fn iter_unpunctuated(text: &str) -> impl Iterator<Item = &str> {
    let is_quote = |character| {
        QUOTE_PAIRS
            .iter()
            .any(|pair| pair.0 == character || pair.1 == character)
    };
    ["(){},;!?.", "(){},;!?.[]", "(){},;!?.[]:"]
        .into_iter()
        .map(move |punctuation| {
            text.trim_matches(|character| is_quote(character) || punctuation.contains(character))
        })
}

/// Returns the host of the URL `text`, unless other values are joined to its scheme or its host.
fn find_url_host(text: &str) -> Option<String> {
    let (scheme, rest) = text.split_once("://")?;
    // A scheme may be defanged as `hxxp`, and only a known one gets its host parsed.
    let url = Url::parse(&format!("http://{rest}")).ok()?;
    let host = url.host_str().filter(|host| !host.contains([',', ';']))?;
    (scheme.bytes().all(|byte| byte.is_ascii_alphanumeric())).then(|| host.to_owned())
}

impl Indicator {
    /// Removes the spaces, quotes, defanging and byte escapes of `text`, and nothing else.
    pub fn unwrap_text(text: &str) -> Result<Self, IndicatorError> {
        let text = trim_invisible(text);
        let value = refang_text(trim_invisible(remove_quotes(text).unwrap_or(text)));
        let value = decode_escaped_bytes(&value);
        let kind = match &value {
            value if value.is_empty() => return Err(IndicatorError::Empty),
            value if value.parse::<IpAddr>().is_ok() => IndicatorKind::Address,
            value if value.parse::<IpNet>().is_ok() => IndicatorKind::Network,
            _ => IndicatorKind::Text,
        };
        Ok(Self { value, kind })
    }

    /// Like [`Self::unwrap_text`], and reduces a URL, a wildcard domain or a host with a port to the host.
    /// It removes the punctuation around an address, a network, a name or an account with a domain.
    pub fn recognise_text(text: &str) -> Result<Self, IndicatorError> {
        let Self { value, .. } = Self::unwrap_text(text)?;
        let whole = Self::classify_value(value.clone());
        if whole
            .as_ref()
            .is_ok_and(|whole| whole.kind != IndicatorKind::Text)
        {
            return whole;
        }
        let inner = Vec::from_iter(
            iter_unpunctuated(&value).map(|inner| Self::classify_value(inner.to_owned())),
        );
        let is_recognised = |indicator: &&Self| {
            indicator.kind != IndicatorKind::Text || indicator.get_account().is_some()
        };
        match inner.iter().flatten().find(is_recognised) {
            Some(indicator) => Ok(indicator.clone()),
            None => {
                whole.and_then(|whole| inner.into_iter().find(Result::is_err).unwrap_or(Ok(whole)))
            }
        }
    }

    fn classify_value(mut value: String) -> Result<Self, IndicatorError> {
        if value.contains("://") {
            value = find_url_host(&value).ok_or(IndicatorError::InvalidUrl(value))?;
        }
        let bracketed = value
            .strip_prefix('[')
            .and_then(|rest| rest.strip_suffix(']'));
        let before_path = (value.split_once('/')).filter(|(_, path)| {
            !path
                .bytes()
                .all(|byte| byte.is_ascii_digit() || byte == b'.')
        });
        let host = bracketed
            .or(before_path.map(|(host, _)| host))
            .unwrap_or(&value);
        let without_zone = host
            .split_once('%')
            .filter(|(address, _)| address.contains(':'));
        let address = (without_zone
            .map_or(host, |(address, _)| address)
            .parse::<IpAddr>()
            .ok())
        .or_else(|| Some(host.parse::<SocketAddr>().ok()?.ip()));
        let (value, kind) = if let Some(address) = address {
            (address.to_canonical().to_string(), IndicatorKind::Address)
        } else if let Ok(network) = value.parse::<IpNet>() {
            match network.prefix_len() == network.max_prefix_len() {
                true => (network.addr().to_string(), IndicatorKind::Address),
                false => (network.trunc().to_string(), IndicatorKind::Network),
            }
        } else if ADDRESS_LIKE.is_match(&value) {
            return Err(IndicatorError::InvalidAddress(value));
        } else if let Some(captures) = DOMAIN.captures(&value) {
            (captures[1].to_owned(), IndicatorKind::Name)
        } else {
            (value, IndicatorKind::Text)
        };
        Ok(Self { value, kind })
    }

    /// Returns the `user` of `DOMAIN\user` or `user@domain`, in lower case.
    pub(crate) fn get_account(&self) -> Option<String> {
        (QUALIFIED_ACCOUNT.is_match(&self.value)).then(|| remove_domain(&self.value).to_lowercase())
    }

    /// Returns the ASCII form of an international domain name.
    pub(crate) fn get_ascii_name(&self) -> Option<String> {
        let is_international = self.kind == IndicatorKind::Name && !self.value.is_ascii();
        is_international.then(|| Some(Host::parse(&self.value).ok()?.to_string()))?
    }

    /// Returns the one or two spellings that an event can have: the value in lower case, and
    /// [`Self::get_account`] or [`Self::get_ascii_name`].
    pub(crate) fn list_spellings(&self) -> Vec<String> {
        let other = self.get_account().or_else(|| self.get_ascii_name());
        Vec::from_iter([self.value.to_lowercase()].into_iter().chain(other))
    }
}

#[cfg(test)]
mod tests {
    use super::IndicatorKind::*;
    use super::*;

    #[test]
    fn typed_values_are_recognised() {
        for (value, kind, texts) in [
            (
                "203.0.113.9",
                Address,
                &[
                    "\u{feff} 203.0.113.9\u{a0}",
                    "“203[.]0(.)113 [dot] 9”",
                    "203.0.113.9:443",
                    "203.0.113.9/32",
                    "203.0.113.9/gate.php",
                    "hxxps[://]203.0.113[.]9:8443/a?b=c",
                    "::FFFF:203.0.113.9",
                    "203.0.113.9.",
                    "(203.0.113.9)",
                    "(“203.0.113[.]9:22”),",
                    "[203.0.113.9]:",
                ][..],
            ),
            (
                "2001:db8::9",
                Address,
                &[
                    "2001[:]DB8:0::9",
                    "[2001:db8::9]:22",
                    "([2001:db8::9]:22).",
                    "2001:db8::9%eth0",
                    "http://[2001:db8::9]/",
                ],
            ),
            ("10.9.0.0/16", Network, &["10.9.8.7/16", "'10[.]9.0.0/16'"]),
            (
                "evil.example",
                Name,
                &[
                    "evil{.}example.",
                    r"evil\.example",
                    "*.evil.example",
                    "evil.example:8080/x",
                    "<hXXp://user@EVIL[.]example/a,b>",
                ],
            ),
            (
                "ops@corp.example",
                Text,
                &["ops[at]corp[.]example", "(ops@corp.example)."],
            ),
            (
                "bjørn",
                Text,
                &[r"bj\303\270rn", r"bj\\303\\270rn", r"bj\xC3\xb8rn"],
            ),
            ("(null)", Text, &["(null)"]),
            (r"CORP\j.doe", Text, &[r"CORP\j.doe"]),
            ("/.env", Text, &["/.env"]),
            ("Jane Doe", Text, &["\"Jane Doe\""]),
        ] {
            for text in texts {
                let value = value.to_owned();
                assert_eq!(
                    Indicator::recognise_text(text),
                    Ok(Indicator { value, kind }),
                    "{text}"
                );
            }
        }
    }

    #[test]
    fn a_malformed_address_is_an_error() {
        for text in [
            "203.0.113.256",
            "203.000.113.009",
            "203.0.113.0/33",
            "203.0.113.0/255.255.255.0",
            "203.0.113.1-203.0.113.9",
            "203.0.113.*",
            "203.0.113.1,203.0.113.9",
            "2001:db8:::9",
        ] {
            let expected = IndicatorError::InvalidAddress(text.into());
            assert_eq!(Indicator::recognise_text(text), Err(expected));
        }
        assert_eq!(
            Indicator::recognise_text("\" \""),
            Err(IndicatorError::Empty)
        );
    }

    #[test]
    fn an_account_with_a_domain_is_also_spelled_without_it() {
        for (text, expected) in [
            (r"CORP\Jon.Doe", &[r"corp\jon.doe", "jon.doe"][..]),
            (r"CORP\\jon", &[r"corp\\jon", "jon"]),
            ("jon@corp.example", &["jon@corp.example", "jon"]),
            (r"c:\temp\a.exe", &[r"c:\temp\a.exe"]),
        ] {
            assert_eq!(
                Indicator::recognise_text(text).unwrap().list_spellings(),
                expected
            );
        }
    }

    #[test]
    fn an_international_name_has_both_spellings() {
        let indicator = Indicator::recognise_text("Bücher.example").unwrap();
        assert_eq!(
            indicator.list_spellings(),
            ["bücher.example", "xn--bcher-kva.example"]
        );
    }
}
