use std::time::SystemTime;

use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use hmesh_alerts::testing::{build_alert, submit_alert};
use hmesh_proto::Alert;
use serde_json::Value;
use tokio::sync::mpsc;

use super::tests::{
    build_config, build_queue, get_page_url, open_store, run_until, wait_for_count,
};
use super::text::LinkedMessage;
use super::*;
use hmesh_alerts::StoredAlert;

struct ReceivedRequest {
    time: Instant,
    idempotency_key: String,
    body: Value,
}

/// A store, and a webhook that records its requests.
struct Fixture {
    store: AlertStore,
    config: OutputConfig,
    requests: mpsc::UnboundedReceiver<ReceivedRequest>,
    _directory: tempfile::TempDir,
}

impl Fixture {
    /// `respond` gets the index of each request.
    async fn start(alerts: impl IntoIterator<Item = Alert>, respond: fn(u64) -> Response) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory);
        for (log_sequence, alert) in (0..).zip(alerts) {
            submit_alert(&store, log_sequence, alert);
        }
        let ((sender, requests), request_count) =
            (mpsc::unbounded_channel(), Arc::new(AtomicU64::new(0)));
        let handle_post = async move |headers: HeaderMap, axum::Json(body)| {
            let idempotency_key = headers["idempotency-key"].to_str().unwrap().into();
            _ = sender.send(ReceivedRequest {
                time: Instant::now(),
                idempotency_key,
                body,
            });
            respond(request_count.fetch_add(1, Relaxed))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = build_config(format!("http://{}/", listener.local_addr().unwrap()));
        let router = axum::Router::new().route("/", axum::routing::post(handle_post));
        tokio::spawn(axum::serve(listener, router).into_future());
        Self {
            store,
            config,
            requests,
            _directory: directory,
        }
    }

    /// Runs a new output until it has delivered `count` alerts, and returns all of its requests.
    async fn deliver_alerts(&mut self, count: u64) -> Vec<ReceivedRequest> {
        self.config.name.push('x');
        let output = build_queue(&self.config, &self.store, "console").unwrap();
        run_until(&output, wait_for_count(&output.sent_count, count)).await;
        std::iter::from_fn(|| self.requests.try_recv().ok()).collect()
    }
}

fn accept_request(_: u64) -> Response {
    StatusCode::OK.into_response()
}

#[tokio::test]
async fn retry_after_in_seconds_or_as_a_date_pauses_every_alert() {
    let alerts = (0..3).map(|window_index| build_alert("a", window_index));
    let mut fixture = Fixture::start(alerts, |index| {
        let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(3));
        match index {
            0 => (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "2")]).into_response(),
            1 => (StatusCode::SERVICE_UNAVAILABLE, [("retry-after", date)]).into_response(),
            _ => accept_request(index),
        }
    })
    .await;
    let requests = fixture.deliver_alerts(3).await;
    assert_eq!(requests.len(), 5);
    for pair in requests[..3].windows(2) {
        assert!(pair[1].time - pair[0].time >= Duration::from_secs(2));
    }
}

#[tokio::test]
async fn refused_alerts_are_retried_one_at_a_time_behind_a_transient_failure() {
    let alerts = (0..101).map(|index| build_alert(&index.to_string(), 1));
    let mut fixture = Fixture::start(alerts, |index| match index {
        100 => StatusCode::BAD_GATEWAY.into_response(),
        101 => accept_request(index),
        _ => StatusCode::BAD_REQUEST.into_response(),
    })
    .await;
    let output = build_queue(&fixture.config, &fixture.store, "console").unwrap();
    run_until(&output, wait_for_count(&output.failure_count, 105)).await;
    let requests = Vec::from_iter(std::iter::from_fn(|| fixture.requests.try_recv().ok()));
    assert_eq!(requests[101].body["entity"]["user.name"], "100");
    assert!(requests[105].time - requests[102].time >= 7 * MIN_RETRY_DELAY);
}

