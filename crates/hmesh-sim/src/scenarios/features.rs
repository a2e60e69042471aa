//! Optional parts of the random scenarios.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::commands::{
    add_blocks, add_late_restarts, add_operator_revocation, add_pack_sequence, add_publication,
    add_reenrolment, add_renewals, add_retirement, add_revocation,
};
use super::handoffs::add_handoff;
use super::sides::{add_holder_loss, add_loss_of_two_disks};
use super::sites::{add_short_retention, add_site_clock_step, add_site_disk_loss};
use super::streams::{
    add_attack_with_shared_id, add_copied_burst, add_copied_stream, add_equal_lines, add_saturation,
};
use super::traffic::{add_attack, add_attacks, add_distinct_entities, add_flood};
use super::{DAY_MS, HOUR_MS, choose_one};
use crate::workload::{STEP_COUNT, STEPS};
use crate::{
    Action, CutDirection, Event, EventHost, Fault, HostFault, RuleKind, Scenario, Target, Topology,
};

/// The share of seeds that use each enabled feature, so that features also occur without others.
const FEATURE_PROBABILITY: f64 = 0.4;
/// The share of seeds that use a feature which makes a run much longer.
const SLOW_FEATURE_PROBABILITY: f64 = 0.1;
const LEAVES_PROBABILITY: f64 = 0.8;

const COMPOSITE_RULES: [RuleKind; 4] = [
    RuleKind::Capped,
    RuleKind::Nested,
    RuleKind::Alternatives,
    RuleKind::SiteLocal,
];

/// Something that a random scenario may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Feature {
    /// Other sites can dial only one to three nodes of each shore site
    Firewalls,
    /// Some shore sites have no inbound port
    DialOut,
    /// Up to half of a site's nodes have no route to other sites
    NoRoute,
    /// The disk of a role's holder stays full until the faults end
    FullDisk,
    /// Attacks on a capped, a nested, an and/or and a site-local rule
    CompositeRules,
    /// One pack adds, changes, renames and removes rules
    Publication,
    /// Steady floods, which other nodes complete
    Floods,
    /// Events name their hosts
    Hosts,
    /// Some nodes get a copy of all events of a peer
    Redundancy,
    /// A node of a site of three or more is revoked, with or without its history
    Revocation,
    /// Events match several detection rules
    Overlaps,
    /// Attacks that are dated up to 17 days back, which only archives keep
    OldEvents,
    /// Nodes have unequal disk budgets, which other files nearly or wholly use up
    DiskBudgets,
    /// A vessel returns with a backlog that is long enough for its preview to matter
    Backlog,
    /// Two collectors, in one site or two, get one host's events, at once or as a replay
    CopiedStreams,
    /// Such streams are floods
    CopiedFloods,
    /// Events share their `event.id`, host and time, and differ in a counted value
    SharedIds,
    /// Servers with declared hosts log equal lines, of which a log server gets undeclared copies
    DeclaredHosts,
    /// Several packs follow each other, some of them rollbacks, and some at cut-off servers
    PackSequences,
    /// An operator that has published packs is revoked
    OperatorRevocation,
    /// A node, the console or a site's authority is revoked, and the hosts get new keys
    Reenrolment,
    /// A node or a whole site is switched off and retired
    Retirement,
    /// A site loses all its disks, and is restored from its mirrors
    SiteDisks,
    /// All clocks of a site are wrong by up to 400 days
    SiteClocks,
    /// The retention period is one or two minutes, and the run is long enough for evidence to expire
    ShortRetention,
    /// After the deadline, all nodes restart and some lose their disks
    LateRestarts,
    /// Another site gets copies of the events of many entities at once
    CopiedBursts,
    /// Replication lags by up to 45 s at nodes that answer probes, while others get copies of their events
    Saturation,
    /// Role holders are stopped again and again for up to 0.8 s
    SlowRoles,
    /// A shore site has a thin link, which the evidence of another fills
    ThinLink,
    /// A vessel's link drops to 64 or 128 kbit/s, which its evidence exceeds
    ThinUplink,
    /// A vessel has used its daily budget, so only requested evidence leaves it
    MeteredUplink,
    /// Operators block and unblock a few users, at any server
    Blocks,
    /// The ring owners of a watched key crash, around the arrival of its last event
    Handoffs,
    /// One site has at least two leaves, and most fleets have three archives a site instead of five
    Leaves,
    /// Leaves with old evidence are cut off from all holders, or those stop and may lose their disks
    HolderLoss,
    /// A site with leaves loses any two disks at once
    TwoDisks,
    /// Operators renew the certificates of sites at any server, with expiries in any order
    Renewals,
}

