//! Requests for proofs whose answers are late, or never come.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;
use crate::timing::ANSWER_TIMEOUT_MS;

const HOLDER: HostIndex = 0;
const OWNER: HostIndex = 1;

type Payloads = Rc<RefCell<Vec<Payload>>>;

/// Replaces the proofs that `sender` sends to `recipient` by messages of the same size, and collects them.
fn delay_proofs(fleet: &mut Fleet, sender: HostIndex, recipient: HostIndex) -> Payloads {
    let proofs = Payloads::default();
    let delayed = proofs.clone();
    fleet.add_filter(sender, move |host, payload| {
        if host == recipient && matches!(payload, Payload::Message(Message::Proof { .. })) {
            (delayed.borrow_mut()).push(replace_by_unknown_message(payload));
        }
        true
    });
    proofs
}

/// Starts two ports that get no proofs from each other. Returns those that [`OWNER`] lacks.
fn start_fleet_with_delayed_proofs() -> (Fleet, Payloads) {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    delay_proofs(&mut fleet, OWNER, HOLDER);
    let proofs = delay_proofs(&mut fleet, HOLDER, OWNER);
    (fleet, proofs)
}

fn submit_episodes(fleet: &mut Fleet, count: usize) -> Vec<Key> {
    let keys = Vec::from_iter((0..count).map(|index| build_key(SMALL_RULE, &index.to_string())));
    for (host, event_ids) in [(HOLDER, 0..2), (OWNER, 2..3)] {
        let events = (keys.iter()).flat_map(|key| build_contributions(key, event_ids.clone()));
        fleet.submit_contributions(host, events.collect());
    }
    keys
}

#[test]
fn an_overdue_request_is_not_repeated_and_its_late_answer_is_used() {
    let (mut fleet, proofs) = start_fleet_with_delayed_proofs();
    let keys = submit_episodes(&mut fleet, 1);
    fleet.run_for(20_000);
    assert_eq!(proofs.borrow().len(), 1);
    fleet.inject_payload(HOLDER, OWNER, proofs.borrow()[0].clone());
    fleet.expect_alert(&keys[0], 1000);
    assert_eq!(proofs.borrow().len(), 1);
}

#[test]
fn a_holder_that_answers_nothing_gets_one_window_of_requests_and_then_loses_its_link() {
    let (mut fleet, proofs) = start_fleet_with_delayed_proofs();
    let keys = submit_episodes(&mut fleet, 1000);
    fleet.run_for(ANSWER_TIMEOUT_MS - 1000);
    assert!((1..400).contains(&proofs.borrow().len()));
    assert_eq!(fleet.count_drops(OWNER, "proofs_unanswered"), 0);
    fleet.hosts[HOLDER].filters.pop();
    fleet.run_for(ANSWER_TIMEOUT_MS);
    assert!(fleet.count_drops(OWNER, "proofs_unanswered") > 0);
    (keys.iter()).for_each(|key| fleet.expect_alert(key, 0));
}

#[test]
fn a_console_shares_its_requests_for_pages_between_two_holders() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    for index in 0..8 {
        let key = build_key(LARGE_RULE, &index.to_string());
        fleet.submit_events(0, &key, 0..240);
        fleet.submit_events(1, &key, 240..480);
    }
    let count_requests =
        |fleet: &mut Fleet| [0, 1].map(|host| fleet.get_mesh(host).context.counters.proof_requests);
    // The first attempt follows a verdict after 10 s, and no retry is due.
    fleet.run_for(8000);
    let former_counts = count_requests(&mut fleet);
    fleet.run_for(8000);
    let counts = count_requests(&mut fleet);
    assert!(
        counts[0] > former_counts[0] && counts[1] > former_counts[1],
        "{former_counts:?}, then {counts:?}"
    );
}

#[test]
fn a_console_awaits_a_page_while_its_holder_reports_progress() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    let (console, key) = (fleet.console, build_key(LARGE_RULE, "target"));
    let pages = delay_proofs(&mut fleet, HOLDER, console);
    fleet.submit_events(HOLDER, &key, 0..100);
    fleet.submit_events(OWNER, &key, 100..480);
    fleet.run_until(REPAIR_MS, |_| !pages.borrow().is_empty());
    fleet.run_for(TIMELY_MS);
    let page_count = pages.borrow().len();
    for _ in 0..50 {
        fleet.inject_payload(HOLDER, console, Payload::Message(Message::ProofProgress));
        fleet.run_for(1000);
    }
    assert_eq!(pages.borrow().len(), page_count);
    assert!(!fleet.has_verified_alert(console, &key));
    fleet.inject_payload(HOLDER, console, pages.borrow()[0].clone());
    fleet.expect_alert(&key, 1000);
}
