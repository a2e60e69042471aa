//! Rotation by renaming, symbolic links, mounts, permissions and descriptors.

use std::os::unix::fs::{PermissionsExt, symlink};

use hmesh_runtime::descriptors::FREE_PERMIT_COUNT;

use super::*;

#[test]
fn a_renamed_file_is_read_until_its_writer_reopens() {
    for name in ["a.log.1", "old"] {
        let mut fixture = Fixture::new();
        FREE_PERMIT_COUNT.set(10);
        assert_eq!(fixture.poll_after(1000), "");
        fixture.rename_file("a.log", name);
        fixture.append_lines("a.log", "three\n");
        assert_eq!(fixture.poll_after(1), "three\n");
        for (seconds, line) in [(305, "two\n"), (1, "four\n")] {
            fixture.append_lines(name, line);
            assert_eq!(fixture.poll_after(seconds), line);
        }
        assert_eq!(fixture.poll_after(1000), "");
        assert_eq!(FREE_PERMIT_COUNT.get(), 10, "the rotation is still open");
    }
}

#[test]
fn a_closed_rotation_is_read_once_its_writer_appends_to_it() {
    let mut fixture = Fixture::new();
    fixture.rename_file("a.log", "a.log.1");
    fixture.append_lines("b.log.1", "");
    assert_eq!(fixture.poll_to_end(), "");
    fixture.append_lines("a.log.1", "late\n");
    fixture.append_lines("b.log.1", "other\n");
    assert_eq!(fixture.poll_to_end(), "late\nother\n");
}

#[test]
fn a_deleted_log_is_read_while_its_writer_appends_to_it() {
    let mut fixture = Fixture::new();
    let mut writer = File::create(fixture.get_path("a_100234.log")).unwrap();
    assert_eq!(fixture.poll_after(1), "");
    fixture.remove_file("a_100234.log");
    assert_eq!(fixture.poll_after(200), "");
    writer.write_all(add_times("two\n").as_bytes()).unwrap();
    assert_eq!(fixture.poll_to_end(), "two\n");
}

#[test]
fn a_restart_resumes_in_a_file_that_was_rotated_meanwhile() {
    for name in [
        "a.log.1",
        "a.1.log",
        "a-1.log",
        "old",
        "old.gz",
        "old-20270109.log.gz",
    ] {
        let mut fixture = Fixture::new();
        fixture.restart_node();
        fixture.append_lines("a.log", "two\n");
        match name.ends_with(".gz") {
            true => fixture.compress_file("a.log", name),
            false => fixture.rename_file("a.log", name),
        }
        fixture.append_lines("a.log", "three\n");
        fixture.append_lines("unrelated", "unrelated\n");
        assert_eq!(fixture.poll_to_end(), "three\ntwo\n", "{name}");
        assert_eq!(
            fixture.pipeline.0.lock().replayed,
            add_times("one\n").as_bytes()
        );
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "", "{name}");
        assert_eq!(fixture.count_missing_files(), 0, "{name}");
    }
}

#[test]
fn an_empty_log_is_found_by_its_inode_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.append_lines("b.log", "");
    assert_eq!(fixture.poll_after(1), "");
    fixture.restart_node();
    fixture.append_lines("b.log", "two\n");
    fixture.rename_file("b.log", "old");
    let has_creation_time = fixture
        .get_path("old")
        .metadata()
        .unwrap()
        .created()
        .is_ok();
    assert_eq!(fixture.poll_to_end() == "two\n", has_creation_time);
}

#[test]
fn a_log_that_is_gone_after_a_restart_or_a_truncation_is_counted_once() {
    let mut fixture = Fixture::new();
    fixture.write_lines("a.log", "two\n");
    assert_eq!(fixture.poll_after(1), "two\n");
    assert_eq!(fixture.count_missing_files(), 1);
    fixture.followers.clear();
    fixture.replace_file("a.log", "");
    for _ in 0..2 {
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "");
    }
    assert_eq!(fixture.count_missing_files(), 2);
}

#[test]
fn a_restart_reads_every_rotation_since_the_first_start_and_no_older_one() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log.4", "before the first start\n");
    fixture.append_bytes("a.log.5.gz", compress_lines("before the first start too\n"));
    for name in ["a.log.4", "a.log.5.gz"] {
        fixture.backdate_file(name, 60);
    }
    let long_text = String::from_iter((0..200_000).map(|number| format!("{number}\n")));
    fixture.append_lines("a.log", &long_text);
    assert!(fixture.poll_after(1) == long_text);
    fixture.restart_node();
    fixture.append_lines("a.log", &long_text);
    fixture.compress_file("a.log", "a.log.3.gz");
    fixture.append_bytes("a.log.2.gz", compress_lines("three\n"));
    fixture.append_lines("a.log.1", "four\n");
    fixture.append_lines("b.log-20270108", "five\n");
    fixture.append_lines("b.log", "six\n");
    fixture.append_lines("b.txt.1", "no log\n");
    assert!(fixture.poll_to_end() == sort_lines(&(long_text + "three\nfour\nfive\nsix\n")));
    assert_eq!(fixture.count_missing_files(), 0);
}

