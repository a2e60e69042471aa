//! Logs this node's events again under the detection ids that their pack has since inherited.
//!
//! Each new entry is the one that a resend of its line would add, so it counts once, and an
//! interrupted pass can start again.

use std::collections::BTreeMap;

use hmesh_correlate::Observation;

use super::Origin;
use crate::context::{Context, DetectionRenames};
use crate::log::{Coverage, Stream, decode_observation};

const STATE_NAME: &str = "detection-renames";
const CHUNKS_PER_SLICE: usize = 16;

pub struct Translator {
    /// By the id of the pack under which the events were matched.
    renames: BTreeMap<u32, DetectionRenames>,
    /// Whether some logged entries may lack their translation.
    is_pending: bool,
    /// The rest of the running pass.
    unread: Option<Coverage>,
}

impl Translator {
    pub fn load(context: &mut Context) -> Self {
        let (renames, is_pending) = context.load_state(STATE_NAME);
        Self {
            renames,
            is_pending,
            unread: None,
        }
    }

    pub fn translate_observation(&self, observation: &Observation) -> Option<Observation> {
        (self.renames.get(&observation.pack_id))?.translate_observation(observation)
    }
}

impl Origin {
    /// Starts to translate the events that were matched under the pack `pack_id`.
    pub fn add_renames(&mut self, context: &mut Context, pack_id: u32, renames: DetectionRenames) {
        let translator = &mut self.translator;
        if translator.renames.get(&pack_id) != Some(&renames) {
            translator.renames.insert(pack_id, renames);
            (translator.is_pending, translator.unread) = (true, None);
            context.store_state(STATE_NAME, &(&translator.renames, true));
        }
    }

    /// Translates some stored chunks. Returns whether a pass was running.
    pub(super) fn run_translation_slice(&mut self, context: &mut Context) -> bool {
        let (translator, identity) = (&mut self.translator, context.identity.clone());
        if !translator.is_pending {
            return false;
        }
        let logs = &mut context.logs;
        let unread = translator.unread.get_or_insert_with(|| {
            let mut own = logs.select_held(identity.site, |log| {
                log.origin == identity.node
                    && (log.stream.is_evidence() || log.stream == Stream::Withheld)
            });
            own.subtract(&logs.revoked);
            own
        });
        let chunks =
            Vec::from_iter(std::iter::from_fn(|| unread.pop_chunk()).take(CHUNKS_PER_SLICE));
        if chunks.is_empty() {
            translator.is_pending = false;
            // The next run reads the chunks that were unreadable in this one.
            let is_pending = logs.has_unreadable(|log| log.origin == identity.node);
            context.store_state_after_sync(STATE_NAME, &(&translator.renames, is_pending));
        }
        for (chunk, offsets) in chunks {
            let mut translated = Vec::new();
            context.logs.visit_entries(chunk, offsets, |_, entry| {
                let observation = decode_observation(entry);
                translated.extend(
                    observation.and_then(|observation| {
                        self.translator.translate_observation(&observation)
                    }),
                );
            });
            // This node must not sign what a former key, or a peer without one, has written.
            if !translated.is_empty()
                && (context.logs).is_chunk_signed_by(chunk, identity.public_key)
            {
                self.log_observations(context, &translated);
            }
        }
        true
    }
}
