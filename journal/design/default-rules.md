# The built-in pack of release 0.1, and routing by log source

[careful-intruder.md](careful-intruder.md) describes the pack that replaced it.

## Weights

Three failed logins, a port touch and an odd DNS query must raise exactly one alert, and a mistyped password none.
With a threshold of 100, that gives three constraints:

- Six failures (three on each of two hosts) stay below it, so a failure weighs at most 16.
- Any four of the five events stay below it. Otherwise an attack across a window boundary alerts in both windows. So
  the port touch and the query weigh at most 67 together.
- The five should exceed it by as much as possible, because they decay. The result is 115.

By arithmetic, a margin of 15 lasts for a mean event age of 3 minutes at a half-life of 15 minutes, and 24 minutes at
2 hours. We took 2 hours, with a timespan of 6; a longer one makes every ring handoff load more. The query got 45 and
the touch 22, because one blocked connection is often logged three times.

A `temporal` rule over the three signals was rejected: it would alert on a single failed login.

One generated day (86,400 lines, 200 workstations, a mail server, scanner noise) raises no alert. The generator and
the rules have the same author, so this is a regression test and no false positive rate. Loghub's OpenSSH log, spread
over five files, raises 13 alerts for 7 addresses and 2 accounts.

Known weakness: BIND logs a refused query twice if query logging is on, and an odd one then weighs 90. Leaving out
refusals would blind the rule on servers without query logging.

## Routing

| option | fault |
| --- | --- |
| ignore `logsource` | SigmaHQ's Zeek RDP rule (`condition: not selection`) matches every event |
| require proof of the source | a rule with `service: sshd` never sees ECS JSON that has no `event.dataset` |
| exclude only events of another known source | the Zeek rule still matches all unlabelled JSON |

We use the third for rules that need at least one of their fields, and the second for the rest. Field names are mapped
only for events proven to be from the source, so that a firewall rule's `dst_port` does not match a login event.
