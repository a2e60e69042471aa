//! `hmesh retire` and `hmesh revoke`. Like `hmesh rules publish`, each signs a control record with an
//! operator's key and hands it to one node or console, from which it spreads to the fleet.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hmesh_console::{ApiClient, StatusError};
use hmesh_credentials::{Registry, read_credentials, read_identity, record_revocation};
use hmesh_identity::{Credentials, Identity, NodeId, Role, TrustRoot};
use hmesh_proto::{ControlCommand, ControlStatus, Position, sign_control};
use reqwest::{Method, StatusCode};

use super::retained_commands::RetainedCommands;
use super::server::ServerArguments;

/// Long enough for a test and a small transfer by satellite.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the server's status when `is_expected` holds or the timeout ends. Release 0.2 has none.
pub(super) async fn wait_for_status(
    client: &ApiClient,
    is_expected: impl Fn(&ControlStatus) -> bool,
) -> anyhow::Result<Option<ControlStatus>> {
    let deadline = Instant::now() + STATUS_TIMEOUT;
    loop {
        match client.fetch_json("/v1/control/status").await {
            Ok(status) if is_expected(&status) || Instant::now() >= deadline => {
                return Ok(Some(status));
            }
            Ok(_) => tokio::time::sleep(STATUS_POLL_INTERVAL).await,
            Err(error) => {
                let status = error
                    .downcast_ref::<StatusError>()
                    .map(|error| error.status);
                return (status == Some(StatusCode::NOT_FOUND))
                    .then_some(None)
                    .ok_or(error);
            }
        }
    }
}

/// Who signs a control record, and which server receives it.
#[derive(clap::Args)]
pub struct OperatorArguments {
    /// The credentials directory of an operator
    #[arg(long = "operator", env = "HMESH_OPERATOR", value_name = "DIR")]
    pub(super) operator_directory: PathBuf,
    #[command(flatten)]
    pub(super) server: ServerArguments,
}

/// A command that is yet to be signed.
pub struct Submission {
    pub command: ControlCommand,
    /// What is printed when the server has accepted the command.
    pub summary: String,
    /// Replaces the time of the local clock, if that is lower.
    pub min_issue_ms: Option<i64>,
}

impl Submission {
    fn new(command: ControlCommand, summary: String) -> Self {
        Self {
            command,
            summary,
            min_issue_ms: None,
        }
    }
}

impl OperatorArguments {
    /// Runs `command` with the operator's credentials and a client of the server.
    pub(super) fn run_as_operator(
        self,
        command: impl AsyncFnOnce(&Credentials, &ApiClient) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let credentials = read_operator(&self.operator_directory)?;
        (self.server).run_with_client(async |client| command(&credentials, client).await)
    }

    /// Submits the command that `build_command` returns, then prints its summary.
    pub fn submit_command(
        self,
        build_command: impl AsyncFnOnce(&TrustRoot, &ApiClient) -> anyhow::Result<Submission>,
    ) -> anyhow::Result<()> {
        self.run_as_operator(async |credentials, client| {
            let Submission {
                command,
                summary,
                min_issue_ms,
            } = build_command(credentials.trust_root(), client).await?;
            post_command(client, credentials, min_issue_ms, command).await?;
            println!("{summary}");
            warn_unless_spread(client).await;
            Ok(())
        })
    }
}

/// Signs `command`, and returns once the server has it on disk. See [`Submission::min_issue_ms`].
pub(super) async fn post_command(
    client: &ApiClient,
    operator: &Credentials,
    min_issue_ms: Option<i64>,
    command: ControlCommand,
) -> anyhow::Result<()> {
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let issued_at_ms = min_issue_ms.map_or(now_ms, |time_ms| time_ms.max(now_ms));
    let record = sign_control(operator, issued_at_ms, command);
    let request = client.build_request(Method::POST, "/v1/control");
    ApiClient::send(request.body(record)).await.map(drop)
}

/// A server that was revoked while it was cut off cannot know that no peer will accept its commands.
pub(super) async fn warn_unless_spread(client: &ApiClient) {
    let has_peer = |status: &ControlStatus| status.synchronized_peer_count > 0;
    if let Ok(Some(status)) = wait_for_status(client, has_peer).await
        && !has_peer(&status)
    {
        eprintln!(
            "warning: the command is stored here only, and spreads when a peer accepts this server"
        );
    }
}

