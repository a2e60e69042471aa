//! Builds a new database from an old one: a damaged one, or one of schema version 1.
//!
//! Both insert the old alerts in sequence order, which reproduces the incidents. The
//! new database gets its final name only when it is complete, so a crash only repeats the work.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hmesh_verdict::alert::Timestamp;
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, Result, Row, ffi, params_from_iter};
use serde::Deserialize;

use super::alerts::{AlertRow, ProofLocation};
use super::columns::{decompress_bytes, get_document, parse_json, parse_postcard};
use super::connection::{Transaction, check_pages, open_with_vfs, run_transaction};
use super::database::{Database, list_files};
use super::leaf_pages::LeafPages;
use super::page_checksums::{UNCHECKED_VFS, check_reads, classify_errors};
use super::verdicts::insert_alert;
use super::{
    AlertStoreOptions, StoreError, StoredAlert, annotation_updates, findings, incidents,
    read_clock, reports, triage,
};
use crate::incident::IncidentState;

/// Opens the database at `path`, after migrating or repairing it if necessary.
pub fn open_database(path: &Path, options: AlertStoreOptions) -> Result<Database, StoreError> {
    let migrate_and_open = || {
        resume_repair(path)?;
        if is_version_1(path)? {
            migrate_database(path, options)?;
            // Version 1 has no record of its last sequence.
            Database::open(path, options)?.record_sequences([0; 2]);
        }
        let mut database = Database::open(path, options)?;
        database.check_rollback()?;
        Ok::<_, StoreError>(database)
    };
    match classify_errors(migrate_and_open) {
        Err(error) if error.is_corruption() => {
            tracing::error!(%error, ?path, "the alert store is damaged");
            repair_database(path, options)
        }
        result => result,
    }
}

/// Whether the header reserves no bytes for page checksums.
fn is_version_1(path: &Path) -> io::Result<bool> {
    const RESERVED_BYTES_OFFSET: u64 = 20;
    let mut reserved_bytes = [u8::MAX];
    if path.try_exists()? {
        File::open(path)?.read_at(&mut reserved_bytes, RESERVED_BYTES_OFFSET)?;
    }
    Ok(reserved_bytes == [0])
}

fn migrate_database(path: &Path, options: AlertStoreOptions) -> Result<(), StoreError> {
    tracing::info!(?path, "migrating the alert store from schema version 1");
    let new_path = build_database(path, options, |new| {
        let old = open_with_vfs(path, UNCHECKED_VFS)?;
        check_pages(&old)?;
        let update = "UPDATE metadata SET store_id = ?1, last_sequence = ?2, max_sequence_id = ?2, created_ms = 0";
        copy_rows(&old, "SELECT * FROM metadata", new, update)?;
        let mut select = old.prepare(&format!("{SELECT_ALERTS} ORDER BY sequence"))?;
        for row in select.query_map([], read_alert_row)? {
            insert_alert(new, &row?)?;
        }
        for (table, parameters) in [
            ("coverage", "?, ?, ?"),
            ("quarantine", "?, ?, ?"),
            ("outputs", "?, ?, NULL"),
            ("outbox", "?, ?, ?"),
        ] {
            let insert = format!("INSERT INTO {table} VALUES ({parameters})");
            copy_rows(&old, &format!("SELECT * FROM {table}"), new, &insert)?;
        }
        let mut select = old.prepare(SELECT_INCIDENTS)?;
        migrate_states(new, select.query_map([], read_old_incident)?)?;
        // The new database must not inherit a WAL.
        old.pragma_update(None, "journal_mode", "DELETE")
    })?;
    Ok(install_database(&new_path, path)?)
}

/// Executes `insert` in `new` for each row of `select` in `old`.
fn copy_rows(old: &Connection, select: &str, new: &Connection, insert: &str) -> Result<()> {
    let (mut select, mut insert) = (old.prepare(select)?, new.prepare(insert)?);
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        let values = (0..insert.parameter_count()).map(|index| row.get(index));
        insert.execute(params_from_iter(values.collect::<Result<Vec<Value>>>()?))?;
    }
    Ok(())
}

/// An incident of schema version 1, which held the only record of its state.
#[derive(Deserialize)]
struct OldIncident {
    id: i64,
    state: IncidentState,
    received_at: Timestamp,
}

const SELECT_INCIDENTS: &str = "SELECT document FROM incidents";

/// Fails for a row of a later version.
fn read_old_incident(row: &Row<'_>) -> Result<OldIncident> {
    parse_json(row.get_ref(0)?.as_bytes()?)
}

