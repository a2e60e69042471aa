# Selectors, sweeps of one port, and `noisy_address`

## Selectors

SigmaHQ's rules as weak signals took a generated file of 28,511 lines. A selector is expanded at load, so the engine, verdicts and rule changes see an ordinary list.

`hmesh.rule` and `hmesh.tactic` could have been recorded in each observation. That needs no change of the signed rule, but costs bytes in every entry, counts no earlier
event, and would give a correlation the tactics of rules that it does not list. They are constants of a listed rule instead. Titles are in the signed rule too, but only for selected rules:
any other new field would change the digest of a rule that a vessel on 0.2.3 signs.

With SigmaHQ's 3,163 main rules and the manual's example, the pack has 5,238 of 6,144 KiB. On a local cluster of four nodes in the development build, `rules publish` took 26 s, a node had 175 MB, and the vessel
had the pack within two minutes. Four Sysmon events at two sites raised both alerts, verified, within 2 s. "Cisco File Deletion" matched `vssadmin delete`, because an unmapped `logsource` restricts nothing.
The report of changes had 9,463 warnings, and now prints 100.

## Sweeps of one port

`scan_then_login` counts blocked connections. A logging rule without a verdict counted as blocked except on port 22, where every legitimate login is logged too, and no IDS alert counted.

Adding those events to `port_scan` would have been the smallest change. But a 0.2.3 vessel without a published pack signs the digest of its own built-in rule, which the shore then would not know. So `sweep_then_login` is a new correlation.

From inside, configuration management looks exactly like a sweep and a login. No monotone rule can exempt "logs in everywhere", but automation logs in with a key, so an inside login counts only without one. An intruder with a stolen key evades that.
The inside threshold, on the development seeds 1 to 4:

| hosts, timespan | sweeps found | administrators as false entities, a week |
| --- | --- | --- |
| 12 in 6 h (seeds 1 to 3) | 30 of 30 | 10, 5, 4 |
| 10 in 1 h | 39 of 40 | 3, 1, 3, 0 |
| **12 in 2 h** | 39 of 40 | 1, 1, 0, 0 |
| 20 in 6 h | 38 of 40 | 0, 0, 0, 0 |

On the unused seeds 901 to 905, the pack finds 47 of 50 sweeps, against 8 before, for 0.3 to 0.4 more false entities a day. All classes together are at 329 of 350, or 94.0%, and 94.9% with the watchlist's entries of level `high`. The goal was 95%.
The generator and the rule have one author, and no real capture of such a sweep was at hand, so expect less.

## Is `noisy_address` worth its alerts?

| seed | 901 | 902 | 903 | 904 | 905 |
| --- | --- | --- | --- | --- | --- |
| alerts in the week | 4,368 | 3,933 | 4,496 | 4,212 | 4,560 |
| about an intruder | 0 | 4 | 3 | 0 | 1 |
| about one that no other rule found | 0 | 0 | 0 | 0 | 0 |

No. One alert in 2,700 concerns an intruder, none adds one, and each is a proof of 50 events that is stored and may cross an uplink. The rule should be limited to inside addresses, where its description says that it matters.

It is unchanged in this release. A changed or removed rule makes the shore list the thousands of weekly alerts of 0.2.3 vessels as unverified, and the production and uplink benchmarks use it as their steady stream of
alerts, so their figures would no longer compare. The page and the outputs already hide its level, and the manual says to delete it.
