//! Compressed rotations.

use hmesh_runtime::descriptors::FREE_PERMIT_COUNT;

use super::*;
use crate::input::file::content::{DECODED_BYTES, READS_BEFORE_ERROR};

#[test]
fn the_compressed_copy_of_an_open_file_is_not_read_again() {
    for (unread_text, late_text) in [("", ""), ("two\n", ""), ("", "late\n")] {
        let mut fixture = Fixture::new();
        fixture.append_lines("a.log", unread_text);
        let mut writer = File::options()
            .append(true)
            .open(fixture.get_path("a.log"))
            .unwrap();
        fixture.compress_file("a.log", "a.log.2.gz");
        writer.write_all(add_times(late_text).as_bytes()).unwrap();
        fixture.append_bytes("a.log.1.gz", compress_lines("3\n"));
        assert_eq!(
            fixture.poll_to_end(),
            format!("3\n{unread_text}{late_text}")
        );
    }
}

#[test]
fn an_archive_is_read_although_its_writer_pauses_for_over_5_minutes() {
    let bytes = compress_lines("two\nthree\nfour\n");
    for cut_length in 0..bytes.len() {
        let mut fixture = Fixture::new();
        fixture.append_bytes("b.log.1.gz", &bytes[..cut_length]);
        let start = fixture.poll_to_end() + &fixture.poll_after(86_400);
        fixture.append_bytes("b.log.1.gz", &bytes[cut_length..]);
        let text = sort_lines(&(start + &fixture.poll_to_end()));
        assert_eq!(text, "four\nthree\ntwo\n", "{cut_length}");
    }
}

#[test]
fn an_archive_whose_writer_pauses_for_over_10_s_repeats_no_line_of_its_log() {
    let bytes = compress_lines("one\ntwo\n");
    for cut_length in 0..bytes.len() {
        let mut fixture = Fixture::new();
        fixture.append_lines("a.log", "two\n");
        assert_eq!(fixture.poll_after(1), "two\n");
        fixture.write_lines("a.log", "");
        for part in [&bytes[..cut_length], &bytes[cut_length..]] {
            fixture.append_bytes("a-20270108.log.gz", part);
            assert_eq!(fixture.poll_to_end(), "", "{cut_length}");
        }
    }
}

#[test]
fn an_archive_that_grows_at_each_poll_is_not_decompressed() {
    let mut fixture = Fixture::new();
    for part in compress_lines("two\nthree\n").chunks(5) {
        fixture.append_bytes("b.log.1.gz", part);
        fixture.poll_once();
    }
    assert_eq!(DECODED_BYTES.get(), 0);
    assert_eq!(fixture.poll_after(1), "two\nthree\n");
}

#[test]
fn damaged_archives_keep_no_descriptor_and_are_reported_once() {
    let mut fixture = Fixture::new();
    FREE_PERMIT_COUNT.set(1);
    for number in 1..=5 {
        let bytes = compress_lines(&format!("{number}\ncut\n"));
        fixture.append_bytes(&format!("b.log.{number}.gz"), &bytes[..bytes.len() - 10]);
    }
    assert_eq!(fixture.poll_to_end(), "1\n2\n3\n4\n5\n");
    fixture.append_lines("b.log", "six\n");
    assert_eq!(fixture.poll_after(1), "six\n");
    assert_eq!(fixture.count_drops(DropReason::FileUnreadable), 1);
}

#[test]
fn a_read_error_at_any_step_drops_no_rotation() {
    let text = "one\ntwo\nthree\n";
    for (name, bytes) in [
        ("a.log.1", add_times(text).into()),
        ("a.log.1.gz", compress_lines(text)),
    ] {
        for read_count in 0..30 {
            let mut fixture = Fixture::new();
            fixture.replace_file(name, &bytes);
            READS_BEFORE_ERROR.set(read_count);
            assert_eq!(fixture.poll_to_end(), "three\ntwo\n", "{name} {read_count}");
            READS_BEFORE_ERROR.set(-1);
        }
    }
}

#[test]
fn a_log_that_is_created_and_compressed_between_two_polls_is_read_once() {
    for (pattern, name) in [
        ("b-*.log", "b-20270101.log.gz"),
        ("*.log", "a-20270101.log.gz"),
        ("*.log", "b1.log.gz"),
        ("**/*.log", "b1.log.gz"),
        ("*.log", "a.log.1"),
    ] {
        let mut fixture = Fixture::with_pattern(pattern);
        fixture.append_lines("a.log", "");
        fixture.restart_node();
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_bytes(name, compress_lines("two\n"));
        assert_eq!(fixture.poll_to_end(), "two\n", "{pattern} {name}");
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "", "{pattern} {name}");
    }
}