#[tokio::test]
async fn an_alert_is_sent_once_if_its_proof_is_prompt_and_otherwise_again_when_verified() {
    let verified = [build_alert("prompt", 1), build_alert("late", 1)];
    let unverified = verified.clone().map(|alert| Alert {
        verified: false,
        sources: Vec::new(),
        ..alert
    });
    let mut fixture = Fixture::start(unverified, accept_request).await;
    let output = build_queue(&fixture.config, &fixture.store, "console").unwrap();
    run_until(&output, async {
        wait_for_count(&output.pending_count, 2).await;
        submit_alert(&fixture.store, 0, verified[0].clone());
        wait_for_count(&output.sent_count, 2).await;
        submit_alert(&fixture.store, 1, verified[1].clone());
        for (index, suffix, source_count) in [(0, "", 2), (1, "-unverified-3602100", 0), (1, "", 2)]
        {
            let request = fixture.requests.recv().await.unwrap();
            assert_eq!(request.idempotency_key, verified[index].id.clone() + suffix);
            assert_eq!(
                request.body["sources"].as_array().unwrap().len(),
                source_count
            );
        }
    })
    .await;
}

#[tokio::test]
async fn the_default_minimum_level_spares_a_users_rules_in_an_output_of_release_0_1() {
    let built_in = hmesh_runtime::load_rules(None).unwrap();
    let rule = &built_in.rules()[0];
    let mut alerts = ["built-in", "own", "medium"].map(|name| Alert {
        level: "low".into(),
        ..build_alert(name, 1)
    });
    (alerts[0].rule, alerts[0].title) = (rule.name().into(), rule.title().into());
    alerts[2].level = "medium".into();
    let mut fixture = Fixture::start(alerts.clone(), accept_request).await;
    for (min_level, format, first_index) in [
        (None, None, 1),
        (Some("low"), None, 0),
        (Some("medium"), None, 2),
        (None, Some(WebhookFormat::Slack), 2),
    ] {
        (fixture.config.min_level, fixture.config.format) = (min_level.map(String::from), format);
        let expected = Vec::from_iter(alerts[first_index..].iter().map(|alert| &alert.id));
        let requests = fixture.deliver_alerts(expected.len() as u64).await;
        assert_eq!(
            Vec::from_iter(requests.iter().map(|request| &request.idempotency_key)),
            expected
        );
    }
    fixture.config.min_level = Some("severe".into());
    assert!(build_queue(&fixture.config, &fixture.store, "console").is_err());
}

#[tokio::test]
async fn each_format_has_its_envelope_and_keeps_log_text_as_text() {
    let name = format!("<!channel>\n[a](http://b){}", "&".repeat(5000));
    let mut fixture = Fixture::start([build_alert(&name, 1)], accept_request).await;
    let mut get_body = async |format| {
        fixture.config.format = Some(format);
        fixture.deliver_alerts(1).await.remove(0).body
    };
    let splunk = get_body(WebhookFormat::SplunkHec).await;
    let user_name = splunk["event"]["entity"]["user.name"].as_str().unwrap();
    assert!(user_name.len() > 3000 && name.starts_with(user_name.strip_suffix('…').unwrap()));

    let slack = &get_body(WebhookFormat::Slack).await["blocks"][1]["text"];
    let text = slack["text"].as_str().unwrap();
    assert_eq!(slack["type"], "plain_text");
    assert!(
        text.contains(r"&lt;!channel&gt;\n") && text.len() <= 3000,
        "{text}"
    );

    let teams = get_body(WebhookFormat::Teams).await;
    assert!(teams.to_string().len() < 28_000);
    let run = &teams["attachments"][0]["content"]["body"][1]["inlines"][0];
    assert_eq!(run["type"], "TextRun");
    assert!(run["text"].as_str().unwrap().contains("[a](http://b)"));
}

/// A truncation that measures the event again for each item would serialize about a terabyte.
#[test]
fn a_splunk_event_keeps_as_many_of_a_great_many_evidence_items_as_fit() {
    let mut alert = build_alert("a", 1);
    alert.evidence = vec![alert.evidence[0].clone(); 100_000];
    let message = StoredAlert::new(1, alert, hmesh_proto::Timestamp(0)).into();
    let event = splunk::build_body(&LinkedMessage::new(&message, &get_page_url()))["event"].take();
    let free_bytes = splunk::MAX_EVENT_BYTES - event.to_string().len();
    assert!(free_bytes <= event["evidence"][0].to_string().len());
}

