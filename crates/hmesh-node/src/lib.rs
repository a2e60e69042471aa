//! The `node` layer of hmesh.
