//! Forged and replayed probes, and false accusations.

use hmesh_identity::{Authority, Role};

use super::*;
use crate::site::membership::probe::{Probe, ProbeKind};
use crate::wire::SiteMessage;

const OBSERVER: HostIndex = 0;
const VICTIM: HostIndex = 1;
const FORGER: HostIndex = 2;

fn count_alive(fleet: &mut Fleet) -> usize {
    fleet.get_mesh(OBSERVER).get_status().members_alive
}

fn derive_probe_key(fleet: &Fleet, sender: &Credentials) -> [u8; 32] {
    sender
        .derive_shared_key(&fleet.get_identity(OBSERVER).public_key)
        .unwrap()
}

fn list_probes(fleet: &Fleet, sender: HostIndex, recipient: HostIndex) -> Vec<Vec<u8>> {
    let probes = fleet.network.recent_probes.iter();
    probes
        .filter(|probe| (probe.0, probe.1) == (sender, recipient))
        .map(|probe| probe.2.clone())
        .collect()
}

#[test]
fn replayed_and_forged_probes_keep_no_dead_node_alive() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let recorded = list_probes(&fleet, VICTIM, OBSERVER);
    assert!(recorded.iter().any(|datagram| matches!(
        Probe::decode(datagram).unwrap().0.kind,
        ProbeKind::Ack { .. }
    )));
    fleet.stop_host(VICTIM);

    // A replayed ping makes the observer send its current nonce to the forger's address.
    let replay_and_answer = |fleet: &mut Fleet, signer: HostIndex| {
        let key = derive_probe_key(fleet, &fleet.get_credentials(signer));
        for datagram in &recorded {
            fleet.send_probe(FORGER, OBSERVER, datagram.clone());
        }
        fleet.run_for(300);
        for datagram in list_probes(fleet, OBSERVER, FORGER) {
            if let ProbeKind::Ping {
                nonce,
                sent_ms,
                status,
            } = Probe::decode(&datagram).unwrap().0.kind
            {
                let kind = ProbeKind::Ack {
                    host: Default::default(),
                    instance: 0,
                    observed: get_address(0),
                    sent_ms,
                    nonce,
                    status,
                    advertised: None,
                };
                let probe = Probe {
                    sender: fleet.get_identity(VICTIM).node,
                    certificate: None,
                    kind,
                };
                fleet.send_probe(FORGER, OBSERVER, probe.encode(&key));
            }
        }
    };
    (0..100).for_each(|_| replay_and_answer(&mut fleet, FORGER));
    assert_eq!(count_alive(&mut fleet), 2);
    assert!(fleet.count_drops(OBSERVER, "probe_unauthenticated") > 0);

    (0..4).for_each(|_| replay_and_answer(&mut fleet, VICTIM));
    assert_eq!(count_alive(&mut fleet), 3);
}

#[test]
fn only_a_node_of_this_site_and_fleet_can_enrol_by_probe() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let foreign_authority = Authority::from_seed([2; 32], "fleet");
    fleet.send_probe(FORGER, OBSERVER, vec![u8::MAX; 40]);
    for (authority, site, role, expected_count) in [
        (&foreign_authority, "port", Role::Node, 3),
        (&*AUTHORITY, "other-port", Role::Node, 3),
        (&*AUTHORITY, "port", Role::Console, 3),
        (&*AUTHORITY, "port", Role::Node, 4),
    ] {
        let sender = issue_credentials(authority, "new-node", site, role);
        let probe = Probe {
            sender: sender.identity().node,
            certificate: Some(sender.identity().certificate.clone()),
            kind: ProbeKind::Ping {
                sent_ms: 0,
                nonce: 1,
                status: Default::default(),
            },
        };
        fleet.send_probe(
            FORGER,
            OBSERVER,
            probe.encode(&derive_probe_key(&fleet, &sender)),
        );
        fleet.run_for(1000);
        assert_eq!(
            fleet.get_mesh(OBSERVER).get_status().members_enrolled,
            expected_count
        );
    }
    assert_eq!(fleet.count_drops(OBSERVER, "probe_malformed"), 1);
    assert_eq!(fleet.count_drops(OBSERVER, "probe_unauthorized"), 3);
}

#[test]
fn false_accusations_take_no_role_from_a_responsive_node() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let suspect = fleet.get_identity(VICTIM).node;
    let has_roles = |fleet: &mut Fleet| {
        fleet
            .get_mesh(OBSERVER)
            .context
            .membership
            .view
            .order
            .contains(&suspect)
    };
    for accuser in (0..200).map(hmesh_identity::NodeId) {
        let accusation = Message::Site(SiteMessage::Suspect { suspect, accuser });
        fleet.inject_payload(FORGER, OBSERVER, Payload::Message(accusation));
        fleet.run_for(100);
        assert!(has_roles(&mut fleet));
    }
    fleet.stop_host(VICTIM);
    fleet.run_until(TIMELY_MS, |fleet| !has_roles(fleet));
}

#[test]
fn a_late_answer_to_an_indirect_ping_revives_no_dead_member() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let relay = 2;
    fleet.stop_host(VICTIM);
    let mut answer = None;
    fleet.run_until(TIMELY_MS, |fleet| {
        for datagram in list_probes(fleet, OBSERVER, relay) {
            if let ProbeKind::IndirectPing { nonce, target } =
                Probe::decode(&datagram).unwrap().0.kind
            {
                answer = Some(ProbeKind::IndirectAck { nonce, target });
            }
        }
        answer.is_some()
    });
    fleet.run_until(REPAIR_MS, |fleet| count_alive(fleet) == 2);
    let probe = Probe {
        sender: fleet.get_identity(relay).node,
        certificate: None,
        kind: answer.unwrap(),
    };
    let key = derive_probe_key(&fleet, &fleet.get_credentials(relay));
    fleet.send_probe(relay, OBSERVER, probe.encode(&key));
    fleet.run_for(2000);
    assert_eq!(count_alive(&mut fleet), 2);
}

#[test]
fn a_flood_of_unauthenticated_pings_is_not_amplified() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let ping = ProbeKind::Ping {
        sent_ms: 0,
        nonce: 1,
        status: Default::default(),
    };
    let ping = Probe::encode_unauthenticated(hmesh_identity::NodeId(1), ping);
    let (ping_count, context) = (20_000, &mut fleet.get_mesh(OBSERVER).context);
    for _ in 0..ping_count {
        let result =
            (context.membership).handle_probe(get_address(FORGER), &ping, &mut context.logs.trust);
        assert_eq!(result, Err("probe_unauthenticated"));
    }
    let answers = context.membership.datagrams.iter();
    let answer_bytes: usize = answers.map(|(_, datagram)| datagram.len()).sum();
    assert!((1..ping_count * ping.len()).contains(&answer_bytes));
}
