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

fn delegate_vessel(fleet: &Authority, site_name: &str) -> Authority {
    fleet
        .delegate_site(
            site_name,
            Uplink::Satellite,
            PrivateKey::from_seed([5; 32]),
            EXPIRES_MS - 1000,
        )
        .unwrap()
}

#[test]
fn node_of_a_site_authority_survives_pem_and_postcard_and_expires_with_its_issuer() {
    let fleet = Authority::from_seed([1; 32], "fleet");
    let site = delegate_vessel(&fleet, "vessel-01");
    let pem_text = issue_node(&site, 2)
        .identity()
        .certificate
        .to_pem()
        .unwrap();
    let encoded = postcard::to_stdvec(&Certificate::from_pem(&pem_text).unwrap()).unwrap();
    let identity = fleet
        .trust_root()
        .verify_certificate(&postcard::from_bytes(&encoded).unwrap())
        .unwrap();
    assert_eq!(identity.issuer_key, Some(site.private_key().public_key()));
    assert_eq!(identity.expires_ms, EXPIRES_MS - 1000);
    assert!(
        fleet
            .trust_root()
            .verify_certificate(site.certificate())
            .is_err()
    );
}

#[test]
fn verification_limits_what_an_issuer_may_certify() {
    let fleet = Authority::from_seed([1; 32], "fleet");
    // The same key as both issuers below, without the checks that `issue_certificate` applies to them.
    let unchecked_signer = Authority::from_seed([5; 32], "unchecked");
    let site_issuer = delegate_vessel(&fleet, "vessel-01").certificate().clone();
    let node_issuer = issue_node(&fleet, 5).identity().certificate.clone();
    for (issuer, site_name, role, uplink, is_valid) in [
        (
            &site_issuer,
            "vessel-01",
            Role::Node,
            Uplink::Satellite,
            true,
        ),
        (
            &site_issuer,
            "vessel-02",
            Role::Node,
            Uplink::Satellite,
            false,
        ),
        (
            &site_issuer,
            "vessel-01",
            Role::Operator,
            Uplink::Satellite,
            false,
        ),
        (
            &site_issuer,
            "vessel-01",
            Role::Node,
            Uplink::Terrestrial,
            false,
        ),
        (
            &node_issuer,
            "vessel-01",
            Role::Node,
            Uplink::Satellite,
            false,
        ),
    ] {
        let holder = unchecked_signer
            .issue_credentials("holder", site_name, role, uplink, [2; 32], EXPIRES_MS);
        let chain = [holder.identity().certificate.as_bytes(), issuer.as_bytes()].concat();
        let result = fleet
            .trust_root()
            .verify_certificate(&Certificate::from_bytes(&chain));
        assert_eq!(result.is_ok(), is_valid, "{site_name} {role:?} {uplink:?}");
    }
}

#[test]
fn damaged_certificate_is_refused() {
    let fleet = Authority::from_seed([1; 32], "fleet");
    let original = issue_node(&delegate_vessel(&fleet, "vessel-01"), 2)
        .identity()
        .certificate
        .clone();
    for index in 0..original.as_bytes().len() {
        for bit in 0..8 {
            let mut altered = original.as_bytes().to_vec();
            altered[index] ^= 1 << bit;
            for bytes in [&altered[..], &altered[..index]] {
                let result = fleet
                    .trust_root()
                    .verify_certificate(&Certificate::from_bytes(bytes));
                assert!(result.is_err(), "byte {index}, bit {bit}");
            }
        }
    }
}

#[test]
fn longest_names_fit_and_invalid_ones_are_refused() {
    let longest = "n".repeat(MAX_NAME_BYTES);
    let site = delegate_vessel(&Authority::from_seed([1; 32], &longest), &longest);
    let credentials = site.issue_credentials(
        &longest,
        &longest,
        Role::Node,
        Uplink::Satellite,
        [2; 32],
        EXPIRES_MS,
    );
    assert_eq!(credentials.identity().name, longest);
    for name in ["", "a/b", "..", "a b", "é", &format!("{longest}n")] {
        let result = Authority::create_fleet(PrivateKey::from_seed([1; 32]), name);
        assert_eq!(
            result.err(),
            Some(IdentityError::InvalidName(name.to_owned()))
        );
    }
}
