//! The outcome of a batch.

use hmesh_event::{ParseError, TimeError};
use serde::Serialize;

use super::health::SourceSamples;

/// The reply to `POST /v1/events`.
#[derive(Default, Serialize)]
pub struct Report {
    /// The number of accepted records.
    pub accepted: u64,
    /// The first rejected records: 1,024, and one more for each 64 bytes of the batch.
    pub rejected: Vec<Rejection>,
    /// The number of rejected records beyond those listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rejected_unlisted: Option<u64>,
    /// The number of contributions extracted.
    #[serde(skip)]
    pub contribution_count: u64,
    /// The hosts and programs of the events.
    #[serde(skip)]
    pub sources: SourceSamples,
}

/// A record that yields no event.
#[derive(Serialize)]
pub struct Rejection {
    /// The line or array element, from 1.
    pub line: u64,
    pub reason: Reason,
}

/// Why a record is rejected.
#[derive(Debug, thiserror::Error)]
pub enum Reason {
    #[error(transparent)]
    Parse(#[from] ParseError),
    #[error(transparent)]
    Time(#[from] TimeError),
}

impl Reason {
    /// Whether the record is too long, too deeply nested or a summary of too many repeats.
    pub fn is_limit(&self) -> bool {
        matches!(
            self,
            Self::Parse(
                ParseError::LineTooLong | ParseError::TooDeep | ParseError::TooManyRepeats(_)
            )
        )
    }

    /// Returns the value of the metric label `reason`.
    pub fn get_label(&self) -> &'static str {
        match self {
            Self::Parse(ParseError::LineTooLong) => "too_long",
            Self::Parse(ParseError::TooManyRepeats(_)) => "too_many_repeats",
            Self::Parse(_) => "malformed",
            Self::Time(TimeError::TooFarAhead(_)) => "too_far_ahead",
            Self::Time(TimeError::TooOld(_)) => "too_old",
            Self::Time(_) => "no_timestamp",
        }
    }
}

impl Serialize for Reason {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
