//! Join tokens. The authority keeps the terms of each as `tokens/PUBLIC_KEY.toml`, without its secret.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use hmesh_credentials::{Registry, write_text_file};
use hmesh_identity::{PrivateKey, PublicKey, Role, Subject, Uplink};
use hmesh_proto::MeshConfig;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "hmesh1-";
const TOKEN_DIRECTORY: &str = "tokens";

/// What a joining node is given.
#[derive(Clone)]
pub struct Token {
    pub(crate) fleet_key: PublicKey,
    /// The key of the fleet's CA or of a site authority.
    pub(crate) authority_key: PublicKey,
    seed: [u8; 32],
}

impl Token {
    pub(crate) fn get_private_key(&self) -> PrivateKey {
        PrivateKey::from_seed(self.seed)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seed = hex::encode(self.seed);
        write!(
            formatter,
            "{PREFIX}{}{}{seed}",
            self.fleet_key, self.authority_key
        )
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let bytes = (text.trim().strip_prefix(PREFIX)).and_then(|digits| hex::decode(digits).ok());
        let (&[fleet_key, authority_key, seed], []) =
            bytes.as_deref().unwrap_or_default().as_chunks()
        else {
            anyhow::bail!("invalid join token: expected {PREFIX} and 192 hexadecimal digits");
        };
        Ok(Self {
            fleet_key: PublicKey(fleet_key),
            authority_key: PublicKey(authority_key),
            seed,
        })
    }
}

/// What a token permits.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenTerms {
    /// The site of the nodes that join with it.
    pub site: String,
    /// That site's uplink.
    pub uplink: Uplink,
    /// The number of nodes that may join with it.
    pub uses: usize,
    /// When it stops admitting nodes.
    pub expires_at: Timestamp,
    /// The validity of the certificates.
    pub certificate_days: u16,
    /// Whether the site only dials out, so that its nodes are no seeds.
    pub is_outbound_only: bool,
    /// The nodes' `[mesh]` table, before the addresses of those that have joined are added.
    pub mesh: MeshConfig,
}

impl TokenTerms {
    pub(crate) fn build_subject(&self, name: &str) -> Subject {
        Subject {
            name: name.to_owned(),
            site_name: self.site.clone(),
            role: Role::Node,
            uplink: self.uplink,
        }
    }
}

pub(crate) fn get_terms_path(authority_directory: &Path, token_key: PublicKey) -> PathBuf {
    (authority_directory.join(TOKEN_DIRECTORY)).join(format!("{token_key}.toml"))
}

/// Records a new token in `authority_directory`. Returns it, and the file whose deletion cancels it.
pub fn create_token(
    authority_directory: &Path,
    terms: &TokenTerms,
) -> anyhow::Result<(Token, PathBuf)> {
    let registry = Registry::open(authority_directory)?;
    registry.check_site(&terms.build_subject("node"))?;
    let token = Token {
        fleet_key: registry.get_trust_root().public_key(),
        authority_key: registry.get_authority().private_key().public_key(),
        seed: rand::random(),
    };
    let token_key = token.get_private_key().public_key();
    let directory = authority_directory.join(TOKEN_DIRECTORY);
    write_text_file(
        &directory,
        &format!("{token_key}.toml"),
        toml::to_string(terms)?,
    )?;
    Ok((token, get_terms_path(authority_directory, token_key)))
}
