//! Alerts whose second source may be a copy that no decider could know of. Each is raised in time,
//! and marked once the console reaches the node that has every event.

use std::ops::Range;

use super::partial_views::{ONE_HOST, submit_host_events};
use super::*;

/// The deadline for marking an alert after a heal.
const MARK_DEADLINE_MS: i64 = 30_000;

/// Returns the nodes that the console has reported as the single source of an alert.
pub(super) fn list_single_sources(fleet: &Fleet) -> Vec<String> {
    Vec::from_iter((fleet.hosts[fleet.console].single_sources.values()).cloned())
}

#[track_caller]
pub(super) fn expect_single_source(fleet: &mut Fleet, host: HostIndex) {
    fleet.run_until(MARK_DEADLINE_MS, |fleet| {
        !list_single_sources(fleet).is_empty()
    });
    let alerts = fleet.list_alerts(fleet.console, &build_key(SMALL_RULE, "target"));
    let expected = [(alerts[0].id.clone(), fleet.get_identity(host).name.clone())];
    assert_eq!(fleet.hosts[fleet.console].single_sources, expected.into());
}

/// Cuts the last node of `sites` off with `event_ids`, and raises an alert on events 100 to 102 at hosts
/// 0 and 1. Returns the fleet, in which the cut lasts, and that node.
fn raise_alert_during_cut(sites: &[(&str, usize)], event_ids: Range<u32>) -> (Fleet, HostIndex) {
    let mut fleet = Fleet::start(sites);
    let absent = fleet.console - 1;
    fleet.network.isolated = [absent].into();
    submit_host_events(&mut fleet, absent, ONE_HOST, event_ids);
    fleet.run_for(REPAIR_MS);
    submit_host_events(&mut fleet, 0, ONE_HOST, 100..102);
    submit_host_events(&mut fleet, 1, ONE_HOST, 102..103);
    fleet.expect_alert(&build_key(SMALL_RULE, "target"), TIMELY_MS);
    fleet.run_for(15 * REPAIR_MS);
    assert_eq!(list_single_sources(&fleet), [""; 0]);
    (fleet, absent)
}

const TOPOLOGIES: [&[(&str, usize)]; 4] = [
    &[("port", 3)],
    &[("port-a", 2), ("port-b", 1)],
    &[("port", 2), ("vessel", 1)],
    &[("vessel-a", 2), ("port", 1), ("vessel-b", 1)],
];

#[test]
fn a_side_of_a_cut_alerts_and_the_alert_is_marked_if_the_absent_node_had_every_event() {
    for sites in TOPOLOGIES {
        let (mut fleet, absent) = raise_alert_during_cut(sites, 100..103);
        fleet.network.isolated.clear();
        expect_single_source(&mut fleet, absent);
    }
}

#[test]
fn an_alert_is_not_marked_if_the_absent_node_lacked_an_event() {
    for sites in TOPOLOGIES {
        let (mut fleet, _) = raise_alert_during_cut(sites, 100..102);
        fleet.network.isolated.clear();
        fleet.run_for(15 * REPAIR_MS);
        assert_eq!(list_single_sources(&fleet), [""; 0]);
    }
}

#[test]
fn an_alert_is_not_marked_if_a_later_event_gives_its_episode_two_sources() {
    let (mut fleet, _) = raise_alert_during_cut(TOPOLOGIES[1], 100..103);
    submit_host_events(&mut fleet, 1, ONE_HOST, 103..104);
    fleet.network.isolated.clear();
    fleet.run_for(15 * REPAIR_MS);
    assert_eq!(list_single_sources(&fleet), [""; 0]);
}

#[test]
fn an_alert_is_marked_if_the_absent_node_has_withheld_the_events() {
    for sites in TOPOLOGIES {
        let (mut fleet, absent) = raise_alert_during_cut(sites, 0..300);
        submit_host_events(&mut fleet, 1, ONE_HOST, 103..110);
        fleet.network.isolated.clear();
        expect_single_source(&mut fleet, absent);
    }
}

#[test]
fn an_alert_is_marked_although_the_console_was_down_at_the_heal() {
    let (mut fleet, absent) = raise_alert_during_cut(TOPOLOGIES[2], 100..103);
    fleet.stop_host(fleet.console);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(fleet.console);
    expect_single_source(&mut fleet, absent);
}

#[test]
fn an_alert_is_marked_if_the_copy_of_its_last_event_follows_the_decision() {
    for (host, delay_ms) in [(None, 400), (ONE_HOST, 3000)] {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
        submit_host_events(&mut fleet, 0, host, 0..2);
        fleet.run_for(TIMELY_MS);
        submit_host_events(&mut fleet, 1, host, 2..3);
        fleet.run_for(delay_ms);
        submit_host_events(&mut fleet, 0, host, 2..3);
        fleet.expect_alert(&build_key(SMALL_RULE, "target"), TIMELY_MS - delay_ms);
        expect_single_source(&mut fleet, 0);
    }
}

