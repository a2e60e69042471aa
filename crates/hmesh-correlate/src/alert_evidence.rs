//! The observations that `{evidence-of: NAME}` matches.
//!
//! An event that an alert lists is logged once more, as an observation with the event's time, fingerprint,
//! host and fields. Its only detection stands for the alert's rule, and an [`AlertLink`] says where the
//! event came from. From there on it is ordinary evidence, so its copies count once.

use hmesh_event::CanonicalValue;
use smallvec::smallvec;

use crate::observation::ALERT_LINK_TAG;
use crate::{Observation, ObservationOrigin, Rule, hash_name};

/// The alert that lists an event, and the node that acknowledged the event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AlertLink<'a> {
    /// The alert's id in hexadecimal.
    pub alert_id: &'a str,
    /// The name of the node.
    pub node: &'a str,
    /// The name of its site.
    pub site: &'a str,
    /// Whether that site has a satellite uplink.
    pub is_satellite: bool,
    /// The name of another source of the alert.
    pub other_node: &'a str,
}

impl<'a> AlertLink<'a> {
    fn encode(&self) -> String {
        let uplink = if self.is_satellite { "s" } else { "t" };
        [self.alert_id, uplink, self.site, self.node, self.other_node].join("\0")
    }

    fn decode(text: &'a str) -> Option<Self> {
        let mut parts = text.split('\0');
        Some(Self {
            alert_id: parts.next()?,
            is_satellite: parts.next()? == "s",
            site: parts.next()?,
            node: parts.next()?,
            other_node: parts.next()?,
        })
    }
}

/// Returns the element of [`Observation::detections`] that stands for the alerts of a correlation.
pub(crate) fn hash_followed_name(original_name: &str) -> u32 {
    hash_name(&format!("\0evidence-of\0{original_name}"))
}

impl Observation {
    /// Returns the link of an observation that [`Self::to_alert_evidence`] made.
    pub fn get_alert_link(&self) -> Option<AlertLink<'_>> {
        let field = (self.fields.iter()).find(|field| field.tag == ALERT_LINK_TAG)?;
        match field.value.to_canonical() {
            CanonicalValue::Text(std::borrow::Cow::Borrowed(text)) => AlertLink::decode(text),
            _ => None,
        }
    }

    /// Returns the nodes that this entry of `origin_name` stands for as sources.
    pub fn list_source_names<'a>(&'a self, origin_name: &'a str) -> [&'a str; 2] {
        (self.get_alert_link()).map_or([origin_name; 2], |link| [link.node, link.other_node])
    }

    /// Returns this event as evidence of an alert of `rule`, unless the entry would be too large. If it
    /// is the evidence of an earlier alert already, only `link.alert_id` replaces that of its link.
    pub fn to_alert_evidence(&self, rule: &Rule, link: AlertLink<'_>) -> Option<Self> {
        let link = self.get_alert_link().map_or(link, |earlier| AlertLink {
            alert_id: link.alert_id,
            ..earlier
        });
        let mut evidence = Self {
            detections: smallvec![rule.get_evidence_id()],
            ..self.clone()
        };
        evidence.fields.retain(|field| field.tag != ALERT_LINK_TAG);
        evidence.add_mark(ALERT_LINK_TAG, &link.encode());
        evidence.get_alert_link().is_some().then_some(evidence)
    }

    /// Returns `origin` with the site of the node that acknowledged the event, if this is an alert's evidence.
    pub(crate) fn resolve_origin<'a>(
        &'a self,
        origin: &ObservationOrigin<'a>,
    ) -> Option<ObservationOrigin<'a>> {
        let link = self.get_alert_link()?;
        Some(ObservationOrigin {
            site_name: link.site,
            is_satellite: link.is_satellite,
            ..*origin
        })
    }
}

impl Rule {
    /// Returns the detection id of the evidence of this rule's alerts.
    pub(crate) fn get_evidence_id(&self) -> u32 {
        hash_followed_name(&self.definition().original_name)
    }

    /// Whether the rule, or one that is nested in it, has an item `evidence-of`.
    pub fn lists_alert_evidence(&self) -> bool {
        self.plan.lists_alert_evidence
    }

    /// Whether `contribution` matched an item `evidence-of`.
    pub fn is_alert_evidence(&self, contribution: &crate::Contribution) -> bool {
        let plan = &*self.plan;
        plan.lists_alert_evidence
            && (plan.find_leaf(contribution))
                .is_some_and(|leaf| plan.leaves[leaf].is_alert_evidence)
    }
}
