//! What travels on a connection.

mod codec;
mod message;

pub use codec::{Decoder, Encoder};
pub use message::*;
