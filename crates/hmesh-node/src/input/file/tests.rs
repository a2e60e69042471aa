use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use super::content::Content;
use super::follower::Follower;
use super::reader::{CommittedOffset, LineSink};
use crate::descriptors::FREE_PERMIT_COUNT;

/// Records its input. Only text that contains `!` is evidence.
#[derive(Clone, Default)]
pub(super) struct RecordingSink {
    replayed: Rc<RefCell<Vec<u8>>>,
    pub ingested: Rc<RefCell<Vec<u8>>>,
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

pub(super) type TestFollower = Follower<RecordingSink, Box<dyn FnMut() -> RecordingSink>>;

struct Fixture {
    directory: tempfile::TempDir,
    pattern: &'static str,
    sink: RecordingSink,
    follower: Option<TestFollower>,
    now: Instant,
}

impl Fixture {
    /// Follows `*.log`, and has read `a.log`, which holds `one\n`.
    fn new() -> Self {
        let mut fixture = Self {
            directory: tempfile::tempdir().unwrap(),
            pattern: "*.log",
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
        let checkpoints: Vec<CommittedOffset> = self
            .follower
            .iter()
            .flat_map(Follower::get_checkpoints)
            .collect();
        self.start_follower(checkpoints);
    }

    fn start_follower(&mut self, checkpoints: Vec<CommittedOffset>) {
        let (pattern, sink) = (
            self.get_path(self.pattern).display().to_string(),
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

    /// Writes `a.log` to `name` with gzip, and truncates it.
    fn compress_log(&self, name: &str) {
        let file = File::create(self.get_path(name)).unwrap();
        let mut encoder = flate2::write::GzEncoder::new(file, flate2::Compression::fast());
        encoder
            .write_all(&fs::read(self.get_path("a.log")).unwrap())
            .unwrap();
        encoder.finish().unwrap();
        fs::write(self.get_path("a.log"), "").unwrap();
    }

    /// Advances the clock, and returns what was ingested.
    fn poll_after(&mut self, seconds: u64) -> String {
        self.now += Duration::from_secs(seconds);
        let follower = self.follower.as_mut().unwrap();
        while follower.open_files(self.now) | follower.read_files(self.now) {}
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
    let checkpoints = fixture.follower.unwrap().get_checkpoints();
    let states = Vec::from_iter(checkpoints.iter().map(|checkpoint| checkpoint.is_finished));
    assert_eq!(states, [false, true]);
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

#[test]
fn a_restart_reads_every_rotation_since_the_stop_and_no_older_one() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log.4", "before the first start\n");
    let old_file = File::open(fixture.get_path("a.log.4")).unwrap();
    old_file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let long_text = String::from_iter((0..400_000).map(|number| format!("{number}\n")));
    fixture.append_text("a.log", &long_text);
    assert!(fixture.poll_after(1) == long_text);
    fixture.restart_follower();
    fixture.append_text("a.log", &format!("{long_text}unterminated"));
    fixture.compress_log("a.log.3.gz");
    fixture.append_text("a.log", "three\n");
    fixture.compress_log("a.log.2.gz");
    fixture.append_text("a.log.1", "four\n");
    fixture.append_text("b.log-20270108", "five\n");
    fixture.append_text("b.log", "six\n");
    let mut ingested = fixture.poll_after(1);
    for line in ["three\n", "four\n", "five\n", "six\n"] {
        assert!(ingested.contains(line), "{line}");
        ingested = ingested.replacen(line, "", 1);
    }
    assert!(ingested == format!("{long_text}unterminated"));
    assert_eq!(fixture.follower.unwrap().missing_count, 0);
}

#[test]
fn lines_that_pass_through_an_empty_file_between_two_polls_are_read_from_its_rotation() {
    for is_restarted in [true, false] {
        let mut fixture = Fixture::new();
        let file = File::create(fixture.get_path("a.log")).unwrap();
        file.set_modified(std::time::SystemTime::now() - Duration::from_secs(1))
            .unwrap();
        assert_eq!(fixture.poll_after(1), "");
        assert_eq!(fixture.follower.as_ref().unwrap().missing_count, 1);
        if is_restarted {
            fixture.restart_follower();
        }
        fixture.append_text("a.log", "two\n");
        fixture.compress_log("a.log.1.gz");
        assert_eq!(fixture.poll_after(1), "two\n");
    }
}

#[test]
fn the_first_line_after_a_hole_is_read() {
    for hole_length in [10, (1 << 20) - 1, 3 << 20] {
        let mut fixture = Fixture::new();
        let file = File::create(fixture.get_path("a.log")).unwrap();
        file.set_len(hole_length).unwrap();
        fixture.append_text("a.log", "second\nthird\n");
        assert_eq!(fixture.poll_after(1), "second\nthird\n");
    }
}

#[test]
fn the_offsets_of_release_0_1_resume_in_a_compressed_file() {
    let mut fixture = Fixture::new();
    let offsets = serde_json::json!([{
        "path": fixture.get_path("a.log"),
        "inode": 1,
        "offset": 4,
        "signature": xxhash_rust::xxh3::xxh3_64(b"one\n"),
    }]);
    fixture.append_text("offsets.json", &offsets.to_string());
    fixture.start_follower(super::load_checkpoints(&fixture.get_path("offsets.json")));
    fixture.append_text("a.log", "two\n");
    fixture.compress_log("a.log.1.gz");
    assert_eq!(fixture.poll_after(1), "two\n");
}

#[test]
fn two_rotations_between_polls_lose_no_file() {
    let mut fixture = Fixture::new();
    for (name, rotated_name, text) in [
        ("a.log", "a.log.2", "two\n"),
        ("a.log", "a.log.1", "three\n"),
        ("b.log", "b.log.1", "four\n"),
    ] {
        fixture.append_text(name, text);
        fs::rename(fixture.get_path(name), fixture.get_path(rotated_name)).unwrap();
    }
    fixture.append_text("a.log", "five\n");
    fixture.append_text("b.log", "six\n");
    assert_eq!(fixture.poll_after(1), "two\nfive\nsix\nthree\nfour\n");
    assert_eq!(fixture.poll_after(1000) + &fixture.poll_after(1000), "");
}

#[test]
fn the_rotations_of_a_symbolic_link_are_beside_its_target() {
    let mut fixture = Fixture::new();
    fs::create_dir(fixture.get_path("pod")).unwrap();
    fixture.append_text("pod/0.log", "two\n");
    let target = fixture.get_path("pod/0.log");
    std::os::unix::fs::symlink(&target, fixture.get_path("b.log")).unwrap();
    assert_eq!(fixture.poll_after(1), "two\n");
    fixture.restart_follower();
    fixture.append_text("pod/0.log", "three\n");
    fs::rename(target, fixture.get_path("pod/0.log.1")).unwrap();
    fixture.append_text("pod/0.log", "four\n");
    assert_eq!(fixture.poll_after(1), "three\nfour\n");
}

#[test]
fn a_restart_does_not_complete_a_half_written_line() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log", "!");
    assert_eq!(fixture.poll_after(1), "");
    fixture.restart_follower();
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(600), "");
    fixture.append_text("a.log", "end\n");
    assert_eq!(fixture.poll_after(1), "!end\n");
}

#[test]
fn a_symbolic_link_that_moves_twice_between_polls_loses_no_file() {
    for is_restarted in [true, false] {
        let mut fixture = Fixture::new();
        let link_path = fixture.get_path("b.log");
        for (day, text) in [(1, "two\n"), (2, "three\n"), (3, "four\n")] {
            _ = fs::remove_file(&link_path);
            std::os::unix::fs::symlink(format!("b.log.2027010{day}"), &link_path).unwrap();
            fixture.append_text("b.log", text);
            if day == 1 {
                assert_eq!(fixture.poll_after(1), text);
            }
        }
        if is_restarted {
            fixture.restart_follower();
        }
        assert_eq!(fixture.poll_after(1), "four\nthree\n");
        assert_eq!(fixture.poll_after(1000) + &fixture.poll_after(1000), "");
    }
}

#[test]
fn the_compressed_copy_of_an_open_file_is_not_read_again() {
    for (unread_text, late_text) in [("", ""), ("two\n", ""), ("", "late\n")] {
        let mut fixture = Fixture::new();
        fixture.append_text("a.log", unread_text);
        let path = fixture.get_path("a.log");
        let text = fs::read(&path).unwrap();
        let mut writer = File::options().append(true).open(&path).unwrap();
        fs::remove_file(&path).unwrap();
        fs::write(&path, text).unwrap();
        fixture.compress_log("a.log.2.gz");
        writer.write_all(late_text.as_bytes()).unwrap();
        fixture.append_text("a.log", "three\n");
        fixture.compress_log("a.log.1.gz");
        assert_eq!(
            fixture.poll_after(1),
            format!("{unread_text}{late_text}three\n")
        );
    }
}

#[test]
fn a_copytruncate_copy_that_the_pattern_matches_is_not_read_again() {
    let read_after_rotation = |copy_name: &str| {
        let mut fixture = Fixture::new();
        fs::copy(fixture.get_path("a.log"), fixture.get_path(copy_name)).unwrap();
        File::create(fixture.get_path("a.log")).unwrap();
        fixture.poll_after(60) + &fixture.poll_after(60)
    };
    assert_eq!(read_after_rotation("a.log.1"), "");
    assert_eq!(read_after_rotation("a.1.log"), "", "the copy is read again");
}

#[test]
fn a_copy_is_not_read_again_at_any_step_of_copytruncate() {
    for (name, late_text, is_restarted) in [
        ("a.1.log", "", false),
        ("a.1.log", "", true),
        ("a.1.log", "late\n", false),
        ("a.log.1", "", true),
        ("a.log.1", "late\n", true),
    ] {
        let mut fixture = Fixture::new();
        fixture.append_text("a.log", "two\n");
        assert_eq!(fixture.poll_after(1), "two\n");
        for text in ["", "on", "e\ntwo\n"] {
            fixture.append_text(name, text);
            if is_restarted {
                fixture.restart_follower();
            }
            assert_eq!(fixture.poll_after(1), "");
        }
        fixture.append_text("a.log", late_text);
        assert_eq!(fixture.poll_after(1), late_text);
        fs::write(fixture.get_path("a.log"), "three\n").unwrap();
        assert_eq!(fixture.poll_after(1), "three\n");
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1000), "");
    }
}

#[test]
fn a_matching_file_with_the_name_of_a_rotation_is_read_once_it_differs() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.1.log", "one\n");
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_text("a.1.log", "other\n");
    assert_eq!(fixture.poll_after(1), "one\nother\n");
}

