//! The encodings of column values.
//!
//! A *document* is JSON in a zstd frame with a checksum, so it can be trusted even in a damaged page.

use std::cell::RefCell;
use std::io::Read;

use rusqlite::types::{Assign, Type};
use rusqlite::{Error, Result, Row, ToSql};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::Compressor;
use zstd::zstd_safe::{DCtx, ResetDirective, get_frame_content_size};

/// Typical documents, against which zstd finds matches. A change needs a new schema version.
const DICTIONARY: &[u8] = include_bytes!("dictionary.txt");
/// Level 3 takes twice as long, and its documents are no smaller.
const COMPRESSION_LEVEL: i32 = 1;
/// A proof is signatures, hashes and repeated certificates. This level does not try to code the literals.
const PROOF_COMPRESSION_LEVEL: i32 = -1;
const MAX_RESERVED_BYTES: u64 = 1 << 20;

type Cause = Box<dyn std::error::Error + Send + Sync>;

fn build_encoding_error(cause: impl Into<Cause>) -> Error {
    Error::ToSqlConversionFailure(cause.into())
}

fn build_decoding_error(cause: impl Into<Cause>) -> Error {
    Error::FromSqlConversionFailure(0, Type::Blob, cause.into())
}

fn create_compressor(level: i32, dictionary: &[u8]) -> RefCell<Compressor<'static>> {
    let mut compressor =
        Compressor::with_dictionary(level, dictionary).expect("the dictionary is raw content");
    compressor
        .include_checksum(true)
        .expect("zstd has checksums");
    compressor.into()
}

thread_local! {
    // Creating a context and loading the dictionary takes longer than a document does.
    static COMPRESSOR: RefCell<Compressor<'static>> = create_compressor(COMPRESSION_LEVEL, DICTIONARY);
    static PROOF_COMPRESSOR: RefCell<Compressor<'static>> = create_compressor(PROOF_COMPRESSION_LEVEL, &[]);
    static DECOMPRESSOR: RefCell<DCtx<'static>> = {
        let mut context = DCtx::create();
        (context.load_dictionary(DICTIONARY)).expect("the dictionary is raw content");
        context.into()
    };
}

/// Returns a zstd frame with a checksum.
pub fn compress_bytes(bytes: &[u8]) -> Result<Vec<u8>> {
    (COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes)))
        .map_err(build_encoding_error)
}

/// Like [`compress_bytes`], for binary data that has nothing in common with the dictionary.
pub fn compress_proof(bytes: &[u8]) -> Result<Vec<u8>> {
    (PROOF_COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes)))
        .map_err(build_encoding_error)
}

/// Reverses [`compress_bytes`] and [`compress_proof`].
pub fn decompress_bytes(frame: &[u8]) -> Result<Vec<u8>> {
    // A damaged frame may claim any size.
    let claimed_bytes = get_frame_content_size(frame).ok().flatten().unwrap_or(0);
    let mut bytes = Vec::with_capacity(claimed_bytes.min(MAX_RESERVED_BYTES) as usize);
    DECOMPRESSOR
        .with_borrow_mut(|context| {
            // A damaged frame may have left the context in the middle of a session.
            (context.reset(ResetDirective::SessionOnly)).expect("a session can always be reset");
            zstd::Decoder::with_context(frame, context).read_to_end(&mut bytes)
        })
        .map_err(build_decoding_error)?;
    Ok(bytes)
}

/// Parses stored JSON.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    // One check of the whole text is faster than one of each string.
    let text = std::str::from_utf8(bytes).map_err(build_decoding_error)?;
    serde_json::from_str(text).map_err(build_decoding_error)
}

/// Binds a value as JSON text.
pub struct Json<T>(pub T);

impl<T: Serialize> Json<T> {
    pub fn encode(&self) -> Result<String> {
        serde_json::to_string(&self.0).map_err(build_encoding_error)
    }
}

impl<T: Serialize> ToSql for Json<T> {
    fn to_sql(&self, parameter: Assign<'_>) -> Result<()> {
        self.encode()?.to_sql(parameter)
    }
}

/// Binds a value as a document.
pub struct Document<T>(pub T);

impl<T: Serialize> ToSql for Document<T> {
    fn to_sql(&self, parameter: Assign<'_>) -> Result<()> {
        compress_bytes(Json(&self.0).encode()?.as_bytes())?.to_sql(parameter)
    }
}

/// Decodes the document in the first column.
pub fn get_document<T: DeserializeOwned>(row: &Row<'_>) -> Result<T> {
    parse_json(&decompress_bytes(row.get_ref(0)?.as_bytes()?)?)
}

/// Binds a value as a postcard blob.
pub struct Postcard<T>(pub T);

impl<T: Serialize> Postcard<T> {
    pub fn encode(&self) -> Result<Vec<u8>> {
        postcard::to_stdvec(&self.0).map_err(build_encoding_error)
    }
}

impl<T: Serialize> ToSql for Postcard<T> {
    fn to_sql(&self, parameter: Assign<'_>) -> Result<()> {
        self.encode()?.to_sql(parameter)
    }
}

/// Reverses [`Postcard::encode`].
pub fn parse_postcard<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(build_decoding_error)
}

/// Decodes the postcard blob in the first column.
pub fn get_postcard<T: DeserializeOwned>(row: &Row<'_>) -> Result<T> {
    parse_postcard(row.get_ref(0)?.as_bytes()?)
}
