//! The withheld observations that a sufficient set may still have to publish.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};

use crate::Observation;

/// The limit of their [`Observation::get_size_bytes`] together, which is about 160,000 observations. A
/// further one is published, and replaces a withheld one in its sets, so thinning degrades gradually.
pub const MAX_UNRELEASED_BYTES: usize = 16 << 20;
const MIN_PRUNED_LENGTH: usize = 1024;

/// One observation, shared by the sets that it is in. The first release takes it.
pub(super) struct Withheld {
    observation: Mutex<Option<Box<Observation>>>,
    total_bytes: Arc<AtomicUsize>,
}

impl Withheld {
    pub fn take_observation(&self) -> Option<Observation> {
        let observation = self.observation.lock().ok()?.take()?;
        (self.total_bytes).fetch_sub(observation.get_size_bytes(), Ordering::Relaxed);
        Some(*observation)
    }
}

impl Drop for Withheld {
    fn drop(&mut self) {
        self.take_observation();
    }
}

/// Refers to a withheld observation until it is released, or newer ones make it redundant.
pub struct UnreleasedHandle(Weak<Withheld>);

impl UnreleasedHandle {
    /// Calls `read` with the observation, if it may still have to be published.
    pub fn read_observation<T>(&self, read: impl FnOnce(&Observation) -> T) -> Option<T> {
        self.0
            .upgrade()?
            .observation
            .lock()
            .ok()?
            .as_deref()
            .map(read)
    }

    /// Whether the observation may still have to be published.
    pub fn is_unreleased(&self) -> bool {
        self.read_observation(|_| ()).is_some()
    }
}

#[derive(Default)]
pub(super) struct UnreleasedObservations {
    total_bytes: Arc<AtomicUsize>,
    /// Those since the last [`Self::take_new_handles`].
    new_handles: Vec<UnreleasedHandle>,
    /// The length of `new_handles` after its last pruning.
    pruned_length: usize,
}

impl UnreleasedObservations {
    pub fn has_room_for(&self, observation: &Observation) -> bool {
        self.total_bytes.load(Ordering::Relaxed) + observation.get_size_bytes()
            <= MAX_UNRELEASED_BYTES
    }

    pub fn insert(&mut self, observation: &Observation) -> Arc<Withheld> {
        if self.new_handles.len() >= 2 * self.pruned_length.max(MIN_PRUNED_LENGTH) {
            self.new_handles.retain(UnreleasedHandle::is_unreleased);
            self.pruned_length = self.new_handles.len();
        }
        (self.total_bytes).fetch_add(observation.get_size_bytes(), Ordering::Relaxed);
        let withheld = Arc::new(Withheld {
            observation: Mutex::new(Some(Box::new(observation.clone()))),
            total_bytes: self.total_bytes.clone(),
        });
        (self.new_handles).push(UnreleasedHandle(Arc::downgrade(&withheld)));
        withheld
    }

    pub fn take_new_handles(&mut self) -> Vec<UnreleasedHandle> {
        self.pruned_length = 0;
        std::mem::take(&mut self.new_handles)
    }
}
