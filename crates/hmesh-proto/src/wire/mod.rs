//! What travels on a connection.

mod event_filter;
mod fact_batch;
mod history;
mod member;
mod message;
mod preview;
mod progress;
mod sketch;
mod summary;

pub use self::event_filter::{EventFilter, FilterId};
pub use self::fact_batch::FactBatch;
pub use self::history::*;
pub use self::member::*;
pub use self::message::*;
pub use self::preview::*;
pub use hmesh_log::{Decoder, Encoder, Packer, Unpacker};

pub use self::progress::{DeciderLoad, DeciderProgress, PartitionSet};
pub use self::sketch::{CELL_BYTES, Sketch};
pub use self::summary::*;

/// A request for copies carries the marks of this many summaries and dated lines.
pub const MAX_MARKS: usize = 512;
