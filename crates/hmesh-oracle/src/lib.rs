//! A naive reference for which episodes exist, used to check the mesh's alerts.
//!
//! The oracle shares no code with the node. It evaluates the definitions directly, in floating
//! point, from the whole history of what clients sent and what nodes acknowledged. The caller
//! knows which rules its events match, so there is no parser or matcher here.
//!
//! Add every [`Delivery`] to a [`History`] and turn that into an [`Oracle`]. Each episode of
//! [`Oracle::find_required_episodes`] needs an alert, and each alert must pass
//! [`Oracle::check_alert`]. [`Oracle::into_finding_oracle`] answers the same for findings.

mod allocation;
mod evidence;
mod oracle;
mod rule;
mod score;
mod search;
mod sources;
#[cfg(test)]
mod tests;

pub use allocation::can_allocate_events;
pub use evidence::{Delivery, FIELD_COUNT, Host};
pub use oracle::{Alert, Episode, History, OptionalCause, Oracle, RequiredEpisode, Violation};
pub use rule::{Condition, Input, Kind, Rule};
