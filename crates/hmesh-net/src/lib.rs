//! The `net` layer of hmesh.
