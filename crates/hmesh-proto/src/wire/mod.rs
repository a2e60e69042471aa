//! What travels on a connection.

mod event_filter;
mod history;
mod member;
mod message;
mod sketch;
mod summary;

pub use self::event_filter::{EventFilter, FilterId};
pub use self::history::*;
pub use self::member::*;
pub use self::message::*;
pub use hmesh_log::{Decoder, Encoder};

pub use self::sketch::{CELL_BYTES, Sketch};
pub use self::summary::*;
