//! Between sites: spreading the directory, finding the live shore sites, and mirroring their logs.

pub mod congestion;
pub mod decider_progress;
pub mod directory;
mod exchange;
pub mod liveness;
pub mod member_lists;
mod mirror;
mod mirror_pushes;
mod names;
pub mod preview;
pub mod ring;
pub mod route_check;
pub mod site_status;
pub mod summaries;
pub mod uplink;

pub use self::exchange::{
    announce_changes, handle_dialled, handle_hashes, handle_servers, handle_sites,
    handle_sites_request, load_directory, restore_servers, send_initial_messages, store_directory,
};
pub use self::liveness::{handle_substitute_request, reconcile_shore_links};
pub use self::mirror::{reconcile_console, reconcile_replicas};
pub use self::names::{handle_resolved_name, list_names_to_resolve};
