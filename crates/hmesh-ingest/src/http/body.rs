//! Reads request bodies within the size limit and the node's memory budget.

use std::cell::Cell;
use std::io::Read;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{StatusCode, header};
use bytes::{Bytes, BytesMut};
use hmesh_alerts::ApiError;
use hmesh_runtime::http::{discard_body, discard_request};
use http_body_util::BodyExt;

use crate::pipeline::{DropReason, Ingestor, Protocol, Reservation};

/// A stalled upload releases its share of the memory budget after this time.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;

thread_local! {
    /// Regains the memory of an earlier body once that is dropped. The allocator would return it to
    /// the kernel, and every request would fault it in again.
    static IDLE_BUFFER: Cell<BytesMut> = Cell::default();
}

/// Returns the decompressed body, and the share of the memory budget that it occupies.
pub async fn read_body(
    ingestor: &Ingestor,
    protocol: Protocol,
    request: Request,
) -> Result<(Bytes, Reservation), ApiError> {
    let max_bytes = ingestor.budget.get_max_request_bytes(protocol);
    let mut reservation = ingestor.budget.create_reservation();
    let declared_length = usize::try_from(request.body().size_hint().lower()).unwrap_or(usize::MAX);
    // Only bytes that have arrived are reserved, because a client may take hours to send the rest.
    let admission = check_gate(ingestor)
        .and_then(|()| check_length(declared_length, max_bytes))
        .and_then(|()| is_gzip(&request));
    let is_compressed = match admission {
        Ok(is_compressed) => is_compressed,
        Err(error) => {
            discard_request(request).await;
            return Err(error);
        }
    };
    let mut body = request.into_body();
    let mut bytes = match collect_frames(
        ingestor,
        &mut body,
        declared_length,
        max_bytes,
        &mut reservation,
    )
    .await
    {
        Ok(bytes) => bytes,
        Err(error) => {
            drop(reservation);
            discard_body(body).await;
            return Err(error);
        }
    };
    if is_compressed {
        bytes = ingestor
            .run_on_worker(move || decompress_gzip(&bytes, max_bytes))
            .await?;
        grow_reservation(ingestor, &mut reservation, bytes.len(), max_bytes)?;
    }
    Ok((bytes, reservation))
}

async fn collect_frames(
    ingestor: &Ingestor,
    body: &mut Body,
    declared_length: usize,
    max_bytes: usize,
    reservation: &mut Reservation,
) -> Result<Bytes, ApiError> {
    let mut buffer = BytesMut::new();
    loop {
        let Ok(frame) = tokio::time::timeout(READ_TIMEOUT, body.frame()).await else {
            let message = format!("no part of the body arrived for {READ_TIMEOUT:?}");
            return Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, message));
        };
        let Some(frame) = frame else {
            let bytes = buffer.split().freeze();
            if bytes.len() + buffer.capacity() <= MAX_IDLE_BUFFER_BYTES {
                IDLE_BUFFER.set(buffer);
            }
            return Ok(bytes);
        };
        let frame = frame
            .map_err(|error| ApiError::bad_request(format!("cannot read the body: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        grow_reservation(ingestor, reservation, buffer.len() + data.len(), max_bytes)?;
        if declared_length > 0 && data.len() == declared_length {
            return Ok(data);
        }
        if buffer.is_empty() {
            buffer = IDLE_BUFFER.take();
            buffer.reserve(declared_length.min(MAX_IDLE_BUFFER_BYTES));
        }
        buffer.extend_from_slice(&data);
    }
}

fn check_gate(ingestor: &Ingestor) -> Result<(), ApiError> {
    if !ingestor.gate.is_open(Protocol::Http) {
        return Err(ApiError::unavailable(
            "the node is waiting for its peers' rule pack",
        ));
    }
    Ok(())
}

fn check_length(byte_count: usize, max_bytes: usize) -> Result<(), ApiError> {
    if byte_count > max_bytes {
        let message = format!("the body exceeds {} MiB, uncompressed", max_bytes >> 20);
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    Ok(())
}

fn grow_reservation(
    ingestor: &Ingestor,
    reservation: &mut Reservation,
    byte_count: usize,
    max_bytes: usize,
) -> Result<(), ApiError> {
    check_length(byte_count, max_bytes)?;
    if !reservation.try_grow_to(byte_count) {
        ingestor.count_drop(DropReason::OverCapacity);
        let message = "pending input has reached ingest.max_pending_mib; send the request again";
        return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
    }
    Ok(())
}

fn is_gzip(request: &Request) -> Result<bool, ApiError> {
    let Some(encoding) = request.headers().get(header::CONTENT_ENCODING) else {
        return Ok(false);
    };
    match &encoding.as_bytes().to_ascii_lowercase()[..] {
        b"gzip" | b"x-gzip" => Ok(true),
        b"identity" | b"" => Ok(false),
        _ => Err(ApiError::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            format!("unsupported Content-Encoding {encoding:?}, expected gzip"),
        )),
    }
}

/// Stops one byte past the size limit.
fn decompress_gzip(compressed: &[u8], max_bytes: usize) -> Result<Bytes, ApiError> {
    let mut output = Vec::new();
    flate2::bufread::MultiGzDecoder::new(compressed)
        .take(max_bytes as u64 + 1)
        .read_to_end(&mut output)
        .map_err(|error| ApiError::bad_request(format!("invalid gzip body: {error}")))?;
    Ok(output.into())
}
