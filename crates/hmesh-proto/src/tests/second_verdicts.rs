//! What the ring's standbys do beside a first owner that works.

use std::ops::Range;

use super::*;
use crate::wire::{Attestation, SiteMessage};

const PORTS: [(&str, usize); 3] = [("port-a", 3), ("port-b", 3), ("port-c", 3)];
const NODES: Range<HostIndex> = 0..9;
const EPISODE_COUNT: u64 = 60;

fn count_verdicts(fleet: &mut Fleet, hosts: Range<HostIndex>) -> u64 {
    (hosts.map(|host| fleet.get_mesh(host).context.counters.verdicts)).sum()
}

/// Submits episodes with evidence in two ports. All owners watch each before its last event.
fn submit_cross_site_episodes(fleet: &mut Fleet) -> Vec<Key> {
    let keys = (0..EPISODE_COUNT).map(|index| build_key(SMALL_RULE, &index.to_string()));
    let keys = Vec::from_iter(keys);
    for (host, event_id) in [(0, 0), (3, 1), (4, 2)] {
        (keys.iter()).for_each(|key| fleet.submit_events(host, key, event_id..event_id + 1));
        fleet.run_for(2000);
    }
    keys.iter().for_each(|key| fleet.expect_alert(key, 0));
    keys
}

#[test]
fn a_cross_site_episode_costs_one_verdict_even_if_its_decider_serves_a_standby() {
    let mut fleet = Fleet::start(&PORTS);
    submit_cross_site_episodes(&mut fleet);
    assert_eq!(count_verdicts(&mut fleet, NODES), EPISODE_COUNT);
}

#[test]
fn only_the_first_owner_requests_proofs() {
    let mut fleet = Fleet::start(&PORTS);
    submit_cross_site_episodes(&mut fleet);
    let counts = NODES.map(|host| fleet.get_mesh(host).context.counters.proof_requests);
    assert_eq!(counts.sum::<u64>(), 2 * EPISODE_COUNT);
}

#[test]
fn a_restarted_owner_does_not_decide_again_what_its_feed_server_has_decided() {
    let mut fleet = Fleet::start(&PORTS);
    submit_cross_site_episodes(&mut fleet);
    let verdict_count = count_verdicts(&mut fleet, 0..6);
    (6..9).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_verdicts(&mut fleet, NODES), verdict_count);
}

#[test]
fn an_attestation_counts_only_for_its_verdict_and_from_another_node_of_the_site() {
    fn sign_attestation(signer: &Credentials, verdict: &[u8]) -> Attestation {
        let message = crate::detect::attestation::build_attested_message(verdict);
        Attestation {
            certificate: signer.identity().certificate.clone(),
            signature: signer.sign(&message),
        }
    }
    // The signer is selected by the decider's index, and signs the verdict after this many bytes.
    type SignerSelector = fn(HostIndex) -> HostIndex;
    let cases: [(SignerSelector, usize, bool); 4] = [
        (|host| host / 3 * 3 + (host + 1) % 3, 0, true),
        (|host| host / 3 * 3 + (host + 1) % 3, 1, false),
        (|host| host, 0, false),
        (|host| (host + 3) % 9, 0, false),
    ];
    for (select_signer, skipped_bytes, is_valid) in cases {
        let mut fleet = Fleet::start(&PORTS);
        for host in NODES {
            let signer = fleet.get_credentials(select_signer(host));
            fleet.add_filter(host, move |_, payload| {
                if let Payload::Message(Message::AttestedVerdict(_, verdict, attestation)) = payload
                {
                    *attestation = sign_attestation(&signer, &verdict[skipped_bytes..]);
                }
                true
            });
        }
        submit_cross_site_episodes(&mut fleet);
        let verdict_count = count_verdicts(&mut fleet, NODES);
        assert_eq!(verdict_count == EPISODE_COUNT, is_valid, "{verdict_count}");
    }
}

#[test]
fn a_holder_attests_no_verdict_that_it_has_not_received() {
    let mut fleet = Fleet::start(&PORTS);
    for host in 0..3 {
        fleet.suppress_own_verdicts(host);
        fleet.add_filter(host, |_, payload| {
            let is_attestation = matches!(
                payload,
                Payload::Message(Message::Site(SiteMessage::Attestation(..)))
            );
            assert!(!is_attestation);
            true
        });
    }
    submit_cross_site_episodes(&mut fleet);
}
