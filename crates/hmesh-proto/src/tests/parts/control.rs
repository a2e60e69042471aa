//! Operators' commands.

use super::*;
use crate::control::{Control, decode_record};
use crate::{ControlCommand, ControlError, Position, sign_control};

#[test]
fn only_the_newest_pack_of_an_unrevoked_operator_applies() {
    let (mut context, _) = create_node("port");
    let mut control = Control::new(RULES.clone());
    let mut publish_pack = |signer: &Credentials, time_ms, rule| {
        let command = ControlCommand::PublishRules(build_rule_pack(&[(rule, 5)]));
        control.handle_record(
            &mut context,
            &mut Default::default(),
            &sign_control(signer, time_ms, command),
            None,
        )
    };
    assert_eq!(
        publish_pack(&issue_node("peer", "port"), 3, "by_node"),
        Err(ControlError::Unauthorized)
    );
    publish_pack(&OPERATOR, 2, "newer").unwrap();
    assert!(matches!(
        publish_pack(&OPERATOR, 1, "older"),
        Err(ControlError::Superseded(_))
    ));
    assert!(context.rules.find_rule("newer").is_some());

    let revocation = ControlCommand::Revoke {
        node: OPERATOR.identity().node,
        public_key: OPERATOR.identity().public_key,
        retained: Vec::new(),
    };
    let successor = issue_credentials(&AUTHORITY, "successor", "office", Role::Operator);
    control
        .handle_record(
            &mut context,
            &mut Default::default(),
            &sign_control(&successor, 4, revocation),
            None,
        )
        .unwrap();
    assert_eq!(context.rules.version(), RULES.version());
}

fn issue_operator(name: &str) -> Credentials {
    issue_credentials(&AUTHORITY, name, "office", Role::Operator)
}

fn sign_pack(signer: &Credentials, time_ms: i64, rule: &str) -> Vec<u8> {
    let command = ControlCommand::PublishRules(build_rule_pack(&[(rule, 5)]));
    sign_control(signer, time_ms, command)
}

/// Signs a revocation of `target` that retains the control records `retained`.
fn sign_revocation(
    signer: &Credentials,
    target: &Credentials,
    keeps_history: bool,
    retained: &[&[u8]],
) -> Vec<u8> {
    let identity = target.identity();
    let get_end = |record: &&[u8]| Position {
        log: decode_record(record).unwrap().0.chunk.log,
        sequence: 1,
    };
    let command = ControlCommand::RevokeKeepingHistory {
        node: identity.node,
        public_key: identity.public_key,
        retained: retained.iter().map(get_end).collect(),
        site: identity.site,
        origins: Vec::from_iter(keeps_history.then_some(identity.node)),
    };
    sign_control(signer, START_MS, command)
}

fn list_permutations(count: usize) -> Vec<Vec<usize>> {
    let Some(last) = count.checked_sub(1) else {
        return vec![Vec::new()];
    };
    let mut permutations = Vec::new();
    for shorter in list_permutations(last) {
        for index in 0..count {
            permutations.push([&shorter[..index], &[last], &shorter[index..]].concat());
        }
    }
    permutations
}

