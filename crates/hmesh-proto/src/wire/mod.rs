//! What travels on a connection.

mod fact_batch;
mod member;
mod message;
mod sketch;
mod summary;

pub use self::member::*;
pub use self::message::*;
pub use hmesh_log::{Decoder, Encoder};

pub use self::fact_batch::{FactBatch, MAX_BATCH_FACTS};
pub use self::sketch::{CELL_BYTES, Sketch};
pub use self::summary::*;
