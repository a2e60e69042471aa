//! Bearer tokens and what each permits.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Json};
use base64::prelude::{BASE64_STANDARD, Engine};
use hmesh_alerts::{ApiError, UserName};
use parking_lot::RwLock;
use serde_json::{Value, json};

use super::blocks::{COMMANDS_PATH, FIREWALL_PATHS};
use super::discard::discard_request;
use crate::config::{HttpConfig, Token, UserRole};

const ADMIN_TOKEN_FILE_NAME: &str = "admin.token";

/// A class of requests. The admin token has all of them.
#[derive(Clone, Copy)]
pub enum Permission {
    /// Sending events.
    Ingest,
    /// Reading the blocks in force.
    ReadBlocks,
    /// Reading alerts, scores and status.
    Read,
    /// Changing incidents and mutes.
    Annotate,
    /// Blocking and unblocking.
    Block,
    /// Operators' commands.
    Admin,
}

struct Account {
    name: String,
    role: UserRole,
    may_block: bool,
    /// Compares in constant time.
    token_hash: blake3::Hash,
}

struct Accounts(Vec<Account>);

impl Accounts {
    fn load(config: &HttpConfig, data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(ADMIN_TOKEN_FILE_NAME);
        let admin_token = match &config.admin_token {
            Some(token) => token.clone(),
            None => read_or_create_token(&path).with_context(|| path.display().to_string())?,
        };
        Self::new(config, &admin_token)
    }

    fn new(config: &HttpConfig, admin_token: &Token) -> anyhow::Result<Self> {
        let shared_tokens = [
            ("admin", UserRole::Admin, Some(admin_token)),
            ("read", UserRole::Read, config.read_token.as_ref()),
            ("ingest", UserRole::Ingest, config.ingest_token.as_ref()),
        ];
        let build_account = |name: &str, role, token: &Token| Account {
            name: name.to_owned(),
            role,
            may_block: role == UserRole::Admin,
            token_hash: blake3::hash(token.as_str().as_bytes()),
        };
        let mut accounts: Vec<Account> = (shared_tokens.into_iter())
            .filter_map(|(name, role, token)| Some(build_account(name, role, token?)))
            .collect();
        for user in &config.users {
            let (name, limit) = (user.name.trim(), UserName::MAX_CHARACTERS);
            ensure!(
                (1..=limit).contains(&name.chars().count()),
                "[[http.user]] name {name:?} must have 1 to {limit} characters"
            );
            let mut account = build_account(name, user.role, &user.token);
            ensure!(
                !user.may_block || matches!(user.role, UserRole::Analyst | UserRole::Admin),
                "[[http.user]] {name:?} has may_block, which needs the role analyst"
            );
            account.may_block |= user.may_block;
            for other in &accounts {
                ensure!(
                    other.name != name,
                    "[[http.user]] name {name:?} is already in use"
                );
                ensure!(
                    other.token_hash != account.token_hash,
                    "[[http.user]] {name:?} has the same token as {:?}",
                    other.name
                );
            }
            accounts.push(account);
        }
        Ok(Self(accounts))
    }

    fn find_account(
        &self,
        headers: &HeaderMap,
        permission: Permission,
    ) -> Result<&Account, ApiError> {
        let hash = match get_credentials(headers, "bearer") {
            Some(token) => Some(blake3::hash(token.as_bytes())),
            None if matches!(permission, Permission::ReadBlocks) => {
                find_firewall_token(headers).map(|token| blake3::hash(&token))
            }
            None => None,
        };
        let mut accounts = (self.0.iter())
            .filter(|account| Some(account.token_hash) == hash)
            .peekable();
        if accounts.peek().is_none() {
            let message = "missing or wrong token: send the header `Authorization: Bearer TOKEN`";
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, message));
        }
        let (roles, requirement): (&[UserRole], _) = match permission {
            Permission::Ingest => (&[UserRole::Ingest], "ingest_token"),
            Permission::ReadBlocks => (
                &[UserRole::Firewall, UserRole::Read, UserRole::Analyst],
                "read_token or a firewall's token",
            ),
            Permission::Block => (&[], "admin_token or the token of an analyst with may_block"),
            Permission::Read => (&[UserRole::Read, UserRole::Analyst], "read_token"),
            Permission::Annotate => (&[UserRole::Analyst], "admin_token or an analyst's token"),
            Permission::Admin => (&[], "admin_token"),
        };
        accounts
            .find(|account| {
                account.role == UserRole::Admin
                    || roles.contains(&account.role)
                    || matches!(permission, Permission::Block) && account.may_block
            })
            .ok_or_else(|| {
                ApiError::new(
                    StatusCode::FORBIDDEN,
                    format!("this request needs the {requirement}"),
                )
            })
    }
}

