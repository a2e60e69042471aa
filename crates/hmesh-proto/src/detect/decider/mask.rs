//! The evidence that a node may count, given the reports of the sites that it reaches (P3).

use std::collections::BTreeMap;

use hmesh_correlate::Source;
use hmesh_identity::{NodeId, SiteId};
use serde::Serialize;

use super::candidate::Tier;
use crate::context::{Context, get_received_site_status, is_site_status_fresh};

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

pub fn build_mask(context: &Context, tier: Tier) -> Mask {
    let sites = if tier == Tier::Site {
        vec![context.identity.site]
    } else {
        context.directory.list_sites()
    };
    let mut mask = Mask::default();
    for site in sites {
        if context.is_own_site(site) {
            mask.sites.insert(
                site,
                context
                    .membership
                    .view
                    .get_minority()
                    .map(<[NodeId]>::to_vec),
            );
        } else if let Some((site_status, _)) = get_received_site_status(context, site)
            .filter(|(_, time_ms)| is_site_status_fresh(context, *time_ms))
        {
            mask.sites.insert(site, site_status.minority);
        }
    }
    if tier == Tier::Ring {
        // A shore site belongs to the side that has more than half of its nodes.
        let shore_sites = context.directory.list_shore_sites();
        let present_count = shore_sites
            .iter()
            .filter(|site| mask.sites.get(site) == Some(&None))
            .count();
        mask.shows_other_sites = present_count * 2 > shore_sites.len();
        mask.sites
            .retain(|site, _| !mask.shows_other_sites || *site == context.identity.site);
    }
    mask
}
