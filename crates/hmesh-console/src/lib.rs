//! The `console` layer of hmesh.
