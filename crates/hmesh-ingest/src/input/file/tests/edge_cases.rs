//! Empty logs, missing logs, and names that resemble another log's rotation.

use hmesh_runtime::descriptors::FREE_PERMIT_COUNT;

use super::*;

/// Writes `a.log` to the archive `name`, and truncates it.
fn compress_and_truncate(fixture: &Fixture, name: &str) {
    let bytes = compress_bytes(&fs::read(fixture.get_path("a.log")).unwrap());
    fs::write(fixture.get_path(name), bytes).unwrap();
    fixture.write_lines("a.log", "");
}

#[test]
fn a_restart_does_not_complete_a_half_written_line() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log", "!");
    assert_eq!(fixture.poll_after(1), "");
    fixture.restart_node();
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(600), "");
    fixture.append_bytes("a.log", "end\n");
    assert_eq!(fixture.poll_after(1), "!end\n");
}

#[test]
fn a_matching_file_with_the_name_of_a_rotation_is_read_once_it_differs() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.1.log", "one\n");
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_lines("a.1.log", "other\n");
    assert_eq!(fixture.poll_after(1), "other\n");
}

#[test]
fn a_restart_does_not_read_a_finished_rotation_again() {
    let mut fixture = Fixture::new();
    // The writer of the first file has not reopened its log, so that file stays open.
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.9")).unwrap();
    for number in 1..5 {
        fixture.append_lines("a.log", &format!("{number}\n"));
        compress_and_truncate(&fixture, &format!("a.log.{number}.gz"));
    }
    assert_eq!(sort_lines(&fixture.poll_after(1)), "1\n2\n3\n4\n");
    for seconds in [1, 1, 1000, 1] {
        fixture.restart_node();
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(seconds), "");
    }
}

#[test]
fn a_rotation_that_is_newer_than_its_idle_log_is_not_read_again() {
    let mut fixture = Fixture::new();
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fixture.append_lines("a.log", "");
    fixture.append_lines("a.log.1", "late\n");
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "late\n");
    fixture.restart_node();
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "");
    assert_eq!(fixture.count_missing_files(), 0);
}

#[test]
fn an_empty_rotation_is_read_once_its_writer_appends_to_it() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log.1", "");
    fixture.restart_node();
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_lines("a.log.1", "late\n");
    assert_eq!(fixture.poll_after(1), "late\n");
}

#[test]
fn copytruncate_of_a_file_that_was_empty_at_the_last_poll_loses_no_line() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new();
        fixture.append_lines("b.log", "");
        fixture.backdate_file("b.log", 3600);
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_lines("b.log.1", "two\n");
        fixture.append_lines("b.log", "three\n");
        if is_restarted {
            fixture.poll_once();
            fixture.restart_node();
        }
        assert_eq!(fixture.poll_after(1), "three\ntwo\n");
        assert_eq!(fixture.count_missing_files(), 0);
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
        fixture.restart_node();
        fixture.append_lines(name, "two\n");
        if is_before_save {
            fixture.backdate_file(name, 3600);
        }
        assert_eq!(fixture.poll_after(1), expected, "{name}");
    }
}

#[test]
fn a_rotation_that_appears_after_the_start_is_read_without_its_log() {
    let read_rotation = |has_log: bool| {
        let mut fixture = Fixture::new();
        fixture.restart_node();
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_lines("b.log.1", "two\n");
        if has_log {
            fixture.append_lines("b.log", "");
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
        fixture.write_lines("a.log", text);
        assert_eq!(fixture.poll_after(1), text);
        assert_eq!(fixture.count_missing_files(), 0);
    }
}

/// Returns what is read of a rotation of the empty log `name`, at the next poll or after a restart.
fn read_rotation_of_empty_log(name: &str, is_restarted: bool) -> String {
    let mut fixture = Fixture::new();
    fixture.append_lines(name, "");
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_lines(name, "two\n");
    fs::rename(
        fixture.get_path(name),
        fixture.get_path(&format!("{name}.1")),
    )
    .unwrap();
    fixture.append_lines(name, "");
    if is_restarted {
        fixture.restart_node();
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
    let mut writer = File::create(&path).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    fs::remove_file(path).unwrap();
    writer.write_all(add_times("two\n").as_bytes()).unwrap();
    let text = fixture.poll_after(1) + &fixture.poll_after(1000);
    assert_eq!(
        text, "two\n",
        "the late line of an unopened log is not read"
    );
}

#[test]
fn the_unfinished_compression_of_a_copy_is_not_read() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log", "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    fixture.append_lines("a.1.log", "one\ntwo\n");
    fixture.write_lines("a.log", "");
    let bytes = compress_lines("one\ntwo\n");
    // The trailer has 8 bytes, so this ends before the second line.
    fs::write(fixture.get_path("a.1.log.gz"), &bytes[..bytes.len() - 12]).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    fs::write(fixture.get_path("a.1.log.gz"), bytes).unwrap();
    fs::remove_file(fixture.get_path("a.1.log")).unwrap();
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(1000), "");
}

