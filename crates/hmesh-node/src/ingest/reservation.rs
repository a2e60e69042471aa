//! The memory budget of request bodies.

use super::{DropReason, Ingestor};

/// A share of `ingest.max_pending_mib`, released on drop.
pub struct Reservation<'a> {
    ingestor: &'a Ingestor,
    byte_count: usize,
}

impl Reservation<'_> {
    /// Returns false if the budget cannot cover `byte_count`, which is at most
    /// [`super::MAX_BATCH_BYTES`].
    pub fn try_grow_to(&mut self, byte_count: usize) -> bool {
        let missing_bytes = byte_count.saturating_sub(self.byte_count);
        let Ok(permit) = self
            .ingestor
            .free_bytes
            .try_acquire_many(missing_bytes as u32)
        else {
            self.ingestor.count_drop(DropReason::OverCapacity);
            return false;
        };
        permit.forget();
        self.byte_count += missing_bytes;
        true
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.ingestor.free_bytes.add_permits(self.byte_count);
    }
}

impl Ingestor {
    pub fn create_reservation(&self) -> Reservation<'_> {
        Reservation {
            ingestor: self,
            byte_count: 0,
        }
    }
}
