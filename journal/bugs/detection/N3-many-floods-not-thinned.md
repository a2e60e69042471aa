# N3: 250 addresses that guess one account are not thinned at all
- Class: P
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: `crates/hmesh-correlate/tests/correlate/thinning.rs`: `thousands_of_floods_are_thinned_and_more_do_not_stop_that`
- Rerun: `many_floods` passes, with 100% of the lines of 500 addresses withheld
- Cost: a flooded node may reserve 64 MiB for sets, and hold about 160,000 unreleased observations and 65,536 windows
- Remaining: beyond a few thousand flooding addresses on one node, the further ones are published in full

An event is withheld only if all its sets have it, and the built-in pack gives one failed login about 15 keys. All sets shared a limit of 32,768 members. With too many floods every set
stopped half full, so none was sufficient and nothing was withheld.

The thinner now reserves the full size of all sets of an event at once, or none. It creates them only when every key of the event is flooded, so the many addresses that try one account once reserve nothing.
A set is one sorted array instead of three trees. The test withholds over 99% of 2,000 addresses, and over a third of 6,000. Its process peaks at 90 MB.

The observations themselves have a separate limit, without a reservation, because sets share them. An event beyond it is published and replaces a withheld member, so the withheld share falls gradually.
