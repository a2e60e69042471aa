//! The memory budget of input that is not yet on disk.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::{MAX_BATCH_BYTES, Protocol};

/// The OTLP specification recommends this limit to servers and clients.
const MAX_OTLP_BYTES: usize = 20 << 20;
/// A larger reservation leaves the headroom free, so that slow uploads block no ordinary request.
const SMALL_BATCH_BYTES: usize = 1 << 20;

/// `ingest.max_pending_mib`.
#[derive(Clone)]
pub struct MemoryBudget {
    free_bytes: Arc<AtomicUsize>,
    headroom_bytes: usize,
    max_otlp_bytes: usize,
}

impl MemoryBudget {
    pub fn new(max_pending_mib: u32) -> anyhow::Result<Self> {
        let byte_count = (max_pending_mib as usize) << 20;
        anyhow::ensure!(
            byte_count >= MAX_BATCH_BYTES,
            "ingest.max_pending_mib = {max_pending_mib} is below the size of one request, {} MiB",
            MAX_BATCH_BYTES >> 20
        );
        let max_otlp_bytes = byte_count.min(MAX_OTLP_BYTES);
        Ok(Self {
            free_bytes: Arc::new(byte_count.into()),
            headroom_bytes: (byte_count / 8).min(byte_count - max_otlp_bytes),
            max_otlp_bytes,
        })
    }

    /// Returns the size limit of a request body, before and after decompression.
    pub fn get_max_request_bytes(&self, protocol: Protocol) -> usize {
        match protocol {
            Protocol::Otlp => self.max_otlp_bytes,
            _ => MAX_BATCH_BYTES,
        }
    }

    pub fn get_free_bytes(&self) -> usize {
        self.free_bytes.load(Relaxed)
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation {
            budget: self.clone(),
            byte_count: 0,
        }
    }
}

/// A share of the budget, released on drop.
pub struct Reservation {
    budget: MemoryBudget,
    byte_count: usize,
}

impl Reservation {
    /// Returns false if the budget cannot cover `byte_count`.
    pub fn try_grow_to(&mut self, byte_count: usize) -> bool {
        if byte_count <= self.byte_count {
            return true;
        }
        let min_free_bytes = match byte_count {
            ..=SMALL_BATCH_BYTES => 0,
            _ => self.budget.headroom_bytes,
        };
        let result = self
            .budget
            .free_bytes
            .try_update(Relaxed, Relaxed, |free_bytes| {
                let remaining_bytes = free_bytes.checked_sub(byte_count - self.byte_count)?;
                (remaining_bytes >= min_free_bytes).then_some(remaining_bytes)
            });
        result.inspect(|_| self.byte_count = byte_count).is_ok()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.free_bytes.fetch_add(self.byte_count, Relaxed);
    }
}
