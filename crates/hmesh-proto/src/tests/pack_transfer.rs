//! What a large rule pack costs a vessel's link.

use std::cell::Cell;
use std::rc::Rc;

use hmesh_correlate::{RuleSet, RuleSource};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::control::is_version_everywhere;
use super::*;

const VESSEL: [HostIndex; 3] = [6, 7, 8];

/// Returns a pack of about 4 MB, half of which is entropy.
fn build_large_pack(threshold: u32) -> Vec<RuleSource> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut sources = build_rule_pack(&[(SMALL_RULE, threshold)]);
    sources.extend((0..4).map(|index| {
        RuleSource {
            path: format!("lists/tokens_{index}.txt"),
            text: (0..30_000)
                .map(|_| format!("{:032x}\n", random.random::<u128>()))
                .collect(),
        }
    }));
    sources
}

/// Starts a fleet, and counts the bytes of control messages to and from its vessel.
fn start_counting_fleet() -> (Fleet, Rc<Cell<usize>>) {
    let mut fleet = Fleet::start(&[("port", 2), ("plant", 2), ("quay", 2), ("vessel", 3)]);
    let byte_count = Rc::new(Cell::new(0));
    for host in 0..fleet.console {
        let byte_count = byte_count.clone();
        fleet.add_filter(host, move |recipient, payload| {
            if let Payload::Message(message @ Message::Control(_)) = payload
                && VESSEL.contains(&host) != VESSEL.contains(&recipient)
            {
                byte_count.set(byte_count.get() + message.encode().len());
            }
            true
        });
    }
    (fleet, byte_count)
}

pub(super) fn publish_large_pack(fleet: &mut Fleet, host: HostIndex, threshold: u32) -> u64 {
    let sources = build_large_pack(threshold);
    let version = RuleSet::compile(&sources).unwrap().version();
    (fleet.submit_command(host, ControlCommand::PublishRules(sources))).unwrap();
    version
}

#[test]
fn a_large_pack_crosses_once_in_either_direction_and_a_changed_line_costs_little() {
    for publisher in [0, VESSEL[2]] {
        let (mut fleet, byte_count) = start_counting_fleet();
        for (threshold, expected_bytes) in [(2, 1_900_000..2_400_000), (4, 1..3000)] {
            let version = publish_large_pack(&mut fleet, publisher, threshold);
            fleet.run_until(REPAIR_MS, |fleet| is_version_everywhere(fleet, version));
            fleet.run_for(30_000);
            assert!(expected_bytes.contains(&byte_count.get()), "{byte_count:?}");
            byte_count.set(0);
        }
    }
}

#[test]
fn an_interrupted_transfer_resumes_and_superseded_packs_add_little() {
    let (mut fleet, byte_count) = start_counting_fleet();
    fleet.network.isolated = VESSEL.into();
    let mut version = 0;
    for threshold in 2..5 {
        version = publish_large_pack(&mut fleet, 0, threshold);
        fleet.run_for(TIMELY_MS);
    }
    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |_| byte_count.get() > 1_500_000);
    fleet.network.isolated = VESSEL.into();
    fleet.run_for(REPAIR_MS);
    assert_eq!(
        fleet.get_mesh(VESSEL[0]).get_rules().version(),
        RULES.version()
    );

    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |fleet| {
        let current = fleet.get_mesh(VESSEL[0]).get_rules().version();
        assert!([RULES.version(), version].contains(&current));
        is_version_everywhere(fleet, version)
    });
    fleet.run_for(30_000);
    // The cut loses at most one window of 256 KiB.
    assert!(byte_count.get() < 2_700_000, "{byte_count:?}");
}
