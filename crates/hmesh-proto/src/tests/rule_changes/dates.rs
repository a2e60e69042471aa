//! The date of a publication, and the `retroactive` flag.

use super::*;
use crate::ControlError;
use crate::tests::revocation::build_revocation;

#[test]
fn an_alert_of_late_events_is_live_at_a_console_that_lacks_their_pack() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (console, count) = (fleet.console, format_count("count", "login", 2));
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 50)]);
    let time_ms = fleet.now.unix_ms - 1000;
    fleet.publish_documents(&[LOGIN, &count]);
    for host in 0..console {
        fleet.add_filter(host, move |recipient, payload| {
            let is_control = match payload {
                Payload::Pieces(_, pieces) => {
                    (pieces.iter()).any(|piece| piece.chunk.log.stream == Stream::Control)
                }
                _ => matches!(payload, Payload::Message(Message::Control(_))),
            };
            !(recipient == console && is_control)
        });
    }
    fleet.publish_documents_at(0, &[LOGIN, &format!("{count}\n# a comment")]);
    for host in 0..console {
        fleet.submit_login(host, "late", time_ms, &format!("machine-{host}"));
    }
    fleet.run_for(REPAIR_MS);
    assert!(!fleet.collect_alerts()[0].retroactive);
}

#[test]
fn a_live_alert_is_not_retroactive_at_a_console_that_shares_the_publishers_wrong_clock() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    let console = fleet.console;
    fleet.hosts[console].clock_offset_ms = 2 * HOUR_MS;
    fleet.restart_host(console);
    fleet.run_for(REPAIR_MS);
    let count = format_count("count", "login", 3);
    let pack = fleet.build_pack(0, &[LOGIN, &count], fleet.now.unix_ms + 2 * HOUR_MS);
    let command = ControlCommand::PublishRules(pack.sources);
    fleet.submit_command(console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.submit_logins(&[0, 1, 0], "user");
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    assert!(!fleet.collect_alerts()[0].retroactive);
}

#[test]
fn a_voided_node_s_copies_hide_no_attack_under_a_pack_that_is_dated_ahead() {
    let (mut fleet, copier) = (Fleet::start(&[("port", 3)]), 2);
    fleet.hosts[fleet.console].clock_offset_ms = 30 * DAY_MS;
    let count = format_count("count", "login", 3);
    let pack = fleet.build_pack(0, &[LOGIN, &count], fleet.now.unix_ms + 30 * DAY_MS);
    let command = ControlCommand::PublishRules(pack.sources);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.hosts[fleet.console].clock_offset_ms = 0;
    fleet.run_for(TIMELY_MS);
    let time_ms = fleet.now.unix_ms;
    for hosts in [[copier; 3], [0, 1, 0]] {
        for (host, offset_ms) in hosts.into_iter().zip(0..) {
            fleet.submit_login(host, "target", time_ms + offset_ms, "machine");
        }
        fleet.assert_alerts(REPAIR_MS, &[]);
    }
    let command = build_revocation(fleet.get_identity(copier), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.assert_alerts(REPAIR_MS, &["count target"]);
}

const PORT_AND_VESSEL: &[(&str, usize)] = &[("port", 1), ("vessel", 2)];

/// Returns a fleet in which the clocks of the site of hosts 1 and 2 are 3 minutes slow.
fn start_fleet_with_slow_clocks(sites: &[(&str, usize)]) -> Fleet {
    let mut fleet = Fleet::start(sites);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 50)]);
    let slow_site = fleet.get_identity(1).site;
    for host in 0..fleet.console {
        if fleet.get_identity(host).site != slow_site {
            continue;
        }
        fleet.hosts[host].clock_offset_ms = -180_000;
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    fleet
}

