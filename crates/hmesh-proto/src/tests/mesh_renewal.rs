//! Certificates that are renewed through the mesh.

use hmesh_identity::{Authority, Certificate, Identity, PrivateKey, PublicKey, Subject};

use super::networks::expect_timely_alerts;
use super::revocation::build_revocation;
use super::*;

const LIFETIME_MS: i64 = 120_000;

fn issue_certificate(
    authority: &Authority,
    holder: &Identity,
    public_key: PublicKey,
    expires_ms: i64,
) -> Certificate {
    let subject = Subject {
        name: holder.name.clone(),
        site_name: holder.site_name.clone(),
        role: holder.role,
        uplink: holder.uplink,
    };
    (authority.issue_certificate(&subject, &public_key, expires_ms)).unwrap()
}

/// Starts a fleet whose certificates expire after [`LIFETIME_MS`], and returns it with that time.
fn start_expiring_fleet(sites: &[(&str, usize)]) -> (Fleet, i64) {
    let mut fleet = Fleet::create(sites);
    let expires_ms = (fleet.now.unix_ms + LIFETIME_MS) / 1000 * 1000;
    for host in &mut fleet.hosts {
        let (identity, key) = (host.credentials.identity(), host.credentials.private_key());
        let certificate = issue_certificate(&AUTHORITY, identity, identity.public_key, expires_ms);
        let root = AUTHORITY.trust_root().clone();
        host.credentials =
            hmesh_identity::Credentials::new(root, &certificate, key.clone()).unwrap();
    }
    fleet.start_hosts();
    (fleet, expires_ms)
}

fn submit_renewal(fleet: &mut Fleet, certificates: Vec<(HostIndex, Certificate)>, expires_ms: i64) {
    let renewal = crate::Renewal {
        site_name: fleet.get_identity(certificates[0].0).site_name.clone(),
        expires_ms,
        certificates: (certificates.into_iter())
            .map(|(host, certificate)| (fleet.get_identity(host).name.clone(), certificate))
            .collect(),
    };
    (fleet.submit_command(fleet.console, ControlCommand::Renew(renewal))).unwrap();
}

/// `hosts` are of one site.
fn renew_hosts(fleet: &mut Fleet, hosts: std::ops::Range<HostIndex>, expires_ms: i64) {
    let renew_host = |host| {
        let holder = fleet.get_identity(host);
        let certificate = issue_certificate(&AUTHORITY, holder, holder.public_key, expires_ms);
        (host, certificate)
    };
    let certificates = hosts.map(renew_host).collect();
    submit_renewal(fleet, certificates, expires_ms);
}

/// Returns the hosts that the console lists as pending, after the reports have settled.
fn list_pending_hosts(fleet: &mut Fleet) -> Vec<HostIndex> {
    fleet.run_for(20_000);
    let sites = fleet.get_mesh(fleet.console).get_fleet().into_iter();
    let problems = (sites.flat_map(|site| site.health.problems))
        .filter(|problem| problem.kind == "renewal_pending");
    let find_host = |problem: crate::Problem| {
        (0..fleet.hosts.len()).find(|host| fleet.get_identity(*host).name == problem.node)
    };
    problems.filter_map(find_host).collect()
}

#[test]
fn every_host_installs_its_renewal_and_keeps_its_links_past_the_former_expiry() {
    let (mut fleet, former_ms) = start_expiring_fleet(&[("port", 3), ("vessel", 3)]);
    let expires_ms = former_ms + 365 * DAY_MS;
    fleet.network.isolated = (3..6).collect();
    fleet.stop_host(2);
    for hosts in [0..3, 3..6, 6..7] {
        renew_hosts(&mut fleet, hosts, expires_ms);
    }
    assert_eq!(list_pending_hosts(&mut fleet), [2, 3, 4, 5]);
    fleet.network.isolated.clear();
    assert_eq!(list_pending_hosts(&mut fleet), [2]);
    fleet.restart_host(2);
    assert_eq!(list_pending_hosts(&mut fleet), [0; 0]);
    // The others have seen its new certificate.
    fleet.stop_host(1);
    assert_eq!(list_pending_hosts(&mut fleet), [0; 0]);
    fleet.restart_host(1);

    fleet.run_for(former_ms + 10_000 - fleet.now.unix_ms);
    for host in 0..fleet.hosts.len() {
        assert_eq!(fleet.get_identity(host).expires_ms, expires_ms);
        let drops = &fleet.get_mesh(host).context.counters.drops;
        assert!(
            !drops.keys().any(|reason| reason.ends_with("_expired")),
            "{drops:?}"
        );
    }
    expect_timely_alerts(&mut fleet, &[0, 2, 4]);
}

#[test]
fn a_node_whose_file_is_stale_installs_its_renewal_from_its_data_directory() {
    let (mut fleet, former_ms) = start_expiring_fleet(&[("port", 2)]);
    let former = fleet.hosts[0].credentials.clone();
    renew_hosts(&mut fleet, 0..2, former_ms + DAY_MS);
    fleet.run_for(LIFETIME_MS);
    fleet.hosts[0].credentials = former;
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.get_mesh(0).get_status().ready);
}

#[test]
fn no_renewal_shortens_a_certificate_or_changes_its_key_or_issuer_or_follows_a_revocation() {
    let (mut fleet, former_ms) = start_expiring_fleet(&[("port", 3)]);
    let (expires_ms, later_ms) = (former_ms + 2 * DAY_MS, former_ms + 3 * DAY_MS);
    renew_hosts(&mut fleet, 0..3, expires_ms);
    fleet.run_for(REPAIR_MS);
    let expected = [0, 1, 2].map(|host| fleet.get_identity(host).clone());
    assert!(
        expected
            .iter()
            .all(|holder| holder.expires_ms == expires_ms)
    );

    let (holder, other_key) = (&expected[0], PrivateKey::from_seed([7; 32]));
    let site_authority =
        (AUTHORITY.delegate_site("port", holder.uplink, other_key.clone(), later_ms)).unwrap();
    let other_fleet = Authority::from_seed([8; 32], "other");
    for certificate in [
        issue_certificate(&AUTHORITY, holder, holder.public_key, former_ms + DAY_MS),
        issue_certificate(&AUTHORITY, holder, other_key.public_key(), later_ms),
        issue_certificate(&AUTHORITY, &expected[1], holder.public_key, later_ms),
        issue_certificate(&site_authority, holder, holder.public_key, later_ms),
        issue_certificate(&other_fleet, holder, holder.public_key, later_ms),
    ] {
        submit_renewal(&mut fleet, vec![(0, certificate)], later_ms);
    }
    renew_hosts(&mut fleet, 2..3, later_ms);
    fleet.stop_host(2);
    let revocation = build_revocation(&expected[2], true);
    fleet.submit_command(fleet.console, revocation).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(2);
    assert_eq!(list_pending_hosts(&mut fleet), [0]);
    assert_eq!(
        [0, 1, 2].map(|host| fleet.get_identity(host).clone()),
        expected
    );
    assert_eq!(fleet.get_mesh(1).get_status().members_alive, 2);
}
