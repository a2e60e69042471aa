//! The `correlate` layer of hmesh.
