//! Random histories of a log, its rotations, rsync's mirror of them, the node and its time zone.
//! No line may be lost, cut, or read with two zones.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append,
    AppendCutLine,
    Poll,
    Rename,
    CopyTruncate,
    StartCompression,
    ContinueCompression,
    Rsync,
    Kill,
    KillDuringIngestion,
    Start,
    ChangeZone,
    PowerLoss,
    RunUnmounted,
    ChangePattern,
    Wait,
}

const WEIGHTS: [(Action, u32); 16] = [
    (Action::Append, 20),
    (Action::AppendCutLine, 6),
    (Action::Poll, 25),
    (Action::Rename, 2),
    (Action::CopyTruncate, 2),
    (Action::StartCompression, 3),
    (Action::ContinueCompression, 10),
    (Action::Rsync, 14),
    (Action::Kill, 2),
    (Action::KillDuringIngestion, 2),
    (Action::Start, 8),
    (Action::ChangeZone, 3),
    (Action::PowerLoss, 1),
    (Action::RunUnmounted, 1),
    (Action::ChangePattern, 1),
    (Action::Wait, 4),
];
const PATTERNS: [&str; 2] = ["auth.log", "auth.log*"];

struct History {
    fixture: Fixture,
    random: StdRng,
    /// The writer's directory, relative to the node's. rsync mirrors it unless it is empty.
    source: &'static str,
    header: &'static str,
    line_count: u32,
    rotation_count: u32,
    /// The rest of the line that the writer has begun.
    unwritten: String,
    /// What each compressor has yet to write, by the name of its input.
    compressions: BTreeMap<String, Vec<u8>>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let history = Self {
            fixture: Fixture::with_pattern(PATTERNS.choose(&mut random).unwrap()),
            source: ["", "../source/"].choose(&mut random).unwrap(),
            header: ["", "#fields a b\n"].choose(&mut random).unwrap(),
            random,
            line_count: 0,
            rotation_count: 0,
            unwritten: String::new(),
            compressions: BTreeMap::new(),
        };
        fs::create_dir_all(history.get_path("")).unwrap();
        history.append_bytes("auth.log", history.header);
        history
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.fixture.get_path(&format!("{}{name}", self.source))
    }

    fn append_bytes(&self, name: &str, bytes: impl AsRef<[u8]>) {
        (self.fixture).append_bytes(&format!("{}{name}", self.source), bytes);
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    fn list_names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.get_path("")).unwrap().map(Result::unwrap);
        let names = entries.map(|entry| entry.file_name().into_string().unwrap());
        Vec::from_iter(BTreeSet::from_iter(names))
    }

    fn append_lines(&mut self, is_cut: bool) {
        let mut text = std::mem::take(&mut self.unwritten);
        for _ in 0..self.random.random_range(1..8) {
            self.line_count += 1;
            let (number, address) = (self.line_count, self.random.random::<u64>());
            text += &format!("{TIME}{number:05} failed from {address:016x} END\n");
        }
        let cut_length = self.random.random_range(1..20) * usize::from(is_cut);
        self.unwritten = text.split_off(text.len() - cut_length);
        self.append_bytes("auth.log", text);
    }

    fn poll_sometimes(&mut self) {
        if self.random.random() {
            self.run_action(Action::Poll);
        }
    }

    fn rotate_log(&mut self, action: Action) {
        self.append_lines(false);
        self.rotation_count += 1;
        let name = format!("auth.log-2027{:04}", self.rotation_count);
        if action == Action::Rename {
            fs::rename(self.get_path("auth.log"), self.get_path(&name)).unwrap();
        } else {
            let bytes = self.read_file("auth.log");
            self.append_bytes(&name, &bytes[..bytes.len() / 2]);
            self.poll_sometimes();
            self.append_bytes(&name, &bytes[bytes.len() / 2..]);
            // The truncation destroys these lines, so they need not be read.
            self.append_lines(false);
            self.poll_sometimes();
        }
        fs::write(self.get_path("auth.log"), self.header).unwrap();
    }

    fn continue_compression(&mut self, name: &str) {
        let mut bytes = self.compressions.remove(name).unwrap();
        let rest = bytes.split_off(self.random.random_range(1..800).min(bytes.len()));
        self.append_bytes(&format!("{name}.gz"), bytes);
        match rest.is_empty() {
            true => fs::remove_file(self.get_path(name)).unwrap(),
            false => _ = self.compressions.insert(name.into(), rest),
        }
    }

    /// Removes the last lines of the log, and the checkpoints that followed the registry's last sync.
    fn lose_power(&mut self) {
        let registry = fs::read_to_string(self.fixture.get_registry_path()).unwrap();
        let mut entries = Vec::from_iter(registry.split('\n'));
        while entries
            .last()
            .is_some_and(|last| last.starts_with("{\"checkpoints"))
        {
            entries.pop();
        }
        fs::write(self.fixture.get_registry_path(), entries.join("\n")).unwrap();
        if self.source.is_empty() {
            let mut bytes = self.read_file("auth.log");
            bytes.truncate(bytes.len().saturating_sub(self.random.random_range(0..400)));
            bytes.truncate(memchr::memrchr(b'\n', &bytes).map_or(0, |index| index + 1));
            fs::write(self.get_path("auth.log"), bytes).unwrap();
            self.unwritten.clear();
        }
    }

    fn run_action(&mut self, action: Action) {
        use Action::*;
        if matches!(action, KillDuringIngestion) {
            self.fixture.pipeline.0.lock().fails_after_storing = true;
            self.fixture.poll_once();
            self.fixture.pipeline.0.lock().fails_after_storing = false;
        }
        if matches!(
            action,
            Kill | KillDuringIngestion | PowerLoss | RunUnmounted | ChangePattern
        ) {
            self.fixture.followers.clear();
        }
        let names = self.list_names();
        let name = names.choose(&mut self.random).unwrap();
        match action {
            Append | AppendCutLine => self.append_lines(action == AppendCutLine),
            Poll => {
                self.fixture.now += Duration::from_secs(1);
                self.fixture.poll_once();
            }
            Rename | CopyTruncate => self.rotate_log(action),
            StartCompression
                if name.ends_with(char::is_numeric) && !self.compressions.contains_key(name) =>
            {
                (self.compressions).insert(name.clone(), compress_bytes(&self.read_file(name)));
                self.append_bytes(&format!("{name}.gz"), "");
            }
            ContinueCompression => {
                let names = Vec::from_iter(self.compressions.keys().cloned());
                if let Some(name) = names.choose(&mut self.random) {
                    self.continue_compression(name);
                }
            }
            Rsync if !self.source.is_empty() => {
                let name = if self.random.random() {
                    name
                } else {
                    "auth.log"
                };
                self.fixture.replace_file(name, self.read_file(name));
            }
            Start if self.fixture.followers.is_empty() => self.fixture.restart_node(),
            ChangeZone => self.fixture.change_zone(),
            PowerLoss => self.lose_power(),
            RunUnmounted => {
                let volume = self.fixture.root.path().join("volume");
                fs::rename(self.fixture.get_path(""), &volume).unwrap();
                self.fixture.restart_node();
                self.fixture.poll_until_idle(1);
                self.fixture.followers.clear();
                fs::rename(volume, self.fixture.get_path("")).unwrap();
            }
            ChangePattern => self.fixture.inputs[0].0 = PATTERNS.choose(&mut self.random).unwrap(),
            Wait => self.fixture.now += Duration::from_secs(400),
            Kill | KillDuringIngestion | StartCompression | Rsync | Start => {}
        }
    }

    /// Returns the number of lines, and the number of times that one was read again.
    fn run_and_check(&mut self, seed: u64) -> (usize, usize) {
        self.fixture.restart_node();
        self.fixture.poll_once();
        for _ in 0..300 {
            let action = WEIGHTS.choose_weighted(&mut self.random, |item| item.1);
            self.run_action(action.unwrap().0);
        }
        self.append_lines(false);
        while let Some(name) = self.compressions.keys().next().cloned() {
            self.continue_compression(&name);
        }
        let mut text = String::new();
        for name in self.list_names() {
            let bytes = self.read_file(&name);
            let mut content = hmesh_event::decompress_stream(&bytes[..]).unwrap();
            content.read_to_string(&mut text).unwrap();
            if !self.source.is_empty() {
                self.fixture.replace_file(&name, &bytes);
            }
        }
        self.run_action(Action::Start);
        for seconds in [1, 3] {
            self.fixture.poll_until_idle(seconds);
        }
        let recording = self.fixture.pipeline.0.lock();
        let lines = (recording.lines.iter()).filter(|(line, _)| line != self.header);
        let mut zones = BTreeMap::new();
        for (line, zone) in lines.clone() {
            let is_whole = line.starts_with(TIME) && line.len() == TIME.len() + 39;
            assert!(is_whole, "seed {seed}: cut {line:?}");
            let first_zone = *zones.entry(line.as_str()).or_insert(zone);
            assert_eq!(first_zone, zone, "seed {seed}: doubled {line:?}");
        }
        for line in text
            .split_inclusive('\n')
            .filter(|line| *line != self.header)
        {
            assert!(zones.contains_key(line), "seed {seed}: lost {line:?}");
        }
        (zones.len(), lines.count() - zones.len())
    }
}

/// `HMESH_FILE_SEEDS` sets the number of histories.
#[test]
fn no_history_loses_doubles_or_cuts_a_line() {
    let seed_count = std::env::var("HMESH_FILE_SEEDS").map_or(200, |text| text.parse().unwrap());
    let (mut line_count, mut reread_count) = (0, 0);
    for seed in 0..seed_count {
        let counts = History::new(seed).run_and_check(seed);
        (line_count, reread_count) = (line_count + counts.0, reread_count + counts.1);
    }
    println!("{line_count} lines, of which {reread_count} were read again");
    // Without the second bound, no history would have tested the zones.
    assert!((line_count / 100..line_count / 2).contains(&reread_count));
}
