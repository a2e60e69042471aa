//! The `store` layer of hmesh.
