//! Publications at a server whose clock is ahead, while a site is cut off.

use super::*;

/// The isolated hosts of each outage. The first two have the episode.
const OUTAGES: [&[HostIndex]; 3] = [&[3, 4], &[0, 1], &[0, 1, 3, 4]];

/// Lowers a site-local threshold at the console, whose clock the publisher shares and which is `offset_ms`
/// ahead. `isolated` miss that pack for 3 days, and have an episode just after it. Returns the healed fleet.
fn run_outage(isolated: &[HostIndex], offset_ms: i64, has_console_peers: bool) -> Fleet {
    let format_local = |threshold| {
        format_count("local", "login", threshold)
            .replace("type:", "site-local: {user.name: root}, type:")
    };
    let mut fleet = start_fleet(&[LOGIN, &format_local(50)]);
    let console = fleet.console;
    // This episode is older than one timespan at the publication, so it is out of scope.
    fleet.submit_logins(&[0, 1, 0], "root");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, DAY_MS);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = isolated.iter().copied().collect();
    if !has_console_peers {
        fleet.network.cut_groups = [[console].into(), (0..console).collect()];
    }
    fleet.hosts[console].clock_offset_ms = offset_ms;
    fleet.restart_host(console);
    fleet.run_for(REPAIR_MS);
    // `rules publish` subtracts the error that the server has measured.
    let error_ms = fleet.get_mesh(console).poll_control_status().clock_error_ms;
    let date_ms = fleet.now.unix_ms + offset_ms - error_ms;
    let pack = fleet.build_pack(console, &[LOGIN, &format_local(3)], date_ms);
    (fleet.submit_command(console, ControlCommand::PublishRules(pack.sources))).unwrap();
    fleet.hosts[console].clock_offset_ms = 0;
    fleet.network.cut_groups = Default::default();
    fleet.run_for(TIMELY_MS);
    fleet.submit_logins(&[isolated[0], isolated[1], isolated[0]], "root");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    fleet
}

#[test]
fn a_cut_off_site_lists_its_episode_as_live_if_the_publishing_server_has_peers() {
    for isolated in OUTAGES {
        for offset_ms in [0, 2 * DAY_MS, 30 * DAY_MS] {
            let fleet = run_outage(isolated, offset_ms, true);
            assert_eq!(fleet.collect_alerts().len(), 1, "{isolated:?} {offset_ms}");
            for host in [isolated[0], isolated[1], fleet.console] {
                assert!(!fleet.is_first_alert_retroactive(host));
            }
        }
    }
}

#[test]
fn a_cut_off_site_lists_its_episode_if_the_publishing_server_has_no_peers() {
    let count_alerts = |isolated, offset_ms| {
        let fleet = run_outage(isolated, offset_ms, false);
        fleet.collect_alerts().len()
    };
    assert_eq!(OUTAGES.map(|isolated| count_alerts(isolated, 0)), [1; 3]);
    for offset_ms in [2 * DAY_MS, 30 * DAY_MS] {
        assert_eq!(
            OUTAGES.map(|isolated| count_alerts(isolated, offset_ms)),
            [1; 3],
            "a pack that is dated ahead hides the episode of an outage"
        );
    }
}

/// Sets the clocks of all but `isolated` ahead while those are cut off, and publishes at `server`.
fn count_alerts_with_shared_clock(
    sites: &[(&str, usize)],
    isolated: [HostIndex; 2],
    server: HostIndex,
) -> usize {
    let mut fleet = Fleet::start(sites);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 50)]);
    fleet.submit_dated_logins(&isolated, "old", fleet.now.unix_ms - DAY_MS);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = isolated.into();
    fleet.run_for(REPAIR_MS);
    let others = Vec::from_iter((0..=fleet.console).filter(|host| !isolated.contains(host)));
    for &host in &others {
        fleet.hosts[host].clock_offset_ms = 2 * DAY_MS;
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    let documents = [LOGIN, &format_count("count", "login", 2)];
    let pack = fleet.build_pack(server, &documents, fleet.now.unix_ms + 2 * DAY_MS);
    (fleet.submit_command(server, ControlCommand::PublishRules(pack.sources))).unwrap();
    fleet.run_for(TIMELY_MS);
    (others.iter()).for_each(|host| fleet.hosts[*host].clock_offset_ms = 0);
    fleet.submit_logins(&isolated, "root");
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    fleet.collect_alerts().len()
}

#[test]
fn a_cut_off_site_lists_its_episode_if_all_other_sites_share_a_clock_that_is_ahead() {
    let sites = [("vessel-a", 2), ("vessel-b", 1), ("port", 2), ("plant", 1)];
    // The servers are a vessel's node, a port's and the console.
    for (isolated, server) in [([0, 1], 2), ([0, 1], 3), ([0, 1], 6), ([3, 4], 6)] {
        let count = count_alerts_with_shared_clock(&sites, isolated, server);
        assert_eq!(count, 1, "isolated={isolated:?} server={server}");
    }
}

#[test]
fn a_cut_off_part_of_the_only_site_lists_its_episode_if_the_other_clocks_are_ahead() {
    for server in [2, 5] {
        let count = count_alerts_with_shared_clock(&[("port", 5)], [0, 1], server);
        assert_eq!(count, 1, "server={server}");
    }
}

#[test]
fn only_a_cut_off_server_without_a_confirmed_time_puts_all_episodes_in_scope() {
    let get_min_time_ms = |is_cut_off, confirmed_ms| {
        let status = crate::ControlStatus {
            is_cut_off,
            confirmed_ms,
            ..Default::default()
        };
        status.get_min_time_ms()
    };
    assert_eq!(get_min_time_ms(true, None), Some(i64::MIN));
    assert_eq!(get_min_time_ms(true, Some(5)), Some(5));
    assert_eq!(get_min_time_ms(false, None), None);
}
