//! Turns fuzzer input into well-formed messages. Names are mostly real and signatures mostly valid,
//! so that a message gets past the first checks; numbers favour the limits of their types.

use arbitrary::{Arbitrary, Unstructured};
use hmesh_correlate::{Contribution, Fact, Key};
use hmesh_identity::{Identity, NodeId, SiteId};

use crate::harness::*;
use crate::log::{
    ChunkId, Evaluation, Inventory, Piece, Proof, Settlement, SettlementKind, is_valid_time,
};
use crate::wire::*;
use crate::{Coverage, Entries, LineKey, LogId, Position, RequestId, Stream};

pub struct Generator<'a> {
    pub input: Unstructured<'a>,
    pub fleet: Fleet,
    pub sender: HostIndex,
}

impl<'a> Generator<'a> {
    /// Advances time, restarts a host, or sends one message.
    pub fn run_step(&mut self) {
        let host = self.generate_host();
        match self.generate_value::<u8>() {
            0..32 => {
                let duration_ms = self.choose_value(&[5, 5, 50, 50, 400, 400, 2500, 20_000]);
                self.fleet.run_for(duration_ms);
                self.fleet.get_mesh(host).get_metrics();
                self.fleet.get_mesh(host).get_fleet();
            }
            32 => self.fleet.restart_host(host),
            _ => {
                let endpoints = self.fleet.network.find_endpoints(self.sender, host);
                if let Ok(endpoint) = self.input.choose(&endpoints) {
                    let payload = self.generate_payload();
                    self.fleet.send_payload(*endpoint, payload);
                }
            }
        }
    }