/// Asserts that every order of `records` has one hash, revokes exactly `expected_revoked` of
/// `expected_revoked` and `expected_valid`, and applies `expected_rule`, also after a restart.
#[track_caller]
fn assert_in_any_order(
    records: &[&[u8]],
    expected_revoked: &[&Credentials],
    expected_valid: &[&Credentials],
    expected_rule: &str,
) {
    let mut hashes = std::collections::BTreeSet::new();
    for order in list_permutations(records.len()) {
        let (mut context, _) = create_node("port");
        let mut control = Control::new(RULES.clone());
        let connection = accept_link(&mut context, &issue_node("peer", "port"));
        // A peer sends a refused record again while the hashes differ.
        for index in order.repeat(2) {
            control.handle_revocation(
                &mut context,
                &mut Default::default(),
                connection,
                records[index],
            );
        }
        for is_restarted in [false, true] {
            if is_restarted {
                context.logs.trust.revocations.clear();
                context.logs.revoked = Coverage::default();
                context.rules = RULES.clone();
                control = Control::new(RULES.clone());
                control.load_control(&mut context);
            }
            control.reconcile_control(&mut context, &mut Default::default(), false);
            hashes.insert(context.directory.control_hash);
            for (keys, is_revoked) in [(expected_revoked, true), (expected_valid, false)] {
                for identity in keys.iter().map(|key| key.identity()) {
                    let actual = context.logs.trust.is_revoked(identity);
                    assert_eq!(actual, is_revoked, "{} in {order:?}", identity.name);
                }
            }
            let rule = context.rules.find_rule(expected_rule);
            assert!(rule.is_some(), "{expected_rule} in {order:?}");
        }
    }
    assert_eq!(hashes.len(), 1);
}

#[test]
fn a_revoked_operator_s_revocations_apply_only_if_retained_in_any_order() {
    let stolen = issue_operator("stolen");
    let [lost, victim] = ["lost", "victim"].map(|name| issue_node(name, "vessel"));
    let earlier = sign_revocation(&stolen, &lost, true, &[]);
    let later = sign_revocation(&stolen, &victim, false, &[]);
    let pack = sign_pack(&stolen, 1, "voided");
    let void = sign_revocation(&OPERATOR, &stolen, false, &[&earlier]);
    let records = [&earlier[..], &later, &pack, &void];
    assert_in_any_order(&records, &[&stolen, &lost], &[&victim], SMALL_RULE);
}

#[test]
fn repeated_revocations_retain_their_union_in_any_order() {
    let former = issue_operator("former");
    let pack = sign_pack(&former, 1, "retained");
    let informed = sign_revocation(&OPERATOR, &former, true, &[&pack]);
    let uninformed = sign_revocation(&OPERATOR, &former, true, &[]);
    let void = sign_revocation(&OPERATOR, &former, false, &[]);
    assert_in_any_order(
        &[&pack, &informed, &uninformed],
        &[&former],
        &[],
        "retained",
    );
    assert_in_any_order(&[&pack, &informed, &void], &[&former], &[], SMALL_RULE);
}

#[test]
fn repeating_a_revocation_of_release_0_1_keeps_what_it_retained_in_any_order() {
    let former = issue_operator("former");
    let pack = sign_pack(&former, 1, "retained");
    let log = decode_record(&pack).unwrap().0.chunk.log;
    let command = ControlCommand::Revoke {
        node: former.identity().node,
        public_key: former.identity().public_key,
        retained: vec![Position { log, sequence: 1 }],
    };
    let first = sign_control(&OPERATOR, START_MS, command);
    for (keeps_history, expected_rule) in [(true, "retained"), (false, SMALL_RULE)] {
        let second = sign_revocation(&OPERATOR, &former, keeps_history, &[]);
        assert_in_any_order(&[&pack, &first, &second], &[&former], &[], expected_rule);
    }
}

#[test]
fn a_key_that_revokes_itself_cannot_retain_more_later_in_any_order() {
    let stolen = issue_operator("stolen");
    let (earlier, later) = (sign_pack(&stolen, 1, "old"), sign_pack(&stolen, 2, "new"));
    let by_thief = sign_revocation(&stolen, &stolen, true, &[&earlier, &later]);
    for signer in [&stolen, &OPERATOR] {
        let by_owner = sign_revocation(signer, &stolen, true, &[&earlier]);
        let records = [&earlier[..], &later, &by_owner, &by_thief];
        assert_in_any_order(&records, &[&stolen], &[&OPERATOR], "old");
    }
}

