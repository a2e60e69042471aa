//! The `event` layer of hmesh.
