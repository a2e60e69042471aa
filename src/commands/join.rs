//! `hmesh join`: enrols this host at an `hmesh ca serve`.

use std::path::PathBuf;

use hmesh_identity::Uplink;
use hmesh_join::{JoinOptions, JoinOutcome, join_fleet};
use hmesh_proto::Address;

/// The arguments of `hmesh join`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `hmesh ca token`
    #[arg(env = "HMESH_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    /// Where `hmesh ca serve` listens
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    server: Address,
    /// A name that the site has not used before
    #[arg(long)]
    name: String,
    /// The directory for node.toml and credentials/. Files that exist are kept
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// Where the node's peers reach it [default: the address from which it reaches the server, and port 7400]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: Option<Address>,
    /// The node's data directory. A relative path starts at --output
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_directory: PathBuf,
}

fn parse_address(text: &str) -> Result<Address, String> {
    text.to_owned().try_into()
}

/// Joins, and prints what the node will contact.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let JoinOutcome {
        identity,
        config_path,
        mesh,
    } = join_fleet(&JoinOptions {
        // An error of clap would print the token.
        token: arguments.token.parse()?,
        server: arguments.server,
        name: arguments.name,
        address: arguments.address,
        output_directory: arguments.output_directory,
        data_directory: arguments.data_directory,
    })?;
    let (name, site, path) = (identity.name, identity.site_name, config_path.display());
    let Some(mesh) = mesh else {
        println!("{name} is enrolled in site {site}. {path} is unchanged.");
        return Ok(());
    };
    let peer_count = mesh.peers.iter().filter(|peer| peer.name != name).count();
    let seed_count: usize = mesh.sites.iter().map(|site| site.seeds.len()).sum();
    println!(
        "{name} is enrolled in site {site}. Wrote {path}: peers {peer_count}, seeds {seed_count}."
    );
    if seed_count == 0 && identity.uplink == Uplink::Satellite {
        eprintln!(
            "warning: no seed of a shore site is known, so this node cannot dial the shore: add one to mesh.sites"
        );
    }
    Ok(())
}
