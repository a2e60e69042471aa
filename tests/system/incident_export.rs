//! `hmesh incident export`, and `hmesh verify` of its archive.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success};

type Files = BTreeMap<String, Vec<u8>>;

fn read_files(path: &Path) -> Files {
    let mut archive = tar::Archive::new(std::fs::File::open(path).unwrap());
    let read_entry = |entry: std::io::Result<tar::Entry<_>>| {
        let (mut entry, mut bytes) = (entry.unwrap(), Vec::new());
        entry.read_to_end(&mut bytes).unwrap();
        (entry.path().unwrap().display().to_string(), bytes)
    };
    archive.entries().unwrap().map(read_entry).collect()
}

fn write_files(path: &Path, files: &Files) {
    let mut builder = tar::Builder::new(std::fs::File::create(path).unwrap());
    for (name, bytes) in files {
        let mut header = tar::Header::new_ustar();
        header.set_size(bytes.len() as u64);
        builder.append_data(&mut header, name, &bytes[..]).unwrap();
    }
}

/// Replaces a file, and its hash in the manifest.
fn replace_file(files: &mut Files, name: &str, bytes: &[u8]) {
    let mut manifest: Value = serde_json::from_slice(&files["manifest.json"]).unwrap();
    manifest["hashes"][name] = blake3::hash(bytes).to_string().into();
    files.insert("manifest.json".to_owned(), manifest.to_string().into());
    files.insert(name.to_owned(), bytes.to_vec());
}

#[test]
fn an_incident_is_exported_while_a_vessel_is_away_and_verified_offline() {
    let fleet = Fleet::start(&[("port", 1, 1), ("vessel", 1, 1)]);
    let [id, other_id] = ["203.0.113.1", "203.0.113.2"].map(|address| {
        fleet.send_attack(["port-01-001", "vessel-01-001"], address);
        fleet
            .wait_for_alert("console", address, RECOVERY_TIMEOUT)
            .id
    });
    let console = fleet.get_client("console");
    let request =
        console.build_request(reqwest::Method::POST, &format!("/v1/incidents/{id}/notes"));
    let response = request
        .json(&json!({"text": "Reported to the owner"}))
        .send();
    assert!(response.unwrap().status().is_success());
    let run_command = |arguments: &str| {
        fleet
            .build_api_command("console", arguments)
            .output()
            .unwrap()
    };
    let export = format!("incident export {id} --operator keys/operator --output signed.tar");
    let summary = expect_success(run_command(&export));
    assert!(
        summary.ends_with("1 alerts, 10 events, 10 original lines\n"),
        "{summary}"
    );
    expect_failure(run_command(&export), "cannot write signed.tar");
    expect_failure(
        run_command("incident export ../users --output a.tar"),
        "is not the id",
    );
    fleet.run_action("partition vessel-01");
    let output = run_command(&format!("incident export {id} --output unsigned.tar"));
    assert!(
        String::from_utf8_lossy(&output.stderr)
            .contains("6 lines are on nodes that cannot be reached")
    );
    let other_proof = console.build_request(
        reqwest::Method::GET,
        &format!("/v1/alerts/{other_id}/proof"),
    );
    let other_proof = other_proof.send().unwrap().bytes().unwrap();
    fleet
        .cluster
        .kill(&fleet.cluster.get_local_members())
        .unwrap();

    let verify = |name: &str| {
        run_command(&format!(
            "verify {name} --credentials-directory keys/console"
        ))
    };
    let report = expect_success(verify("signed.tar"));
    assert!(
        report.contains(&id) && report.contains("signed by operator"),
        "{report}"
    );
    let directory = fleet.cluster.get_directory();
    let [signed, unsigned] =
        ["signed.tar", "unsigned.tar"].map(|name| read_files(&directory.join(name)));
    assert!(String::from_utf8_lossy(&signed["incident.json"]).contains("Reported to the owner"));
    assert_eq!(
        String::from_utf8_lossy(&signed["timeline.jsonl"])
            .matches("\"line\":")
            .count(),
        10
    );
    // The fleet's rules were never published, so only a signature or --rules vouches for them.
    expect_failure(verify("unsigned.tar"), "is not verified");
    let rules = format!("--rules {}", crate::harness::RULES_DIRECTORY);
    assert!(expect_success(verify(&format!("unsigned.tar {rules}"))).contains("is not signed"));

    let expect_refusal = |files: &Files, edit: &dyn Fn(&mut Files), expected: &str| {
        let mut files = files.clone();
        edit(&mut files);
        write_files(&directory.join("edited.tar"), &files);
        expect_failure(verify(&format!("edited.tar {rules}")), expected);
    };
    expect_refusal(
        &signed,
        &|files| files.get_mut("timeline.jsonl").unwrap().push(b'a'),
        "has been changed",
    );
    expect_refusal(
        &signed,
        &|files| drop(files.remove("incident.json")),
        "has been changed",
    );
    expect_refusal(
        &signed,
        &|files| replace_file(files, "timeline.jsonl", b""),
        "no operator has signed",
    );
    let proof_path = format!("proofs/{id}.proof");
    expect_refusal(
        &unsigned,
        &|files| replace_file(files, &proof_path, &other_proof),
        "proves another alert",
    );
}
