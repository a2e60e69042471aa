//! The fleet ring, which finds the episodes whose evidence lies in several sites.
//!
//! Keys hash to 1,024 partitions, each with three owners among the shore's delegates. An owner
//! takes a *feed* of its partitions from one holder of every site. Its state is only a cache, so a
//! dead owner hands over nothing: its successor loads what it needs from the holders.
//!
//! How far back it must load is what *settlement* records. An entry is settled once an owner has
//! evaluated it together with everything that all sites held at the time. Each holder reports the
//! oldest time among its unsettled entries, and every owner loads all evidence that can reach that
//! time. This one rule covers handoff, late events and the backlog of an outage.

mod feed;
mod loading;
mod notifier;
mod owner;
mod selector;
mod server;
mod settlement;

pub use self::notifier::Notifier;
pub use self::owner::RingOwner;
pub use self::server::FeedServer;
pub use self::settlement::Proposer;
