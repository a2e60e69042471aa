//! `hmesh verify`: checks an exported proof offline.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use hmesh_proto::{MAX_MESSAGE_BYTES, verify_proof};

use super::alerts::format_alert;

/// The arguments of `hmesh verify`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file from "Export proof" or GET /v1/alerts/ID/proof
    file: PathBuf,
    /// A directory that holds the fleet's public certificate, fleet.pem
    #[arg(long, value_name = "DIR")]
    credentials_directory: PathBuf,
    /// The rules that were in use [default: the built-in pack]
    #[arg(long, value_name = "DIR")]
    rules: Option<PathBuf>,
}

/// Prints the alert and its evidence if the proof holds.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let trust_root = hmesh_credentials::read_trust_root(&arguments.credentials_directory)?;
    let rules = hmesh_node::load_rules(arguments.rules.as_deref())?;
    let path = arguments.file.display();
    let mut proof = Vec::new();
    File::open(&arguments.file)
        .and_then(|file| file.take(MAX_MESSAGE_BYTES as u64).read_to_end(&mut proof))
        .with_context(|| format!("cannot read {path}"))?;
    let alert = verify_proof(&trust_root, &proof, Some(&rules))
        .with_context(|| format!("{path} is not a valid proof"))?;
    ensure!(
        alert.verified,
        "{path} is not verified: {}",
        alert.unverified_reason.unwrap_or_default()
    );
    println!("verified: {}", format_alert(&alert));
    for item in &alert.evidence {
        println!(
            "  {}  {}  {}  weight {}",
            item.time,
            item.node,
            item.rule.escape_debug(),
            item.weight
        );
    }
    Ok(())
}
