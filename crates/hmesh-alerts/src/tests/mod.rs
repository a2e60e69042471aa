//! Tests of the store through its HTTP API.

mod alerts;
mod cursors;
mod damage;
mod expiry;
mod findings;
mod incidents;
mod mesh_view;
mod migration;
mod outputs;
mod problems;
mod read_errors;
mod reopening;
mod sharing;
mod sharing_convergence;
mod triage;
mod unchecked_pages;

use std::path::Path;
use std::sync::Arc;

use serde_json::{Value, json};

use crate::store::incidents::find_incident_by_sequence;
use crate::testing::MockMesh;
use crate::{AlertStore, AlertStoreOptions, MeshView, UserName, build_router};

const DAY_MS: i64 = 86_400_000;

struct TestServer {
    store: AlertStore,
    url: String,
    client: reqwest::Client,
    /// Stops the server when it is dropped.
    _tasks: tokio::task::JoinSet<std::io::Result<()>>,
}

impl TestServer {
    async fn start(data_directory: &Path, options: AlertStoreOptions) -> Self {
        Self::start_with_mesh(data_directory, options, Arc::new(MockMesh)).await
    }

    async fn start_with_mesh(
        data_directory: &Path,
        options: AlertStoreOptions,
        mesh: Arc<dyn MeshView>,
    ) -> Self {
        let store = AlertStore::open(data_directory, options).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router =
            build_router(store.clone(), mesh).layer(axum::Extension(UserName("kim".to_owned())));
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(axum::serve(listener, router).into_future());
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        Self {
            store,
            url,
            client,
            _tasks: tasks,
        }
    }

    async fn start_console() -> (tempfile::TempDir, Self) {
        let directory = tempfile::tempdir().unwrap();
        let server = Self::start(directory.path(), AlertStoreOptions::for_console()).await;
        (directory, server)
    }

    /// Sends a PUT or POST if `body` is given, and otherwise a GET.
    async fn send_request(&self, path: &str, body: Option<Value>) -> (u16, Value) {
        let client = &self.client;
        let url = format!("{}{path}", self.url);
        let request = match body {
            Some(body) if path.ends_with("/notes") || path.ends_with("/close") => {
                client.post(url).json(&body)
            }
            Some(body) => client.put(url).json(&body),
            None => client.get(url),
        };
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    async fn get_json(&self, path: &str) -> Value {
        let (status, body) = self.send_request(path, None).await;
        assert_eq!(status, 200, "{path}: {body}");
        body
    }

    /// Returns the numeric id of the incident of the alert with `sequence`.
    async fn get_incident_id(&self, sequence: i64) -> i64 {
        let incident =
            (self.store).read(move |connection| find_incident_by_sequence(connection, sequence));
        incident.await.unwrap().map_or(0, |incident| incident.id)
    }

    async fn get_incident(&self, sequence: i64) -> Value {
        let id = self.get_incident_id(sequence).await;
        self.get_json(&format!("/v1/incidents/{id}")).await
    }

    /// Returns the sequence of the first alert of each incident that `/v1/incidents?{query}` lists.
    async fn list_first_sequences(&self, query: &str) -> Vec<Value> {
        let mut sequences = Vec::new();
        for id in self.list_field("incidents", query, "id").await {
            let detail = self
                .get_json(&format!("/v1/incidents/{id}?limit=1000"))
                .await;
            sequences
                .push(detail["alerts"].as_array().unwrap().last().unwrap()["sequence"].clone());
        }
        sequences
    }

    /// Sets the state of the incident of the alert with `sequence`.
    async fn put_state(&self, sequence: i64, state: &str, last_sequence: i64) -> u16 {
        let id = self.get_incident_id(sequence).await;
        let body = json!({"state": state, "last_sequence": last_sequence});
        let path = format!("/v1/incidents/{id}/state");
        self.send_request(&path, Some(body)).await.0
    }

    /// Returns `field` of each item that `/v1/{collection}?{query}` lists.
    async fn list_field(&self, collection: &str, query: &str, field: &str) -> Vec<Value> {
        let body = self.get_json(&format!("/v1/{collection}?{query}")).await;
        let items = body[collection].as_array().unwrap();
        items.iter().map(|item| item[field].clone()).collect()
    }
}