/// Returns a fleet in which the site of hosts 1 and 2 has decided an earlier episode with slow clocks.
fn decide_earlier_episode_with_slow_clocks(sites: &[(&str, usize)]) -> Fleet {
    let mut fleet = start_fleet_with_slow_clocks(sites);
    for host in [1, 2] {
        fleet.submit_login(
            host,
            "user",
            fleet.now.unix_ms - HOUR_MS - host as i64,
            "machine",
        );
    }
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    fleet
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_although_most_of_the_consoles_peers_are_slow() {
    let fleet = decide_earlier_episode_with_slow_clocks(&[("port", 3)]);
    let is_retroactive = fleet.collect_alerts()[0].retroactive;
    assert!(
        is_retroactive,
        "the console lists an earlier episode as live"
    );
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_although_its_deciders_clock_is_slow() {
    assert!(
        decide_earlier_episode_with_slow_clocks(PORT_AND_VESSEL).collect_alerts()[0].retroactive
    );
}

#[test]
fn an_alert_of_earlier_events_is_retroactive_at_a_site_whose_clocks_are_slow() {
    let fleet = decide_earlier_episode_with_slow_clocks(PORT_AND_VESSEL);
    let flags = [1, 2].map(|host| fleet.is_first_alert_retroactive(host));
    assert_eq!(
        flags, [true; 2],
        "the slow site lists an earlier episode as live"
    );
}

#[test]
fn an_episode_just_before_a_change_is_retroactive_although_its_site_s_clocks_are_slow() {
    let mut fleet = start_fleet_with_slow_clocks(&[("port", 3)]);
    fleet.submit_logins(&[1, 2], "user");
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    for host in 0..=fleet.console {
        assert!(fleet.is_first_alert_retroactive(host));
    }
}

#[test]
fn an_episode_after_a_change_is_not_retroactive_although_its_sources_clocks_are_slow() {
    let mut fleet = start_fleet_with_slow_clocks(PORT_AND_VESSEL);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    for host in [1, 2] {
        let time_ms = fleet.now.unix_ms - 180_000 + host as i64;
        fleet.submit_login(host, "user", time_ms, "machine");
    }
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    assert!(!fleet.is_first_alert_retroactive(fleet.console));
}

#[test]
fn an_episode_during_a_slow_transfer_of_its_pack_is_not_retroactive() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.network.isolated = [3, 4].into();
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.submit_logins(&[3, 4], "user");
    fleet.run_for(90_000);
    fleet.network.isolated.clear();
    fleet.assert_alerts(REPAIR_MS, &["count user"]);
    for host in [3, 4, fleet.console] {
        assert!(!fleet.is_first_alert_retroactive(host));
    }
}

#[test]
fn a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    restart_fleet_after(&mut fleet, HOUR_MS);
    for (threshold, offset_ms) in
        (2..).zip([-3 * DAY_MS, -61_000, 61_000, 30 * DAY_MS, -59_000, 59_000])
    {
        let count = format_count("count", "login", threshold);
        let pack = fleet.build_pack(0, &[LOGIN, &count], fleet.now.unix_ms + offset_ms);
        let result = fleet.submit_command(0, ControlCommand::PublishRules(pack.sources));
        assert_eq!(
            matches!(result, Err(ControlError::WrongDate(..))),
            offset_ms.abs() > 60_000
        );
        fleet.run_for(1);
    }
    assert_eq!(fleet.get_pack(0).rules()[0].threshold(), 7.0);
}

/// Returns the flags of a vessel's episodes from an hour before a publication and from just after it,
/// which it misses. The console's clock is off by `offset_ms`, and the pack's date by `date_offset_ms`.
fn list_flags_of_outage(offset_ms: i64, date_offset_ms: i64) -> Vec<(String, bool)> {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    restart_fleet_after(&mut fleet, 4 * HOUR_MS);
    let console = fleet.console;
    fleet.network.isolated = [3, 4].into();
    fleet.submit_logins(&[3, 4], "earlier");
    fleet.run_for(TIMELY_MS);
    fleet.hosts[console].clock_offset_ms = offset_ms;
    restart_fleet_after(&mut fleet, HOUR_MS);
    let error_ms = fleet.get_mesh(console).poll_control_status().clock_error_ms;
    assert!(error_ms.abs_diff(offset_ms) < 1000);
    let count = format_count("count", "login", 2);
    let date_ms = fleet.now.unix_ms + date_offset_ms;
    let pack = fleet.build_pack(0, &[LOGIN, &count], date_ms);
    let record = sign_control(
        &OPERATOR,
        date_ms,
        ControlCommand::PublishRules(pack.sources),
    );
    (fleet.apply_input(console, |mesh, now| mesh.submit_control(now, &record))).unwrap();
    fleet.submit_logins(&[3, 4], "later");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    let alerts = fleet.collect_alerts().into_iter();
    let mut flags =
        Vec::from_iter(alerts.map(|alert| (alert.entity["user.name"].clone(), alert.retroactive)));
    flags.sort();
    flags
}

#[test]
fn a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks() {
    let expected = [("earlier".to_owned(), true), ("later".to_owned(), false)];
    assert_eq!(list_flags_of_outage(2 * DAY_MS, 0), expected);
}

#[test]
fn no_episode_after_its_date_is_retroactive_if_a_publisher_and_its_server_share_a_slow_clock() {
    let expected = [("earlier".to_owned(), false), ("later".to_owned(), false)];
    assert_eq!(list_flags_of_outage(-2 * HOUR_MS, -2 * HOUR_MS), expected);
}

