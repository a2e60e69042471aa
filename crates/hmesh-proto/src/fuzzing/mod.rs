//! The bodies of the protocol's fuzz targets. They live here because the wire types are private.

mod generator;

use std::sync::LazyLock;

use arbitrary::Unstructured;
use hmesh_identity::{Credentials, Role};
use hmesh_verdict::{VerdictBody, append_signature};

use self::generator::Generator;
use crate::control::{decode_record, sign_entry};
use crate::harness::*;
use crate::site::membership::probe::Probe;
use crate::wire::{Decoder, Encoder, Message};
use crate::{ControlCommand, Coverage, Mesh, MeshConfig, Now, Stream, sign_control, verify_proof};

const MAX_STEPS: usize = 200;

static NODES: LazyLock<[Credentials; 2]> = LazyLock::new(|| {
    ["first", "second"].map(|name| issue_credentials(&AUTHORITY, name, "port", Role::Node))
});

/// Returns `bytes` after the edits in `data`, so that a fuzzer starts from a valid value. An edit is
/// an offset (2 bytes), a count of bytes to delete and to insert (4 bits each), and those to insert.
fn apply_edits(mut bytes: Vec<u8>, mut data: &[u8]) -> Vec<u8> {
    while let Some(&[low, high, counts]) = data.split_off(..3)
        && let Some(inserted) = data.split_off(..usize::from(counts & 15))
    {
        let start = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(counts >> 4));
        bytes.splice(start..end, inserted.iter().copied());
    }
    bytes
}

/// Passes `input` to a new node that has no peers.
fn run_single_node(input: impl FnOnce(&mut Mesh, Now)) {
    let now = Now {
        monotonic_ms: 0,
        unix_ms: START_MS,
    };
    let storage = Box::new(MemoryStorage::default());
    let mut mesh = Mesh::new(
        MeshConfig::default(),
        NODES[0].clone(),
        RULES.clone(),
        storage,
        Coverage::default(),
        [0; 32],
        now,
    );
    input(&mut mesh, now);
    while mesh.poll_output(now).is_some() {}
}

/// Decodes `data` as a message, as pieces and as facts. Each result must survive a round trip.
pub fn decode_message(data: &[u8]) {
    if let Some(message) = Message::decode(data) {
        assert_eq!(Message::decode(&message.encode()), Some(message));
    }
    check_round_trip(data, Decoder::take_piece, Encoder::put_piece);
    check_round_trip(data, Decoder::take_fact, Encoder::put_fact);
}

fn check_round_trip<T: PartialEq + std::fmt::Debug>(
    mut data: &[u8],
    take_value: fn(&mut Decoder, &mut &[u8]) -> Option<T>,
    put_value: fn(&mut Encoder, &T, &mut Vec<u8>),
) {
    let (mut decoder, mut encoder, mut second_decoder) = Default::default();
    while let Some(value) = take_value(&mut decoder, &mut data) {
        let mut encoded = Vec::new();
        put_value(&mut encoder, &value, &mut encoded);
        assert_eq!(
            take_value(&mut second_decoder, &mut &encoded[..]),
            Some(value)
        );
    }
}

/// Passes `data` to a node as a probe, and again with a member's certificate and a valid tag.
pub fn decode_probe(data: &[u8]) {
    run_single_node(|mesh, now| {
        mesh.handle_probe(now, get_address(1), data);
        assert_eq!(mesh.context.membership.list_members().count(), 0);
        if let Some((mut probe, trailer)) = Probe::decode(data) {
            probe.sender = NODES[1].identity().node;
            probe.certificate = Some(NODES[1].identity().certificate.clone());
            let key = NODES[1]
                .derive_shared_key(&mesh.context.identity.public_key)
                .unwrap();
            mesh.handle_probe(
                now,
                get_address(1),
                &probe.encode_with_trailer(&key, trailer),
            );
            assert_eq!(mesh.context.membership.list_members().count(), 1);
        }
    });
}

/// Checks a verdict after the edits in `data`, made after signing and before. None may be verified
/// with more than its signed evidence supports.
pub fn decode_verdict(data: &[u8]) {
    static ORIGINAL: LazyLock<(VerdictBody, Vec<u8>)> = LazyLock::new(|| {
        let key = build_key(SMALL_RULE, "target");
        let pieces = [
            sign_events(&NODES[0], &key, 0..2),
            sign_events(&NODES[1], &key, 2..3),
        ];
        let body = build_verdict(&key, build_proof(&pieces));
        (body.clone(), body.sign(&NODES[0]))
    });
    let signed_again = append_signature(apply_edits(ORIGINAL.0.encode_unsigned(), data), &NODES[0]);
    for verdict in [signed_again, apply_edits(ORIGINAL.1.clone(), data)] {
        if let Ok(alert) = verify_proof(
            crate::Trust::new(AUTHORITY.trust_root().clone()),
            &verdict,
            Some(&RULES),
        ) && alert.verified
        {
            assert_eq!((alert.score, alert.event_time.0), (3.0, START_MS + 2));
            assert_eq!(
                (&*alert.rule, &*alert.entity["user.name"]),
                (SMALL_RULE, "target")
            );
        }
    }
}

/// Submits a control record after the edits in `data`, made after signing and before.
pub fn decode_control(data: &[u8]) {
    static ORIGINAL: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let command = ControlCommand::PublishRules(build_rule_pack(&[(SMALL_RULE, 2)]));
        sign_control(&OPERATOR, START_MS, command)
    });
    let (piece, _) = decode_record(&ORIGINAL).unwrap();
    let entry = piece.entries.iter().next().unwrap().to_vec();
    let signed_again = sign_entry(&OPERATOR, &apply_edits(entry, data));
    run_single_node(|mesh, now| {
        let results = [apply_edits(ORIGINAL.clone(), data), signed_again]
            .map(|record| mesh.submit_control(now, &record));
        let is_stored = mesh
            .context
            .logs
            .held
            .iter_logs()
            .any(|log| log.stream == Stream::Control);
        assert_eq!(is_stored, results.iter().any(Result::is_ok));
    });
}

/// Runs a fleet in which one authenticated host sends the messages that `data` describes. Nothing
/// may panic, and no alert may be verified for an entity of which no honest node has evidence.
pub fn run_mesh(data: &[u8]) {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1), ("vessel", 2)]);
    let mut input = Unstructured::new(data);
    let sender = input.choose_index(fleet.hosts.len()).unwrap();
    for host in 0..fleet.console {
        let event_id = host as u32;
        fleet.submit_events(
            host,
            &build_key(SMALL_RULE, "honest"),
            event_id..event_id + 1,
        );
    }
    let mut generator = Generator {
        input,
        fleet,
        sender,
    };
    for _ in 0..MAX_STEPS {
        if !generator.input.is_empty() {
            generator.run_step();
        }
    }
    generator.fleet.run_for(3000);
    for outcome in generator
        .fleet
        .hosts
        .iter()
        .flat_map(|host| host.outcomes.values())
    {
        if let crate::VerdictOutcome::Accepted { alert, .. } = outcome {
            assert!(
                !alert.verified || alert.entity["user.name"] == "honest",
                "{alert:?}"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    #[test]
    fn every_target_survives_random_input() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(4);
        for length in (0..60).step_by(4) {
            let data: Vec<u8> = (0..2000).map(|_| random.random()).collect();
            super::run_mesh(&data);
            for decode in [
                super::decode_message,
                super::decode_probe,
                super::decode_verdict,
                super::decode_control,
            ] {
                decode(&data[..length]);
            }
        }
    }
}
