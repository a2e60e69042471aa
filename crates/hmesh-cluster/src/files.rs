//! Private, versioned files in a cluster's directory.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    content: T,
}

/// Atomically replaces `path` with a file that only its owner can read.
pub(crate) fn write_private_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        file.write_all(content)?;
        file.persist(path)?;
        anyhow::Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn write_json(path: &Path, content: impl Serialize) -> anyhow::Result<()> {
    let versioned = Versioned {
        version: FORMAT_VERSION,
        content,
    };
    write_private_file(path, &serde_json::to_vec_pretty(&versioned)?)
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || {
        let Versioned { version, content } = serde_json::from_slice(&std::fs::read(path)?)?;
        ensure!(
            version == FORMAT_VERSION,
            "format version {version} is not supported"
        );
        Ok(serde_json::from_value(content)?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