/// Returns what a restart reads just after `name` got a line, and was rotated and compressed.
fn read_after_rotation_and_restart(name: &str, is_created: bool) -> String {
    let mut fixture = Fixture::new();
    fixture.append_lines(name, "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    let rotated_path = fixture.get_path(&format!("{name}.1.gz"));
    fs::write(rotated_path, compress_lines("two\n")).unwrap();
    fs::remove_file(fixture.get_path(name)).unwrap();
    if is_created {
        fixture.append_lines(name, "");
    }
    for seconds in [1, 1000, 1] {
        assert_eq!(fixture.poll_after(seconds), "");
    }
    fixture.restart_node();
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
fn an_archive_without_a_rotated_name_is_read_after_its_known_content() {
    for name in ["a-1.log", "2027-01-09-a.log"] {
        for (is_restarted, unread) in [(false, ""), (true, ""), (true, "two\n")] {
            let mut fixture = Fixture::new();
            fixture.append_lines("a.log", unread);
            fs::rename(fixture.get_path("a.log"), fixture.get_path(name)).unwrap();
            fs::copy(fixture.get_path(name), fixture.get_path("a.log")).unwrap();
            compress_and_truncate(&fixture, &format!("{name}.gz"));
            fs::remove_file(fixture.get_path(name)).unwrap();
            if is_restarted {
                fixture.restart_node();
            }
            let text = fixture.poll_after(1) + &fixture.poll_after(400);
            assert_eq!(text, unread, "{name} {is_restarted}");
            fixture.restart_node();
            assert_eq!(fixture.poll_after(1), "", "{name} {is_restarted}");
        }
    }
}

#[test]
fn an_archive_that_takes_the_last_descriptor_permit_is_read_and_closed() {
    let mut fixture = Fixture::new();
    FREE_PERMIT_COUNT.set(1);
    fixture.append_lines("a.log", "two\n");
    fs::rename(fixture.get_path("a.log"), fixture.get_path("a.log.1")).unwrap();
    fs::copy(fixture.get_path("a.log.1"), fixture.get_path("a.log")).unwrap();
    compress_and_truncate(&fixture, "a.log.1.gz");
    fs::remove_file(fixture.get_path("a.log.1")).unwrap();
    assert_eq!(fixture.poll_after(1), "two\n");
    assert_eq!(FREE_PERMIT_COUNT.get(), 0);
    // The deleted file is closed, and the next poll gives its permit to the archive.
    assert_eq!(fixture.poll_after(400) + &fixture.poll_after(1), "");
    fixture.append_lines("b.log", "three\n");
    assert_eq!(fixture.poll_after(1), "three\n");
}

#[test]
fn an_archive_named_as_a_rotation_of_another_log_is_read_after_its_known_content() {
    for (is_restarted, unread) in [(false, ""), (true, ""), (true, "two\n")] {
        let mut fixture = Fixture::new();
        for name in ["old-20270109.log", "old-20270110.log"] {
            fixture.append_lines("a.log", unread);
            let path = fixture.get_path(name);
            fs::rename(fixture.get_path("a.log"), &path).unwrap();
            fs::copy(&path, fixture.get_path("a.log")).unwrap();
            compress_and_truncate(&fixture, &format!("{name}.gz"));
            fs::remove_file(path).unwrap();
            if is_restarted {
                fixture.restart_node();
            }
            let text = fixture.poll_after(1) + &fixture.poll_after(400);
            assert_eq!(text, unread, "the archive's known lines were read again");
            let line = format!("after {name}\n");
            fixture.append_lines("a.log", &line);
            assert_eq!(fixture.poll_after(1), line);
        }
    }
}

/// Returns what is read of a dated log that was compressed between two scans.
fn read_dated_archive(pattern: &'static str, create_log: fn(&Fixture)) -> String {
    let mut fixture = Fixture::new();
    fixture.inputs = vec![(pattern, "")];
    fixture.restart_node();
    fixture.append_lines("b-20270102.log", "");
    create_log(&fixture);
    assert_eq!(fixture.poll_after(1), "");
    fs::write(
        fixture.get_path("b-20270101.log.gz"),
        compress_lines("two\n"),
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
    let text = read_dated_archive("*.log", |fixture| fixture.append_lines("b.log", ""));
    assert_eq!(
        text, "two\n",
        "an idle log hides the archive of a dated one"
    );
}

#[test]
fn a_recursive_pattern_finds_the_archives_of_its_top_directory() {
    assert_eq!(read_dated_archive("**/*.log", |_| {}), "two\n");
}
