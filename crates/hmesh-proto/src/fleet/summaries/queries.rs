//! What the summaries tell lookups about keys whose facts the owner does not have.

use std::collections::BTreeSet;
use std::ops::Range;

use hmesh_correlate::{FeedId, FleetTable, Key, Rule};
use hmesh_identity::SiteId;

use super::SummaryOwner;
use crate::context::Context;
use crate::wire::PageEnd;

impl SummaryOwner {
    pub fn get_table(&mut self) -> &mut FleetTable {
        &mut self.table
    }

    /// Whether the records of a site, the evaluation of some, or the facts of a watch are outstanding.
    pub fn is_loading(&self, context: &Context) -> bool {
        !(context.directory.list_sites().into_iter()).all(|site| self.is_feed_complete(site))
            || self.table.has_changes()
            || self.watches.is_loading()
            || self.engine.has_work()
    }

    /// Returns the sites of `feeds`, which are sorted.
    pub fn list_feed_sites(&self, feeds: &[FeedId]) -> BTreeSet<SiteId> {
        (self.feeds.iter())
            .filter(|(_, feed)| feeds.binary_search(&feed.table_id).is_ok())
            .map(|(site, _)| *site)
            .collect()
    }

    /// Returns the sites that may have facts of `key` in `times` which the ring's index lacks.
    pub fn list_unloaded_sites(
        &mut self,
        rule: &Rule,
        key: &Key,
        times: &Range<i64>,
    ) -> BTreeSet<SiteId> {
        let feeds = self.table.list_feeds(key, times);
        let episode = rule.get_episode(key, times.end - 1);
        let watch = (self.watches.get_watch(&episode))
            .filter(|_| rule.get_evidence_times(&episode).start <= times.start)
            .filter(|watch| self.watches.buffers.get_end_ms(watch.get_id()) <= Some(times.start));
        let mut sites = self.list_feed_sites(&feeds);
        sites.retain(|site| {
            let progress = watch.and_then(|watch| watch.sites.get(site));
            !progress.is_some_and(|progress| match progress.end {
                Some(PageEnd::Unfinished) => progress.oldest_ms.is_some_and(|ms| ms < times.start),
                end => end == Some(PageEnd::Complete),
            })
        });
        sites
    }
}
