//! Who may sign control records. `tests/operations/run` covers how the records spread.

use crate::harness::{Fleet, expect_failure, expect_success, run_hmesh};

#[test]
fn only_an_unrevoked_operator_of_the_fleet_publishes_rules() {
    let fleet = Fleet::start(&[("port", 1, 1)]);
    let directory = fleet.cluster.get_directory();
    let description: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.join("cluster.json")).unwrap()).unwrap();
    let [url, token] = [&description["nodes"][0]["url"], &description["token"]]
        .map(|value| value.as_str().unwrap());
    let run_command = |command: &str| {
        let arguments = Vec::from_iter(
            command
                .split(' ')
                .map(|word| word.replace("DIR", directory.to_str().unwrap())),
        );
        run_hmesh(&Vec::from_iter(arguments.iter().map(String::as_str)))
    };
    let run_signed = |signer: &str, command: &str| {
        run_command(&format!(
            "{command} --operator DIR/{signer} --url {url} --token {token}"
        ))
    };
    expect_success(run_command("ca create --ca DIR/other-ca --fleet other"));
    expect_success(run_command(
        "ca enrol --ca DIR/other-ca --site office --name other --role operator --output DIR/other",
    ));

    expect_failure(
        run_signed("other", "rules publish builtin"),
        "not signed by a valid operator",
    );
    expect_failure(
        run_signed("keys/port-01-001", "rules publish builtin"),
        "expected Operator",
    );
    let dry_run = format!("rules publish builtin --dry-run --url {url} --token {token}");
    let planned = expect_success(run_command(&dry_run));
    let changes = planned
        .strip_suffix("Dry run: nothing was published\n")
        .unwrap();
    assert!(
        changes.contains("removed correlation `ten_failures`"),
        "{changes}"
    );
    assert!(
        expect_success(run_signed("keys/operator", "rules publish builtin")).starts_with(changes)
    );
    assert!(!expect_success(run_command(&dry_run)).contains("ten_failures"));
    let summary = expect_success(run_signed(
        "keys/operator",
        "retire DIR/keys/port-01-001/certificate.pem --whole-site",
    ));
    assert_eq!(summary.trim(), "Retired site port-01");
    let summary = expect_success(run_signed(
        "keys/operator",
        "revoke DIR/keys/operator/certificate.pem",
    ));
    assert!(summary.contains("; 2 earlier"), "{summary}");
    expect_failure(
        run_signed("keys/operator", "rules publish builtin"),
        "not signed by a valid operator",
    );
}

#[test]
fn a_repeated_void_of_an_operator_keeps_the_revocations_that_its_server_lacks() {
    let fleet = Fleet::start(&[("port", 1, 1)]);
    let (cluster, node) = (&fleet.cluster, "port-01-001");
    let revoke_key = |name: &str, options: &str| {
        let arguments =
            format!("revoke keys/{name}/certificate.pem --operator keys/operator{options}");
        expect_success(fleet.build_api_command(node, &arguments).output().unwrap())
    };
    revoke_key("console", "");
    let first = revoke_key("operator", " --void-history");
    assert!(first.contains("except 1 revocations"), "{first}");
    let member = [fleet.find_member(node)];
    cluster.kill(&cluster.get_local_members()).unwrap();
    cluster.wipe(&member).unwrap();
    cluster.start(&member).unwrap();
    assert_eq!(revoke_key("operator", " --void-history"), first);
}

#[test]
fn a_console_is_not_revoked_at_a_server_that_may_lack_its_commands() {
    let fleet = Fleet::start(&[("port", 1, 1)]);
    let (cluster, console) = (&fleet.cluster, [fleet.find_member("console")]);
    let arguments = "revoke keys/console/certificate.pem --operator keys/operator";
    let block = "block source.ip 203.0.113.1 --for 1h --operator keys/operator";
    expect_success(fleet.build_api_command("console", block).output().unwrap());
    for (is_wiped, expected_error) in [(false, "is cut off"), (true, "has reached no peer")] {
        cluster.kill(&cluster.get_local_members()).unwrap();
        if is_wiped {
            cluster.wipe(&console).unwrap();
        }
        cluster.start(&console).unwrap();
        let output = fleet.build_api_command("console", arguments).output();
        expect_failure(output.unwrap(), expected_error);
    }
}
