//! The exhaustive search for disjoint sets of events.

/// Returns whether each of `demands` can get events that no other one gets. A demand is an index and the
/// events that it may use. `is_met` tells whether some events meet the demand with an index, and is monotone.
pub fn can_allocate_events<E: Copy + PartialEq>(
    demands: &[(usize, Vec<E>)],
    is_met: &dyn Fn(usize, &[E]) -> bool,
) -> bool {
    if !demands.iter().all(|(index, events)| is_met(*index, events)) {
        return false;
    }
    let [(index, events), others @ ..] = demands else {
        return true;
    };
    let remove_event = |events: &[E], event: E| {
        Vec::from_iter(events.iter().copied().filter(|other| *other != event))
    };
    let is_contested = |event: &E| others.iter().any(|(_, events)| events.contains(event));
    let mut needed = events.clone();
    for &event in events.iter().filter(|event| is_contested(event)) {
        let fewer = remove_event(&needed, event);
        if is_met(*index, &fewer) {
            needed = fewer;
        }
    }
    needed.retain(is_contested);
    let mut remaining = others.to_vec();
    for (_, events) in &mut remaining {
        events.retain(|event| !needed.contains(event));
    }
    if can_allocate_events(&remaining, is_met) {
        return true;
    }
    // In any other solution, the first demand gets a prefix of `needed`, but not the next event.
    let mut demands = demands.to_vec();
    needed.into_iter().any(|event| {
        demands[0].1 = remove_event(events, event);
        let is_possible = can_allocate_events(&demands, is_met);
        for (_, events) in &mut demands[1..] {
            *events = remove_event(events, event);
        }
        is_possible
    })
}
