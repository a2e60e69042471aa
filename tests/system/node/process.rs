//! The limits of the process: descriptors and standard error.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use hmesh_cluster::wait_until;
use hmesh_ingest::config::InputKind;
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process, setrlimit};

use super::{build_file_input, build_listener, format_failure, send_request, start_single_node};
use crate::harness::{ChildGuard, Fleet, RECOVERY_TIMEOUT};

/// Opens `client_count` syslog connections, and sends one failure on each.
fn connect_clients(fleet: &Fleet, client_count: usize) -> Vec<TcpStream> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let address = fleet.get_input_address(InputKind::SyslogTcp);
    let connect_client = |index| {
        let mut client = TcpStream::connect(address).unwrap();
        client
            .write_all((format_failure(index) + "\n").as_bytes())
            .unwrap();
        client
    };
    (0..client_count).map(connect_client).collect()
}

/// The score would only be a lower bound, because these tests flood one address.
fn count_accepted(fleet: &Fleet) -> f64 {
    fleet.get_metric("hmesh_ingest_accepted_events_total", "")
}

#[test]
fn thousands_of_clients_and_files_are_read_under_a_soft_limit_of_1024() {
    let fleet = start_single_node();
    let directory = tempfile::tempdir().unwrap();
    for index in 3000..4100 {
        let path = directory.path().join(format!("{index}.log"));
        std::fs::write(path, format_failure(index) + "\n").unwrap();
    }
    fleet.edit_config(|config| {
        config.inputs = vec![
            build_listener(InputKind::SyslogTcp),
            build_file_input(&directory.path().join("*.log")),
        ];
    });
    let _node = fleet.spawn_node("ulimit -Sn 1024");
    fleet.wait_for_log("listening");
    assert!(wait_until(RECOVERY_TIMEOUT, || count_accepted(&fleet) == 1100.0));
    let _clients = connect_clients(&fleet, 3000);
    assert!(wait_until(RECOVERY_TIMEOUT, || count_accepted(&fleet) == 4100.0));
}

#[test]
fn clients_past_the_hard_limit_are_refused_counted_and_logged_while_http_works() {
    let fleet = start_single_node();
    fleet.edit_config(|config| config.inputs = vec![build_listener(InputKind::SyslogTcp)]);
    let node = fleet.spawn_node("ulimit -n 1024");
    fleet.wait_for_score(0);
    let _clients = connect_clients(&fleet, 1100);
    let count_refused = || fleet.get_metric("hmesh_drops_total", "connection_limit");
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        count_accepted(&fleet) + count_refused() == 1100.0
    }));
    assert!((1.0..400.0).contains(&count_refused()));
    let mut client = TcpStream::connect(fleet.get_http_address()).unwrap();
    client.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(client).unwrap().ends_with("ok\n"));
    let expected_fields = format!(r#""reason":"connection_limit","count":{}"#, count_refused());
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    fleet.wait_for_log(&expected_fields);
}

#[test]
fn a_blocked_standard_error_delays_neither_ingest_nor_the_exit() {
    let fleet = start_single_node();
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = fleet.build_node_command("true");
    command.stdout(OwnedFd::from(writer.try_clone().unwrap()));
    let mut node = ChildGuard(command.stderr(OwnedFd::from(writer)).spawn().unwrap());
    let pid = Pid::from_child(&node.0);
    fleet.wait_for_score(0);
    assert!(wait_until(RECOVERY_TIMEOUT, || (0..200).any(|_| {
        // Each reload logs a line.
        kill_process(pid, Signal::HUP).unwrap();
        fleet.get_metric("hmesh_drops_total", "log_queue_full") > 0.0
    })));
    assert_eq!(send_request(fleet.build_post(format_failure(1))).0, 200);
    kill_process(pid, Signal::TERM).unwrap();
    assert!(wait_until(RECOVERY_TIMEOUT, || node
        .0
        .try_wait()
        .unwrap()
        .is_some()));
}
