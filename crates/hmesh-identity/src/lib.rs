//! The `identity` layer of hmesh.
