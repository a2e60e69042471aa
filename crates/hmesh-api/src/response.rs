//! The annotations that leave the consoles: those that concern a vessel or an automatic block.

use std::sync::Arc;

use hmesh_identity::{Identity, SiteId};

/// The processes that get a [`SharedAnnotation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audience {
    /// Every node and console.
    Fleet,
    /// The nodes of one vessel, its mirrors and the consoles.
    Vessel(SiteId),
}

/// An annotation in a response log.
#[derive(Debug)]
pub struct SharedAnnotation {
    /// Who has it.
    pub audience: Audience,
    /// The log's origin: a console, or a node. Its key is valid for this entry.
    pub signer: Arc<Identity>,
    /// It may be deleted after this time.
    pub expires_at_ms: i64,
    /// The annotation's JSON, which only the signature has checked.
    pub payload: Vec<u8>,
}