impl Feature {
    /// Returns every feature.
    pub fn list_all() -> &'static [Feature] {
        <Feature as clap::ValueEnum>::value_variants()
    }

    /// Returns the features before [`Feature::Leaves`], with which the tests' fixed seeds were found.
    pub fn list_without_leaves() -> &'static [Feature] {
        &Self::list_all()[..Feature::Leaves as usize]
    }

    /// Whether `seed` uses this feature, unless that is omitted.
    pub fn is_used_by(self, seed: u64) -> bool {
        self.draw_use(seed, &[self]).is_some()
    }

    /// Returns the random numbers of this feature, if it is in `features` and `seed` uses it.
    pub(super) fn draw_use(self, seed: u64, features: &[Feature]) -> Option<ChaCha8Rng> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1 + self as u64);
        let probability = match self {
            Feature::Backlog
            | Feature::ShortRetention
            | Feature::LateRestarts
            | Feature::CopiedBursts
            | Feature::Saturation
            | Feature::ThinUplink
            | Feature::ThinLink => SLOW_FEATURE_PROBABILITY,
            Feature::Leaves => LEAVES_PROBABILITY,
            _ => FEATURE_PROBABILITY,
        };
        (features.contains(&self) && rng.random_bool(probability)).then_some(rng)
    }
}

/// Returns the rules that the runs with `features` attack.
fn list_rules(features: &[Feature]) -> Vec<RuleKind> {
    let mut rules = RuleKind::BASIC.to_vec();
    if features.contains(&Feature::CompositeRules) {
        rules.extend(COMPOSITE_RULES);
    }
    let publishing = [
        Feature::Publication,
        Feature::PackSequences,
        Feature::OperatorRevocation,
    ];
    if publishing.iter().any(|feature| features.contains(feature)) {
        rules.extend(RuleKind::CHANGED);
    }
    rules
}