#[test]
fn operators_that_revoke_each_other_are_both_revoked_until_a_third_decides_in_any_order() {
    let [owner, thief] = ["owner", "thief"].map(issue_operator);
    let victim = issue_node("victim", "vessel");
    let by_owner = sign_revocation(&owner, &thief, true, &[]);
    let [by_thief, of_victim] =
        [&owner, &victim].map(|key| sign_revocation(&thief, key, false, &[]));
    let by_third = sign_revocation(&OPERATOR, &thief, true, &[]);
    let records = [&by_owner[..], &by_thief, &of_victim, &by_third];
    assert_in_any_order(&records[..3], &[&owner, &thief], &[&victim], SMALL_RULE);
    assert_in_any_order(&records, &[&thief], &[&owner, &victim], SMALL_RULE);
}

#[test]
fn a_revoked_peer_can_deliver_only_a_valid_revocation_of_the_operator_that_revoked_it() {
    let (mut context, _) = create_node("port");
    let mut control = Control::new(RULES.clone());
    let [owner, thief, other] = ["owner", "thief", "other"].map(issue_operator);
    let peer = issue_node("peer", "port");
    let connection = accept_link(&mut context, &peer);
    for target in [&thief, &peer] {
        let record = sign_revocation(&owner, target, true, &[]);
        control
            .handle_record(&mut context, &mut Default::default(), &record, None)
            .unwrap();
    }
    for (signer, target, is_applied) in [
        (&thief, &owner, false),
        (&*OPERATOR, &other, false),
        (&*OPERATOR, &owner, true),
    ] {
        let record = sign_revocation(signer, target, true, &[]);
        let payload = crate::wire::Message::Revocation(record.into()).encode();
        control.handle_rejected_message(
            &mut context,
            &mut Default::default(),
            connection,
            &payload,
        );
        assert_eq!(context.logs.trust.is_revoked(target.identity()), is_applied);
    }
}

#[test]
fn a_pack_dated_in_the_future_is_refused_from_a_client_and_can_be_replaced() {
    let (mut context, _) = create_node("port");
    let mut control = Control::new(RULES.clone());
    let future_ms = START_MS + 365 * 86_400_000;
    let future = sign_pack(&OPERATOR, future_ms, "future");
    let result = control.handle_record(&mut context, &mut Default::default(), &future, None);
    assert!(matches!(result, Err(ControlError::IssuedInFuture(_))));
    assert_eq!(control.find_min_issue_ms(&context), None);

    // A server with the same wrong clock has accepted it.
    let connection = accept_link(&mut context, &issue_node("peer", "port"));
    control.handle_revocation(&mut context, &mut Default::default(), connection, &future);
    let min_issue_ms = control.find_min_issue_ms(&context).unwrap();
    (control.handle_record(
        &mut context,
        &mut Default::default(),
        &sign_pack(&OPERATOR, min_issue_ms, "next"),
        None,
    ))
    .unwrap();
    assert!(context.rules.find_rule("next").is_some());
}

#[test]
fn the_first_start_after_an_upgrade_learns_the_rules_of_superseded_packs() {
    let (mut context, _) = create_node("port");
    let mut control = Control::new(RULES.clone());
    for (time_ms, rule) in [(1, "superseded"), (2, "latest")] {
        (control.handle_record(
            &mut context,
            &mut Default::default(),
            &sign_pack(&OPERATOR, time_ms, rule),
            None,
        ))
        .unwrap();
    }
    let expected = std::mem::take(&mut context.known_rules);
    // Release 0.1 stored only the digests of verdict version 1.
    context.store_state("known-rules", &context.known_rules.clone());
    Control::new(RULES.clone()).load_control(&mut context);
    assert!(context.known_rules.is_superset(&expected));
}

#[test]
fn a_self_revocation_that_is_repeated_with_a_shorter_list_keeps_only_that() {
    let former = issue_operator("former");
    let pack = sign_pack(&former, 1, "retained");
    let later = sign_pack(&former, 2, "undone");
    let informed = sign_revocation(&former, &former, true, &[&pack, &later]);
    let uninformed = sign_revocation(&former, &former, true, &[&pack]);
    let records = [&pack[..], &later, &informed, &uninformed];
    assert_in_any_order(&records, &[&former], &[], "retained");
}
