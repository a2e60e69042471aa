//! The size of the registry, and damage to it.

use super::*;
use crate::input::file::identity::Checkpoint;
use crate::input::file::registry::RecordKey;

#[test]
fn the_registry_stays_small_while_a_log_grows() {
    let mut fixture = Fixture::new();
    for number in 0..10_000 {
        fixture.append_lines("a.log", &format!("{number}\n"));
        fixture.poll_once();
    }
    assert_eq!(fixture.poll_after(1).lines().count(), 10_000);
    let get_length = |fixture: &Fixture| fixture.get_registry_path().metadata().unwrap().len();
    assert!(get_length(&fixture) < 300_000);
    fixture.restart_node();
    assert_eq!(fixture.poll_to_end(), "");
    assert!(get_length(&fixture) < 4000);
}

#[test]
fn only_the_oldest_unused_records_are_evicted() {
    let fixture = Fixture::with_pattern("");
    let path = fixture.get_registry_path();
    let mut registry = Registry::open(&path).unwrap();
    for id in (0..9000).rev() {
        registry.add_checkpoint(RecordKey(id, 0), Checkpoint::default());
    }
    registry.sync_entries().unwrap();
    for (running_seconds, expected_count) in [(60, 9000), (7200, 8193)] {
        let mut registry = Registry::open(&path).unwrap();
        registry.skipped_seconds = running_seconds;
        assert!(registry.touch_record(RecordKey(0, 0)));
        registry.sync_entries().unwrap();
        let ids = (0..9000).filter(|id| registry.touch_record(RecordKey(*id, 0)));
        assert_eq!(ids.count(), expected_count);
        assert!(registry.touch_record(RecordKey(0, 0)));
    }
}

#[test]
fn damage_to_any_byte_of_the_registry_loses_no_line() {
    let mut fixture = Fixture::new();
    fixture.rename_file("a.log", "a.log.1");
    fixture.append_lines("a.log", "two\n");
    assert_eq!(fixture.poll_to_end(), "two\n");
    fixture.followers.clear();
    let bytes = fs::read(fixture.get_registry_path()).unwrap();
    fixture.append_lines("a.log", "three\n");
    fixture.append_lines("a.log.1", "late\n");
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        for content in [&damaged, &bytes[..index]] {
            fixture.followers.clear();
            fs::write(fixture.get_registry_path(), content).unwrap();
            fixture.restart_node();
            let text = fixture.poll_after(1) + &fixture.poll_after(3);
            assert!(text.contains("three") && text.contains("late"), "{index}");
        }
    }
}

#[test]
fn no_line_is_ingested_while_the_registry_cannot_be_written() {
    let mut fixture = Fixture::new();
    let temporary_path = fixture.get_registry_path().with_extension("tmp");
    fs::create_dir(&temporary_path).unwrap();
    fixture.restart_node();
    fixture.append_lines("a.log", "two\n");
    fixture.append_bytes("a.log.1.gz", compress_lines("three\n"));
    assert_eq!(fixture.poll_to_end(), "");
    assert!(fixture.count_drops(DropReason::FileUnreadable) > 0);
    fs::remove_dir(temporary_path).unwrap();
    assert_eq!(fixture.poll_to_end(), "three\ntwo\n");
}
