//! Loopback ports that stay reserved for one cluster while its processes are down.
//!
//! A registry directory has one symbolic link per reserved block of ports, which points to a
//! lease file in the cluster's directory. Deleting that file, or the whole cluster, frees the
//! blocks. Ports that other programs or users hold are found by binding them.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

/// Below Linux's default ephemeral range.
const PORT_RANGE: Range<u16> = 10_240..32_768;
const BLOCK_PORT_COUNT: u16 = 16;

/// Reserves at least `port_count` ports for as long as a new file in `lease_directory` exists.
/// The search starts at `preferred_port`, or else at a random block.
pub(crate) fn reserve_ports(
    lease_directory: &Path,
    port_count: usize,
    preferred_port: Option<u16>,
) -> anyhow::Result<Vec<u16>> {
    let registry = create_registry()?;
    let lock = File::open(&registry)?;
    lock.lock()?;
    fs::create_dir_all(lease_directory)?;
    let lease_path = lease_directory.join(format!("{:016x}", rand::random::<u64>()));
    File::create(&lease_path)?;

    let mut blocks: Vec<u16> = PORT_RANGE.step_by(BLOCK_PORT_COUNT.into()).collect();
    let start_port = preferred_port.unwrap_or_else(|| rand::random_range(PORT_RANGE));
    // An outgoing connection could take a stopped node's port in the ephemeral range.
    let ephemeral = read_ephemeral_range().unwrap_or_default();
    blocks.sort_by_key(|&first_port| {
        let is_ephemeral =
            (first_port..first_port + BLOCK_PORT_COUNT).any(|port| ephemeral.contains(&port));
        (is_ephemeral, first_port < start_port)
    });
    let mut ports = Vec::new();
    for first_port in blocks {
        let block = first_port..first_port + BLOCK_PORT_COUNT;
        let link_path = registry.join(first_port.to_string());
        if ports.len() < port_count && !link_path.exists() && block.clone().all(is_unused) {
            if link_path.is_symlink() {
                fs::remove_file(&link_path)?;
            }
            symlink(&lease_path, &link_path)?;
            ports.extend(block);
        }
    }
    ensure!(
        ports.len() >= port_count,
        "{port_count} ports are needed, but only {} in {PORT_RANGE:?} are free",
        ports.len()
    );
    Ok(ports)
}

/// The path ignores `TMPDIR`, because all of a user's clusters must agree on it.
fn create_registry() -> anyhow::Result<PathBuf> {
    let user_id = rustix::process::geteuid().as_raw();
    let path = PathBuf::from(format!("/tmp/hmesh-ports-{user_id}"));
    let created = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path);
    created.with_context(|| format!("cannot create {}", path.display()))?;
    ensure!(
        path.symlink_metadata()?.uid() == user_id,
        "{} belongs to another user",
        path.display()
    );
    Ok(path)
}

fn read_ephemeral_range() -> Option<Range<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text
        .split_whitespace()
        .map(|bound| bound.parse::<u16>().ok());
    Some(bounds.next()??..bounds.next()??.saturating_add(1))
}

fn is_unused(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_ports_are_skipped_although_nothing_listens_on_them() {
        let directory = tempfile::tempdir().unwrap();
        let first = reserve_ports(&directory.path().join("first"), 20, None).unwrap();
        let second = reserve_ports(&directory.path().join("second"), 20, Some(first[0])).unwrap();
        assert!(second.len() >= 20 && second.iter().all(|port| !first.contains(port)));
    }
}