#[test]
fn only_a_verdict_that_needs_a_signed_flag_has_version_3() {
    let mut fleet = start_fleet(&[LOGIN, &format_count("count", "login", 50)]);
    let time_ms = fleet.now.unix_ms;
    fleet.submit_logins(&[0, 2], "earlier");
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 2)]);
    fleet.submit_logins(&[0, 2], "later");
    for host in [0, 2] {
        fleet.submit_login(host, "late", time_ms, &format!("machine-{host}"));
    }
    fleet.assert_alerts(REPAIR_MS, &["count earlier", "count late", "count later"]);
    for outcome in fleet.hosts[fleet.console].outcomes.clone().into_values() {
        let VerdictOutcome::Accepted { alert, proof } = outcome else {
            continue;
        };
        let is_earlier = alert.entity["user.name"] == "earlier";
        assert_eq!(
            (alert.retroactive, proof[0]),
            (is_earlier, 2 + u8::from(is_earlier))
        );
        // Release 0.2 signs the same verdict without the flag.
        let mut body = hmesh_verdict::Verdict::decode(&proof).unwrap().body;
        body.is_retroactive = None;
        let unflagged = body.sign(&fleet.get_credentials(0));
        let context = &mut fleet.get_mesh(fleet.console).context;
        let verdict = context.check_verdict(&unflagged).unwrap();
        assert_eq!(context.is_retroactive(&verdict), is_earlier);
    }
}

#[test]
fn an_unknown_kind_is_a_later_version_and_an_unknown_attribute_is_ignored() {
    use hmesh_verdict::{Verdict, VerdictError, append_signature, has_later_version};
    let fleet = decide_earlier_episode_with_slow_clocks(PORT_AND_VESSEL);
    let Some(VerdictOutcome::Accepted { proof, .. }) = fleet.hosts[1].outcomes.values().next()
    else {
        panic!("the verdict is quarantined")
    };
    let unsigned = Verdict::decode(proof).unwrap().body.encode_unsigned();
    for (block, expected) in [
        (&[3, 0, 1, 77][..], Ok(Some(true))),
        (&[1, 2], Err(VerdictError::LaterVersion)),
        (&[2, 1, 1], Err(VerdictError::Finding)),
        (&[1, 0], Err(VerdictError::Malformed)),
    ] {
        let edited = [unsigned.strip_suffix(&[2, 0, 1]).unwrap(), block].concat();
        let bytes = append_signature(edited, &fleet.get_credentials(1));
        let mut trust = crate::Trust::new(AUTHORITY.trust_root().clone());
        let result = Verdict::check(&bytes, &mut trust).map(|verdict| verdict.body.is_retroactive);
        assert_eq!(result, expected);
        assert_eq!(
            has_later_version(&bytes),
            expected == Err(VerdictError::LaterVersion)
        );
    }
}

#[test]
fn old_events_are_retroactive_although_their_pack_never_reaches_the_decider() {
    let [high, low] = [50, 2].map(|threshold| format_count("count", "login", threshold));
    for is_event_late in [false, true] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        fleet.publish_documents(&[LOGIN, &high]);
        fleet.network.isolated = [1].into();
        let earlier_ms = fleet.now.unix_ms - 1000;
        fleet.publish_documents_at(1, &[LOGIN, &format_count("count", "login", 40)]);
        let time_ms = if is_event_late {
            earlier_ms
        } else {
            fleet.now.unix_ms
        };
        for host in [0, 1] {
            fleet.submit_login(host, "user", time_ms, &format!("machine-{host}"));
        }
        fleet.run_for(1000);
        fleet.publish_documents(&[LOGIN, &low]);
        drop_packs_of(&mut fleet, 1);
        fleet.network.isolated.clear();
        fleet.assert_alerts(REPAIR_MS, &["count user"]);
        assert!(
            fleet.collect_alerts()[0].retroactive,
            "is_event_late: {is_event_late}"
        );
    }
}

#[test]
fn late_events_are_live_although_the_decider_lacks_their_pack() {
    let [high, low] = [50, 2].map(|threshold| format_count("count", "login", threshold));
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    fleet.publish_documents(&[LOGIN, &high]);
    let time_ms = fleet.now.unix_ms - 1000;
    fleet.submit_login(0, "user", time_ms, "machine-0");
    fleet.publish_documents(&[LOGIN, &low]);
    drop_packs_of(&mut fleet, 1);
    fleet.publish_documents_at(1, &[LOGIN, &format!("{low} # on board")]);
    fleet.submit_login(1, "user", time_ms, "machine-1");
    fleet.assert_alerts(TIMELY_MS, &["count user"]);
    assert!(!fleet.collect_alerts()[0].retroactive);
}

/// From now on, `host` sends no control record.
fn drop_packs_of(fleet: &mut Fleet, host: usize) {
    use crate::wire::ControlMessage::Fragment;
    fleet.add_filter(host, |_, payload| {
        !matches!(payload, Payload::Message(Message::Control(Fragment { .. })))
    });
}