#[test]
fn a_start_with_a_clock_that_is_ahead_hides_no_later_rotation() {
    let mut fixture = Fixture::new();
    fixture.followers.clear();
    let registry = fs::read_to_string(fixture.get_registry_path()).unwrap();
    let entry = registry
        .lines()
        .find(|line| line.contains("start_time"))
        .unwrap();
    let entry = format!("\n{},{}]}}", entry.split(',').next().unwrap(), i64::MAX);
    fs::write(fixture.get_registry_path(), registry.clone() + &entry).unwrap();
    fixture.restart_node();
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_lines("a.log.1", "two\n");
    assert_eq!(fixture.poll_to_end(), "two\n");
}

#[test]
fn rotations_between_two_polls_lose_no_file() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::new();
        fixture.append_lines("a_100234.log", "");
        assert_eq!(fixture.poll_after(1), "");
        for (name, rotated_name, text) in [
            ("a.log", "a.log.2", "2\n"),
            ("a.log", "a.log.1", "3\n"),
            ("b.log", "b.log.1", "4\n"),
            ("a_100234.log", "a_100234.log.1", "5\n"),
        ] {
            fixture.append_lines(name, text);
            fixture.rename_file(name, rotated_name);
        }
        fixture.append_lines("a.log", "6\n");
        if is_restarted {
            fixture.restart_node();
        }
        assert_eq!(fixture.poll_to_end(), "2\n3\n4\n5\n6\n");
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "");
    }
}

#[test]
fn the_rotations_of_a_symbolic_link_are_beside_its_target() {
    for has_new_target in [true, false] {
        let mut fixture = Fixture::new();
        fs::create_dir(fixture.get_path("pod")).unwrap();
        fixture.append_lines("pod/0.log", "two\n");
        symlink("pod/0.log", fixture.get_path("b.log")).unwrap();
        assert_eq!(fixture.poll_after(1), "two\n");
        fixture.restart_node();
        fixture.append_lines("pod/0.log", "3\n");
        fixture.compress_file("pod/0.log", "pod/0.log.2.gz");
        fixture.append_lines("pod/0.log.1", "4\n");
        if has_new_target {
            fixture.append_lines("pod/0.log", "");
        }
        assert_eq!(fixture.poll_to_end(), "3\n4\n");
    }
}

#[test]
fn the_former_target_of_a_symbolic_link_is_read_to_its_end_after_a_restart() {
    let mut fixture = Fixture::new();
    for (directory, expected) in [("first", "first\n"), ("second", "late\nsecond\n")] {
        fs::create_dir(fixture.get_path(directory)).unwrap();
        _ = fs::remove_file(fixture.get_path("b.log"));
        symlink(format!("{directory}/0.log"), fixture.get_path("b.log")).unwrap();
        fixture.append_lines("b.log", &format!("{directory}\n"));
        assert_eq!(fixture.poll_to_end(), expected);
        fixture.restart_node();
        fixture.append_lines("b.log", "late\n");
    }
}

#[test]
fn a_symbolic_link_that_moves_twice_between_polls_loses_no_file() {
    for is_restarted in [true, false] {
        let mut fixture = Fixture::new();
        let link_path = fixture.get_path("b.log");
        for (day, text) in [(1, "two\n"), (2, "three\n"), (3, "four\n")] {
            _ = fs::remove_file(&link_path);
            symlink(format!("b.log.2027010{day}"), &link_path).unwrap();
            fixture.append_lines("b.log", text);
            if day == 1 {
                assert_eq!(fixture.poll_after(1), text);
            }
        }
        if is_restarted {
            fixture.restart_node();
        }
        assert_eq!(fixture.poll_to_end(), "four\nthree\n");
    }
}

#[test]
fn a_checkpoint_waits_for_a_directory_that_appears_after_the_start() {
    for name in ["a.log.1", "old"] {
        let mut fixture = Fixture::new();
        fixture.followers.clear();
        fixture.append_lines("a.log", "two\n");
        fixture.rename_file("a.log", name);
        fixture.append_lines("a.log", "three\n");
        fs::rename(fixture.get_path(""), fixture.root.path().join("volume")).unwrap();
        for _ in 0..2 {
            fixture.restart_node();
            assert_eq!(fixture.poll_to_end(), "");
        }
        fs::rename(fixture.root.path().join("volume"), fixture.get_path("")).unwrap();
        assert_eq!(fixture.poll_to_end(), "three\ntwo\n");
    }
}

