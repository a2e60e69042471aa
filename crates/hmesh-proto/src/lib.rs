//! The `proto` layer of hmesh.
