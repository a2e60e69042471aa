//! Nodes that a site authority enrolled are renewed by the fleet's, and the site authority is revoked.

use hmesh_identity::{Credentials, NodeId, PrivateKey};

use super::revocation::build_revocation;
use super::*;

const ISSUER_SEED: [u8; 32] = [7; 32];

/// Starts a site whose first `enrolled_count` nodes have a site authority's certificates. Returns it,
/// and their renewed credentials.
fn start_enrolled_site(node_count: usize, enrolled_count: usize) -> (Fleet, Vec<Credentials>) {
    let mut fleet = Fleet::create(&[("port", node_count)]);
    let renewed = Vec::from_iter(fleet.hosts[..enrolled_count].iter_mut().map(|host| {
        let identity = host.credentials.identity();
        let issuer_key = PrivateKey::from_seed(ISSUER_SEED);
        let issuer =
            AUTHORITY.delegate_site("port", identity.uplink, issuer_key, identity.expires_ms);
        // The key depends only on the fleet and the name, so both certificates have the same one.
        let enrolled = issue_credentials(&issuer.unwrap(), &identity.name, "port", identity.role);
        std::mem::replace(&mut host.credentials, enrolled)
    }));
    fleet.start_hosts();
    (fleet, renewed)
}

fn renew_hosts(fleet: &mut Fleet, renewed: Vec<Credentials>) {
    for (host, credentials) in renewed.into_iter().enumerate() {
        fleet.hosts[host].credentials = credentials;
        fleet.restart_host(host);
        fleet.run_for(REPAIR_MS);
    }
}

fn revoke_site_authority(fleet: &mut Fleet) {
    let command = ControlCommand::RevokeKeepingHistory {
        node: NodeId::from_names("port", "site-ca"),
        public_key: PrivateKey::from_seed(ISSUER_SEED).public_key(),
        retained: Vec::new(),
        site: fleet.get_identity(0).site,
        origins: Vec::new(),
    };
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
}

#[test]
fn a_renewed_node_logs_the_repeats_of_its_void_entries() {
    let (mut fleet, renewed) = start_enrolled_site(3, 1);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    renew_hosts(&mut fleet, renewed);
    revoke_site_authority(&mut fleet);
    fleet.submit_events(2, &key, 2..3);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.hosts[fleet.console].outcomes.is_empty());
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    assert!(!fleet.hosts[fleet.console].outcomes.is_empty());
}

#[test]
fn renewed_nodes_stay_members_when_their_former_issuer_is_revoked() {
    for is_peer_down in [false, true] {
        let (mut fleet, renewed) = start_enrolled_site(2, 2);
        fleet.run_for(60_000);
        // A start exchanges certificates with the configured peers anyway.
        (0..2).for_each(|host| fleet.hosts[host].config.peers.clear());
        if is_peer_down {
            fleet.stop_host(1);
        }
        renew_hosts(&mut fleet, renewed);
        revoke_site_authority(&mut fleet);
        for host in 0..2 {
            let view = &fleet.get_mesh(host).context.membership.view;
            assert_eq!(view.ready_count, 2, "is_peer_down {is_peer_down}");
        }
    }
}

#[test]
fn a_new_key_on_the_same_disk_retains_nothing_that_the_former_signed_after_its_revocation() {
    for (has_new_name, has_revocation, has_stored_keys) in [
        (false, true, true),
        (true, true, true),
        (true, true, false),
        (true, false, true),
    ] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let (former, key) = (
            fleet.get_identity(0).clone(),
            build_key(SMALL_RULE, "target"),
        );
        fleet
            .network
            .isolated
            .extend((!has_revocation).then_some(0));
        let command = build_revocation(&former, true);
        fleet.submit_command(fleet.console, command).unwrap();
        fleet.run_for(REPAIR_MS);
        fleet.log_unthinned_events(0, (&key, None), 0..2);
        fleet.submit_events(1, &key, 2..3);
        fleet.apply_input(0, |mesh, _| {
            if !has_stored_keys {
                mesh.context.store_state("disk-keys", &Vec::<u8>::new());
            }
            mesh.context.schedule_sync(0);
        });
        fleet.run_for(REPAIR_MS);
        fleet.hosts[0].credentials = AUTHORITY.issue_credentials(
            if has_new_name {
                "renamed"
            } else {
                &former.name
            },
            "port",
            former.role,
            former.uplink,
            [7; 32],
            former.expires_ms,
        );
        fleet.network.isolated.clear();
        fleet.restart_host(0);
        fleet.expect_no_alert(&key, REPAIR_MS);
        fleet.submit_events(0, &key, 3..5);
        fleet.expect_alert(&key, REPAIR_MS);
    }
}
