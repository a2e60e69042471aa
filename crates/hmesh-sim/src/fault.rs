//! The faults, and how each starts and ends.

use std::collections::BTreeSet;

use hmesh_proto::Roles;
use hmesh_store::FileSystem;
use hmesh_store::file_system::UnsyncedWrites;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::host::Host;
use crate::network::{Cut, Saturation};
use crate::timeline::{HostCondition, Period};
use crate::world::World;
use crate::{CutDirection, Event, HostIndex, Impairment};

/// An alert store commits asynchronously, so a crash loses the alerts of this last interval.
pub const ALERT_COMMIT_MS: i64 = 50;

/// Something that goes wrong for a while.
#[derive(Clone, Debug)]
pub enum Fault {
    /// A fault of one machine.
    Host(Target, HostFault),
    /// Drops packets between these hosts and all others. Cuts may overlap.
    Cut(BTreeSet<HostIndex>, CutDirection),
    /// Drops all packets between two disjoint groups of hosts, which still reach all others.
    CutBetween(BTreeSet<HostIndex>, BTreeSet<HostIndex>),
    /// Loses, duplicates and reorders packets everywhere.
    Impair(Impairment),
    /// Saturates the CPUs of these hosts, which still answer probes. The entries that they send,
    /// receive or both are late by this many milliseconds, and other messages by a twentieth of it.
    Saturate(BTreeSet<HostIndex>, CutDirection, i64),
    /// Limits the link of a shore site in each direction. Its nodes still count as connected.
    ThinLink {
        /// The index of the site.
        site: usize,
        /// The rate.
        kbit_s: i64,
    },
}

/// Selects a host when the fault starts. A role selects a random node that has it, if any does.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// This host.
    Host(HostIndex),
    /// The root of a broadcast tree.
    TreeRoot,
    /// The gateway of a vessel.
    Gateway,
    /// The shore end of a vessel's uplink.
    UplinkPeer,
    /// A mirror of another site.
    Mirror,
    /// An owner of ring partitions.
    RingOwner,
    /// A ring owner of this event's key.
    KeyOwner(Event),
}

impl Target {
    pub(crate) const ROLES: [Target; 5] = [
        Self::TreeRoot,
        Self::Gateway,
        Self::UplinkPeer,
        Self::Mirror,
        Self::RingOwner,
    ];
}

/// A fault of one machine.
#[derive(Clone, Copy, Debug)]
pub enum HostFault {
    /// Stops the process, which starts again when the fault ends.
    Crash(Crash, Option<DiskReplacement>),
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Writes fail with `ENOSPC`.
    FullDisk,
    /// Syncs fail, and the bytes that they cover never reach the device.
    FailingSync,
    /// Syncs take up to 3 s.
    SlowDisk,
    /// Other programs take most of the processor, so messages take time to handle, during which all other inputs wait.
    /// The host still counts as healthy.
    SlowProcessor {
        /// The speed. An entry has about 12 bytes.
        bytes_per_ms: usize,
    },
    /// The process is stopped again and again, and runs for 30 ms in between. It still counts as healthy.
    Stutter {
        /// The length of each stop.
        stop_ms: i64,
    },
    /// Inverts one random byte of a random file. The end of the fault does not repair it.
    CorruptByte,
    /// Files that the node cannot delete take a share of its disk budget, if it has one.
    UsedBudget {
        /// The share. From 80 a node deletes what it may, and from 90 it counts as failed.
        percent: u64,
    },
    /// The process keeps running with a revoked key.
    Revoked,
    /// The wall clock jumps, and jumps back when the fault ends.
    ClockOffset {
        /// The size of the first jump.
        offset_ms: i64,
    },
}

/// How a process stops.
#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// SIGKILL. The page cache survives.
    Kill,
    /// A power loss that drops all unsynced writes.
    DropWrites,
    /// A power loss that keeps random parts of them.
    TearWrites,
}

/// What a crashed host's disk is replaced with.
#[derive(Clone, Copy, Debug)]
pub enum DiskReplacement {
    /// An empty disk.
    Empty,
    /// The last backup.
    Backup,
}

