//! Congestion controllers. journal/design/congestion-control.md has the measurements behind them.

mod paced;
mod terrestrial;

pub(crate) use paced::{PacedFactory, suggest_bandwidth};
pub(crate) use terrestrial::TerrestrialFactory;