/// Reads the credentials in `directory`, which must be those of an operator and not expired.
pub(super) fn read_operator(directory: &std::path::Path) -> anyhow::Result<Credentials> {
    let credentials = read_credentials(directory)?;
    check_operator(&credentials, jiff::Timestamp::now().as_millisecond())
        .with_context(|| directory.display().to_string())?;
    Ok(credentials)
}

fn check_operator(credentials: &Credentials, now_ms: i64) -> anyhow::Result<()> {
    let identity = credentials.identity();
    ensure!(
        identity.role == Role::Operator,
        "the certificate has the role {:?}, expected Operator",
        identity.role
    );
    ensure!(identity.expires_ms >= now_ms, "the certificate has expired");
    Ok(())
}

fn is_site_authority(identity: &Identity, trust_root: &TrustRoot) -> anyhow::Result<bool> {
    Ok(trust_root.inspect_certificate(&identity.certificate)?.1)
}

/// The arguments of `hmesh retire`.
#[derive(clap::Args)]
pub struct RetireArguments {
    /// The node's certificate: issued/SITE/NAME.pem in the authority's directory
    certificate: PathBuf,
    /// Retire the node's whole site. This cannot be undone
    #[arg(long)]
    whole_site: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

/// Removes a node from the enrolled members of its site, or its site from the fleet.
pub fn retire_node_or_site(
    RetireArguments {
        certificate,
        whole_site,
        operator,
    }: RetireArguments,
) -> anyhow::Result<()> {
    operator.submit_command(async |trust_root, _| {
        let identity = read_identity(&certificate, trust_root)?;
        ensure!(
            identity.role == Role::Node
                && (whole_site || !is_site_authority(&identity, trust_root)?),
            "{} is not the certificate of a node; use `hmesh revoke` for other keys",
            certificate.display()
        );
        if whole_site {
            let summary = format!("Retired site {}", identity.site_name);
            let site = identity.site;
            return Ok(Submission::new(
                ControlCommand::RetireSite { site },
                summary,
            ));
        }
        let summary = format!("Retired {} of site {}", identity.name, identity.site_name);
        Ok(Submission::new(
            ControlCommand::Retire {
                node: identity.node,
            },
            summary,
        ))
    })
}

/// The arguments of `hmesh revoke`.
#[derive(clap::Args)]
pub struct RevokeArguments {
    /// The certificate of a node, console, operator or site authority: issued/SITE/NAME.pem in the
    /// authority's directory
    certificate: PathBuf,
    /// Also void what the key has signed so far. By default, what its site holds stays valid
    #[arg(long)]
    void_history: bool,
    /// For a site authority: a node that it enrolled, whose history stays valid. Repeatable
    #[arg(long, value_name = "NAME", conflicts_with = "void_history")]
    keep_history_of: Vec<String>,
    /// Revoke an operator or a console at a server that is cut off, although that may undo commands which it lacks
    #[arg(long)]
    force: bool,
    /// The authority that must renew nothing under this key, if CERTIFICATE is not in its directory
    #[arg(long = "ca", env = "HMESH_CA", value_name = "DIR")]
    authority_directory: Option<PathBuf>,
    #[command(flatten)]
    operator: OperatorArguments,
}

/// Revokes a key and keeps the history that the server knows or that its site holds.
pub fn revoke_key(arguments: RevokeArguments) -> anyhow::Result<()> {
    let (mut revoked, mut new_positions) = (None, Vec::new());
    let signer = read_credentials(&arguments.operator.operator_directory)?;
    let directories = [
        arguments.operator.operator_directory.clone(),
        arguments.certificate.with_file_name(""),
    ];
    arguments
        .operator
        .submit_command(async |trust_root, client| {
            let identity = revoked.insert(read_identity(&arguments.certificate, trust_root)?);
            ensure!(
                arguments.keep_history_of.is_empty() || is_site_authority(identity, trust_root)?,
                "--keep-history-of needs the certificate of a site authority"
            );
            let (mut retained, mut origins) = (Vec::new(), Vec::new());
            // No holder can retain a command, so only those that the server knows stay valid.
            let signs_commands = identity.role != Role::Node;
            if signs_commands {
                // This fails at a server that cannot know the key's commands.
                let export = client.fetch_bytes("/v1/control/revocations").await?;
                let cache = RetainedCommands::for_revocations(&directories, identity.public_key);
                let is_upper_bound =
                    arguments.void_history || identity.public_key == signer.identity().public_key;
                // A cut-off vessel may have to revoke a stolen operator key at once, but has no console.
                let needs_all_commands = match identity.role {
                    Role::Console => !arguments.void_history,
                    _ => is_upper_bound,
                };
                if needs_all_commands && !arguments.force && !cache.is_stored() {
                    let status = wait_for_status(client, |status| !status.is_cut_off).await?;
                    ensure!(
                        !status.is_some_and(|status| status.is_cut_off),
                        "the server is cut off, so this may undo the commands of {} that it lacks, even if an earlier \
                         revocation has retained them. Use a connected server, or pass --force",
                        identity.name
                    );
                }
                if !arguments.force && !cache.is_stored() {
                    let status = wait_for_status(client, |status| !status.is_awaiting_refill).await?;
                    ensure!(
                        !status.is_some_and(|status| status.is_awaiting_refill),
                        "the server started with an empty disk, and no peer has refilled it, so this may undo all \
                         commands of {}. Use another server, or pass --force",
                        identity.name
                    );
                }
                let revocations =
                    cache.merge_positions(ControlCommand::list_signed_revocations(
                        trust_root,
                        &export,
                        identity.public_key,
                    )?)?;
                if arguments.void_history {
                    retained.clone_from(&revocations);
                }
                new_positions.push((cache, revocations));
            }
            // No node has such a name. It keeps the list from being an upper bound, while the
            // absence of the authority's own name shows that the other nodes' history is void.
            let own_name = match is_site_authority(identity, trust_root)? {
                true => format!("{}/", identity.name),
                false => identity.name.clone(),
            };
            let own_name = (!arguments.void_history).then_some(&own_name);
            for name in arguments.keep_history_of.iter().chain(own_name) {
                origins.push(NodeId::from_names(&identity.site_name, name));
                let request = client
                    .build_request(Method::GET, "/v1/control/positions")
                    .query(&[("site", &identity.site_name), ("node", name)]);
                retained.extend(
                    ApiClient::send(request)
                        .await?
                        .json::<Vec<Position>>()
                        .await?,
                );
            }
            if signs_commands && !arguments.void_history {
                let cache = RetainedCommands::new(&directories, identity.public_key);
                retained = cache.merge_positions(retained)?;
                new_positions.push((cache, retained.clone()));
            }
            let history = if origins.is_empty() {
                match retained.len() {
                    0 => "its history is void".to_owned(),
                    count => format!("its history is void, except {count} revocations"),
                }
            } else {
                let entry_count: u64 = retained.iter().map(|end: &Position| end.sequence).sum();
                format!(
                    "{entry_count} earlier entries stay valid, and any others that its site holds"
                )
            };
            let summary = format!(
                "Revoked {} of site {}; {history}",
                identity.name, identity.site_name
            );
            let command = ControlCommand::RevokeKeepingHistory {
                node: identity.node,
                public_key: identity.public_key,
                retained,
                site: identity.site,
                origins,
            };
            Ok(Submission::new(command, summary))
        })?;
    for (cache, positions) in new_positions {
        if let Err(error) = cache.store_positions(&positions) {
            eprintln!(
                "warning: a repeat at a cut-off server may undo this key's commands: {error:#}"
            );
        }
    }
    // The authority's directory may be read-only, and the revocation is in force all the same.
    if let Some(identity) = revoked {
        let record_in =
            |directory: PathBuf| Registry::open(&directory)?.record_revocation(&identity);
        let results = (arguments.authority_directory.map(record_in).into_iter())
            .chain([record_revocation(&arguments.certificate, &identity)]);
        for error in results.filter_map(Result::err) {
            eprintln!("warning: `hmesh ca renew` will not know of this revocation: {error}");
        }
    }
    Ok(())
}
