//! `hmesh join`.

use std::fs::Permissions;
use std::io::{Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hmesh_credentials::{
    CERTIFICATE_FILE, load_or_create_private_key, read_credentials, write_credentials,
};
use hmesh_identity::{Credentials, Identity, PrivateKey, TrustRoot};
use hmesh_proto::{Address, MeshConfig};

use crate::messages::{Application, Grant, MAX_REPLY_BYTES, PATH, Reply, Request, encode_message};
use crate::server::CONNECTION_TIMEOUT;
use crate::token::Token;

const CONFIG_FILE: &str = "node.toml";
const CREDENTIALS_DIRECTORY: &str = "credentials";
const DEFAULT_MESH_PORT: u16 = 7400;
const MAX_REFUSAL_CHARACTERS: usize = 500;

/// The arguments of [`join_fleet`].
pub struct JoinOptions {
    /// From `hmesh ca token`.
    pub token: Token,
    /// Where `hmesh ca serve` listens.
    pub server: Address,
    /// The node's name.
    pub name: String,
    /// Where the node's peers reach it. By default, the address from which it reaches `server`.
    pub address: Option<Address>,
    /// Receives the configuration file and the credentials.
    pub output_directory: PathBuf,
    /// The node's `data_directory`.
    pub data_directory: PathBuf,
}

/// The result of [`join_fleet`].
pub struct JoinOutcome {
    /// The node's certificate.
    pub identity: Identity,
    /// The node's configuration file.
    pub config_path: PathBuf,
    /// The settings that were written to it; `None` if it existed.
    pub mesh: Option<MeshConfig>,
}

/// Creates whichever of the key, the certificate and the configuration file is missing.
pub fn join_fleet(options: &JoinOptions) -> anyhow::Result<JoinOutcome> {
    let directory = options.output_directory.join(CREDENTIALS_DIRECTORY);
    let config_path = options.output_directory.join(CONFIG_FILE);
    let stored = (directory.join(CERTIFICATE_FILE).exists())
        .then(|| read_credentials(&directory))
        .transpose()?;
    if let Some(stored) = &stored {
        let (identity, trust_root) = (stored.identity(), stored.trust_root());
        ensure!(
            identity.name == options.name && trust_root.public_key() == options.token.fleet_key,
            "{} belongs to {} of the fleet {}, and is never overwritten",
            directory.display(),
            identity.name,
            trust_root.fleet_name()
        );
        if config_path.exists() {
            return Ok(JoinOutcome {
                identity: identity.clone(),
                config_path,
                mesh: None,
            });
        }
    }
    let private_key = load_or_create_private_key(&directory)?;
    let server = String::from(options.server.clone());
    let address = match &options.address {
        Some(address) => address.clone(),
        None => SocketAddr::new(find_local_ip(&server)?, DEFAULT_MESH_PORT).into(),
    };
    let is_undialable = |address: SocketAddr| address.ip().is_unspecified() || address.port() == 0;
    ensure!(
        !address.get_socket_address().is_some_and(is_undialable),
        "peers cannot dial the address {}",
        String::from(address.clone())
    );
    let grant = request_grant(options, &server, &private_key, address.clone())?;
    let credentials = Credentials::new(
        TrustRoot::new(grant.fleet_certificate)?,
        &grant.certificate,
        private_key,
    )?;
    ensure!(
        credentials.trust_root().public_key() == options.token.fleet_key,
        "{server} serves another fleet than the token's"
    );
    if stored.is_none() {
        write_credentials(&directory, &credentials)?;
    }
    let mesh: MeshConfig =
        toml::from_str(&grant.mesh).context("the server's [mesh] table is invalid")?;
    let is_new = !config_path.exists();
    if is_new {
        let text = format_config(&options.data_directory, address, &mesh)?;
        write_config(&options.output_directory, &config_path, &text)
            .with_context(|| format!("cannot write {}", config_path.display()))?;
    }
    Ok(JoinOutcome {
        identity: credentials.identity().clone(),
        config_path,
        mesh: is_new.then_some(mesh),
    })
}

fn find_local_ip(server: &str) -> anyhow::Result<IpAddr> {
    let stream =
        TcpStream::connect(server).with_context(|| format!("cannot connect to {server}"))?;
    Ok(stream.local_addr()?.ip().to_canonical())
}

fn request_grant(
    options: &JoinOptions,
    server: &str,
    private_key: &PrivateKey,
    address: Address,
) -> anyhow::Result<Grant> {
    let token_key = options.token.get_private_key();
    let application = Application {
        authority_key: options.token.authority_key,
        token_key: token_key.public_key(),
        node_key: private_key.public_key(),
        name: options.name.clone(),
        address,
        nonce: rand::random(),
    };
    let request = Request::new(application, &token_key, private_key);
    let client = reqwest::blocking::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .timeout(CONNECTION_TIMEOUT)
        .build()?;
    let response = (client
        .post(format!("http://{server}{PATH}"))
        .body(encode_message(&request))
        .send())
    .with_context(|| format!("no reply from {server}"))?;
    let (status, mut body) = (response.status(), Vec::new());
    response.take(MAX_REPLY_BYTES).read_to_end(&mut body)?;
    // Anybody may have written a refusal, so it must not control the terminal.
    let reason = String::from_iter(
        String::from_utf8_lossy(&body)
            .chars()
            .filter(|character| !character.is_control())
            .take(MAX_REFUSAL_CHARACTERS),
    );
    ensure!(
        status != reqwest::StatusCode::FORBIDDEN,
        "{server} refused: {reason}"
    );
    ensure!(
        status.is_success(),
        "{server} answered {status}; is it an `hmesh ca serve`?"
    );
    (postcard::from_bytes::<Reply>(&body).ok())
        .and_then(|reply| reply.verify(&request.application))
        .with_context(|| format!("the reply of {server} is not signed by the token's authority"))
}

/// Leaves out the settings that have their default, so that a later release can change those.
fn format_config(
    data_directory: &Path,
    address: Address,
    mesh: &MeshConfig,
) -> anyhow::Result<String> {
    let defaults = toml::Table::try_from(MeshConfig::default())?;
    let mut mesh = toml::Table::try_from(mesh)?;
    mesh.retain(|key, value| defaults.get(key) != Some(value));
    let data_directory = toml::Value::try_from(data_directory)?;
    let mut config = toml::toml! {
        data_directory = data_directory
        credentials_directory = CREDENTIALS_DIRECTORY
        mesh = mesh
    };
    let address = String::from(address);
    let (_, port) = address.rsplit_once(':').expect("an address has a port");
    if port != DEFAULT_MESH_PORT.to_string() {
        let listen = format!("[::]:{port}");
        config.insert("network".into(), toml::toml! { listen = listen }.into());
    }
    Ok(toml::to_string(&config)?)
}

/// The file holds no secret, and the service's user must read it.
fn write_config(directory: &Path, path: &Path, text: &str) -> std::io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.as_file()
        .set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    std::fs::File::open(directory)?.sync_all()
}