#[test]
fn a_restart_does_not_read_a_finished_rotation_again() {
    let mut fixture = Fixture::new();
    // The writer of the first file has not reopened its log, so that file stays open.
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.9")).unwrap();
    for number in 1..5 {
        fixture.append_text("a.log", &format!("{number}\n"));
        fixture.compress_log(&format!("a.log.{number}.gz"));
    }
    assert_eq!(fixture.poll_after(1), "1\n2\n3\n4\n");
    for seconds in [1, 1, 1000, 1] {
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(seconds), "");
    }
}

#[test]
fn a_rotation_that_is_newer_than_its_idle_log_is_not_read_again() {
    let mut fixture = Fixture::new();
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fixture.append_text("a.log", "");
    fixture.append_text("a.log.1", "late\n");
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "late\n");
    fixture.restart_follower();
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "");
    assert_eq!(fixture.follower.unwrap().missing_count, 0);
}

#[test]
fn the_checkpoints_of_old_rotations_are_removed() {
    let mut fixture = Fixture::new();
    for number in 1..10 {
        let rotated_path = fixture.get_path(&format!("a.log.{number}"));
        fs::rename(fixture.get_path("a.log"), &rotated_path).unwrap();
        let modified = std::time::UNIX_EPOCH + Duration::from_secs(number);
        (File::open(rotated_path).unwrap().set_modified(modified)).unwrap();
        let line = format!("{number}\n");
        fixture.append_text("a.log", &line);
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), line);
    }
    assert_eq!(fixture.poll_after(1), "");
    assert_eq!(fixture.follower.unwrap().get_checkpoints().len(), 3);
}

#[test]
fn an_empty_rotation_is_read_once_its_writer_appends_to_it() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log.1", "");
    fixture.restart_follower();
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_text("a.log.1", "late\n");
    assert_eq!(fixture.poll_after(1), "late\n");
}

/// Dates `name` an hour back, so that the next write changes its modification time.
fn backdate_file(fixture: &Fixture, name: &str) {
    let time = std::time::SystemTime::now() - Duration::from_secs(3600);
    (File::open(fixture.get_path(name))
        .unwrap()
        .set_modified(time))
    .unwrap();
}

#[test]
fn copytruncate_of_a_file_that_was_empty_at_the_last_poll_loses_no_line() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new();
        fixture.append_text("b.log", "");
        backdate_file(&fixture, "b.log");
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_text("b.log.1", "two\n");
        fixture.append_text("b.log", "three\n");
        if is_restarted {
            fixture.follower.as_mut().unwrap().read_files(fixture.now);
            fixture.restart_follower();
        }
        assert_eq!(fixture.poll_after(1), "three\ntwo\n");
        assert_eq!(fixture.follower.unwrap().missing_count, 0);
    }
}

#[test]
fn a_checkpoint_waits_for_a_directory_that_appears_after_the_start() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log", "two\n");
    let volume = tempfile::tempdir().unwrap();
    fs::rename(fixture.get_path("a.log"), volume.path().join("a.log.1")).unwrap();
    fs::write(volume.path().join("a.log"), "three\n").unwrap();
    for _ in 0..2 {
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "");
    }
    fs::rename(volume.path(), fixture.directory.path()).unwrap();
    assert_eq!(fixture.poll_after(1), "two\nthree\n");
    assert_eq!(fixture.follower.unwrap().get_checkpoints().len(), 2);
}

#[test]
fn a_log_without_a_checkpoint_loses_no_rotation_from_before_the_start() {
    for (has_other_log, is_late) in [(false, false), (false, true), (true, true)] {
        let mut fixture = Fixture::new();
        let now_ns = crate::driver::get_unix_ms() * 1_000_000;
        let mut checkpoints = fixture.follower.take().unwrap().get_checkpoints();
        let saved_ns = now_ns - 7200 * 1_000_000_000;
        checkpoints[0].modified_ns = saved_ns;
        if !has_other_log {
            checkpoints.clear();
            fs::remove_file(fixture.get_path("a.log")).unwrap();
        }
        fixture.append_text("b.log.1", "two\n");
        backdate_file(&fixture, "b.log.1");
        fixture.start_follower(checkpoints);
        fixture.follower.as_mut().unwrap().set_save_time(saved_ns);
        if is_late {
            assert_eq!(fixture.poll_after(1), "two\n");
            assert_eq!(fixture.poll_after(1000), "");
            assert_eq!(fixture.poll_after(1), "");
        }
        fixture.append_text("b.log", "three\n");
        let expected = if is_late { "three\n" } else { "three\ntwo\n" };
        assert_eq!(fixture.poll_after(1), expected);
    }
}

