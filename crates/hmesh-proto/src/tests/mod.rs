//! Scenarios on the in-process harness, and the actions and assertions that they share.
//!
//! A test of misbehaviour also shows that its honest variant raises the alert.

mod abandoned_searches;
mod alert_evidence;
mod aliases;
mod archives;
mod arrivals;
mod backlog_wait;
mod backlogs;
mod backpressure;
mod batches;
mod block_limits;
mod block_model;
mod blocks;
mod completeness;
mod control;
mod control_transfer;
mod copies;
mod dated_lines;
mod deferral;
mod duplicate_reports;
mod expiry;
mod failover;
mod feeds;
mod findings;
mod flood_backup;
mod flood_summaries;
mod handoffs;
mod keys;
mod large_sites;
mod later_release;
mod leaves;
mod mesh_renewal;
mod messages;
mod metered_uplink;
mod monitoring;
mod networks;
mod notices;
mod other_identities;
mod pack_transfer;
mod packing;
mod partial_views;
mod parts;
mod previews;
mod probes;
mod proof_requests;
mod reachability;
mod read_errors;
mod refill;
mod relays;
mod released_messages;
mod renewal;
mod responses;
mod retention;
mod revocation;
mod rule_changes;
mod scans;
mod second_verdicts;
mod sides;
mod single_source;
mod sites;
mod slow_backlog;
mod small_servers;
mod split_sites;
mod standbys;
mod storms;
mod success_samples;
mod summaries;
mod thinning_passes;
mod tree;
mod uplink;
mod verdicts;
mod version_1;
mod version_3;
mod vessels;
mod watches;
mod watchlist;
mod withheld;
mod withheld_copies;

use hmesh_correlate::{Contribution, Key};
use hmesh_identity::Credentials;

use crate::harness::*;
use crate::log::{Piece, Position, Proof, decode_observation};
use crate::wire::{Message, Priority, SummaryReply};
use crate::{Alert, ControlCommand, ControlError, Entries, Stream, VerdictOutcome, sign_control};

/// The deadline of P2.
const TIMELY_MS: i64 = 5000;
/// Time for the periodic signature check, a change of lazy peer and a graft.
const REPAIR_MS: i64 = 60_000;
const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
/// Time for every holder to save its summaries, and for every owner to sweep them.
const SWEEP_MS: i64 = 660_000;

fn restart_fleet_after(fleet: &mut Fleet, downtime_ms: i64) {
    (0..=fleet.console).for_each(|host| fleet.stop_host(host));
    fleet.run_for(downtime_ms);
    (0..=fleet.console).for_each(|host| fleet.restart_host(host));
    fleet.run_for(2 * REPAIR_MS);
}

/// Returns a new verdict log of `origin` that holds `verdict`.
fn sign_verdict_log(origin: &Credentials, epoch: u64, verdict: &[u8]) -> Piece {
    let mut entries = Entries::default();
    entries.push(verdict);
    sign_piece(
        origin,
        build_log_id(origin, Stream::Verdict, epoch),
        entries,
    )
}

/// Applies `alter` to the contributions of `piece`, and leaves its head as it is.
fn alter_contributions(piece: &mut Piece, alter: impl FnMut(&mut Contribution)) {
    let mut facts = Vec::new();
    for observation in piece.entries.iter().filter_map(decode_observation) {
        RULES.derive_facts(&observation, &Default::default(), &mut facts);
    }
    let mut contributions = Vec::from_iter(facts.into_iter().map(|fact| fact.contribution));
    contributions.iter_mut().for_each(alter);
    piece.entries = encode_contributions(&contributions);
}

/// Makes the recipient skip the message `payload`, which it returns. Unlike a dropped message, the
/// replacement is acknowledged, and so does not fill the link's window for good.
fn replace_by_unknown_message(payload: &mut Payload) -> Payload {
    let Payload::Message(message) = &*payload else {
        panic!("expected a message, got {payload:?}")
    };
    let mut bytes = message.encode();
    // The first byte is the channel, and the second the variant.
    bytes[1] = 100;
    std::mem::replace(payload, Payload::Bytes(bytes))
}

