//! The hosts that send to this node: which have gone silent, and which have a wrong clock.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use hmesh_proto::{HostHash, SilentHosts};
use serde::{Deserialize, Serialize};

use super::InputProblemKind;

pub const MAX_HOSTS: usize = 8192;
/// An event this far from the node's clock is skewed.
pub const SKEW_THRESHOLD_MS: u64 = 300_000;
/// A host is reported for this long after its last skewed event.
const SKEW_LIFETIME: Duration = Duration::from_secs(900);
/// The shortest silence that is reported.
const MIN_SILENCE: Duration = Duration::from_secs(900);
/// A host is silent after this many times its longest pause, if it had logged for as long.
const SILENCE_FACTOR: u32 = 3;
/// A host is forgotten after this time without an event.
const HOST_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
/// The other nodes are asked for a host this long before it counts as silent.
const SEARCH_LEAD: Duration = Duration::from_secs(60);
const SEARCH_INTERVAL: Duration = Duration::from_secs(300);
/// A host has moved if another node has heard it this much later. A redundant pair loses it at about one time.
const MOVE_MARGIN: Duration = Duration::from_secs(120);

struct Host {
    first_seen_at: Instant,
    last_seen_at: Instant,
    longest_pause: Duration,
    /// The last skew against this node's clock in milliseconds, and its time.
    skew: Option<(i64, Instant)>,
    searched_at: Option<Instant>,
}

impl Host {
    fn new(first_seen_at: Instant, last_seen_at: Instant, longest_pause: Duration) -> Self {
        Self {
            first_seen_at,
            last_seen_at,
            longest_pause,
            skew: None,
            searched_at: None,
        }
    }

    /// Returns the pause that counts as silence, or `None` if the host has no regular rate yet.
    fn get_silence_timeout(&self) -> Option<Duration> {
        let timeout = MIN_SILENCE.max(self.longest_pause * SILENCE_FACTOR);
        (self.last_seen_at - self.first_seen_at >= timeout).then_some(timeout)
    }

    fn is_silent(&self, now: Instant) -> bool {
        (self.get_silence_timeout())
            .is_some_and(|timeout| (timeout..HOST_LIFETIME).contains(&(now - self.last_seen_at)))
    }
}

/// A host as it is saved. Its times are relative, so the time for which the node is down is no silence.
#[derive(Serialize, Deserialize)]
pub struct SavedHost {
    name: String,
    age_s: u32,
    silence_s: u32,
    longest_pause_s: u32,
}