#[test]
fn a_rotation_from_before_the_start_is_read_although_its_log_has_never_appeared() {
    for (name, is_before_save, expected) in [
        ("b.log.1", false, "two\n"),
        ("b.log-20270108", false, "two\n"),
        ("b.log.1", true, ""),
        ("b.txt.1", false, ""),
    ] {
        let mut fixture = Fixture::new();
        let saved_ns = crate::driver::get_unix_ms() * 1_000_000;
        fixture.restart_follower();
        fixture.follower.as_mut().unwrap().set_save_time(saved_ns);
        fixture.append_text(name, "two\n");
        if is_before_save {
            backdate_file(&fixture, name);
        }
        assert_eq!(fixture.poll_after(1), expected, "{name}");
    }
}

#[test]
fn a_rotation_that_appears_after_the_start_is_read_without_its_log() {
    let read_rotation = |has_log: bool| {
        let mut fixture = Fixture::new();
        let saved_ns = crate::driver::get_unix_ms() * 1_000_000;
        fixture.restart_follower();
        fixture.follower.as_mut().unwrap().set_save_time(saved_ns);
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_text("b.log.1", "two\n");
        if has_log {
            fixture.append_text("b.log", "");
        }
        fixture.poll_after(60)
    };
    assert_eq!(read_rotation(true), "two\n");
    assert_eq!(
        read_rotation(false),
        "two\n",
        "a rotation is unread while its log is missing"
    );
}

#[test]
fn a_scan_before_the_truncation_is_read_leaves_the_copy_to_its_checkpoint() {
    let mut fixture = Fixture::new();
    // The pattern stops matching an open rotation, which starts a search for other rotations.
    for (text, is_oldest_removed) in [("two\n", false), ("three\n", true)] {
        if is_oldest_removed {
            fs::remove_file(fixture.get_path("a.1.log")).unwrap();
        }
        fs::copy(fixture.get_path("a.log"), fixture.get_path("a.1.log")).unwrap();
        fs::write(fixture.get_path("a.log"), text).unwrap();
        assert_eq!(fixture.poll_after(1), text);
        assert_eq!(fixture.follower.as_ref().unwrap().missing_count, 0);
    }
}

#[test]
fn a_log_that_reappears_late_loses_no_rotation_and_repeats_none() {
    let mut fixture = Fixture::new();
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.2")).unwrap();
    for seconds in [1, 1000, 1] {
        assert_eq!(fixture.poll_after(seconds), "");
    }
    // The clock of modification times may tick only every 10 ms.
    std::thread::sleep(Duration::from_millis(50));
    fixture.append_text("a.log.1", "two\n");
    // A scan allows 2 s for the resolution of modification times.
    std::thread::sleep(Duration::from_millis(2100));
    assert_eq!(fixture.poll_after(1), "two\n");
    assert_eq!(fixture.poll_after(1000) + &fixture.poll_after(1), "");
    fixture.append_text("a.log", "three\n");
    assert_eq!(fixture.poll_after(1), "three\n");
}

#[test]
fn a_rotation_that_the_pattern_matched_is_resumed_after_its_compression() {
    let mut fixture = Fixture::new();
    backdate_file(&fixture, "a.log");
    fixture.append_text("a.1.log", "two\n");
    fixture.start_follower(Vec::new());
    assert_eq!(fixture.poll_after(1), "two\none\n");
    let checkpoints = fixture.follower.take().unwrap().get_checkpoints();
    fs::rename(fixture.get_path("a.log"), fixture.get_path("next")).unwrap();
    fs::rename(fixture.get_path("a.1.log"), fixture.get_path("a.log")).unwrap();
    fixture.compress_log("a.2.log.gz");
    fs::rename(fixture.get_path("next"), fixture.get_path("a.1.log")).unwrap();
    fixture.append_text("a.log", "three\n");
    fixture.start_follower(checkpoints);
    assert_eq!(fixture.poll_after(1), "three\n");
    assert_eq!(fixture.follower.unwrap().missing_count, 0);
}

#[test]
fn an_open_rotation_that_the_pattern_matched_is_not_read_again_after_its_compression() {
    let mut fixture = Fixture::new();
    backdate_file(&fixture, "a.log");
    fixture.append_text("a.1.log", "two\n");
    fixture.start_follower(Vec::new());
    assert_eq!(fixture.poll_after(1), "two\none\n");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fixture.append_text("a.log", "two\n");
    fixture.compress_log("a.2.log.gz");
    fs::remove_file(fixture.get_path("a.1.log")).unwrap();
    assert_eq!(fixture.poll_after(1), "");
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_lets_the_block_in_progress_finish_and_starts_no_other() {
    for (sync_ms, expected) in [(500, Some(())), (4000, None)] {
        let shutdown = super::CancellationToken::new();
        let ingestion = async {
            shutdown.cancel();
            tokio::time::sleep(Duration::from_millis(sync_ms)).await;
        };
        assert_eq!(
            super::run_until_shutdown(&shutdown, ingestion).await,
            expected
        );
        assert_eq!(super::run_until_shutdown(&shutdown, async {}).await, None);
    }
}

/// Returns what is read of a rotation of the empty log `name`, at the next poll or after a restart.
fn read_rotation_of_empty_log(name: &str, is_restarted: bool) -> String {
    let mut fixture = Fixture::new();
    fixture.append_text(name, "");
    assert_eq!(fixture.poll_after(1), "");
    let saved_ns = crate::driver::get_unix_ms() * 1_000_000;
    fixture.append_text(name, "two\n");
    fs::rename(
        fixture.get_path(name),
        fixture.get_path(&format!("{name}.1")),
    )
    .unwrap();
    fixture.append_text(name, "");
    if is_restarted {
        fixture.restart_follower();
        fixture.follower.as_mut().unwrap().set_save_time(saved_ns);
    }
    [1, 1000, 1, 1]
        .map(|seconds| fixture.poll_after(seconds))
        .concat()
}

#[test]
fn an_empty_log_with_the_name_of_a_rotation_keeps_its_rotation_across_a_restart() {
    assert_eq!(read_rotation_of_empty_log("a_100234.log", true), "two\n");
}

#[test]
fn an_empty_log_with_the_name_of_a_rotation_keeps_a_rotation_between_two_polls() {
    assert_eq!(read_rotation_of_empty_log("b.log", false), "two\n");
    assert_eq!(
        read_rotation_of_empty_log("a_100234.log", false),
        "two\n",
        "the rotation of an unopened log is not read"
    );
}

#[test]
fn an_empty_log_with_the_name_of_a_rotation_is_read_after_its_deletion() {
    let mut fixture = Fixture::new();
    let path = fixture.get_path("a_100234.log");
    let mut writer = fs::File::create(&path).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    fs::remove_file(path).unwrap();
    std::io::Write::write_all(&mut writer, b"two\n").unwrap();
    let text = fixture.poll_after(1) + &fixture.poll_after(1000);
    assert_eq!(
        text, "two\n",
        "the late line of an unopened log is not read"
    );
}

fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn the_unfinished_compression_of_a_copy_is_not_read() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log", "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    fixture.append_text("a.1.log", "one\ntwo\n");
    fs::write(fixture.get_path("a.log"), "").unwrap();
    let bytes = compress_text("one\ntwo\n");
    // The trailer has 8 bytes, so this ends before the second line.
    fs::write(fixture.get_path("a.1.log.gz"), &bytes[..bytes.len() - 12]).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    fs::write(fixture.get_path("a.1.log.gz"), bytes).unwrap();
    fs::remove_file(fixture.get_path("a.1.log")).unwrap();
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "");
}

