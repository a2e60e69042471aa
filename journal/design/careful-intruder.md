# A pack for the careful intruder

## Problem

The pack of 0.1 scored volume. On a generated week (`bench-detection`, seed 101) it finds 28 of 60 intruders and alerts on 3,420
innocent entities a day. The goal was 90% at 10 a day.

## Design

Conditions must be monotonic, so a rule cannot say "rare" or "never logged in before". What is left is variety (capped terms, of
which no two reach the threshold), sequence (a success after guessing or sweeping), and the choice of key. A tunnel is keyed by
its domain, so an unlisted CDN costs one false entity and not one for each client.

The generator and the first rules had different authors. Seeds 1 to 5 were used for development, and 101 to 105 only afterwards.

| step | seeds | found, of 60 each | false entities a day |
| --- | --- | --- | --- |
| first version | 1-5 | 59, 59, 60, 60, 60 | 6.7, 6.0, 7.0, 7.0, 7.3 |
| failures and login must share address and account; 3 failures before a forbidden command, not 2; `common_account_login` added | 1-3 | 59, 59, 60 | 6.4, 6.1, 5.6 |
| privilege failure within 8 hours, unless the login was external (4 days) or the command forbidden (1 day) | 1-5 | 59, 59, 60, 60, 60 | 4.7, 4.3, 4.4, 5.9, 6.3 |
| web probes capped at 8, not 10, so that a survey scanner with one failed login scores 99 | 1-5 | the same | the same |
| final | 101-105 | 60, 60, 58, 59, 60 | 4.3, 5.1, 4.1, 5.3, 4.1 |

- **Wrong guess:** that false privilege alerts came from unrelated addresses. They were real bursts of three typos, hours or days
  before a `sudo` failure. An inner rule matches again at each later login, so nested timespans add up. Shorter ones helped more.
- Tying brute force to one account gained nothing on this generator, whose six expired passwords are all corrected. It is kept because
  a host with one outdated password and other working accounts otherwise alerts for good.
- `common_account_login` costs 1 to 4 false entities a week and gains no recall here. Without it, a guessed `root` is invisible.
- **Tried and removed:** counting `hmesh.site` in a sweep, to tell apart the same private address on many vessels. One packet that is
  shipped to two sites would count twice. Seeds 101 to 105 ran once with it and once without, with equal results.
- The one miss examined (seed 1) had an alert for the same account earlier in the same window, and an episode alerts once.

## A second generator: the goal was missed

Its author had not seen the rules. It wrote 2.8 million lines in 183 files, with 55 intruders a week. Its source was not kept.
This is the first result, before any change:

| seed | found, of 55 | false entities a day | if counted again on each day |
| --- | --- | --- | --- |
| first | 47 (85%) | 6.1 | 9.4 |
| second | 46 (84%) | 6.0 | 10.3 |
| third | 43 (78%) | 6.7 | 10.7 |

The 29 misses were all 15 web requests that ran a command, 7 DNS tunnels, 3 sprays, 2 lateral movements, 1 distributed guessing and
1 privilege failure. 23 of them were on the watchlist. The false entities were administrators' explicit credentials, typos
before a `sudo` failure, and outdated stored passwords.

## After the second generator

Its logs were gone, so the causes are inferred. Watchlist entries suggest that the pack saw the attack, but listed nothing that a
second device had logged. A rule cannot lower its number of sources, so each change names another witness, or another form.

| class | added |
| --- | --- |
| web command | witnesses: requests for absent scripts, any term of `ip_risk`, a callback, connections of a listed server. Forms: double encoding, `$IFS`, Base64, `system(`, POST to an uploaded script, repeated errors or redirects |
| DNS tunnel | witness: a blocked direct query. Forms: Base128, iodine's private type, several short labels, and 40 short or hash-like names |
| spray, guessing, lateral movement | 5 accounts in a day from outside; 5 addresses instead of 6; a chain over two hosts |

