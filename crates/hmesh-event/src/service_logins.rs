//! Counts once an attempt that both PAM and its service log.
//!
//! PAM's line counts, because only it names each attempt's user and whether that account exists. The
//! service's line counts only the attempts that PAM has not. The two are often in different files, so all
//! inputs of a node share this state.
//!
//! A module can also fail before another module or database accepts the password. A login that directly
//! follows such a failure shows that, for that address and user only.

use std::ops::Range;
use std::sync::Arc;

use crate::fingerprint::{Content, combine_hash};
use crate::history::{KeyMap, hash_key};
use crate::record::{Record, SOURCE};

/// The line with the outcome follows PAM's within this time, which covers the delay after a failure.
const MAX_OUTCOME_DELAY_S: i64 = 10;
/// A login follows the failure of an earlier module within this time, which covers PAM's delay of up to 3 s.
const MAX_SUCCESS_DELAY_S: i64 = 4;
/// Dovecot logs the failures of a connection at its end, which it forces after 180 s.
const MAX_SUMMARY_DELAY_S: i64 = 200;
const MAX_USER_NAME_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct ServiceLogins {
    /// By [`hash_account`], the second of the PAM failure that a login has directly followed.
    fallback_start_times_s: Arc<KeyMap<i64>>,
    /// By [`hash_account`] and the second, the PAM failures that have counted.
    counted_accounts: KeyMap<()>,
    /// The hashes of `[host, service, address]` that `counted_failures` may have.
    counted_clients: KeyMap<()>,
    /// By such a hash and the second, the failures that were counted from PAM's lines, and that no line
    /// of the service has restated yet.
    counted_failures: KeyMap<u32>,
    /// How many of those each line of a service has restated, and their seconds, in case it is read again.
    restated_counts: KeyMap<(u32, Range<i64>)>,
    /// The address and the user of each PAM failure that is left to a later line, which may lack them.
    deferred_failures: KeyMap<[Box<str>; 2]>,
}

fn get_second(record: &Record<'_>) -> i64 {
    record.time_ms.unwrap_or(0).div_euclid(1000)
}

/// Returns the hash of the host, `service`, the address and the user of `record`.
fn hash_account(service: &str, record: &Record<'_>) -> u64 {
    let (address, user) = (record.get(SOURCE.ip), record.get("user.name"));
    hash_key(&[record.host, service, address, user])
}

impl ServiceLogins {
    /// See [`crate::SharedHistory::create_preview`].
    pub fn create_preview(&self) -> Self {
        Self {
            fallback_start_times_s: self.fallback_start_times_s.clone(),
            ..Self::default()
        }
    }

    /// Returns whether a login at one of `services` has shown that the PAM failure in `record` occurs with
    /// the right password too. The service's line then counts instead.
    pub fn has_fallback(&self, services: [&str; 2], record: &Record<'_>) -> bool {
        services.into_iter().any(|service| {
            (self
                .fallback_start_times_s
                .get(hash_account(service, record)))
            .is_some_and(|start_s| start_s <= get_second(record))
        })
    }

    /// Records that the PAM failure in `record` counts. A parser may know it under either of `services`.
    pub fn add_counted_failure(&self, services: [&str; 2], record: &Record<'_>) {
        let address = record.get(SOURCE.ip);
        let name_count = if services[0] == services[1] { 1 } else { 2 };
        for service in services[..name_count]
            .iter()
            .filter(|_| !address.is_empty())
        {
            let hash = hash_key(&[record.host, service, address]);
            self.counted_clients.insert(hash, ());
            let second = get_second(record).cast_unsigned();
            (self.counted_accounts).insert(combine_hash(hash_account(service, record), second), ());
            let key = combine_hash(hash, second);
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

    /// Records the successful login at `service` in `record`. It shows a fallback only if the service has
    /// restated none of the PAM failures directly before it, and no earlier ones are pending: those are
    /// guesses within one connection, for which Dovecot logs no failure if the last one is right.
    pub fn add_success(&self, service: &str, record: &Record<'_>) {
        let client_hash = hash_key(&[record.host, service, record.get(SOURCE.ip)]);
        if self.counted_clients.get(client_hash).is_none() {
            return;
        }
        let (account_hash, last_s) = (hash_account(service, record), get_second(record));
        let is_pending = |second: &i64| {
            let [account_key, client_key] =
                [account_hash, client_hash].map(|hash| combine_hash(hash, second.cast_unsigned()));
            self.counted_accounts.get(account_key).is_some()
                && (self.counted_failures.get(client_key)).is_some_and(|count| count > 0)
        };
        if let Some(first_s) = (last_s - MAX_SUMMARY_DELAY_S..=last_s).find(is_pending)
            && last_s - first_s <= MAX_SUCCESS_DELAY_S
        {
            self.fallback_start_times_s.insert(account_hash, first_s);
        }
    }

    /// Records the line of `service` in `record`, which states the failure of `attempt_count` attempts.
    /// Returns how many of those have counted as PAM's failures.
    pub fn add_failure(&self, service: &str, attempt_count: u32, record: &Record<'_>) -> u32 {
        let hash = hash_key(&[record.host, service, record.get(SOURCE.ip)]);
        if self.counted_clients.get(hash).is_none() {
            return 0;
        }
        let last_s = get_second(record);
        let content_hash = record.content.map_or(0, Content::compute_hash);
        let line_key = combine_hash(hash ^ content_hash, last_s.cast_unsigned());
        if let Some((count, seconds)) = self.restated_counts.get(line_key) {
            // PAM's lines may have been read again too.
            self.take_failures(hash, count, seconds);
            return count.min(attempt_count);
        }
        // Two programs may date their lines in either order.
        let seconds = last_s - MAX_SUMMARY_DELAY_S..last_s + 2;
        let (count, seconds) = self.take_failures(hash, attempt_count, seconds);
        if count > 0 {
            self.restated_counts.insert(line_key, (count, seconds));
        }
        count
    }

    /// Removes up to `max_count` counted failures of the client `hash` in `seconds`. Returns their number
    /// and the seconds that they span.
    fn take_failures(&self, hash: u64, max_count: u32, seconds: Range<i64>) -> (u32, Range<i64>) {
        let (mut total_count, mut first_s, mut last_s) = (0, i64::MAX, i64::MIN);
        for second in seconds {
            let key = combine_hash(hash, second.cast_unsigned());
            let count = self.counted_failures.get(key).unwrap_or(0);
            let taken_count = count.min(max_count - total_count);
            if taken_count > 0 {
                self.counted_failures.insert(key, count - taken_count);
                total_count += taken_count;
                (first_s, last_s) = (first_s.min(second), second);
            }
        }
        (total_count, first_s..last_s + 1)
    }
}
