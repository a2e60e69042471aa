use std::io::ErrorKind;

use super::*;

fn write_file(file_system: &dyn FileSystem, name: &str, content: &[u8]) {
    file_system.create_file(name).unwrap();
    file_system.append(name, content).unwrap();
}

#[test]
fn both_implementations_have_the_same_file_semantics() {
    let directory = tempfile::tempdir().unwrap();
    let disk = DiskFileSystem::open(directory.path()).unwrap();
    for file_system in [&disk as &dyn FileSystem, &MemoryFileSystem::default()] {
        write_file(file_system, "a-1", b"one");
        assert_eq!(file_system.measure_files("a-").unwrap(), 3);
        write_file(file_system, "a-2", b"replaced");
        write_file(file_system, "b", b"other");
        assert_eq!(file_system.measure_files("a-").unwrap(), 11);
        assert_eq!(
            file_system.create_file("b").unwrap_err().kind(),
            ErrorKind::AlreadyExists
        );
        file_system.rename_file("a-1", "a-2").unwrap();
        file_system.append("a-2", b" two").unwrap();
        assert_eq!(file_system.read_file("a-2").unwrap(), b"one two");
        assert_eq!(file_system.list_files("a-").unwrap(), ["a-2"]);
        assert_eq!(file_system.measure_files("a-").unwrap(), 7);
        let error = file_system.read_at("a-2", 5, &mut [0; 3]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
        file_system.remove_file("a-2").unwrap();
        assert_eq!(file_system.list_files("").unwrap(), ["b"]);
        assert_eq!(file_system.measure_files("").unwrap(), 5);
    }
}

#[test]
fn a_locked_directory_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let first = DiskFileSystem::open(directory.path()).unwrap();
    let error = DiskFileSystem::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("in use by another process"));
    drop(first);
    DiskFileSystem::open(directory.path()).unwrap();
}

#[test]
fn a_power_loss_keeps_only_what_preceded_the_sync() {
    let file_system = MemoryFileSystem::default();
    write_file(&file_system, "synced", b"before");
    let handle = file_system.start_sync(&["synced".into()]);
    file_system.append("synced", b"after").unwrap();
    write_file(&file_system, "unsynced", b"content");
    file_system.complete_all_syncs();
    assert!(handle.get_result().unwrap().is_ok());
    file_system.lose_power(UnsyncedWrites::Drop);
    assert_eq!(file_system.list_files("").unwrap(), ["synced"]);
    assert_eq!(file_system.read_file("synced").unwrap(), b"before");
}

#[test]
fn a_later_sync_does_not_recover_the_bytes_of_a_failed_sync() {
    let file_system = MemoryFileSystem::default();
    file_system.create_file("file").unwrap();
    for is_failing in [true, false] {
        file_system.set_sync_failing(is_failing);
        file_system.append("file", b"ab").unwrap();
        file_system.start_sync(&["file".into()]);
        file_system.complete_all_syncs();
    }
    assert_eq!(file_system.read_file("file").unwrap(), b"abab");
    file_system.lose_power(UnsyncedWrites::Drop);
    assert_eq!(file_system.read_file("file").unwrap(), b"\0\0ab");
}

#[test]
fn an_urgent_sync_completes_while_a_background_sync_is_blocked() {
    let directory = tempfile::tempdir().unwrap();
    let disk = DiskFileSystem::open(directory.path()).unwrap();
    write_file(&disk, "wal", b"record");
    let (urgent_sender, urgent_results) = std::sync::mpsc::channel();
    let (sender, results) = std::sync::mpsc::channel();
    let timeout = std::time::Duration::from_secs(60);
    let wait_for_urgent = move |_| sender.send(urgent_results.recv_timeout(timeout)).unwrap();
    disk.sync(SyncKind::Background, &[], Box::new(wait_for_urgent));
    let send_result = move |result| drop(urgent_sender.send(result));
    disk.sync(SyncKind::Urgent, &["wal".into()], Box::new(send_result));
    assert!(matches!(results.recv(), Ok(Ok(Ok(())))));
}

#[test]
fn a_synced_wal_file_holds_every_append_and_then_zeros() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = DiskFileSystem::open(directory.path()).unwrap();
    disk.uses_direct_io = true;
    disk.create_wal_file("wal").unwrap();
    let mut expected = Vec::new();
    let mut append_bytes = |length: usize| {
        let bytes = Vec::from_iter((0..length).map(|index| (1 + (index + length) % 251) as u8));
        disk.append("wal", &bytes).unwrap();
        expected.extend(bytes);
        expected.clone()
    };
    // Each pair is appended before and during a sync. The totals include block boundaries.
    for (length, concurrent_length) in [
        (1, 0),
        (4095, 0),
        (0, 13),
        (4083, 1),
        (20_000, 5000),
        (7, 0),
    ] {
        let synced = append_bytes(length);
        let (sender, results) = std::sync::mpsc::channel();
        let send_result = move |result| sender.send(result).unwrap();
        disk.sync(SyncKind::Urgent, &["wal".into()], Box::new(send_result));
        let appended = append_bytes(concurrent_length);
        results.recv().unwrap().unwrap();
        let mut content = std::fs::read(directory.path().join("wal")).unwrap();
        while content.pop_if(|byte| *byte == 0).is_some() {}
        assert!(content == synced || content == appended, "{length}");
    }
}
