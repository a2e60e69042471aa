//! The blocks in force, for firewalls and for the page.

mod bouncer;
mod commands;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use hmesh_alerts::{ApiError, Suppressions};
use hmesh_proto::{
    BlockSnapshot, BlockTable, MAX_MESSAGE_BYTES, Mesh, Timestamp, canonicalize_block_field,
};
use serde::Serialize;

use super::parameters::Parameters;
use super::routes::wait_for_fleet_records;
use crate::driver::{MeshHandle, RETRY_INTERVAL};

/// The paths that a firewall's token may read.
pub const FIREWALL_PATHS: [&str; 3] = ["/v1/blocks", "/v1/decisions", "/v1/decisions/stream"];

/// Where `hmesh block` and `hmesh unblock` compare their values with the held records. It changes nothing.
pub const CONFLICTS_PATH: &str = "/v1/control/block-conflicts";

const AUTOMATIC_BLOCKS_TIMEOUT: Duration = Duration::from_secs(2);

/// The table and the time at which a request reads it.
#[derive(Clone)]
struct BlockView {
    table: Arc<BlockTable>,
    unix_ms: i64,
}

struct Blocks {
    mesh: MeshHandle,
    /// The last table and its version.
    cache: tokio::sync::Mutex<Option<(u64, Arc<BlockTable>)>>,
    bouncers: bouncer::Bouncers,
}

type BlocksState = State<Arc<Blocks>>;

/// Runs `compute` on another thread, since 100,000 blocks would delay detection.
async fn run_blocking<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    (tokio::task::spawn_blocking(compute).await).map_err(ApiError::unavailable)
}

fn build_table(snapshot: BlockSnapshot) -> BlockTable {
    let suppressions = Suppressions::new(&snapshot.annotations, &snapshot.site_name);
    BlockTable::new(snapshot, |alert| suppressions.covers_alert(alert))
}

impl Blocks {
    /// Returns the time of most peers' clocks.
    fn get_unix_ms(&self) -> i64 {
        self.mesh.run_query(|mesh| mesh.get_fleet_time_ms())
    }

    async fn read_snapshot(&self) -> Result<BlockSnapshot, ApiError> {
        let read_blocks = |mesh: &mut Mesh| mesh.has_automatic_blocks().then(|| mesh.read_blocks());
        let deadline = Instant::now() + AUTOMATIC_BLOCKS_TIMEOUT;
        loop {
            match self.mesh.run_query(read_blocks) {
                Some(snapshot) => {
                    return snapshot.ok_or_else(|| {
                        ApiError::unavailable("a block cannot be read from the disk")
                    });
                }
                None if Instant::now() < deadline => tokio::time::sleep(RETRY_INTERVAL).await,
                None => {
                    return Err(ApiError::unavailable(
                        "the server is still loading or receiving the blocks",
                    ));
                }
            }
        }
    }

    /// Fails while records may be missing, because a firewall would lift the blocks that a list lacks.
    async fn load_view(&self) -> Result<BlockView, ApiError> {
        wait_for_fleet_records(&self.mesh).await?;
        let snapshot = self.read_snapshot().await?;
        let mut cache = self.cache.lock().await;
        let version = snapshot.version;
        let table = match &*cache {
            Some((cached_version, table)) if *cached_version == version => table.clone(),
            _ => Arc::new(run_blocking(|| build_table(snapshot)).await?),
        };
        *cache = Some((version, table.clone()));
        let unix_ms = self.get_unix_ms();
        Ok(BlockView { table, unix_ms })
    }
}

/// Returns the routes. The caller adds authentication.
pub fn build_router(mesh: MeshHandle) -> Router {
    mesh.run_query(|mesh| {
        mesh.set_suppression_parser(|annotations| {
            // No site has this name, so no node's mute counts.
            let suppressions = Suppressions::new(annotations, "");
            Box::new(move |alert| suppressions.covers_alert(alert))
        })
    });
    let [blocks_path, decisions_path, stream_path] = FIREWALL_PATHS;
    let commands = get(commands::list_commands).post(commands::submit_command);
    Router::new()
        .route(blocks_path, get(list_blocks))
        .route(decisions_path, get(bouncer::find_decisions))
        // As in CrowdSec, `HEAD` consumes no changes.
        .route(
            stream_path,
            get(bouncer::stream_decisions).head(async || ()),
        )
        .route(commands::PATH, commands)
        .route(
            CONFLICTS_PATH,
            post(commands::find_conflicts).layer(DefaultBodyLimit::max(2 * MAX_MESSAGE_BYTES)),
        )
        .with_state(Arc::new(Blocks {
            mesh,
            cache: Default::default(),
            bouncers: Default::default(),
        }))
}

pub use self::commands::PATH as COMMANDS_PATH;

#[derive(Serialize)]
struct ListedBlock<'a> {
    field: &'a str,
    value: &'a str,
    expires_at: Option<Timestamp>,
    created_by: &'a str,
    reason: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    alert_id: Option<&'a str>,
}

#[derive(Serialize)]
struct BlockListing<'a> {
    blocks: Vec<ListedBlock<'a>>,
}

async fn list_blocks(
    State(blocks): BlocksState,
    parameters: Parameters,
) -> Result<Response, ApiError> {
    let field = parameters
        .get_optional("field")
        .map(canonicalize_block_field);
    let field = field.transpose().map_err(ApiError::bad_request)?;
    let is_plain = match parameters.get_optional("format") {
        None | Some("json") => false,
        Some("plain") => parameters.get_required("field").map(|_| true)?,
        Some(format) => {
            return Err(ApiError::bad_request(format!(
                "format must be json or plain, but is {format:?}"
            )));
        }
    };
    let BlockView { table, unix_ms } = blocks.load_view().await?;
    run_blocking(move || {
        let fields =
            (table.iter_fields()).filter(|other| field.as_ref().is_none_or(|field| field == other));
        let entries = fields.flat_map(|field| table.iter_blocks(field, unix_ms));
        if is_plain {
            let text = String::from_iter(entries.flat_map(|(value, _)| [value, "\n"]));
            return ([(header::X_CONTENT_TYPE_OPTIONS, "nosniff")], text).into_response();
        }
        let blocks = Vec::from_iter(entries.map(|(value, record)| ListedBlock {
            field: &record.list.field,
            value,
            expires_at: record.expires_at_ms.map(Timestamp),
            created_by: &record.created_by,
            reason: &record.list.reason,
            alert_id: record.alert.as_ref().map(|alert| alert.id.as_str()),
        }));
        Json(BlockListing { blocks }).into_response()
    })
    .await
}
