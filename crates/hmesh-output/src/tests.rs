use std::collections::BTreeSet;

use axum::http::{HeaderMap, StatusCode};
use hmesh_alerts::testing::{build_alert, submit_alert};
use hmesh_alerts::{AlertStoreOptions, StoredAlert};
use hmesh_identity::MAX_NAME_BYTES;
use rustls::server::WebPkiClientVerifier;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, UdpSocket};
use tokio::sync::mpsc;
use tokio_rustls::TlsAcceptor;

use super::text::LinkedMessage;
use super::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub fn build_config(url: String) -> OutputConfig {
    OutputConfig {
        name: "siem".to_owned(),
        url: url.try_into().unwrap(),
        format: None,
        min_level: None,
        headers: Default::default(),
        ca_file: None,
        certificate_file: None,
        key_file: None,
        include: vec![MessageKind::Alerts],
        template: None,
        from: None,
        to: Vec::new(),
        user: None,
        password: None,
    }
}

pub fn get_page_url() -> Url {
    "https://hmesh.example/".parse().unwrap()
}

/// Returns the queue of alerts of the console `name`.
pub fn build_queue(
    config: &OutputConfig,
    store: &AlertStore,
    name: &str,
) -> anyhow::Result<Arc<OutputQueue>> {
    let server = Server {
        store: store.clone(),
        name: name.to_owned(),
        is_console: true,
        page_url: get_page_url(),
    };
    let sender = Sender::new(config, name)?.into();
    OutputQueue::new(config, MessageKind::Alerts, sender, &server).map(Arc::new)
}

pub fn format_test_cef(message: &hmesh_alerts::Message) -> String {
    cef::format_cef(&LinkedMessage::new(message, &get_page_url()))
}

pub fn open_store(directory: &tempfile::TempDir) -> AlertStore {
    AlertStore::open(directory.path(), AlertStoreOptions::for_console()).unwrap()
}

/// Runs `output` until `condition` completes.
pub async fn run_until<T>(output: &Arc<OutputQueue>, condition: impl Future<Output = T>) -> T {
    tokio::select! {
        () = output.clone().run() => unreachable!(),
        result = tokio::time::timeout(TEST_TIMEOUT, condition) => result.unwrap(),
    }
}

