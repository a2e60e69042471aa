//! Bearer tokens and what each permits.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use hmesh_alerts::ApiError;

use super::body::discard_request;
use crate::config::{HttpConfig, Token};

const ADMIN_TOKEN_FILE_NAME: &str = "admin.token";

/// A class of requests. The admin token has all three.
#[derive(Clone, Copy)]
pub enum Permission {
    Ingest,
    Read,
    Admin,
}

/// The hashes of the tokens, which compare in constant time.
#[derive(Clone, Copy)]
pub struct Tokens {
    ingest: Option<blake3::Hash>,
    read: Option<blake3::Hash>,
    admin: blake3::Hash,
}

impl Tokens {
    pub fn load(config: &HttpConfig, data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(ADMIN_TOKEN_FILE_NAME);
        let admin_token = match &config.admin_token {
            Some(token) => token.clone(),
            None => read_or_create_token(&path).with_context(|| path.display().to_string())?,
        };
        let hash_token = |token: &Token| blake3::hash(token.as_str().as_bytes());
        Ok(Self {
            ingest: config.ingest_token.as_ref().map(hash_token),
            read: config.read_token.as_ref().map(hash_token),
            admin: hash_token(&admin_token),
        })
    }

    /// Returns `request` if its token has `permission`, and otherwise discards its body.
    pub async fn admit_request(
        &self,
        request: Request,
        permission: Permission,
        authorization: &ConnectionAuthorization,
    ) -> Result<Request, ApiError> {
        if let Err(error) = self.check_permission(request.headers(), permission) {
            discard_request(request).await;
            return Err(error);
        }
        authorization.0.store(true, Ordering::Relaxed);
        Ok(request)
    }

    fn check_permission(
        &self,
        headers: &HeaderMap,
        permission: Permission,
    ) -> Result<(), ApiError> {
        let hash = get_bearer_token(headers).map(|token| blake3::hash(token.as_bytes()));
        if hash.is_none() || ![self.ingest, self.read, Some(self.admin)].contains(&hash) {
            let message = "missing or wrong token: send the header `Authorization: Bearer TOKEN`";
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
        }
        let (expected, setting) = match permission {
            Permission::Ingest => (self.ingest, "ingest_token"),
            Permission::Read => (self.read, "read_token"),
            Permission::Admin => (None, "admin_token"),
        };
        if hash == expected || hash == Some(self.admin) {
            return Ok(());
        }
        Err(ApiError::new(
            StatusCode::FORBIDDEN,
            format!("this request needs the {setting}"),
        ))
    }
}

/// A request extension that records whether any request of the connection was authorized.
#[derive(Clone, Default)]
pub struct ConnectionAuthorization(Arc<AtomicBool>);

impl ConnectionAuthorization {
    pub fn is_granted(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Middleware. A safe method needs [`Permission::Read`], and any other [`Permission::Admin`].
pub async fn authorize_request(
    State(tokens): State<Tokens>,
    Extension(authorization): Extension<ConnectionAuthorization>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let permission = if request.method().is_safe() {
        Permission::Read
    } else {
        Permission::Admin
    };
    let request = tokens
        .admit_request(request, permission, &authorization)
        .await?;
    Ok(next.run(request).await)
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn read_or_create_token(path: &Path) -> anyhow::Result<Token> {
    let mut file = std::fs::File::options()
        .read(true)
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path)?;
    let mut text = std::io::read_to_string(&file)?;
    if text.is_empty() {
        text = hex::encode(rand::random::<[u8; 24]>());
        writeln!(file, "{text}")?;
        file.sync_all()?;
        tracing::info!(path = %path.display(), "generated the admin token");
    }
    text.trim().to_owned().try_into()
}
