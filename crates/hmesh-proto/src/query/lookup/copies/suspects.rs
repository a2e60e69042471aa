//! Which nodes may have withheld a copy of an event, and which events they are asked about.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_correlate::{Engine, EventId, FLOOD_EVENT_COUNT, Fact, Key, Rule, Source};
use hmesh_identity::{NodeId, SiteId};

/// Bounds each read of the index.
const MAX_READ_FACTS: usize = 1 << 14;
/// More nodes cannot be flooded within [`MAX_READ_FACTS`].
const MAX_COMPARED_NODES: usize = MAX_READ_FACTS / FLOOD_EVENT_COUNT;

pub type SiteNode = (SiteId, NodeId);

pub fn get_site_node(fact: &Fact) -> SiteNode {
    (SiteId(fact.source.site), NodeId(fact.source.node))
}

/// The facts of one key in the windows of some of its events.
#[derive(Default)]
pub struct WindowFacts {
    facts: Vec<Fact>,
    /// Whether `facts` lacks some, and so perhaps the flood entries of a node.
    pub is_truncated: bool,
}

/// Returns the start of the window of the oldest of `events`. A node that has withheld one of them
/// has published a flood entry since.
pub fn get_window_start_ms(rule: &Rule, key: &Key, events: &BTreeSet<EventId>) -> i64 {
    let oldest_ms = events.first().map_or(0, |event| event.time_ms);
    rule.get_episode(key, oldest_ms).get_time_range().start
}

impl WindowFacts {
    pub fn load(engine: &mut Engine, rule: &Rule, key: &Key, events: &BTreeSet<EventId>) -> Self {
        let Some(newest) = events.last() else {
            return Self::default();
        };
        let start_ms = get_window_start_ms(rule, key, events);
        let end_ms = rule.get_episode(key, newest.time_ms).get_time_range().end;
        Self::load_times(
            engine,
            key,
            [start_ms..newest.time_ms + 1, newest.time_ms + 1..end_ms],
        )
    }

    /// Returns the copies of `events`.
    pub fn load_copies(engine: &mut Engine, key: &Key, events: &BTreeSet<EventId>) -> Vec<Fact> {
        let times = (events.first().zip(events.last()))
            .map(|(oldest, newest)| oldest.time_ms..newest.time_ms + 1);
        let facts = Self::load_times(engine, key, times);
        facts.iter_copies(events).cloned().collect()
    }

    pub fn load_times(
        engine: &mut Engine,
        key: &Key,
        ranges: impl IntoIterator<Item = Range<i64>>,
    ) -> Self {
        let mut loaded = Self::default();
        for times in ranges {
            let mut facts = engine.load_facts(key, times, MAX_READ_FACTS);
            loaded.is_truncated |= facts.len() >= MAX_READ_FACTS;
            loaded.facts.append(&mut facts);
        }
        loaded
    }

    pub fn retain_facts(&mut self, is_kept: impl Fn(&Fact) -> bool) {
        self.facts.retain(is_kept);
    }

