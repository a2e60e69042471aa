//! Runs the followers on real files and a simulated clock.

mod archives;
mod copies;
mod delimiters;
mod edge_cases;
mod histories;
mod logrotate;
mod registry;
mod rotations;
mod upgrade;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use super::archives::ArchiveFollower;
use super::follower::Follower;
use super::input::{FileInput, FileInputs};
use super::pipeline::{LineSink, Pipeline};
use super::registry::{Registry, Settings};
use crate::pipeline::DropReason;

/// Gives every line a time, so that it can identify its file.
const TIME: &str = "10:00:00 ";

#[derive(Default)]
struct Recording {
    /// The settings of new lines.
    zone: u32,
    /// Each ingested line with its settings.
    lines: Vec<(String, Settings)>,
    replayed: Vec<u8>,
    drops: Vec<DropReason>,
    /// Whether an ingestion stores its lines and then fails, as if the node had been killed.
    fails_after_storing: bool,
    /// Runs during the next ingestion.
    interruption: Option<Box<dyn FnOnce() + Send>>,
}

#[derive(Clone, Default)]
struct RecordingPipeline(Arc<Mutex<Recording>>);

impl Pipeline for RecordingPipeline {
    type Sink = (Self, Settings);

    fn get_settings(&self, _log_path: &Path) -> Settings {
        self.0.lock().zone.to_string().into()
    }

    fn create_sink(&self, settings: &Settings) -> Self::Sink {
        (self.clone(), settings.clone())
    }

    fn count_drop(&self, reason: DropReason) {
        self.0.lock().drops.push(reason);
    }
}

impl LineSink for (RecordingPipeline, Settings) {
    fn replay_lines(&mut self, lines: &[u8]) {
        self.0.0.lock().replayed.extend(lines);
    }

    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<()> {
        let mut recording = self.0.0.lock();
        for line in String::from_utf8_lossy(&lines).split_inclusive('\n') {
            recording.lines.push((line.to_owned(), self.1.clone()));
        }
        if let Some(interrupt) = recording.interruption.take() {
            interrupt();
        }
        match recording.fails_after_storing {
            true => Err(io::ErrorKind::Interrupted.into()),
            false => Ok(()),
        }
    }
}

/// The two followers of one input.
struct Followers {
    files: Follower<RecordingPipeline>,
    archives: ArchiveFollower<RecordingPipeline>,
}

struct Fixture {
    root: tempfile::TempDir,
    /// The pattern of each input below the log directory, and its declared host or "".
    inputs: Vec<(&'static str, &'static str)>,
    pipeline: RecordingPipeline,
    followers: Vec<Followers>,
    now: Instant,
}

fn add_times(text: &str) -> String {
    String::from_iter(text.split_inclusive('\n').flat_map(|line| [TIME, line]))
}

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn compress_lines(text: &str) -> Vec<u8> {
    compress_bytes(add_times(text).as_bytes())
}

fn sort_lines(text: &str) -> String {
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    lines.sort_unstable();
    lines.concat()
}

