//! `hmesh node --check`.

use hmesh_identity::{Authority, Role, Uplink};

use crate::enrolment::Workstation;
use crate::harness::expect_failure;

#[test]
fn a_check_names_the_cause_of_a_refusal_and_creates_nothing() {
    let workstation = Workstation::new();
    let directory = workstation.0.path();
    workstation.run_successfully("ca enrol --site office --role console --name c --output console");
    let expired = Authority::from_seed([1; 32], "old").issue_credentials(
        "node",
        "port",
        Role::Node,
        Uplink::Terrestrial,
        [2; 32],
        1000,
    );
    hmesh_credentials::write_credentials(&directory.join("expired"), &expired).unwrap();
    let write_config = |credentials: &str, rest: &str| {
        let text =
            format!("data_directory = 'data'\ncredentials_directory = '{credentials}'\n{rest}");
        std::fs::write(directory.join("node.toml"), text).unwrap();
    };
    let user = "[[http.user]]\nname = 'kim'\ntoken = 'sixteen-characters'\n";
    for (credentials, rest, expected) in [
        ("missing", "", "key.pem"),
        ("console", "", "has the role Console"),
        ("expired", "", "expired at 1970"),
        (
            "first",
            "[mesh]\nper = []",
            "node.toml:4: unknown field `per`",
        ),
        ("first", "rules_directory = 'no-rules'", "no-rules"),
        (
            "first",
            "[http]\nlisten = '0.0.0.0:7480'",
            "http.tls is required",
        ),
        ("first", &user.repeat(2), "already in use"),
        (
            "first",
            "[[input]]\ntype = 'relp'",
            "[[input]] number 1: a relp",
        ),
        (
            "first",
            "[[input]]\ntype = 'file'\npath = '['",
            "invalid path",
        ),
    ] {
        write_config(credentials, rest);
        let output = workstation.run_command("node --check --config node.toml");
        assert_eq!(output.status.code(), Some(1));
        expect_failure(output, expected);
    }
    write_config("first", user);
    let text = workstation.run_successfully("node --check --config node.toml");
    assert_eq!(text, "node.toml is valid, for first of site aurora.\n");
    assert!(!directory.join("data").exists());
}
