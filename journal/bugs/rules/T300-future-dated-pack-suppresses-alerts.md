# T300: a pack from a clock that is ahead suppresses alerts after the clock is corrected
- Class: L
- State: fixed, unless a clock of every site is ahead; that is a limit
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks`, `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused`; `crates/hmesh-proto/src/tests/rule_changes/wrong_clocks.rs`: `a_cut_off_site_lists_its_episode_as_live_if_the_publishing_server_has_peers`, `a_cut_off_site_lists_its_episode_if_the_publishing_server_has_no_peers`, `a_cut_off_site_lists_its_episode_if_all_other_sites_share_a_clock_that_is_ahead`, `a_cut_off_part_of_the_only_site_lists_its_episode_if_the_other_clocks_are_ahead`
- Rerun: `future_change_time` failed for the tester and passes now
- Cost: a publisher whose clock is over 60 s from the server's cannot publish. A publication raises retroactive alerts for as far back as the slowest site's clock, or as a cut-off server was down, and for all retained episodes if that has never reached another site
- Remaining: if every site has a clock that is ahead, the episodes of cut-off nodes until the pack's date are missed under the changed rules
- Upgrade: an older node skips the message, and counts one `message_unknown` for each pack. A pack that comes from an older node is treated as in 0.2.1

Every node took the publisher's date for the time of the change. So live alerts were `retroactive` and went to no output, and a new rule was neither derived nor evaluated for the present.

Release 0.2.1 used the pack's arrival instead. That was too late at a site that was cut off, and a site that got the pack after the wrong date could not notice anything.

The server that accepts a pack now records the time if the date differs from it by over a minute (`context/publications.rs`). Whoever sends the pack on sends its clock and those times first, and
the receiver converts them to its own clock. Nodes derive, evaluate, thin and reopen settlements from the earlier of the time and the date. The signed rule keeps the date, so every release accepts the same verdicts.

If the sender reports no time, a delegate goes back to the last time at which it had the same control records as a peer in another site, and any other node to the arrival.
[T430](T430-slow-peers-outvote-the-console.md) says which alerts are `retroactive`. [T327](T327-revocation-under-future-dated-pack.md) is the same mistake after a revocation.

Release 0.3 deleted this fix and its tests. No node corrects a date any more; a server refuses a pack that is dated over 60 s from its clock ([the scope of a rule change](../../design/rule-scope.md#the-flag-and-the-dates)).
That was a regression if the publisher and its server shared a clock that was ahead, and the server had no peers with right clocks: a cut-off site's episodes until the pack's date were missed.
It is no limit, because an episode before a publication is optional, so an alert is permitted in both histories ([the review](../../measurements/replaced-tests.md)).

The scope needs only a lower bound of the true time, and expiry already keeps one: the confirmed time of `retention/peer_clocks.rs`. It is stored, needs the clocks of two sites, and otherwise advances with the running time.
The server reports it, and the publisher signs it as the scope's `since_ms` if it is earlier than the usual start. The filter and the pack's format are unchanged, so restarts still change nothing.
The episodes between that time and the date are `retroactive`; 0.2.3 listed them as live. The tests also hold an episode from a day before the publication, which raises no alert.

Two sites with one wrong clock could still advance that time, and a fleet of one site has none. So each process now keeps a bound for *every* site (`control/site_clocks.rs`): a time that one of
its clocks has reached, plus the running time since. An absent site keeps its bound, and the scope starts at the lowest. The bound advances while the site is away, so a vessel's outage puts no
old episode in scope. In a fleet of one site, the bound rises only while no member is dead. Peers merge the bounds by maximum, so one slow node lowers nothing; a site whose clocks are all slow does,
and `rules publish` warns. A vessel gets only the shore's lowest bound.

The limit has two histories. In one, a clock of every site is two days ahead, and a cut-off node logs an attack after the publication. In the other those clocks are right, and the node's senders and the node are
two days slow, or it logged the attack two days ago. The publisher has the same inputs in both. An alert is permitted in both, but only by putting all history in scope at every publication, which is [T711](T711-empty-disk-evaluates-history.md).
The tests hold an episode from a day before the publication, which raises no alert.

| option that was not built | reason |
| --- | --- |
| sign the newest event time of each site | a console holds no events, and a sender's clock can be ahead too |
| sign the last contact with each site | it needs a scope for each site in the filter, and each publication would raise the old episodes of every absent vessel |
| put all episodes in scope at every cut-off server | each publication at sea would raise the old alerts of [T711](T711-empty-disk-evaluates-history.md). It is done only where there is no confirmed time |
