//! Fetches original lines in pages, with a bound on what is in flight from each site.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::try_join_all;
use hmesh_api::LineKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::ApiError;
use crate::{LineIntegrity, MeshView, OriginalLine};

/// With an origin's page size, this fills a link of 512 kbit/s, and takes 16 s at 64 kbit/s.
const MAX_PAGES_IN_FLIGHT: usize = 8;
const MAX_KEYS_PER_REQUEST: usize = 64;

/// Names the line of one event.
pub struct LineRequest<'a> {
    /// The site and the node that acknowledged it.
    pub origin: (&'a str, &'a str),
    pub key: LineKey,
    /// See [`hmesh_correlate::Observation::compute_line_fingerprint`].
    pub line_fingerprint: Option<u32>,
}

/// The outcome of the request for one line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineStatus {
    /// The origin has the line.
    Found,
    /// Its stored line differs from the one that it read.
    Altered,
    /// It has deleted the line, or never stored it.
    NotKept,
    /// It did not answer.
    #[default]
    Unreachable,
}

/// The original line of an event, as the API returns it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogLine {
    /// The other fields are present if this is `found` or `altered`.
    pub status: LineStatus,
    /// The stored text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<String>,
    /// Whether the origin kept only its start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub truncated: Option<bool>,
    /// Whether the origin has checked that it is unaltered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verified: Option<bool>,
}

impl LogLine {
    fn decode_answer(answer: Option<&str>) -> Self {
        let Some(line) = answer.and_then(OriginalLine::decode) else {
            return Self {
                status: LineStatus::NotKept,
                ..Self::default()
            };
        };
        Self {
            status: match line.integrity {
                LineIntegrity::Altered => LineStatus::Altered,
                _ => LineStatus::Found,
            },
            line: Some(line.text),
            truncated: Some(line.is_truncated),
            verified: Some(line.integrity == LineIntegrity::Intact),
        }
    }
}

/// Shared by all requests of one server.
#[derive(Default)]
pub struct LineFetcher {
    page_slots_by_site: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

impl LineFetcher {
    /// Asks all origins concurrently, and returns one line for each of `requests`.
    pub async fn fetch_lines(
        &self,
        mesh: &dyn MeshView,
        requests: &[LineRequest<'_>],
    ) -> Result<Vec<LogLine>, ApiError> {
        let mut indexes_by_origin = BTreeMap::<_, Vec<usize>>::new();
        for (index, request) in requests.iter().enumerate() {
            (indexes_by_origin.entry(request.origin).or_default()).push(index);
        }
        let batches = Vec::from_iter(
            (indexes_by_origin.values()).flat_map(|indexes| indexes.chunks(MAX_KEYS_PER_REQUEST)),
        );
        let answers = try_join_all(batches.iter().map(|indexes| {
            self.fetch_origin_lines(
                mesh,
                indexes.iter().map(|index| &requests[*index]).collect(),
            )
        }))
        .await?;
        let mut lines = vec![LogLine::default(); requests.len()];
        for (indexes, answer) in batches.into_iter().zip(answers) {
            for (index, line) in indexes.iter().zip(answer) {
                lines[*index] = LogLine::decode_answer(line.as_deref());
            }
        }
        Ok(lines)
    }

    /// Returns the lines of `requests`, which have one origin, or fewer if that becomes unreachable.
    async fn fetch_origin_lines(
        &self,
        mesh: &dyn MeshView,
        requests: Vec<&LineRequest<'_>>,
    ) -> Result<Vec<Option<String>>, ApiError> {
        let origin = requests[0].origin;
        let keys = requests.iter().map(|request| LineKey {
            fingerprint: request.line_fingerprint.unwrap_or(request.key.fingerprint),
            ..request.key
        });
        let mut lines = self.fetch_pages(mesh, origin, keys.collect()).await?;
        // Every line is also stored under its event's fingerprint, and in release 0.2.0 under that alone.
        let missing = Vec::from_iter((0..lines.len()).filter(|index| {
            lines[*index].is_none() && requests[*index].line_fingerprint.is_some()
        }));
        let keys = missing.iter().map(|index| requests[*index].key);
        let other_lines = self.fetch_pages(mesh, origin, keys.collect()).await?;
        let answered_count = missing.get(other_lines.len()).copied();
        for (index, line) in missing.into_iter().zip(other_lines) {
            lines[index] = line;
        }
        lines.truncate(answered_count.unwrap_or(lines.len()));
        Ok(lines)
    }

    /// Returns the lines of `keys` in order. It returns fewer if `node` becomes unreachable.
    async fn fetch_pages(
        &self,
        mesh: &dyn MeshView,
        (site, node): (&str, &str),
        keys: Vec<LineKey>,
    ) -> Result<Vec<Option<String>>, ApiError> {
        let page_slots = (self.page_slots_by_site.lock().entry(site.into()))
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_PAGES_IN_FLIGHT)))
            .clone();
        let _slot = page_slots.acquire().await;
        let mut lines = Vec::new();
        while lines.len() < keys.len() {
            let remaining = keys[lines.len()..].to_vec();
            match mesh.fetch_lines(site.into(), node.into(), remaining).await {
                None => break,
                Some(page) if page.is_empty() => {
                    let message = format!("node {node} has too many requests for lines");
                    return Err(ApiError::unavailable(message));
                }
                Some(page) => lines.extend(page),
            }
        }
        Ok(lines)
    }
}
