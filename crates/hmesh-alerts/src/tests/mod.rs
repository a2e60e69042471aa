//! Tests of the store through its HTTP API.

mod alerts;
mod damage;
mod expiry;
mod incidents;
mod mesh_view;
mod migration;
mod read_errors;
mod triage;
mod unchecked_pages;

use std::path::Path;
use std::sync::Arc;

use serde_json::{Value, json};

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

    async fn put_state(&self, id: i64, state: &str, last_sequence: i64) -> u16 {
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
