//! Gives all lines that BIND logs for one lookup the time and the fingerprint of the first.
//!
//! Each line keeps its own fields. So a rule counts the lookup once, whichever lines it matches.

use std::cell::RefCell;
use std::collections::VecDeque;

use crate::fingerprint::Content;
use crate::former_identity::FormerDating;
use crate::history::hash_key;
use crate::record::Record;
use crate::time::floor_to_second;

/// A line is compared with this many earlier lookups.
const MAX_LOOKUP_COUNT: usize = 256;
/// BIND's default `resolver-query-timeout`, plus the resolution of a timestamp.
const MAX_LOOKUP_DURATION_MS: u64 = 11_000;
/// A longer text is no valid query, and is not stored.
const MAX_TEXT_BYTES: usize = 1024;

/// The lines of one lookup, in the order in which BIND logs them. Each is optional.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Stage {
    Query,
    /// `denied`, or a policy rewrite.
    Decision,
    Failure,
}

struct Lookup {
    key: u64,
    first_text: String,
    first_stage: Stage,
    first_time_ms: Option<i64>,
    last_stage: Stage,
    last_time_ms: Option<i64>,
}

/// The latest lookups of a stream, oldest first.
#[derive(Default)]
pub(crate) struct RecentLookups {
    lookups: RefCell<VecDeque<Lookup>>,
    /// The buffers of forgotten lookups.
    spare_texts: RefCell<Vec<String>>,
}

impl RecentLookups {
    pub fn clear(&mut self) {
        let texts = self
            .lookups
            .get_mut()
            .drain(..)
            .map(|lookup| lookup.first_text);
        self.spare_texts.get_mut().extend(texts);
    }

    /// Continues or starts the lookup `key` with the line `text`, whose time `record` already has.
    pub(super) fn add_line(&self, key: &[&str], stage: Stage, text: &str, record: &mut Record<'_>) {
        let (key, mut lookups) = (hash_key(key), self.lookups.borrow_mut());
        if stage != Stage::Query
            && let Some(lookup) = lookups.iter_mut().rfind(|lookup| lookup.key == key)
            && lookup.is_continued_by(stage, record.time_ms)
        {
            (lookup.last_stage, lookup.last_time_ms) = (stage, record.time_ms);
            // Release 0.1 gave this line its own time.
            let is_later = |time_ms: &i64| lookup.first_time_ms < Some(floor_to_second(*time_ms));
            let content = Some(Content::Message {
                text: record.arena.alloc_str(text),
                pid: "",
            });
            record.former_dating =
                (record.time_ms.filter(is_later)).map(|time_ms| FormerDating { time_ms, content });
            record.time_ms = lookup.first_time_ms;
            record.set_message(record.arena.alloc_str(&lookup.first_text));
            record.continuation_index = stage as u8;
        } else if text.len() <= MAX_TEXT_BYTES {
            let evicted = (lookups.len() == MAX_LOOKUP_COUNT).then(|| lookups.pop_front());
            let mut first_text = evicted
                .flatten()
                .map(|lookup| lookup.first_text)
                .or_else(|| self.spare_texts.borrow_mut().pop())
                .unwrap_or_default();
            text.clone_into(&mut first_text);
            lookups.push_back(Lookup {
                key,
                first_text,
                first_stage: stage,
                first_time_ms: record.time_ms,
                last_stage: stage,
                last_time_ms: record.time_ms,
            });
        }
    }
}

impl Lookup {
    fn is_continued_by(&self, stage: Stage, time_ms: Option<i64>) -> bool {
        let is_recent = match (self.first_time_ms, time_ms) {
            (Some(first_ms), Some(time_ms)) => first_ms.abs_diff(time_ms) <= MAX_LOOKUP_DURATION_MS,
            (first_ms, time_ms) => first_ms == time_ms,
        };
        // A second copy of a continuing line needs the identity that the first copy got.
        let is_copy =
            stage == self.last_stage && time_ms == self.last_time_ms && self.first_stage < stage;
        is_recent && (stage > self.last_stage || is_copy)
    }
}
