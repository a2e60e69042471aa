//! Counts once an attempt that both PAM and its service log.
//!
//! A PAM module can fail before another module or database accepts the password, so only the service
//! knows the outcome. But its log may not be collected. So PAM's line counts until the host has logged
//! a successful login of the service, and the service's line from then on.

use std::sync::Arc;

use crate::fingerprint::combine_hash;
use crate::history::{KeyMap, KeySet, hash_key};
use crate::record::{Record, SOURCE};

/// The line with the outcome follows PAM's within this time, which covers the delay after a failure.
const MAX_OUTCOME_DELAY_S: i64 = 10;
const MAX_USER_NAME_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct ServiceLogins {
    /// `[host, service]` for each service whose own lines are known to arrive.
    reporting_services: Arc<KeySet>,
    /// By `[host, service, address]`, the failures that were counted from PAM's lines, and that no line
    /// of the service has restated yet.
    counted_failures: KeyMap<u32>,
    /// The address and the user of each PAM failure that is left to a later line, which may lack them.
    deferred_failures: Arc<KeyMap<[Box<str>; 2]>>,
}

fn get_second(record: &Record<'_>) -> i64 {
    record.time_ms.unwrap_or(0).div_euclid(1000)
}

impl ServiceLogins {
    /// See [`crate::SharedHistory::create_preview`].
    pub fn create_preview(&self) -> Self {
        Self {
            reporting_services: self.reporting_services.clone(),
            ..Self::default()
        }
    }

    /// See [`crate::SharedHistory::create_file_history`].
    pub fn create_file_history(&self) -> Self {
        Self {
            deferred_failures: self.deferred_failures.clone(),
            ..self.create_preview()
        }
    }

    /// Returns whether one of `services` logs the outcome of the PAM failure in `record`.
    pub fn is_reported(&self, services: [&str; 2], record: &Record<'_>) -> bool {
        let is_reporting = |service| self.reporting_services.contains(&[record.host, service]);
        !record.get(SOURCE.ip).is_empty() && services.into_iter().any(is_reporting)
    }

    /// Records that the PAM failure in `record` counts. A parser may know it under either of `services`.
    pub fn add_counted_failure(&self, services: [&str; 2], record: &Record<'_>) {
        let address = record.get(SOURCE.ip);
        let name_count = if services[0] == services[1] { 1 } else { 2 };
        for service in services[..name_count]
            .iter()
            .filter(|_| !address.is_empty())
        {
            let key = hash_key(&[record.host, service, address]);
            let count = self.counted_failures.get(key).unwrap_or(0);
            (self.counted_failures).insert(key, count.saturating_add(record.repeat_count));
        }
    }

    /// Keeps the client of the PAM failure in `record`, for a later line that names `service` and `subject`.
    pub fn defer_failure(&self, service: &str, subject: &str, record: &Record<'_>) {
        let (address, user) = (record.get(SOURCE.ip), record.get("user.name"));
        let user = &user[..user.floor_char_boundary(MAX_USER_NAME_BYTES)];
        let hash = hash_key(&[record.host, service, subject]);
        let key = combine_hash(hash, get_second(record).cast_unsigned());
        (self.deferred_failures).insert(key, [address.into(), user.into()]);
    }

    /// Returns the address and the user of the last deferred failure before the line of `record`.
    pub fn find_deferred_failure<'a>(
        &self,
        service: &str,
        subject: &str,
        record: &Record<'a>,
    ) -> Option<[&'a str; 2]> {
        let (hash, last_s) = (
            hash_key(&[record.host, service, subject]),
            get_second(record),
        );
        let client = (last_s - MAX_OUTCOME_DELAY_S..=last_s)
            .rev()
            .find_map(|second| {
                (self.deferred_failures).get(combine_hash(hash, second.cast_unsigned()))
            })?;
        Some(client.map(|text| &*record.arena.alloc_str(&text)))
    }

    /// Records the successful login at `service` in `record`.
    pub fn add_success(&self, service: &str, record: &Record<'_>) {
        self.reporting_services.insert(&[record.host, service]);
        (self.counted_failures).remove(hash_key(&[record.host, service, record.get(SOURCE.ip)]));
    }

    /// Returns how many of the `failure_count` failures that `service` logs in `record` PAM's lines have counted.
    pub fn take_counted_failures(
        &self,
        service: &str,
        failure_count: u32,
        record: &Record<'_>,
    ) -> u32 {
        let key = hash_key(&[record.host, service, record.get(SOURCE.ip)]);
        let Some(count) = self.counted_failures.get(key) else {
            return 0;
        };
        (self.counted_failures).insert(key, count.saturating_sub(failure_count));
        match self.reporting_services.contains(&[record.host, service]) {
            true => count.min(failure_count),
            // PAM's lines count, also if this line is sent again.
            false => failure_count,
        }
    }
}