pub async fn wait_for_count(counter: &AtomicU64, expected: u64) {
    while counter.load(Relaxed) < expected {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Serves a webhook that answers `refusal` for the user `refused`, and yields the other sequences.
fn start_receiver(listener: TcpListener, refusal: StatusCode) -> mpsc::UnboundedReceiver<i64> {
    let (sender, receiver) = mpsc::unbounded_channel();
    let handle_post = async move |headers: HeaderMap, body: axum::Json<StoredAlert>| {
        assert_eq!(headers["idempotency-key"], body.alert.id);
        if body.alert.entity["user.name"] == "refused" {
            return (refusal, [("location", "/")]);
        }
        sender.send(body.sequence).unwrap();
        (StatusCode::CREATED, [("location", "/")])
    };
    let router = axum::Router::new().route("/", axum::routing::post(handle_post).get("sign in"));
    tokio::spawn(axum::serve(listener, router).into_future());
    receiver
}

#[tokio::test]
async fn a_receiver_that_is_down_across_a_restart_gets_every_alert() {
    let directory = tempfile::tempdir().unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let config = build_config(format!("http://{}/", socket.local_addr().unwrap()));
    for log_sequences in [0..100, 100..150] {
        let store = open_store(&directory);
        for log_sequence in log_sequences {
            submit_alert(
                &store,
                log_sequence,
                build_alert(&log_sequence.to_string(), 1),
            );
        }
        let output = build_queue(&config, &store, "console").unwrap();
        run_until(&output, wait_for_count(&output.failure_count, 2)).await;
    }
    let mut receiver = start_receiver(socket.listen(8).unwrap(), StatusCode::BAD_REQUEST);
    let output = build_queue(&config, &open_store(&directory), "console").unwrap();
    run_until(&output, async {
        while output.outbox.count_entries().await.unwrap() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert_eq!(receiver.len(), 150);
    let sequences = BTreeSet::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()));
    assert_eq!(sequences, (1..=150).collect());
}

#[tokio::test]
async fn a_refused_or_redirected_alert_stays_queued_and_blocks_no_other() {
    for refusal in [
        StatusCode::BAD_REQUEST,
        StatusCode::FOUND,
        StatusCode::SERVICE_UNAVAILABLE,
    ] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = build_config(format!("http://{}/", listener.local_addr().unwrap()));
        let mut receiver = start_receiver(listener, refusal);
        submit_alert(&store, 0, build_alert("refused", 1));
        submit_alert(&store, 1, build_alert("accepted", 1));
        let output = build_queue(&config, &store, "console").unwrap();
        run_until(&output, wait_for_count(&output.failure_count, 2)).await;
        assert_eq!(receiver.try_recv(), Ok(2));
        assert!(receiver.is_empty());
        assert_eq!(collect_metrics(&[output]).gauges[0].value, 1.0);
    }
}

/// Returns an output that holds one alert with CEF delimiters in its title and user name.
fn build_syslog_output(directory: &tempfile::TempDir, config: &OutputConfig) -> Arc<OutputQueue> {
    let store = open_store(directory);
    let mut alert = build_alert("a|b\\ src=10.0.0.1\r\n<13>forged\0", 1);
    alert.title = "Pipe|and\\\nnewline".to_owned();
    alert.id = "0123".to_owned();
    submit_alert(&store, 0, alert);
    build_queue(config, &store, "console").unwrap()
}

fn assert_syslog_message(message: &str) {
    let user_name = r"a|b\\ src\=10.0.0.1\r\n<13>forged�";
    let expected = format!(
        "console hmesh - - - CEF:0|hmesh|hmesh|{}|login_count|Pipe\\|and\\\\�newline|8|cs6Label=url cs6=https://hmesh.example/#incidents/0123 externalId=0123 rt=3602000 start=3600000 end=7200000 type=2 cnt=2 dvchost=port-01-002 \
         suser={user_name} cfp1Label=score cfp1=2 cfp2Label=threshold cfp2=2 \
         cs1Label=entity cs1=user.name:{user_name} cs2Label=sources cs2=port-01-001,vessel-01-001 \
         cs3Label=sites cs3=port-01,vessel-01 cs4Label=verified cs4=true",
        env!("CARGO_PKG_VERSION")
    );
    let parts: Vec<_> = message.splitn(3, ' ').collect();
    assert_eq!([parts[0], parts[2]], ["<35>1", &expected]);
}

#[tokio::test]
async fn syslog_over_tcp_sends_again_what_the_receiver_did_not_read() {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(format!("syslog+tcp://{}", listener.local_addr().unwrap()));
    let mut text = String::new();
    run_until(&build_syslog_output(&directory, &config), async {
        listener.accept().await.unwrap().0.read_u8().await.unwrap();
        let mut stream = listener.accept().await.unwrap().0;
        stream.read_to_string(&mut text).await.unwrap();
    })
    .await;
    assert_syslog_message(text.strip_suffix('\n').unwrap());
}

#[tokio::test]
async fn a_close_that_precedes_the_batch_is_no_confirmation() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    for log_sequence in 0..BATCH_SIZE.into() {
        submit_alert(
            &store,
            log_sequence,
            build_alert(&log_sequence.to_string(), 1),
        );
    }
    let socket = TcpSocket::new_v4().unwrap();
    // A small window leaves the batch unacknowledged, as the round trip of a real network does.
    socket.set_recv_buffer_size(1024).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(8).unwrap();
    let config = build_config(format!("syslog+tcp://{}", listener.local_addr().unwrap()));
    let output = build_queue(&config, &store, "console").unwrap();
    run_until(&output, async {
        let mut stream = listener.accept().await.unwrap().0;
        stream.shutdown().await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(output.sent_count.load(Relaxed), 0);
        drop(stream);
        wait_for_count(&output.failure_count, 1).await;
    })
    .await;
    assert_eq!(
        output.outbox.count_entries().await.unwrap(),
        i64::from(BATCH_SIZE)
    );
}

