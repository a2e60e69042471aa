//! Analysts' questions, deciders' requests for copies, and problems for operators.

pub mod announcements;
pub mod diagnosis;
pub mod health;
pub mod host_search;
pub mod lookup;
