//! The offsets of releases 0.1 and 0.2.

use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const HOUR_SECONDS: u64 = 3600;

/// Returns the checkpoint of release 0.1 after `text` in the file `name`.
fn create_offset(fixture: &Fixture, name: &str, text: &str) -> Value {
    let text = add_times(text);
    let signature = xxh3_64(&text.as_bytes()[text.len().saturating_sub(1024)..]);
    json!({"path": fixture.get_path(name), "inode": 1, "offset": text.len(), "signature": signature})
}

/// Returns the checkpoint of release 0.2, for a file that was written `age_hours` ago.
fn create_dated_offset(fixture: &Fixture, name: &str, text: &str, age_hours: u64) -> Value {
    let mut offset = create_offset(fixture, name, text);
    let age_ms = (age_hours * HOUR_SECONDS * 1000) as i64;
    offset["modified_ns"] = json!((hmesh_runtime::driver::get_unix_ms() - age_ms) * 1_000_000);
    offset
}

/// Writes the offsets file of `pattern`, as a node that stopped two hours ago.
fn write_offsets(fixture: &Fixture, pattern: &str, offsets: &[Value]) {
    let hash = xxh3_64(fixture.get_path(pattern).to_str().unwrap().as_bytes());
    let path = (fixture.get_data_directory()).join(format!("file-offsets-v1-{hash:016x}.json"));
    fs::write(&path, json!(offsets).to_string()).unwrap();
    let time = SystemTime::now() - Duration::from_secs(2 * HOUR_SECONDS);
    File::open(path).unwrap().set_modified(time).unwrap();
}

#[test]
fn the_offsets_of_release_0_1_resume_in_a_compressed_file() {
    let mut fixture = Fixture::with_pattern("*.log");
    write_offsets(
        &fixture,
        "*.log",
        &[create_offset(&fixture, "a.log", "one\n")],
    );
    fixture.append_bytes("a.log.1.gz", compress_lines("one\ntwo\n"));
    fixture.backdate_file("a.log.1.gz", 3 * HOUR_SECONDS);
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "two\n");
}

#[test]
fn an_upgrade_reads_what_release_0_2_had_not_read_and_nothing_else() {
    for former_pattern in ["*.log", "?.log"] {
        let mut fixture = Fixture::with_pattern("*.log");
        let long_text = String::from_iter((0..1000).map(|number| format!("{number}\n")));
        let mut finished = create_dated_offset(&fixture, "a.log", "finished\n", 3);
        finished["is_finished"] = json!(true);
        let offsets = [
            create_dated_offset(&fixture, "a.log", &long_text, 3),
            finished,
            // That release has taken this last line as complete.
            create_dated_offset(&fixture, "b.log", "cut", 100),
            create_dated_offset(&fixture, "c.log", "", 9),
        ];
        write_offsets(&fixture, former_pattern, &offsets);
        for (name, text, age_hours) in [
            ("a.log.5.gz", "forgotten\n", 50),
            ("a.log.4", "forgotten too\n", 4),
            ("a.log.3.gz", "finished\n", 0),
            ("a.log.2.gz", &format!("{long_text}unread a2\n"), 1),
            ("a.log.1", "unread a1\n", 1),
            ("a.log", "unread a\n", 0),
            ("b.log", "cut rest\nunread b\n", 0),
            ("c.log.1", "unread c1\n", 8),
            ("d.log.2", "forgotten d\n", 3),
            ("d.log.1", "unread d1\n", 1),
        ] {
            match name.ends_with(".gz") {
                true => fixture.append_bytes(name, compress_lines(text)),
                false => fixture.append_lines(name, text),
            }
            fixture.backdate_file(name, age_hours * HOUR_SECONDS);
        }
        fixture.restart_node();
        let expected = ["a", "a1", "a2", "b", "c1", "d1"].map(|name| format!("unread {name}\n"));
        assert_eq!(fixture.poll_to_end(), expected.concat());
        fixture.compress_file("a.log.4", "a.log.6.gz");
        fixture.backdate_file("a.log.6.gz", 4 * HOUR_SECONDS);
        fixture.compress_file("b.log", "b.log.1.gz");
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "");
    }
}

#[test]
fn the_offsets_of_release_0_2_wait_for_a_log_that_is_mounted_later() {
    let mut fixture = Fixture::with_pattern("*.log");
    write_offsets(
        &fixture,
        "*.log",
        &[create_dated_offset(&fixture, "a.log", "one\n", 3)],
    );
    for _ in 0..2 {
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "");
    }
    fixture.append_lines("a.log", "one\ntwo\n");
    assert_eq!(fixture.poll_to_end(), "two\n");
}

#[test]
fn what_release_0_2_read_after_a_downgrade_is_not_read_again() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log", "two\nthree\n");
    write_offsets(
        &fixture,
        "*.log",
        &[create_dated_offset(&fixture, "a.log", "one\ntwo\n", 0)],
    );
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "three\n");
}
