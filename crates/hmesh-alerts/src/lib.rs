//! The alert store, its HTTP API and the analysts' page. Nodes and consoles both use them.

mod annotation;
mod annotation_sync;
mod api;
mod fleet_problems;
mod follower;
mod incident;
mod indicator;
mod mesh_view;
mod message;
mod original_line;
mod sharing;
mod single_source;
mod store;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;

pub use annotation_sync::run_annotation_sync;
pub use api::{
    ApiError, EntityEvent, EntityReport, FleetReport, FleetSite, LineStatus, LogLine,
    MAX_WAIT_SECONDS, UserName, VALUES_PATH, ValueMatch, ValuesReport, ValuesRequest,
    build_page_router, build_router,
};
pub use fleet_problems::watch_fleet_problems;
pub use follower::run_follower;
pub use hmesh_verdict::alert::Timestamp;
pub use incident::{
    AlertFlag, Incident, IncidentState, LEVELS, RelatedValues, SiteActivity, get_level_rank,
};
pub use indicator::{
    Indicator, IndicatorError, IndicatorKind, refang_text, remove_quotes, trim_invisible,
};
pub use mesh_view::{EntityScore, MeshFuture, MeshView, MissingSite};
pub use message::{Message, MessageKind, Report, ReportType};
pub use original_line::{LineIntegrity, OriginalLine};
pub use sharing::{ResponseLogs, SharingContext, Suppressions, run_annotation_sharing};
pub use store::{
    AlertStore, AlertStoreOptions, Outbox, OutboxEntry, Reopening, StoreError, StoredAlert,
};
