//! The default disk budget, and the files that share it with the mesh's storage.

use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::driver::MeshHandle;

/// The directory of the mesh's storage, which measures itself.
pub(crate) const MESH_DIRECTORY: &str = "mesh";
/// The alert store, the matched lines and the deferred lines may each take this fraction of the budget.
pub const SHARE_DIVISOR: u32 = 8;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);

/// Returns half the size of the file system of `directory`, which need not exist yet.
pub fn compute_default_budget_mib(directory: &Path) -> anyhow::Result<u32> {
    let directory = std::path::absolute(directory)?;
    let existing = directory.ancestors().find(|path| path.exists());
    let statistics = rustix::fs::statvfs(existing.unwrap_or(&directory))?;
    let half_mib = statistics.f_blocks.saturating_mul(statistics.f_frsize) >> 21;
    // Four significant bits, so that like disks give equal budgets, and a size that varies with the
    // free space rarely changes the archives.
    let dropped_bits = half_mib.max(1).ilog2().saturating_sub(3);
    Ok(u32::try_from(half_mib >> dropped_bits << dropped_bits).unwrap_or(u32::MAX))
}

/// Returns the total length of the files under `directory`, except those under `excluded`.
pub fn measure_directory(directory: &Path, excluded: Option<&Path>) -> u64 {
    let entries = walkdir::WalkDir::new(directory).into_iter();
    (entries.filter_entry(|entry| Some(entry.path()) != excluded))
        .filter_map(|entry| entry.ok()?.metadata().ok())
        .filter(|metadata| metadata.is_file())
        .map(|metadata| metadata.len())
        .sum()
}

/// Tells the mesh the size of the rest of `data_directory`. It never completes.
pub async fn report_external_bytes(data_directory: PathBuf, mesh: MeshHandle) {
    let mesh_directory = data_directory.join(MESH_DIRECTORY);
    loop {
        let byte_count = measure_directory(&data_directory, Some(&mesh_directory));
        mesh.run_query(|mesh| mesh.set_external_bytes(byte_count));
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
    }
}