impl World<'_> {
    /// Starts `fault`. `id` identifies it in `end_fault`.
    pub fn start_fault(&mut self, id: usize, fault: &Fault) {
        match fault {
            Fault::Cut(side, direction) => {
                let cut = Cut {
                    hosts: side.clone(),
                    peers: None,
                    direction: *direction,
                };
                self.network.paths.cuts.insert(id, cut);
            }
            Fault::CutBetween(hosts, peers) => {
                let cut = Cut {
                    hosts: hosts.clone(),
                    peers: Some(peers.clone()),
                    direction: CutDirection::Both,
                };
                self.network.paths.cuts.insert(id, cut);
            }
            Fault::Saturate(hosts, direction, delay_ms) => {
                let saturation = Saturation {
                    hosts: hosts.clone(),
                    direction: *direction,
                    delay_ms: *delay_ms,
                };
                self.network.paths.saturations.insert(id, saturation);
            }
            Fault::Impair(impairment) => {
                self.network.paths.impairments.insert(id, *impairment);
            }
            Fault::ThinLink { site, kbit_s } => {
                self.network.paths.thin_links.insert(id, (*site, *kbit_s));
            }
            Fault::Host(target, fault) => {
                let Some(host) = self.select_host(*target) else {
                    return;
                };
                tracing::info!(id, host, "fault target");
                self.hosts[host].faults.insert(id, *fault);
                match *fault {
                    HostFault::Crash(crash, replacement) => {
                        self.crash_host(host, crash, replacement)
                    }
                    HostFault::CorruptByte => self.corrupt_disk(host),
                    HostFault::SlowProcessor { .. } | HostFault::Stutter { .. } => {
                        (self.history.slow_periods).push((id, host, self.now_ms..i64::MAX))
                    }
                    _ => {}
                }
                self.apply_host_faults(host);
            }
        }
        self.record_period(self.now_ms);
    }

    pub fn end_fault(&mut self, id: usize) {
        self.network.paths.cuts.remove(&id);
        self.network.paths.thin_links.remove(&id);
        self.network.end_impairment(id);
        for (_, _, period_ms) in (self.history.slow_periods.iter_mut()).filter(|slow| slow.0 == id)
        {
            period_ms.end = self.now_ms;
        }
        if let Some(host) = self
            .hosts
            .iter_mut()
            .position(|host| host.faults.remove(&id).is_some())
        {
            self.apply_host_faults(host);
        }
        self.record_period(self.now_ms);
    }

    fn find_key_owner(&mut self, event: Event) -> Option<HostIndex> {
        let observation = &event.extract_observations(&mut self.extractor)[0];
        let mut facts = Vec::new();
        (self.first_rules).derive_facts(observation, &Default::default(), &mut facts);
        let key = &facts.first()?.contribution.key;
        self.scenario.topology.get_nodes().find(|&node| {
            let Host {
                process,
                credentials,
                ..
            } = &self.hosts[node];
            (process
                .iter()
                .flat_map(|process| process.mesh.get_owners(key).ring_owners))
            .any(|name| name == credentials.identity().name)
        })
    }

    fn select_host(&mut self, target: Target) -> Option<HostIndex> {
        let has_role: fn(Roles) -> bool = match target {
            Target::Host(host) => return Some(host),
            Target::KeyOwner(event) => return self.find_key_owner(event),
            Target::TreeRoot => |roles| roles.tree_root,
            Target::Gateway => |roles| roles.gateway,
            Target::UplinkPeer => |roles| !roles.uplink_sites.is_empty(),
            Target::Mirror => |roles| !roles.mirrored_sites.is_empty(),
            Target::RingOwner => |roles| roles.owned_partition_count > 0,
        };
        let nodes = self.scenario.topology.get_nodes();
        nodes
            .filter(|&node| {
                self.hosts[node]
                    .process
                    .as_ref()
                    .is_some_and(|process| has_role(process.mesh.get_roles()))
            })
            .choose(&mut self.rng)
    }

    pub fn crash_host(
        &mut self,
        index: HostIndex,
        crash: Crash,
        replacement: Option<DiskReplacement>,
    ) {
        if index == self.scenario.topology.get_console() {
            self.console_store.crash_store(replacement);
        }
        let host = &mut self.hosts[index];
        host.process = None;
        host.alert_indexes
            .retain(|&index| self.history.alerts[index].time_ms < self.now_ms - ALERT_COMMIT_MS);
        match crash {
            Crash::Kill => host.disk.kill_process(),
            Crash::DropWrites => host.disk.lose_power(UnsyncedWrites::Drop),
            Crash::TearWrites => host.disk.lose_power(UnsyncedWrites::Tear {
                seed: self.rng.random(),
            }),
        }
        let (snapshot, alert_indexes) = match replacement {
            None => return,
            Some(DiskReplacement::Empty) => Default::default(),
            Some(DiskReplacement::Backup) => host.backup.clone(),
        };
        host.disk.restore_snapshot(&snapshot);
        host.alert_indexes = alert_indexes;
        self.history.disk_losses.push((self.now_ms, index));
    }

    fn corrupt_disk(&mut self, index: HostIndex) {
        let host = &mut self.hosts[index];
        let names = host
            .disk
            .list_files("")
            .expect("listing cannot fail in memory");
        if let Some(name) = names.choose(&mut self.rng)
            && let Ok(length @ 1..) = host.disk.get_length(name)
        {
            let offset = self.rng.random_range(0..length);
            tracing::info!(name, offset, length, "corrupting a byte");
            host.disk
                .corrupt_byte(name, offset)
                .expect("the offset is in the file");
            host.is_corrupt = true;
            if name.starts_with("segment-") {
                self.history.corruptions.push((self.now_ms, index));
            }
            self.history.disk_losses.push((self.now_ms, index));
        }
    }

    /// Puts a host's disk and process into the state that its active faults determine.
    pub fn apply_host_faults(&mut self, index: HostIndex) {
        let _span = self.enter_span(index);
        let host = &mut self.hosts[index];
        host.disk
            .set_sync_failing(host.has_fault(|fault| matches!(fault, HostFault::FailingSync)));
        let is_full = host.has_fault(|fault| matches!(fault, HostFault::FullDisk));
        host.disk.set_capacity(
            is_full.then(|| host.disk.get_used_bytes() + self.rng.random_range(0..500)),
        );
        if self.rng.random() {
            host.disk.evict_page_cache();
        }
        if host.process.is_none() && !host.has_fault(|fault| matches!(fault, HostFault::Crash(..)))
        {
            let config = (self.scenario.topology).build_config(index, host.retention_ms);
            let reported = match index == self.scenario.topology.get_console() {
                true => self.console_store.open_store().get_coverage(),
                false => host.list_reported(&self.history),
            };
            host.start_process(
                self.now_ms,
                config,
                self.first_rules.clone(),
                self.scenario.store_options,
                reported,
                self.rng.random(),
            );
            self.history
                .disk_losses
                .extend(host.is_corrupt.then_some((self.now_ms, index)));
        }
        let budget_mib = self.scenario.topology.disk_budgets_mib.get(index);
        let external_bytes =
            (u64::from(*budget_mib.unwrap_or(&0)) << 20) * host.get_used_budget_percent() / 100;
        if let Some(process) = &mut host.process {
            process.mesh.set_external_bytes(external_bytes);
        }
        self.network
            .set_process_state(index, host.get_process_state());
        let deferred_inputs = host
            .process
            .as_mut()
            .map(|process| std::mem::take(&mut process.deferred_inputs));
        for input in deferred_inputs.into_iter().flatten() {
            self.handle_input(index, input);
        }
    }

    pub fn record_period(&mut self, start_ms: i64) {
        let paths = &self.network.paths;
        let hosts = self.hosts.iter().map(|host| HostCondition {
            is_healthy: host.is_healthy(),
            is_over_budget: host.is_over_budget(),
            clock_offset_ms: host.get_clock_offset_ms(),
            retention_ms: (host.process.as_ref())
                .map_or(host.retention_ms, |process| process.retention_ms),
        });
        let is_network_impaired = !paths.impairments.is_empty();
        let periods = &mut self.history.timeline.0;
        // A process may have read its clock during a period without a length.
        periods.pop_if(|last| {
            let mut pairs = last.hosts.iter().zip(hosts.clone());
            last.start_ms == start_ms
                && pairs.all(|(former, host)| former.clock_offset_ms == host.clock_offset_ms)
        });
        periods.push(Period {
            start_ms,
            hosts: hosts.collect(),
            cuts: paths.cuts.values().cloned().collect(),
            is_network_impaired,
            is_saturated: !paths.saturations.is_empty(),
        });
    }
}