#[tokio::test]
async fn the_longest_syslog_message_fits_the_default_limit_of_rsyslog() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    let text = "\u{1f600}\\".repeat(2000);
    let mut alert = build_alert("a", 1);
    for field in ["user.name", "host.name", "dns.question.name"] {
        alert.entity.insert(field.to_owned(), text.clone());
    }
    for field in ["source.ip", "destination.ip"] {
        alert.entity.insert(field.to_owned(), ["ffff"; 8].join(":"));
    }
    for value in [
        &mut alert.rule,
        &mut alert.title,
        &mut alert.sources[0],
        &mut alert.evidence[0].site,
    ] {
        value.clone_from(&text);
    }
    (alert.score, alert.threshold) = (f64::MAX, f64::MAX);
    alert.detected_by = "n".repeat(MAX_NAME_BYTES);
    submit_alert(&store, 0, alert);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(format!("syslog+tcp://{}", listener.local_addr().unwrap()));
    let output = build_queue(&config, &store, &"c".repeat(MAX_NAME_BYTES)).unwrap();
    let mut message = String::new();
    run_until(&output, async {
        let mut stream = listener.accept().await.unwrap().0;
        stream.read_to_string(&mut message).await.unwrap();
    })
    .await;
    assert!(message.len() <= 8096, "{} bytes", message.len());
    assert!(message.contains(" c6a2Label=source.ip c6a2=ffff:"));
    assert!(message.ends_with(" cs4=true\n"));
}

#[tokio::test]
async fn syslog_over_udp_sends_one_datagram_for_each_alert() {
    let directory = tempfile::tempdir().unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(format!("syslog+udp://{}", socket.local_addr().unwrap()));
    let mut datagram = Vec::with_capacity(2048);
    run_until(
        &build_syslog_output(&directory, &config),
        socket.recv_buf(&mut datagram),
    )
    .await
    .unwrap();
    assert_syslog_message(str::from_utf8(&datagram).unwrap());
}

type TlsIdentity = rcgen::CertifiedKey<rcgen::KeyPair>;

/// Returns an acceptor that requires the certificate of `client`, if there is one.
fn build_acceptor(server: &TlsIdentity, client: Option<&TlsIdentity>) -> TlsAcceptor {
    #[expect(deprecated, reason = "ring is the workspace's only TLS provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = client.map_or_else(WebPkiClientVerifier::no_client_auth, |client| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(client.cert.der().clone()).unwrap();
        WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
            .build()
            .unwrap()
    });
    let server_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_client_cert_verifier(verifier)
        .with_single_cert(
            vec![server.cert.der().clone()],
            server.signing_key.serialize_der().try_into().unwrap(),
        );
    Arc::new(server_config.unwrap()).into()
}

async fn receive_tls_text(
    listener: &TcpListener,
    acceptor: &TlsAcceptor,
) -> std::io::Result<String> {
    let mut text = String::new();
    let mut stream = acceptor.accept(listener.accept().await?.0).await?;
    stream.read_to_string(&mut text).await.map(|_| text)
}

#[tokio::test]
async fn syslog_over_tls_counts_octets_and_needs_a_trusted_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let acceptor = build_acceptor(&identity, None);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let receive_text = || receive_tls_text(&listener, &acceptor);
    let mut config = build_config(format!("syslog+tls://{}", listener.local_addr().unwrap()));
    assert!(
        run_until(&build_syslog_output(&directory, &config), receive_text())
            .await
            .is_err()
    );

    let ca_file = config.ca_file.insert(directory.path().join("ca.pem"));
    std::fs::write(ca_file, identity.cert.pem()).unwrap();
    let text = run_until(&build_syslog_output(&directory, &config), receive_text())
        .await
        .unwrap();
    let (length, message) = text.split_once(' ').unwrap();
    assert_eq!(length, message.len().to_string());
    assert_syslog_message(message);
}

