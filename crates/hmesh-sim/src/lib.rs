//! The `sim` layer of hmesh.
