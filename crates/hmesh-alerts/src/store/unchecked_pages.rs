//! Pages whose checksum is zero: those of a restored backup, those that the `sqlite3` shell has
//! checkpointed, and those whose last sector is zeroed. They get checksums once their content is checked.
//!
//! Closing a descriptor releases SQLite's locks, so the file functions need a database without connections.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::{Connection, Result};

use super::columns::get_document;
use super::connection::{check_pages_with, run_transaction};
use super::page_checksums::{CONTENT_BYTES, PAGE_BYTES, compute_checksum};
use super::requeue::forward_unmuted_alerts;
use super::search::add_to_index;

/// Calls `visit` with the offset and the content of each page that has no checksum, and is not all zeros.
fn visit_unchecked_pages(
    file: &File,
    mut visit: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut reader, mut page) = (BufReader::with_capacity(1 << 20, file), [0; PAGE_BYTES]);
    let is_zero = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
    for page_index in 0..file.metadata()?.len() / PAGE_BYTES as u64 {
        reader.read_exact(&mut page)?;
        let (content, checksum) = page.split_at(CONTENT_BYTES);
        if is_zero(checksum) && !is_zero(content) {
            visit(page_index * PAGE_BYTES as u64, content)?;
        }
    }
    Ok(())
}

/// Reads the whole file sequentially.
pub fn count_unchecked_pages(path: &Path) -> io::Result<u64> {
    let mut page_count = 0;
    visit_unchecked_pages(&File::open(path)?, |_, _| {
        page_count += 1;
        Ok(())
    })?;
    Ok(page_count)
}

/// Writes the missing checksums. Each lies within one sector, so a crash leaves it whole or zero.
pub fn add_checksums(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    visit_unchecked_pages(&file, |offset, content| {
        let checksum = compute_checksum(content, offset as i64);
        file.write_all_at(&checksum, offset + CONTENT_BYTES as u64)
    })?;
    file.sync_data()
}

/// Compares every index with its table. The search index and the facet counts have no table to be
/// compared with, so they are rebuilt from the incidents, whose documents have their own checksums.
pub fn check_content(connection: &mut Connection) -> Result<()> {
    check_pages_with(connection, "integrity_check")?;
    run_transaction(connection, |transaction| {
        forward_unmuted_alerts(transaction)?;
        transaction.execute_batch(
            "INSERT INTO incident_search (incident_search) VALUES ('delete-all');
             DELETE FROM facet_counts",
        )?;
        let mut select = transaction.prepare("SELECT document FROM incidents ORDER BY sort_key")?;
        (select.query_map([], get_document)?)
            .try_for_each(|incident| add_to_index(transaction, &incident?))
    })
}
