//! `copytruncate`, rsync, power losses, and changes of the configuration.

use super::*;

#[test]
fn copytruncate_loses_no_line_even_if_the_file_regrows_past_the_offset() {
    for name in ["a.log.1", "a.1.log", "backup"] {
        for new_text in ["", "3\n", "six\n", "a longer third line\n"] {
            let mut fixture = Fixture::new();
            fixture.append_lines("a.log", "two\n");
            fs::copy(fixture.get_path("a.log"), fixture.get_path(name)).unwrap();
            fixture.write_lines("a.log", new_text);
            assert_eq!(fixture.poll_to_end(), format!("{new_text}two\n"), "{name}");
            assert_eq!(fixture.count_missing_files(), 0);
        }
    }
}

#[test]
fn a_copy_is_not_read_again_at_any_step_of_copytruncate() {
    for name in ["a.1.log", "a.log.1"] {
        for (late_text, is_restarted) in
            [("", false), ("", true), ("late\n", false), ("late\n", true)]
        {
            let mut fixture = Fixture::new();
            fixture.append_lines("a.log", "two\n");
            assert_eq!(fixture.poll_after(1), "two\n");
            let text = add_times("one\ntwo\n");
            for part in ["", &text[..11], &text[11..]] {
                fixture.append_bytes(name, part);
                if is_restarted {
                    fixture.restart_node();
                }
                assert_eq!(fixture.poll_after(1), "");
            }
            fixture.append_lines("a.log", late_text);
            assert_eq!(fixture.poll_after(1), late_text);
            fixture.write_lines("a.log", "three\n");
            assert_eq!(fixture.poll_after(1), "three\n");
            fixture.restart_node();
            assert_eq!(fixture.poll_to_end(), "");
            assert_eq!(fixture.count_missing_files(), 0);
        }
    }
}

#[test]
fn lines_that_pass_through_an_empty_file_between_two_polls_are_read_from_its_rotation() {
    let mut fixture = Fixture::new();
    fixture.append_lines("b.log", "");
    assert_eq!(fixture.poll_after(1), "");
    fixture.append_lines("b.log.1", "two\n");
    fixture.append_bytes("b.log.2.gz", compress_lines("three\n"));
    assert_eq!(fixture.poll_to_end(), "three\ntwo\n");
}

#[test]
fn a_log_that_is_replaced_with_a_longer_copy_is_not_read_again() {
    let mut fixture = Fixture::new();
    for (content, expected) in [("one\ntwo\n", "two\n"), ("one\ntwo\nsix\n", "six\n")] {
        fixture.replace_file("a.log", add_times(content));
        assert_eq!(fixture.poll_after(1), expected);
    }
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "");
    assert_eq!(fixture.count_missing_files(), 0);
    // An equal signature at the offset does not make a file a copy.
    for start in ["two", "six"] {
        let text = format!("{start:2000}\n");
        fixture.replace_file("b.log", add_times(&text));
        assert!(fixture.poll_after(1) == text);
    }
}

#[test]
fn a_rotation_that_arrives_over_5_minutes_after_its_new_log_is_read() {
    let text = "one\ntwo\n";
    for (name, bytes) in [
        ("a.log.1", add_times(text).into()),
        ("a.log.1.gz", compress_lines(text)),
    ] {
        for is_restarted in [false, true] {
            let mut fixture = Fixture::new();
            fixture.replace_file("a.log", add_times("three\n"));
            assert_eq!(fixture.poll_to_end(), "three\n");
            if is_restarted {
                fixture.restart_node();
            }
            fixture.replace_file(name, &bytes);
            // `rsync -a` gives the file and the directory the times of their sources.
            for name in [name, "."] {
                fixture.backdate_file(name, 3600);
            }
            assert_eq!(fixture.poll_to_end(), "two\n");
        }
    }
}

#[test]
fn a_mirrored_rotation_is_not_read_again_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.replace_file("a.log.1", add_times("one\ntwo\n"));
    fixture.replace_file("a.log", "");
    assert_eq!(fixture.poll_after(1) + &fixture.poll_after(12), "two\n");
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "");
}

#[test]
fn a_log_that_has_lost_its_last_line_is_not_read_again() {
    for (content, expected) in [
        (add_times("one\n"), ""),
        (add_times("one\ntwo\nnew\n"), "new\n"),
        (
            add_times("one\n") + &"\0".repeat(20) + &add_times("new\n"),
            "new\n",
        ),
    ] {
        let mut fixture = Fixture::new();
        for line in ["two\n", "three\n"] {
            fixture.append_lines("a.log", line);
            assert_eq!(fixture.poll_after(1), line);
        }
        fixture.restart_node();
        fs::write(fixture.get_path("a.log"), content).unwrap();
        assert_eq!(fixture.poll_to_end(), expected);
    }
}

#[test]
fn a_line_that_is_read_again_keeps_its_zone_and_a_new_line_gets_the_new_one() {
    let mut fixture = Fixture::new();
    fixture.change_zone();
    fixture.append_lines("a.log", "two\n");
    fixture.pipeline.0.lock().fails_after_storing = true;
    assert!(fixture.poll_with_zones().starts_with("two@1\n"));
    fixture.pipeline.0.lock().fails_after_storing = false;
    fixture.restart_node();
    fixture.change_zone();
    fixture.append_lines("a.log", "three\n");
    assert_eq!(fixture.poll_with_zones(), "three@2\ntwo@1\n");
}

#[test]
fn logs_with_one_header_or_one_first_line_do_not_share_their_zones() {
    let filler = format!("{:1100}\n", "");
    let starts = ["#fields a b\n".into(), add_times("restart\n")];
    for start in starts {
        let mut fixture = Fixture::new();
        let text = add_times(&format!("b\n{}", filler.repeat(5)));
        fixture.append_bytes("b.log", format!("{start}{text}"));
        fixture.poll_to_end();
        fixture.change_zone();
        let text = add_times(&format!("c\n{filler}last\n"));
        fixture.append_bytes("c.log", format!("{start}{text}"));
        let lines = fixture.poll_with_zones();
        assert!(lines.contains("c@") && lines.contains("last@1"), "{lines}");
    }
}

#[test]
fn a_new_pattern_continues_in_the_files_that_another_has_read() {
    let mut fixture = Fixture::new();
    for (pattern, line) in [
        ("*.log*", "two\n"),
        ("a.log", "three\n"),
        ("*.log", "four\n"),
    ] {
        fixture.inputs = vec![(pattern, "")];
        fixture.restart_node();
        fixture.append_lines("a.log", line);
        assert_eq!(fixture.poll_to_end(), line);
    }
    fixture.inputs = vec![("a*.log", "")];
    fixture.append_lines("a.log", "five\n");
    fixture.rename_file("a.log", "a.log.2");
    fixture.append_lines("a.log.1", "six\n");
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "five\nsix\n");
}

#[test]
fn equal_files_are_read_once_for_each_declaration() {
    for (hosts, expected) in [
        (["", ""], "one\n"),
        (["", "web-2"], "one\none\n"),
        (["web-1", "web-2"], "one\none\n"),
    ] {
        let mut fixture = Fixture::with_pattern("");
        fixture.inputs = vec![("a.log", hosts[0]), ("b.log", hosts[1])];
        for name in ["a.log", "b.log"] {
            fixture.append_lines(name, "one\n");
        }
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), expected);
        fixture.inputs[0].1 = "renamed";
        fixture.restart_node();
        assert_eq!(fixture.poll_to_end(), "");
    }
}
