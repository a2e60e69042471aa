//! The `cluster` layer of hmesh.
