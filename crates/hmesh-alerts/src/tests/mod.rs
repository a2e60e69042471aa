//! Tests of the store through its HTTP API.

mod alerts;
mod incidents;

use std::path::Path;
use std::sync::Arc;

use serde_json::Value;

use crate::testing::MockMesh;
use crate::{AlertStore, StoreOptions, build_router};

struct TestServer {
    store: AlertStore,
    url: String,
}

impl TestServer {
    async fn start(data_directory: &Path, options: StoreOptions) -> Self {
        let store = AlertStore::open(data_directory, options).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = build_router(store.clone(), Arc::new(MockMesh));
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { store, url }
    }

    async fn start_console() -> (tempfile::TempDir, Self) {
        let directory = tempfile::tempdir().unwrap();
        let server = Self::start(directory.path(), StoreOptions::for_console()).await;
        (directory, server)
    }

    /// Sends a PUT if `body` is given, and otherwise a GET.
    async fn send_request(&self, path: &str, body: Option<Value>) -> (u16, Value) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let url = format!("{}{path}", self.url);
        let request = match body {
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

    /// Returns `field` of each item that `/v1/{collection}?{query}` lists.
    async fn list_field(&self, collection: &str, query: &str, field: &str) -> Vec<Value> {
        let body = self.get_json(&format!("/v1/{collection}?{query}")).await;
        let items = body[collection].as_array().unwrap();
        items.iter().map(|item| item[field].clone()).collect()
    }
}