impl Fixture {
    /// Has an input for `pattern`, which is not started.
    fn with_pattern(pattern: &'static str) -> Self {
        // The tests sync thousands of times, and simulate each loss of data themselves.
        let root = (tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())).unwrap();
        for name in ["logs", "data"] {
            fs::create_dir(root.path().join(name)).unwrap();
        }
        Self {
            root,
            inputs: vec![(pattern, "")],
            pipeline: RecordingPipeline::default(),
            followers: Vec::new(),
            now: Instant::now(),
        }
    }

    /// Follows `*.log`, and has read `a.log`, which holds the line `one`.
    fn new() -> Self {
        let mut fixture = Self::with_pattern("*.log");
        fixture.restart_node();
        fixture.append_lines("a.log", "one\n");
        assert_eq!(fixture.poll_after(0), "one\n");
        fixture
    }

    fn get_data_directory(&self) -> PathBuf {
        self.root.path().join("data")
    }

    fn get_registry_path(&self) -> PathBuf {
        self.get_data_directory().join(Registry::FILE_NAME)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join("logs").join(name)
    }

    /// Stops the followers as a kill does, and starts new ones.
    fn restart_node(&mut self) {
        self.followers.clear();
        let inputs = Vec::from_iter(self.inputs.iter().map(|(pattern, host)| {
            let pattern = super::parse_pattern(&self.get_path(pattern)).unwrap();
            (pattern, host.to_string())
        }));
        let shared =
            Arc::new(FileInputs::open(&self.get_data_directory(), inputs.clone()).unwrap());
        for (pattern, _) in inputs {
            let input = Arc::new(FileInput::new(
                shared.clone(),
                pattern,
                self.pipeline.clone(),
            ));
            self.followers.push(Followers {
                files: Follower::new(input.clone()),
                archives: ArchiveFollower::new(input),
            });
        }
    }

    fn append_bytes(&self, name: &str, bytes: impl AsRef<[u8]>) {
        let file = File::options()
            .append(true)
            .create(true)
            .open(self.get_path(name));
        file.unwrap().write_all(bytes.as_ref()).unwrap();
    }

    fn append_lines(&self, name: &str, text: &str) {
        self.append_bytes(name, add_times(text));
    }

    /// Truncates `name` before it writes.
    fn write_lines(&self, name: &str, text: &str) {
        fs::write(self.get_path(name), add_times(text)).unwrap();
    }

    /// Replaces `name` with a new file, as rsync does.
    fn replace_file(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.root.path().join("new"), bytes).unwrap();
        fs::rename(self.root.path().join("new"), self.get_path(name)).unwrap();
    }

    fn rename_file(&self, name: &str, new_name: &str) {
        fs::rename(self.get_path(name), self.get_path(new_name)).unwrap();
    }

    fn remove_file(&self, name: &str) {
        fs::remove_file(self.get_path(name)).unwrap();
    }

    /// Replaces `name` with the archive `archive_name`.
    fn compress_file(&self, name: &str, archive_name: &str) {
        let bytes = compress_bytes(&fs::read(self.get_path(name)).unwrap());
        fs::write(self.get_path(archive_name), bytes).unwrap();
        self.remove_file(name);
    }

    fn backdate_file(&self, name: &str, seconds: u64) {
        let time = SystemTime::now() - Duration::from_secs(seconds);
        (File::open(self.get_path(name)).unwrap().set_modified(time)).unwrap();
    }

    /// Polls each follower once. Returns whether one is behind.
    fn poll_once(&mut self) -> bool {
        let mut is_behind = false;
        for followers in &mut self.followers {
            is_behind |= followers.files.poll_files(self.now);
            followers.archives.poll_files(self.now);
        }
        is_behind
    }

    /// Advances the clock, and polls until the followers have been idle for five polls.
    fn poll_until_idle(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        for _ in 0..5 {
            assert!((0..1000).any(|_| !self.poll_once()), "the follower is busy");
        }
    }

    /// Advances the clock, and returns what was ingested, without the times.
    fn poll_after(&mut self, seconds: u64) -> String {
        self.poll_until_idle(seconds);
        let lines = std::mem::take(&mut self.pipeline.0.lock().lines);
        String::from_iter(lines.iter().map(|(line, _)| line.replace(TIME, "")))
    }

    /// Returns the sorted lines that are ingested until every rotation is closed.
    fn poll_to_end(&mut self) -> String {
        sort_lines(
            &[1, 3, 400, 1]
                .map(|seconds| self.poll_after(seconds))
                .concat(),
        )
    }

    /// Like [`Self::poll_to_end`], but each line is followed by `@` and its zone.
    fn poll_with_zones(&mut self) -> String {
        for seconds in [1, 3, 400, 1] {
            self.poll_until_idle(seconds);
        }
        let lines = std::mem::take(&mut self.pipeline.0.lock().lines);
        let format_line = |(line, zone): &(String, Settings)| {
            format!("{}@{zone}\n", line.replace(TIME, "").trim_end())
        };
        sort_lines(&String::from_iter(lines.iter().map(format_line)))
    }

    fn change_zone(&self) {
        self.pipeline.0.lock().zone += 1;
    }

    fn count_drops(&self, reason: DropReason) -> usize {
        let drops = &self.pipeline.0.lock().drops;
        drops.iter().filter(|other| **other == reason).count()
    }

    fn count_missing_files(&self) -> usize {
        self.count_drops(DropReason::RotatedFileMissing)
    }
}
