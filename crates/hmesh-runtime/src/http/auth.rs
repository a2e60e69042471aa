//! Bearer tokens and what each permits.

use std::borrow::Cow;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::prelude::{BASE64_STANDARD, Engine};
use hmesh_alerts::{ApiError, UserName};
use parking_lot::RwLock;
use serde_json::{Value, json};

use super::audited_requests::{PendingRecord, check_target, describe_request};
use super::blocks::{COMMANDS_PATH, FIREWALL_PATHS};
use super::discard::discard_request;
use crate::audit::AuditTrail;
use crate::config::{HttpConfig, ProxyConfig, Token, UserRole};

const ADMIN_TOKEN_FILE_NAME: &str = "admin.token";
/// No proxy may name these.
const SHARED_ACCOUNT_NAMES: [&str; 3] = ["admin", "read", "ingest"];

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

#[derive(Clone)]
struct Account {
    name: String,
    role: UserRole,
    may_block: bool,
    /// Compares in constant time.
    token_hash: Option<blake3::Hash>,
}

struct Accounts {
    accounts: Vec<Account>,
    proxy: Option<ProxyConfig>,
}

/// A refused request, with its user if that is known.
type Refusal = (ApiError, Option<String>);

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
        let build_account = |name: &str, role, token: Option<&Token>| Account {
            name: name.to_owned(),
            role,
            may_block: role == UserRole::Admin,
            token_hash: token.map(|token| blake3::hash(token.as_str().as_bytes())),
        };
        let mut accounts: Vec<Account> = (shared_tokens.into_iter())
            .filter_map(|(name, role, token)| Some(build_account(name, role, Some(token?))))
            .collect();
        for user in &config.users {
            let (name, limit) = (user.name.trim(), UserName::MAX_CHARACTERS);
            ensure!(
                (1..=limit).contains(&name.chars().count()),
                "[[http.user]] name {name:?} must have 1 to {limit} characters"
            );
            ensure!(
                user.token.is_some() || config.proxy.is_some(),
                "[[http.user]] {name:?} needs a token, unless [http.proxy] is set"
            );
            let mut account = build_account(name, user.role, user.token.as_ref());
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
                    account.token_hash.is_none() || other.token_hash != account.token_hash,
                    "[[http.user]] {name:?} has the same token as {:?}",
                    other.name
                );
            }
            accounts.push(account);
        }
        if let Some(proxy) = &config.proxy {
            axum::http::HeaderName::try_from(&proxy.user_header)
                .context("http.proxy.user_header is no header name")?;
            ensure!(!proxy.addresses.is_empty(), "http.proxy.addresses is empty");
        }
        Ok(Self {
            accounts,
            proxy: config.proxy.clone(),
        })
    }

    /// Returns the user that a trusted proxy names in `request`, which has come from `address`.
    fn find_proxy_user(&self, request: &Request, address: IpAddr) -> Option<Cow<'_, Account>> {
        let is_trusted = |listed: &IpAddr| listed.to_canonical() == address.to_canonical();
        let proxy = (self.proxy.as_ref()).filter(|proxy| proxy.addresses.iter().any(is_trusted))?;
        // A proxy that appends would leave the client's own value in place.
        let [name] = Vec::from_iter(request.headers().get_all(&proxy.user_header))[..] else {
            return None;
        };
        let name = str::from_utf8(name.as_bytes()).ok()?.trim();
        if may_be_cross_site(request.headers())
            || SHARED_ACCOUNT_NAMES.contains(&name)
            || !(1..=UserName::MAX_CHARACTERS).contains(&name.chars().count())
        {
            return None;
        }
        let listed = self.accounts.iter().find(|account| account.name == name);
        listed.map(Cow::Borrowed).or_else(|| {
            Some(Cow::Owned(Account {
                name: name.to_owned(),
                role: proxy.role?,
                may_block: proxy.role == Some(UserRole::Admin),
                token_hash: None,
            }))
        })
    }

    /// Whether `headers` have any credentials, so that a refusal is a failed authentication.
    fn has_credentials(&self, headers: &HeaderMap) -> bool {
        let proxy_header = self.proxy.as_ref().map(|proxy| &*proxy.user_header);
        (["authorization", "x-api-key"]
            .into_iter()
            .chain(proxy_header))
        .any(|name| headers.contains_key(name))
    }

    fn find_account(
        &self,
        request: &Request,
        address: IpAddr,
        permission: Permission,
    ) -> Result<Cow<'_, Account>, Refusal> {
        let headers = request.headers();
        let hash = match get_credentials(headers, "bearer") {
            Some(token) => Some(blake3::hash(token.as_bytes())),
            None if matches!(permission, Permission::ReadBlocks) => {
                find_firewall_token(headers).map(|token| blake3::hash(&token))
            }
            None => None,
        };
        let mut accounts = (self.accounts.iter())
            .filter(|account| hash.is_some() && account.token_hash == hash)
            .map(Cow::Borrowed)
            .chain(self.find_proxy_user(request, address))
            .peekable();
        let Some(first_account) = accounts.peek().cloned() else {
            let message = "missing or wrong token: send the header `Authorization: Bearer TOKEN`";
            return Err((ApiError::new(StatusCode::UNAUTHORIZED, message), None));
        };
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
                let message = format!("this request needs the {requirement}");
                let error = ApiError::new(StatusCode::FORBIDDEN, message);
                (error, Some(first_account.name.clone()))
            })
    }
}