    fn generate_value<T: Arbitrary<'a> + Default>(&mut self) -> T {
        self.input.arbitrary().unwrap_or_default()
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *self.input.choose(values).unwrap()
    }

    /// Returns true for one input in eight.
    fn is_unusual(&mut self) -> bool {
        self.generate_value::<u8>() >= 224
    }

    fn generate_list<T>(&mut self, mut generate_item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.choose_value(&[1, 0, 2, 3]))
            .map(|_| generate_item(self))
            .collect()
    }

    fn generate_number(&mut self) -> u64 {
        match self.generate_value::<u8>() {
            byte @ 0..128 => (byte % 4).into(),
            128..224 => self.generate_value::<u8>().into(),
            _ => self.choose_value(&[
                63,
                64,
                1 << 32,
                (1 << 48) - 1,
                (1 << 54) - 1,
                1 << 63,
                u64::MAX,
            ]),
        }
    }

    fn generate_time(&mut self) -> i64 {
        if self.is_unusual() {
            self.choose_value(&[0, -1, i64::MIN, i64::MAX, -(1 << 47), (1 << 47) - 1])
        } else {
            START_MS
                + i64::from(self.generate_value::<i8>()) * self.choose_value(&[1, 1, 1, 3_600_000])
        }
    }

    fn generate_host(&mut self) -> HostIndex {
        self.input.choose_index(self.fleet.hosts.len()).unwrap()
    }

    fn generate_identity(&mut self) -> Identity {
        let host = if self.generate_value() {
            self.generate_host()
        } else {
            self.sender
        };
        self.fleet.get_identity(host).clone()
    }

    fn generate_site(&mut self) -> SiteId {
        if self.is_unusual() {
            SiteId(self.generate_number() as u32)
        } else {
            self.generate_identity().site
        }
    }

    fn generate_node(&mut self) -> NodeId {
        if self.is_unusual() {
            NodeId(self.generate_number())
        } else {
            self.generate_identity().node
        }
    }

    fn generate_log(&mut self) -> LogId {
        let held: Vec<LogId> = self
            .fleet
            .get_mesh(self.sender)
            .context
            .logs
            .held
            .iter_logs()
            .collect();
        if !held.is_empty() && self.generate_value() {
            return self.choose_value(&held);
        }
        let (stream, epoch) = (
            self.choose_value(&Stream::ALL),
            self.generate_number() % LogId::EPOCH_LIMIT,
        );
        let mut log = build_log_id(&self.fleet.hosts[self.sender].credentials, stream, epoch);
        if self.is_unusual() {
            (log.site, log.origin) = (self.generate_site(), self.generate_node());
        }
        log
    }

    fn generate_position(&mut self) -> Position {
        Position {
            log: self.generate_log(),
            sequence: self.generate_number(),
        }
    }

    fn generate_chunk(&mut self) -> ChunkId {
        ChunkId {
            log: self.generate_log(),
            index: self.generate_number(),
        }
    }

    fn generate_coverage(&mut self) -> Coverage {
        let ranges = self.generate_list(|this| {
            (
                this.generate_log(),
                this.generate_number()..this.generate_number(),
            )
        });
        ranges.into_iter().collect()
    }

    fn generate_key(&mut self) -> Key {
        let mut key = build_key(SMALL_RULE, self.choose_value(&["forged", "honest"]));
        if self.is_unusual() {
            key.entity = self.generate_list(Self::generate_value).into();
        }
        key
    }

    fn generate_contribution(&mut self) -> Contribution {
        let mut contribution =
            build_contributions(&self.generate_key(), [self.generate_number() as u32]).remove(0);
        contribution.time_ms = Some(self.generate_time())
            .filter(|time_ms| is_valid_time(*time_ms))
            .unwrap_or(START_MS);
        if self.is_unusual() {
            contribution.value = self.generate_list(Self::generate_value).into();
        }
        contribution
    }

    fn generate_fact(&mut self) -> Fact {
        let mut position = self.generate_position();
        position.log.stream = self.choose_value(&[Stream::Evidence, Stream::Flood]);
        position.sequence %= 1 << 54;
        Fact {
            contribution: self.generate_contribution(),
            source: position.into(),
        }
    }

    fn generate_settlement_kind(&mut self) -> SettlementKind {
        let (time_ms, oldest_ms) = (self.generate_time(), self.generate_time());
        match self.generate_value::<u8>() % 4 {
            0 => SettlementKind::Inventory(Inventory {
                time_ms,
                complete_ms: oldest_ms,
            }),
            1 => SettlementKind::Receipt {
                certificate: self.generate_identity().certificate,
                signature: self.fleet.hosts[self.sender].credentials.sign(&[]),
            },
            _ => SettlementKind::Evaluation(Evaluation {
                time_ms,
                oldest_ms,
                pack_changed_ms: Some(self.generate_time()),
                shore_sites: Some(self.generate_list(Self::generate_site)),
            }),
        }
    }

    fn generate_retention_message(&mut self, site: SiteId) -> Message {
        match self.generate_value::<u8>() % 5 {
            0 => Message::RequestReceipt(site, self.generate_coverage()),
            1 => Message::Receipt {
                site,
                positions: self.generate_coverage(),
                signature: self.fleet.hosts[self.sender].credentials.sign(&[]),
            },
            2 => Message::QueryNotices {
                site,
                episodes: self.generate_list(Self::generate_value),
            },
            3 if self.generate_value() => {
                Message::SiteRetentions(vec![(site, self.generate_time())])
            }
            3 if self.generate_value() => Message::RequestSubstitute,
            3 if self.generate_value() => Message::MemberList(self.generate_members()),
            3 if self.generate_value() => {
                Message::ReachedSites(self.generate_list(Self::generate_site))
            }
            3 if self.generate_value() => {
                Message::Congestion(match self.generate_value::<u8>() % 5 {
                    0 => crate::wire::CongestionMessage::RequestEcho,
                    3 => crate::wire::CongestionMessage::RequestLinkState,
                    4 => crate::wire::CongestionMessage::LinkState {
                        is_prompt: self.generate_value(),
                    },
                    1 => crate::wire::CongestionMessage::Echo {
                        slack_ms: self.generate_value(),
                    },
                    _ => crate::wire::CongestionMessage::Sites(
                        self.generate_list(Self::generate_site),
                    ),
                })
            }
            3 => Message::NoticeStates {
                site,
                episodes: self.generate_list(Self::generate_value),
            },
            _ => Message::Clock(ClockReport {
                unix_ms: self.generate_time(),
                confirmed_ms: Some(self.generate_time()),
                retention_ms: self.generate_time(),
            }),
        }
    }

    fn generate_piece(&mut self, log: LogId) -> Piece {
        let mut entries = Entries::default();
        match log.stream {
            Stream::Verdict | Stream::Notice => entries.push(&self.generate_verdict()),
            Stream::Settlement => entries.push(
                &Settlement {
                    retained_from_ms: self.generate_time(),
                    settled: self.generate_coverage(),
                    kind: self.generate_settlement_kind(),
                }
                .encode(),
            ),
            _ => entries = encode_contributions(&self.generate_list(Self::generate_contribution)),
        }
        let mut piece = sign_piece(&self.fleet.hosts[self.sender].credentials, log, entries);
        while self.is_unusual() {
            match self.generate_value::<u8>() % 5 {
                0 => piece.offset = self.generate_number() as u8,
                1 => piece.chunk.index = self.generate_number() % ChunkId::INDEX_LIMIT,
                2 => piece.head = None,
                3 => piece.certificate = Some(self.generate_identity().certificate),
                _ => piece
                    .head
                    .iter_mut()
                    .for_each(|head| head.entry_count = self.generate_number() as u8),
            }
        }
        piece
    }

    fn generate_proof(&mut self) -> Proof {
        let positions = self.generate_list(Self::generate_position);
        let mut proof = self
            .fleet
            .get_mesh(self.sender)
            .context
            .logs
            .build_proof(positions);
        let pieces = self.generate_list(|this| {
            let log = LogId {
                stream: Stream::Evidence,
                ..this.generate_log()
            };
            let contributions =
                build_contributions(&this.generate_key(), [this.generate_number() as u32]);
            sign_piece(
                &this.fleet.hosts[this.sender].credentials,
                log,
                encode_contributions(&contributions),
            )
        });
        proof.merge(build_proof(&pieces));
        if let Some(chunk) = proof.chunks.first_mut().filter(|_| self.is_unusual()) {
            match self.generate_value::<u8>() % 4 {
                0 => chunk.selection = self.generate_number(),
                1 => chunk.chunk.index = self.generate_number(),
                2 => chunk.certificate_index = self.generate_number() as usize,
                _ => chunk.head.entry_count = self.generate_number() as u8,
            }
        }
        proof
    }

    fn generate_verdict(&mut self) -> Vec<u8> {
        let mut body = build_verdict(&self.generate_key(), self.generate_proof());
        while self.is_unusual() {
            match self.generate_value::<u8>() % 6 {
                0 => body.time_ms = self.generate_time(),
                1 => body.oldest_ms = self.generate_time(),
                2 => body.detected_ms = self.generate_time(),
                3 => body.fact_count = self.generate_number(),
                4 => body.score = self.generate_value(),
                _ => {
                    body.sites = self
                        .generate_list(Self::generate_site)
                        .into_iter()
                        .collect()
                }
            }
        }
        body.sign(&self.fleet.hosts[self.sender].credentials)
    }

    fn generate_attestation(&mut self) -> crate::wire::Attestation {
        crate::wire::Attestation {
            certificate: self.generate_identity().certificate,
            signature: self.fleet.hosts[self.sender].credentials.sign(&[]),
        }
    }

    fn generate_partitions(&mut self) -> Vec<u16> {
        if self.is_unusual() {
            self.generate_value()
        } else {
            (0..hmesh_correlate::PARTITION_COUNT).collect()
        }
    }

    fn generate_sync_message(&mut self, priority: Priority) -> SyncMessage {
        use Purpose::*;
        match self.generate_value::<u8>() % 11 {
            0 => SyncMessage::Subscribe {
                purpose: self.choose_value(&[
                    Tree,
                    Mirror,
                    Handoff,
                    Uplink,
                    Verdicts,
                    Annotations,
                    Responses,
                    Archive,
                ]),
                covered: self.generate_coverage(),
            },
            1 => SyncMessage::Unsubscribe,
            2 => SyncMessage::CaughtUp {
                priority,
                is_ready: self.generate_value(),
            },
            3 => SyncMessage::Resend {
                chunk: self.generate_chunk(),
                offset: self.generate_number() as u8,
            },
            4 if self.generate_value() => SyncMessage::RequestSketch {
                cell_count: self.generate_number() as usize,
            },
            4 => SyncMessage::OfferSketch(crate::wire::Sketch(
                self.generate_list(Self::generate_value),
            )),
            5 => SyncMessage::SubscribeBySketch {
                sketch_hash: self.generate_number(),
                uncovered: self.generate_list(Self::generate_value),
                covered: self.generate_coverage(),
            },
            6 if self.generate_value() => SyncMessage::RequestRefill {
                positions: self.generate_coverage(),
                since_ms: self.generate_number() as i64,
            },
            6 => SyncMessage::Restored,
            7 if self.generate_value() => {
                SyncMessage::RefillFollows(self.generate_coverage(), self.generate_value())
            }
            7 => SyncMessage::EvidenceFollows(self.generate_coverage(), self.generate_value()),
            8 if self.generate_value() => SyncMessage::Expired(self.generate_coverage()),
            8 => SyncMessage::Omit(self.generate_coverage()),
            9 if self.generate_value() => SyncMessage::PartlyExpired(crate::log::PartialExpiry {
                before_ms: self.generate_time(),
                positions: self.generate_coverage(),
            }),
            9 => SyncMessage::Restore(self.generate_coverage()),
            _ => SyncMessage::RequestHeads {
                hop_count: self.generate_value(),
                chunks: self.generate_list(Self::generate_chunk),
            },
        }
    }

    fn generate_history_message(&mut self) -> SiteMessage {
        use crate::wire::{HistoryPage, HistoryPageEnd, HistoryReply, HistoryRequest};
        if self.generate_value() {
            return SiteMessage::RequestHistory(HistoryRequest {
                is_first: self.generate_value(),
                known_logs: self.generate_list(|this| this.generate_chunk().log),
                chunks: self.generate_list(Self::generate_chunk),
                pages: self.generate_list(|this| HistoryPage {
                    key: this.generate_key(),
                    derivation_id: crate::harness::RULES.rules()[0].derivation_id(),
                    times_ms: this.generate_time()..this.generate_time(),
                    fact_limit: this.generate_number() as usize,
                }),
            });
        }
        SiteMessage::History(HistoryReply {
            evaluated: Some(self.generate_coverage()),
            pieces: self.generate_list(Self::generate_value::<u8>).into(),
            chunk_count: self.generate_number() as usize,
            facts: self.generate_list(Self::generate_value::<u8>).into(),
            page_ends: self.generate_list(|this| {
                let end = HistoryPageEnd::Unfinished(this.generate_time());
                (end, this.generate_number() as usize)
            }),
        })
    }

    fn generate_site_message(&mut self) -> SiteMessage {
        match self.generate_value::<u8>() % 17 {
            0 => SiteMessage::Suspect {
                suspect: self.generate_node(),
                accuser: self.generate_node(),
            },
            1 => SiteMessage::RequestMembers {
                known: self.generate_list(Self::generate_node),
            },
            2 => SiteMessage::Members(self.generate_members()),
            3 if self.generate_value() => SiteMessage::CompareMembers(self.generate_value()),
            3 if self.generate_value() => SiteMessage::MembersDiffer,
            4 if self.generate_value() => {
                SiteMessage::Roster(self.generate_list(|this| crate::wire::MemberRecord {
                    node: this.generate_node(),
                    instance: this.generate_value(),
                    status: crate::wire::MemberStatus {
                        version: this.generate_value(),
                        is_ready: this.generate_value(),
                        budget_mib: this.generate_value(),
                        ..Default::default()
                    },
                    address: None,
                    advertised: None,
                    roster_secret: this.generate_value::<bool>().then_some([0; 16]),
                }))
            }
            3 => SiteMessage::RequestSummary,
            4 if self.generate_value() => SiteMessage::Filter(crate::wire::TreeFilter {
                extent: self.choose_value(&[
                    crate::log::Extent::OwnLogs,
                    crate::log::Extent::Unarchived,
                    crate::log::Extent::WholeSite,
                ]),
                needs_verdicts: self.generate_value(),
            }),
            9 if self.generate_value() => SiteMessage::RequestArchived(self.generate_coverage()),
            10 if self.generate_value() => SiteMessage::Archived {
                held: self.generate_coverage(),
                archived: self.generate_coverage(),
                is_receiving_backlog: self.generate_value(),
            },
            16 if self.generate_value() => SiteMessage::Decided(self.generate_value()),
            4 => SiteMessage::Floor(self.generate_time()),
            5 => SiteMessage::RequestAddresses {
                silent: self.generate_list(Self::generate_node),
            },
            7 => SiteMessage::FloodBackup {
                epoch: self.generate_number(),
                first_sequence: self.generate_number(),
                pieces: self.generate_list(Self::generate_value::<u8>).into(),
            },
            8 if self.generate_value() => {
                let filters = self.generate_list(|this| {
                    let events = [this.generate_contribution().get_event_id()];
                    let id = (this.generate_value::<u8>().into(), this.generate_number());
                    crate::wire::EventFilter::from_events(
                        id,
                        &events,
                        this.choose_value(&[0, 16, 4096]),
                    )
                });
                match self.generate_value::<u8>() % 3 {
                    0 => SiteMessage::StoreFilters(filters),
                    1 => SiteMessage::RequestFilters,
                    _ => SiteMessage::ReturnedFilters(filters),
                }
            }
            8 => SiteMessage::EndFloodBackup {
                epoch: self.generate_number(),
            },
            9 => SiteMessage::RequestHeld(self.generate_coverage()),
            10 if self.generate_value() => self.generate_history_message(),
            10 => SiteMessage::Held(
                self.generate_value::<bool>()
                    .then(|| self.generate_coverage()),
            ),
            11 => SiteMessage::RequestVerdictPage(crate::wire::VerdictPageRequest {
                id: self.generate_number(),
                site: self.generate_site(),
                purpose: self.choose_value(&[Purpose::Verdicts, Purpose::Uplink]),
                to_dialler: self.generate_value(),
                covered: self.generate_coverage(),
            }),
            12 => SiteMessage::VerdictPage {
                id: self.generate_number(),
                pieces: self.generate_list(Self::generate_value::<u8>).into(),
            },
            13 => SiteMessage::RequestLookupAfter {
                positions: self.generate_coverage(),
                request: RequestId(self.generate_number()),
                lookup: Box::new(crate::Lookup::Score(
                    self.generate_key(),
                    self.generate_time(),
                )),
            },
            14 => SiteMessage::FindHosts {
                id: self.generate_number(),
                asker: self.generate_node(),
                hosts: self.generate_list(Self::generate_value),
            },
            16 if self.generate_value() => SiteMessage::Lagging,
            16 if self.generate_value() => {
                SiteMessage::RequestAttestation(self.generate_position())
            }
            16 => SiteMessage::Attestation(self.generate_position(), self.generate_attestation()),
            15 => SiteMessage::FoundHosts(self.generate_list(Self::generate_value)),
            _ => SiteMessage::Summary(self.generate_coverage()),
        }
    }

    fn generate_members(&mut self) -> Vec<(hmesh_identity::Certificate, std::net::SocketAddr)> {
        self.generate_list(|this| {
            (
                this.generate_identity().certificate,
                this.generate_address(),
            )
        })
    }

    fn generate_address(&mut self) -> std::net::SocketAddr {
        get_address(self.generate_number() as usize)
    }

    fn generate_selector(&mut self, priority: Priority) -> KeySelector {
        let key = self.generate_key();
        KeySelector {
            derivation_id: (RULES.get_rule(key.rule)).map_or(0, |rule| rule.derivation_id()),
            key,
            times_ms: self.generate_time()..self.generate_time(),
            priority,
        }
    }

    fn generate_preview_message(&mut self, site: SiteId, id: u64, priority: Priority) -> Message {
        let plan = std::sync::Arc::new(hmesh_correlate::SummaryPlan::new(RULES.clone()));
        let hash = crate::fleet::preview::hash_counters(&plan.list_counters());
        let update = match self.generate_value::<u8>() % 4 {
            0 => PreviewUpdate::End,
            1 => PreviewUpdate::Defaults(hmesh_correlate::PreviewDefaults {
                days: self.generate_value()..self.generate_value(),
                amounts: (0..)
                    .zip(self.generate_list(|this| f64::from_bits(this.generate_value())))
                    .collect(),
            }),
            2 => PreviewUpdate::Records(priority, self.generate_value::<Vec<u8>>().into()),
            _ => {
                let mut records = hmesh_correlate::PreviewQueue::new(plan);
                records.add_facts(&self.generate_list(Self::generate_fact), true);
                PreviewUpdate::Records(priority, records.pop_batch(true, usize::MAX).into())
            }
        };
        let request = |request| Message::PreviewRequest(site, id, request);
        match self.generate_value::<u8>() % 8 {
            0 => Message::Outline,
            1 => request(PreviewRequest::Chunks(
                self.generate_list(Self::generate_chunk),
            )),
            2 => request(PreviewRequest::Watch {
                ended: self.generate_list(Self::generate_number),
                started: self.generate_list(|this| {
                    (this.generate_number(), this.generate_selector(priority))
                }),
            }),
            3 => {
                let batch = FactBatch::new(self.generate_list(Self::generate_fact));
                Message::PreviewReply(site, id, PreviewReply::Facts(priority, batch))
            }
            4 => Message::SummaryReply(
                site,
                id,
                SummaryReply::Preview(self.generate_number(), update),
            ),
            5 => {
                let usage = hmesh_api::UplinkUsage {
                    day: self.generate_value(),
                    budget_bytes: self.generate_number(),
                    used_bytes: self.generate_number(),
                };
                Message::UplinkUsage(site, usage)
            }
            _ => Message::PreviewReply(site, id, PreviewReply::Update(hash, update)),
        }
    }

    fn generate_summary_message(&mut self, site: SiteId, id: u64, priority: Priority) -> Message {
        let (key, bytes) = (self.generate_key(), self.generate_value::<Vec<u8>>().into());
        let request = |request| Message::SummaryRequest(site, request);
        let reply = |reply| Message::SummaryReply(site, id, reply);
        match self.generate_value::<u8>() % 14 {
            0 => request(SummaryRequest::Subscribe {
                feed: id,
                partitions: self.generate_partitions(),
                counters: hmesh_correlate::SummaryPlan::new(RULES.clone()).list_counters(),
            }),
            1 => request(SummaryRequest::Unsubscribe),
            2 => {
                let selector = self.generate_selector(priority);
                request(SummaryRequest::Watch { id, selector })
            }
            3 => request(SummaryRequest::RequestPage { id }),
            4 if self.generate_value() => request(SummaryRequest::Suspend { id }),
            4 => request(SummaryRequest::Unwatch { id }),
            5 => {
                let episode = hmesh_correlate::Episode {
                    key,
                    window: self.generate_time(),
                    timespan_ms: self.generate_time(),
                };
                request(SummaryRequest::RequestVerdicts {
                    id,
                    episode,
                    priority,
                })
            }
            6 => reply(SummaryReply::Records(priority, bytes)),
            7 => reply(SummaryReply::Decided(
                self.generate_list(Self::generate_value),
            )),
            8 => reply(SummaryReply::Complete(self.generate_value())),
            9 => reply(SummaryReply::Degraded(self.generate_value())),
            10 => reply(SummaryReply::ReceivingBacklog),
            11 if self.is_unusual() => Message::AcceptsPacked,
            11 if self.is_unusual() => Message::Packed(priority, bytes),
            11 if self.is_unusual() => Message::AttestedVerdict(
                priority,
                self.generate_verdict().into(),
                self.generate_attestation(),
            ),
            11 => reply(SummaryReply::Verdict(
                priority,
                self.generate_verdict().into(),
            )),
            12 => reply(SummaryReply::VerdictsEnd(priority, self.generate_number())),
            _ => reply(SummaryReply::Facts {
                priority,
                facts: bytes,
                page: Some((self.generate_number(), PageEnd::Unfinished)),
            }),
        }
    }

    fn generate_site_status(&mut self) -> SiteStatus {
        SiteStatus {
            uplink_bytes_per_second: self.generate_number() as u32,
            members_alive: self.generate_number() as usize,
            members_enrolled: self.generate_number() as usize,
            minority: self
                .is_unusual()
                .then(|| self.generate_list(Self::generate_node)),
            retention_ms: self.generate_value(),
            rule_version: self.generate_number(),
            backlog_entries: self.generate_number(),
            is_dial_out: self.generate_value(),
        }
    }

    fn generate_proof_query(&mut self) -> ProofQuery {
        if self.generate_value() {
            return ProofQuery::Positions(self.generate_list(Self::generate_position));
        }
        let key = self.generate_key();
        let times_ms = self.generate_time()..self.generate_time();
        let end_source = (self.generate_value::<bool>()).then(|| self.generate_position().into());
        let limit = self.generate_number() as usize;
        match RULES.get_rule(key.rule).filter(|_| self.generate_value()) {
            Some(rule) => ProofQuery::FormerKey {
                rule: hmesh_verdict::encode_rule(rule).into(),
                key,
                times_ms,
                end_source,
                limit,
            },
            None => ProofQuery::Key {
                key,
                times_ms,
                end_source,
                limit,
            },
        }
    }

    fn generate_copy_query(&mut self, site: SiteId) -> crate::CopyQuery {
        use crate::CopyScope::{Fleet, Mirror, Node, Site};
        let [events, other_events] = [(); 2].map(|()| {
            let events = self.generate_list(|this| this.generate_contribution().get_event_id());
            events.into_iter().collect()
        });
        let scopes = [
            crate::CopyScope::FleetIndexes(Some(site)),
            crate::CopyScope::SiteIndex(site),
            Fleet(site),
            Site(site),
            Mirror(site),
            Node(site, self.generate_node()),
        ];
        crate::CopyQuery {
            key: self.generate_key(),
            events,
            other_events,
            known: self.generate_coverage(),
            suspects: self.generate_list(Self::generate_node),
            marks: self.generate_list(Self::generate_contribution),
            scope: self.choose_value(&scopes),
            timeout_ms: self.choose_value(&[2000, 0, i64::MIN, i64::MAX]),
            summary: self
                .choose_value(&[false, true])
                .then(|| crate::SummaryQuery {
                    times: self.generate_time()..self.generate_time(),
                    slice_ms: self.choose_value(&[0, 1, 1 << 20, i64::MAX]),
                    settled_ms: Some(self.generate_time()),
                    is_listed: true,
                }),
        }
    }

    fn generate_control_message(&mut self) -> ControlMessage {
        let bytes: Vec<u8> = self.generate_list(Self::generate_value);
        let id = BundleId {
            hash: 0,
            byte_count: bytes.len(),
            base: None,
        };
        let offset = self.generate_number() as usize;
        match self.generate_value::<u8>() % 5 {
            0 => ControlMessage::Request {
                omits_packs: self.generate_value(),
                held: self.generate_coverage(),
                resume: Some((id, offset)),
            },
            1 if self.generate_value() => ControlMessage::Cancel,
            1 => ControlMessage::BlocksAwaited(Some([self.generate_site()].into())),
            2 if self.generate_value() => ControlMessage::Busy,
            2 => ControlMessage::SiteClocks([(self.generate_site(), self.generate_time())].into()),
            3 => ControlMessage::PublicationTimes(
                id.get_priority(),
                crate::wire::PublicationTimes {
                    unix_ms: self.generate_time(),
                    times_ms: [(self.generate_time(), self.generate_time())].into(),
                },
            ),
            _ => ControlMessage::Fragment {
                id,
                offset,
                bytes: bytes.into(),
            },
        }
    }

    fn generate_payload(&mut self) -> Payload {
        let priority = self.choose_value(&[Priority::Live, Priority::Backlog]);
        let (site, id) = (self.generate_site(), self.generate_number());
        Payload::Message(match self.generate_value::<u8>() % 32 {
            0 => Message::Heartbeat {
                time_scale: self.generate_value(),
                slack_ms: 0,
                received_bytes: [id, self.generate_number()],
            },
            1 => Message::StateHashes {
                control: id,
                sites: self.generate_number(),
            },
            2 if self.generate_value() => Message::RequestSites {
                known: self.generate_list(Self::generate_site),
            },
            2 => Message::Sites(self.generate_list(|this| SiteRecord {
                site: this.generate_site(),
                certificate: this.generate_identity().certificate,
                contacts: this.generate_list(Self::generate_address),
            })),
            25 => Message::Control(self.generate_control_message()),
            24 if self.generate_value() && self.generate_value() => {
                Message::UrgentParity(crate::wire::Parity {
                    first_index: id,
                    fragment_count: self.generate_value::<u8>() % 4,
                    length: self.generate_value::<u16>() % 16,
                    ends_batch: self.generate_value(),
                    bytes: self.generate_list(Self::generate_value::<u8>).into(),
                })
            }
            24 if self.generate_value() => Message::Urgent {
                is_copy: self.generate_value(),
                fragment: crate::wire::Fragment {
                    index: id,
                    ends_batch: self.generate_value(),
                    bytes: self.generate_list(Self::generate_value::<u8>).into(),
                },
            },
            24 if self.generate_value() => {
                Message::Revocation(self.generate_value::<Vec<u8>>().into())
            }
            27 => self.generate_summary_message(site, id, priority),
            26 => self.generate_preview_message(site, id, priority),
            24 => Message::Dialled {
                address: self.generate_address(),
                is_seed: self.generate_value(),
            },
            3 => Message::Servers(ServerList {
                is_open: self.generate_value(),
                is_sender_exhausted: self.generate_value(),
                sender_reach: [Reach::SiteMinority, Reach::Site, Reach::Shore]
                    [usize::from(self.generate_value::<u8>() % 3)],
                has_sender_console: self.generate_value(),
                lacks_history: self.generate_value(),
                untested: self.generate_list(Self::generate_address),
                servers: self.generate_list(|this| {
                    (
                        this.generate_node(),
                        this.generate_value::<bool>()
                            .then(|| this.generate_address()),
                    )
                }),
                contacts: self.generate_list(Self::generate_address),
            }),
            4 => Message::SiteStatus {
                site,
                site_status: self.generate_site_status(),
                age_ms: id as u32,
            },
            5 => Message::MirrorSilent(self.generate_node()),
            6 => Message::Site(self.generate_site_message()),
            7..10 => Message::Sync(site, self.generate_sync_message(priority)),
            10..14 | 17 => self.generate_summary_message(site, id, priority),
            14 => Message::RequestProof {
                id,
                site,
                query: self.generate_proof_query(),
            },
            15 if self.choose_value(&[true, false, false, false]) => Message::ProofProgress,
            15 if self.choose_value(&[true, false, false]) => {
                Message::DeciderProgress(Box::new(crate::wire::DeciderProgress {
                    node: self.generate_node(),
                    sequence: self.generate_value(),
                    partitions: (0..hmesh_correlate::PARTITION_COUNT).collect(),
                    queues: self.generate_list(|this| {
                        (this.generate_key().rule, crate::wire::DeciderLoad::Queue)
                    }),
                }))
            }
            15 => Message::Proof {
                id,
                priority,
                proof: self.generate_proof(),
            },
            16 if self.generate_value() => self.generate_retention_message(site),
            16 => Message::Notice {
                site,
                verdict: self.generate_verdict().into(),
            },
            18 if self.generate_value() => match self.generate_value() {
                true => Message::Ping(self.generate_value()),
                false => Message::Pong(self.generate_value()),
            },
            18 => Message::ProofDelays {
                id,
                delays_seconds: self
                    .generate_list(|this| (this.generate_position(), this.generate_value())),
            },
            19 if self.generate_value() => Message::RequestLookup {
                request: RequestId(id),
                site,
                node: None,
                lookup: Box::new(crate::Lookup::Copies(self.generate_copy_query(site))),
            },
            19 if self.generate_value() => Message::RequestLookup {
                request: RequestId(id),
                site,
                node: None,
                lookup: Box::new(crate::Lookup::Facts(self.generate_list(|this| {
                    crate::FactRequest {
                        key: this.generate_key(),
                        since_ms: this.generate_time(),
                        max_facts: this.choose_value(&[0, 1, usize::MAX]),
                    }
                }))),
            },
            19 if self.generate_value() => {
                let mut generate_ranges = || {
                    self.generate_list(|this| {
                        (
                            this.generate_key(),
                            this.generate_time()..this.generate_time(),
                        )
                    })
                };
                let query = hmesh_correlate::RepeatQuery {
                    copy_ranges: generate_ranges(),
                    flood_ranges: generate_ranges(),
                };
                Message::Site(SiteMessage::RequestLookupAfter {
                    positions: Coverage::default(),
                    request: RequestId(id),
                    lookup: Box::new(crate::Lookup::RepeatFacts(query)),
                })
            }
            19 => {
                let keys = self.generate_list(|this| LineKey {
                    time_ms: this.generate_time(),
                    fingerprint: 0,
                });
                let (node, hop_limit) = (self.generate_node(), self.generate_value());
                Message::RequestLookup {
                    request: RequestId(id),
                    site,
                    node: Some(node),
                    lookup: Box::new(crate::Lookup::Lines { keys, hop_limit }),
                }
            }
            20 => Message::LookupAnswer(RequestId(id), None),
            21..24 => {
                let (feed, page) = (id, None);
                let header = FactsHeader {
                    site,
                    feed,
                    priority,
                    page,
                };
                return Payload::Facts(header, self.generate_list(Self::generate_fact));
            }
            _ => {
                let logs = self.generate_list(Self::generate_log).into_iter();
                return Payload::Pieces(
                    priority,
                    logs.map(|log| self.generate_piece(log)).collect(),
                );
            }
        })
    }
}