/// Turns the states of `incidents` into annotations by `admin`, the only user of version 1. They held until
/// its last alert, so they override the annotations of an earlier upgrade from which the console went back.
fn migrate_states(
    new: &Transaction,
    incidents: impl Iterator<Item = Result<OldIncident>>,
) -> Result<()> {
    let incidents = incidents.collect::<Result<Vec<_>>>()?;
    let time = incidents
        .iter()
        .map(|old| old.received_at)
        .max()
        .unwrap_or_default();
    for old in incidents
        .iter()
        .filter(|old| old.state != IncidentState::Open)
    {
        if let Some(incident) = incidents::find_incident_by_sequence(new, old.id)? {
            let actions =
                triage::build_state_actions(new, &incident, old.state, None, read_clock())?;
            annotation_updates::annotate_incident(new, &incident, "admin", time, actions)?;
        }
    }
    Ok(())
}

/// Replaces the closed database at `path` with one that has a new `store_id`, the alerts, findings, reports
/// and annotations whose checksums hold, and no coverage, so that the mesh reports everything again.
/// After a read error it changes nothing.
pub fn repair_database(path: &Path, options: AlertStoreOptions) -> Result<Database, StoreError> {
    classify_errors(|| {
        // An earlier attempt may have failed after it had moved the damaged file.
        if path.try_exists()? {
            build_database(path, options, |new| salvage_database(path, new))?;
            check_reads()?;
            let damaged_path = path.with_added_extension("corrupt");
            remove_files(&damaged_path)?;
            fs::rename(path, damaged_path)?;
        }
        resume_repair(path)?;
        let mut database = Database::open(path, options)?;
        database.check_rollback()?;
        Ok::<_, StoreError>(database)
    })
}

/// Installs the new database if the damaged one has been moved, which shows that it is complete.
fn resume_repair(path: &Path) -> io::Result<()> {
    let new_path = path.with_added_extension("new");
    if path.try_exists()? || !new_path.try_exists()? {
        return Ok(());
    }
    let damaged_files = list_files(&path.with_added_extension("corrupt"));
    for (source, destination) in list_files(path).iter().zip(damaged_files).skip(1) {
        ignore_not_found(fs::rename(source, destination))?;
    }
    install_database(&new_path, path)
}

fn salvage_database(path: &Path, new: &Transaction) -> Result<()> {
    // Without page checksums, a damaged page loses only the damaged rows.
    let old = open_with_vfs(path, UNCHECKED_VFS)?;
    // A damaged definition of one table must not hide the others.
    _ = old.pragma_update(None, "writable_schema", true);
    // `LeafPages` reads no WAL. If this fails, it misses only the latest changes.
    _ = old.pragma_update(None, "wal_checkpoint", "PASSIVE");
    let pages = LeafPages::scan(path).map_err(convert_read_error)?;
    for report in salvage_rows(&old, &pages, &REPORTS, get_document) {
        reports::restore_report(new, report?)?;
    }
    // A mute must precede the alerts that it keeps from the outputs.
    let read_payload = |row: &Row<'_>| decompress_bytes(row.get_ref(0)?.as_bytes()?);
    for payload in salvage_rows(&old, &pages, &ANNOTATIONS, read_payload) {
        annotation_updates::insert_annotation(new, &payload?, false)?;
    }
    let mut alert_count = 0;
    for row in salvage_rows(&old, &pages, &ALERTS, read_alert_row) {
        alert_count += usize::from(insert_alert(new, &row?)?);
    }
    for row in salvage_rows(&old, &pages, &FINDINGS, read_alert_row) {
        findings::insert_finding(new, &row?)?;
    }
    migrate_states(
        new,
        salvage_rows(&old, &pages, &OLD_INCIDENTS, read_old_incident),
    )?;
    tracing::warn!(?path, alert_count, "salvaged the alert store");
    Ok(())
}

/// A table whose rows a repair copies.
struct SalvagedTable {
    name: &'static str,
    select: &'static str,
    /// The number of columns in [`LeafPages`], or 0 for a table that it lacks.
    column_count: usize,
    /// The indexes of the columns of `select`.
    column_indexes: &'static [usize],
}

