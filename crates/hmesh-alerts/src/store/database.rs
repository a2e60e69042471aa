//! Opens the SQLite file, and converts column values.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rusqlite::types::{Assign, Type};
use rusqlite::{Connection, Error, Result, Row, ToSql};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::StoreError;

const SCHEMA_VERSION: i64 = 1;

/// Creates an empty database with mode 600 unless `path` exists. SQLite would use 644, and gives the
/// WAL the database's mode.
pub fn create_private_file(path: &Path) -> io::Result<()> {
    match File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
    {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

/// Opens a connection whose commits are synced before any other connection sees them.
pub fn open_connection(path: &Path, cache_kib: i64) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.pragma_update(None, "journal_mode", "WAL")?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    connection.pragma_update(None, "temp_store", "MEMORY")?;
    connection.pragma_update(None, "cache_size", -cache_kib)?;
    connection.set_prepared_statement_cache_capacity(48);
    Ok(connection)
}

/// Creates the tables if the database is new, and returns its `store_id`.
pub fn initialize_schema(connection: &mut Connection) -> Result<String, StoreError> {
    let transaction = connection.transaction()?;
    match transaction.pragma_query_value(None, "user_version", |row| row.get(0))? {
        0 => {
            transaction.execute_batch(include_str!("schema.sql"))?;
            let store_id = hex::encode(rand::random::<[u8; 16]>());
            transaction.execute("INSERT INTO metadata VALUES (?, 0)", [store_id])?;
            transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
        }
        SCHEMA_VERSION => {}
        found => {
            return Err(StoreError::SchemaVersion {
                found,
                supported: SCHEMA_VERSION,
            });
        }
    }
    let store_id = transaction.query_row("SELECT store_id FROM metadata", [], |row| row.get(0))?;
    transaction.commit()?;
    Ok(store_id)
}

/// Binds a value as JSON text.
pub struct Json<T>(pub T);

impl<T: Serialize> ToSql for Json<T> {
    fn to_sql(&self, parameter: Assign<'_>) -> Result<()> {
        serde_json::to_string(&self.0)
            .map_err(|error| Error::ToSqlConversionFailure(error.into()))?
            .to_sql(parameter)
    }
}

/// Parses the JSON text in the first column.
pub fn get_json<T: DeserializeOwned>(row: &Row<'_>) -> Result<T> {
    serde_json::from_slice(row.get_ref(0)?.as_bytes()?)
        .map_err(|error| Error::FromSqlConversionFailure(0, Type::Text, error.into()))
}

/// Binds a value as a postcard blob.
pub struct Postcard<T>(pub T);

impl<T: Serialize> ToSql for Postcard<T> {
    fn to_sql(&self, parameter: Assign<'_>) -> Result<()> {
        postcard::to_stdvec(&self.0)
            .map_err(|error| Error::ToSqlConversionFailure(error.into()))?
            .to_sql(parameter)
    }
}

/// Decodes the postcard blob in the first column.
pub fn get_postcard<T: DeserializeOwned>(row: &Row<'_>) -> Result<T> {
    postcard::from_bytes(row.get_ref(0)?.as_bytes()?)
        .map_err(|error| Error::FromSqlConversionFailure(0, Type::Blob, error.into()))
}
