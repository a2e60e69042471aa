//! What a node derives from its logs: everything after an upgrade, and little after a publication.

use super::*;

const HOSTS: [HostIndex; 2] = [0, 1];
/// Makes a rebuild of [`HISTORY_DAYS`] last several minutes.
const SLICE_PAUSE_MS: i64 = 4000;
const HISTORY_DAYS: i64 = 15;

impl Fleet {
    /// Returns whether `host` has the facts of the rule `name` from `time_ms` on.
    fn is_derived(&mut self, host: HostIndex, name: &str, time_ms: i64) -> bool {
        let rule = self.get_pack(host).find_rule(name).unwrap().id();
        let mesh = self.get_mesh(host);
        let replica = mesh.replicas.get_replica(&mesh.context.identity.site);
        replica.unwrap().derivation.is_derived(rule, time_ms)
    }

    fn restart_with_slow_slices(&mut self) {
        HOSTS.iter().for_each(|&host| self.stop_host(host));
        for host in HOSTS {
            self.restart_host(host);
            self.get_mesh(host).set_min_backlog_pause(SLICE_PAUSE_MS);
        }
        self.run_until(30_000, |fleet| {
            HOSTS
                .iter()
                .all(|&host| fleet.get_mesh(host).context.membership.is_ready())
        });
    }
}

#[test]
fn a_site_without_indexes_detects_while_it_rebuilds_them_newest_first() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &format_count("count", "login", 3)]);
    let oldest_ms = fleet.now.unix_ms;
    fleet.submit_logins(&[0, 1, 0], "decided");
    fleet.submit_logins(&[0, 1], "oldest");
    fleet.assert_alerts(TIMELY_MS, &["count decided"]);
    for day in 0..HISTORY_DAYS {
        restart_fleet_after(&mut fleet, DAY_MS);
        for number in 0..1100 {
            let user = format!("user-{day}-{number}");
            fleet.submit_login(number % 2, &user, fleet.now.unix_ms, "machine");
        }
        fleet.run_for(TIMELY_MS);
    }
    fleet.submit_logins(&[0, 1], "newest");
    fleet.run_for(TIMELY_MS);
    (0..=fleet.console).for_each(|host| fleet.stop_host(host));
    fleet.run_for(HOUR_MS / 2);
    fleet.restart_host(fleet.console);
    for host in HOSTS {
        fleet.hosts[host].storage.lock_content().indexes = Some(Default::default());
    }
    fleet.restart_with_slow_slices();

    fleet.submit_logins(&[0, 1, 0], "new");
    fleet.assert_alerts(TIMELY_MS, &["count decided", "count new"]);
    fleet.submit_logins(&[0], "newest");
    fleet.submit_login(0, "oldest", oldest_ms + 1000, "machine");
    let recent_ms = fleet.now.unix_ms - 2 * DAY_MS;
    fleet.run_until(REPAIR_MS, |fleet| fleet.is_derived(0, "count", recent_ms));
    fleet.assert_alerts(TIMELY_MS, &["count decided", "count new", "count newest"]);

    // Sources by node need only the events of their own window.
    for (host, offset_ms) in [(0, 0), (1, 1), (0, 2)] {
        fleet.submit_login(host, "one-host", fleet.now.unix_ms + offset_ms, "machine");
    }
    let mut expected = vec![
        "count decided",
        "count new",
        "count newest",
        "count one-host",
    ];
    fleet.assert_alerts(TIMELY_MS, &expected);

    // A restart continues from the last checkpoint, and does not read those entries again.
    fleet.run_for(REPAIR_MS);
    assert!(!fleet.is_derived(0, "count", oldest_ms));
    fleet.restart_with_slow_slices();
    fleet.run_until(10 * REPAIR_MS, |fleet| {
        fleet.is_derived(0, "count", i64::MIN)
    });
    let site = fleet.get_identity(0).site;
    let statistics = (fleet.get_mesh(0).replicas.get_engine(&site))
        .unwrap()
        .get_statistics();
    assert!(statistics.inserted_facts < 1100 * (HISTORY_DAYS as u64 - 2));
    expected.insert(3, "count oldest");
    fleet.assert_alerts(REPAIR_MS, &expected);
    assert!(fleet.get_mesh(0).replicas.is_indexed(site));
}

#[test]
fn a_publication_derives_only_the_leaves_that_compute_something_new() {
    let (strict, other) = (
        format_count("strict", "login", 50),
        format_detection("other", "other"),
    );
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.publish_documents(&[LOGIN, &other, &strict]);
    fleet.submit_logins(&[0, 1, 0], "user");
    fleet.run_for(TIMELY_MS);
    let count_inserts = |fleet: &mut Fleet| {
        let site = fleet.get_identity(0).site;
        let engine = fleet.get_mesh(0).replicas.get_engine(&site).unwrap();
        engine.get_statistics().inserted_facts
    };
    let insert_count = count_inserts(&mut fleet);
    let (same, wider) = (
        format_count("same", "login", 3),
        format_count("wider", "login, other", 3),
    );
    fleet.publish_documents(&[LOGIN, &other, &strict, &same, &wider]);
    fleet.assert_alerts(TIMELY_MS, &["same user", "wider user"]);
    assert_eq!(count_inserts(&mut fleet), insert_count);

    let by_site = format_count("by_site", "login", 3).replace("user.name", "hmesh.site");
    fleet.publish_documents(&[LOGIN, &other, &strict, &same, &wider, &by_site]);
    fleet.assert_alerts(TIMELY_MS, &["by_site port", "same user", "wider user"]);
    assert_eq!(count_inserts(&mut fleet), insert_count + 3);
}
