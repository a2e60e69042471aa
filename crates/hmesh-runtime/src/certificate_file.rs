//! Keeps the file of the mesh certificate and the certificate in use the same, after a renewal of either.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use hmesh_credentials::{read_credentials, store_renewed_certificate};

use crate::driver::MeshHandle;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Writes each certificate that the mesh installs to `credentials_directory`. It never completes.
pub async fn store_renewals(mesh: MeshHandle, credentials_directory: PathBuf) {
    loop {
        mesh.wait_for_renewal().await;
        for attempt in 1u64.. {
            let (identity, directory) = (
                mesh.run_query(|mesh| mesh.get_identity()),
                credentials_directory.clone(),
            );
            let expires_ms = identity.expires_ms;
            let store = move || store_renewed_certificate(&directory, &identity);
            let Ok(result) = tokio::task::spawn_blocking(store).await else {
                return;
            };
            mesh.run_query(|mesh| mesh.set_certificate_unsaved(result.is_err()));
            match result {
                Ok(()) => {
                    tracing::info!(expires_ms, "renewed the mesh certificate");
                    break;
                }
                Err(error) if attempt.is_power_of_two() => {
                    tracing::error!(%error, "cannot save the renewed mesh certificate, which is in use")
                }
                Err(_) => {}
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Makes the mesh use the certificate in `credentials_directory`, if that renews the one in use.
pub fn reload_certificate(mesh: &MeshHandle, credentials_directory: &Path) -> anyhow::Result<()> {
    let (stored, used) = (
        read_credentials(credentials_directory)?,
        mesh.run_query(|mesh| mesh.get_identity()),
    );
    let stored = stored.identity();
    ensure!(
        *stored == *used
            || used.is_renewal_of(stored)
            || mesh.install_certificate(&stored.certificate),
        "the certificate in {} has another name, key or issuer, which needs a restart",
        credentials_directory.display()
    );
    Ok(())
}
