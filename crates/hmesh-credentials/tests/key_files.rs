//! Reading and writing of credentials directories.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use hmesh_credentials::{
    CERTIFICATE_FILE, KEY_FILE, TRUST_ROOT_FILE, generate_private_key, read_credentials,
    write_credentials, write_private_key,
};
use hmesh_identity::{Authority, Credentials, NEVER_EXPIRES_MS, Role, Uplink};

fn issue_credentials() -> Credentials {
    Authority::from_seed([9; 32], "fleet").issue_credentials(
        "port-01-001",
        "port-01",
        Role::Node,
        Uplink::Terrestrial,
        [1; 32],
        NEVER_EXPIRES_MS,
    )
}

#[test]
fn key_is_written_private_and_refused_once_it_is_not() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("credentials");
    write_credentials(&directory, &issue_credentials()).unwrap();
    for (path, expected_mode) in [
        (directory.clone(), 0o700),
        (directory.join(KEY_FILE), 0o600),
    ] {
        assert_eq!(
            fs::metadata(path).unwrap().permissions().mode() & 0o777,
            expected_mode
        );
    }
    fs::set_permissions(directory.join(KEY_FILE), Permissions::from_mode(0o644)).unwrap();
    assert!(
        read_credentials(&directory)
            .unwrap_err()
            .to_string()
            .contains("key.pem: mode 644")
    );
}

#[test]
fn files_saved_with_a_byte_order_mark_and_crlf_are_read() {
    let directory = tempfile::tempdir().unwrap();
    let credentials = issue_credentials();
    write_credentials(directory.path(), &credentials).unwrap();
    for path in
        [KEY_FILE, CERTIFICATE_FILE, TRUST_ROOT_FILE].map(|name| directory.path().join(name))
    {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(
            path,
            format!("\u{feff}{}", text.trim_end().replace('\n', "\r\n")),
        )
        .unwrap();
    }
    assert_eq!(
        read_credentials(directory.path()).unwrap().identity(),
        credentials.identity()
    );
}

#[test]
fn certificate_of_another_key_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    write_credentials(directory.path(), &issue_credentials()).unwrap();
    write_private_key(directory.path(), &generate_private_key()).unwrap();
    assert!(
        read_credentials(directory.path())
            .unwrap_err()
            .to_string()
            .ends_with("does not match the certificate")
    );
}