#[tokio::test]
async fn a_splunk_event_has_the_time_of_sending_and_fits_the_limit_of_field_extraction() {
    let mut alerts = ["long evidence", "long text"].map(|name| build_alert(name, 1));
    alerts[0].evidence = vec![alerts[0].evidence[0].clone(); 100];
    alerts[1].description = "\u{1}é".repeat(9000);
    alerts[1].sources = vec!["port-01-001".into(); 2000];
    alerts[1].caps = (0..900).map(|index| (index.to_string(), 1.0)).collect();
    let mut fixture = Fixture::start(alerts.clone(), accept_request).await;
    fixture.config.format = Some(WebhookFormat::SplunkHec);
    let started_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as f64;
    let requests = fixture.deliver_alerts(2).await;
    for (request, alert) in requests.iter().zip(&alerts) {
        let (event, expected) = (&request.body["event"], serde_json::json!(alert));
        assert!(event.to_string().len() <= splunk::MAX_EVENT_BYTES);
        assert!(request.body["time"].as_f64().unwrap() >= started_s);
        for name in [
            "id",
            "rule",
            "level",
            "entity",
            "event_time",
            "evidence_count",
            "verified",
        ] {
            assert_eq!(event[name], expected[name]);
        }
        assert_eq!(event["message_key"], request.idempotency_key);
    }
    assert!(
        requests[0].body["event"]["evidence"]
            .as_array()
            .unwrap()
            .len()
            > 5
    );
}

#[tokio::test]
async fn an_error_in_the_body_of_a_teams_reply_is_no_delivery() {
    let mut fixture = Fixture::start([build_alert("a", 1)], |index| match index {
        0 => "Microsoft Teams endpoint returned HTTP error 429 with ContextId 1".into_response(),
        1 => "Webhook message delivery failed with error: timeout".into_response(),
        _ => "1".into_response(),
    })
    .await;
    fixture.config.format = Some(WebhookFormat::Teams);
    assert_eq!(fixture.deliver_alerts(1).await.len(), 3);
}

#[tokio::test]
async fn chat_messages_keep_the_rate_limits_of_their_services() {
    let alerts = (0..5).map(|window_index| build_alert("a", window_index));
    let mut fixture = Fixture::start(alerts, accept_request).await;
    for (format, min_seconds) in [(WebhookFormat::Teams, 2), (WebhookFormat::Slack, 4)] {
        fixture.config.format = Some(format);
        let started_at = Instant::now();
        let requests = fixture.deliver_alerts(5).await;
        assert!(requests[4].time >= started_at + Duration::from_secs(min_seconds));
    }
}

#[tokio::test]
async fn the_error_of_a_refused_request_quotes_the_reply_without_secrets() {
    let mut fixture = Fixture::start([], |_| {
        let body = format!(
            "no index for\n0123456789abcdef or fedcba9876543210{:60000}.",
            ""
        );
        (StatusCode::BAD_REQUEST, body).into_response()
    })
    .await;
    fixture
        .config
        .url
        .url
        .set_query(Some("sig=0123456789abcdef"));
    fixture.config.headers = [("Authorization".into(), "Splunk fedcba9876543210".into())].into();
    let stored = StoredAlert::new(1, build_alert("a", 1), hmesh_proto::Timestamp(0));
    let result = WebhookSender::new(&fixture.config)
        .unwrap()
        .send_message(
            &LinkedMessage::new(&stored.into(), &get_page_url()),
            &Default::default(),
        )
        .await;
    let message = result.err().unwrap().error.to_string();
    let expected =
        r#"the receiver answered 400 Bad Request: "no index for\n[redacted] or [redacted]"#;
    assert!(
        message.starts_with(expected) && message.len() < 600,
        "{message}"
    );
}
