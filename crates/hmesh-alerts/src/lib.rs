//! The alert store, its HTTP API and the analysts' page. Nodes and consoles both use them.

mod api;
mod incident;
mod store;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use api::{
    ApiError, FleetReport, FleetSite, MeshFuture, MeshView, build_page_router, build_router,
};
pub use incident::{Incident, IncidentState, LEVELS, get_level_rank};
pub use store::{AlertStore, Outbox, OutboxEntry, StoreError, StoreOptions, StoredAlert};
