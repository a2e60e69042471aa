//! The state that the threads of the file inputs share.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use glob::Pattern;
use hmesh_runtime::driver::get_unix_ms;
use parking_lot::{Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64;

use super::identity::{Checkpoint, ContentId, Identity};
use super::offsets_v1::OffsetsV1;
use super::pipeline::Pipeline;
use super::registry::{OpenFile, RecordKey, Registry, Span};
use super::scanner::{Candidate, Scanner, TIME_RESOLUTION};

/// What all file inputs of a node share.
pub struct FileInputs {
    registry: Mutex<Registry>,
    pub(super) offsets_v1: OffsetsV1,
    /// Held while an archive is read, because a decoder may need hundreds of megabytes.
    pub(super) archive_lock: Mutex<()>,
    patterns: Arc<[Pattern]>,
    /// What each input declares about its lines, by the hash of its pattern.
    declarations: BTreeMap<u64, String>,
}

fn hash_pattern(pattern: &Pattern) -> u64 {
    xxh3_64(pattern.as_str().as_bytes())
}

fn hash_path(path: &Path) -> u64 {
    xxh3_64(path.to_string_lossy().as_bytes())
}

impl FileInputs {
    /// `inputs` has the pattern of each input, and an encoding of its zone, host and formats.
    pub(super) fn open(
        data_directory: &Path,
        inputs: Vec<(Pattern, String)>,
    ) -> anyhow::Result<Self> {
        let hashes = Vec::from_iter(inputs.iter().map(|(pattern, _)| hash_pattern(pattern)));
        let path = data_directory.join(Registry::FILE_NAME);
        let registry =
            Registry::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            registry: Mutex::new(registry),
            offsets_v1: OffsetsV1::load(data_directory, &hashes),
            archive_lock: Mutex::new(()),
            patterns: inputs.iter().map(|(pattern, _)| pattern.clone()).collect(),
            declarations: (hashes.iter().zip(inputs))
                .map(|(hash, (_, declaration))| (*hash, declaration))
                .collect(),
        })
    }
}

/// One input's view of the registry, and the destination of its lines.
pub struct FileInput<P> {
    pub pipeline: P,
    pub shared: Arc<FileInputs>,
    pub pattern: Pattern,
    pub hash: u64,
}

impl<P: Pipeline> FileInput<P> {
    pub fn new(shared: Arc<FileInputs>, pattern: Pattern, pipeline: P) -> Self {
        let input = Self {
            hash: hash_pattern(&pattern),
            pipeline,
            shared,
            pattern,
        };
        input.update_start_time();
        input
    }

    pub fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        self.shared.registry.lock()
    }

    pub fn create_scanner(&self, lists_archives: bool) -> Scanner {
        Scanner::new(&self.pattern, self.shared.patterns.clone(), lists_archives)
    }

    pub fn get_key(&self, id: ContentId) -> RecordKey {
        RecordKey(id, self.hash)
    }

    /// Returns the key of `id`, whose record then has what any input has read of that content.
    fn merge_records(&self, registry: &mut Registry, id: ContentId) -> RecordKey {
        let key = self.get_key(id);
        // Equal bytes are different logs if present inputs give them different hosts, zones or formats.
        let declarations = &self.shared.declarations;
        registry.inherit_record(key, |input| {
            (declarations.get(&input)).is_none_or(|other| *other == declarations[&self.hash])
        });
        key
    }

    /// Returns whether a dated line of the content was read, and its checkpoints in ascending order.
    pub fn list_checkpoints(&self, identity: &Identity) -> (bool, Vec<Checkpoint>) {
        let (mut registry, mut checkpoints) = (self.lock_registry(), Vec::new());
        for id in identity.list_ids() {
            let key = self.merge_records(&mut registry, id);
            checkpoints.extend(registry.get_checkpoints(key));
        }
        checkpoints.sort_unstable();
        checkpoints.dedup();
        let is_known =
            (identity.list_dated_ids()).any(|id| registry.touch_record(self.get_key(id)));
        (is_known, checkpoints)
    }

    /// Keeps the records of an idle file from eviction.
    pub fn touch_records(&self, identity: &Identity) {
        for id in identity.list_ids() {
            self.lock_registry().touch_record(self.get_key(id));
        }
    }

    /// Calls [`Registry::reserve_span`] with the present settings of `file`.
    pub fn reserve_span(
        &self,
        file: &OpenFile,
        id: ContentId,
        line_ends: RangeInclusive<u64>,
    ) -> Span {
        let settings = self.pipeline.get_settings(&file.log_path);
        let mut registry = self.lock_registry();
        let key = self.merge_records(&mut registry, id);
        registry.reserve_span(key, line_ends, settings)
    }

    /// Records the input's first start. A new input may replace one with another pattern, so it
    /// starts where the node stopped. The present is an upper bound, in case the clock was ahead.
    pub fn update_start_time(&self) {
        let (mut registry, margin_ns) = (self.lock_registry(), TIME_RESOLUTION.as_nanos() as i64);
        let now_ns = get_unix_ms().saturating_mul(1_000_000);
        let offsets = &self.shared.offsets_v1;
        let stop_ns = (offsets.get_scan_time(Some(self.hash)))
            .or(registry.stop_time_ns)
            .or(offsets.get_scan_time(None));
        let start_ns = (registry.get_start_time(self.hash))
            .unwrap_or_else(|| stop_ns.unwrap_or(now_ns).saturating_sub(margin_ns));
        registry.set_start_time(self.hash, start_ns.min(now_ns));
    }

    /// Keeps the matched file `candidate`, which cannot be opened, from becoming a historic rotation.
    pub fn record_unopened_log(&self, candidate: &Candidate) {
        let (path, modified_ns) = (&candidate.log_path, candidate.version.modified_ns);
        if modified_ns < self.get_start_time(path) {
            self.lock_registry()
                .set_start_time(hash_path(path), modified_ns);
        }
    }

    fn get_start_time(&self, log_path: &Path) -> i64 {
        let registry = self.lock_registry();
        let times_ns = [self.hash, hash_path(log_path)].map(|key| registry.get_start_time(key));
        times_ns.into_iter().flatten().min().unwrap_or(i64::MIN)
    }

    /// Returns the modification time below which the rotation `file` is historic, if its content is
    /// unknown. Such lines could get the wrong year, or an earlier release has read them.
    pub fn get_unread_time(&self, file: &OpenFile) -> i64 {
        let start_ns = self.get_start_time(&file.log_path);
        let time_ns = self.shared.offsets_v1.get_unread_time(&file.path);
        time_ns.map_or(start_ns, |time_ns| time_ns.min(start_ns))
    }
}
