//! From held evidence to a verdict, and from a verdict to an alert.

pub mod abandoned_searches;
pub mod alert_evidence;
pub mod attestation;
pub mod decider;
pub mod proof_server;
pub mod replicas;
pub mod reporter;