#[test]
fn a_poll_searches_no_rotations_of_idle_logs_with_the_names_of_rotations() {
    let mut fixture = Fixture::new();
    fixture.append_text("a_100234.log", "");
    fixture.append_text("a_100235.log", "one\n");
    assert_eq!(fixture.poll_after(1), "");
    let search_count = super::rotation::SEARCH_COUNT.get();
    assert_eq!(fixture.poll_after(1), "");
    assert_eq!(super::rotation::SEARCH_COUNT.get(), search_count);
}

/// Returns what a restart reads just after `name` got a line, and was rotated and compressed.
fn read_after_rotation_and_restart(name: &str, is_created: bool) -> String {
    let mut fixture = Fixture::new();
    fixture.append_text(name, "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    let saved_ns = crate::driver::get_unix_ms() * 1_000_000;
    let rotated_path = fixture.get_path(&format!("{name}.1.gz"));
    fs::write(rotated_path, compress_text("two\n")).unwrap();
    fs::remove_file(fixture.get_path(name)).unwrap();
    if is_created {
        fixture.append_text(name, "");
    }
    for seconds in [1, 1000, 1] {
        assert_eq!(fixture.poll_after(seconds), "");
    }
    fixture.restart_follower();
    fixture.follower.as_mut().unwrap().set_save_time(saved_ns);
    fixture.poll_after(1)
}

#[test]
fn a_restart_does_not_read_the_rotation_of_an_empty_numbered_log_again() {
    assert_eq!(read_after_rotation_and_restart("a_100234.log", true), "");
}

#[test]
fn a_restart_does_not_read_the_rotation_of_a_missing_log_again() {
    assert_eq!(read_after_rotation_and_restart("b.log", false), "");
}

#[test]
fn the_offsets_file_has_the_time_of_the_last_scan() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("offsets.json");
    super::write_checkpoints(&path, b"[]", Some(5_000_000_000)).unwrap();
    let modified_ns = super::get_modified_ns(&fs::metadata(path).unwrap());
    assert_eq!(modified_ns, 5_000_000_000);
}

#[test]
fn a_rotation_that_is_compressed_during_a_scan_is_found() {
    for old_text in ["two\n", ""] {
        let mut fixture = Fixture::new();
        fixture.append_text("b.log", old_text);
        assert_eq!(fixture.poll_after(1), old_text);
        let checkpoints = fixture.follower.take().unwrap().get_checkpoints();
        fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
        let (path, text) = (fixture.get_path("b.log.1"), format!("{old_text}three\n"));
        fs::write(&path, &text).unwrap();
        fs::write(fixture.get_path("b.log"), "").unwrap();
        let (output_path, sink) = (fixture.get_path("b.log.1.gz"), fixture.sink.clone());
        // The first sink is that of `a.log.1`, which the scan has found in its listing.
        let create_sink = move || {
            if fs::remove_file(&path).is_ok() {
                fs::write(&output_path, compress_text(&text)).unwrap();
            }
            sink.clone()
        };
        let pattern = fixture.get_path("*.log").display().to_string();
        let mut follower: TestFollower = Follower::new(pattern, checkpoints, Box::new(create_sink));
        // On this clock the directory has long been idle, so no later scan lists it.
        follower.get_time_ms = || crate::driver::get_unix_ms() + 60_000;
        fixture.follower = Some(follower);
        assert_eq!(fixture.poll_after(1), "three\n");
        assert_eq!(fixture.follower.unwrap().missing_count, 0);
    }
}

#[test]
#[should_panic(expected = "a run without a directory hides its rotations")]
fn a_rotation_is_read_although_its_directory_was_unmounted_for_a_whole_run() {
    let read_rotation = |has_run_between: bool| {
        let fixture = Fixture::new();
        let (pattern, sink) = (fixture.get_path("*/*.log"), &fixture.sink);
        let run_follower = |checkpoints, saved_ns| {
            let mut follower =
                Follower::new(pattern.display().to_string(), checkpoints, || sink.clone());
            follower.set_save_time(saved_ns);
            while follower.open_files(fixture.now) | follower.read_files(fixture.now) {}
            (
                follower.get_checkpoints(),
                follower.get_save_time().unwrap(),
            )
        };
        let mut saved = (Vec::new(), 0);
        fs::create_dir(fixture.get_path("local")).unwrap();
        fixture.append_text("local/a.log", "");
        if has_run_between {
            saved = run_follower(saved.0, saved.1);
        }
        fs::create_dir(fixture.get_path("mounted")).unwrap();
        fixture.append_text("mounted/b.log.1", "two\n");
        backdate_file(&fixture, "mounted/b.log.1");
        run_follower(saved.0, saved.1);
        sink.ingested.take()
    };
    assert_eq!(read_rotation(false), b"two\n");
    assert_eq!(
        read_rotation(true),
        b"two\n",
        "a run without a directory hides its rotations"
    );
}

#[test]
fn a_stop_between_a_scan_and_a_read_loses_no_line_of_a_compressed_log() {
    for old_text in ["two\n", ""] {
        let mut fixture = Fixture::new();
        fixture.append_text("b.log", old_text);
        assert_eq!(fixture.poll_after(1), old_text);
        fixture.append_text("b.log", "three\n");
        let bytes = compress_text(&format!("{old_text}three\n"));
        fs::write(fixture.get_path("b.log.1.gz"), bytes).unwrap();
        fs::remove_file(fixture.get_path("b.log")).unwrap();
        fixture.follower.as_mut().unwrap().open_files(fixture.now);
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1), "three\n");
    }
}

#[test]
fn a_log_that_is_created_and_compressed_between_two_scans_is_read_once() {
    for (pattern, name, has_link) in [
        ("b-*.log", "b-2027010", false),
        ("b*.log", "b-2027010", true),
        ("b*.log", "b", false),
    ] {
        for is_restarted in [false, true] {
            let mut fixture = Fixture::new();
            let start_follower = |fixture: &mut Fixture| {
                let (previous, sink) = (fixture.follower.take(), fixture.sink.clone());
                let mut follower: TestFollower = Follower::new(
                    fixture.get_path(pattern).display().to_string(),
                    previous
                        .iter()
                        .flat_map(Follower::get_checkpoints)
                        .collect(),
                    Box::new(move || sink.clone()),
                );
                if let Some(saved_ns) = previous.and_then(|previous| previous.get_save_time()) {
                    follower.set_save_time(saved_ns);
                }
                fixture.follower = Some(follower);
            };
            let write_log = |fixture: &Fixture, day: u32| {
                let log_name = format!("{name}{day}.log");
                fixture.append_text(&log_name, &format!("{day}\n"));
                if has_link {
                    _ = fs::remove_file(fixture.get_path("b.log"));
                    std::os::unix::fs::symlink(log_name, fixture.get_path("b.log")).unwrap();
                }
                let previous_name = format!("{name}{}.log", day - 1);
                if fs::rename(fixture.get_path(&previous_name), fixture.get_path("old")).is_ok() {
                    fs::copy(fixture.get_path("old"), fixture.get_path("a.log")).unwrap();
                    fixture.compress_log(&format!("{previous_name}.gz"));
                    fs::remove_file(fixture.get_path("old")).unwrap();
                }
            };
            fixture.follower = None;
            start_follower(&mut fixture);
            write_log(&fixture, 1);
            assert_eq!(fixture.poll_after(1), "1\n");
            write_log(&fixture, 2);
            write_log(&fixture, 3);
            if is_restarted {
                start_follower(&mut fixture);
            }
            let mut text = fixture.poll_after(1) + &fixture.poll_after(400);
            write_log(&fixture, 4);
            for _ in 0..2 {
                text += &(fixture.poll_after(1) + &fixture.poll_after(400));
                start_follower(&mut fixture);
            }
            text += &fixture.poll_after(1);
            let mut lines = Vec::from_iter(text.lines());
            lines.sort_unstable();
            assert_eq!(lines, ["2", "3", "4"], "{pattern} {name} {is_restarted}");
        }
    }
}