`bench-detection` got these variants, some that the pack cannot see, and more noise: unlisted services with random names, mobile staff,
administrators of several sites, and devices with built-in resolvers. One author wrote both the variants and the rules, so this is no independent check.

| pack, on the harder generator | seeds | found, of 60 each | false entities a day |
| --- | --- | --- | --- |
| before | 1-3 | 50, 51, 49 | 13.9, 13.9, 12.7 |
| the additions above | 1-3 | 59, 57, 58 | 14.9, 15.0, 13.3 |
| printing is no port touch, and an inside lookup of a hexadecimal digest is not suspicious | 1-3 | the same | 6.6, 7.3, 5.7 |
| the same, first run on new seeds | 201-205 | 55, 58, 54, 58, 56 | 6.3, 6.9, 7.4, 6.7, 7.3 |
| redirects count like errors, added after reading those misses: final | 301-305 | 59, 56, 56, 58, 57 | 7.0, 8.3, 6.6, 8.4, 7.3 |
| before | 301-305 | 49, 53, 50, 52, 53 | 15.3, 15.1, 14.9, 17.9, 15.4 |
| **final, with an unlisted antivirus at every fifth site** | 301-305 | 59, 56, 56, 58, 57 | 9.9, 10.0, 9.1, 8.1, 8.3 |
| before, with that antivirus | 301-305 | 49, 53, 50, 52, 53 | 19.7, 18.1, 16.3, 19.1, 16.1 |

Only the last two rows come from the committed generator. The others ran a binary from before that source of noise was added.

On seeds 301 to 305, misses of 25 fell from 21 to 8 for web commands, 15 to 3 for tunnels, 3 to 1 for sprays and 2 to 0 for guessing.
Lateral movement stayed at 2, so the chain gained nothing measurable. `dns_beacon` costs one false entity a week for each unlisted
service (3 here), which the earlier pack avoided by ignoring hashes.

- **Wrong guess:** that an unlisted service costs only its domain. Its clients also get the 50 DNS points of `ip_risk`, and with typos and one
  blocked port that made 8 false entities a day. A service with Base32 names still makes 1.9.
- **Off by default:** the firewall's record of an allowed web connection is the most general witness, and finds 6 of the 8 remaining
  web commands. But it turns every visitor into evidence, so it needs `lists/web_servers.txt`.
- **Not tried:** a client's ordinary login as a tunnel's second source. Every client of an unlisted service would alert.

Keys that one event feeds, counted from the rules:

| event | before | after | how |
| --- | --- | --- | --- |
| blocked connection to a service | 4 | 3 | an accepted command became a term of `ip_risk`, so `web_command` need not list these |
| web probe for a secret | 3 | 2 | the same |
| failed login from inside | 7 | 6 | the external privilege rule lists only external failures |
| SSH login from inside | 5 | 4 | `lateral_movement` lists only Windows logins |
| failed login from outside for a real account | 9 | 10 | `external_password_spray` |
| request for an absent script, callback, blocked direct query, unlisted random name | 0 | 1 | the new witnesses and `dns_beacon` |

## A third generator: the goal was missed again

Its author, a model, had not seen the rules, only the names of the list files; the labels are model-labelled. It wrote 2.1 million lines
in 250 files, with 5 intruders of each of 12 classes a week, and logged each action only on the devices in its path. The scorer was written before the
first run, and only `lists/own_scanners.txt` was filled. The generator is not part of the project. This is the first result, before any change:

| seed | found, of 60 | false entities a day | if counted again on each day |
| --- | --- | --- | --- |
| 1 | 48 (80%) | 143.0 | 255.6 |
| 2 | 51 (85%) | 141.0 | 254.6 |
| 3 | 49 (82%) | 142.6 | 254.6 |

