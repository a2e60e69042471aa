//! A line counts only with its newline.

use super::*;

fn count_unterminated_bytes(fixture: &Fixture) -> usize {
    fixture.followers[0].files.count_unterminated_bytes() as usize
}

#[test]
fn a_line_without_its_newline_is_reported_and_counts_once_it_has_it() {
    for (name, start) in [("a.log", "tw"), ("b.log", "two"), ("b.log", "{}")] {
        let mut fixture = Fixture::new();
        fixture.append_lines(name, start);
        for _ in 0..2 {
            assert_eq!(fixture.poll_to_end() + &fixture.poll_after(86_400), "");
            assert_eq!(count_unterminated_bytes(&fixture), TIME.len() + start.len());
            fixture.restart_node();
        }
        fixture.append_bytes(name, " rest\n");
        assert_eq!(fixture.poll_after(1), format!("{start} rest\n"));
        assert_eq!(count_unterminated_bytes(&fixture), 0);
        assert_eq!(fixture.count_drops(DropReason::PartialLine), 0);
    }
}

#[test]
fn the_unterminated_last_line_of_a_closed_file_is_counted_as_a_drop() {
    let mut fixture = Fixture::new();
    fixture.append_bytes("b.log.1.gz", compress_lines("two\ncut"));
    fixture.replace_file("c.log", add_times("three\ncut"));
    assert_eq!(fixture.poll_after(1), "three\ntwo\n");
    fixture.replace_file("c.log", add_times("other\n"));
    assert_eq!(fixture.poll_to_end(), "other\n");
    assert_eq!(fixture.count_drops(DropReason::PartialLine), 2);
}

#[test]
fn a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest() {
    let mut fixture = Fixture::new();
    let texts = ["two", "two rest\nthr", "two rest\nthree\n"].map(|content| {
        fixture.replace_file("b.log", add_times(content));
        fixture.poll_after(1) + &fixture.poll_after(60)
    });
    assert_eq!(texts.concat() + &fixture.poll_to_end(), "two rest\nthree\n");
}

#[test]
fn the_line_in_which_the_last_copy_ends_is_read_from_the_compressed_rotation() {
    for (start, cut_line) in [("one\n", "tw"), ("", "tw")] {
        let mut fixture = Fixture::new();
        fixture.replace_file("a.log", add_times(&format!("{start}{cut_line}")));
        assert_eq!(fixture.poll_after(1) + &fixture.poll_after(4), "");
        fixture.replace_file(
            "a.log.1.gz",
            compress_lines(&format!("{start}two\nthree\n")),
        );
        fixture.replace_file("a.log", "");
        assert_eq!(fixture.poll_after(1), "two\nthree\n");
    }
}

#[test]
fn an_oversized_line_and_a_binary_file_hide_no_other_line() {
    let mut fixture = Fixture::new();
    fixture.append_bytes("b.log", b"\x1f\x8b\x08\n");
    for name in ["a.log", "c.log"] {
        fixture.append_bytes(name, format!("{}y\n{TIME}two\n", "x".repeat(3 << 20)));
        let ingested = fixture.poll_after(1);
        assert_eq!(ingested.trim_start_matches('x'), "two\n");
        assert!(ingested.len() < 2 << 20);
    }
}

#[test]
fn the_first_line_after_a_hole_is_read() {
    for hole_length in [10, (1 << 20) - 1, 3 << 20] {
        let mut fixture = Fixture::new();
        let file = File::create(fixture.get_path("a.log")).unwrap();
        file.set_len(hole_length).unwrap();
        assert_eq!(fixture.poll_after(1), "");
        fixture.append_lines("a.log", "second\nthird\n");
        assert_eq!(fixture.poll_after(1), "second\nthird\n");
    }
}

#[test]
fn a_hole_after_half_a_line_joins_no_lines() {
    for hole_length in [4, 5000, 3 << 20] {
        let mut fixture = Fixture::new();
        fixture.append_lines("a.log", "two\nhalf");
        fixture.append_bytes("a.log", vec![0; hole_length]);
        fixture.append_lines("a.log", "three\n");
        assert_eq!(fixture.poll_after(1), "two\nthree\n");
        assert_eq!(fixture.count_drops(DropReason::PartialLine), 1);
    }
}

#[test]
fn a_log_without_times_is_read_once() {
    let mut fixture = Fixture::new();
    for text in [
        "first\n".into(),
        "no time\n".repeat(10_000),
        "last\n".into(),
    ] {
        fixture.append_bytes("b.log", &text);
        assert!(fixture.poll_to_end() == text);
        fixture.restart_node();
    }
}
