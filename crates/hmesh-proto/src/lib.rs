//! The mesh protocol, without I/O.

mod alert;
mod api;
mod config;
pub mod encoding;
mod log;
mod status;
mod storage;

pub use alert::*;
pub use api::*;
pub use config::*;
pub use log::{
    CHUNK_ENTRIES, Coverage, Entries, FLEET_SCOPE, LogId, Position, Stream, get_chunk_range,
};
pub use status::*;
pub use storage::*;
