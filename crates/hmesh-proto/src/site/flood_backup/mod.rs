//! Copies of a flood's unreleased observations on two other disks of the site.
//!
//! A *backup* is a flood log that its origin signs but does not publish. Two *holders* store it outside
//! their logs. The origin ends it once those observations are released, or are in a later backup. If
//! the origin falls silent instead, the holders publish it. It has only acknowledged observations, so a
//! needless publication, as in a network partition, changes no episode. A large flood has many
//! backups, which together hold every unreleased observation.

mod holder;
mod writer;

pub use self::holder::BackupHolder;
pub use self::writer::BackupWriter;

/// The interval between an origin's updates. With a holder's sync, it is below the 5 s of P4.
const UPDATE_INTERVAL_MS: i64 = 2000;
