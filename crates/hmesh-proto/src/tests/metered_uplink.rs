//! A vessel with a daily byte budget.

use super::slow_backlog::submit_fillers;
use super::*;

const PORT_NODE: HostIndex = 0;
const VESSEL: std::ops::Range<HostIndex> = 1..4;
const BUDGET_BYTES: u64 = 4 << 20;

fn start_fleet() -> Fleet {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", 3)]);
    for host in VESSEL {
        fleet.hosts[host].config.uplink_daily_budget_mib = Some(4);
    }
    fleet.start_hosts();
    fleet
}

fn find_gateway(fleet: &mut Fleet, mut hosts: impl Iterator<Item = HostIndex>) -> HostIndex {
    hosts
        .find(|host| fleet.get_mesh(*host).get_roles().gateway)
        .unwrap()
}

fn count_uploaded_entries(fleet: &mut Fleet) -> u64 {
    let site = fleet.get_identity(VESSEL.start).site;
    let logs = &fleet.get_mesh(PORT_NODE).context.logs;
    logs.select_held(site, |log| log.stream.is_evidence())
        .count_entries()
}

/// Returns the vessel's used bytes and waiting entries, as the console shows them.
fn read_console(fleet: &mut Fleet) -> (u64, u64) {
    let mut reports = fleet.get_mesh(fleet.console).get_fleet().into_iter();
    let report = reports.find(|report| report.site == "vessel").unwrap();
    (
        report.uplink_usage.unwrap().used_bytes,
        report.backlog_entries,
    )
}

#[test]
fn beyond_the_budget_alerts_stay_timely_and_the_other_evidence_waits_for_the_next_day() {
    let mut fleet = start_fleet();
    let gateway = find_gateway(&mut fleet, VESSEL);
    fleet.submit_events(gateway, &build_key(LARGE_RULE, "early"), 0..5);
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_uploaded_entries(&mut fleet), 5);

    fleet.apply_input(gateway, |mesh, _| mesh.record_wan_bytes(BUDGET_BYTES));
    fleet.run_for(1000);
    submit_fillers(&mut fleet, 1, 1000);
    let (on_board, across) = (
        build_key(SMALL_RULE, "on board"),
        build_key(SMALL_RULE, "across"),
    );
    fleet.submit_events(1, &on_board, 0..1);
    fleet.submit_events(2, &on_board, 1..3);
    fleet.expect_alert(&on_board, TIMELY_MS);
    fleet.submit_events(PORT_NODE, &across, 0..1);
    fleet.submit_events(3, &across, 1..3);
    fleet.expect_alert(&across, TIMELY_MS);
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_uploaded_entries(&mut fleet), 5 + 2);
    assert_eq!(read_console(&mut fleet), (BUDGET_BYTES, 1003));

    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = DAY_MS);
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_uploaded_entries(&mut fleet), 1010);
    assert_eq!(read_console(&mut fleet), (0, 0));
}

#[test]
fn the_count_of_the_day_survives_a_failover_a_lost_disk_and_a_restart_of_all_nodes() {
    let mut fleet = start_fleet();
    let first = find_gateway(&mut fleet, VESSEL);
    fleet.apply_input(first, |mesh, _| mesh.record_wan_bytes(BUDGET_BYTES / 2));
    fleet.run_for(1000);
    fleet.stop_host(first);
    fleet.run_for(REPAIR_MS);
    let second = find_gateway(&mut fleet, VESSEL.filter(|host| *host != first));
    fleet.apply_input(second, |mesh, _| mesh.record_wan_bytes(BUDGET_BYTES / 2));
    fleet.run_for(1000);
    submit_fillers(&mut fleet, second, 100);

    fleet.hosts[first].storage = MemoryStorage::default();
    fleet.restart_host(first);
    fleet.run_for(REPAIR_MS);
    VESSEL.for_each(|host| fleet.stop_host(host));
    VESSEL.for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_uploaded_entries(&mut fleet), 0);
    assert_eq!(read_console(&mut fleet), (BUDGET_BYTES, 100));
}

