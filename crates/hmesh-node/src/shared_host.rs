//! The scheduling of a node on a host that runs hundreds of them (journal/design/shared-disk.md).

use std::time::Duration;

use hmesh_runtime::driver::MeshHandle;
use rand::seq::IteratorRandom;
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const CPU_COUNT: usize = 4;
const CORE_NICE_INCREMENT: i32 = 5;
const PERIPHERY_NICE_INCREMENT: i32 = 10;
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Confines the calling thread, and those that it starts later, to a few random CPUs.
pub(crate) fn restrict_affinity() -> std::io::Result<()> {
    let (allowed, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
    for cpu in cpus.choose_multiple(&mut rand::rng(), CPU_COUNT) {
        chosen.set(cpu);
    }
    Ok(sched_setaffinity(None, &chosen)?)
}

/// Keeps the calling thread's priority below that of the disk threads, and further below while the
/// node is outside its site's core.
pub(crate) async fn adjust_priority(mesh: MeshHandle) {
    let initial_nice = getpriority_process(None).expect("the calling thread exists");
    loop {
        let increment = match mesh.run_query(|mesh| mesh.is_peripheral()) {
            true => PERIPHERY_NICE_INCREMENT,
            false => CORE_NICE_INCREMENT,
        };
        // Linux applies this to the thread alone. It refuses a raise without CAP_SYS_NICE, and a
        // promoted node then keeps its former priority.
        _ = setpriority_process(None, initial_nice + increment);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
