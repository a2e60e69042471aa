//! Malformed and unauthorized messages.

use super::*;
use crate::log::{ChunkId, Coverage};
use crate::wire::{ProofQuery, Purpose, SiteMessage, SummaryRequest, SyncMessage};

#[test]
fn a_bad_message_is_counted_and_costs_only_its_connection() {
    let (port, vessel) = (0, 1);
    let site = hmesh_identity::SiteId::from_name("port");
    let heartbeat = Message::Heartbeat {
        time_scale: 1,
        slack_ms: 0,
        received_bytes: [0; 2],
    }
    .encode();
    let subscribe = |purpose| {
        Message::Sync(
            site,
            SyncMessage::Subscribe {
                purpose,
                covered: Coverage::default(),
            },
        )
    };
    let query = ProofQuery::Positions(Vec::new());
    for (bytes, expected_reason) in [
        (Vec::new(), "message_malformed"),
        ([&[u8::MAX], &heartbeat[1..]].concat(), "message_malformed"),
        ([&heartbeat[..], &[0]].concat(), "message_field_unknown"),
        (vec![2, 100, 7], "message_unknown"),
        (
            heartbeat[..heartbeat.len() - 1].to_vec(),
            "message_malformed",
        ),
        (
            Message::Pieces(Priority::Live, vec![u8::MAX; 20].into()).encode(),
            "message_malformed",
        ),
        (
            Message::Site(SiteMessage::RequestSummary).encode(),
            "message_unauthorized",
        ),
        (
            Message::SummaryRequest(site, SummaryRequest::Unsubscribe).encode(),
            "message_unauthorized",
        ),
        (
            Message::RequestProof { id: 1, site, query }.encode(),
            "message_unauthorized",
        ),
        (
            subscribe(Purpose::Tree).encode(),
            "subscription_unauthorized",
        ),
        (
            subscribe(Purpose::Mirror).encode(),
            "subscription_unauthorized",
        ),
        (
            subscribe(Purpose::Uplink).encode(),
            "subscription_unauthorized",
        ),
        (
            subscribe(Purpose::Verdicts).encode(),
            "subscription_unauthorized",
        ),
    ] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        assert_eq!(fleet.count_drops(port, expected_reason), 0);
        fleet.inject_payload(vessel, port, Payload::Bytes(bytes.clone()));
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(port, &key, 0..2);
        fleet.submit_events(vessel, &key, 2..3);
        fleet.expect_alert(&key, 30_000);
        assert_eq!(fleet.count_drops(port, expected_reason), 1, "{bytes:?}");
    }
}

#[test]
fn a_request_for_a_chunk_beyond_the_index_limit_is_ignored() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    let log = build_log_id(&fleet.get_credentials(0), Stream::Evidence, 0);
    let chunk = ChunkId {
        log,
        index: u64::MAX,
    };
    for request in [
        SyncMessage::Resend {
            chunk,
            offset: u8::MAX,
        },
        SyncMessage::RequestHeads {
            hop_count: 0,
            chunks: vec![chunk],
        },
    ] {
        fleet.inject_payload(1, 0, Payload::Message(Message::Sync(log.site, request)));
    }
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}
