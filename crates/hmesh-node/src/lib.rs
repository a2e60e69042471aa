//! The I/O shell of a node: configuration, inputs, the mesh driver and the HTTP API.

pub mod config;
