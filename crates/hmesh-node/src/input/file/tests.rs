use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use super::follower::Follower;
use super::reader::{Checkpoint, LineSink};

/// Records its input. Only text that contains `!` is evidence.
#[derive(Clone, Default)]
struct RecordingSink {
    replayed: Rc<RefCell<Vec<u8>>>,
    ingested: Rc<RefCell<Vec<u8>>>,
}

impl LineSink for RecordingSink {
    fn replay_lines(&mut self, lines: &[u8]) {
        self.replayed.borrow_mut().extend(lines);
    }

    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<bool> {
        self.ingested.borrow_mut().extend(&lines);
        Ok(lines.contains(&b'!'))
    }
}

type TestFollower = Follower<RecordingSink, Box<dyn FnMut() -> RecordingSink>>;

struct Fixture {
    directory: tempfile::TempDir,
    sink: RecordingSink,
    follower: Option<TestFollower>,
    now: Instant,
}

impl Fixture {
    /// Follows `*.log`, and has read `a.log`, which holds `one\n`.
    fn new() -> Self {
        let mut fixture = Self {
            directory: tempfile::tempdir().unwrap(),
            sink: RecordingSink::default(),
            follower: None,
            now: Instant::now(),
        };
        fixture.restart_follower();
        fixture.append_text("a.log", "one\n");
        assert_eq!(fixture.poll_after(0), "one\n");
        fixture
    }

    fn restart_follower(&mut self) {
        let checkpoints: Vec<Checkpoint> = self
            .follower
            .iter()
            .flat_map(Follower::get_checkpoints)
            .collect();
        let (pattern, sink) = (
            self.get_path("*.log").display().to_string(),
            self.sink.clone(),
        );
        self.follower = Some(Follower::new(
            pattern,
            checkpoints,
            Box::new(move || sink.clone()),
        ));
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn append_text(&self, name: &str, text: &str) {
        let mut file = File::options()
            .append(true)
            .create(true)
            .open(self.get_path(name))
            .unwrap();
        file.write_all(text.as_bytes()).unwrap();
    }

    /// Advances the clock, and returns what was ingested.
    fn poll_after(&mut self, seconds: u64) -> String {
        self.now += Duration::from_secs(seconds);
        while self.follower.as_mut().unwrap().poll_files(self.now) {}
        String::from_utf8(self.sink.ingested.take()).unwrap()
    }
}

#[test]
fn a_renamed_file_is_read_until_its_writer_reopens() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.poll_after(1000), "");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_text("a.log.1", "two\n");
    fixture.append_text("a.log", "three\n");
    assert_eq!(fixture.poll_after(1), "two\nthree\n");
    assert_eq!(fixture.poll_after(1000), "");
    assert_eq!(fixture.follower.unwrap().get_checkpoints().len(), 1);
}

#[test]
fn copytruncate_loses_no_line_even_if_the_file_regrows_past_the_offset() {
    for new_text in ["3\n", "a longer third line\n"] {
        let mut fixture = Fixture::new();
        fixture.append_text("a.log", "two\n");
        fs::copy(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
        fs::write(fixture.get_path("a.log"), new_text).unwrap();
        assert_eq!(fixture.poll_after(1), format!("two\n{new_text}"));
    }
}

#[test]
fn a_restart_resumes_in_a_file_that_was_rotated_meanwhile() {
    let mut fixture = Fixture::new();
    fixture.restart_follower();
    fixture.append_text("a.log", "two\n");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fixture.append_text("a.log", "three\n");
    assert_eq!(fixture.poll_after(1), "two\nthree\n");
    assert_eq!(fixture.sink.replayed.take(), b"one\n");
}

#[test]
fn a_final_line_without_a_newline_gives_its_evidence_once() {
    let mut fixture = Fixture::new();
    fixture.append_text("b.log", "tw");
    assert_eq!(fixture.poll_after(1), "");
    assert_eq!(fixture.poll_after(3), "tw");
    assert_eq!(fixture.poll_after(3), "");
    fixture.append_text("b.log", "o!");
    assert_eq!(fixture.poll_after(1), "");
    assert_eq!(fixture.poll_after(3600), "two!");
    fixture.append_text("b.log", " rest\nthree\n");
    assert_eq!(fixture.poll_after(1), "three\n");
    fixture.append_text("b.log", "{!}");
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(3), "{!}");
}

#[test]
fn a_line_that_a_stalled_or_buffered_writer_cut_is_not_taken_as_complete() {
    for (name, start) in [("a.log", "!".into()), ("b.log", "!".repeat(4096))] {
        let mut fixture = Fixture::new();
        fixture.append_text(name, &start);
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(600), "");
        fixture.append_text(name, "end\n");
        assert_eq!(fixture.poll_after(1), format!("{start}end\n"));
    }
}

#[test]
fn an_oversized_line_and_a_compressed_file_are_skipped() {
    let mut fixture = Fixture::new();
    fs::write(fixture.get_path("b.log"), b"\x1f\x8b\x08\n").unwrap();
    fixture.append_text("a.log", &format!("{}y\ntwo\n", "x".repeat(3 << 20)));
    let ingested = fixture.poll_after(1);
    assert_eq!(ingested.trim_start_matches('x'), "two\n");
    assert!(ingested.len() < 2 << 20);
}