#[test]
fn an_alert_is_marked_although_the_clock_of_its_decider_is_slow() {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 1)]);
    (0..2).for_each(|host| fleet.hosts[host].clock_offset_ms = -HOUR_MS);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = [2].into();
    submit_host_events(&mut fleet, 2, ONE_HOST, 0..3);
    submit_host_events(&mut fleet, 0, ONE_HOST, 0..2);
    submit_host_events(&mut fleet, 1, ONE_HOST, 2..3);
    fleet.run_for(15 * REPAIR_MS);
    fleet.network.isolated.clear();
    expect_single_source(&mut fleet, 2);
}

/// Returns a fleet whose only alert is marked, and the node that has all of its events.
fn start_with_marked_alert(sites: &[(&str, usize)], event_ids: Range<u32>) -> (Fleet, HostIndex) {
    let (mut fleet, absent) = raise_alert_during_cut(sites, event_ids);
    fleet.network.isolated.clear();
    expect_single_source(&mut fleet, absent);
    (fleet, absent)
}

#[track_caller]
fn expect_no_mark(fleet: &mut Fleet, timeout_ms: i64) {
    fleet.run_until(timeout_ms, |fleet| list_single_sources(fleet).is_empty());
    fleet.run_for(MARK_DEADLINE_MS);
    assert_eq!(list_single_sources(fleet), [""; 0]);
}

fn submit_two_host_events(fleet: &mut Fleet) {
    submit_host_events(fleet, 0, Some("web-1"), 110..113);
    submit_host_events(fleet, 1, Some("web-2"), 113..116);
}

#[test]
fn a_mark_ends_when_later_events_give_its_episode_two_hosts() {
    for sites in TOPOLOGIES {
        let (mut fleet, _) = start_with_marked_alert(sites, 100..103);
        submit_two_host_events(&mut fleet);
        expect_no_mark(&mut fleet, MARK_DEADLINE_MS);
    }
}

#[test]
fn a_mark_ends_when_its_node_lacks_a_later_event() {
    let (mut fleet, _) = start_with_marked_alert(TOPOLOGIES[1], 100..103);
    submit_host_events(&mut fleet, 1, ONE_HOST, 103..104);
    expect_no_mark(&mut fleet, 2 * MARK_DEADLINE_MS);
}

#[test]
fn a_mark_outlasts_a_second_cut_and_ends_during_it_after_a_console_restart() {
    for event_ids in [100..103, 0..300] {
        for sites in TOPOLOGIES {
            let (mut fleet, absent) = start_with_marked_alert(sites, event_ids.clone());
            for isolated in [vec![], vec![absent]] {
                fleet.network.isolated = isolated.into_iter().collect();
                for _ in 0..60 {
                    fleet.run_for(1000);
                    assert_eq!(list_single_sources(&fleet).len(), 1, "{sites:?}");
                }
            }
            let marks = fleet.hosts[fleet.console].single_sources.clone();
            fleet.stop_host(fleet.console);
            fleet.restart_host(fleet.console);
            fleet.hosts[fleet.console].single_sources = marks;
            submit_two_host_events(&mut fleet);
            expect_no_mark(&mut fleet, MARK_DEADLINE_MS);
        }
    }
}

#[test]
fn an_alert_is_marked_although_a_pack_has_removed_its_rule() {
    for (sites, event_ids) in TOPOLOGIES.into_iter().zip([100..103, 100..102, 100..103]) {
        let is_copy = event_ids.len() == 3;
        let (fleet, _) = raise_alert_during_cut(sites, event_ids);
        assert_eq!(count_marks_after_rule_removal(fleet), usize::from(is_copy));
    }
}

/// Removes the rule of the alert of `fleet`, ends its cut, and returns the number of marks.
fn count_marks_after_rule_removal(mut fleet: Fleet) -> usize {
    let pack = ControlCommand::PublishRules(build_rule_pack(&[(LARGE_RULE, 100)]));
    fleet.submit_command(fleet.console, pack).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.run_for(MARK_DEADLINE_MS);
    list_single_sources(&fleet).len()
}

#[test]
fn an_alert_of_a_removed_rule_is_marked_if_the_absent_node_has_withheld_every_event() {
    for (sites, later_id) in TOPOLOGIES.into_iter().zip([200, 300, 200, 200]) {
        let (mut fleet, _) = raise_alert_during_cut(sites, 0..300);
        submit_host_events(&mut fleet, 1, ONE_HOST, later_id..later_id + 1);
        assert_eq!(
            count_marks_after_rule_removal(fleet),
            usize::from(later_id < 300),
            "{sites:?}"
        );
    }
}

#[test]
fn an_alert_of_a_removed_rule_is_marked_although_a_site_has_many_of_its_facts() {
    let (mut fleet, _) = raise_alert_during_cut(&[("port-a", 20), ("port-b", 1)], 100..160);
    (0..20).for_each(|host| submit_host_events(&mut fleet, host, ONE_HOST, 103..160));
    assert_eq!(count_marks_after_rule_removal(fleet), 1);
}

