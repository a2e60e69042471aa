//! Enrolment over the network: join tokens, the authority's server, and `hmesh join`.
//!
//! No secret crosses the network, so the exchange is plain HTTP. A token is a private key and the public
//! keys of its authority and fleet. The node signs its request with the token's key and with its own,
//! and the authority signs its reply to that request.

mod client;
mod issuer;
mod messages;
mod server;
mod token;

pub use client::{JoinOptions, JoinOutcome, join_fleet};
pub use server::serve_joins;
pub use token::{Token, TokenTerms, create_token};
