//! Contributions, partials, decay and episodes. This crate does no I/O.

mod evidence;
mod interface;

pub use evidence::*;
pub use interface::*;
