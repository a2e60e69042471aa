//! Copies of events, and queries on a slice of them that is sorted by identity.

/// One copy of an event that was sent to one node, as one rule sees it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    /// Copies of an event are equal in `event_id`, `time_ms`, `matched_rules` and `value`.
    pub event_id: u64,
    /// The event's own timestamp.
    pub time_ms: i64,
    /// Bit `i` is set if the event matches the rule's listed rule `i`.
    pub matched_rules: u32,
    /// The summed value, or a number that identifies the counted value. Otherwise 0.
    pub value: f64,
    /// The node that this copy was sent to.
    pub node: u32,
    /// When the node acknowledged it. `None` if the copy may count but need not: it was never
    /// acknowledged, or every disk that was promised to hold it has been lost.
    pub acknowledged_ms: Option<i64>,
}

impl Delivery {
    pub(crate) fn matches(&self, listed_index: usize) -> bool {
        listed_index < 32 && self.matched_rules >> listed_index & 1 == 1
    }

    pub(crate) fn get_identity(&self) -> (i64, u64, u32, u64) {
        (
            self.time_ms,
            self.event_id,
            self.matched_rules,
            self.value.to_bits(),
        )
    }

    pub(crate) fn is_acknowledged_by(&self, deadline_ms: i64) -> bool {
        self.acknowledged_ms
            .is_some_and(|time_ms| time_ms <= deadline_ms)
    }
}

/// Returns the deliveries with a time in `(after_ms, until_ms]`.
pub(crate) fn select_interval(
    deliveries: &[Delivery],
    after_ms: i64,
    until_ms: i64,
) -> &[Delivery] {
    let find_end = |time_ms| deliveries.partition_point(|delivery| delivery.time_ms <= time_ms);
    &deliveries[find_end(after_ms)..find_end(until_ms)]
}

/// Yields the copies of each distinct event.
pub(crate) fn group_copies(deliveries: &[Delivery]) -> impl Iterator<Item = &[Delivery]> {
    deliveries.chunk_by(|left, right| left.get_identity() == right.get_identity())
}

/// Yields all copies of each event of which some copy was acknowledged by `deadline_ms`.
pub(crate) fn group_acknowledged_copies(
    deliveries: &[Delivery],
    deadline_ms: i64,
) -> impl Iterator<Item = &[Delivery]> {
    group_copies(deliveries).filter(move |copies| {
        copies
            .iter()
            .any(|copy| copy.is_acknowledged_by(deadline_ms))
    })
}

/// Returns the nodes that were sent a copy of every one of `events`.
pub(crate) fn find_common_nodes<'a>(mut events: impl Iterator<Item = &'a [Delivery]>) -> Vec<u32> {
    let first_copies = events.next().unwrap_or_default();
    let mut nodes: Vec<u32> = first_copies.iter().map(|copy| copy.node).collect();
    while !nodes.is_empty()
        && let Some(copies) = events.next()
    {
        nodes.retain(|&node| copies.iter().any(|copy| copy.node == node));
    }
    nodes
}
