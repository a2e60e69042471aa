//! Reads the newest facts of some keys from a site's index, for a ring owner's watchlist.

use hmesh_api::{FactRequest, LookupAnswer};
use hmesh_identity::SiteId;

use super::evidence::{KeyPager, MAX_PART_BYTES};
use super::top_keys::{FACTS_PER_SLICE, MAX_FACTS_PER_KEY, MAX_SCORES, READ_COST};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::wire::Encoder;

pub const MAX_REQUESTED_KEYS: usize = MAX_SCORES;

pub struct FactsJob {
    /// The last one is read first.
    readers: Vec<KeyPager>,
    encoder: Encoder,
    batch: Vec<u8>,
}

impl FactsJob {
    pub fn new(requests: Vec<FactRequest>) -> Self {
        let requests = requests.into_iter().take(MAX_REQUESTED_KEYS).rev();
        let create_pager = |request: FactRequest| {
            let max_facts = request.max_facts.min(MAX_FACTS_PER_KEY);
            KeyPager::new(request.key, request.since_ms..i64::MAX, max_facts)
        };
        Self {
            readers: requests.map(create_pager).collect(),
            encoder: Encoder::default(),
            batch: Vec::new(),
        }
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        let mut cost = 0;
        while cost < FACTS_PER_SLICE {
            let Some((reader, engine)) = (self.readers.last_mut())
                .zip(replicas.get_engine(&site))
                .filter(|_| self.batch.len() < MAX_PART_BYTES)
            else {
                return Some(LookupAnswer::Facts(std::mem::take(&mut self.batch)));
            };
            if reader.is_finished() {
                self.readers.pop();
                continue;
            }
            let facts = reader.read_slice(context, engine);
            cost += READ_COST + facts.len();
            (facts.iter()).for_each(|fact| self.encoder.put_fact(fact, &mut self.batch));
        }
        None
    }
}
