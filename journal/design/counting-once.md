# Counting one attempt once

## Problem

One password guess writes up to seven sshd lines, and one line can stand for five guesses. A score must
never exceed the truth, whichever nodes receive the lines and in whatever batches.

## Options

| Option | Finding |
| --- | --- |
| Count every line that looks like a failure | One guess at an invalid user counts up to four times. |
| Group lines by host and process id | Not built. It is exact on one ordered stream, but a retry to another node or a restart splits a group, and both parts then count. |
| Choose one line of each attempt, without state | Chosen. |

The Loghub OpenSSH sample gives 528 failures. Its model-labelled reference has 532; the difference is its
four `Failed none` lines, which are no guesses.

The cost is undercounting. A server that accepts only keys yields no failures, so those lines get their own
`event.action`, for rules that count distinct users. A sudo password that is mistyped and then corrected
does not count. Upstream parsers set an outcome on 49 sample lines where we set none.

One choice can overcount: the legacy tag `sshd(pam_unix)` counts, because in the Loghub Linux sample it is
the only record of the attempts.

## Related decisions

- **Loopback stays in the event.** Removing it would hide it from detection rules and filters. It is
  excluded when entities are formed instead (`Event::is_entity`).
- **ECS JSON is not cleaned.** Its sender has chosen the fields, and scores must be predictable from them.
- **An envelope's identity is its inner line.** A shipper that reads a file again writes new timestamps and
  agent ids, so hashing the envelope would count the line twice. Equal lines from a shipper count once,
  unless it states their positions ([J10](../bugs/inputs/J10-equal-lines-and-caps.md)).
- **Equal lines in a file** get an occurrence number from a bounded table of recent matching lines. An
  eviction repeats a number, which can only undercount.
