//! SIGHUP with changed inputs. `outputs.rs` has changed outputs.

use std::io::Write;
use std::net::{TcpListener, TcpStream, UdpSocket};

use super::*;

/// Edits the configuration, sends SIGHUP, and waits until the log has `expected` once more.
#[track_caller]
pub fn reload_node(fleet: &Fleet, expected: &str, edit: impl FnOnce(&mut NodeConfig)) {
    let count_lines = || fleet.read_log().matches(expected).count();
    let line_count = count_lines();
    fleet.edit_config(edit);
    fleet.send_sighup(NODE);
    assert!(wait_until(RECOVERY_TIMEOUT, || count_lines() > line_count));
}

#[test]
fn sighup_adds_changes_and_removes_inputs_and_keeps_the_connections_of_the_others() {
    const RELOADED: &str = "reloaded the inputs";
    let fleet = start_single_node();
    let path = fleet.cluster.get_directory().join("auth.log");
    let mut file = std::fs::File::create(&path).unwrap();
    reload_node(&fleet, RELOADED, |config| {
        config.inputs = vec![
            build_listener(InputKind::SyslogTcp),
            build_file_input(&path),
        ]
    });
    let tcp_address = fleet.get_input_address(InputKind::SyslogTcp);
    let mut stream = TcpStream::connect(tcp_address).unwrap();
    let process = fleet
        .cluster
        .require_process(fleet.find_member(NODE))
        .unwrap();
    let (mut event_count, mut descriptor_counts) = (0, Vec::new());
    for round in 0..8 {
        for writer in [&mut stream as &mut dyn Write, &mut file] {
            event_count += 1;
            writeln!(writer, "{}", format_failure(event_count)).unwrap();
        }
        // Another file input restarts the first, whose line may not have been read yet.
        reload_node(&fleet, RELOADED, |config| {
            config.inputs.truncate(2);
            config.inputs.push(build_listener(InputKind::SyslogUdp));
            config.inputs[2].time_zone =
                ["UTC", "Etc/GMT"].map(|name| name.to_owned().try_into().ok())[round % 2].clone();
            config
                .inputs
                .push(build_file_input(&path.with_extension(round.to_string())));
        });
        event_count += 1;
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let udp_address = fleet.get_input_address(InputKind::SyslogUdp);
        (socket.send_to(format_failure(event_count).as_bytes(), udp_address)).unwrap();
        fleet.wait_for_score(event_count);
        descriptor_counts.push(process.count_descriptors().unwrap());
    }
    assert!(
        descriptor_counts[7] < descriptor_counts[0] + 7,
        "{descriptor_counts:?}"
    );

    reload_node(&fleet, RELOADED, |config| config.inputs.clear());
    assert!(TcpStream::connect(tcp_address).is_err());
    writeln!(file, "{}", format_failure(event_count + 1)).unwrap();
    reload_node(&fleet, RELOADED, |config| {
        config.inputs.push(build_file_input(&path))
    });
    fleet.wait_for_score(event_count + 1);
}

#[test]
fn sighup_keeps_the_previous_inputs_if_one_is_invalid_or_its_port_is_taken() {
    let fleet = start_single_node();
    let path = fleet.cluster.get_directory().join("unused");
    let [free, taken] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let build_input = |listener: &TcpListener| InputConfig {
        listen: listener.local_addr().ok(),
        ..build_listener(InputKind::SyslogTcp)
    };
    let (previous, conflicting) = (build_input(&free), build_input(&taken));
    let address = previous.listen.unwrap();
    drop(free);
    reload_node(&fleet, "reloaded the inputs", |config| {
        config.inputs = vec![previous]
    });
    let invalid = InputConfig {
        path: Some(path),
        ..conflicting.clone()
    };
    for (index, (input, expected)) in [
        (invalid, "takes no `path`"),
        (conflicting, "cannot listen on TCP"),
    ]
    .into_iter()
    .enumerate()
    {
        reload_node(&fleet, expected, |config| config.inputs = vec![input]);
        let mut stream = TcpStream::connect(address).unwrap();
        writeln!(stream, "{}", format_failure(index + 1)).unwrap();
        fleet.wait_for_score(index + 1);
    }
    reload_node(&fleet, "a change of ingest needs a restart", |config| {
        config.ingest.max_pending_mib += 1
    });
}
