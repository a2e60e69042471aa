//! What an operator does: publishing rules, revoking keys and retiring nodes.

use std::collections::BTreeMap;

use hmesh_identity::{
    Authority, Credentials, Identity, NEVER_EXPIRES_MS, NodeId, PrivateKey, Role, Subject, Uplink,
};
use hmesh_proto::{BlockList, ControlCommand, Mesh, Renewal, sign_control};
use rand::Rng;

use crate::history::{CommandRecord, Publication, RevokedHost};
use crate::host::Input;
use crate::pack::get_publication_index;
use crate::workload::EPOCH_MS;
use crate::world::World;
use crate::{
    Crash, DiskReplacement, Fault, HostFault, HostIndex, Pack, RuleKind, Target, Topology,
};

/// The field of every [`Command::Block`].
pub const BLOCKED_FIELD: &str = "user.name";

/// One command of the command line.
#[derive(Clone, Copy, Debug)]
pub enum Command {
    /// `hmesh rules publish`, with the key of the operator that is never revoked or of the other.
    PublishRules {
        /// The rules.
        pack: Pack,
        /// Whether [`RevokedKey::Operator`] signs it.
        is_revocable: bool,
    },
    /// `hmesh revoke`.
    Revoke {
        /// Whose certificate is given.
        key: RevokedKey,
        /// Whether `--void-history` is given.
        is_history_void: bool,
    },
    /// `hmesh block` of a user, or without a duration `hmesh unblock`.
    Block {
        /// The number in the user's name.
        user: u8,
        /// The value of `--for`.
        duration_ms: Option<i64>,
        /// The value of `--site`.
        site: Option<usize>,
    },
    /// `hmesh renew` with the fleet's authority, for the first keys of one site. It skips no revoked key, like
    /// a command at a server that lacks the revocation.
    Renew {
        /// The site, which may be the console's.
        site: usize,
        /// The new expiry, in whole seconds.
        expires_ms: i64,
    },
    /// `hmesh unblock` of an entity of a rule with `respond`.
    UnblockEntity {
        /// The rule, whose name is the field.
        rule: RuleKind,
        /// The value.
        entity: u32,
    },
    /// An annotation that the server signs itself.
    Annotate {
        /// The site that gets it, or else the fleet.
        vessel: Option<usize>,
    },
    /// Switches a node off for good, and runs `hmesh retire`.
    RetireNode(HostIndex),
    /// Switches a site off for good, and runs `hmesh retire --whole-site`.
    RetireSite(usize),
}

/// The key in [`Command::Revoke`]. A repeated command revokes the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevokedKey {
    /// The first key of a node or of the console, which keeps running.
    Host(HostIndex),
    /// That of a node which is removed with its disk.
    RemovedHost(HostIndex),
    /// That of one of the two operators.
    Operator,
    /// The authority of a site's [`Topology::delegated_nodes`], which keep running.
    SiteAuthority {
        /// The site.
        site: usize,
        /// The node in `--keep-history-of`.
        kept_node: HostIndex,
    },
}

/// The keys that no host has.
pub struct Office {
    authority: Authority,
    site_authorities: BTreeMap<usize, Authority>,
    /// The second is the revocable one.
    operators: [Credentials; 2],
    /// The first identity of each host.
    identities: Vec<Identity>,
}

impl Office {
    /// Returns the office, and the credentials of each host.
    pub fn enrol_fleet(topology: &Topology, rng: &mut impl Rng) -> (Self, Vec<Credentials>) {
        let authority = Authority::from_seed(rng.random(), "simulation");
        let mut site_authorities = BTreeMap::new();
        let enrol_host = |host: HostIndex| {
            let site = topology.get_site(host);
            let delegate_site = || {
                let (name, uplink) = (topology.format_site_name(site), topology.get_uplink(host));
                let key = PrivateKey::from_seed([site as u8 + 2; 32]);
                (authority.delegate_site(&name, uplink, key, NEVER_EXPIRES_MS))
                    .expect("the fleet's authority has no scope")
            };
            let issuer = match topology.delegated_nodes.contains(&host) {
                true => site_authorities.entry(site).or_insert_with(delegate_site),
                false => &authority,
            };
            topology.issue_credentials(issuer, host, rng.random())
        };
        let credentials = Vec::from_iter(topology.get_hosts().map(enrol_host));
        let operators = [0, 1].map(|index| {
            authority.issue_credentials(
                &format!("operator-{index}"),
                "office",
                Role::Operator,
                Uplink::Terrestrial,
                [index; 32],
                NEVER_EXPIRES_MS,
            )
        });
        let office = Office {
            identities: (credentials.iter().map(Credentials::identity).cloned()).collect(),
            authority,
            site_authorities,
            operators,
        };
        (office, credentials)
    }

