//! Start-up checks, TLS, a failing disk and the shutdown.

use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use hmesh_cluster::wait_until;
use hmesh_ingest::config::InputKind;
use hmesh_node::config::NodeConfig;
use hmesh_runtime::config::TlsConfig;
use rustix::process::{Pid, Resource, Rlimit, Signal};

use super::{ChildGuard, NODE, build_listener, format_failure, send_request, start_single_node};
use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_failure, run_hmesh};

/// Replaces the node with a child of this process. It ignores SIGXFSZ, so that a file size limit
/// makes its writes fail.
fn spawn_node(fleet: &Fleet) -> ChildGuard {
    fleet.spawn_node("trap '' XFSZ")
}

#[test]
fn an_unsafe_or_inconsistent_configuration_is_refused() {
    let fleet = start_single_node();
    let path = fleet.get_config_path();
    let original = std::fs::read(&path).unwrap();
    let expect_refusal = |edit: fn(&mut NodeConfig), expected| {
        fleet.edit_config(edit);
        expect_failure(
            run_hmesh(&["node", "--config", path.to_str().unwrap()]),
            expected,
        );
        std::fs::write(&path, &original).unwrap();
    };
    expect_refusal(|_| {}, "in use by another process");
    fleet.run_action(&format!("kill {NODE}"));
    expect_refusal(
        |config| config.http.listen = ([0, 0, 0, 0], 0).into(),
        "http.tls is required",
    );
    expect_refusal(
        |config| config.ingest.max_pending_mib = 1,
        "max_pending_mib = 1",
    );
    expect_refusal(
        |config| config.rules_directory = Some("absent".into()),
        "absent",
    );
    expect_refusal(
        |config| config.inputs = vec![build_listener(InputKind::File)],
        "needs `path`",
    );
}

#[test]
fn a_full_disk_gives_503_and_loses_no_acknowledged_event() {
    let fleet = start_single_node();
    let node = spawn_node(&fleet);
    let set_file_size_limit = |current| {
        let limit = Rlimit {
            current,
            maximum: None,
        };
        rustix::process::prlimit(Some(Pid::from_child(&node.0)), Resource::Fsize, limit).unwrap();
    };
    fleet.wait_for_score(0);
    assert_eq!(send_request(fleet.build_post(format_failure(1))).0, 200);

    set_file_size_limit(Some(0));
    let line = format_failure(2);
    // The retries are repeats of an event that is only in memory.
    for _ in 0..3 {
        let response = fleet.build_post(line.clone()).send().unwrap();
        assert_eq!(response.status(), 503);
        assert!(response.headers().contains_key("retry-after"));
    }
    set_file_size_limit(None);
    assert!(wait_until(RECOVERY_TIMEOUT, || send_request(
        fleet.build_post(line.clone())
    )
    .0 == 200));
    drop(node);
    fleet.restart_node(|_| {});
    fleet.wait_for_score(2);
}

#[test]
fn sigterm_ends_a_long_poll_and_exits_with_success() {
    let fleet = start_single_node();
    fleet.edit_config(|config| {
        config.inputs = [InputKind::Relp, InputKind::SyslogUdp]
            .map(build_listener)
            .into()
    });
    let mut node = spawn_node(&fleet);
    fleet.wait_for_score(0);
    let mut long_poll = TcpStream::connect(fleet.get_http_address()).unwrap();
    let request = format!(
        "GET /v1/alerts?wait=600 HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n",
        fleet.cluster.get_token()
    );
    long_poll.write_all(request.as_bytes()).unwrap();
    assert_eq!(send_request(fleet.build_post(format_failure(1))).0, 200);

    rustix::process::kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert!(
        std::io::read_to_string(long_poll)
            .unwrap()
            .starts_with("HTTP/1.1 503")
    );
    assert!(node.0.wait().unwrap().success());
    fleet.restart_node(|_| {});
    fleet.wait_for_score(1);
}

/// Writes a self-signed certificate for 127.0.0.1.
fn create_certificate(fleet: &Fleet) -> (rcgen::CertifiedKey<rcgen::KeyPair>, TlsConfig) {
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let directory = fleet.cluster.get_directory();
    let tls = TlsConfig {
        certificate_file: directory.join("tls.crt"),
        key_file: directory.join("tls.key"),
        client_ca_file: None,
    };
    std::fs::write(&tls.certificate_file, issued.cert.pem()).unwrap();
    std::fs::write(&tls.key_file, issued.signing_key.serialize_pem()).unwrap();
    (issued, tls)
}

fn build_https_client(root: &rcgen::Certificate) -> reqwest::blocking::Client {
    let root = reqwest::Certificate::from_der(root.der()).unwrap();
    let builder = reqwest::blocking::Client::builder().no_proxy();
    builder.add_root_certificate(root).build().unwrap()
}

