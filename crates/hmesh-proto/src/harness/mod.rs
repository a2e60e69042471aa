//! A few real [`Mesh`] values on virtual time, for this crate's tests and fuzz targets.
//!
//! Unlike the simulator, which injects faults below the protocol, this harness sees the private
//! wire types. A misbehaving peer is an ordinary host whose messages a test filters or extends.

mod fixtures;
mod network;
mod saved_index;
mod storage;

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_correlate::{Contribution, Key, Observation};
use hmesh_identity::{Credentials, Identity, Role};

pub use self::fixtures::*;
pub use self::network::{FactsHeader, Interface, Payload, get_address};
use self::network::{Filter, Network};
pub use self::storage::MemoryStorage;
use crate::encoding::encode;
use crate::fleet::directory::is_shore_node;
use crate::placement::compute_role_key;
use crate::{
    Coverage, Mesh, MeshConfig, Now, Output, PeerConfig, Position, RequestId, SiteConfig,
    VerdictOutcome,
};

/// Hosts are numbered site by site in role order, so a site's first host is the root of its tree
/// and, on a vessel, the gateway. The console is last.
pub type HostIndex = usize;

pub struct Host {
    pub credentials: Credentials,
    pub storage: MemoryStorage,
    pub filters: Vec<Filter>,
    pub config: MeshConfig,
    pub interface: Interface,
    /// The error of the wall clock.
    pub clock_offset_ms: i64,
    /// While this is set, no sync completes, and no alert is committed.
    pub is_disk_stalled: bool,
    /// The latest outcome of each verdict.
    pub outcomes: BTreeMap<Position, VerdictOutcome>,
    /// The node of each alert id that was reported to have a single source.
    pub single_sources: BTreeMap<String, String>,
    pub lookup_answers: BTreeMap<RequestId, Option<crate::LookupAnswer>>,
    mesh: Option<Mesh>,
}

pub struct Fleet {
    pub hosts: Vec<Host>,
    pub console: HostIndex,
    pub network: Network,
    pub now: Now,
    archive_count: usize,
}

impl Fleet {
    /// Starts a console and sites of the given names and node counts, and waits until they connect.
    pub fn start(sites: &[(&str, usize)]) -> Fleet {
        let mut fleet = Fleet::create(sites);
        fleet.start_hosts();
        fleet
    }

    /// Like [`Fleet::create`], with three archives in each site. Its hosts from the fourth on are leaves.
    pub fn create_with_leaves(sites: &[(&str, usize)]) -> Fleet {
        let mut fleet = Fleet::create(sites);
        fleet.archive_count = crate::placement::REPLICA_COUNT;
        fleet.configure_hosts();
        fleet
    }

    pub fn start_with_leaves(sites: &[(&str, usize)]) -> Fleet {
        let mut fleet = Fleet::create_with_leaves(sites);
        fleet.start_hosts();
        fleet
    }

    pub fn start_hosts(&mut self) {
        (0..=self.console).for_each(|host| self.restart_host(host));
        self.run_for(8000);
    }

    /// Like [`Fleet::start`], but starts no host.
    pub fn create(sites: &[(&str, usize)]) -> Fleet {
        let issue_site = |&(site, node_count): &(&str, usize)| {
            let mut nodes: Vec<_> = (0..node_count)
                .map(|index| {
                    issue_credentials(&AUTHORITY, &format!("{site}-{index}"), site, Role::Node)
                })
                .collect();
            nodes.sort_by_key(|node| compute_role_key(node.identity().node));
            nodes
        };
        let console = issue_credentials(&AUTHORITY, "console", "office", Role::Console);
        let hosts: Vec<Host> = (sites.iter().flat_map(issue_site).chain([console]))
            .enumerate()
            .map(|(index, credentials)| Host {
                credentials,
                config: MeshConfig::default(),
                interface: Interface::new(index),
                storage: MemoryStorage::default(),
                filters: Vec::new(),
                clock_offset_ms: 0,
                is_disk_stalled: false,
                outcomes: BTreeMap::new(),
                single_sources: BTreeMap::new(),
                lookup_answers: BTreeMap::new(),
                mesh: None,
            })
            .collect();
        let mut fleet = Fleet {
            console: hosts.len() - 1,
            hosts,
            network: Network::default(),
            archive_count: MeshConfig::default().archive_count,
            now: Now {
                monotonic_ms: 0,
                unix_ms: START_MS,
            },
        };
        fleet.configure_hosts();
        fleet
    }

    /// Configures the present addresses. Every shore node that other sites can dial is a seed.
    pub fn configure_hosts(&mut self) {
        for host in 0..=self.console {
            self.hosts[host].config = self.build_config(host);
        }
    }

    fn build_config(&self, host: HostIndex) -> MeshConfig {
        let mut config = MeshConfig {
            archive_count: self.archive_count,
            ..MeshConfig::default()
        };
        for peer in 0..self.console {
            let (identity, interface) = (self.get_identity(peer), &self.hosts[peer].interface);
            let address = interface.site_address.into();
            let is_seed = is_shore_node(identity) && interface.is_open;
            if identity.site == self.get_identity(host).site {
                let name = identity.name.clone();
                config.peers.push(PeerConfig { name, address });
            }
            config.sites.push(SiteConfig {
                name: identity.site_name.clone(),
                uplink: identity.uplink,
                seeds: Vec::from_iter(is_seed.then_some(interface.public_address.into())),
            });
        }
        config
    }

    pub fn stop_host(&mut self, host: HostIndex) {
        self.hosts[host].mesh = None;
        self.network.remove_routes(host);
    }

