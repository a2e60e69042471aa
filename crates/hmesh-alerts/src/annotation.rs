//! Annotations: the immutable records of what analysts and consoles did.
//!
//! An incident's triage state is a function of the *set* of its alerts and their annotations, so
//! consoles that hold the same set agree, in whatever order it arrived. Annotations travel as JSON.

use std::collections::BTreeSet;

use hmesh_log::Position;
use hmesh_verdict::alert::{Alert, Timestamp};
use serde::{Deserialize, Serialize};

use crate::incident::{Entity, IncidentState};
use crate::message::Report;

/// The `user` of the annotations that a console writes itself.
pub const CONSOLE_USER: &str = "hmesh";

/// One action of one user.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Annotation {
    /// An alert of the incident. Unlike a sequence, it means the same on every console. It is empty for
    /// the actions of outputs, which belong to no incident's history.
    pub alert_id: String,
    /// The server's clock, or just after the incident's latest annotation if that is later. So an
    /// action overrides all that its user could see, whatever the consoles' clocks are.
    pub time: Timestamp,
    pub user: String,
    /// On a console, the vessel on which a member of the crew took the action.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vessel: Option<String>,
    #[serde(flatten)]
    pub action: Action,
}

/// What an [`Annotation`] does. Of two that set the same property, the later wins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Action {
    SetState {
        state: IncidentState,
        reason: Option<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        scope: Option<CloseScope>,
    },
    Assign {
        assignee: Option<String>,
    },
    AddNote {
        text: String,
    },
    /// Mutes the alerts of `entity` and `rule` that are decided after the annotation, and whose
    /// `event_time` precedes `until`: those decided before `until`, and later ones whose `event_time`
    /// follows the annotation. Without `until`, ends a mute.
    Mute {
        entity: Entity,
        rule: String,
        /// See [`hmesh_verdict::alert::Alert::original_rule`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        original_rule: Option<String>,
        /// The server's clock, if the annotation's `time` is ahead of it. It then replaces `time` as the start.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        since: Option<Timestamp>,
        until: Option<Timestamp>,
    },
    /// The receiver `destination` has confirmed the messages `keys`.
    Deliver {
        destination: String,
        keys: Vec<String>,
        /// Those of the messages that are about the fleet's problems, which no other log holds.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        problems: Vec<Report>,
    },
    /// `destination` may receive the unverified `alert` as the message `key`. It needs a withdrawal if
    /// the verdict at `position` fails its check. `alert` is abridged to fit a log entry.
    Attempt {
        destination: String,
        key: String,
        position: Option<Position>,
        /// The decider's, in PEM. It shows a voided verdict to a console that no peer sends it to.
        certificate: Option<String>,
        alert: Box<Alert>,
    },
    /// `node` had acknowledged every event of the verdict that `detected_by` signed at `detected_at`.
    MarkSingleSource {
        node: String,
        detected_by: String,
        detected_at: Timestamp,
    },
    /// The alert's episode has two sources. It overrides every `MarkSingleSource`, earlier or later.
    ClearSingleSource,
    /// Activity outside the last close has opened the incident again. That `reason` then holds on every
    /// server, also if a muted or retroactive alert lists the same activity.
    Reopen {
        reason: String,
    },
    /// On a vessel: `alert_ids` are in one incident ashore with the alerts of the other such annotations that
    /// have the same `alert_id`, which names the group. The annotations of each apply to the incidents of all.
    GroupAlerts {
        alert_ids: BTreeSet<String>,
    },
    /// On a vessel: a console has derived `state` and the `reason` of a reopening from `basis`. It holds until
    /// a later state, or a later mute that may affect the reopening.
    InheritState {
        state: IncidentState,
        reason: Option<String>,
        basis: StateBasis,
    },
    /// An action of a later release. It is stored, and has no effect.
    #[serde(other)]
    Unknown,
}

/// Summarizes the annotations from which a state was derived. Of two results, the greater basis is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateBasis {
    pub last_state_time: Option<Timestamp>,
    pub last_mute_time: Option<Timestamp>,
    /// The number of [`Action::SetState`]. A merge of incidents can add earlier ones.
    pub state_count: usize,
}

impl StateBasis {
    /// `annotations` are those of an incident, and `mutes` those of its entity. Both have the oldest first.
    pub fn from_annotations(annotations: &[Annotation], mutes: &[Annotation]) -> Self {
        let mut states = (annotations.iter())
            .filter(|annotation| matches!(annotation.action, Action::SetState { .. }));
        Self {
            state_count: states.clone().count(),
            last_state_time: states.next_back().map(|state| state.time),
            last_mute_time: mutes.last().map(|mute| mute.time),
        }
    }
}

/// What an incident held when it was closed. Anything else reopens it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CloseScope {
    /// Its alerts, and those of all earlier state annotations. Release 0.2.0 omitted the closed ones.
    pub alert_ids: BTreeSet<String>,
    pub sites: BTreeSet<String>,
    /// Includes the original names of renamed rules.
    pub detection_rules: BTreeSet<String>,
    /// The keys of its `successes`. Releases before 0.3.4 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successes: Option<BTreeSet<String>>,
    /// Older events reopen nothing.
    pub since: Timestamp,
    /// Its `event_count`. Releases before 0.3 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_count: Option<u64>,
}