#[test]
fn a_void_verdict_on_board_does_not_keep_the_episode_s_facts_from_the_ring() {
    let mut fleet = start_fleet();
    let gateway = find_gateway(&mut fleet, VESSEL);
    fleet.apply_input(gateway, |mesh, _| mesh.record_wan_bytes(BUDGET_BYTES));
    fleet.run_for(1000);
    let revoked = VESSEL.into_iter().find(|host| *host != gateway).unwrap();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_observations(revoked, &build_named_events(&key, Some("first"), 0..1));
    fleet.submit_observations(gateway, &build_named_events(&key, Some("second"), 1..3));
    fleet.expect_alert(&key, TIMELY_MS);
    let command = super::revocation::build_revocation(fleet.get_identity(revoked), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.submit_observations(PORT_NODE, &build_named_events(&key, Some("third"), 3..4));
    fleet.run_until(TIMELY_MS, |fleet| {
        let alerts = fleet.list_alerts(fleet.console, &key);
        alerts.iter().any(|alert| alert.verified && !alert.revoked)
    });
}

/// A mirror is left in the same state if each end overtakes the records of its preview.
#[test]
fn previews_whose_end_a_mirror_has_missed_do_not_displace_the_present_one() {
    use crate::wire::{PreviewReply, PreviewUpdate};
    let mut fleet = start_fleet();
    let gateway = find_gateway(&mut fleet, VESSEL);
    fleet.apply_input(gateway, |mesh, _| mesh.record_wan_bytes(BUDGET_BYTES));
    fleet.add_filter(gateway, |_, payload| {
        !matches!(
            payload,
            Payload::Message(Message::PreviewReply(
                ..,
                PreviewReply::Update(_, PreviewUpdate::End)
            ))
        )
    });
    for _ in 0..5 {
        fleet.run_for(1500);
        fleet.apply_input(gateway, |mesh, _| {
            mesh.preview_sender.end_preview(&mut mesh.context)
        });
    }
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(PORT_NODE, &key, 0..1);
    fleet.submit_events(gateway, &key, 1..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

/// Each new uplink sends the preview again, and the weakest keys come last.
#[test]
fn repeated_previews_of_a_backlog_do_not_delay_the_alerts_of_its_weakest_keys() {
    const PREVIEW_COUNT: usize = 12;
    let mut fleet = start_fleet();
    let gateway = find_gateway(&mut fleet, VESSEL);
    fleet.apply_input(gateway, |mesh, _| mesh.record_wan_bytes(BUDGET_BYTES));
    fleet.run_for(1000);
    let keys = Vec::from_iter((0..8).map(|index| build_key(SMALL_RULE, &format!("weak-{index}"))));
    for key in &keys {
        fleet.submit_events(gateway, key, 0..1);
    }
    // These share the counter of `keys`, and each has more events.
    let stronger_keys = (0..16_000).map(|index| build_key(SMALL_RULE, &index.to_string()));
    let contributions = stronger_keys.flat_map(|key| build_contributions(&key, 0..2));
    fleet.submit_contributions(gateway, contributions.collect());
    for _ in 0..PREVIEW_COUNT {
        fleet.run_for(2 * TIMELY_MS);
        fleet.apply_input(gateway, |mesh, _| {
            mesh.preview_sender.end_preview(&mut mesh.context)
        });
    }
    fleet.run_for(2 * TIMELY_MS);
    let sent_bytes = fleet
        .get_mesh(gateway)
        .context
        .counters
        .preview_record_bytes;
    // With fewer, the limit of the live records would suffice.
    assert!(sent_bytes > 2_000_000, "{sent_bytes} bytes of records");
    for key in &keys {
        fleet.submit_events(PORT_NODE, key, 1..3);
        fleet.expect_alert(key, TIMELY_MS);
    }
}
