//! What other lines say about a line that is ambiguous by itself.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::formats::dns::RecentLookups;
use crate::formats::zeek;
use crate::repeats::RecentLines;
use crate::service_logins::ServiceLogins;

/// A [`KeyMap`] is cleared when it reaches this size.
const MAX_KEY_COUNT: usize = 65_536;
/// Hosts whose names hash to one slot replace each other's last line.
const HOST_SLOT_COUNT: usize = 128;
/// The syslog daemons that write `last message repeated` truncate lines near this length.
const MAX_LAST_LINE_BYTES: usize = 1024;

/// A bounded map whose keys are hashes.
#[derive(Default)]
pub(crate) struct KeyMap<T>(Mutex<BTreeMap<u64, T>>);

impl<T: Clone> KeyMap<T> {
    pub fn insert(&self, hash: u64, value: T) {
        let mut values = self.0.lock();
        if values.len() == MAX_KEY_COUNT {
            values.clear();
        }
        values.insert(hash, value);
    }

    pub fn get(&self, hash: u64) -> Option<T> {
        self.0.lock().get(&hash).cloned()
    }
}

/// A bounded set of tuples of strings.
#[derive(Default)]
pub(crate) struct KeySet {
    hashes: KeyMap<()>,
    /// Read for each line, without the lock.
    has_keys: AtomicBool,
}

impl KeySet {
    pub fn insert(&self, key: &[&str]) {
        self.hashes.insert(hash_key(key), ());
        self.has_keys.store(true, Ordering::Relaxed);
    }

    pub fn contains(&self, key: &[&str]) -> bool {
        self.hashes.get(hash_key(key)).is_some()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        !self.has_keys.load(Ordering::Relaxed)
    }
}

impl Clone for KeySet {
    fn clone(&self) -> Self {
        Self {
            hashes: KeyMap(self.hashes.0.lock().clone().into()),
            has_keys: (!self.is_empty()).into(),
        }
    }
}

pub(crate) fn hash_key(key: &[&str]) -> u64 {
    key.iter()
        .fold(0, |seed, part| xxh3_64_with_seed(part.as_bytes(), seed))
}

#[derive(Default)]
pub(crate) struct History {
    pub shared: Arc<SharedHistory>,
    pub stream: StreamState,
}

impl History {
    /// Returns a history in which the same sources are blocked. See [`SharedHistory::create_preview`].
    pub fn create_preview(&self) -> Self {
        Self {
            shared: Arc::new(self.shared.create_preview()),
            stream: StreamState {
                error_logs: self.stream.error_logs.clone(),
                sender: self.stream.sender,
                ..StreamState::default()
            },
        }
    }
}

/// The configuration of hosts, as their lines reveal it. Parsers share it, because a host's next
/// line may arrive in another connection or request.
#[derive(Default)]
pub struct SharedHistory {
    /// `[host, service, user]` for each account whose password `pam_sss` or `pam_krb5` has checked.
    pub(crate) directory_accounts: Arc<KeySet>,
    /// The hosts that have logged a failure under the tag `sshd(pam_unix)`.
    pub(crate) legacy_pam_hosts: Arc<KeySet>,
    /// The hosts on which sshd has logged a failure itself. Filled only if there are legacy hosts.
    pub(crate) sshd_hosts: Arc<KeySet>,
    /// The hosts on which a failure of sudo has been counted from PAM's line.
    pub(crate) sudo_pam_hosts: KeySet,
    pub(crate) service_logins: Arc<ServiceLogins>,
    /// The files and tags that have had an entry of nginx's error log.
    pub(crate) error_logs: KeySet,
    pub(crate) zeek_headers: Mutex<zeek::SharedHeaders>,
}

impl SharedHistory {
    /// Returns a history that shares only what a record may reveal about earlier records.
    pub fn create_preview(&self) -> Self {
        Self {
            directory_accounts: self.directory_accounts.clone(),
            legacy_pam_hosts: self.legacy_pam_hosts.clone(),
            sshd_hosts: self.sshd_hosts.clone(),
            error_logs: self.error_logs.clone(),
            service_logins: Arc::new(self.service_logins.create_preview()),
            ..Self::default()
        }
    }

    /// Returns the history of one file. It shares how hosts authenticate, which outlasts a rotation and may
    /// show in another file. Its blocked sources and Zeek headers are its own.
    pub fn create_file_history(&self) -> Self {
        Self {
            error_logs: KeySet::default(),
            service_logins: self.service_logins.clone(),
            ..self.create_preview()
        }
    }

    /// Restores a result of [`Self::take_changed_zeek_headers`].
    pub fn with_zeek_headers(text: &str) -> Self {
        Self {
            zeek_headers: zeek::SharedHeaders::decode(text).into(),
            ..Self::default()
        }
    }

    /// Returns whether [`Self::take_changed_zeek_headers`] has a result.
    pub fn has_changed_zeek_headers(&self) -> bool {
        self.zeek_headers.lock().is_changed
    }

    /// Returns all Zeek headers as JSON, if one has changed since the last call.
    pub fn take_changed_zeek_headers(&self) -> Option<String> {
        let mut headers = self.zeek_headers.lock();
        std::mem::take(&mut headers.is_changed).then(|| headers.encode())
    }
}

/// The part of a [`History`] that describes single lines, and not the configuration of hosts.
#[derive(Default)]
pub(crate) struct StreamState {
    pub zeek_schema: zeek::Schema,
    /// The queries that BIND has logged as refused.
    pub refused_queries: KeySet,
    pub bind_lookups: RecentLookups,
    /// The sources without a path or tag that have had an entry of nginx's error log.
    pub error_logs: KeySet,
    pub recent_lines: RecentLines,
    /// Identifies the sender of the current line, in a stream that has several.
    pub sender: u64,
    last_lines: RefCell<Vec<(u64, String)>>,
}

impl StreamState {
    /// Forgets everything but keeps the buffers, because each HTTP request is a new stream.
    pub fn clear(&mut self) {
        let Self {
            zeek_schema,
            refused_queries,
            bind_lookups,
            error_logs,
            recent_lines,
            sender,
            last_lines,
        } = self;
        (*zeek_schema, *refused_queries, *error_logs) = Default::default();
        bind_lookups.clear();
        recent_lines.clear();
        *sender = 0;
        last_lines
            .get_mut()
            .iter_mut()
            .for_each(|(_, line)| line.clear());
    }

    /// Identifies the log of `host` within the current sender and the envelope's `origin`.
    #[inline]
    pub fn get_log_key(&self, origin: &[&str], host: &str) -> u64 {
        xxh3_64_with_seed(host.as_bytes(), hash_key(origin) ^ self.sender)
    }

    #[inline]
    pub fn set_last_line(&self, log_key: u64, line: &str) {
        let mut lines = self.last_lines.borrow_mut();
        if lines.is_empty() {
            lines.resize(HOST_SLOT_COUNT, Default::default());
        }
        let (slot_key, slot) = &mut lines[log_key as usize % HOST_SLOT_COUNT];
        *slot_key = log_key;
        slot.clear();
        if line.len() <= MAX_LAST_LINE_BYTES {
            slot.push_str(line);
        }
    }

    /// Returns the last line of the log `log_key`, unless it was too long or was replaced.
    pub fn get_last_line(&self, log_key: u64) -> Option<String> {
        let lines = self.last_lines.borrow();
        let (slot_key, line) = lines.get(log_key as usize % HOST_SLOT_COUNT)?;
        (*slot_key == log_key && !line.is_empty()).then(|| line.clone())
    }
}