#[test]
fn a_new_log_is_not_compared_at_offsets_beyond_its_length() {
    let mut fixture = Fixture::new();
    let names = Vec::from_iter((0..10).map(|index| format!("10.0.0.{index}.log")));
    for _ in 0..3 {
        for name in &names {
            fixture.append_text(name, &format!("a line of {name}\n"));
        }
        fixture.poll_after(1);
    }
    for name in &names {
        fs::rename(
            fixture.get_path(name),
            fixture.get_path(&format!("{name}.1")),
        )
        .unwrap();
        fixture.append_text(name, "new\n");
    }
    super::reader::SIGNATURE_READ_COUNT.set(0);
    assert_eq!(fixture.poll_after(1), "new\n".repeat(names.len()));
    assert_eq!(super::reader::SIGNATURE_READ_COUNT.get(), 0);
}

#[test]
fn an_archive_without_a_rotated_name_is_read_after_its_known_content() {
    for name in ["a-1.log", "2027-01-09-a.log"] {
        for (is_restarted, unread) in [(false, ""), (true, ""), (true, "two\n")] {
            let mut fixture = Fixture::new();
            fixture.append_text("a.log", unread);
            fs::rename(fixture.get_path("a.log"), fixture.get_path(name)).unwrap();
            fs::copy(fixture.get_path(name), fixture.get_path("a.log")).unwrap();
            fixture.compress_log(&format!("{name}.gz"));
            fs::remove_file(fixture.get_path(name)).unwrap();
            if is_restarted {
                fixture.restart_follower();
            }
            let text = fixture.poll_after(1) + &fixture.poll_after(400);
            assert_eq!(text, unread, "{name} {is_restarted}");
            fixture.restart_follower();
            assert_eq!(fixture.poll_after(1), "", "{name} {is_restarted}");
        }
    }
}

#[test]
fn an_archive_that_takes_the_last_descriptor_permit_is_read_and_closed() {
    let mut fixture = Fixture::new();
    FREE_PERMIT_COUNT.set(1);
    fixture.append_text("a.log", "two\n");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fs::copy(fixture.get_path("a.log.1"), fixture.get_path("a.log")).unwrap();
    fixture.compress_log("a.log.1.gz");
    fs::remove_file(fixture.get_path("a.log.1")).unwrap();
    assert_eq!(fixture.poll_after(1), "two\n");
    assert_eq!(FREE_PERMIT_COUNT.get(), 0);
    // The deleted file is closed, and the next poll gives its permit to the archive.
    assert_eq!(fixture.poll_after(400) + &fixture.poll_after(1), "");
    fixture.append_text("b.log", "three\n");
    assert_eq!(fixture.poll_after(1), "three\n");
}

#[test]
fn a_compressed_file_uses_one_descriptor() {
    let fixture = Fixture::new();
    fixture.compress_log("a.log.1.gz");
    let path = fixture.get_path("a.log.1.gz").canonicalize().unwrap();
    let mut content = Content::open(&path).unwrap().reopen().unwrap();
    let descriptor_count = (fs::read_dir("/proc/self/fd").unwrap().flatten())
        .filter(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == path))
        .count();
    assert_eq!(descriptor_count, 1);
    assert_eq!(content.read_range(0..10).unwrap(), b"one\n");
}

#[test]
fn an_archive_named_as_a_rotation_of_another_log_is_read_after_its_known_content() {
    for (is_restarted, unread) in [(false, ""), (true, ""), (true, "two\n")] {
        let mut fixture = Fixture::new();
        for name in ["old-20270109.log", "old-20270110.log"] {
            fixture.append_text("a.log", unread);
            let path = fixture.get_path(name);
            fs::rename(fixture.get_path("a.log"), &path).unwrap();
            fs::copy(&path, fixture.get_path("a.log")).unwrap();
            fixture.compress_log(&format!("{name}.gz"));
            fs::remove_file(path).unwrap();
            if is_restarted {
                fixture.restart_follower();
            }
            let text = fixture.poll_after(1) + &fixture.poll_after(400);
            assert_eq!(text, unread, "the archive's known lines were read again");
            fixture.append_text("a.log", "next\n");
            assert_eq!(fixture.poll_after(1), "next\n");
        }
    }
}

#[test]
fn an_archive_without_a_rotated_name_is_compared_once_with_each_other_log() {
    const LOG_COUNT: usize = 5;
    let mut fixture = Fixture::new();
    let names = Vec::from_iter((0..LOG_COUNT).map(|index| format!("b{index}.log")));
    for _ in 0..10 {
        for name in &names {
            fixture.append_text(name, &format!("a line of {name}\n"));
        }
        fixture.poll_after(1);
    }
    for name in &names {
        let bytes = compress_text(&fs::read_to_string(fixture.get_path(name)).unwrap());
        fs::write(fixture.get_path(&format!("old-{name}.gz")), bytes).unwrap();
        fs::remove_file(fixture.get_path(name)).unwrap();
    }
    super::reader::SIGNATURE_READ_COUNT.set(0);
    assert_eq!(fixture.poll_after(1), "");
    // Each archive is compared with the deleted logs, `a.log` and the earlier archives.
    let read_count = super::reader::SIGNATURE_READ_COUNT.get();
    assert!(
        (LOG_COUNT..=2 * LOG_COUNT * LOG_COUNT).contains(&read_count),
        "{read_count}"
    );
}

/// Returns what a restart reads of a new `a.log.2.gz`, after `text` was read from `a.log`.
fn read_archive_after_text(text: &str, archive: &[u8]) -> String {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log", text);
    assert_eq!(fixture.poll_after(1), text);
    fixture.restart_follower();
    fs::write(fixture.get_path("a.log.2.gz"), archive).unwrap();
    let text = fixture.poll_after(1);
    fixture.restart_follower();
    text + &fixture.poll_after(1)
}

#[test]
fn a_compressed_copy_of_the_start_of_its_log_is_not_read_again() {
    let long_text = String::from_iter((0..30_000).map(|number| format!("{number}\n")));
    let text = format!("{long_text}last\n");
    for copy in ["one\n".into(), "one\n0".into(), format!("one\n{long_text}")] {
        assert!(read_archive_after_text(&text, &compress_text(&copy)).is_empty());
    }
    // A rotation is read if it differs anywhere.
    for rotation in [
        format!("two\n{long_text}"),
        format!("one\n{long_text}end\n"),
    ] {
        assert!(read_archive_after_text(&text, &compress_text(&rotation)) == rotation);
    }
}

#[test]
fn an_old_uncompressed_rotation_hides_no_archive_of_its_name() {
    let mut fixture = Fixture::new();
    for name in ["a.log.2", "a.log.3"] {
        fixture.append_text(name, "old\n");
        backdate_file(&fixture, name);
    }
    fixture.restart_follower();
    fixture.append_text("a.log", "two\n");
    fixture.compress_log("a.log.3.gz");
    fixture.append_text("a.log", "three\n");
    fixture.compress_log("a.log.2.gz");
    assert_eq!(fixture.poll_after(1), "two\nthree\n");
}

/// Returns what is read of an archive of `text` whose writer waits `delay_s` after `cut_length` bytes.
fn read_slow_archive(text: &str, cut_length: usize, delay_s: u64) -> String {
    let mut fixture = Fixture::new();
    let (path, bytes) = (fixture.get_path("b.log.1.gz"), compress_text(text));
    let mut writer = File::create(path).unwrap();
    writer.write_all(&bytes[..cut_length]).unwrap();
    // On this clock the directory has long been idle, so only the next scan lists it.
    fixture.follower.as_mut().unwrap().get_time_ms = || crate::driver::get_unix_ms() + 60_000;
    let start = fixture.poll_after(1) + &fixture.poll_after(delay_s);
    writer.write_all(&bytes[cut_length..]).unwrap();
    start + &fixture.poll_after(1) + &fixture.poll_after(3) + &fixture.poll_after(400)
}

