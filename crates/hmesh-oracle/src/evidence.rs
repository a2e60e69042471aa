//! Copies of events, and the distinct events that they make.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// A node with more events than this of one key in a timespan may withhold further ones.
const FLOOD_EVENT_COUNT: usize = 64;
/// The length of [`Delivery::values`].
pub const FIELD_COUNT: usize = 3;

/// The host that one copy of an event names, as a number that identifies its canonical form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// The copy names no host.
    #[default]
    Missing,
    /// A host name.
    Name(u32),
    /// An IP address.
    Address(u32),
    /// A host name that the input declares. Equal lines are one event for each declared host.
    Declared(u32),
}

impl Host {
    pub(crate) fn differs_from(self, other: Host) -> bool {
        match (self, other) {
            (Self::Name(left), Self::Name(right)) | (Self::Address(left), Self::Address(right)) => {
                left != right
            }
            _ => false,
        }
    }
}

/// One copy of an event that was sent to one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    /// Copies of an event are equal in `event_id`, `time_ms` and `values`, and in a declared `host`.
    pub event_id: u64,
    /// The event's own timestamp.
    pub time_ms: i64,
    /// Bit `i` is set if this copy matched detection rule `i`, and has the fields that it needs.
    pub matched_rules: u32,
    /// For each field, the summed value, or a number that identifies the counted or grouped value.
    pub values: [u32; FIELD_COUNT],
    /// The host that this copy names.
    pub host: Host,
    /// The node that this copy was sent to.
    pub node: u32,
    /// That node's site.
    pub site: u32,
    /// When the node acknowledged it. `None` if the copy may count but need not: it was never
    /// acknowledged, or every disk that was promised to hold it has been lost.
    pub acknowledged_ms: Option<i64>,
}

impl Delivery {
    fn get_identity(&self) -> (i64, u64, [u32; FIELD_COUNT]) {
        (self.time_ms, self.event_id, self.values)
    }

    pub(crate) fn is_acknowledged_by(&self, deadline_ms: i64) -> bool {
        self.acknowledged_ms
            .is_some_and(|time_ms| time_ms <= deadline_ms)
    }
}

/// A delivery, with what the other deliveries of its key imply for it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EventCopy {
    pub delivery: Delivery,
    /// Whether its node got a flood of the key.
    pub is_flooded: bool,
    /// Whether it is not among the first 64 events of that flood.
    pub may_be_withheld: bool,
}

/// Gives the line of each declared host an identity of its own. An undeclared copy of such lines is a
/// copy of the one that was acknowledged first, so it adds nothing at any time.
pub(crate) fn separate_declared_hosts(deliveries: &mut [Delivery]) {
    deliveries.sort_by_key(|copy| {
        (
            copy.get_identity(),
            copy.acknowledged_ms.unwrap_or(i64::MAX),
        )
    });
    let get_declared_host = |copy: &Delivery| match copy.host {
        Host::Declared(host) => Some(host),
        _ => None,
    };
    for copies in deliveries.chunk_by_mut(|left, right| left.get_identity() == right.get_identity())
    {
        let Some(first_host) = copies.iter().find_map(get_declared_host) else {
            continue;
        };
        for copy in copies {
            let host = get_declared_host(copy);
            let identity = (copy.event_id, host.unwrap_or(first_host));
            copy.event_id = BuildHasherDefault::<DefaultHasher>::new().hash_one(identity);
            copy.host = host.map_or(copy.host, Host::Name);
        }
    }
}

/// Annotates the `deliveries` of one key, and sorts them by identity.
pub(crate) fn annotate_floods(mut deliveries: Vec<Delivery>, timespan_ms: i64) -> Vec<EventCopy> {
    deliveries.sort_unstable_by_key(|copy| (copy.node, copy.get_identity(), copy.acknowledged_ms));
    let mut flood_starts_ms = BTreeMap::new();
    for node_copies in deliveries.chunk_by(|left, right| left.node == right.node) {
        let mut events = Vec::from_iter(node_copies);
        events.dedup_by_key(|copy| copy.get_identity());
        let mut runs = events.windows(FLOOD_EVENT_COUNT + 1);
        if runs.any(|run| run[FLOOD_EVENT_COUNT].time_ms - run[0].time_ms < timespan_ms) {
            // A copy without an acknowledgement may have been stored before all others.
            events.sort_unstable_by_key(|copy| copy.acknowledged_ms);
            flood_starts_ms.insert(events[0].node, events[FLOOD_EVENT_COUNT].acknowledged_ms);
        }
    }
    deliveries.sort_by_key(Delivery::get_identity);
    let annotate_delivery = |delivery: Delivery| {
        let start_ms = flood_starts_ms.get(&delivery.node);
        EventCopy {
            delivery,
            is_flooded: start_ms.is_some(),
            may_be_withheld: start_ms.is_some_and(|&start_ms| delivery.acknowledged_ms >= start_ms),
        }
    };
    deliveries.into_iter().map(annotate_delivery).collect()
}

/// Returns the copies with a time in `(after_ms, until_ms]`.
pub(crate) fn select_interval(copies: &[EventCopy], after_ms: i64, until_ms: i64) -> &[EventCopy] {
    let find_end = |time_ms| copies.partition_point(|copy| copy.delivery.time_ms <= time_ms);
    &copies[find_end(after_ms)..find_end(until_ms)]
}

/// A distinct event.
#[derive(Clone, Copy)]
pub(crate) struct Event<'a> {
    pub time_ms: i64,
    /// The union over the copies that count.
    pub matched_rules: u32,
    /// All copies, whether or not they count.
    pub copies: &'a [EventCopy],
}

/// Returns the events that have a copy for which `is_counted` holds, sorted by time.
pub(crate) fn merge_copies(
    copies: &[EventCopy],
    is_counted: impl Fn(&EventCopy) -> bool,
) -> Vec<Event<'_>> {
    copies
        .chunk_by(|left, right| left.delivery.get_identity() == right.delivery.get_identity())
        .map(|copies| Event {
            time_ms: copies[0].delivery.time_ms,
            matched_rules: (copies.iter().filter(|copy| is_counted(copy)))
                .fold(0, |mask, copy| mask | copy.delivery.matched_rules),
            copies,
        })
        .filter(|event| event.matched_rules != 0)
        .collect()
}