#[test]
fn sighup_reloads_tokens_and_certificates_and_keeps_those_that_fail_to_load() {
    const NEW_TOKEN: &str = "a-new-admin-token-01";
    let fleet = start_single_node();
    let (issued, tls) = create_certificate(&fleet);
    fleet.edit_config(|config| config.http.tls = Some(tls.clone()));
    let node = spawn_node(&fleet);
    let url = format!("https://{}/v1/status", fleet.get_http_address());
    let (old_client, old_token) = (build_https_client(&issued.cert), fleet.cluster.get_token());
    let get_status = |client: &reqwest::blocking::Client, token| {
        let response = client.get(&url).bearer_auth(token).send().ok()?;
        let status = response.status().as_u16();
        response.bytes().ok().map(|_| status)
    };
    let send_hangup =
        || rustix::process::kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
    assert!(wait_until(RECOVERY_TIMEOUT, || get_status(
        &old_client,
        old_token
    ) == Some(200)));

    let (renewed, _) = create_certificate(&fleet);
    fleet.edit_config(|config| config.http.admin_token = NEW_TOKEN.to_owned().try_into().ok());
    send_hangup();
    fleet.wait_for_log("reloaded the tokens");
    // This client's connection is still open.
    assert_eq!(get_status(&old_client, old_token), Some(401));
    assert_eq!(
        get_status(&build_https_client(&renewed.cert), NEW_TOKEN),
        Some(200)
    );

    let config_text = std::fs::read_to_string(fleet.get_config_path()).unwrap();
    let misspelled_text = config_text.replace("[http", "[htpp");
    for (text, expected) in [(&*misspelled_text, "unknown field"), ("", "missing field")] {
        std::fs::write(fleet.get_config_path(), text).unwrap();
        send_hangup();
        fleet.wait_for_log(expected);
        assert_eq!(get_status(&old_client, NEW_TOKEN), Some(200));
    }
    std::fs::write(fleet.get_config_path(), config_text).unwrap();

    std::fs::write(&tls.key_file, "damaged").unwrap();
    send_hangup();
    fleet.wait_for_log("cannot read a private key");
    assert_eq!(
        get_status(&build_https_client(&renewed.cert), NEW_TOKEN),
        Some(200)
    );
}

