//! The HTTP endpoints that only a node has.

mod body;
mod events;
mod jobs;
mod otlp;

use std::sync::Arc;

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use hmesh_runtime::http::{ConnectionAuthorization, IngestApi, Permission, ResponseFuture, Tokens};

use self::jobs::RequestJobs;
use crate::pipeline::{Ingestor, Protocol};

const MAX_PROBLEMS_PER_KIND: usize = 100;

/// Serves `/v1/events`, `/v1/logs` and `/v1/inputs/health`.
pub struct EventsApi {
    ingestor: Arc<Ingestor>,
    jobs: RequestJobs,
}

impl EventsApi {
    /// Passes the requests' events to `ingestor`.
    pub fn new(ingestor: Arc<Ingestor>) -> Self {
        Self {
            ingestor,
            jobs: RequestJobs::default(),
        }
    }
}

impl IngestApi for EventsApi {
    fn is_ready(&self) -> bool {
        self.ingestor.gate.is_open(Protocol::Http)
    }

    fn build_router(&self) -> Router {
        let ingestor = self.ingestor.clone();
        let get_health = async move || Json(ingestor.get_health(MAX_PROBLEMS_PER_KIND));
        Router::new().route("/v1/inputs/health", get(get_health))
    }

    fn is_ingest_path(&self, path: &str) -> bool {
        events::find_protocol(path).is_some()
    }

    fn ingest_request<'a>(
        &'a self,
        request: Request,
        tokens: &'a Tokens,
        authorization: &'a ConnectionAuthorization,
    ) -> ResponseFuture<'a> {
        Box::pin(async move {
            let protocol = events::find_protocol(request.uri().path()).expect("an ingest path");
            let content_type =
                (protocol == Protocol::Otlp).then(|| request.headers().get(CONTENT_TYPE).cloned());
            let response = async {
                let request = tokens
                    .admit_request(request, Permission::Ingest, authorization)
                    .await?;
                events::ingest_request(&self.ingestor, &self.jobs, protocol, request).await
            };
            let mut response = response.await.into_response();
            if !response.status().is_success()
                && let Some(content_type) = content_type
            {
                response = otlp::convert_error(content_type.as_ref(), response).await;
            }
            events::count_refusal(&self.ingestor, response.status());
            response
        })
    }
}