#[test]
fn a_rotation_is_read_although_its_directory_was_unmounted_for_a_whole_run() {
    let mut fixture = Fixture::with_pattern("*/*.log");
    fs::create_dir(fixture.get_path("local")).unwrap();
    fixture.append_lines("local/a.log", "");
    // The first start was two hours ago.
    let registry = File::create(fixture.get_registry_path()).unwrap();
    (registry.set_modified(SystemTime::now() - Duration::from_secs(7200))).unwrap();
    for _ in 0..2 {
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "");
    }
    fs::create_dir(fixture.get_path("mounted")).unwrap();
    fixture.append_lines("mounted/b.log.1", "two\n");
    fixture.backdate_file("mounted/b.log.1", 3600);
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "two\n");
}

#[test]
fn a_log_directory_that_moves_to_another_disk_is_not_read_again() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log.1", "two\n");
    fixture.append_bytes("a.log.2.gz", compress_lines("three\n"));
    assert_eq!(fixture.poll_to_end(), "three\ntwo\n");
    for name in ["a.log", "a.log.1", "a.log.2.gz"] {
        fixture.replace_file(name, fs::read(fixture.get_path(name)).unwrap());
    }
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "");
}

#[test]
fn a_log_that_was_rotated_while_it_could_not_be_opened_is_read() {
    let set_mode: fn(PathBuf, bool) = |path, is_readable| {
        let mode = if is_readable { 0o644 } else { 0o200 };
        fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
    };
    let set_permits: fn(PathBuf, bool) = |_, is_readable| {
        FREE_PERMIT_COUNT.set(if is_readable { 10 } else { 0 });
    };
    for (set_readable, is_restarted) in [(set_mode, false), (set_mode, true), (set_permits, true)] {
        let mut fixture = Fixture::new();
        fixture.append_lines("b.log", "two\n");
        fixture.backdate_file("b.log", 3600);
        set_readable(fixture.get_path("b.log"), false);
        assert_eq!(fixture.poll_after(1), "");
        fixture.rename_file("b.log", "b.log.1");
        fixture.append_lines("b.log", "three\n");
        set_readable(fixture.get_path("b.log"), false);
        assert_eq!(fixture.poll_to_end(), "");
        assert!(fixture.count_drops(DropReason::FileUnreadable) > 0);
        if is_restarted {
            fixture.restart_node();
        }
        for name in ["b.log", "b.log.1"] {
            set_readable(fixture.get_path(name), true);
        }
        assert_eq!(fixture.poll_to_end(), "three\ntwo\n");
    }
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
                    let [old_name, new_name] = [number - 1, number].map(|number| match number {
                        0 => name.clone(),
                        _ => format!("{name}.{number}"),
                    });
                    fixture.rename_file(&old_name, &new_name);
                }
                fixture.append_lines(&name, &line);
                expected += &line;
                if step == 0 {
                    fixture.backdate_file(&name, 3600);
                }
            }
            if step == restart_step {
                fixture.restart_node();
            }
            FREE_PERMIT_COUNT.set(FREE_PERMIT_COUNT.get() + i64::from(step >= 2));
            text += &(fixture.poll_after(1) + &fixture.poll_after(400));
        }
        assert_eq!(sort_lines(&text), sort_lines(&expected), "{restart_step}");
        FREE_PERMIT_COUNT.set(10);
    }
}

#[test]
fn a_log_that_is_named_by_address_has_no_rotation_of_an_absent_log() {
    let mut fixture = Fixture::with_pattern("10.0.0.1");
    fixture.append_lines("10.0.0.1", "");
    fixture.restart_node();
    fixture.append_lines("10.0.0.1.1", "own\n");
    fixture.append_lines("10.0.0.2.1", "other\n");
    assert_eq!(fixture.poll_to_end(), "own\n");
}

#[test]
fn the_log_of_another_input_and_its_rotations_are_no_rotations_of_this_one() {
    let mut fixture = Fixture::with_pattern("a.log");
    fixture.inputs.push(("a_100234.log", ""));
    fixture.restart_node();
    fixture.followers.pop();
    for name in ["a.log", "a.1.log", "a_100234.log", "a_100234.1.log"] {
        fixture.append_lines(name, &format!("{name}\n"));
    }
    assert_eq!(fixture.poll_to_end(), "a.1.log\na.log\n");
}