/// Adds a random subset of `features` to `scenario`, whose faults end at `end_ms`. Each has its own
/// random numbers, so disabling one leaves the others as they were.
pub fn add_features(scenario: &mut Scenario, features: &[Feature], end_ms: i64) {
    let rules = list_rules(features);
    for &feature in Feature::list_all() {
        let Some(rng) = &mut feature.draw_use(scenario.seed, features) else {
            continue;
        };
        scenario.features.push(feature);
        match feature {
            Feature::Firewalls => add_firewalls(&mut scenario.topology, rng),
            Feature::DialOut => close_sites(&mut scenario.topology, rng),
            Feature::NoRoute => remove_routes(&mut scenario.topology, rng),
            Feature::CompositeRules => add_attacks(scenario, rng, &COMPOSITE_RULES, 20, 0..end_ms),
            Feature::Publication => add_publication(scenario, rng, end_ms),
            Feature::Floods => {
                for rule in rules.iter().copied().choose_multiple(rng, 2) {
                    let start_ms = rng.random_range(0..end_ms / 2);
                    add_flood(scenario, rng, rule, start_ms..end_ms);
                }
            }
            Feature::Revocation => add_revocation(scenario, rng, end_ms),
            Feature::PackSequences => add_pack_sequence(scenario, rng, end_ms),
            Feature::OperatorRevocation => add_operator_revocation(scenario, rng, end_ms),
            Feature::Reenrolment => add_reenrolment(scenario, rng, end_ms),
            Feature::Blocks => add_blocks(scenario, rng, end_ms),
            Feature::Renewals => add_renewals(scenario, rng, end_ms),
            // It has shaped the topology.
            Feature::Leaves => {}
            Feature::HolderLoss => add_holder_loss(scenario, rng, &rules, end_ms),
            Feature::TwoDisks => add_loss_of_two_disks(scenario, rng, end_ms),
            Feature::Retirement => add_retirement(scenario, rng, end_ms),
            Feature::SiteDisks => add_site_disk_loss(scenario, rng, end_ms),
            Feature::SiteClocks => add_site_clock_step(scenario, rng, end_ms),
            Feature::ShortRetention => add_short_retention(scenario, rng, end_ms),
            Feature::LateRestarts => add_late_restarts(scenario, rng),
            Feature::CopiedBursts => add_copied_burst(scenario, rng, end_ms),
            Feature::Saturation => add_saturation(scenario, rng, end_ms),
            Feature::OldEvents => add_old_attacks(scenario, rng, end_ms),
            Feature::DiskBudgets => add_disk_budgets(scenario, rng, end_ms),
            Feature::Backlog => add_backlog(scenario, rng, end_ms),
            Feature::CopiedStreams | Feature::CopiedFloods => {
                let (stream_count, event_counts) = match feature {
                    Feature::CopiedStreams => (8, [5, 8, 40]),
                    _ => (3, [70, 150, 400]),
                };
                for _ in 0..stream_count {
                    let (rule, count) = (choose_one(rng, &rules), choose_one(rng, &event_counts));
                    let nodes = scenario.topology.get_nodes();
                    add_copied_stream(scenario, rng, rule, count, nodes, 0..end_ms);
                }
            }
            Feature::SharedIds => {
                (0..4).for_each(|_| add_attack_with_shared_id(scenario, rng, 0..end_ms))
            }
            Feature::DeclaredHosts => {
                for _ in 0..6 {
                    let rule = choose_one(rng, &rules);
                    add_equal_lines(scenario, rng, rule, 0..end_ms);
                }
            }
            Feature::Overlaps => add_overlaps(scenario, rng),
            Feature::Hosts => assign_hosts(scenario, rng),
            Feature::Redundancy => add_redundant_collectors(scenario, rng),
            Feature::SlowRoles => {
                for _ in 0..choose_one(rng, &[1, 2, 4]) {
                    let (start_ms, stop_ms) =
                        (rng.random_range(0..end_ms), rng.random_range(200..800));
                    let duration_ms = rng.random_range(3000..60_000).min(end_ms - start_ms);
                    let target = choose_one(rng, &Target::ROLES);
                    let fault = Fault::Host(target, HostFault::Stutter { stop_ms });
                    scenario.add_fault(start_ms, duration_ms, fault);
                }
            }
            Feature::Handoffs => (0..3).for_each(|_| add_handoff(scenario, rng, end_ms)),
            Feature::ThinLink => add_thin_link(scenario, rng, end_ms),
            Feature::ThinUplink => add_thin_uplink(scenario, rng, end_ms),
            Feature::MeteredUplink => {
                let vessel = choose_vessel(&scenario.topology, rng);
                scenario.topology.metered_vessels.extend(vessel);
            }
            Feature::FullDisk => {
                let target = choose_one(rng, &Target::ROLES);
                let start_ms = rng.random_range(0..end_ms / 2);
                scenario.add_fault(
                    start_ms,
                    end_ms - start_ms,
                    Fault::Host(target, HostFault::FullDisk),
                );
            }
        }
    }
    scenario.remove_events_of_omitted_rules();
}

fn add_thin_link(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let [site, busy_site] = scenario.topology.get_shore_sites().choose_multiple(rng, 2)[..] else {
        return;
    };
    let (start_ms, kbit_s) = (
        rng.random_range(0..end_ms / 2),
        choose_one(rng, &[256, 512]),
    );
    scenario.add_fault(
        start_ms,
        end_ms - start_ms,
        Fault::ThinLink { site, kbit_s },
    );
    for sent_ms in (start_ms..).step_by(1000).take(4) {
        let node = rng.random_range(scenario.topology.get_site_hosts(busy_site));
        add_distinct_entities(scenario, rng, node, sent_ms);
    }
}