/// Returns a fleet whose absent node has every event of the alert, and `event_count` later ones.
fn raise_alert_with_many_facts(event_count: u32) -> Fleet {
    let (mut fleet, absent) = raise_alert_during_cut(TOPOLOGIES[1], 100..103);
    let key = build_key(SMALL_RULE, "target");
    fleet.log_unthinned_events(absent, (&key, ONE_HOST), 1000..1000 + event_count);
    fleet
}

fn count_marks_after_heal(mut fleet: Fleet) -> usize {
    fleet.network.isolated.clear();
    fleet.run_for(MARK_DEADLINE_MS);
    list_single_sources(&fleet).len()
}

#[test]
fn every_page_of_a_site_with_many_facts_decides_the_mark() {
    for count_marks in [count_marks_after_heal, count_marks_after_rule_removal] {
        for has_second_source in [false, true] {
            let mut fleet = raise_alert_with_many_facts(20_000);
            let key = build_key(SMALL_RULE, "target");
            // In its site, the only event that the absent node may lack is behind two pages.
            let end_id = 500 + u32::from(has_second_source);
            fleet.log_unthinned_events(0, (&key, ONE_HOST), 500..end_id);
            fleet.log_unthinned_events(0, (&key, ONE_HOST), 1000..18_000);
            assert_eq!(count_marks(fleet), usize::from(!has_second_source));
        }
    }
}

/// Bug S7.
#[test]
#[should_panic(expected = "the episode has too many facts")]
fn an_alert_is_marked_although_its_episode_has_a_huge_number_of_facts() {
    let mark_count = count_marks_after_heal(raise_alert_with_many_facts(1 << 17));
    assert!(mark_count == 1, "the episode has too many facts");
}

#[test]
fn an_alert_of_a_removed_rule_is_marked_if_its_source_is_among_many_flooded_nodes() {
    // The console asks the nodes in the order of their ids, and the absent one is the last in the role order.
    let is_absent_node_asked_last = |site: &String| {
        let nodes = (0..20)
            .map(|index| hmesh_identity::NodeId::from_names(site, &format!("{site}-{index}")));
        nodes.clone().max() == nodes.max_by_key(|node| crate::placement::compute_role_key(*node))
    };
    let mut sites = (0..).map(|index| format!("port{index}"));
    let site = sites.find(is_absent_node_asked_last).unwrap();
    let (mut fleet, absent) = raise_alert_during_cut(&[(&site, 20)], 0..300);
    (2..absent).for_each(|host| submit_host_events(&mut fleet, host, ONE_HOST, 150..300));
    assert_eq!(count_marks_after_rule_removal(fleet), 1);
}

#[test]
fn an_alert_is_marked_while_its_stream_reaches_the_other_collector_first() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    submit_host_events(&mut fleet, 0, ONE_HOST, 100..102);
    for event_id in 102..112 {
        submit_host_events(&mut fleet, 1, ONE_HOST, event_id..event_id + 1);
        fleet.run_for(2500);
        submit_host_events(&mut fleet, 0, ONE_HOST, event_id..event_id + 1);
    }
    assert_eq!(
        list_single_sources(&fleet),
        [fleet.get_identity(0).name.clone()]
    );
}

#[test]
fn an_alert_of_a_site_local_key_is_marked() {
    for site in ["port-a", "vessel"] {
        let mut fleet = Fleet::start(&[(site, 2), ("port-b", 1)]);
        let mut sources = build_rule_pack(&[(SMALL_RULE, 3)]);
        sources[0].text = (sources[0].text).replace("[user.name]", "[user.name, hmesh.site]");
        let command = ControlCommand::PublishRules(sources);
        fleet.submit_command(fleet.console, command).unwrap();
        fleet.run_for(TIMELY_MS);
        submit_host_events(&mut fleet, 0, ONE_HOST, 0..2);
        submit_host_events(&mut fleet, 1, ONE_HOST, 2..3);
        fleet.run_for(TIMELY_MS);
        submit_host_events(&mut fleet, 0, ONE_HOST, 2..3);
        let expected = [fleet.get_identity(0).name.clone()];
        fleet.run_until(MARK_DEADLINE_MS, |fleet| {
            list_single_sources(fleet) == expected
        });
    }
}

/// No site reports a return when the answers arrive again, so nothing else repeats the check.
#[test]
fn an_alert_is_marked_soon_after_its_checks_have_stopped_failing() {
    let (mut fleet, absent) = (Fleet::start(&[("port-a", 2), ("port-b", 1)]), 2);
    fleet.network.cut_groups = [[0, 1].into(), [absent].into()];
    submit_host_events(&mut fleet, absent, ONE_HOST, 100..103);
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(fleet.console, |_, payload| {
        !matches!(payload, Payload::Message(Message::RequestLookup { .. }))
    });
    submit_host_events(&mut fleet, 0, ONE_HOST, 100..102);
    submit_host_events(&mut fleet, 1, ONE_HOST, 102..103);
    fleet.expect_alert(&build_key(SMALL_RULE, "target"), TIMELY_MS);
    fleet.network.cut_groups = Default::default();
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(list_single_sources(&fleet), [""; 0]);
    fleet.hosts[fleet.console].filters.clear();
    expect_single_source(&mut fleet, absent);
}
