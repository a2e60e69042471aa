//! The limits of automatic blocks count only what is in force, and the copies keep up with a storm.

use super::responses::*;
use super::*;
use crate::log::MAX_RESPONSE_ENTRIES;

fn start_responding_fleet(duration: &str, timespan: &str) -> Fleet {
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.stop_host(fleet.console);
    let rule = format_rule("guess", &RESPOND.replace("4h", duration), "failure", 2);
    publish_rules_at(&mut fleet, 0, &[rule.replace("1h", timespan)]);
    fleet
}

fn format_address(index: u64) -> String {
    std::net::Ipv4Addr::from_bits((100 << 24) + index as u32).to_string()
}

#[test]
fn a_storm_is_blocked_as_it_arrives_and_its_expired_blocks_count_toward_no_limit() {
    let mut fleet = start_responding_fleet("15s", "1h");
    for index in 0..2 * MAX_RESPONSE_ENTRIES + 2000 {
        submit_failures(&mut fleet, &[0, 1], &format_address(index));
        if index % 400 == 399 {
            fleet.run_for(1000);
        }
        if index % 2000 == 1999 {
            let earlier = format_address(index - 800);
            assert!(list_blocked(&mut fleet, 0).contains(&earlier), "{earlier}");
        }
    }
    fleet.run_for(20_000);
    submit_failures(&mut fleet, &[0, 1], ATTACKER);
    fleet.run_for(TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, 0), [ATTACKER]);
}

#[test]
fn repeated_alerts_of_few_addresses_leave_room_for_a_new_one() {
    let mut fleet = start_responding_fleet("1d", "1s");
    let start_ms = fleet.now.unix_ms / 1000 * 1000 - 500;
    for window in 0..110 {
        for index in 0..100 {
            let time_ms = start_ms - (110 - window) * 3000;
            submit_dated_failures(&mut fleet, &[0, 1], &format_address(index), time_ms);
        }
        fleet.run_for(500);
    }
    fleet.run_for(TIMELY_MS);
    submit_failures(&mut fleet, &[0, 1], ATTACKER);
    fleet.run_for(TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, 0).len(), 101);
    assert!(count_entries(&mut fleet, 0) < MAX_RESPONSE_ENTRIES);
}
