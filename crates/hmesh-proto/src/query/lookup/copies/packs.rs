//! Asking under which packs other sites acknowledged a site's old events.

use hmesh_api::{CopyQuery, CopyScope, RequestId};
use hmesh_correlate::Fact;

use super::check::verify_copies;
use super::task::{MAX_WITNESS_EVENTS, Task};
use super::{Client, CopyFinder, CopyParts};
use crate::context::{Context, Signal};
use crate::log::Coverage;

/// Two satellite round trips, and the hops ashore.
const TIMEOUT_MS: i64 = 2250;

impl CopyFinder {
    /// Looks for other sites' copies of `facts`, which have one key and precede the last change of its
    /// rule. [`Signal::PacksFound`] follows.
    pub fn find_packs(&mut self, parts: &mut CopyParts<'_>, request: RequestId, facts: &[Fact]) {
        let (site, facts) = (
            parts.context.identity.site,
            &facts[..facts.len().min(MAX_WITNESS_EVENTS)],
        );
        let mut known = Coverage::default();
        (facts.iter()).for_each(|fact| known.insert_position(fact.source.into()));
        let query = CopyQuery {
            key: facts[0].contribution.key.clone(),
            events: (facts.iter().map(|fact| fact.contribution.get_event_id())).collect(),
            other_events: Default::default(),
            known,
            suspects: Vec::new(),
            scope: CopyScope::Site(site),
            timeout_ms: TIMEOUT_MS,
            summary: None,
            marks: Vec::new(),
        };
        let Some(mut task) = Task::new(parts.context, query) else {
            return (parts.context.signals).push_back(Signal::PacksFound(request, Vec::new()));
        };
        self.start_fan_out(parts, &mut task).ask_owner(site);
        self.put_task(parts, Client::Packs(request), task);
    }
}

/// Passes the authentic copies in the answer of `task` to the decider.
pub fn report_packs(context: &mut Context, request: RequestId, task: &Task) {
    let copies = verify_copies(context, &task.rule, &task.query, &task.answer).into_iter();
    let dated_copies = Vec::from_iter(copies.map(|copy| {
        let date_ms = (context.publications).get_pack_date_ms(copy.observation.as_deref());
        (copy.fact, date_ms)
    }));
    (context.signals).push_back(Signal::PacksFound(request, dated_copies));
}
