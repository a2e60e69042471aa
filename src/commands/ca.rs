//! `hmesh ca`: creates authorities and issues certificates. Only `serve` uses the network.

use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Context;
use hmesh_credentials::Registry;
use hmesh_identity::{Identity, PublicKey, Role, Subject, Uplink};
use hmesh_join::{TokenTerms, create_token, serve_joins};
use hmesh_proto::MeshConfig;
use serde::de::{DeserializeOwned, IntoDeserializer};

use super::verify::read_revocations;

pub(super) const DEFAULT_VALIDITY_DAYS: u16 = 1826;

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
    /// Print a token with which nodes of one site can `hmesh join`
    Token(TokenArguments),
    /// Certify the nodes that present a valid token, until it is stopped
    Serve {
        #[command(flatten)]
        authority: AuthorityArguments,
        /// The TCP address, such as [::]:7470
        #[arg(long, value_name = "ADDRESS")]
        listen: SocketAddr,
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
    #[arg(long, default_value_t = DEFAULT_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
}

impl IssueArguments {
    fn get_expiry_ms(&self) -> i64 {
        jiff::Timestamp::now().as_millisecond() + i64::from(self.days) * 86_400_000
    }
}

/// The arguments of `hmesh ca token`.
#[derive(clap::Args)]
pub struct TokenArguments {
    #[command(flatten)]
    authority: AuthorityArguments,
    #[command(flatten)]
    site: SiteArguments,
    /// How many nodes may join with it
    #[arg(long, default_value = "1")]
    uses: NonZeroUsize,
    /// For how long, such as 30m, 12h or 7d
    #[arg(long, value_name = "DURATION", default_value = "1d")]
    expires: jiff::Span,
    /// A node.toml of the site, whose [mesh] table the nodes get. The addresses of nodes that joined are added
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The site accepts no connections from other sites, so its nodes are no seeds
    #[arg(long)]
    outbound_only: bool,
    /// The validity of the certificates
    #[arg(long, default_value_t = DEFAULT_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
}

/// The part of a node's configuration file that a token carries.
#[derive(serde::Deserialize)]
struct MeshSection {
    mesh: MeshConfig,
}

fn print_token(arguments: TokenArguments) -> anyhow::Result<()> {
    anyhow::ensure!(
        arguments.expires.is_positive(),
        "--expires must be positive"
    );
    let directory = &arguments.authority.directory;
    let mesh = match &arguments.config {
        Some(path) => hmesh_runtime::config::read_toml::<MeshSection>(path)?.mesh,
        None => MeshConfig::default(),
    };
    let now = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC);
    let terms = TokenTerms {
        uplink: (arguments.site).resolve_uplink(&Registry::open(directory)?, Role::Node)?,
        site: arguments.site.site_name,
        uses: arguments.uses.get(),
        expires_at: now.checked_add(arguments.expires)?.timestamp(),
        certificate_days: arguments.days,
        is_outbound_only: arguments.outbound_only,
        mesh: MeshConfig {
            advertise: None,
            ..mesh
        },
    };
    let (token, path) = create_token(directory, &terms)?;
    println!("{token}");
    eprintln!(
        "It expires at {:.0}. To cancel it, delete {}.",
        terms.expires_at,
        path.display()
    );
    Ok(())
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
        Command::Token(arguments) => return print_token(arguments),
        Command::Serve { authority, listen } => {
            return hmesh_runtime::run_process(serve_joins(&authority.directory, listen));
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

pub(super) fn print_identities(identities: &[Identity]) -> anyhow::Result<()> {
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
