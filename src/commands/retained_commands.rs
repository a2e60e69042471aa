//! Remembers which commands of an operator its revocation has retained.
//!
//! A key that revokes itself keeps only what all its revocations retain, so that a thief cannot add
//! to it, and so does a key whose history is voided.
//! A repeat at a cut-off server must therefore also retain the commands that this server lacks.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::Context;
use hmesh_credentials::write_text_file;
use hmesh_identity::PublicKey;
use hmesh_proto::Position;

/// One hidden file in each of some directories.
pub struct RetainedCommands {
    directories: Vec<PathBuf>,
    file_name: String,
}

impl RetainedCommands {
    pub fn new(directories: &[PathBuf], revoked_key: PublicKey) -> Self {
        Self {
            directories: directories.to_vec(),
            file_name: format!(".retained-{revoked_key}.json"),
        }
    }

    /// Holds only the key's revocations of other keys, which are all that `--void-history` retains.
    pub fn for_revocations(directories: &[PathBuf], revoked_key: PublicKey) -> Self {
        Self {
            file_name: format!(".retained-revocations-{revoked_key}.json"),
            ..Self::new(directories, revoked_key)
        }
    }

    /// Whether a revocation of the key was issued from this machine.
    pub fn is_stored(&self) -> bool {
        (self.directories.iter()).any(|directory| directory.join(&self.file_name).exists())
    }

    /// Returns the union of `positions` and the stored ones.
    pub fn merge_positions(&self, positions: Vec<Position>) -> anyhow::Result<Vec<Position>> {
        let mut union = BTreeSet::from_iter(positions);
        for directory in &self.directories {
            let path = directory.join(&self.file_name);
            let stored: anyhow::Result<Vec<Position>> = match std::fs::read(&path) {
                Ok(bytes) => serde_json::from_slice(&bytes).map_err(Into::into),
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                Err(error) => Err(error.into()),
            };
            union.extend(stored.with_context(|| format!("cannot read {}", path.display()))?);
        }
        Ok(Vec::from_iter(union))
    }

    /// Fails only if no directory is writable.
    pub fn store_positions(&self, positions: &[Position]) -> anyhow::Result<()> {
        let json = serde_json::to_string(positions)?;
        let results = self.directories.iter().map(|directory| {
            anyhow::ensure!(
                directory.is_dir(),
                "{} is not a directory",
                directory.display()
            );
            write_text_file(directory, &self.file_name, json.clone())
                .context("cannot write the retained commands")
        });
        results.reduce(Result::or).unwrap_or(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use hmesh_identity::{NodeId, SiteId};
    use hmesh_proto::{LogId, Stream};

    use super::*;

    #[test]
    fn a_repeat_retains_the_first_revocation_s_commands_from_either_directory() {
        let root = tempfile::tempdir().unwrap();
        let [missing, issued] = [root.path().join("missing"), root.path().to_owned()];
        let [first, second] = [1, 2].map(|epoch| Position {
            log: LogId {
                site: SiteId(0),
                stream: Stream::Control,
                origin: NodeId(1),
                epoch,
            },
            sequence: 1,
        });
        let key = PublicKey([1; 32]);
        let commands = RetainedCommands::new(&[missing, issued.clone()], key);
        commands.store_positions(&[first]).unwrap();
        for (key, expected) in [
            (key, vec![first, second]),
            (PublicKey([2; 32]), vec![second]),
        ] {
            let commands = RetainedCommands::new(std::slice::from_ref(&issued), key);
            assert_eq!(commands.merge_positions(vec![second]).unwrap(), expected);
        }
    }
}
