//! `hmesh ca` and `hmesh keygen`.

use std::process::{Command, Output};

use hmesh_identity::{Identity, PublicKey, Uplink};
use hmesh_proto::encoding::encode_versioned;
use hmesh_proto::{ControlCommand, sign_control};

use crate::harness::{EXECUTABLE, expect_failure, expect_success};

/// A working directory with the authority `ca` and the credentials `first` of a vessel's node.
pub struct Workstation(pub tempfile::TempDir);

impl Workstation {
    pub fn new() -> Self {
        let workstation = Self(tempfile::tempdir().unwrap());
        workstation.run_successfully("ca create --fleet acme");
        workstation.run_successfully(
            "ca enrol --site aurora --uplink satellite --name first --days 1 --output first",
        );
        workstation
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments.split(' '))
            .current_dir(&self.0)
            .env("HMESH_CA", "ca");
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn run_successfully(&self, arguments: &str) -> String {
        expect_success(self.run_command(arguments))
    }

    /// Writes the answer to `GET /v1/control/revocations` in a fleet whose operator has revoked `public_key`.
    fn write_revocations(&self, public_key: PublicKey) {
        let operator =
            hmesh_credentials::read_credentials(&self.0.path().join("operator")).unwrap();
        let command = ControlCommand::Revoke {
            node: Default::default(),
            public_key,
            retained: Vec::new(),
        };
        let export = encode_versioned(1, &vec![sign_control(&operator, 0, command)]);
        std::fs::write(self.0.path().join("revocations"), export).unwrap();
    }

    pub fn read_identity(&self, directory: &str) -> Identity {
        hmesh_credentials::read_credentials(&self.0.path().join(directory))
            .unwrap()
            .identity()
            .clone()
    }
}

#[test]
fn key_generated_on_a_node_is_enrolled_at_sea_and_renewed_ashore() {
    let workstation = Workstation::new();
    workstation.run_successfully("ca delegate --site aurora --days 30 --output site-ca");
    let public_key = workstation.run_successfully("keygen spare");
    assert_eq!(workstation.run_successfully("keygen spare"), public_key);
    let public_key = public_key.trim();
    workstation.run_successfully(&format!(
        "ca enrol --ca site-ca --site aurora --name spare --public-key {public_key} --output spare"
    ));
    let at_sea = workstation.read_identity("spare");
    assert!(at_sea.issuer_key.is_some() && at_sea.uplink == Uplink::Satellite);

    let renewal = "ca renew spare/certificate.pem --output spare";
    expect_failure(workstation.run_command(renewal), "pass --revocations");
    let renewal = format!("{renewal} --revocations revocations");
    workstation.run_successfully(
        "ca enrol --site office --name operator --role operator --output operator",
    );
    workstation.write_revocations(at_sea.issuer_key.unwrap());
    expect_failure(workstation.run_command(&renewal), "has been revoked");
    workstation.write_revocations(workstation.read_identity("first").public_key);
    workstation.run_successfully(&renewal);
    let renewed = workstation.read_identity("spare");
    assert_eq!((renewed.node, renewed.issuer_key), (at_sea.node, None));
    assert!(renewed.expires_ms > at_sea.expires_ms);
    assert!(workstation.run_successfully("ca list").contains(public_key));
}

#[test]
fn mistakes_are_refused_and_damage_nothing() {
    let workstation = Workstation::new();
    workstation.run_successfully("ca delegate --site aurora --output site-ca");
    workstation.run_successfully("ca create --ca other --fleet acme");
    let get_state = || {
        (
            workstation.read_identity("first"),
            workstation.run_successfully("ca list"),
        )
    };
    let expected_state = get_state();
    for (arguments, expected) in [
        ("ca create --fleet again", "never overwritten"),
        (
            &format!(
                "ca enrol --site aurora --name clone --public-key {} --output new",
                expected_state.0.public_key
            ),
            "already enrolled as first",
        ),
        (
            "ca enrol --site aurora --name second --output first",
            "never overwritten",
        ),
        (
            "ca renew first/certificate.pem --output ca",
            "never overwritten",
        ),
        (
            "ca renew first/certificate.pem --ca other --output new",
            "not signed by this fleet",
        ),
        (
            "ca renew site-ca/certificate.pem --output new",
            "not an identity",
        ),
        (
            "ca enrol --site aurora --name first --output new",
            "first.pem exists",
        ),
        (
            "ca enrol --ca site-ca --site aurora --name first --output new",
            "first.pem exists",
        ),
        (
            "ca enrol --site aurora --name ../up --output new",
            "invalid name",
        ),
        (
            "ca enrol --site aurora --uplink terrestrial --name second --output new",
            "other uplink",
        ),
        (
            "ca enrol --site borealis --name second --output new",
            "pass --uplink",
        ),
        (
            "ca enrol --ca site-ca --site borealis --name second --output new",
            "can issue only",
        ),
        (
            "ca enrol --ca site-ca --site aurora --role operator --name second --output new",
            "can issue only",
        ),
    ] {
        expect_failure(workstation.run_command(arguments), expected);
    }
    assert_eq!(get_state(), expected_state);
    assert!(!workstation.0.path().join("new").exists());
}