| class | found, of 15 |
| --- | --- |
| the README's example from inside, rotation, distributed guessing, brute force on one collector (watchlist) | 15 each |
| lateral movement | 14 |
| the example from outside, privilege failure | 13 each |
| spray, sweep and then login | 11 each |
| industrial probe | 10 |
| web command | 9 |
| DNS tunnel | 7 |

21 of the 32 misses were on the watchlist. 18 of those reached only one collector, which `bench-detection` would count as found (92%).
The same weeks without intruders still "find" 4 lateral movements, because the stolen account's owner raises an alert too.

| cause | false entities a day |
| --- | --- |
| customers of the web portals | 127.7 |
| SSH bots | 9.8 |
| administrators | 2.4 |
| staff accounts: typos, and targets of a spray | 1.0 |
| NAT | 0.6 |
| local accounts, outdated passwords, a DNS survey | 0.6 |

## After the third generator

| misses | cause |
| --- | --- |
| 18 | one collector: 8 tunnels through a resolver that does not forward, 5 web commands, 3 industrial probes, 2 privilege failures on two hosts of one collector |
| 3 | the only second source was a firewall that allowed the connection: 2 industrial probes, 1 web command |
| 4 | inside sweeps of two or three ports on a few servers, of which only some log blocked packets |
| 3 | every spray of an ASA's VPN, even of 30 accounts. Its log does not say whether an account exists, and the names had no dot |
| 3 | below a threshold: a spray of 8 names, and 2 of the README's examples whose query was `version.bind`, as a survey's is |
| 1 | the owner of the stolen account had already raised `lateral_movement` in that window |

- **Customers** all requested `?fields=name|id|eta`, which the pack read as a pipe into `id`. One such URL in an application gave its visitors `high`
  alerts. A command without arguments no longer counts after a plain word and a list separator. That loses `host=gateway;id` as an
  intruder's only command. The weakness remains for other URLs, such as `a|cat+food`, since one match is enough.
- **SSH bots** tried given names, and four staff accounts were given names. With `ops`, that made a spray of five existing accounts.
- **Administrators** use a second account on three servers in three days. **NAT** is mostly several crews behind one satellite provider's address.
- Of the 22 **staff accounts**, 15 alert only in the weeks with intruders, whose failures precede the owner's remote login.

These results are no longer independent:

| pack, on seeds 1 to 3 | found, of 60 each | false entities a day | if counted again on each day |
| --- | --- | --- | --- |
| first result | 48, 51, 49 | 143.0, 141.0, 142.6 | 255.6, 254.6, 254.6 |
| list items are no commands: final | the same | 13.7, 15.1, 14.6 | 20.9, 20.9, 20.6 |
| final, and the user lists the four accounts in `guessed_accounts.txt` | the same | 5.0, 4.9, 4.6 | 10.1, 8.4, 8.0 |
| final, with 79 English given names in that list: rejected | the same | 6.1, 5.3, 5.6 | 11.3, 8.9, 9.3 |

The given names would meet the goal for false entities, but only as a fit: one author chose them and the generator's dictionary, and 2 of them are among
the 65 invalid names in the parser corpus. They would also hide sprays in every fleet that names its accounts so.

On the new seeds 401 to 405, `bench-detection` finds 58, 57, 57, 56 and 56 at 9.7, 7.9, 9.7, 9.1 and 9.1 false entities a day, both before and after the change.

## Robustness

The aim was that no one property of a fleet floods `medium` and above. The third generator's misses and false entities were
read, but not its rules for writing lines. Each row adds to the one before:

| change | found, of 180 (seeds 1 to 3) | false entities a day |
| --- | --- | --- |
| before | 148 | 13.7, 15.1, 14.6 |
| a command needs a shell's syntax or kind of argument; a POST to an uploaded script is keyed by its server | 148 | the same |
| without `external_password_spray` | 148 | 8.6, 9.0, 7.9 |
| a second account that contains its owner's name is routine | 148 | 6.7, 6.9, 5.9 |
| an initial before a surname counts as an existing account where the log does not say | 149 | 6.7, 6.9, 6.0 |
| an allowed industrial connection is a second source, at one key for each | 151 | the same |
| `external_password_spray` returns for full names only; `admin` is not the owner of `Administrator` | 153 | the same |

