//! The `alerts` layer of hmesh.