    /// Returns the command of `hmesh revoke`, if `mesh` is its server.
    fn build_revocation(
        &self,
        mesh: &mut Mesh,
        key: RevokedKey,
        is_history_void: bool,
    ) -> ControlCommand {
        let identity = match key {
            RevokedKey::Host(host) | RevokedKey::RemovedHost(host) => self.identities[host].clone(),
            RevokedKey::Operator => self.operators[1].identity().clone(),
            RevokedKey::SiteAuthority { site, .. } => (self.authority.trust_root())
                .inspect_certificate(self.site_authorities[&site].certificate())
                .map(|(identity, _)| identity)
                .expect("the fleet's authority has issued it"),
        };
        let kept_names = match key {
            _ if is_history_void => Vec::new(),
            RevokedKey::SiteAuthority { kept_node, .. } => vec![
                self.identities[kept_node].name.clone(),
                format!("{}/", identity.name),
            ],
            _ => vec![identity.name.clone()],
        };
        let site_name = &identity.site_name;
        ControlCommand::RevokeKeepingHistory {
            node: identity.node,
            public_key: identity.public_key,
            retained: (kept_names.iter())
                .flat_map(|name| mesh.get_log_positions(site_name, name))
                .collect(),
            site: identity.site,
            origins: (kept_names.iter())
                .map(|name| NodeId::from_names(site_name, name))
                .collect(),
        }
    }
}

