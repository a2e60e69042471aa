//! Divides events among steps that each need a number of distinct items, as a maximum flow.
//!
//! The network is source -> step -> item -> event -> sink. Only a step's edge has a capacity above 1,
//! so Dinic's algorithm takes `O(E * sqrt(E))`.

use std::collections::{BTreeMap, VecDeque};

const SOURCE: usize = 0;
const SINK: usize = 1;

/// A condition that holds exactly if a step's events supply `item_count` distinct items.
#[derive(Clone)]
pub(crate) struct Quota {
    pub item_count: usize,
    /// The fingerprint of each useful event, with the one item that it supplies.
    pub supplies: Vec<(u32, u128)>,
}

impl Quota {
    /// Returns the condition that a step gets `event_count` of `events`.
    pub fn from_events(event_count: usize, events: &[u32]) -> Self {
        Self {
            item_count: event_count,
            supplies: Vec::from_iter(events.iter().map(|event| (*event, (*event).into()))),
        }
    }
}

#[derive(Default)]
struct Network {
    /// The target and the residual capacity. The reverse of edge `index` is `index ^ 1`.
    edges: Vec<(usize, usize)>,
    outgoing: Vec<Vec<usize>>,
}

impl Network {
    fn add_vertex(&mut self) -> usize {
        self.outgoing.push(Vec::new());
        self.outgoing.len() - 1
    }

    fn add_edge(&mut self, from: usize, to: usize, capacity: usize) -> usize {
        let index = self.edges.len();
        self.edges.extend([(to, capacity), (from, 0)]);
        self.outgoing[from].push(index);
        self.outgoing[to].push(index + 1);
        index
    }

    /// Returns each vertex's distance from the source in the residual network.
    fn compute_levels(&self) -> Vec<usize> {
        let mut levels = vec![usize::MAX; self.outgoing.len()];
        levels[SOURCE] = 0;
        let mut queue = VecDeque::from([SOURCE]);
        while let Some(vertex) = queue.pop_front() {
            for (target, capacity) in self.outgoing[vertex].iter().map(|edge| self.edges[*edge]) {
                if capacity > 0 && levels[target] == usize::MAX {
                    levels[target] = levels[vertex] + 1;
                    queue.push_back(target);
                }
            }
        }
        levels
    }

    /// Saturates all shortest paths, and returns their number.
    fn push_blocking_flow(&mut self) -> usize {
        let (mut levels, mut cursors) = (self.compute_levels(), vec![0; self.outgoing.len()]);
        let (mut path, mut flow) = (Vec::<usize>::new(), 0);
        loop {
            let vertex = path.last().map_or(SOURCE, |edge| self.edges[*edge].0);
            if vertex == SINK {
                for edge in path.drain(..) {
                    self.edges[edge].1 -= 1;
                    self.edges[edge ^ 1].1 += 1;
                }
                flow += 1;
            } else if let Some(&edge) = self.outgoing[vertex].get(cursors[vertex]) {
                let (target, capacity) = self.edges[edge];
                match capacity > 0 && levels[target] == levels[vertex] + 1 {
                    true => path.push(edge),
                    false => cursors[vertex] += 1,
                }
            } else if path.pop().is_some() {
                levels[vertex] = usize::MAX;
            } else {
                return flow;
            }
        }
    }
}

/// Returns disjoint, sorted and minimal sets of events that meet `quotas`, if there are any.
pub(super) fn allocate_quotas(quotas: &[Quota]) -> Option<Vec<Vec<u32>>> {
    let mut network = Network::default();
    network.outgoing.resize(SINK + 1, Vec::new());
    let (mut event_vertices, mut supply_edges) = (BTreeMap::new(), Vec::new());
    for (index, quota) in quotas.iter().enumerate() {
        let (step_vertex, mut item_vertices) = (network.add_vertex(), BTreeMap::new());
        network.add_edge(SOURCE, step_vertex, quota.item_count);
        for &(event, item) in &quota.supplies {
            let item_vertex = *item_vertices.entry(item).or_insert_with(|| {
                let vertex = network.add_vertex();
                network.add_edge(step_vertex, vertex, 1);
                vertex
            });
            let event_vertex = *event_vertices.entry(event).or_insert_with(|| {
                let vertex = network.add_vertex();
                network.add_edge(vertex, SINK, 1);
                vertex
            });
            let edge = network.add_edge(item_vertex, event_vertex, 1);
            supply_edges.push((event, index, edge));
        }
    }
    let mut missing_count: usize = quotas.iter().map(|quota| quota.item_count).sum();
    while missing_count > 0 {
        missing_count -= Some(network.push_blocking_flow()).filter(|flow| *flow > 0)?;
    }
    supply_edges.retain(|(_, _, edge)| network.edges[*edge].1 == 0);
    supply_edges.sort_unstable();
    let mut event_sets = vec![Vec::new(); quotas.len()];
    for (event, index, _) in supply_edges {
        event_sets[index].push(event);
    }
    Some(event_sets)
}
