//! What the words of a search stand for. They are recognised like the value of a lookup.

use std::net::IpAddr;

use hmesh_event::{canonicalize_host, canonicalize_value};
use ipnet::IpNet;

use super::search::{iter_text_values, list_searched_facets, split_words};
use crate::incident::Incident;
use crate::{Indicator, IndicatorKind, refang_text, remove_quotes, trim_invisible};

/// One word of a search, or the filter `value`. An incident must match one of its fields.
pub struct SearchTerm {
    /// The recognised value, in lower case.
    pub value: String,
    /// Texts that occur in the incident's words, which have a space on each side.
    pub phrases: Vec<String>,
    /// The first label of a name, which is how hosts are recorded.
    host: Option<String>,
    network: Option<IpNet>,
}

/// Returns `word` as alerts would print it, whether it is an address, a network, a domain or a name.
fn canonicalize_word(word: &str) -> String {
    let (value, suffix) = word.split_at(word.find('/').unwrap_or(word.len()));
    // A trailing dot after a digit is part of an address prefix.
    let is_domain =
        (value.strip_suffix('.')).is_some_and(|name| name.ends_with(char::is_alphabetic));
    let value = canonicalize_value(if is_domain { "domain" } else { "" }, value);
    format!("{value}{}", suffix.to_lowercase())
}

/// Returns the text with which the canonical form of every address in `network` begins. It may be empty.
fn get_common_prefix(network: IpNet) -> String {
    let length = usize::from(network.prefix_len());
    match network.network() {
        IpAddr::V4(address) => (address.octets().iter().take(length / 8))
            .map(|octet| format!("{octet}."))
            .collect(),
        // A group of zeros may be written as `::`.
        IpAddr::V6(address) => (address.segments().iter().take(length / 16))
            .take_while(|group| **group != 0)
            .map(|group| format!("{group:x}:"))
            .collect(),
    }
}

/// Returns one term for each word of `search`.
pub fn parse_search(search: &str) -> Vec<SearchTerm> {
    let pasted_search = trim_invisible(search);
    let search = refang_text(pasted_search);
    let phrase = remove_quotes(&search).filter(|inner| inner.contains(char::is_whitespace));
    let words = split_words(phrase.unwrap_or(&search));
    let parse_word = |word: &str| {
        let mut term = SearchTerm::from_word(word);
        // A URL or a defanged name is a foreign indicator, whose first label is no host of the fleet.
        if word.contains('/') || !pasted_search.contains(word) {
            term.host = None;
        }
        term
    };
    words.map(parse_word).collect()
}

impl SearchTerm {
    fn from_word(word: &str) -> Self {
        let mut term = Self::from_text(word);
        for phrase in &mut term.phrases {
            // A word under three characters becomes a trigram with the spaces around it.
            *phrase = match phrase.chars().count() {
                1 => format!(" {phrase} "),
                2 => format!(" {phrase}"),
                _ => continue,
            };
        }
        term
    }

    /// Returns the term that matches `text` as a whole value.
    pub fn from_value(text: &str) -> Self {
        let term = Self::from_text(text);
        let phrases = term
            .phrases
            .iter()
            .map(|phrase| format!(" {} ", phrase.trim()));
        Self {
            phrases: phrases.collect(),
            host: None,
            ..term
        }
    }

    fn from_text(text: &str) -> Self {
        let join_words =
            |text: &str| Vec::from_iter(split_words(text).map(canonicalize_word)).join(" ");
        let literal = join_words(text);
        let mut term = Self {
            value: literal.clone(),
            phrases: vec![literal],
            host: None,
            network: None,
        };
        // A part of an address is no indicator, but may be searched for.
        let Ok(indicator) = Indicator::recognise_text(text) else {
            return term;
        };
        term.value = join_words(&indicator.value);
        for spelling in indicator
            .list_spellings()
            .iter()
            .map(|text| join_words(text))
        {
            if !spelling.is_empty() && !term.phrases.contains(&spelling) {
                term.phrases.push(format!(" {spelling} "));
            }
        }
        match indicator.kind {
            IndicatorKind::Network => term.network = term.value.parse().ok(),
            IndicatorKind::Name => {
                term.host = canonicalize_host(&term.value).map(|host| host.to_string())
            }
            IndicatorKind::Address | IndicatorKind::Text => {}
        }
        term
    }

    /// Returns a text that occurs in every incident that matches by its host or network, and in some
    /// others, which [`Self::matches_incident`] rejects.
    pub fn get_candidate_phrase(&self) -> Option<String> {
        let host = self.host.as_ref().map(|host| format!(" {host} "));
        host.or_else(|| Some(format!(" {}", get_common_prefix(self.network?))))
    }

    /// Compares `incident` without the index.
    pub fn matches_incident(&self, incident: &Incident) -> bool {
        let is_in_network = |word: &str| {
            self.network.is_some_and(|network| {
                let other = word
                    .parse::<IpAddr>()
                    .map(IpNet::from)
                    .or_else(|_| word.parse());
                other.is_ok_and(|other| network.contains(&other))
            })
        };
        let mut hosts =
            (incident.related.hosts.iter()).chain(incident.unlisted_values.values().flatten());
        let words = Vec::from_iter(iter_text_values(incident).flat_map(|value| split_words(value)));
        let text = format!(
            " {} {} ",
            words.join(" "),
            list_searched_facets(incident).join(" ")
        )
        .to_lowercase();
        self.phrases.iter().any(|phrase| text.contains(phrase))
            || (incident.sources.iter()).any(|node| node.to_lowercase() == self.value)
            || self
                .host
                .as_ref()
                .is_some_and(|host| hosts.any(|other| other == host))
            || words.into_iter().any(is_in_network)
    }
}