fn hash_name(name: &str) -> HostHash {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

#[derive(Default)]
pub struct HostTable {
    hosts: HashMap<String, Host, foldhash::fast::RandomState>,
    /// Samples of hosts that did not fit in `hosts`.
    pub untracked_count: u64,
    pruned_at: Option<Instant>,
    /// How far this node's clock is ahead.
    clock_error_ms: i64,
}

impl HostTable {
    pub fn record_host(&mut self, name: &str, skew_ms: Option<i64>, now: Instant) {
        self.prune_hosts(now);
        let skew = skew_ms.map(|skew_ms| (skew_ms, now));
        if let Some(host) = self.hosts.get_mut(name) {
            // One long outage must not hide the next one.
            let max_pause = host.get_silence_timeout().unwrap_or(Duration::MAX);
            host.longest_pause = host
                .longest_pause
                .max(max_pause.min(now - host.last_seen_at));
            (host.last_seen_at, host.skew) = (now, skew.or(host.skew));
        } else if self.hosts.len() < MAX_HOSTS {
            self.hosts.insert(
                name.into(),
                Host {
                    skew,
                    ..Host::new(now, now, Duration::ZERO)
                },
            );
        } else {
            self.untracked_count += 1;
        }
    }

    /// Forgets old hosts, and in a full table also idle ones that have no regular rate.
    fn prune_hosts(&mut self, now: Instant) {
        if self.pruned_at.is_none_or(|time| now - time >= MIN_SILENCE) {
            self.pruned_at = Some(now);
            let is_full = self.hosts.len() >= MAX_HOSTS;
            self.hosts.retain(|_, host| {
                let is_evictable = is_full && host.get_silence_timeout().is_none();
                now - host.last_seen_at
                    < if is_evictable {
                        MIN_SILENCE
                    } else {
                        HOST_LIFETIME
                    }
            });
        }
    }

    /// Sets how far this node's clock is ahead. A step voids the skews that were measured before it.
    pub fn set_clock_error(&mut self, error_ms: i64) {
        if std::mem::replace(&mut self.clock_error_ms, error_ms).abs_diff(error_ms)
            > SKEW_THRESHOLD_MS / 2
        {
            self.hosts.values_mut().for_each(|host| host.skew = None);
        }
    }

    /// Returns the kind, the host and the seconds of each problem.
    pub fn list_problems(&self, now: Instant) -> Vec<(InputProblemKind, &String, i64)> {
        let mut problems = Vec::new();
        for (name, host) in &self.hosts {
            if host.is_silent(now) {
                let silence_s = (now - host.last_seen_at).as_secs() as i64;
                problems.push((InputProblemKind::SilentSource, name, silence_s));
            }
            let skew = host.skew.filter(|(_, time)| now - *time < SKEW_LIFETIME);
            let skew_ms = skew.map_or(0, |(skew_ms, _)| {
                skew_ms.saturating_add(self.clock_error_ms)
            });
            if skew_ms.unsigned_abs() > SKEW_THRESHOLD_MS {
                problems.push((InputProblemKind::ClockSkew, name, skew_ms / 1000));
            }
        }
        problems
    }

    /// Returns the silent and nearly silent hosts for which the other nodes are to be asked now.
    pub fn take_due_searches(&mut self, now: Instant) -> SilentHosts {
        let due = self.hosts.iter_mut().filter(|(_, host)| {
            host.is_silent(now + SEARCH_LEAD)
                && host
                    .searched_at
                    .is_none_or(|time| now - time >= SEARCH_INTERVAL)
        });
        due.map(|(name, host)| {
            host.searched_at = Some(now);
            (hash_name(name), (now - host.last_seen_at).as_secs() as u32)
        })
        .collect()
    }

    /// Returns a test of whether a host has moved here from a node at which it is silent for the given seconds.
    pub fn build_arrival_test(&self, now: Instant) -> impl Fn(HostHash, u32) -> bool {
        let hosts = std::cell::LazyCell::new(|| {
            HashMap::<_, _>::from_iter(
                self.hosts
                    .iter()
                    .map(|(name, host)| (hash_name(name), host)),
            )
        });
        move |hash, silence_s| {
            (hosts.get(&hash)).is_some_and(|host| {
                let (silence, other_silence) = (
                    now - host.last_seen_at,
                    Duration::from_secs(silence_s.into()),
                );
                // A host that has stopped here too stays with the asker, unless this node knows its rate.
                silence + MOVE_MARGIN < other_silence
                    && (2 * silence < other_silence || host.get_silence_timeout().is_some())
            })
        }
    }

    /// Forgets those of `moved` that are still silent here.
    pub fn forget_hosts(&mut self, moved: &BTreeSet<HostHash>, now: Instant) {
        if !moved.is_empty() {
            (self.hosts).retain(|name, host| {
                !(host.is_silent(now + SEARCH_LEAD) && moved.contains(&hash_name(name)))
            });
        }
    }

    pub fn save_hosts(&self, now: Instant) -> Vec<SavedHost> {
        let save_host = |(name, host): (&String, &Host)| SavedHost {
            name: name.clone(),
            age_s: (now - host.first_seen_at).as_secs() as u32,
            silence_s: (now - host.last_seen_at).as_secs() as u32,
            longest_pause_s: host.longest_pause.as_secs() as u32,
        };
        self.hosts.iter().map(save_host).collect()
    }

    pub fn restore_hosts(&mut self, saved: Vec<SavedHost>, now: Instant) {
        let convert_time = |age_s: u32| {
            now.checked_sub(Duration::from_secs(age_s.into()))
                .unwrap_or(now)
        };
        self.hosts
            .extend(saved.into_iter().take(MAX_HOSTS).map(|host| {
                let longest_pause = Duration::from_secs(host.longest_pause_s.into());
                (
                    host.name,
                    Host::new(
                        convert_time(host.age_s),
                        convert_time(host.silence_s),
                        longest_pause,
                    ),
                )
            }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_minutes(start: Instant, minute_count: u64) -> Instant {
        start + Duration::from_mins(minute_count)
    }

    fn build_table(start: Instant, minutes: std::ops::Range<u64>) -> HostTable {
        let mut table = HostTable::default();
        minutes.for_each(|minute| table.record_host("web-1", None, add_minutes(start, minute)));
        table
    }

    fn list_values(table: &HostTable, now: Instant) -> Vec<i64> {
        Vec::from_iter(
            table
                .list_problems(now)
                .into_iter()
                .map(|(.., value)| value),
        )
    }

    #[test]
    fn a_host_that_has_moved_to_another_node_is_never_silent() {
        // The other node hears it from the move on, as half of a redundant pair, or only briefly.
        for (other_minutes, is_silent) in [(30..60, false), (0..31, true), (30..34, true)] {
            let start = Instant::now();
            let mut table = build_table(start, 0..30);
            assert_eq!(table.take_due_searches(add_minutes(start, 42)), []);
            let now = add_minutes(start, 43);
            assert_eq!(list_values(&table, now), [0; 0]);
            let other = build_table(start, other_minutes.start..other_minutes.end.min(43));
            let has_heard_since = other.build_arrival_test(now);
            let searches = table.take_due_searches(now).into_iter();
            let moved = searches
                .filter_map(|(hash, silence_s)| has_heard_since(hash, silence_s).then_some(hash));
            table.forget_hosts(&moved.collect(), now);
            assert_eq!(
                list_values(&table, add_minutes(start, 44)).len(),
                usize::from(is_silent)
            );
        }
    }

    #[test]
    fn a_restart_hides_no_silence_and_its_downtime_adds_none() {
        let start = Instant::now();
        for (saved_minute, expected) in [(30, vec![]), (49, vec![1200])] {
            let saved = build_table(start, 0..30).save_hosts(add_minutes(start, saved_minute));
            let (mut table, restarted_at) = (HostTable::default(), add_minutes(start, 600));
            table.restore_hosts(saved, restarted_at);
            assert_eq!(list_values(&table, restarted_at), expected);
            assert_eq!(list_values(&table, add_minutes(restarted_at, 15)).len(), 1);
        }
    }

    #[test]
    fn the_error_of_the_nodes_clock_is_not_blamed_on_its_hosts() {
        let (mut table, now) = (HostTable::default(), Instant::now());
        table.set_clock_error(3_600_000);
        table.record_host("right", Some(-3_600_000), now);
        table.record_host("slow", Some(-4_200_000), now);
        assert_eq!(list_values(&table, now), [-600]);
        table.set_clock_error(0);
        assert_eq!(list_values(&table, now), [0; 0]);
    }
}