impl Fleet {
    fn get_credentials(&self, host: HostIndex) -> Credentials {
        self.hosts[host].credentials.clone()
    }

    fn add_filter(
        &mut self,
        host: HostIndex,
        filter: impl FnMut(HostIndex, &mut Payload) -> bool + 'static,
    ) {
        self.hosts[host].filters.push(Box::new(filter));
    }

    /// Makes `relay` apply `alter` to the evidence of other origins that it forwards.
    fn alter_relayed_evidence(
        &mut self,
        relay: HostIndex,
        mut alter: impl FnMut(HostIndex, &mut Piece) + 'static,
    ) {
        let node = self.get_identity(relay).node;
        self.add_filter(relay, move |recipient, payload| {
            if let Payload::Pieces(_, pieces) = payload {
                (pieces.iter_mut())
                    .filter(|piece| {
                        piece.chunk.log.stream.is_evidence() && piece.chunk.log.origin != node
                    })
                    .for_each(|piece| alter(recipient, piece));
            }
            true
        });
    }

    /// Logs the events `event_ids` of `key` and `host_name` at `host`, like a flood that is not thinned.
    fn log_unthinned_events(
        &mut self,
        host: HostIndex,
        (key, host_name): (&Key, Option<&str>),
        event_ids: std::ops::Range<u32>,
    ) {
        let events = build_named_events(key, host_name, event_ids);
        self.apply_input(host, |mesh, _| {
            let entries = events.iter().map(crate::log::encode_observation);
            (mesh.context).append_entries(mesh.context.identity.site, Stream::Evidence, entries);
            mesh.route_signals();
        });
    }

    /// Keeps the verdicts that the mesh of `host` decides from every other host.
    fn suppress_own_verdicts(&mut self, host: HostIndex) {
        let node = self.get_identity(host).node;
        self.add_filter(host, move |_, payload| {
            if let Payload::Pieces(_, pieces) = payload {
                pieces.retain(|piece| {
                    !piece.chunk.log.stream.is_verdict() || piece.chunk.log.origin != node
                });
            }
            if let Payload::Message(Message::SummaryReply(_, _, SummaryReply::Verdict(..))) =
                payload
            {
                replace_by_unknown_message(payload);
            }
            !matches!(payload, Payload::Message(Message::Notice { .. }))
        });
    }

    /// Sends `payload` on every connection between the two hosts.
    #[track_caller]
    fn inject_payload(&mut self, sender: HostIndex, recipient: HostIndex, payload: Payload) {
        let endpoints = self.network.find_endpoints(sender, recipient);
        assert!(
            !endpoints.is_empty(),
            "hosts {sender} and {recipient} are not connected"
        );
        for endpoint in endpoints {
            self.send_payload(endpoint, payload.clone());
        }
    }

    /// Returns the site of `server`, and the id of the feed that `owner` has of it.
    fn get_feed(&mut self, server: HostIndex, owner: HostIndex) -> (hmesh_identity::SiteId, u64) {
        let site = self.get_identity(server).site;
        (
            site,
            self.get_mesh(owner)
                .ring
                .get_summaries()
                .unwrap()
                .get_feed_id(site),
        )
    }

    /// Sends `facts` to `owner` as new facts of the site of `server`.
    #[track_caller]
    fn inject_facts(
        &mut self,
        server: HostIndex,
        owner: HostIndex,
        facts: Vec<hmesh_correlate::Fact>,
    ) {
        let (site, feed) = self.get_feed(server, owner);
        let header = FactsHeader {
            site,
            feed,
            priority: Priority::Live,
            page: None,
        };
        self.inject_payload(server, owner, Payload::Facts(header, facts));
    }