#[test]
fn an_archive_is_read_once_wherever_its_writer_pauses() {
    let text = "two!\nthree!\nfour!";
    for cut_length in [0].into_iter().chain(2..compress_text(text).len()) {
        assert_eq!(
            read_slow_archive(text, cut_length, 200),
            text,
            "{cut_length}"
        );
    }
}

#[test]
#[should_panic(expected = "the rest of a stalled archive is not read")]
fn an_archive_is_read_although_its_writer_pauses_for_over_5_minutes() {
    let text = "two\nthree\n";
    assert_eq!(read_slow_archive(text, 20, 200), text);
    assert_eq!(
        read_slow_archive(text, 20, 400),
        text,
        "the rest of a stalled archive is not read"
    );
}

/// Returns what is read of a dated log that was compressed between two scans.
fn read_dated_archive(pattern: &'static str, create_log: fn(&Fixture)) -> String {
    let mut fixture = Fixture::new();
    fixture.pattern = pattern;
    fixture.restart_follower();
    fixture.append_text("b-20270102.log", "");
    create_log(&fixture);
    assert_eq!(fixture.poll_after(1), "");
    fs::write(
        fixture.get_path("b-20270101.log.gz"),
        compress_text("two\n"),
    )
    .unwrap();
    fixture.poll_after(1) + &fixture.poll_after(400)
}

#[test]
fn a_hard_link_to_a_dated_log_hides_no_archive() {
    let text = read_dated_archive("*.log", |fixture| {
        fs::hard_link(
            fixture.get_path("b-20270102.log"),
            fixture.get_path("b.log"),
        )
        .unwrap();
    });
    assert_eq!(text, "two\n");
}

#[test]
fn an_idle_log_hides_no_archive_of_a_dated_log() {
    assert_eq!(read_dated_archive("*.log", |_| {}), "two\n");
    let text = read_dated_archive("*.log", |fixture| fixture.append_text("b.log", ""));
    assert_eq!(
        text, "two\n",
        "an idle log hides the archive of a dated one"
    );
}

#[test]
#[should_panic(expected = "an idle log hides the archive of a dated one")]
fn an_idle_log_hides_no_archive_of_a_log_that_appends_a_date_to_its_name() {
    let [control, text] = ["b", "a"].map(|stem| {
        let mut fixture = Fixture::new();
        fixture.pattern = "*.log*";
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1), "");
        let path = fixture.get_path(&format!("{stem}.log-20270101.gz"));
        fs::write(path, compress_text("two\n")).unwrap();
        fixture.poll_after(1)
    });
    assert_eq!(control, "two\n");
    assert_eq!(
        text, "two\n",
        "an idle log hides the archive of a dated one"
    );
}

#[test]
fn a_recursive_pattern_finds_the_archives_of_its_top_directory() {
    assert_eq!(read_dated_archive("**/*.log", |_| {}), "two\n");
}

#[test]
fn a_zstd_rotation_may_start_with_a_skippable_frame() {
    let mut fixture = Fixture::new();
    // An empty skippable frame, and a frame with one raw block.
    let bytes = b"\x50\x2a\x4d\x18\0\0\0\0\x28\xb5\x2f\xfd\x20\x08\x41\0\0one\ntwo\n";
    fs::write(fixture.get_path("a.log.1.zst"), bytes).unwrap();
    fs::write(fixture.get_path("a.log"), "").unwrap();
    assert_eq!(fixture.poll_after(1), "two\n");
}

/// Returns the lines of a log that was rotated while `set_readable` kept the follower from opening it.
fn read_rotation_of_unopened_log(is_restarted: bool, set_readable: fn(PathBuf, bool)) -> String {
    let mut fixture = Fixture::new();
    fixture.append_text("b.log", "two\n");
    backdate_file(&fixture, "b.log");
    set_readable(fixture.get_path("b.log"), false);
    assert_eq!(fixture.poll_after(1), "");
    fs::rename(fixture.get_path("b.log"), fixture.get_path("b.log.1")).unwrap();
    fixture.append_text("b.log", "three\n");
    set_readable(fixture.get_path("b.log"), false);
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(400), "");
    if is_restarted {
        fixture.restart_follower();
    }
    for name in ["b.log", "b.log.1"] {
        set_readable(fixture.get_path(name), true);
    }
    fixture.poll_after(1) + &fixture.poll_after(400)
}

#[test]
fn a_log_that_was_rotated_while_unreadable_is_read_once_its_mode_is_corrected() {
    for is_restarted in [false, true] {
        let text = read_rotation_of_unopened_log(is_restarted, |path, is_readable| {
            let mode = if is_readable { 0o644 } else { 0o200 };
            fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap();
        });
        assert_eq!(text, "three\ntwo\n");
    }
}

#[test]
fn a_log_that_was_rotated_while_it_waited_for_a_descriptor_is_read() {
    for is_restarted in [false, true] {
        let text = read_rotation_of_unopened_log(is_restarted, |_, is_readable| {
            FREE_PERMIT_COUNT.set(if is_readable { 10 } else { 0 });
        });
        assert_eq!(sort_lines(&text), ["three", "two"]);
    }
}