#[tokio::test]
async fn syslog_over_tls_presents_the_configured_client_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let [server, client] = ["127.0.0.1", "console"]
        .map(|name| rcgen::generate_simple_self_signed([name.to_owned()]).unwrap());
    let acceptor = build_acceptor(&server, Some(&client));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let deliver_alert = async |config: &OutputConfig| {
        let output = build_syslog_output(&directory, config);
        run_until(&output, receive_tls_text(&listener, &acceptor)).await
    };
    let write_file = |name, pem: String| {
        let path = directory.path().join(name);
        std::fs::write(&path, pem).unwrap();
        Some(path)
    };
    let mut config = build_config(format!("syslog+tls://{}", listener.local_addr().unwrap()));
    config.ca_file = write_file("ca.pem", server.cert.pem());
    assert!(deliver_alert(&config).await.is_err());

    let get_error = |config: &OutputConfig| {
        let result = build_queue(config, &open_store(&directory), "console");
        format!("{:#}", result.err().unwrap())
    };
    config.certificate_file = write_file("client.pem", client.cert.pem());
    assert!(get_error(&config).ends_with("must be set together"));
    config.key_file = write_file("client.key", client.signing_key.serialize_pem());
    let text = deliver_alert(&config).await.unwrap();
    assert_syslog_message(text.split_once(' ').unwrap().1);

    config.url = build_config(format!("syslog+tcp://{}", listener.local_addr().unwrap())).url;
    assert!(get_error(&config).ends_with("apply to relp+tls and syslog+tls only"));
}

#[tokio::test]
async fn an_alert_that_syslog_may_have_lost_counts_as_unacknowledged_and_never_as_delivered() {
    // Nothing reads the socket, and the listener discards its input as a proxy without a backend does.
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [
        format!("syslog+udp://{}", socket.local_addr().unwrap()),
        format!("syslog+tcp://{}", listener.local_addr().unwrap()),
    ];
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
        }
    });
    for url in urls {
        let directory = tempfile::tempdir().unwrap();
        let output = build_syslog_output(&directory, &build_config(url));
        run_until(&output, wait_for_count(&output.sent_count, 1)).await;
        let counters = collect_metrics(&[output]).counters;
        let expected = [
            ("output_delivered_alerts", 0.0),
            ("output_unacknowledged_alerts", 1.0),
        ];
        assert_eq!(
            [0, 1].map(|index| (counters[index].name, counters[index].value)),
            expected
        );
    }
}

#[test]
fn each_message_of_an_alert_has_its_own_external_id_of_at_most_40_characters() {
    let verified = StoredAlert::new(1, build_alert("a", 1), hmesh_proto::Timestamp(0));
    let mut messages = [(); 6].map(|()| verified.clone());
    messages[5].single_source_cleared = true;
    (messages[1].withdrawn, messages[2].single_source) = (true, true);
    (messages[3].alert.verified, messages[4].alert.verified) = (false, false);
    messages[4].alert.detected_at.0 += 1;
    let ids = BTreeSet::from_iter(messages.iter().map(|stored| {
        let line = format_test_cef(&stored.clone().into());
        let id = line
            .split("externalId=")
            .nth(1)
            .unwrap()
            .split(' ')
            .next()
            .unwrap();
        assert!(id.len() <= 40 && id.starts_with(&verified.alert.id), "{id}");
        assert!(line.contains(&format!("={}", stored.format_message_key())));
        id.to_owned()
    }));
    assert_eq!(ids.len(), messages.len());
}

#[tokio::test]
async fn a_claim_of_an_email_has_the_key_of_each_recipient() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    submit_alert(&store, 0, build_alert("ann", 1));
    let config = OutputConfig {
        from: Some("hmesh@example.com".into()),
        to: vec!["a@example.com".into(), "b@example.com".into()],
        ..build_config("smtp://127.0.0.1:25".into())
    };
    let queue = build_queue(&config, &store, "node").unwrap();
    let entries = queue.outbox.load_entries(1).await.unwrap();
    let Sender::Smtp(sender) = &*queue.sender else {
        panic!("the sender of an smtp:// URL is not SMTP");
    };
    let key = entries[0].message.format_key();
    let expected = [vec![key.clone()], sender.list_recipient_keys(&key)].concat();
    assert_eq!(queue.list_claim_keys(&entries), expected);
}
