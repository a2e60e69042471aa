//! What `--check` tests of a [`crate::Service`]. It changes no file, so it can run beside the process.

use std::path::Path;

use anyhow::{Context, ensure};
use hmesh_identity::{Identity, Role};

use crate::config::HttpConfig;
use crate::data_directory::check_recorded_fleet;
use crate::driver::get_unix_ms;
use crate::http::check_http_config;
use crate::service::{load_credentials, load_rules};

/// Fails if a service would refuse these settings, or if its certificate has expired.
pub fn check_service(
    role: Role,
    credentials_directory: &Path,
    data_directory: &Path,
    rules_directory: Option<&Path>,
    http: &HttpConfig,
) -> anyhow::Result<Identity> {
    let credentials = load_credentials(credentials_directory, role)?;
    let identity = credentials.identity();
    ensure!(
        identity.expires_ms > get_unix_ms(),
        "the certificate in {} expired at {}",
        credentials_directory.display(),
        jiff::Timestamp::from_millisecond(identity.expires_ms)?
    );
    load_rules(rules_directory)?;
    check_recorded_fleet(data_directory, credentials.trust_root())
        .with_context(|| format!("data directory {}", data_directory.display()))?;
    check_http_config(http)?;
    Ok(identity.clone())
}
