//! Between sites: who is there, who holds whose logs, and how a vessel reaches the shore.

mod dial_schedule;
mod directory;
mod gateway;
mod holding;
mod liveness;
mod mask;
mod presence;
mod release_relay;
mod routing;

use hmesh_identity::{Identity, Role, Uplink};

pub use self::directory::Directory;
pub use self::gateway::Gateway;
pub use self::holding::Holding;
pub use self::presence::PresenceCursor;
pub use self::routing::Peer;

pub fn is_shore_node(identity: &Identity) -> bool {
    identity.role == Role::Node && identity.uplink == Uplink::Terrestrial
}

pub fn is_vessel_node(identity: &Identity) -> bool {
    identity.role == Role::Node && identity.uplink == Uplink::Satellite
}