#[test]
fn https_accepts_the_generated_admin_token() {
    let fleet = start_single_node();
    let (issued, tls) = create_certificate(&fleet);
    let mut url = String::new();
    fleet.edit_config(|config| {
        (config.http.tls, config.http.admin_token) = (Some(tls), None);
        url = format!("https://{}/v1/status", config.http.listen);
    });
    let _node = spawn_node(&fleet);
    let client = build_https_client(&issued.cert);
    assert!(wait_until(RECOVERY_TIMEOUT, || client
        .get(&url)
        .send()
        .is_ok()));
    assert_eq!(send_request(client.get(&url)).0, 401);
    let token_path = fleet
        .cluster
        .get_data_directory(fleet.find_member(NODE))
        .join("admin.token");
    assert_eq!(
        token_path.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
    let token = std::fs::read_to_string(token_path).unwrap();
    assert_eq!(
        send_request(client.get(&url).bearer_auth(token.trim())).1["node"],
        NODE
    );
}

#[test]
fn syslog_over_tls_requires_a_client_certificate_and_sends_no_session_ticket() {
    let fleet = start_single_node();
    let (issued, mut tls) = create_certificate(&fleet);
    tls.client_ca_file = Some(tls.certificate_file.clone());
    let mut input = build_listener(InputKind::SyslogTcp);
    input.tls = Some(tls);
    fleet.restart_node(|config| config.inputs = vec![input]);

    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    #[expect(deprecated, reason = "ring is the only provider in the build")]
    let builder = rustls::ClientConfig::builder().with_root_certificates(roots);
    let send_line = |config, port| {
        let address = fleet.get_input_address(InputKind::SyslogTcp);
        let connection =
            rustls::ClientConnection::new(Arc::new(config), address.ip().into()).unwrap();
        let mut stream = rustls::StreamOwned::new(connection, TcpStream::connect(address)?);
        writeln!(stream, "{}", format_failure(port))?;
        stream.conn.send_close_notify();
        std::io::read_to_string(&mut stream).map(|_| stream.conn.tls13_tickets_received())
    };
    assert!(send_line(builder.clone().with_no_client_auth(), 1).is_err());
    assert!(wait_until(RECOVERY_TIMEOUT, || fleet
        .get_metric("hmesh_drops_total", "tls_handshake")
        == 1.0));
    let key = issued.signing_key.serialize_der().try_into().unwrap();
    let ticket_count = send_line(
        builder
            .with_client_auth_cert(vec![issued.cert.into()], key)
            .unwrap(),
        2,
    )
    .unwrap();
    assert_eq!(ticket_count, 0);
    fleet.wait_for_score(1);
}

#[test]
fn each_tls_12_connection_checks_the_client_certificate_again() {
    let fleet = start_single_node();
    let (issued, mut tls) = create_certificate(&fleet);
    tls.client_ca_file = Some(tls.certificate_file.clone());
    let mut input = build_listener(InputKind::SyslogTcp);
    input.tls = Some(tls);
    fleet.restart_node(|config| config.inputs = vec![input]);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let key = issued.signing_key.serialize_der().try_into().unwrap();
    #[expect(deprecated, reason = "ring is the only provider in the build")]
    let builder = rustls::ClientConfig::builder_with_protocol_versions(&[&rustls::version::TLS12]);
    let config = (builder.with_root_certificates(roots))
        .with_client_auth_cert(vec![issued.cert.into()], key);
    let (config, address) = (
        Arc::new(config.unwrap()),
        fleet.get_input_address(InputKind::SyslogTcp),
    );
    for _ in 0..2 {
        let mut client =
            rustls::ClientConnection::new(config.clone(), address.ip().into()).unwrap();
        client
            .complete_io(&mut TcpStream::connect(address).unwrap())
            .unwrap();
        assert_eq!(client.handshake_kind(), Some(rustls::HandshakeKind::Full));
    }
}

fn start_shared_host_node() -> (Fleet, ChildGuard) {
    let fleet = start_single_node();
    fleet.edit_config(|config| config.shared_host = true);
    let node = spawn_node(&fleet);
    fleet.wait_for_score(0);
    (fleet, node)
}

#[test]
fn shared_host_lowers_the_priority_of_the_event_loop_but_not_of_the_disk_thread() {
    let (_fleet, node) = start_shared_host_node();
    let disk_thread = std::fs::read_dir(format!("/proc/{}/task", node.0.id()))
        .unwrap()
        .flatten()
        .find(|task| std::fs::read(task.path().join("comm")).is_ok_and(|name| name == b"disk\n"))
        .and_then(|task| Pid::from_raw(task.file_name().to_str()?.parse().ok()?))
        .unwrap();
    let get_nice = |thread| rustix::process::getpriority_process(thread).unwrap();
    assert_eq!(get_nice(Some(disk_thread)), get_nice(None));
    assert!(get_nice(Some(Pid::from_child(&node.0))) >= (get_nice(None) + 5).min(19));
}

#[test]
fn shared_host_loses_no_acknowledged_event_in_a_crash() {
    let (fleet, node) = start_shared_host_node();
    for index in 0..50 {
        assert_eq!(send_request(fleet.build_post(format_failure(index))).0, 200);
    }
    drop(node);
    let _node = spawn_node(&fleet);
    fleet.wait_for_score(50);
}

#[test]
fn a_full_disk_stops_a_relp_client_and_keeps_what_it_has_sent() {
    let fleet = start_single_node();
    fleet.edit_config(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let node = spawn_node(&fleet);
    let set_file_size_limit = |current| {
        let limit = Rlimit {
            current,
            maximum: None,
        };
        rustix::process::prlimit(Some(Pid::from_child(&node.0)), Resource::Fsize, limit).unwrap();
    };
    fleet.wait_for_score(0);
    let address = fleet.get_input_address(InputKind::Relp);
    let mut client = TcpStream::connect(address).unwrap();
    client.set_read_timeout(Some(RECOVERY_TIMEOUT)).unwrap();
    client.write_all(b"1 open 14 relp_version=1\n").unwrap();
    client.peek(&mut [0]).unwrap();

    set_file_size_limit(Some(0));
    let [first, second] = [1, 2].map(format_failure);
    writeln!(client, "2 syslog {} {first}", first.len()).unwrap();
    let responses = std::io::read_to_string(&client).unwrap();
    assert!(!responses.contains("2 rsp"), "{responses}");
    // A client may send this before it notices the end of the session.
    writeln!(client, "3 syslog {} {second}", second.len()).unwrap();
    drop(client);
    let is_refused = || {
        let mut client = TcpStream::connect(address).unwrap();
        client.set_read_timeout(Some(RECOVERY_TIMEOUT)).unwrap();
        _ = client.write_all(b"1 open 14 relp_version=1\n");
        !matches!(client.peek(&mut [0]), Ok(1))
    };
    assert!(wait_until(RECOVERY_TIMEOUT, is_refused));

    set_file_size_limit(None);
    fleet.wait_for_score(2);
}