const ANNOTATIONS: SalvagedTable = SalvagedTable {
    name: "annotations",
    select: "SELECT document FROM annotations",
    column_count: 7,
    column_indexes: &[6],
};
const ALERTS: SalvagedTable = SalvagedTable {
    name: "alerts",
    select: SELECT_ALERTS,
    column_count: 8,
    column_indexes: &[6, 7, 5],
};
const FINDINGS: SalvagedTable = SalvagedTable {
    name: "findings",
    select: "SELECT document, proof, unverified_position FROM findings",
    column_count: 9,
    column_indexes: &[6, 7, 5],
};
const REPORTS: SalvagedTable = SalvagedTable {
    name: "reports",
    select: "SELECT document FROM reports",
    column_count: 0,
    column_indexes: &[],
};
const OLD_INCIDENTS: SalvagedTable = SalvagedTable {
    name: "incidents",
    select: SELECT_INCIDENTS,
    column_count: 0,
    column_indexes: &[],
};

fn convert_read_error(error: io::Error) -> rusqlite::Error {
    let code = ffi::Error::new(ffi::SQLITE_IOERR_READ);
    rusqlite::Error::SqliteFailure(code, Some(error.to_string()))
}

/// Returns the readable rows of `table`, in rowid order. A scan stops at a page whose structure is
/// damaged, so it runs from both ends, and the rows that SQLite cannot reach come from `pages`.
fn salvage_rows<T>(
    old: &Connection,
    pages: &LeafPages,
    table: &SalvagedTable,
    read_row: impl Fn(&Row<'_>) -> Result<T>,
) -> impl Iterator<Item = Result<T>> {
    let mut row_ids = BTreeSet::from_iter(pages.iter_row_ids(table.column_count));
    for direction in ["ASC", "DESC"] {
        let name = table.name;
        let sql = format!("SELECT rowid FROM {name} NOT INDEXED ORDER BY rowid {direction}");
        if let Ok(mut scan) = old.prepare(&sql)
            && let Ok(rows) = scan.query_map([], |row| row.get::<_, i64>(0))
        {
            row_ids.extend(rows.map_while(Result::ok));
        }
    }
    let select_row = format!("{} WHERE rowid = ?", table.select);
    // `old` may be unable to prepare any statement.
    let memory = Connection::open_in_memory().ok();
    let select_values = format!("SELECT {}", vec!["?"; table.column_indexes.len()].join(","));
    row_ids.into_iter().filter_map(move |row_id| {
        let select = old.prepare_cached(&select_row);
        if let Ok(row) = select.and_then(|mut select| select.query_row([row_id], &read_row)) {
            return Some(Ok(row));
        }
        let blobs = match pages.read_blobs(table.column_count, row_id) {
            Ok(blobs) => blobs?,
            Err(error) => return Some(Err(convert_read_error(error))),
        };
        let values = params_from_iter(table.column_indexes.iter().map(|index| &blobs[*index]));
        let mut select = memory.as_ref()?.prepare_cached(&select_values).ok()?;
        select.query_row(values, &read_row).ok().map(Ok)
    })
}

const SELECT_ALERTS: &str = "SELECT document, proof, unverified_position FROM alerts";

/// Reads a row of [`SELECT_ALERTS`] in either schema version.
fn read_alert_row(row: &Row<'_>) -> Result<AlertRow> {
    let proof = row.get_ref(1)?.as_bytes()?;
    let (mut stored, proof): (StoredAlert, _) = match row.get_ref(0)? {
        ValueRef::Text(json) => (parse_json(json)?, ProofLocation::Stored(proof.to_vec())),
        _ => (get_document(row)?, ProofLocation::decode(proof)?),
    };
    stored.alert = stored.alert.group_evidence();
    let position = row.get_ref(2)?.as_bytes_or_null()?;
    Ok(AlertRow {
        stored,
        proof,
        unverified_position: position.map(parse_postcard).transpose()?,
    })
}

/// Creates a database beside `path`, and returns its path.
fn build_database(
    path: &Path,
    options: AlertStoreOptions,
    fill: impl FnOnce(&Transaction) -> Result<()>,
) -> Result<PathBuf, StoreError> {
    let new_path = path.with_added_extension("new");
    remove_files(&new_path)?;
    let mut new = Database::open(&new_path, options)?.writer.into_inner();
    // With a rollback journal, new pages are written only once.
    new.pragma_update(None, "journal_mode", "DELETE")?;
    run_transaction(&mut new, fill)?;
    Ok(new_path)
}

fn install_database(new_path: &Path, path: &Path) -> io::Result<()> {
    fs::rename(new_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

fn remove_files(path: &Path) -> io::Result<()> {
    (list_files(path).iter()).try_for_each(|path| ignore_not_found(fs::remove_file(path)))
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