    pub fn iter_copies<'a>(
        &'a self,
        events: &'a BTreeSet<EventId>,
    ) -> impl Iterator<Item = &'a Fact> {
        (self.facts.iter()).filter(|fact| events.contains(&fact.contribution.get_event_id()))
    }

    /// Returns the nodes that have published all `events`.
    pub fn list_full_holders(&self, events: &BTreeSet<EventId>) -> BTreeSet<SiteNode> {
        let mut held_events = BTreeMap::<SiteNode, BTreeSet<_>>::new();
        for copy in self.iter_copies(events) {
            let held = held_events.entry(get_site_node(copy)).or_default();
            held.insert(copy.contribution.get_event_id());
        }
        held_events.retain(|_, held| held == events);
        held_events.into_keys().collect()
    }

    /// Returns the published copies of `events` that can refute a witness by node. That takes all of
    /// them at one node, unless `rule` is nested and so tests several subsets.
    pub fn list_refuting_copies<'a>(
        &'a self,
        rule: &Rule,
        events: &'a BTreeSet<EventId>,
    ) -> Vec<&'a Fact> {
        let (holders, is_nested) = (
            self.list_full_holders(events),
            rule.horizon_ms() > rule.timespan_ms(),
        );
        (self.iter_copies(events))
            .filter(|copy| is_nested || holders.contains(&get_site_node(copy)))
            .collect()
    }

    /// Returns the flooded nodes. Those that share the most events with others come first, since
    /// they are the likeliest to hold every event.
    pub fn list_flooded_nodes(&self) -> Vec<SiteNode> {
        let mut flooded = BTreeSet::new();
        let mut fact_counts = BTreeMap::<SiteNode, usize>::new();
        for fact in &self.facts {
            let count = fact_counts.entry(get_site_node(fact)).or_default();
            *count += 1;
            // Flood entries travel last, so the earlier ones must suffice.
            if fact.contribution.provenance.is_flooded() || *count >= FLOOD_EVENT_COUNT {
                flooded.insert(get_site_node(fact));
            }
        }
        let mut nodes = Vec::from_iter(flooded);
        if nodes.len() > 1 {
            let mut shared_counts = BTreeMap::<SiteNode, usize>::new();
            for holders in self.group_by_event().values() {
                for holder in holders.iter().filter(|_| holders.len() > 1) {
                    *shared_counts.entry(*holder).or_default() += 1;
                }
            }
            nodes.sort_by_key(|node| Reverse(shared_counts.get(node).copied()));
        }
        nodes
    }

    pub fn iter_flood_facts(&self, node: NodeId) -> impl Iterator<Item = &Fact> {
        (self.facts.iter()).filter(move |fact| {
            fact.source.node == node.0 && fact.contribution.provenance.is_flooded()
        })
    }

    pub fn list_events_of(&self, node: NodeId) -> BTreeSet<EventId> {
        let facts = self.facts.iter().filter(|fact| fact.source.node == node.0);
        facts.map(|fact| fact.contribution.get_event_id()).collect()
    }

    /// Returns the nodes that share an event with a flooded node, most first, and so those too.
    pub fn list_compared_nodes(&self) -> Vec<SiteNode> {
        let flooded = BTreeSet::from_iter(self.list_flooded_nodes());
        let mut shared_counts = BTreeMap::<SiteNode, usize>::new();
        for holders in self.group_by_event().into_values() {
            if holders.len() > 1 && !holders.is_disjoint(&flooded) {
                (holders.into_iter()).for_each(|node| *shared_counts.entry(node).or_default() += 1);
            }
        }
        let mut nodes = Vec::from_iter(shared_counts.keys().copied());
        nodes.sort_by_key(|node| Reverse(shared_counts[node]));
        nodes.truncate(MAX_COMPARED_NODES);
        nodes
    }

    fn group_by_event(&self) -> BTreeMap<EventId, BTreeSet<SiteNode>> {
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for fact in &self.facts {
            let event = fact.contribution.get_event_id();
            holders
                .entry(event)
                .or_default()
                .insert(get_site_node(fact));
        }
        holders
    }

    /// Returns up to `limit` events that one of the flooded `nodes` has not published, oldest first.
    /// Each would be in a later witness, and cost another request.
    pub fn list_unshared_events(&self, nodes: &[SiteNode], limit: usize) -> BTreeSet<EventId> {
        (self.group_by_event().into_iter())
            .filter(|(_, holders)| nodes.iter().any(|node| !holders.contains(node)))
            .map(|(event, _)| event)
            .take(limit)
            .collect()
    }
}

/// Finds the nodes of a key that has too many facts for one read.
#[derive(Default)]
pub struct NodeScan {
    pub nodes: BTreeSet<SiteNode>,
    /// Whether it has reached the oldest fact once. It then starts again.
    pub is_complete: bool,
    /// The time and source of the last fact that was read.
    end: Option<(i64, Source)>,
}

impl NodeScan {
    /// Reads the next facts of `key` in `times`, from the newest.
    pub fn read_page(&mut self, engine: &mut Engine, key: &Key, times: Range<i64>) {
        let (end_ms, end_source) = self.end.unzip();
        let times = times.start..end_ms.map_or(times.end, |end_ms| end_ms + 1);
        let facts = engine.load_facts_before(key, times, end_source, MAX_READ_FACTS);
        self.nodes.extend(facts.iter().map(get_site_node));
        self.end = (facts
            .iter()
            .map(|fact| (fact.contribution.time_ms, fact.source))
            .min())
        .filter(|_| facts.len() >= MAX_READ_FACTS);
        self.is_complete |= self.end.is_none();
    }
}