#[test]
fn an_idle_log_hides_no_archive_of_a_log_that_appends_a_date_to_its_name() {
    let mut fixture = Fixture::new();
    fixture.inputs = vec![("*.log*", "")];
    fixture.restart_node();
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_bytes("a.log-20270101.gz", compress_lines("two\n"));
    assert_eq!(fixture.poll_after(1), "two\n");
}

#[test]
fn an_old_uncompressed_rotation_hides_no_archive_of_its_name() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log.2", "old\n");
    fixture.backdate_file("a.log.2", 3600);
    fixture.append_bytes("a.log.2.gz", compress_lines("two\n"));
    assert_eq!(fixture.poll_to_end(), "two\n");
}

#[test]
fn a_zstd_rotation_may_start_with_a_skippable_frame() {
    let mut fixture = Fixture::new();
    fixture.append_bytes("a.log.1.zst", b"\x50\x2a\x4d\x18\0\0\0\0");
    let frame = zstd::bulk::compress(add_times("one\ntwo\n").as_bytes(), 1).unwrap();
    fixture.append_bytes("a.log.1.zst", frame);
    assert_eq!(fixture.poll_after(1), "two\n");
}

#[test]
fn a_checkpoint_that_no_new_rotation_has_is_not_sought_in_every_old_archive() {
    let mut fixture = Fixture::new();
    let text = "old\n".repeat(100_000);
    for day in 1..=8 {
        let name = format!("a.log-2027010{day}.gz");
        fixture.append_bytes(&name, compress_lines(&format!("{day}\n{text}")));
        fixture.backdate_file(&name, 3600);
    }
    assert_eq!(fixture.poll_to_end(), "");
    assert!(
        DECODED_BYTES.replace(0) < 8 * 70_000,
        "more than the heads were decompressed"
    );
    fixture.restart_node();
    fixture.write_lines("a.log", "two\n");
    assert_eq!(fixture.poll_to_end(), "two\n");
    assert_eq!(DECODED_BYTES.get(), 0);
}

#[test]
fn an_archive_of_known_lines_is_decompressed_once() {
    let mut fixture = Fixture::new();
    fixture.append_lines("a.log", &"two\n".repeat(500_000));
    fixture.poll_after(1);
    let length = fixture.get_path("a.log").metadata().unwrap().len();
    fixture.compress_file("a.log", "a.log.1.gz");
    assert_eq!(fixture.poll_to_end(), "");
    fixture.rename_file("a.log.1.gz", "a.log.2.gz");
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "");
    assert_eq!(DECODED_BYTES.get(), length);
}

#[test]
fn archives_that_are_renamed_while_one_is_read_are_not_delayed() {
    let mut fixture = Fixture::new();
    let paths = [1, 2, 3, 4].map(|number| fixture.get_path(&format!("a.log.{number}.gz")));
    for (number, path) in paths[..3].iter().enumerate() {
        fs::write(path, compress_lines(&format!("{number}\n"))).unwrap();
    }
    fixture.pipeline.0.lock().interruption = Some(Box::new(move || {
        for pair in paths.windows(2).rev() {
            fs::rename(&pair[0], &pair[1]).unwrap();
        }
        fs::write(&paths[0], compress_lines("3\n")).unwrap();
    }));
    assert_eq!(sort_lines(&fixture.poll_after(1)), "0\n1\n2\n3\n");
}

#[test]
fn a_compressed_copy_of_the_start_of_its_log_gives_no_line_another_zone() {
    let long_text = String::from_iter((0..30_000).map(|number| format!("{number}\n")));
    for (copy, new_lines) in [
        ("one\n0".into(), ""),
        (format!("one\n{long_text}"), ""),
        (
            format!("one\n{long_text}a longer end\n"),
            "a longer end@1\n",
        ),
    ] {
        let mut fixture = Fixture::new();
        fixture.append_lines("a.log", &format!("{long_text}last\n"));
        fixture.poll_after(1);
        fixture.restart_node();
        fixture.change_zone();
        fixture.append_bytes("a.log.2.gz", compress_lines(&copy));
        let text = fixture.poll_with_zones();
        let lines = text.split_inclusive('\n');
        assert_eq!(
            String::from_iter(lines.filter(|line| line.ends_with("@1\n"))),
            new_lines
        );
    }
}

#[test]
fn thousands_of_old_archives_hide_no_new_one() {
    let mut fixture = Fixture::new();
    for index in 0..4100 {
        let name = format!("b{index}x.log.gz");
        fixture.append_bytes(&name, compress_lines("old\n"));
        fixture.backdate_file(&name, 3600);
    }
    fixture.restart_node();
    fixture.append_bytes("c.log.gz", compress_lines("two\n"));
    assert_eq!(fixture.poll_after(1), "two\n");
}