    #[track_caller]
    fn inject_piece(&mut self, sender: HostIndex, recipient: HostIndex, piece: &Piece) {
        self.inject_payload(
            sender,
            recipient,
            Payload::Pieces(Priority::Live, vec![piece.clone()]),
        );
    }

    fn submit_command(
        &mut self,
        host: HostIndex,
        command: ControlCommand,
    ) -> Result<(), ControlError> {
        let record = sign_control(&OPERATOR, self.now.unix_ms, command);
        self.apply_input(host, |mesh, now| mesh.submit_control(now, &record))
            .map(drop)
    }

    /// Returns a key of `rule` whose first decider in its site is `host`.
    fn find_key_decided_by(&mut self, host: HostIndex, rule: &str) -> Key {
        let name = self.get_identity(host).name.clone();
        (0..1000)
            .map(|index| build_key(rule, &format!("user-{index}")))
            .find(|key| self.get_mesh(host).get_owners(key).site_deciders[0] == name)
            .unwrap()
    }

    /// Returns a key of `rule` among whose ring owners `host` has `rank`.
    fn find_key_with_ring_rank(&mut self, host: HostIndex, rank: usize, rule: &str) -> Key {
        (0..1000)
            .map(|index| build_key(rule, &format!("user-{index}")))
            .find(|key| self.get_mesh(host).ring.get_ring_rank(key) == Some(rank))
            .unwrap()
    }

    /// Returns a proof of the first two entries of the evidence logs that `origins` write.
    fn prove_own_evidence(&mut self, origins: &[HostIndex]) -> Proof {
        let mut proof = Proof::default();
        for origin in origins {
            let mesh = self.get_mesh(*origin);
            let logs = mesh
                .context
                .logs
                .held
                .iter_logs()
                .filter(|log| log.origin == mesh.context.identity.node);
            let positions: Vec<_> = logs
                .flat_map(|log| [0, 1].map(|sequence| Position { log, sequence }))
                .collect();
            proof.merge(mesh.context.logs.build_proof(positions));
        }
        proof
    }

    fn list_alerts(&self, host: HostIndex, key: &Key) -> Vec<&Alert> {
        let id = hex::encode(get_rule(key).get_episode(key, START_MS).get_id());
        (self.hosts[host].outcomes.values())
            .filter_map(|outcome| match outcome {
                VerdictOutcome::Accepted { alert, .. } if alert.id == id => Some(alert),
                _ => None,
            })
            .collect()
    }

    fn has_verified_alert(&self, host: HostIndex, key: &Key) -> bool {
        self.list_alerts(host, key)
            .iter()
            .any(|alert| alert.verified)
    }

    fn count_drops(&mut self, host: HostIndex, reason: &str) -> u64 {
        let drops = self.get_mesh(host).get_metrics().drops;
        drops.get(reason).copied().unwrap_or(0)
    }

    #[track_caller]
    fn run_until(&mut self, timeout_ms: i64, mut condition: impl FnMut(&mut Fleet) -> bool) {
        let deadline_ms = self.now.monotonic_ms + timeout_ms;
        while !condition(self) {
            assert!(
                self.now.monotonic_ms < deadline_ms,
                "the condition is false after {timeout_ms} ms"
            );
            self.run_for(10);
        }
    }

    /// Runs until the console has a verified alert for `key`.
    #[track_caller]
    fn expect_alert(&mut self, key: &Key, timeout_ms: i64) {
        self.run_until(timeout_ms, |fleet| {
            fleet.has_verified_alert(fleet.console, key)
        });
    }

    /// Runs for `duration_ms`, and asserts that no host has an alert for `key`, verified or not.
    #[track_caller]
    fn expect_no_alert(&mut self, key: &Key, duration_ms: i64) {
        self.run_for(duration_ms);
        for host in 0..=self.console {
            assert_eq!(
                self.list_alerts(host, key).len(),
                0,
                "alerts on host {host}"
            );
        }
    }
}
