//! When a node that replaces a mirror copies the site's history.

use std::ops::Range;

use super::reachability::find_mirror_hosts;
use super::*;

/// A new mirror postpones this many entries for 8 s.
const HISTORY_ENTRIES: u64 = 40_000;
const PORT_COUNT: usize = 5;

fn submit_entities(fleet: &mut Fleet, host: HostIndex, indexes: Range<u64>) {
    let age_ms = (fleet.now.unix_ms - START_MS) as u32;
    let contributions = indexes.flat_map(|index| {
        // The history must exceed the backlog channel's window several times.
        let entity = hex::encode(blake3::hash(&index.to_le_bytes()).as_bytes());
        build_contributions(&build_key(LARGE_RULE, &entity), [age_ms])
    });
    fleet.submit_contributions(host, contributions.collect());
}

fn count_held_entries(fleet: &mut Fleet, holder: HostIndex, origin: HostIndex) -> u64 {
    let site = fleet.get_identity(origin).site;
    let logs = &fleet.get_mesh(holder).context.logs;
    (logs.select_held(site, |log| log.stream.is_evidence())).count_entries()
}

/// Gives `origin` a history, and stops one of its mirrors. Returns that mirror and its replacement.
fn replace_mirror(origin: HostIndex) -> (Fleet, HostIndex, HostIndex) {
    let sites = ["port-a", "port-b", "port-c", "port-d", "port-e", "vessel"];
    let mut fleet = Fleet::start(&sites.map(|name| (name, 1)));
    // The first mirrors of a starting fleet lose that role.
    fleet.run_for(10_000);
    submit_entities(&mut fleet, origin, 0..HISTORY_ENTRIES);
    fleet.run_for(REPAIR_MS);
    let console = fleet.console;
    let mirrors = find_mirror_hosts(&mut fleet, console, origin);
    fleet.stop_host(mirrors[0]);
    let find_replacement = |fleet: &mut Fleet| {
        (0..PORT_COUNT).find(|host| {
            *host != origin
                && !mirrors.contains(host)
                && count_held_entries(fleet, *host, origin) > 0
        })
    };
    fleet.run_until(REPAIR_MS, |fleet| find_replacement(fleet).is_some());
    let replacement = find_replacement(&mut fleet).unwrap();
    (fleet, mirrors[0], replacement)
}

#[test]
fn a_mirror_s_replacement_takes_new_evidence_at_once_and_the_history_only_if_it_keeps_the_role() {
    for (origin, is_permanent) in [(0, false), (0, true), (PORT_COUNT, false)] {
        let (mut fleet, mirror, replacement) = replace_mirror(origin);
        fleet.run_for(500);
        let first_count = count_held_entries(&mut fleet, replacement, origin);
        submit_entities(&mut fleet, origin, HISTORY_ENTRIES..HISTORY_ENTRIES + 100);
        fleet.run_for(1500);
        let early_count = count_held_entries(&mut fleet, replacement, origin);
        assert_eq!(early_count, first_count + 100);
        assert!(early_count < HISTORY_ENTRIES / 3, "{early_count} entries");
        if !is_permanent {
            fleet.restart_host(mirror);
        }
        fleet.run_for(12_000);
        // Each subscription brings one window of the history, and a vessel's returning mirror adds one.
        let expected_counts = match is_permanent {
            true => HISTORY_ENTRIES + 100..=HISTORY_ENTRIES + 100,
            false => early_count..=2 * early_count,
        };
        let entry_count = count_held_entries(&mut fleet, replacement, origin);
        assert!(
            expected_counts.contains(&entry_count),
            "{entry_count} entries"
        );
    }
}

#[test]
fn a_mirror_s_replacement_copies_the_history_once_a_console_relies_on_it() {
    let origin = PORT_COUNT;
    let (mut fleet, _, replacement) = replace_mirror(origin);
    let others = (0..PORT_COUNT).filter(|host| *host != replacement);
    fleet.network.cut_links = others.map(|host| [fleet.console, host]).collect();
    fleet.restart_host(fleet.console);
    fleet.run_until(6000, |fleet| {
        count_held_entries(fleet, replacement, origin) == HISTORY_ENTRIES
    });
}