| new seeds | before | after |
| --- | --- | --- |
| third generator, 11 to 13 | 49, 52, 49 at 13.0, 13.0, 15.9 | 50, 52, 50 at 5.4, 6.4, 7.0 (8.4, 8.9, 9.3 if counted on each day) |
| `bench-detection`, 601 to 605 | 53, 56, 58, 57, 57 at 8.7, 8.0, 8.1, 10.3, 9.1 | 52, 57, 58, 55, 57 at 7.9, 7.3, 7.4, 9.6, 8.4 |

Three forms of command that tests require were restored after the first run on these seeds, with equal results.

The goal for recall is still missed on the third generator, where 17 of the 28 misses reach one collector, and on seed 601. On
`bench-detection`, missed sprays rose from 1 to 5. Bots that hit given names still cause 2 to 4 false entities a day. The pattern for
names also fits 2 of 75 invalid names in the corpus, and bots that spray VPNs with lists of such names will alert. Neither generator was checked for those.

The sections below were measured before the second generator.

## Four narrower rules: 91.6%, and the goal of 95% is still missed

`cross_site_password_spray`, `web_shell_client`, `suspected_web_command` and `borrowed_credentials` were written after reading the generator, and tried on seeds 1 to 3. They are additions, because a changed rule has another digest, which a
vessel on an earlier release does not know. So an attack can raise one of them beside its stronger rule, in the same incident.

| pack | seeds | intruders found | false entities a day |
| --- | --- | --- | --- |
| with two more rules, below | 1 to 3, used for tuning | 303 of 315 (96.2%) | 8.6 to 10.6 |
| release 0.3.2 | 921 to 925, unused | 470 of 525 (89.5%) | 7.6 to 10.0 |
| with the four rules | the same | 481 of 525 (91.6%) | 7.6 to 10.0 |

The generator has no benign traffic that comes near the four rules, so their lack of false entities says little. The three tuning seeds had no missed sweep, and the unused ones 11.

Two rules were dropped before the unused seeds were scored:

- 15 random names of one client under one domain. It alerts on one workstation's reputation service, which a test forbids.
- A login within three days of `ip_risk`. It repeated nearly every `attacked_account_login`, and added 1.3 false entities a week.

Logins from a second address are 17 of the 44 misses. After a spray, the intruder differs from an owner who works from home only in that the address is new, and no monotone rule can say that.

## Real logs

Loghub's bots raise only `low` alerts. Of four OTRF Windows campaigns the pack finds two, and none of 29 single-technique recordings:
of the seven read, six log neither a failure nor a change of account, and one sprays seven accounts locally, with no address. They exposed one fault, which
was fixed: PsExec's child need not be a shell. Rules for one remote shell or service were not added, since administrators cause the same
events and these recordings have no background against which to measure that.

## A mesh against `rules test`

45 nodes in 5 sites received their 540,870 lines of seed 1, with retention raised to reach the generated dates. The console, `rules test`
and `rules backtest` listed the same 1,153 alert ids, of 12 rules. 23 nodes were flooded.

## Cost

The pack derives 5.1 contributions from an observation (988,589 lines of four ports). To parse and match a line, in 7 alternating
passes over 261,351 lines on a heavily contended machine:

| list of 100,000 | median, ns | range | load time | memory |
| --- | --- | --- | --- | --- |
| none | 1,361 | 1,318-2,022 | 0.01 s | 14 MB |
| addresses, in a filter on every rule | 1,397 | 1,290-1,514 | 0.14 s | 44 MB |
| domains | 1,422 | 1,353-1,968 | 0.8 s | 131 MB |
