//! The evidence that a node may count, given the reports of the sites that it reaches (P3).

use std::collections::BTreeMap;

use hmesh_correlate::Source;
use hmesh_identity::{NodeId, SiteId};
use serde::Serialize;

use crate::mesh::Mesh;
use crate::verdict::Level;

/// Which origins' evidence counts.
#[derive(Default, Serialize)]
pub struct Mask {
    /// The sites in reach; with `Some`, only these of their nodes count.
    sites: BTreeMap<SiteId, Option<Vec<NodeId>>>,
    shows_other_sites: bool,
}

impl Mask {
    pub fn is_visible(&self, source: &Source) -> bool {
        self.sites
            .get(&SiteId(source.site))
            .map_or(self.shows_other_sites, |minority| {
                minority
                    .as_ref()
                    .is_none_or(|nodes| nodes.binary_search(&NodeId(source.node)).is_ok())
            })
    }
}

impl Mesh {
    pub(crate) fn build_mask(&self, level: Level) -> Mask {
        let sites = if level == Level::Site {
            vec![self.identity.site]
        } else {
            self.directory.list_sites()
        };
        let mut mask = Mask::default();
        for site in sites {
            if let Some((presence, _)) = self
                .get_presence(site)
                .filter(|(_, time_ms)| self.is_presence_fresh(*time_ms))
            {
                mask.sites.insert(site, presence.minority);
            }
        }
        if level == Level::Ring {
            // A shore site belongs to the side that has more than half of its nodes.
            let shore_sites = self.directory.list_shore_sites();
            let present_count = shore_sites
                .iter()
                .filter(|site| mask.sites.get(site) == Some(&None))
                .count();
            mask.shows_other_sites = present_count * 2 > shore_sites.len();
            mask.sites
                .retain(|site, _| !mask.shows_other_sites || *site == self.identity.site);
        }
        mask
    }
}
