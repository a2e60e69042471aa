use super::*;

const EXPIRES_MS: i64 = 2_000_000_000_000;

fn issue_node(authority: &Authority, seed: u8) -> Credentials {
    authority.issue_credentials(
        "vessel-01-001",
        "vessel-01",
        Role::Node,
        Uplink::Satellite,
        [seed; 32],
        EXPIRES_MS,
    )
}

#[test]
fn certificate_is_small_and_verifies_only_in_its_fleet() {
    let credentials = issue_node(&Authority::from_seed([1; 32], "fleet"), 2);
    let identity = credentials.identity();
    assert_eq!(
        identity.node,
        NodeId::from_names("vessel-01", "vessel-01-001")
    );
    assert_eq!(
        (identity.uplink, identity.expires_ms),
        (Uplink::Satellite, EXPIRES_MS)
    );
    assert!(identity.certificate.as_bytes().len() <= 260, "{identity:?}");
    let other_fleet = Authority::from_seed([3; 32], "fleet");
    assert_eq!(
        other_fleet
            .trust_root()
            .verify_certificate(&identity.certificate),
        Err(IdentityError::UnknownIssuer)
    );
}

#[test]
fn shared_key_is_symmetric_and_specific_to_the_pair() {
    let authority = Authority::from_seed([1; 32], "fleet");
    let [first, second, third] = [2, 3, 4].map(|seed| issue_node(&authority, seed));
    let derive_key = |own: &Credentials, peer: &Credentials| {
        own.derive_shared_key(&peer.identity().public_key).unwrap()
    };
    assert_eq!(derive_key(&first, &second), derive_key(&second, &first));
    assert_ne!(derive_key(&first, &second), derive_key(&first, &third));
    assert_eq!(first.derive_shared_key(&PublicKey([0; 32])), None);
}
