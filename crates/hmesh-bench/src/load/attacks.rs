//! Planted attacks of every correlation type, and decoys that must not alert.

use std::ops::Range;

use hmesh_cluster::Layout;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Workload;
use super::events::Event;
use super::events::Signal::{self, *};

/// The steps of each attack, with their values. Every step is necessary.
#[rustfmt::skip]
pub(super) const RECIPES: [&[(Signal, u16)]; 7] = [
    &[(LoginFailure, 22), (LoginFailure, 22), (LoginFailure, 22), (PortTouch, 445), (OddDns, 53)],
    &[(SudoFailure, 0); 4],
    &[(ToolStart, 0); 5],
    &[(UnansweredFlow, 21), (UnansweredFlow, 22), (UnansweredFlow, 23), (UnansweredFlow, 25), (UnansweredFlow, 80), (UnansweredFlow, 502)],
    &[(Upload, 1), (Upload, 19_999), (Upload, 30_000)],
    &[(LogDeletion, 0), (ServiceStop, 0)],
    &[(UserCreation, 0), (GroupChange, 0)],
];
const STEP_INTERVAL_MS: Range<i64> = 50..1_500;
/// Longer than the 5 s in which a copy may pass for a second source.
const COPY_DELAY_MS: i64 = 6_000;

/// An event, and when and where it is sent.
pub(super) struct PlantedCopy {
    pub(super) node: usize,
    pub(super) send_ms: i64,
    pub(super) event: Event,
}

/// Plans `attack_count` attacks and as many decoys, which start in `period_ms`.
///
/// Half of the decoys lack one step, and half have all steps on one node. One event of each
/// decoy is sent again to another node, which would complete it if copies counted.
pub(super) fn plan_attacks(
    workload: Workload,
    layout: &Layout,
    period_ms: Range<i64>,
    first_entity: u32,
    attack_count: u32,
    random: &mut impl Rng,
) -> Vec<PlantedCopy> {
    let (vessels, shore): (Vec<usize>, Vec<usize>) =
        (0..layout.sites.len()).partition(|&site| layout.sites[site].is_vessel());
    let recipes = workload.get_recipes();
    let mut copies = Vec::new();
    for index in 0..2 * attack_count {
        let is_decoy = index >= attack_count;
        let is_single_source = is_decoy && index % 2 == 0;
        let recipe = recipes[random.random_range(0..recipes.len())];
        let steps = &recipe[usize::from(is_decoy && !is_single_source)..];
        let sites = choose_sites(&vessels, &shore, random);
        let mut node = random.random_range(layout.get_site_nodes(sites[0]));
        let mut time_ms = random.random_range(period_ms.clone());
        let first_copy = copies.len();
        for (&(signal, value), &site) in steps.iter().zip(sites.iter().cycle()) {
            if !is_single_source {
                node = choose_other_node(layout.get_site_nodes(site), node, random);
            }
            let event = Event {
                id: random.random(),
                time_ms,
                host: node,
                signal,
                entity: first_entity + index,
                value,
            };
            copies.push(PlantedCopy {
                node,
                send_ms: time_ms,
                event,
            });
            time_ms += random.random_range(STEP_INTERVAL_MS);
        }
        if is_decoy {
            let event = copies[first_copy].event;
            let node = choose_other_node(layout.get_site_nodes(sites[0]), event.host, random);
            copies.push(PlantedCopy {
                node,
                send_ms: time_ms + COPY_DELAY_MS,
                event,
            });
        }
    }
    copies
}

/// Chooses the two sites between which an attack alternates: in equal shares one shore site, one
/// vessel, two shore sites, and a vessel with any other site, as far as the topology has them.
fn choose_sites(vessels: &[usize], shore: &[usize], random: &mut impl Rng) -> [usize; 2] {
    let starts_ashore = vessels.is_empty() || (!shore.is_empty() && random.random());
    let (firsts, mut seconds) = if starts_ashore {
        (shore, shore.to_vec())
    } else {
        (vessels, [vessels, shore].concat())
    };
    let first = *firsts.choose(random).expect("a topology has a site");
    seconds.retain(|&site| site != first);
    match seconds.choose(random).filter(|_| random.random()) {
        Some(&second) => [first, second],
        None => [first, first],
    }
}

/// Chooses one of `nodes` other than `excluded`, unless there is no other.
fn choose_other_node(nodes: Range<usize>, excluded: usize, random: &mut impl Rng) -> usize {
    loop {
        let node = random.random_range(nodes.clone());
        if node != excluded || nodes.len() == 1 {
            return node;
        }
    }
}