    /// Runs `action` while `host` gets no input. Its connections end without notice to it.
    pub fn pause_host(&mut self, host: HostIndex, action: impl FnOnce(&mut Fleet)) {
        let mesh = self.hosts[host].mesh.take();
        self.network.remove_routes(host);
        action(self);
        self.hosts[host].mesh = mesh;
    }

    pub fn restart_host(&mut self, host: HostIndex) {
        self.stop_host(host);
        self.hosts[host].mesh = Some(Mesh::new(
            self.hosts[host].config.clone(),
            self.hosts[host].credentials.clone(),
            RULES.clone(),
            Box::new(self.hosts[host].storage.clone()),
            Coverage::default(),
            blake3::hash(&encode(&(host, self.now.monotonic_ms))).into(),
            self.read_clock(host),
        ));
    }

    fn read_clock(&self, host: HostIndex) -> Now {
        Now {
            unix_ms: self.now.unix_ms + self.hosts[host].clock_offset_ms,
            ..self.now
        }
    }

    pub fn get_identity(&self, host: HostIndex) -> &Identity {
        self.hosts[host].credentials.identity()
    }

    pub fn get_mesh(&mut self, host: HostIndex) -> &mut Mesh {
        self.hosts[host].mesh.as_mut().expect("the host is running")
    }

    /// Passes an input to the mesh of `host`, and acts on its outputs.
    pub fn apply_input<T>(
        &mut self,
        host: HostIndex,
        input: impl FnOnce(&mut Mesh, Now) -> T,
    ) -> T {
        let now = self.read_clock(host);
        let result = input(self.get_mesh(host), now);
        while let Some(output) = self.get_mesh(host).poll_output(now) {
            match output {
                Output::Network(command) => self.execute_command(host, command),
                Output::Verdict { outcome, .. }
                    if *outcome == VerdictOutcome::RevocationsApplied => {}
                Output::Verdict { position, outcome } => {
                    self.hosts[host].outcomes.insert(position, *outcome);
                }
                Output::LinesRequested { request, keys } => {
                    let lines = keys
                        .iter()
                        .map(|key| Some(format!("host {host} line {}", key.fingerprint)));
                    let answer = crate::LookupAnswer::Lines(lines.collect());
                    self.get_mesh(host).answer_lookup(now, request, answer);
                }
                Output::ApiRequested { .. } => {}
                Output::LookupAnswered { request, answer } => {
                    let answer = answer.map(|answer| *answer);
                    self.hosts[host].lookup_answers.insert(request, answer);
                }
                Output::Acknowledged { result, .. } => result.unwrap(),
                Output::SingleSource { alert_id, node } => {
                    self.hosts[host].single_sources.insert(alert_id, node);
                }
                Output::SingleSourceCleared { alert_id } => {
                    self.hosts[host].single_sources.remove(&alert_id);
                }
                Output::RulesChanged(_) | Output::Command(_) | Output::Announcement { .. } => {}
            }
        }
        if !self.hosts[host].is_disk_stalled {
            self.get_mesh(host).handle_verdicts_committed();
        }
        let Host {
            storage,
            is_disk_stalled,
            ..
        } = &self.hosts[host];
        let pending_sync = (storage.lock_content().pending_sync).take_if(|_| !is_disk_stalled);
        if let Some(token) = pending_sync {
            self.complete_sync(host, token);
        }
        result
    }

    fn complete_sync(&mut self, host: HostIndex, token: crate::SyncToken) {
        self.apply_input(host, |mesh, now| mesh.handle_synced(now, token, Ok(())));
    }

    pub fn submit_contributions(&mut self, host: HostIndex, contributions: Vec<Contribution>) {
        self.submit_observations(
            host,
            &Vec::from_iter(contributions.iter().map(build_observation)),
        );
    }

    /// A host that knows of its revocation logs them all the same, as an intruder with its key would.
    pub fn submit_observations(&mut self, host: HostIndex, observations: &[Observation]) {
        self.apply_input(host, |mesh, now| {
            let mut result = mesh.submit_observations(now, observations);
            if result == Err(crate::SubmitError::KeyRevoked) {
                result = (mesh.origin).handle_submission(&mut mesh.context, observations);
                mesh.route_signals();
            }
            result
        })
        .unwrap();
    }

    pub fn submit_events(&mut self, host: HostIndex, key: &Key, event_ids: Range<u32>) {
        self.submit_contributions(host, build_contributions(key, event_ids));
    }

    /// Advances virtual time.
    pub fn run_for(&mut self, duration_ms: i64) {
        let end_ms = self.now.monotonic_ms + duration_ms;
        loop {
            let (timeout_ms, due_host) = (self.hosts.iter().enumerate())
                .filter_map(|(index, host)| Some((host.mesh.as_ref()?.poll_timeout(), index)))
                .min()
                .unwrap_or((i64::MAX, 0));
            let input = self
                .network
                .inputs
                .first_entry()
                .filter(|input| input.key().0 <= timeout_ms);
            let due_ms = input.as_ref().map_or(timeout_ms, |input| input.key().0);
            self.now.monotonic_ms = due_ms.clamp(self.now.monotonic_ms, end_ms);
            self.now.unix_ms = START_MS + self.now.monotonic_ms;
            if due_ms > end_ms {
                return;
            }
            match input.map(|input| input.remove()) {
                Some((host, input)) => self.apply_input(host, input),
                None => self.apply_input(due_host, Mesh::handle_timeout),
            }
        }
    }
}
