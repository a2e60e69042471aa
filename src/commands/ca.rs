//! `hmesh ca`: creates authorities and issues certificates. It needs no network.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use hmesh_credentials::Registry;
use hmesh_identity::{Identity, PublicKey, Role, Subject, Uplink};
use serde::de::{DeserializeOwned, IntoDeserializer};

use super::verify::read_revocations;

/// The subcommands of `hmesh ca`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the fleet's certificate authority
    Create {
        #[command(flatten)]
        authority: AuthorityArguments,
        /// A short name of the fleet
        #[arg(long)]
        fleet: String,
    },
    /// Issue the certificate of a new node, console or operator
    #[command(alias = "enroll")]
    Enrol {
        #[command(flatten)]
        site: SiteArguments,
        /// A name that the site has not used before
        #[arg(long)]
        name: String,
        /// node, console or operator
        #[arg(long, default_value = "node", value_parser = parse_variant::<Role>)]
        role: Role,
        /// The output of `hmesh keygen`. Without it, a new private key is written to --output
        #[arg(long, value_name = "HEX")]
        public_key: Option<PublicKey>,
        #[command(flatten)]
        issue: IssueArguments,
    },
    /// Issue a certificate again, for the same key and with a new expiry
    Renew {
        /// The old certificate, which may have expired
        certificate: PathBuf,
        /// A current file from GET /v1/control/revocations. Required if another site authority issued the certificate
        #[arg(long, value_name = "FILE")]
        revocations: Option<PathBuf>,
        #[command(flatten)]
        issue: IssueArguments,
    },
    /// Create a site authority, which enrols the nodes of one site without an uplink
    Delegate {
        #[command(flatten)]
        site: SiteArguments,
        #[command(flatten)]
        issue: IssueArguments,
    },
    /// List the certificates that the authority has issued
    List(AuthorityArguments),
}

/// Which authority acts.
#[derive(clap::Args)]
pub struct AuthorityArguments {
    /// The directory of the fleet's authority, or of a site's
    #[arg(long = "ca", env = "HMESH_CA", value_name = "DIR")]
    directory: PathBuf,
}

/// The site of a new certificate.
#[derive(clap::Args)]
pub struct SiteArguments {
    /// The site's name
    #[arg(long = "site", value_name = "SITE")]
    site_name: String,
    /// terrestrial or satellite. Needed for the first node of a site
    #[arg(long, value_parser = parse_variant::<Uplink>)]
    uplink: Option<Uplink>,
}

impl SiteArguments {
    fn resolve_uplink(&self, registry: &Registry, role: Role) -> anyhow::Result<Uplink> {
        self.uplink
            .or(registry.find_uplink(&self.site_name)?)
            .or((role != Role::Node).then_some(Uplink::Terrestrial))
            .with_context(|| {
                format!(
                    "site {:?} is new: pass --uplink terrestrial or --uplink satellite",
                    self.site_name
                )
            })
    }
}

/// The options of every subcommand that issues a certificate.
#[derive(clap::Args)]
pub struct IssueArguments {
    #[command(flatten)]
    authority: AuthorityArguments,
    /// The directory for the issued files
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// The validity. A node whose certificate expires during an outage cannot reconnect
    #[arg(long, default_value_t = 1826, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
}

impl IssueArguments {
    fn get_expiry_ms(&self) -> i64 {
        jiff::Timestamp::now().as_millisecond() + i64::from(self.days) * 86_400_000
    }
}

fn parse_variant<T: DeserializeOwned>(text: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(text.into_deserializer())
}

/// Runs `command`, and prints the certificates that it concerns.
pub fn run(command: Command) -> anyhow::Result<()> {
    let identity = match command {
        Command::Create { authority, fleet } => {
            Registry::create_fleet(&authority.directory, &fleet)?;
            println!(
                "Created the authority of fleet {fleet} in {}. Back it up, and keep it off the collectors.",
                authority.directory.display()
            );
            return Ok(());
        }
        Command::List(authority) => {
            return print_identities(&Registry::open(&authority.directory)?.list_identities()?);
        }
        Command::Enrol {
            site,
            name,
            role,
            public_key,
            issue,
        } => {
            let registry = Registry::open(&issue.authority.directory)?;
            let uplink = site.resolve_uplink(&registry, role)?;
            let subject = Subject {
                name,
                site_name: site.site_name,
                role,
                uplink,
            };
            registry.enrol_subject(
                &subject,
                public_key,
                issue.get_expiry_ms(),
                &issue.output_directory,
            )?
        }
        Command::Renew {
            certificate,
            revocations,
            issue,
        } => {
            let registry = Registry::open(&issue.authority.directory)?;
            let trust = revocations.map(|path| read_revocations(registry.get_trust_root(), &path));
            let is_revoked = (trust.transpose()?)
                .map(|trust| move |identity: &Identity| trust.is_revoked(identity));
            registry.renew_certificate(
                &certificate,
                is_revoked.as_ref().map(|is_revoked| is_revoked as _),
                issue.get_expiry_ms(),
                &issue.output_directory,
            )?
        }
        Command::Delegate { site, issue } => {
            let registry = Registry::open(&issue.authority.directory)?;
            let uplink = site.resolve_uplink(&registry, Role::Node)?;
            registry.delegate_site(
                &site.site_name,
                uplink,
                issue.get_expiry_ms(),
                &issue.output_directory,
            )?
        }
    };
    print_identities(&[identity])
}

fn print_identities(identities: &[Identity]) -> anyhow::Result<()> {
    let mut table = tabwriter::TabWriter::new(std::io::stdout());
    writeln!(table, "SITE\tNAME\tROLE\tUPLINK\tEXPIRES\tPUBLIC KEY")?;
    for Identity {
        site_name,
        name,
        role,
        uplink,
        expires_ms,
        public_key,
        ..
    } in identities
    {
        let kind = format!("{role:?}\t{uplink:?}").to_lowercase();
        let expiry = jiff::Timestamp::from_millisecond(*expires_ms)?.strftime("%F");
        writeln!(table, "{site_name}\t{name}\t{kind}\t{expiry}\t{public_key}")?;
    }
    Ok(table.flush()?)
}
