//! `hmesh keygen`: creates a private key that never has to leave its host.

use std::path::PathBuf;

use hmesh_credentials::{KEY_FILE, generate_private_key, read_private_key, write_private_key};

/// The arguments of `hmesh keygen`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The credentials directory. A key that is already there is kept
    directory: PathBuf,
}

/// Prints the public key, for `hmesh ca enrol --public-key`.
pub fn run(Arguments { directory }: Arguments) -> anyhow::Result<()> {
    if !directory.join(KEY_FILE).exists() {
        write_private_key(&directory, &generate_private_key())?;
    }
    println!("{}", read_private_key(&directory)?.public_key());
    Ok(())
}
