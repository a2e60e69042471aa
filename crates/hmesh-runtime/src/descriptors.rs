//! The process's budget of file descriptors.
//!
//! Inputs stop before HTTP clients do, and those before the descriptors run out. So no number of
//! syslog clients or files blocks the API, and nothing blocks the storage.

use std::io;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, getrlimit, setrlimit};

/// Bounds the memory of connections where the system's limit is higher.
const MAX_DESCRIPTORS: u64 = 1 << 16;

static LIMIT: LazyLock<u64> = LazyLock::new(|| {
    let soft_limit = getrlimit(Resource::Nofile).current;
    soft_limit.unwrap_or(u64::MAX).min(MAX_DESCRIPTORS)
});
static USED_COUNT: AtomicU64 = AtomicU64::new(0);

#[cfg(feature = "testing")]
thread_local! {
    /// The number of further permits that this thread may hold. Parallel tests share `USED_COUNT`.
    pub static FREE_PERMIT_COUNT: std::cell::Cell<i64> = const { std::cell::Cell::new(1 << 32) };
}

/// Raises the soft limit to the hard limit. Call it before the first [`DescriptorPermit::acquire`].
pub fn raise_descriptor_limit() -> io::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// What a descriptor is for.
#[derive(Clone, Copy)]
pub enum DescriptorUse {
    /// A followed file, or a connection of an input other than HTTP.
    Input,
    /// A connection of the HTTP API.
    Http,
}

/// The right to keep one descriptor open, released on drop.
pub struct DescriptorPermit(());

impl DescriptorPermit {
    /// Fails if the share of `purpose` is used up.
    pub fn acquire(purpose: DescriptorUse) -> io::Result<Self> {
        let max_count = match purpose {
            DescriptorUse::Input => *LIMIT / 4 * 3,
            DescriptorUse::Http => *LIMIT / 8 * 7,
        };
        let (used_count, permit) = (USED_COUNT.fetch_add(1, Relaxed), Self(()));
        #[cfg(feature = "testing")]
        if FREE_PERMIT_COUNT.replace(FREE_PERMIT_COUNT.get() - 1) <= 0 {
            return Err(io::Error::other("FREE_PERMIT_COUNT is 0"));
        }
        if used_count >= max_count {
            return Err(io::Error::other(format!(
                "{used_count} connections and files are open, and the descriptor limit is {}",
                *LIMIT
            )));
        }
        Ok(permit)
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        USED_COUNT.fetch_sub(1, Relaxed);
        #[cfg(feature = "testing")]
        FREE_PERMIT_COUNT.set(FREE_PERMIT_COUNT.get() + 1);
    }
}