fn choose_vessel(topology: &Topology, rng: &mut impl Rng) -> Option<usize> {
    (topology.get_shore_sites().end..topology.get_sites().end).choose(rng)
}

/// Slows a vessel's link, queues up to a minute of evidence on it, and adds attacks that must overtake that.
fn add_thin_uplink(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let Some(site) = choose_vessel(&scenario.topology, rng) else {
        return;
    };
    let (start_ms, kbit_s) = (rng.random_range(0..end_ms / 2), choose_one(rng, &[64, 128]));
    scenario.add_fault(
        start_ms,
        end_ms - start_ms,
        Fault::ThinLink { site, kbit_s },
    );
    let vessel = scenario.topology.get_site_hosts(site);
    for sent_ms in (start_ms..).step_by(1000).take(15) {
        let node = rng.random_range(vessel.clone());
        add_distinct_entities(scenario, rng, node, sent_ms);
    }
    for _ in 0..6 {
        let (rule, attacked) = (
            choose_one(rng, RuleKind::BASIC),
            vessel.start.saturating_sub(vessel.len())..vessel.end,
        );
        add_attack(
            scenario,
            rng,
            rule,
            attacked,
            start_ms..start_ms + 20_000,
            0,
        );
    }
}

fn add_firewalls(topology: &mut Topology, rng: &mut impl Rng) {
    for site in topology.get_shore_sites() {
        let nodes = topology.get_site_hosts(site);
        topology
            .closed_nodes
            .extend(nodes.skip(rng.random_range(1..=3)));
    }
}

/// The first shore site stays open, so that the fleet is connected.
fn close_sites(topology: &mut Topology, rng: &mut impl Rng) {
    for site in topology.get_shore_sites().skip(1).filter(|_| rng.random()) {
        topology.closed_nodes.extend(topology.get_site_hosts(site));
    }
}

/// The first node of each site keeps its route, since it may be the only open one.
fn remove_routes(topology: &mut Topology, rng: &mut impl Rng) {
    for site in topology.get_sites() {
        let nodes = topology.get_site_hosts(site);
        let count = rng.random_range(0..=nodes.len() / 2);
        topology
            .unrouted_nodes
            .extend(nodes.skip(1).choose_multiple(rng, count));
    }
}

/// Gives each entity a set of hosts, and each of its events one of them.
fn assign_hosts(scenario: &mut Scenario, rng: &mut impl Rng) {
    use EventHost::{Address, Missing, Name};
    const HOST_SETS: [&[EventHost]; 5] = [
        &[Name(1)],
        &[Name(1), Name(2)],
        &[Name(1), Name(2), Name(3), Name(4), Name(5)],
        &[Name(1), Address(1)],
        &[Address(1), Address(2), Missing],
    ];
    let (mut entity_hosts, mut event_hosts) = (BTreeMap::new(), BTreeMap::new());
    for event in iter_events(scenario) {
        let hosts = entity_hosts
            .entry(event.entity)
            .or_insert_with(|| choose_one(rng, &HOST_SETS));
        event.host = *event_hosts
            .entry(*event)
            .or_insert_with(|| choose_one(rng, hosts));
    }
}

fn add_old_attacks(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    for _ in 0..15 {
        let topology = &scenario.topology;
        let peers = topology.get_peers(rng.random_range(topology.get_nodes()));
        let nodes = if rng.random() {
            peers
        } else {
            topology.get_nodes()
        };
        let (rule, age_ms) = (
            choose_one(rng, RuleKind::BASIC),
            rng.random_range(0..17 * DAY_MS),
        );
        add_attack(scenario, rng, rule, nodes, 0..end_ms, -age_ms);
    }
}

