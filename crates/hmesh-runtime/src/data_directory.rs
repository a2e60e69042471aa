//! Ties a data directory to one fleet. Stored packs, retirements and alerts were verified against
//! that fleet's root certificate, and are not verified again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::ensure;
use hmesh_identity::TrustRoot;
use hmesh_log::Storage;

const ROOT_FILE_NAME: &str = "fleet.crt";
const REMEDY: &str = "Use an empty data_directory, or that fleet's credentials";

/// Fails if `directory` records a fleet other than that of `root`. Returns whether it records one.
pub fn check_recorded_fleet(directory: &Path, root: &TrustRoot) -> anyhow::Result<bool> {
    let text = fs::read_to_string(directory.join(ROOT_FILE_NAME)).unwrap_or_default();
    let Ok(recorded) = TrustRoot::from_pem(&text) else {
        return Ok(false);
    };
    ensure!(
        recorded.public_key() == root.public_key(),
        "it belongs to another fleet: its {ROOT_FILE_NAME} (fleet {:?}) and the credentials (fleet {:?}) have different root keys. {REMEDY}",
        recorded.fleet_name(),
        root.fleet_name()
    );
    Ok(true)
}

/// Records the fleet of a `directory` that is new, was written by release 0.1, or has lost its
/// record. Fails if `storage` has certificates and `root` issued none of them.
pub fn record_fleet(
    directory: &Path,
    root: &TrustRoot,
    storage: &mut impl Storage,
) -> anyhow::Result<()> {
    let coverage = storage.load_coverage();
    let mut certificates = Vec::new();
    for log in coverage.iter_logs() {
        certificates.extend(storage.load_certificate(log)?);
    }
    ensure!(
        certificates.is_empty()
            || (certificates.iter())
                .any(|certificate| root.verify_certificate(certificate).is_ok()),
        "it belongs to another fleet: no member of fleet {:?} signed its logs. {REMEDY}",
        root.fleet_name()
    );
    let path = directory.join(ROOT_FILE_NAME);
    // A full disk must not prevent the start, and the next start checks the logs again.
    if let Err(error) = replace_file(&path, root.certificate().to_pem()?.as_bytes()) {
        tracing::warn!(path = %path.display(), %error, "cannot record the fleet");
    }
    Ok(())
}

/// Writes `path` so that a crash leaves either its previous content or `content`.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = (File::options().write(true).create(true).truncate(true))
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(content)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_replaced_file_is_private_to_its_owner() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(ROOT_FILE_NAME);
        replace_file(&path, b"content").unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
    }
}
