# V139: `/v1/entity` omits an incomplete site from `missing_sites` once the entity has an event there
- Class: P
- State: open
- Found by: an independent test on real processes, during the work on 0.3.4
- Test: none
- Cost: none, since nothing has changed
- Remaining: the site is not named. `lower_bound` is still true
- Workaround: read `lower_bound`

A port lost its disks while its mirror was down. An address with three old events got a new one, and the answer had `event_count: 1` without that port in `missing_sites`, in 2 of 2 runs.

`api/entity.rs` takes a partial answer with events, of a site whose members are all alive, for a thinned one. A fix would return the result of `lacks_evidence_from` separately from thinning.