/// Whether a page of another site may have caused the request with `headers`. A browser adds the proxy's
/// credentials to that too.
///
/// Over plain HTTP it sends no `Sec-Fetch-Site`, and for an image neither `Origin` nor `Referer`. But
/// another site cannot send the type of JSON without a CORS preflight, which this server never grants.
/// The page sends that type in every request.
fn may_be_cross_site(headers: &HeaderMap) -> bool {
    if let Some(site) = headers.get("sec-fetch-site") {
        return site != "same-origin" && site != "none";
    }
    let is_browser = headers.contains_key(header::ORIGIN)
        || (headers.get(header::USER_AGENT))
            .is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"));
    is_browser
        && (headers.get(header::CONTENT_TYPE))
            .is_none_or(|media_type| media_type != "application/json")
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
        match accounts.find_account(&request, authorization.address, permission) {
            Ok(_) if matches!(permission, Permission::Ingest) => {}
            Ok(account) => {
                _ = request
                    .extensions_mut()
                    .insert(UserName(account.name.clone()))
            }
            Err((error, user)) => {
                let details = describe_request(&request, authorization.address, false);
                match user {
                    Some(user) => {
                        (authorization.audit).record_request(&user, "request_forbidden", details)
                    }
                    None if accounts.has_credentials(request.headers()) => {
                        authorization.audit.record_failure(details)
                    }
                    None => {}
                }
                discard_request(request).await;
                return Err(error);
            }
        }
        authorization.is_granted.store(true, Ordering::Relaxed);
        Ok(request)
    }
}

/// Answers `GET /v1/users`.
pub async fn list_users(
    State((tokens, is_console)): State<(Tokens, bool)>,
    Extension(UserName(name)): Extension<UserName>,
    Extension(authorization): Extension<ConnectionAuthorization>,
    request: Request,
) -> Json<Value> {
    let accounts = tokens.0.read();
    let listed = &accounts.accounts;
    let unlisted = (accounts.find_proxy_user(&request, authorization.address))
        .filter(|account| matches!(account, Cow::Owned(_)));
    let users =
        (listed.iter().chain(unlisted.as_deref())).map(|account| json!({"name": account.name, "role": account.role, "may_block": is_console && account.may_block}));
    Json(json!({"current_user": name, "users": Vec::from_iter(users)}))
}

/// Answers `GET /v1/proxy-user`, from which the page learns whether it needs a token.
pub async fn get_proxy_user(
    State(tokens): State<Tokens>,
    Extension(authorization): Extension<ConnectionAuthorization>,
    request: Request,
) -> Json<Value> {
    let accounts = tokens.0.read();
    let account = accounts.find_proxy_user(&request, authorization.address);
    Json(json!({"user": account.as_ref().map(|account| &account.name)}))
}

/// A request extension with the connection's client, and whether any of its requests was authorized.
#[derive(Clone)]
pub struct ConnectionAuthorization {
    address: IpAddr,
    audit: AuditTrail,
    is_granted: Arc<AtomicBool>,
}

impl ConnectionAuthorization {
    pub(super) fn new(address: IpAddr, audit: AuditTrail) -> Self {
        Self {
            address,
            audit,
            is_granted: Arc::default(),
        }
    }

    /// Returns whether a request of this connection had a valid token.
    pub fn is_granted(&self) -> bool {
        self.is_granted.load(Ordering::Relaxed)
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
        (true, _) | (false, hmesh_alerts::VALUES_PATH) => Permission::Read,
        (false, path) if path.starts_with("/v1/incidents/") => Permission::Annotate,
        (false, COMMANDS_PATH) => Permission::Block,
        (false, _) => Permission::Admin,
    };
    let request = tokens
        .admit_request(request, permission, &authorization)
        .await?;
    let (audit, address) = (&authorization.audit, authorization.address);
    let record = (request.extensions().get())
        .and_then(|UserName(user)| PendingRecord::begin(audit, &request, address, user));
    let response = match check_target(&request) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    if let Some(record) = record {
        record.finish(response.status());
    }
    Ok(response)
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