fn sort_lines(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

#[test]
fn waiting_logs_lose_and_repeat_no_rotation_if_descriptors_become_free_one_at_a_time() {
    for restart_step in 0..12 {
        let mut fixture = Fixture::new();
        let (mut text, mut expected) = (String::new(), String::new());
        FREE_PERMIT_COUNT.set(0);
        for step in 0..12 {
            for stem in ["a", "b", "c"].into_iter().filter(|_| step < 4) {
                let (name, line) = (format!("{stem}.log"), format!("{stem}{step}\n"));
                for number in (1..=step).rev() {
                    let [old_path, new_path] = [number - 1, number].map(|number| match number {
                        0 => fixture.get_path(&name),
                        _ => fixture.get_path(&format!("{name}.{number}")),
                    });
                    fs::rename(old_path, new_path).unwrap();
                }
                fixture.append_text(&name, &line);
                expected += &line;
                if step == 0 {
                    backdate_file(&fixture, &name);
                }
            }
            if step == restart_step {
                fixture.restart_follower();
            }
            FREE_PERMIT_COUNT.set(FREE_PERMIT_COUNT.get() + i64::from(step >= 2));
            text += &(fixture.poll_after(1) + &fixture.poll_after(400));
        }
        assert_eq!(sort_lines(&text), sort_lines(&expected), "{restart_step}");
        let checkpoints = fixture.follower.take().unwrap().get_checkpoints();
        assert!(checkpoints.iter().all(|checkpoint| !checkpoint.is_waiting));
        FREE_PERMIT_COUNT.set(10);
    }
}

/// Replaces `name` with a new file, as rsync does.
fn replace_file(fixture: &Fixture, name: &str, bytes: &[u8]) {
    fs::write(fixture.get_path("new"), bytes).unwrap();
    fs::rename(fixture.get_path("new"), fixture.get_path(name)).unwrap();
}

/// Returns what is read of the rotation `name`, which arrives `delay_s` after its new log.
fn read_late_rotation(name: &str, bytes: &[u8], delay_s: u64) -> String {
    let mut fixture = Fixture::new();
    replace_file(&fixture, "a.log", b"three\n");
    assert_eq!(
        fixture.poll_after(1) + &fixture.poll_after(delay_s),
        "three\n"
    );
    replace_file(&fixture, name, bytes);
    // `rsync -a` gives the directory the modification time of its source.
    backdate_file(&fixture, ".");
    [1, 1, 400, 1]
        .map(|seconds| fixture.poll_after(seconds))
        .concat()
}

#[test]
fn a_rotation_that_arrives_after_its_new_log_is_read() {
    assert_eq!(read_late_rotation("a.log.1", b"one\ntwo\n", 200), "two\n");
    let bytes = compress_text("one\ntwo\n");
    assert_eq!(read_late_rotation("a.log.1.gz", &bytes, 200), "two\n");
}

#[test]
#[should_panic(expected = "a late rotation is not read")]
fn a_rotation_that_arrives_over_5_minutes_after_its_new_log_is_read() {
    let text = read_late_rotation("a.log.1", b"one\ntwo\n", 400);
    assert_eq!(text, "two\n", "a late rotation is not read");
}

/// Returns the number of decoders for a `copytruncate` to an archive of `copy`, beside `old_count` old ones.
fn count_decoders(copy: &str, old_count: usize) -> usize {
    let mut fixture = Fixture::new();
    for day in 1..=old_count {
        let name = format!("a.log-2027010{day}.gz");
        fs::write(fixture.get_path(&name), compress_text("old\n")).unwrap();
        backdate_file(&fixture, &name);
    }
    fs::write(fixture.get_path("a.log-20270109.gz"), compress_text(copy)).unwrap();
    fs::write(fixture.get_path("a.log"), "").unwrap();
    super::content::DECODER_COUNT.set(0);
    assert_eq!(fixture.poll_after(1), "two\n");
    super::content::DECODER_COUNT.get()
}

#[test]
fn a_checkpoint_is_sought_in_the_newest_rotation_first() {
    assert_eq!(
        count_decoders("one\ntwo\n", 5),
        count_decoders("one\ntwo\n", 0)
    );
}

#[test]
#[should_panic(expected = "old archives were decompressed")]
fn a_checkpoint_that_no_new_rotation_has_is_not_sought_in_every_old_archive() {
    let counts = [4, 8].map(|old_count| count_decoders("two\n", old_count));
    assert_eq!(counts[0], counts[1], "old archives were decompressed");
}

/// Returns what is read of `b.log`, which is replaced with each of `contents`.
fn read_replaced_file(contents: [&str; 2]) -> String {
    let mut fixture = Fixture::new();
    let texts = contents.map(|content| {
        replace_file(&fixture, "b.log", content.as_bytes());
        fixture.poll_after(1) + &fixture.poll_after(3)
    });
    texts.concat() + &fixture.poll_after(400)
}

#[test]
fn a_cut_line_of_a_replaced_file_gives_its_evidence_once() {
    assert_eq!(
        read_replaced_file(["two!", "two! rest\nthree\n"]),
        "two!three\n"
    );
    assert_eq!(read_replaced_file(["two!", "other\n"]), "two!other\n");
}

#[test]
fn a_line_of_a_replaced_file_that_a_buffer_cut_gives_its_evidence_once() {
    let start = format!("{:4096}", "!");
    let text = read_replaced_file([&start, &format!("{start}rest\n")]);
    assert!(text.contains("rest\n"));
    assert_eq!(
        text.matches('!').count(),
        1,
        "a cut line gives evidence twice"
    );
}

#[test]
fn a_log_that_is_replaced_with_a_longer_copy_is_not_read_again() {
    assert_eq!(
        read_replaced_file(["two\n", "two\nthree\n"]),
        "two\nthree\n"
    );
    // An equal signature at the offset does not make a file a copy.
    let [first, second] = ["two", "six"].map(|start| format!("{start:2000}\n"));
    assert!(read_replaced_file([&first, &second]) == first + &second);
}

#[test]
fn after_a_power_loss_only_the_last_minutes_of_a_log_are_read_again() {
    for (content, expected) in [
        ("one\ntwo\n", ""),
        ("one\ntwo\nthree\nnew\n", "three\nnew\n"),
        ("one\ntwo\n\0\0\0\0\0\0\0\0\0\0\0new\n", "new\n"),
        ("one\nsix\nnew\n", "one\nsix\nnew\n"),
    ] {
        let mut fixture = Fixture::new();
        fixture.append_text("a.log", "two\n");
        let texts = [1, 60, 60].map(|seconds| fixture.poll_after(seconds));
        assert_eq!(texts.concat(), "two\n");
        fixture.append_text("a.log", "three\nfour\n");
        assert_eq!(fixture.poll_after(1), "three\nfour\n");
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1), "");
        fixture.restart_follower();
        fs::write(fixture.get_path("a.log"), content).unwrap();
        assert_eq!(fixture.poll_after(1), expected);
    }
}

#[test]
fn a_new_pattern_continues_in_the_files_that_another_has_read() {
    let mut fixture = Fixture::new();
    fixture.append_text("b.log", "old\n");
    assert_eq!(fixture.poll_after(1), "old\n");
    let checkpoints = fixture.follower.take().unwrap().get_checkpoints();
    let json = serde_json::to_string(&checkpoints).unwrap();
    fixture.append_text("file-offsets-v1-0.json", &json);
    fixture.append_text("a.log", "two\n");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fs::write(fixture.get_path("b.log"), "new\n").unwrap();
    fixture.append_text("c.log", "one\n");
    fixture.pattern = "*.log*";
    fixture.restart_follower();
    let fallbacks = super::load_all_checkpoints(fixture.directory.path());
    fixture.follower.as_mut().unwrap().add_fallbacks(fallbacks);
    assert_eq!(fixture.poll_after(1), "two\nnew\none\n");
}

#[test]
#[should_panic(expected = "a shortened log is read again")]
fn a_log_that_has_lost_its_last_line_is_not_read_again() {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log", "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    fixture.restart_follower();
    fs::write(fixture.get_path("a.log"), "one\n").unwrap();
    assert_eq!(fixture.poll_after(1), "", "a shortened log is read again");
}

#[test]
fn a_renamed_file_that_has_grown_during_a_pause_stays_open() {
    let mut fixture = Fixture::new();
    fs::rename(fixture.get_path("a.log"), fixture.get_path("old")).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    for (seconds, line) in [(305, "two\n"), (1, "three\n")] {
        fixture.append_text("old", line);
        assert_eq!(fixture.poll_after(seconds), line);
    }
}

#[test]
fn a_backlog_of_archives_is_read_with_few_decoders() {
    let mut fixture = Fixture::new();
    let mut expected_length = 0;
    for number in 1..=10 {
        let text = format!("{number:999}\n").repeat(1100);
        let path = fixture.get_path(&format!("b.log.{number}.gz"));
        fs::write(path, compress_text(&text)).unwrap();
        expected_length += text.len();
    }
    super::content::DECODER_COUNT.set(0);
    let follower = fixture.follower.as_mut().unwrap();
    assert!(follower.open_files(fixture.now) && follower.read_files(fixture.now));
    assert_eq!(super::content::DECODER_COUNT.get(), 8);
    assert_eq!(fixture.poll_after(1).len(), expected_length);
}

#[test]
#[should_panic(expected = "another log's rotation is read")]
fn a_log_that_is_named_by_address_has_no_rotation_of_an_absent_log() {
    let [control, text] = ["10.0.0.5", "10.0.0.1"].map(|name| {
        let mut fixture = Fixture::new();
        fixture.pattern = name;
        fixture.follower = None;
        fixture.append_text(name, "");
        fixture.restart_follower();
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_text("10.0.0.2.1", "two\n");
        fixture.restart_follower();
        fixture.poll_after(1)
    });
    assert_eq!(control, "");
    assert_eq!(text, "", "another log's rotation is read");
}

