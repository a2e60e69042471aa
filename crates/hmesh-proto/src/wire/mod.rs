//! What travels on a connection.

mod fact_batch;
mod message;
mod sketch;

pub use hmesh_log::{Decoder, Encoder};
pub use message::*;

pub use self::fact_batch::{FactBatch, MAX_BATCH_FACTS};
pub use self::sketch::{CELL_BYTES, Sketch};
