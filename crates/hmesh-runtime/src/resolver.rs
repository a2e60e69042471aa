//! Looks up the host names of peers and seeds, with the system's resolver.

use std::collections::HashMap;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::driver::MeshHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The delay between the lookups of a name doubles from the first to the second, since they may
/// cross a metered link.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));
/// Each lookup occupies a thread, for many seconds while DNS is down.
const MAX_CONCURRENT_LOOKUPS: usize = 16;

/// Resolves the names that the mesh asks for. It never completes.
pub(crate) async fn resolve_names(mesh: MeshHandle) {
    // The time of each name's next lookup, which is `None` while one runs, and the delay after it.
    let mut retries: HashMap<String, (Option<Instant>, Duration)> = HashMap::new();
    let mut lookups = JoinSet::new();
    loop {
        let (names, now) = (
            mesh.run_query(|mesh| mesh.list_names_to_resolve()),
            Instant::now(),
        );
        retries.retain(|name, (due, _)| due.is_none_or(|due| due > now) || names.contains(name));
        for name in names {
            retries.entry(name).or_insert((Some(now), RETRY_DELAYS.0));
        }
        let mut due_names = Vec::from_iter(
            retries
                .iter_mut()
                .filter(|(_, (due, _))| due.is_some_and(|due| due <= now)),
        );
        due_names.sort_by_key(|(_, (due, _))| *due);
        for (name, (due, _)) in due_names
            .into_iter()
            .take(MAX_CONCURRENT_LOOKUPS - lookups.len())
        {
            *due = None;
            let name = name.clone();
            lookups.spawn(async move {
                let addresses = tokio::net::lookup_host(&name).await.map(Vec::from_iter);
                (name, addresses.unwrap_or_default())
            });
        }
        tokio::select! {
            Some(Ok((name, addresses))) = lookups.join_next() => {
                mesh.submit_resolved_name(&name, addresses);
                if let Some((due, delay)) = retries.get_mut(&name) {
                    *due = Some(Instant::now() + *delay);
                    *delay = (*delay * 2).min(RETRY_DELAYS.1);
                }
            }
            () = tokio::time::sleep(POLL_INTERVAL) => {}
        }
    }
}
