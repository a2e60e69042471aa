//! What an authority refuses to issue.

use hmesh_credentials::{EnrolmentError, Registry, record_revocation};
use hmesh_identity::{Identity, NEVER_EXPIRES_MS, Role, Subject, Uplink};

fn build_subject(name: &str) -> Subject {
    Subject {
        name: name.to_owned(),
        site_name: "vessel".to_owned(),
        role: Role::Node,
        uplink: Uplink::Satellite,
    }
}

#[test]
fn an_expired_site_authority_issues_nothing_and_changes_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let [ca, site_ca, node, other] =
        ["ca", "site-ca", "node", "other"].map(|name| directory.path().join(name));
    let fleet = Registry::create_fleet(&ca, "fleet").unwrap();
    (fleet.enrol_subject(&build_subject("node"), None, NEVER_EXPIRES_MS, &node)).unwrap();
    (fleet.delegate_site("vessel", Uplink::Satellite, 1000, &site_ca)).unwrap();
    let (site, certificate) = (
        Registry::open(&site_ca).unwrap(),
        node.join("certificate.pem"),
    );
    let expected = std::fs::read(&certificate).unwrap();
    for result in [
        site.renew_certificate(&certificate, Some(&|_| false), NEVER_EXPIRES_MS, &node),
        site.enrol_subject(&build_subject("other"), None, NEVER_EXPIRES_MS, &other),
    ] {
        assert!(matches!(result, Err(EnrolmentError::AuthorityExpired)));
    }
    assert_eq!(std::fs::read(&certificate).unwrap(), expected);
    assert!(!other.exists());
}

#[test]
fn a_certificate_of_a_revoked_site_authority_is_not_renewed() {
    let directory = tempfile::tempdir().unwrap();
    let [ca, site_ca, node] = ["ca", "site-ca", "node"].map(|name| directory.path().join(name));
    let fleet = Registry::create_fleet(&ca, "fleet").unwrap();
    let issuer =
        (fleet.delegate_site("vessel", Uplink::Satellite, NEVER_EXPIRES_MS, &site_ca)).unwrap();
    let site = Registry::open(&site_ca).unwrap();
    (site.enrol_subject(&build_subject("node"), None, NEVER_EXPIRES_MS, &node)).unwrap();
    let issued = ca.join(format!(
        "issued/vessel/site-ca-{:.8}.pem",
        issuer.public_key.to_string()
    ));
    let assert_refused = || {
        let certificate = node.join("certificate.pem");
        let result =
            fleet.renew_certificate(&certificate, Some(&|_| false), NEVER_EXPIRES_MS, &node);
        assert!(matches!(result, Err(EnrolmentError::KeyRevoked(_))));
    };
    record_revocation(&issued, &issuer).unwrap();
    assert_refused();
    std::fs::remove_dir_all(ca.join("revoked")).unwrap();
    fleet.record_revocation(&issuer).unwrap();
    assert_refused();
}

#[test]
fn a_revocation_by_a_copy_of_the_certificate_prevents_a_renewal() {
    let directory = tempfile::tempdir().unwrap();
    let [ca, site_ca, node] = ["ca", "site-ca", "node"].map(|name| directory.path().join(name));
    let fleet = Registry::create_fleet(&ca, "fleet").unwrap();
    let issuer =
        (fleet.delegate_site("vessel", Uplink::Satellite, NEVER_EXPIRES_MS, &site_ca)).unwrap();
    let site = Registry::open(&site_ca).unwrap();
    (site.enrol_subject(&build_subject("node"), None, NEVER_EXPIRES_MS, &node)).unwrap();
    record_revocation(&site_ca.join("certificate.pem"), &issuer).unwrap();
    let certificate = node.join("certificate.pem");
    let result = fleet.renew_certificate(&certificate, None, NEVER_EXPIRES_MS, &node);
    assert!(matches!(
        result,
        Err(EnrolmentError::RevocationsRequired(_))
    ));
    let is_revoked = |identity: &Identity| identity.issuer_key == Some(issuer.public_key);
    let result = fleet.renew_certificate(&certificate, Some(&is_revoked), NEVER_EXPIRES_MS, &node);
    assert!(matches!(result, Err(EnrolmentError::KeyRevoked(_))));
    // The issuer's own renewal stays under its revocation.
    (site.renew_certificate(&certificate, None, NEVER_EXPIRES_MS, &node)).unwrap();
}

#[test]
fn an_enrolment_with_a_restored_authority_keeps_a_renewed_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let [ca, node] = ["ca", "node"].map(|name| directory.path().join(name));
    let fleet = Registry::create_fleet(&ca, "fleet").unwrap();
    let enrol_node = || {
        fleet
            .enrol_subject(&build_subject("node"), None, 4_000_000_000_000, &node)
            .unwrap()
    };
    let (former, certificate) = (enrol_node(), node.join("certificate.pem"));
    (fleet.renew_certificate(&certificate, None, NEVER_EXPIRES_MS, &node)).unwrap();
    let renewed = std::fs::read(&certificate).unwrap();
    fleet.record_renewal(&former).unwrap();
    enrol_node();
    assert_eq!(std::fs::read(&certificate).unwrap(), renewed);
}
