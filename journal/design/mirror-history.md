# When a mirror copies the history

**The postponement that this page describes was removed. A new mirror copies the history at once, as in 0.3.4.**

- It gained only 0.4 to 4% of the facts indexed in the runs below.
- It left old evidence with one mirror copy fewer for up to 10 minutes.
- The test by node ignored a postponed backlog, so it could miss a copy that the mirror did not have yet.

The code and its tests are in commit b8594310, "Postpone a new mirror's copy of the history". A fleet with weeks of history may need the idea, since a copy there outlasts the role.

## Problem

Each node computes a site's mirrors from the sites and servers that it reaches. So every restart of a server, every cut, and each step of a heal gives the role to other nodes, and each
of them copied and indexed the site's whole history at once. In a fleet of 72 nodes with one cut and six faults, the subscriptions' log showed ten other nodes hold one port within 50 s, several for under
10 s. In the dense fleet on 0.3.4, open nodes indexed bursts of 1 to 1.5 million facts throughout the cut, and three nodes of a plant 5 to 8 million each after it.

Those histories were under four minutes long. A dense port has 15 billion entries after 21 days, so a copy would never end before the role does. An owner could also choose such a mirror for its feed,
and then got the old evidence only as fast as the copy went.

The limit: a fault that ends costs no copy, except that the usual mirror fetches what it has missed.

## Options

| option | finding |
| --- | --- |
| replace a failed mirror only after a grace period | not built. New evidence would have fewer copies meanwhile |
| a fixed delay of 10 minutes for the history | not built. A mirror that has lost its disk would leave a small history with one copy less for that long |
| postpone only on a node that holds nothing of the site | not built. A node that has had the role for seconds holds something |
| a mirror without the history reports a degraded feed | not built. The owner would start two feeds, 1.5 s apart |
| **wait for as long as the copy would take, up to 10 minutes** | built, and removed. At worst it doubles the time until the copy is complete |

In that commit, the new mirror subscribes as before. A backlog comes newest first, so at the first chunk of a log that is over 10 s old, it tells its partner to omit the rest. `Omit` and `Restore` exist in every release.
The 10 s cover what the former mirror has missed, so all new evidence gets its full number of copies.

- It stays unsynchronized, so its answers are partial, as during a copy. A feed, an uplink, a console, or a holder that is no mirror makes it request everything at once.
- Owners and consoles rank a mirror last while it has had the role for less than half as long as another. Otherwise a third of them would choose it, and start the copy.
- A node that is a mirror only in another's view waits the whole 10 minutes. My first version treated it like a mirror, and a test showed it start the copy 3 s after it had lost the role.
- The ring's gap for a mirror's backlog ignores a postponed one. It would have held that owner's witnesses by node for 30 s.

## Catching up after a heal: removed

The usual mirrors of a port lack 1.6 million entries after a cut of 180 s. No alert waits for those, since the port serves its own feeds, but they take their turns with the feeds and the backlogs of
plants and vessels. All backlogs together were 10% of the busiest nodes' samples 10 s after a heal.

The commit "Let an unused mirror catch up in its thread's spare time" requests them in batches of 16,384: at once while the thread is less than half busy, and otherwise at 5,000 entries a second, for
at most 10 minutes. Its test failed: the busy mirror had everything after 130 ms. From reading, the owners of its side still use that mirror in the first seconds of a heal, and any use ends the pacing for good.
A used mirror should request batches without a pause, and keep its state. That was not built.

## Gain of the postponement

In the harness, the replacement of a port's or a vessel's mirror that returns after 2 s takes 10,752 of 40,000 old entries for each subscription, and not all. That amount does not grow with the history.

On real processes the histories were too short for much gain, since a window and 10 s are most of them. One run each, on 0.3.4 without and with the first version, and with no wrong alert:

| fleet | facts indexed, millions |
| --- | --- |
| 72 nodes, 1,200 events a second in each port, a cut and churn, 60 s | 26.3, 26.2 |
| six ports of one node at 3,000 a second, four faults, 90 s | 19.7, 18.9 |

The host was saturated by other work, so the runs' times say nothing. No fleet with days of history has run.

## Cost of the postponement

- A new mirror has the history later, by up to the copy's own duration or 10 minutes. If a vessel's other mirrors both fail in that time, its gateway uploads the history again.
- A mirror that restarts fetches what it has missed later too, except for the last 10 s. Its replacement has those entries.

## What remains

- Every new mirror starts to copy the whole history. Even with the postponement, each subscription brought one window of 768 KiB and the verdict logs in full, and on the console's side of a cut
  a cut-off port's new mirror copied at once, because the console subscribes at two holders.
- `record_unsolicited` counts the pieces that were in flight when a subscription ended. It is a sign of moving roles, and no cost by itself. On 0.3.4 the roles moved throughout the cut, because owners
  spent 17 to 65% of their thread on minimizing witnesses, and leaves replaced them again and again. That they missed their probes is inferred.