/// Cuts off the last vessel, and heals it before `end_ms`, so that other faults interrupt its upload.
fn add_backlog(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let topology = &scenario.topology;
    let nodes = topology.get_nodes();
    let vessel = topology.get_peers(nodes.end - 1);
    if !topology.is_on_vessel(vessel.start) || topology.get_shore_sites().is_empty() {
        return;
    }
    // The checks assume that only a fault moves a node across a share of its budget.
    (scenario.topology.disk_budgets_mib.iter_mut()).for_each(|budget_mib| *budget_mib *= 16);
    let heal_ms = rng.random_range(end_ms / 2..end_ms);
    let outage_ms = rng.random_range(0..heal_ms / 2)..heal_ms;
    let cut = Fault::Cut(vessel.clone().collect(), CutDirection::Both);
    scenario.add_fault(outage_ms.start, heal_ms - outage_ms.start, cut);
    // These nodes are the vessel's and as many others, so most attacks need its backlog.
    let attacked = vessel.start.saturating_sub(vessel.len())..vessel.end;
    for _ in 0..12 {
        let rule = choose_one(rng, RuleKind::BASIC);
        let time_shift_ms = -rng.random_range(0..3 * HOUR_MS);
        add_attack(
            scenario,
            rng,
            rule,
            attacked.clone(),
            outage_ms.clone(),
            time_shift_ms,
        );
    }
    for _ in 0..rng.random_range(25..60) {
        let node = rng.random_range(vessel.clone());
        let sent_ms = rng.random_range(outage_ms.clone());
        add_distinct_entities(scenario, rng, node, sent_ms);
    }
}

fn add_disk_budgets(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let budgets_mib = scenario
        .topology
        .get_nodes()
        .map(|_| choose_one(rng, &[64, 128, 256, 512]));
    scenario.topology.disk_budgets_mib = budgets_mib.collect();
    for _ in 0..choose_one(rng, &[0, 1, 2, 4]) {
        let node = rng.random_range(scenario.topology.get_nodes());
        let targets = match rng.random_range(0..3) {
            0 => vec![Target::Host(node)],
            1 => vec![choose_one(rng, &Target::ROLES)],
            _ => scenario
                .topology
                .get_peers(node)
                .map(Target::Host)
                .collect(),
        };
        let percent = choose_one(rng, &[85, 85, 95, 105]);
        let start_ms = rng.random_range(0..end_ms);
        let duration_ms = rng.random_range(1..=end_ms - start_ms);
        for target in targets {
            let fault = Fault::Host(target, HostFault::UsedBudget { percent });
            scenario.add_fault(start_ms, duration_ms, fault);
        }
    }
}

fn add_overlaps(scenario: &mut Scenario, rng: &mut impl Rng) {
    let probability = choose_one(rng, &[0.05, 0.3]);
    let mut steps = BTreeMap::new();
    for event in iter_events(scenario) {
        event.step = *steps.entry(*event).or_insert_with(|| {
            let overlap = rng.random_range(STEP_COUNT..STEPS.len() as u32);
            if rng.random_bool(probability) {
                overlap
            } else {
                event.step
            }
        });
    }
}

fn iter_events(scenario: &mut Scenario) -> impl Iterator<Item = &mut Event> {
    (scenario.actions.iter_mut()).flat_map(|(_, action)| match action {
        Action::Send(_, events) => events,
        Action::QueryScore(_, event) => std::slice::from_mut(event),
        _ => &mut [],
    })
}

fn add_redundant_collectors(scenario: &mut Scenario, rng: &mut impl Rng) {
    let requests = scenario.actions.clone();
    for node in scenario.topology.get_nodes() {
        let partner = rng.random_range(scenario.topology.get_peers(node));
        let delay_ms = choose_one(rng, &[0, 30, 2000]);
        if partner == node || rng.random() {
            continue;
        }
        for (sent_ms, action) in &requests {
            if let Action::Send(receiver, events) = action
                && *receiver == node
            {
                scenario
                    .actions
                    .push((sent_ms + delay_ms, Action::Send(partner, events.clone())));
            }
        }
    }
}
