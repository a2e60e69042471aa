//! Runs logrotate's steps on a simulated clock, with polls, pauses and restarts between any two.
//! Every line must be read exactly once.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::follower::Follower;
use super::reader::CommittedOffset;
use super::tests::{RecordingSink, TestFollower};

const START_MS: i64 = 1_800_000_000_000;

thread_local! {
    static TIME_MS: Cell<i64> = const { Cell::new(START_MS) };
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Create,
    NoCreate,
    CopyTruncate,
}

#[derive(Clone, Copy, Debug)]
struct Options {
    pattern: &'static str,
    /// The logs' names without `.log`.
    stems: [&'static str; 2],
    method: Method,
    /// The number of the first compressed rotation: 1 for `compress`, 2 for `delaycompress`.
    first_compressed: usize,
    /// Whether rotations are named as with `extension .log`.
    keeps_extension: bool,
}

struct Simulation {
    options: Options,
    random: StdRng,
    directory: tempfile::TempDir,
    sink: RecordingSink,
    follower: Option<TestFollower>,
    is_paused: bool,
    /// The offsets file and its modification time.
    saved: Option<(Vec<CommittedOffset>, i64)>,
    started_at: Instant,
    line_count: usize,
    /// Keeps every file open, so that no inode is reused within one tick of the creation time.
    files: Vec<File>,
    history: Vec<String>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut draw_index = |count: usize| random.random_range(0..count);
        let options = Options {
            pattern: ["a.log", "a.log*", "*.log", "*.log", "*"][draw_index(5)],
            stems: ["a", ["b", "a_100234"][draw_index(2)]],
            method: [Method::Create, Method::NoCreate, Method::CopyTruncate][draw_index(3)],
            first_compressed: [1, 2, usize::MAX][draw_index(3)],
            keeps_extension: draw_index(2) == 0,
        };
        TIME_MS.set(START_MS);
        Self {
            options,
            random,
            directory: tempfile::tempdir().unwrap(),
            sink: RecordingSink::default(),
            follower: None,
            is_paused: false,
            saved: None,
            started_at: Instant::now(),
            line_count: 0,
            files: Vec::new(),
            history: Vec::new(),
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn get_rotation_name(&self, stem: &str, number: usize) -> String {
        if self.options.keeps_extension {
            format!("{stem}.{number}.log")
        } else {
            format!("{stem}.log.{number}")
        }
    }

    fn get_instant(&self) -> Instant {
        self.started_at + Duration::from_millis((TIME_MS.get() - START_MS) as u64)
    }

    fn record_step(&mut self, step: String) {
        TIME_MS.set(TIME_MS.get() + 1);
        (self.history).push(format!("{} ms: {step}", TIME_MS.get() - START_MS));
    }

    fn update_modification_time(file: &File) {
        let time = UNIX_EPOCH + Duration::from_millis(TIME_MS.get() as u64);
        file.set_modified(time).unwrap();
    }

    fn update_directory_time(&self) {
        Self::update_modification_time(&File::open(self.directory.path()).unwrap());
    }

    fn append_bytes(&mut self, name: &str, bytes: &[u8]) {
        self.record_step(format!("append {} bytes to {name}", bytes.len()));
        let path = self.get_path(name);
        let is_new = !path.exists();
        let mut file = (File::options().append(true).create(true).open(path)).unwrap();
        if is_new {
            self.update_directory_time();
        }
        file.write_all(bytes).unwrap();
        Self::update_modification_time(&file);
        self.files.push(file);
    }

    fn append_line(&mut self, name: &str) {
        self.line_count += 1;
        self.history.push(format!("line {}:", self.line_count));
        self.append_bytes(name, format!("line {}\n", self.line_count).as_bytes());
    }

    fn rename_file(&mut self, name: &str, new_name: &str) {
        if fs::rename(self.get_path(name), self.get_path(new_name)).is_ok() {
            self.record_step(format!("rename {name} to {new_name}"));
            self.update_directory_time();
            self.interleave_polls();
        }
    }

    /// Creates `name`, and writes `bytes` in two parts.
    fn write_file(&mut self, name: &str, bytes: &[u8]) {
        let (start, end) = bytes.split_at(bytes.len() / 2);
        for part in [&[], start, end] {
            self.append_bytes(name, part);
            self.interleave_polls();
        }
    }

    fn compress_file(&mut self, name: &str) {
        let (path, output_name) = (self.get_path(name), format!("{name}.gz"));
        let Ok(bytes) = fs::read(&path) else {
            return;
        };
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(&bytes).unwrap();
        self.write_file(&output_name, &encoder.finish().unwrap());
        let modified = fs::metadata(&path).unwrap().modified().unwrap();
        let output = File::open(self.get_path(&output_name)).unwrap();
        output.set_modified(modified).unwrap();
        self.interleave_polls();
        fs::remove_file(path).unwrap();
        self.record_step(format!("remove {name}"));
        self.update_directory_time();
        self.interleave_polls();
    }

    fn rotate_log(&mut self, stem: &str, rotation_count: usize) {
        let (name, rotated_name) = (format!("{stem}.log"), self.get_rotation_name(stem, 1));
        if self.options.first_compressed == 2 {
            self.compress_file(&rotated_name);
        }
        for number in (1..=rotation_count).rev() {
            let [old, new] = [number, number + 1].map(|next| self.get_rotation_name(stem, next));
            self.rename_file(&old, &new);
            self.rename_file(&format!("{old}.gz"), &format!("{new}.gz"));
        }
        if self.options.method == Method::CopyTruncate {
            self.write_file(&rotated_name, &fs::read(self.get_path(&name)).unwrap());
            self.record_step(format!("truncate {name}"));
            Self::update_modification_time(&File::create(self.get_path(&name)).unwrap());
        } else {
            self.rename_file(&name, &rotated_name);
            if self.options.method == Method::Create {
                self.append_bytes(&name, &[]);
            }
            self.interleave_polls();
            if self.random.random_bool(0.3) {
                self.append_line(&rotated_name);
            }
        }
        self.interleave_polls();
        if self.options.first_compressed == 1 {
            self.compress_file(&rotated_name);
        }
    }

    fn save_checkpoints(&mut self) {
        let follower = self.follower.as_ref().unwrap();
        let checkpoints = follower.get_checkpoints();
        if (self.saved.as_ref()).is_none_or(|(saved, _)| *saved != checkpoints) {
            self.saved = Some((checkpoints, follower.get_save_time().unwrap()));
        }
    }

    fn start_follower(&mut self) {
        self.record_step("start".into());
        let pattern = self.get_path(self.options.pattern).display().to_string();
        let (saved, sink) = (self.saved.clone(), self.sink.clone());
        let checkpoints = (saved.iter().flat_map(|(saved, _)| saved.clone())).collect();
        let mut follower: TestFollower =
            Follower::new(pattern, checkpoints, Box::new(move || sink.clone()));
        follower.get_time_ms = || TIME_MS.get();
        if let Some((_, saved_ns)) = saved {
            follower.set_save_time(saved_ns);
        }
        self.follower = Some(follower);
        self.poll_files();
    }

    /// Runs one turn of the follower's loop. Returns whether the next would start at once.
    fn poll_files(&mut self) -> bool {
        if self.is_paused || self.follower.is_none() {
            return false;
        }
        self.record_step("poll".into());
        let now = self.get_instant();
        self.follower.as_mut().unwrap().open_files(now);
        self.save_checkpoints();
        let previous_length = self.sink.ingested.borrow().len();
        let is_behind = self.follower.as_mut().unwrap().read_files(now);
        let ingested = &self.sink.ingested.borrow()[previous_length..];
        if !ingested.is_empty() {
            (self.history).push(format!("read {:?}", String::from_utf8_lossy(ingested)));
        }
        is_behind
    }

    fn poll_until_idle(&mut self) {
        let is_idle = (0..100).any(|_| !self.poll_files());
        assert!(is_idle, "the follower is busy after 100 polls");
    }

    fn interleave_polls(&mut self) {
        match self.random.random_range(0..40) {
            0..4 => _ = self.poll_files(),
            4..8 => self.poll_until_idle(),
            8 => self.change_state(),
            _ => {}
        }
    }

    fn change_state(&mut self) {
        if self.follower.is_none() {
            self.start_follower();
        } else if self
            .random
            .random_bool(if self.is_paused { 0.7 } else { 0.3 })
        {
            self.is_paused = !self.is_paused;
            self.record_step(format!("is_paused = {}", self.is_paused));
            self.poll_files();
        } else {
            if !self.is_paused && TIME_MS.get() % 2 == 0 {
                self.record_step("scan without a read".into());
                let now = self.get_instant();
                self.follower.as_mut().unwrap().open_files(now);
            }
            self.record_step("stop".into());
            self.is_paused = false;
            self.save_checkpoints();
            self.follower = None;
        }
    }

    fn advance_clock(&mut self, seconds: i64) {
        self.poll_until_idle();
        TIME_MS.set(TIME_MS.get() + seconds * 1000);
        self.poll_until_idle();
    }

    /// Returns the lines that were not read exactly once, with their counts.
    fn run_steps(&mut self, step_count: usize) -> BTreeMap<String, usize> {
        let log_count = 1 + usize::from(self.options.pattern.starts_with('*'));
        let (stems, mut rotation_counts) = (self.options.stems, [0; 2]);
        self.start_follower();
        for _ in 0..step_count {
            let index = self.random.random_range(0..log_count);
            let name = format!("{}.log", stems[index]);
            match self.random.random_range(0..10) {
                0..3 => self.append_line(&name),
                3..6 if self.get_path(&name).exists() => {
                    self.rotate_log(stems[index], rotation_counts[index]);
                    rotation_counts[index] += 1;
                }
                3..6 => self.append_bytes(&name, &[]),
                6 => self.advance_clock(5),
                7 => self.advance_clock(1000),
                _ => self.change_state(),
            }
            self.interleave_polls();
        }
        while self.is_paused || self.follower.is_none() {
            self.change_state();
        }
        for _ in 0..3 {
            self.advance_clock(1000);
        }
        let numbers = 1..=self.line_count;
        let mut counts = BTreeMap::from_iter(numbers.map(|number| (format!("line {number}"), 0)));
        for line in String::from_utf8_lossy(&self.sink.ingested.take()).lines() {
            *counts.entry(line.to_owned()).or_default() += 1;
        }
        counts.retain(|line, count| *count != 1 || !line.starts_with("line "));
        counts
    }
}

#[test]
fn every_line_is_read_once_whenever_the_follower_polls_or_restarts() {
    // The last seeds each showed a fault.
    for seed in (0..300).chain([461, 703, 1546, 1757, 6823]) {
        let mut simulation = Simulation::new(seed);
        let counts = simulation.run_steps(2 + seed as usize % 40);
        let (options, history) = (simulation.options, simulation.history.join("\n"));
        assert!(
            counts.is_empty(),
            "seed {seed}, {options:?}: {counts:?}\n{history}"
        );
    }
}
