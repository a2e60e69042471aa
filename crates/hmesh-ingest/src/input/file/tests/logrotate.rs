//! Runs logrotate's steps, with polls, pauses, restarts and changes of the zone between any two.
//! Every line must be read, and with one zone.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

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
    fixture: Fixture,
    is_paused: bool,
    line_count: usize,
    /// Keeps every file open, so that no inode is reused within one tick of the creation time.
    files: Vec<File>,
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
        Self {
            options,
            random,
            fixture: Fixture::with_pattern(options.pattern),
            is_paused: false,
            line_count: 0,
            files: Vec::new(),
        }
    }

    fn get_rotation_name(&self, stem: &str, number: usize) -> String {
        if self.options.keeps_extension {
            format!("{stem}.{number}.log")
        } else {
            format!("{stem}.log.{number}")
        }
    }

    fn append_bytes(&mut self, name: &str, bytes: &[u8]) {
        self.fixture.append_bytes(name, bytes);
        (self.files).push(File::open(self.fixture.get_path(name)).unwrap());
    }

    fn append_line(&mut self, name: &str) {
        self.line_count += 1;
        self.append_bytes(name, format!("{TIME}{}\n", self.line_count).as_bytes());
    }

    fn rename_file(&mut self, name: &str, new_name: &str) {
        if self.fixture.get_path(name).exists() {
            self.fixture.rename_file(name, new_name);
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
        let (path, output_name) = (self.fixture.get_path(name), format!("{name}.gz"));
        let Ok(bytes) = fs::read(&path) else {
            return;
        };
        self.write_file(&output_name, &compress_bytes(&bytes));
        let modified = fs::metadata(&path).unwrap().modified().unwrap();
        let output = File::open(self.fixture.get_path(&output_name)).unwrap();
        output.set_modified(modified).unwrap();
        self.interleave_polls();
        fs::remove_file(path).unwrap();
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
            self.write_file(
                &rotated_name,
                &fs::read(self.fixture.get_path(&name)).unwrap(),
            );
            self.fixture.write_lines(&name, "");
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

    fn advance_clock(&mut self, seconds: u64) {
        for seconds in [0, seconds] {
            match self.is_paused {
                true => self.fixture.now += Duration::from_secs(seconds),
                false => self.fixture.poll_until_idle(seconds),
            }
        }
    }

    fn interleave_polls(&mut self) {
        match self.random.random_range(0..40) {
            0..4 if !self.is_paused => _ = self.fixture.poll_once(),
            4..8 => self.advance_clock(0),
            8 => self.change_state(),
            9..12 => self.fixture.change_zone(),
            _ => {}
        }
    }

    fn change_state(&mut self) {
        if self.fixture.followers.is_empty() {
            self.fixture.restart_node();
            self.fixture.poll_once();
        } else if (self.random).random_bool(if self.is_paused { 0.7 } else { 0.3 }) {
            self.is_paused = !self.is_paused;
        } else {
            self.is_paused = false;
            self.fixture.followers.clear();
        }
    }

    /// Returns the zones with which each line was read.
    fn run_steps(&mut self, step_count: usize) -> BTreeMap<String, BTreeSet<Settings>> {
        let log_count = 1 + usize::from(self.options.pattern.starts_with('*'));
        let (stems, mut rotation_counts) = (self.options.stems, [0; 2]);
        self.change_state();
        for _ in 0..step_count {
            let index = self.random.random_range(0..log_count);
            let name = format!("{}.log", stems[index]);
            match self.random.random_range(0..10) {
                0..3 => self.append_line(&name),
                3..6 if self.fixture.get_path(&name).exists() => {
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
        while self.is_paused || self.fixture.followers.is_empty() {
            self.change_state();
        }
        self.advance_clock(1000);
        let lines = (1..=self.line_count).map(|number| format!("{TIME}{number}\n"));
        let mut zones = BTreeMap::from_iter(lines.map(|line| (line, BTreeSet::new())));
        for (line, zone) in self.fixture.pipeline.0.lock().lines.drain(..) {
            zones.get_mut(&line).expect(&line).insert(zone);
        }
        zones
    }
}

#[test]
fn every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts() {
    // The last seeds each showed a fault in release 0.2.
    for seed in (0..300).chain([461, 703, 1546, 1757, 6823]) {
        let mut simulation = Simulation::new(seed);
        let mut zones = simulation.run_steps(2 + seed as usize % 40);
        zones.retain(|_, zones| zones.len() != 1);
        let options = simulation.options;
        assert!(zones.is_empty(), "seed {seed}, {options:?}: {zones:?}");
        assert_eq!(simulation.fixture.count_missing_files(), 0, "seed {seed}");
    }
}