impl World<'_> {
    /// Runs `command` at `server`. The faults that it causes have the `id` of its action, and never end.
    pub fn run_command(&mut self, id: usize, server: HostIndex, command: Command) {
        let (topology, host) = (&self.scenario.topology, &mut self.hosts[server]);
        let is_healthy = host.is_healthy();
        let Some(mesh) = (host.process.as_mut())
            .map(|process| &mut process.mesh)
            .filter(|mesh| is_healthy && mesh.has_newest_pack())
        else {
            return;
        };
        let (mut issued_ms, rules) = (EPOCH_MS + self.now_ms, mesh.get_rules());
        let record = CommandRecord {
            command,
            server,
            time_ms: self.now_ms,
            server_publication_index: get_publication_index(&rules),
            is_acknowledged: false,
        };
        let (mut signer, mut removed_hosts) = (0, 0..0);
        let control_command = match command {
            Command::PublishRules { pack, is_revocable } => {
                signer = usize::from(is_revocable);
                let publications = &mut self.history.publications;
                let sources = pack.build_sources(
                    self.scenario.omitted_rules,
                    self.scenario.has_followers,
                    publications.len(),
                );
                let sources = self.scenario.insert_responses(sources);
                publications.push(Publication {
                    pack,
                    command_index: Some(self.history.commands.len()),
                    is_accepted: false,
                });
                let continuation = hmesh_rules::continue_pack_since(
                    rules.sources(),
                    &sources,
                    issued_ms,
                    mesh.get_confirmed_ms(),
                );
                ControlCommand::PublishRules(continuation.expect("every pack is valid").sources)
            }
            Command::Revoke {
                key,
                is_history_void,
            } => {
                if key == RevokedKey::Operator && !mesh.has_fleet_records() {
                    return;
                }
                let revocation = self.office.build_revocation(mesh, key, is_history_void);
                self.exclude_hosts(id, key, is_history_void);
                revocation
            }
            Command::Block { .. } | Command::UnblockEntity { .. } if !mesh.has_fleet_records() => {
                return;
            }
            Command::UnblockEntity { rule, entity } => {
                issued_ms = issued_ms.max(mesh.find_min_block_issue_ms().unwrap_or(0));
                let list = BlockList::new(rule.get_name(), [&*entity.to_string()]);
                ControlCommand::Unblock(list.expect("it is a name"))
            }
            Command::Annotate { vessel } => {
                self.history.commands.push(record);
                return self.share_annotation(server, vessel);
            }
            Command::Block {
                user,
                duration_ms,
                site,
            } => {
                issued_ms = issued_ms.max(mesh.find_min_block_issue_ms().unwrap_or(0));
                let list = BlockList {
                    // This tells the checks which command a block is from.
                    reason: self.history.commands.len().to_string(),
                    ..BlockList::new(BLOCKED_FIELD, [&*user.to_string()]).expect("it is a name")
                };
                match duration_ms {
                    Some(duration_ms) => ControlCommand::Block {
                        list,
                        expires_at_ms: EPOCH_MS + self.now_ms + duration_ms,
                        site_names: Vec::from_iter(
                            site.map(|site| topology.format_site_name(site)),
                        ),
                    },
                    None => ControlCommand::Unblock(list),
                }
            }
            Command::Renew { site, expires_ms } => {
                let renew_host = |host: HostIndex| {
                    let identity = &self.office.identities[host];
                    let subject = Subject {
                        name: identity.name.clone(),
                        site_name: identity.site_name.clone(),
                        role: identity.role,
                        uplink: identity.uplink,
                    };
                    let certificate = (self.office.authority)
                        .issue_certificate(&subject, &identity.public_key, expires_ms)
                        .expect("the subject has been enrolled");
                    (subject.name, certificate)
                };
                ControlCommand::Renew(Renewal {
                    site_name: topology.format_site_name(site),
                    expires_ms,
                    certificates: topology.get_site_hosts(site).map(renew_host).collect(),
                })
            }
            Command::RetireNode(node) => {
                removed_hosts = node..node + 1;
                let node = self.office.identities[node].node;
                ControlCommand::Retire { node }
            }
            Command::RetireSite(site) => {
                removed_hosts = topology.get_site_hosts(site);
                let site = self.office.identities[removed_hosts.start].site;
                ControlCommand::RetireSite { site }
            }
        };
        for host in removed_hosts {
            self.history.retirements.entry(host).or_insert(self.now_ms);
            self.remove_host(id, host);
        }
        let signed = sign_control(&self.office.operators[signer], issued_ms, control_command);
        self.history.commands.push(record);
        self.handle_input(
            server,
            Input::Control(self.history.commands.len() - 1, signed),
        );
    }

    /// Fills `History::final_block_indexes`.
    pub fn record_final_blocks(&mut self) {
        for (index, host) in self.hosts.iter_mut().enumerate() {
            if host.is_healthy()
                && let Some(process) = &mut host.process
                && let Some(snapshot) = process.mesh.read_blocks()
            {
                let table = hmesh_proto::BlockTable::new(snapshot, |_| false);
                let blocks = table.iter_blocks(BLOCKED_FIELD, EPOCH_MS + self.now_ms);
                let indexes = blocks.map(|(_, record)| record.list.reason.parse().unwrap());
                (self.history.final_block_indexes).insert(index, indexes.collect());
            }
        }
    }

    fn remove_host(&mut self, id: usize, host: HostIndex) {
        let crash = HostFault::Crash(Crash::Kill, Some(DiskReplacement::Empty));
        self.start_fault(id, &Fault::Host(Target::Host(host), crash));
    }

    /// Records which hosts the revocation of `key` affects, and makes them count as failed.
    fn exclude_hosts(&mut self, id: usize, key: RevokedKey, is_history_void: bool) {
        let topology = &self.scenario.topology;
        let hosts = match key {
            RevokedKey::Host(host) | RevokedKey::RemovedHost(host) => vec![(host, is_history_void)],
            RevokedKey::Operator => Vec::new(),
            RevokedKey::SiteAuthority { site, kept_node } => (topology.delegated_nodes)
                .range(topology.get_site_hosts(site))
                .map(|&node| (node, is_history_void || node != kept_node))
                .collect(),
        };
        for (host, is_history_void) in hosts {
            let revocations = &mut self.history.revocations;
            let former = revocations.iter().find(|revoked| revoked.host == host);
            let replaced_ms = former.map(|former| former.replaced_ms);
            revocations.push(RevokedHost {
                host,
                command_index: self.history.commands.len(),
                revoked_ms: self.now_ms,
                is_history_void,
                replaced_ms: replaced_ms.unwrap_or(i64::MAX),
            });
            if replaced_ms.is_some() {
                continue;
            } else if matches!(key, RevokedKey::RemovedHost(_)) {
                self.remove_host(id, host);
            } else {
                // The fleet can no longer use what only this disk holds.
                self.history.disk_losses.push((self.now_ms, host));
                self.start_fault(id, &Fault::Host(Target::Host(host), HostFault::Revoked));
            }
        }
    }

    /// Restarts `index` with a new key, if it has a revoked one.
    pub fn reenrol_host(&mut self, index: HostIndex, keeps_disk: bool) {
        let host = &mut self.hosts[index];
        let is_revoked = |fault: &HostFault| matches!(fault, HostFault::Revoked);
        if !host.has_fault(is_revoked) {
            return;
        }
        host.faults.retain(|_, fault| !is_revoked(fault));
        host.key_index += 1;
        let (topology, key_seed) = (&self.scenario.topology, self.rng.random());
        host.credentials = topology.issue_credentials(&self.office.authority, index, key_seed);
        (self.history.revocations.iter_mut())
            .filter(|revoked| revoked.host == index)
            .for_each(|revoked| revoked.replaced_ms = self.now_ms);
        let replacement = (!keeps_disk).then_some(DiskReplacement::Empty);
        self.crash_host(index, Crash::Kill, replacement);
        (self.network).set_process_state(index, self.hosts[index].get_process_state());
        self.apply_host_faults(index);
        self.record_period(self.now_ms);
    }
}
