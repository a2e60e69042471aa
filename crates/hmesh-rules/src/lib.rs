//! The `rules` layer of hmesh.
