//! Rules with `respond`, unblocks of their entities, and annotations in the response logs.

use hmesh_correlate::RuleSource;
use hmesh_identity::SiteId;
use hmesh_proto::{Audience, BlockTable};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{AutomaticBlock, FinalResponses};
use crate::host::Input;
use crate::workload::EPOCH_MS;
use crate::world::World;
use crate::{Action, Command, HostIndex, RuleKind, Scenario};

/// The rules with `respond`, and the duration of their blocks. The shortest ends during a run.
pub const RESPONDING_RULES: [(RuleKind, i64); 4] = [
    (RuleKind::RiskScore, 4 * 3_600_000),
    (RuleKind::EventCount, 3_600_000),
    (RuleKind::ValueCount, 40_000),
    (RuleKind::SiteLocal, 3_600_000),
];
const UNBLOCK_COUNT: usize = 6;
const ANNOTATION_COUNT: usize = 8;

impl Scenario {
    /// Gives some rules `respond`, and adds unblocks of attacked entities and annotations at any host.
    pub fn add_responses(mut self) -> Self {
        self.has_responses = true;
        let mut rng = ChaCha8Rng::seed_from_u64(!self.seed);
        let events = self
            .actions
            .iter()
            .flat_map(|(time_ms, action)| match action {
                Action::Send(_, events) | Action::SendLines(_, events, _) => {
                    Vec::from_iter(events.iter().map(|event| (*time_ms, *event)))
                }
                _ => Vec::new(),
            });
        let events = events
            .filter(|(_, event)| RESPONDING_RULES.iter().any(|(rule, _)| *rule == event.rule));
        let events = events.choose_multiple(&mut rng, UNBLOCK_COUNT + ANNOTATION_COUNT);
        for (index, (time_ms, event)) in events.into_iter().enumerate() {
            let server = rng.random_range(self.topology.get_hosts());
            let (rule, entity) = (event.rule, event.entity);
            if index < UNBLOCK_COUNT {
                self.add_command(time_ms, server, Command::UnblockEntity { rule, entity });
                continue;
            }
            let is_console = index % 2 == 0;
            let signer = if is_console {
                self.topology.get_console()
            } else {
                server
            };
            let vessel = (self
                .topology
                .get_nodes()
                .filter(|node| is_console || *node == server))
            .filter(|node| self.topology.is_on_vessel(*node))
            .choose(&mut rng)
            .filter(|_| rng.random_bool(0.7))
            .map(|node| self.topology.get_site(node));
            self.add_command(time_ms, signer, Command::Annotate { vessel });
        }
        self
    }

    /// Returns `sources` with the keys `respond`, if this scenario has them.
    pub(crate) fn insert_responses(&self, mut sources: Vec<RuleSource>) -> Vec<RuleSource> {
        for (rule, duration_ms) in RESPONDING_RULES.iter().filter(|_| self.has_responses) {
            let (name, text) = (rule.get_name(), &mut sources[0].text);
            let title = format!("title: Simulated {name}\n");
            let key = format!("respond: {{block: {name}, duration: {duration_ms}ms}}\n");
            *text = text.replace(&title, &(title.clone() + &key));
        }
        sources
    }
}

impl World<'_> {
    /// Shares an annotation whose payload is the index of its command.
    pub fn share_annotation(&mut self, server: HostIndex, vessel: Option<usize>) {
        let topology = &self.scenario.topology;
        let audience = vessel.map_or(Audience::Fleet, |site| {
            Audience::Vessel(SiteId::from_name(&topology.format_site_name(site)))
        });
        let index = self.history.commands.len() - 1;
        self.handle_input(server, Input::Annotation(audience, index));
    }

    /// Fills `History::final_responses`.
    pub fn record_final_responses(&mut self) {
        for (index, host) in self.hosts.iter_mut().enumerate() {
            if self.scenario.has_responses
                && host.is_healthy()
                && let Some(process) = &mut host.process
                && let Some(snapshot) = process.mesh.read_blocks()
            {
                let table = BlockTable::new(snapshot, |_| false);
                let blocks = RESPONDING_RULES.iter().flat_map(|(rule, _)| {
                    let blocks = table.iter_blocks(rule.get_name(), EPOCH_MS + self.now_ms);
                    blocks.map(|(value, record)| {
                        let block = AutomaticBlock {
                            alert_id: record
                                .alert
                                .as_ref()
                                .expect("no command blocks it")
                                .id
                                .clone(),
                            end_ms: record.expires_at_ms.expect("it is a block"),
                        };
                        (
                            (*rule, value.parse().expect("an entity is a number")),
                            block,
                        )
                    })
                });
                let annotations = process.mesh.list_shared_annotations().into_iter();
                let payloads = annotations.map(|annotation| annotation.payload.clone());
                let responses = FinalResponses {
                    is_served: process.mesh.has_automatic_blocks(),
                    blocks: blocks.collect(),
                    annotation_indexes: payloads
                        .map(|payload| {
                            usize::from_le_bytes(payload.try_into().expect("it is an index"))
                        })
                        .collect(),
                };
                self.history.final_responses.insert(index, responses);
            }
        }
    }
}