#[test]
fn old_dated_archives_hide_no_log_that_was_compressed_during_a_stop() {
    let mut fixture = Fixture::new();
    fs::write(fixture.get_path("old"), compress_text("old\n")).unwrap();
    backdate_file(&fixture, "old");
    // This many logs exceed `MAX_SEEN_PATHS`.
    for index in 0..4100 {
        let path = fixture.get_path(&format!("b{index}x.log.gz"));
        fs::hard_link(fixture.get_path("old"), path).unwrap();
    }
    fixture.restart_follower();
    fs::write(fixture.get_path("c.log.gz"), compress_text("two\n")).unwrap();
    // On this clock, the archive is older than every scan since the restart.
    fixture.follower.as_mut().unwrap().get_time_ms = || crate::driver::get_unix_ms() + 60_000;
    assert_eq!(fixture.poll_after(1), "two\n");
}

#[test]
fn a_restart_searches_for_no_log_that_was_never_readable() {
    let mut fixture = Fixture::new();
    for index in 0..20 {
        let name = format!("b{index}.log");
        fixture.append_text(&name, "two\n");
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o200);
        fs::set_permissions(fixture.get_path(&name), permissions).unwrap();
    }
    assert_eq!(fixture.poll_after(1), "");
    fixture.restart_follower();
    super::rotation::SEARCH_COUNT.set(0);
    assert_eq!(fixture.poll_after(1), "");
    assert!(super::rotation::SEARCH_COUNT.get() < 20);
}

#[test]
fn a_cut_line_of_a_longer_copy_waits_for_the_next_copy() {
    let mut fixture = Fixture::new();
    let texts = ["one\n!cu", "one\n!cut\n"].map(|content| {
        replace_file(&fixture, "a.log", content.as_bytes());
        fixture.poll_after(1) + &fixture.poll_after(60)
    });
    assert_eq!(texts.concat() + &fixture.poll_after(400), "!cut\n");
}

#[test]
fn a_restart_resumes_in_the_last_copy_of_a_replaced_log() {
    let mut fixture = Fixture::new();
    for (content, expected) in [("one\ntwo\n", "two\n"), ("one\ntwo\nsix\n", "six\n")] {
        replace_file(&fixture, "a.log", content.as_bytes());
        assert_eq!(fixture.poll_after(1), expected);
    }
    fixture.restart_follower();
    assert_eq!(fixture.poll_after(1), "");
    assert_eq!(fixture.follower.unwrap().missing_count, 0);
}

/// Returns what is read of an archive of a log that was read, whose writer waits
/// `delay_s` after `cut_length` bytes.
fn read_slow_archive_of_known_log(cut_length: usize, delay_s: u64) -> String {
    let mut fixture = Fixture::new();
    fixture.append_text("a.log", "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    let bytes = compress_text("one\ntwo\n");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("tmp")).unwrap();
    fixture.append_text("a.log", "");
    let mut writer = File::create(fixture.get_path("a-20270108.log.gz")).unwrap();
    writer.write_all(&bytes[..cut_length]).unwrap();
    let start = fixture.poll_after(1) + &fixture.poll_after(delay_s);
    writer.write_all(&bytes[cut_length..]).unwrap();
    fs::remove_file(fixture.get_path("tmp")).unwrap();
    start
        + &[1, 3, 20, 400]
            .map(|seconds| fixture.poll_after(seconds))
            .concat()
}

#[test]
fn an_archive_that_is_being_written_repeats_no_line_of_its_log() {
    for cut_length in [0].into_iter().chain(2..compress_text("one\ntwo\n").len()) {
        assert_eq!(
            read_slow_archive_of_known_log(cut_length, 5),
            "",
            "{cut_length}"
        );
    }
}

#[test]
#[should_panic(expected = "a stalled archive is read from its start")]
fn an_archive_whose_writer_pauses_for_over_10_s_repeats_no_line_of_its_log() {
    assert_eq!(read_slow_archive_of_known_log(12, 5), "");
    let text = read_slow_archive_of_known_log(12, 20);
    assert_eq!(text, "", "a stalled archive is read from its start");
}

#[test]
#[should_panic(expected = "the rest of a cut line is not read")]
fn a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest() {
    let text = read_replaced_file(["two!", "two! rest\nthree\n"]);
    assert!(text.contains("three\n"));
    assert!(text.contains("rest"), "the rest of a cut line is not read");
}

/// Returns what is read of `b.log`, whose two copies end with `terminator`, if other content
/// replaces it before a restart.
fn read_replaced_export(terminator: &str) -> String {
    let mut fixture = Fixture::new();
    let texts = ["two!", "two!\nthree!", "other!"].map(|content| {
        let content = format!("{content}{terminator}");
        replace_file(&fixture, "b.log", content.as_bytes());
        fixture.poll_after(1) + &fixture.poll_after(6)
    });
    fixture.restart_follower();
    texts.concat() + &fixture.poll_after(1) + &fixture.poll_after(4000)
}

#[test]
#[should_panic(expected = "the last line of a longer copy is lost")]
fn the_unterminated_last_line_of_a_longer_copy_is_read_if_other_content_replaces_it() {
    assert_eq!(read_replaced_export("\n"), "two!\nthree!\nother!\n");
    let text = read_replaced_export("");
    assert!(text.contains("two!") && text.contains("other!"));
    assert!(
        text.contains("three!"),
        "the last line of a longer copy is lost"
    );
}

/// Returns what is read after a restart, if `last_copy` replaces `a.log` before its rotation arrives.
fn read_mirrored_rotation_after_restart(last_copy: Option<&str>) -> String {
    let mut fixture = Fixture::new();
    let mut text = String::new();
    if let Some(content) = last_copy {
        replace_file(&fixture, "a.log", content.as_bytes());
        text += &fixture.poll_after(1);
    }
    replace_file(&fixture, "a.log.1", b"one\ntwo\n");
    replace_file(&fixture, "a.log", b"");
    text += &(fixture.poll_after(1) + &fixture.poll_after(12));
    assert_eq!(text, "two\n");
    fixture.restart_follower();
    fixture.poll_after(1) + &fixture.poll_after(400)
}

#[test]
#[should_panic(expected = "a mirrored rotation is read again")]
fn a_mirrored_rotation_is_not_read_again_after_a_restart() {
    assert_eq!(read_mirrored_rotation_after_restart(Some("one\ntwo\n")), "");
    let text = read_mirrored_rotation_after_restart(None);
    assert_eq!(text, "", "a mirrored rotation is read again");
}

/// Returns what is read of the last copy of `a.log`, which ends inside a line, and of its rotation `name`.
fn read_rotation_of_cut_copy(name: &str, encode_text: fn(&str) -> Vec<u8>) -> String {
    let mut fixture = Fixture::new();
    replace_file(&fixture, "a.log", b"one\ntw");
    let start = fixture.poll_after(1) + &fixture.poll_after(4);
    replace_file(&fixture, name, &encode_text("one\ntwo!\nthree\n"));
    replace_file(&fixture, "a.log", b"");
    start
        + &[1, 12, 400, 1]
            .map(|seconds| fixture.poll_after(seconds))
            .concat()
}

#[test]
#[should_panic(expected = "the cut line is not read from the archive")]
fn the_line_in_which_the_last_copy_ends_is_read_from_the_compressed_rotation() {
    let control = read_rotation_of_cut_copy("a.log.1", |text| text.into());
    assert!(control.contains("two!\nthree\n"));
    let text = read_rotation_of_cut_copy("a.log.1.gz", compress_text);
    assert!(text.contains("three\n"));
    assert!(
        text.contains("two!\n"),
        "the cut line is not read from the archive"
    );
}
