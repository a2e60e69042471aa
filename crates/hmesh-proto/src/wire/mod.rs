//! What travels on a connection.

mod codec;
mod compression;
mod message;

pub use codec::{Decoder, Encoder};
pub use message::*;