/// Fails if two accounts of `config` conflict.
pub fn check_accounts(config: &HttpConfig) -> anyhow::Result<()> {
    let unused_token =
        Token::try_from(hex::encode(rand::random::<[u8; 16]>())).map_err(anyhow::Error::msg)?;
    Accounts::new(config, config.admin_token.as_ref().unwrap_or(&unused_token)).map(drop)
}

/// The accepted tokens. Its clones share them, so that a reload reaches open connections.
#[derive(Clone)]
pub struct Tokens(Arc<RwLock<Arc<Accounts>>>);

impl Tokens {
    /// Reads the tokens of `config` and of `data_directory`.
    pub fn load(config: &HttpConfig, data_directory: &Path) -> anyhow::Result<Self> {
        let accounts = Accounts::load(config, data_directory)?;
        Ok(Self(Arc::new(RwLock::new(accounts.into()))))
    }

    /// Applies `config` to later requests. An error leaves the previous tokens in use.
    pub fn reload(&self, config: &HttpConfig, data_directory: &Path) -> anyhow::Result<()> {
        *self.0.write() = Accounts::load(config, data_directory)?.into();
        Ok(())
    }

    /// Returns `request` if its token has `permission`, and otherwise discards its body. A request
    /// other than for ingest gains a [`UserName`].
    pub async fn admit_request(
        &self,
        mut request: Request,
        permission: Permission,
        authorization: &ConnectionAuthorization,
    ) -> Result<Request, ApiError> {
        let accounts = self.0.read().clone();
        match accounts.find_account(request.headers(), permission) {
            Ok(_) if matches!(permission, Permission::Ingest) => {}
            Ok(account) => {
                _ = request
                    .extensions_mut()
                    .insert(UserName(account.name.clone()))
            }
            Err(error) => {
                discard_request(request).await;
                return Err(error);
            }
        }
        authorization.0.store(true, Ordering::Relaxed);
        Ok(request)
    }
}

/// Answers `GET /v1/users`.
pub async fn list_users(
    State((tokens, is_console)): State<(Tokens, bool)>,
    Extension(UserName(name)): Extension<UserName>,
) -> Json<Value> {
    let accounts = tokens.0.read();
    let users =
        (accounts.0.iter()).map(|account| json!({"name": account.name, "role": account.role, "may_block": is_console && account.may_block}));
    Json(json!({"current_user": name, "users": Vec::from_iter(users)}))
}

/// A request extension that records whether any request of the connection was authorized.
#[derive(Clone, Default)]
pub struct ConnectionAuthorization(Arc<AtomicBool>);

impl ConnectionAuthorization {
    /// Returns whether a request of this connection had a valid token.
    pub fn is_granted(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Middleware that requires the [`Permission`] for the request's method and path.
pub async fn authorize_request(
    State(tokens): State<Tokens>,
    Extension(authorization): Extension<ConnectionAuthorization>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let permission = match (request.method().is_safe(), request.uri().path()) {
        (true, path) if FIREWALL_PATHS.contains(&path) => Permission::ReadBlocks,
        (true, _) => Permission::Read,
        (false, path) if path.starts_with("/v1/incidents/") => Permission::Annotate,
        (false, COMMANDS_PATH) => Permission::Block,
        (false, _) => Permission::Admin,
    };
    let request = tokens
        .admit_request(request, permission, &authorization)
        .await?;
    Ok(next.run(request).await)
}

/// Many firewalls cannot send a bearer token. Returns the API key of a CrowdSec bouncer, or the
/// password of basic authentication.
fn find_firewall_token(headers: &HeaderMap) -> Option<Vec<u8>> {
    if let Some(key) = headers.get("x-api-key") {
        return Some(key.as_bytes().to_vec());
    }
    let pair = BASE64_STANDARD
        .decode(get_credentials(headers, "basic")?)
        .ok()?;
    Some(pair.splitn(2, |byte| *byte == b':').nth(1)?.to_vec())
}

fn get_credentials<'a>(headers: &'a HeaderMap, expected_scheme: &str) -> Option<&'a str> {
    let (scheme, token) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme
        .eq_ignore_ascii_case(expected_scheme)
        .then(|| token.trim())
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
