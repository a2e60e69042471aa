//! `hmesh renew`: issues the certificates that expire soon again, and sends them through the mesh.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hmesh_console::ApiClient;
use hmesh_credentials::{Registry, read_credentials, write_text_file};
use hmesh_identity::{Identity, Role};
use hmesh_proto::{ControlCommand, Renewal, import_revocations};

use super::ca::{DEFAULT_VALIDITY_DAYS, print_identities};
use super::control::{OperatorArguments, post_command, wait_for_status, warn_unless_spread};

/// In the authority's directory, the site and the expiry of each renewal that a server has accepted.
const SENT_RENEWALS_FILE: &str = ".sent-renewals.json";

type RenewalKeys = BTreeSet<(String, i64)>;

fn read_sent_renewals(directory: &Path) -> anyhow::Result<RenewalKeys> {
    let path = directory.join(SENT_RENEWALS_FILE);
    let keys: anyhow::Result<_> = match std::fs::read(&path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map_err(Into::into),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(RenewalKeys::new()),
        Err(error) => Err(error.into()),
    };
    keys.with_context(|| format!("cannot read {}", path.display()))
}

/// The arguments of `hmesh renew`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of the fleet's authority, or of a site's. It renews only what it has issued
    #[arg(long = "ca", env = "HMESH_CA", value_name = "DIR")]
    authority_directory: PathBuf,
    /// Renew the certificates that expire within this time, such as 180d
    #[arg(long, value_name = "DURATION")]
    within: jiff::Span,
    /// The validity of the new certificates, from now
    #[arg(long, default_value_t = DEFAULT_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
    /// List the certificates, and renew none
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

/// Returns the certificates of `registry` that expire by `limit_ms`, and the others whose renewal has been sent
/// but is voided or lost. Both omit the revoked and the retired.
async fn list_due_identities(
    registry: &Registry,
    client: &ApiClient,
    limit_ms: i64,
    sent_renewals: &RenewalKeys,
) -> anyhow::Result<(Vec<Identity>, Vec<Identity>)> {
    let export = client.fetch_bytes("/v1/control/revocations").await?;
    let trust = import_revocations(registry.get_trust_root(), &export)?;
    let status = wait_for_status(client, |_| true).await?.unwrap_or_default();
    let retirements =
        (status.retirements).context("the server's release has no renewals; upgrade it")?;
    let mut identities = registry.list_own_identities()?;
    identities.retain(|identity| {
        let key = (identity.site_name.clone(), identity.expires_ms);
        let is_sent = sent_renewals.contains(&key) || status.voided_renewals.contains(&key);
        (identity.expires_ms <= limit_ms || is_sent && !status.renewals.contains(&key))
            && !trust.is_revoked(identity)
            && !retirements.nodes.contains(&identity.node)
            && !retirements.sites.contains(&identity.site)
    });
    Ok((identities.into_iter()).partition(|identity| identity.expires_ms <= limit_ms))
}

/// Returns the new certificates of `due`, and warns of each that the mesh cannot deliver.
fn issue_renewals(
    registry: &Registry,
    due: Vec<Identity>,
    now_ms: i64,
    days: u16,
) -> anyhow::Result<Vec<Identity>> {
    let (mut renewed, expires_ms) = (Vec::new(), now_ms + i64::from(days) * 86_400_000);
    for identity in due {
        let holder = format!("{} of site {}", identity.name, identity.site_name);
        if registry.is_site_authority(&identity) {
            eprintln!("warning: {holder} expires; replace it with `hmesh ca delegate`");
            continue;
        } else if identity.role == Role::Operator || identity.expires_ms < now_ms {
            eprintln!(
                "warning: {holder} is an operator or has expired, so the mesh cannot reach it; use `hmesh ca renew`"
            );
            continue;
        }
        let successor = registry.issue_renewal(&identity, expires_ms)?;
        ensure!(
            successor.is_renewal_of(&identity),
            "the new certificate of {holder} would not outlast the present one: raise --days or lower --within. \
             The certificates of a site authority expire with it"
        );
        renewed.push(successor);
    }
    Ok(renewed)
}

/// Renews each due certificate. The authority records a site's once the server has them, so that a repeat
/// after a failure renews the others.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(arguments.within.is_positive(), "--within must be positive");
    let now = jiff::Timestamp::now();
    let limit = (now.to_zoned(jiff::tz::TimeZone::UTC)).checked_add(arguments.within)?;
    let registry = Registry::open(&arguments.authority_directory)?;
    ensure!(
        read_credentials(&arguments.operator.operator_directory)?.trust_root()
            == registry.get_trust_root(),
        "--ca and --operator belong to different fleets"
    );
    arguments
        .operator
        .run_as_operator(async |operator, client| {
            let limit_ms = limit.timestamp().as_millisecond();
            let mut sent_renewals = read_sent_renewals(&arguments.authority_directory)?;
            let (due, undelivered) =
                list_due_identities(&registry, client, limit_ms, &sent_renewals).await?;
            let mut renewed = issue_renewals(&registry, due, now.as_millisecond(), arguments.days)?;
            renewed.extend(undelivered);
            let get_key = |identity: &Identity| (identity.site_name.clone(), identity.expires_ms);
            renewed.sort_by_key(get_key);
            if arguments.dry_run {
                print_identities(&renewed)?;
                println!("Dry run: nothing was renewed");
                return Ok(());
            }
            for identities in renewed.chunk_by(|left, right| get_key(left) == get_key(right)) {
                let renewal = Renewal {
                    site_name: identities[0].site_name.clone(),
                    expires_ms: identities[0].expires_ms,
                    certificates: (identities.iter())
                        .map(|identity| (identity.name.clone(), identity.certificate.clone()))
                        .collect(),
                };
                post_command(client, operator, None, ControlCommand::Renew(renewal)).await?;
                sent_renewals.insert(get_key(&identities[0]));
                let json = serde_json::to_string(&sent_renewals)?;
                write_text_file(&arguments.authority_directory, SENT_RENEWALS_FILE, json)?;
                (identities.iter()).try_for_each(|identity| registry.record_renewal(identity))?;
            }
            println!("Renewed {} certificates", renewed.len());
            if !renewed.is_empty() {
                warn_unless_spread(client).await;
            }
            Ok(())
        })
}
