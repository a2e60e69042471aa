//! RELP outputs, with a scripted receiver and with rsyslog.

use std::path::Path;
use std::process::{Child, Command};

use hmesh_alerts::testing::{build_alert, submit_alert};
use hmesh_ingest::framing::decode_relp_frame;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::tests::{build_config, build_queue, open_store, run_until, wait_for_count};
use super::*;

/// Answers `open`, and each message with `respond`. `None` closes the connection.
async fn serve_session(
    mut stream: TcpStream,
    mut respond: impl FnMut(&str) -> Option<&'static str>,
) {
    let mut input = Vec::new();
    while stream
        .read_buf(&mut input)
        .await
        .is_ok_and(|length| length > 0)
    {
        while let Some((frame, length)) = decode_relp_frame(&input).unwrap() {
            let response = match frame.command {
                b"syslog" => respond(str::from_utf8(frame.data).unwrap()),
                _ => Some("200 OK"),
            };
            let Some(response) = response else {
                return;
            };
            let frame = format!("{} rsp {} {response}\n", frame.transaction, response.len());
            _ = stream.write_all(frame.as_bytes()).await;
            input.drain(..length);
        }
    }
}

async fn start_output(store: &AlertStore, user_names: &[&str]) -> (TcpListener, Arc<OutputQueue>) {
    for (sequence, name) in (0..).zip(user_names) {
        submit_alert(store, sequence, build_alert(name, 1));
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(format!("relp://{}", listener.local_addr().unwrap()));
    (listener, build_queue(&config, store, "console").unwrap())
}

#[tokio::test]
async fn an_alert_without_a_response_is_not_delivered_whenever_the_connection_closes() {
    let directory = tempfile::tempdir().unwrap();
    let (listener, output) = start_output(&open_store(&directory), &["a"]).await;
    run_until(&output, async {
        // A proxy without a backend reads, and closes after its timeout.
        for timeout_ms in [0, 500, 4500] {
            let mut stream = listener.accept().await.unwrap().0;
            let (timeout, mut input) = (Duration::from_millis(timeout_ms), Vec::new());
            _ = tokio::time::timeout(timeout, stream.read_to_end(&mut input)).await;
        }
        serve_session(listener.accept().await.unwrap().0, |_| None).await;
        let stream = listener.accept().await.unwrap().0;
        assert_eq!(output.sent_count.load(Relaxed), 0);
        serve_session(stream, |message| {
            assert!(
                message.starts_with("<35>1 ") && message.ends_with(" cs4=true"),
                "{message}"
            );
            Some("200 OK")
        })
        .await;
        wait_for_count(&output.sent_count, 1).await;
    })
    .await;
    let counters = collect_metrics(&[output]).counters;
    assert_eq!([0, 1].map(|index| counters[index].value), [1.0, 0.0]);
}

#[tokio::test]
async fn an_alert_that_a_relp_receiver_refuses_stays_queued_and_blocks_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let (listener, output) = start_output(&open_store(&directory), &["a", "refused", "b"]).await;
    tokio::spawn(async move {
        loop {
            let respond = |text: &str| {
                Some(if text.contains("=refused") {
                    "500 no"
                } else {
                    "200 OK"
                })
            };
            serve_session(listener.accept().await.unwrap().0, respond).await;
        }
    });
    run_until(&output, async {
        wait_for_count(&output.sent_count, 2).await;
        let failure_count = output.failure_count.load(Relaxed);
        wait_for_count(&output.failure_count, failure_count + 1).await;
    })
    .await;
    let entries = output.outbox.load_entries(3).await.unwrap();
    assert!(matches!(&entries[..], [entry] if entry.is_refused && entry.sequence == 2));
}

struct Rsyslog(Child);

impl Drop for Rsyslog {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_rsyslog(directory: &Path, port: u16, tls_settings: &str) -> Rsyslog {
    let config = format!(
        r#"module(load="imrelp")
        input(type="imrelp" address="127.0.0.1" port="{port}" {tls_settings})
        action(type="omfile" file="{}/alerts.log")"#,
        directory.display()
    );
    std::fs::write(directory.join("rsyslog.conf"), config).unwrap();
    let mut command = Command::new("rsyslogd");
    command
        .args(["-n", "-iNONE", "-f"])
        .arg(directory.join("rsyslog.conf"));
    Rsyslog(command.spawn().unwrap())
}

#[tokio::test]
#[ignore = "needs rsyslog and rsyslog-relp"]
async fn rsyslog_gets_every_alert_over_relp_and_tls_although_it_is_down_in_between() {
    for scheme in ["relp", "relp+tls"] {
        let directory = tempfile::tempdir().unwrap();
        let (store, path) = (open_store(&directory), directory.path());
        let write_file = |name: &str, pem: String| {
            std::fs::write(path.join(name), pem).unwrap();
            Some(path.join(name))
        };
        // The socket reserves the port while rsyslog is down, and does not listen.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let port = socket.local_addr().unwrap().port();
        let mut config = build_config(format!("{scheme}://127.0.0.1:{port}"));
        let mut tls_settings = String::new();
        if scheme == "relp+tls" {
            let [server, client] = ["127.0.0.1", "console"]
                .map(|name| rcgen::generate_simple_self_signed([name.to_owned()]).unwrap());
            config.ca_file = write_file("server.pem", server.cert.pem());
            config.certificate_file = write_file("client.pem", client.cert.pem());
            config.key_file = write_file("client.key", client.signing_key.serialize_pem());
            write_file("server.key", server.signing_key.serialize_pem());
            tls_settings = format!(
                r#"tls="on" tls.myCert="{0}/server.pem" tls.myPrivKey="{0}/server.key" tls.caCert="{0}/client.pem"
                tls.authMode="name" tls.permittedPeer="console""#,
                path.display()
            );
        }
        let output = build_queue(&config, &store, "console").unwrap();
        let read_log = || std::fs::read_to_string(path.join("alerts.log")).unwrap_or_default();
        run_until(&output, async {
            for sequences in [0..100, 100..200] {
                for sequence in sequences.clone() {
                    submit_alert(&store, sequence, build_alert(&format!("ø\n{sequence}"), 1));
                }
                wait_for_count(
                    &output.failure_count,
                    output.failure_count.load(Relaxed) + 1,
                )
                .await;
                assert_eq!(output.sent_count.load(Relaxed), sequences.start);
                let _rsyslog = start_rsyslog(path, port, &tls_settings);
                wait_for_count(&output.sent_count, sequences.end).await;
                while read_log().matches(" cs4=true\n").count() < sequences.end as usize {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        })
        .await;
        let log = read_log();
        for sequence in 0..200 {
            assert_eq!(
                log.matches(&format!(" suser=ø\\n{sequence} ")).count(),
                1,
                "{log}"
            );
        }
    }
}
