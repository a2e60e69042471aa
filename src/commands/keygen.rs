//! `hmesh keygen`: creates a private key that never has to leave its host.

use std::path::PathBuf;

use hmesh_credentials::load_or_create_private_key;

/// The arguments of `hmesh keygen`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The credentials directory. A key that is already there is kept
    directory: PathBuf,
}

/// Prints the public key, for `hmesh ca enrol --public-key`.
pub fn run(Arguments { directory }: Arguments) -> anyhow::Result<()> {
    println!("{}", load_or_create_private_key(&directory)?.public_key());
    Ok(())
}
