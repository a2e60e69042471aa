//! Storing other members' filters in a ring buffer of state values, and returning them.

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;
use serde::{Deserialize, Serialize};

use super::MAX_MESSAGE_BYTES;
use crate::context::Context;
use crate::site::flood_backup::SYNC_DELAY_MS;
use crate::wire::{EventFilter, Message, SiteMessage};

/// The next page overwrites the oldest, so the store has at most 8 MiB.
const PAGE_COUNT: u64 = 2048;
const MAX_PAGE_BYTES: usize = 4096;
const HEAD_STATE_NAME: &str = "flood-filters";

#[derive(Default, Serialize, Deserialize)]
struct Page(Vec<(NodeId, EventFilter)>);

pub struct FilterStore {
    /// The number of the page that gets the next filter. It does not wrap.
    head: u64,
}

fn format_page_name(number: u64) -> String {
    format!("flood-filters-{}", number % PAGE_COUNT)
}

impl FilterStore {
    pub fn load(context: &mut Context) -> Self {
        let head = context.load_state(HEAD_STATE_NAME);
        Self { head }
    }

    /// Appends the `filters` of `origin`.
    pub fn store_filters(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        filters: Vec<EventFilter>,
    ) {
        if !filters.iter().all(EventFilter::is_valid) {
            return context.count_drop("record_malformed");
        }
        let mut page: Page = context.load_state(&format_page_name(self.head));
        for filter in filters {
            let page_bytes: usize = page
                .0
                .iter()
                .map(|(_, filter)| filter.get_size_bytes())
                .sum();
            if page_bytes + filter.get_size_bytes() > MAX_PAGE_BYTES {
                context.store_state(&format_page_name(self.head), &std::mem::take(&mut page));
                self.head += 1;
                context.store_state(HEAD_STATE_NAME, &self.head);
            }
            page.0.push((origin, filter));
        }
        context.store_state(&format_page_name(self.head), &page);
        context.schedule_sync(SYNC_DELAY_MS);
    }

    /// Sends `origin` its newest filters on `connection`.
    pub fn return_filters(&self, context: &mut Context, origin: NodeId, connection: ConnectionId) {
        let mut total_bytes = 0;
        let filters = ((self.head + 1).saturating_sub(PAGE_COUNT)..=self.head)
            .rev()
            .flat_map(|number| context.load_state::<Page>(&format_page_name(number)).0)
            .filter_map(|(node, filter)| (node == origin).then_some(filter))
            .take_while(|filter| {
                total_bytes += filter.get_size_bytes();
                total_bytes <= MAX_MESSAGE_BYTES
            })
            .collect();
        (context.links).send(
            connection,
            Message::Site(SiteMessage::ReturnedFilters(filters)),
        );
    }
}
