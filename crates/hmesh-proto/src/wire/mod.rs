//! What travels on a connection.

mod codec;
mod compression;
mod message;

pub use codec::{Decoder, Encoder, pack_contributions, unpack_contributions};
pub use message::*;
