# Inputs and rules against their specifications

## Problem

The inputs, the parsers and the Sigma loader were written from memory. A second reader compared them with the sources
below, and with real clients.

## Sources

| subject | what was read |
| --- | --- |
| RELP | `doc/relp.md` of rsyslog/librelp, commit 01aef00. Debian 12's rsyslog was the client |
| Sigma | SigmaHQ/sigma-specification: rules at 0c857d0, modifiers at 0cc37db (the 2.2 draft, whose history lists what 2.1 added), filters at 040dcf3 (2.0), correlations at 036d5cd and 08405f8, and the changelog from 2.0 to 2.1. pySigma's `filters.py` |
| CEF | a Markdown copy of the standard's chapters on the header, the extension and escaping. The date formats came from other parsers' lists |
| RFC 5424 | a third party's digest with the whole ABNF and the MUST list; quotations of section 6.3.3 |
| RFC 3164, 5425, 5426, 6587 | only quotations in other projects: 3164 section 4.1, 5425 section 4.3, 5426 section 3, 6587 section 3.4 |

The full RFCs and the 2.1 revision of the correlation text, which adds `value_sum`, were not available then; see the
[second check](#second-check). The libraries were checked by tests and system call traces, not against their documents.

## Faults, each fixed with a test

| source says | the code did | effect |
| --- | --- | --- |
| RFC 3164: any character that is not alphanumeric ends the tag | needed `[pid]` or `: ` | rsyslog's default template relays RFC 5424 without a process id as `host sshd Failed password…`. Through real rsyslog that failure scored 0, and now 1 |
| RELP: a command without a response has failed | closed the connection at a message over 1 MiB | the client sends it again after each reconnection. Five later failures from real rsyslog scored 0, and now 5 |
| RELP: transaction 0 is a hint, from either side | closed the connection | a needless reconnection |
| Sigma: `re` is PCRE | passed it to the `regex` crate | `\<script\>` meant word boundaries, `&&` and `~~` in a class were set operations, `$` missed a final newline, and a literal `{` or `[[]` was refused |
| Sigma: time modifiers apply to dates | looked for an `@timestamp` field | `@timestamp\|hour` never matched a raw line, though `hmesh parse` prints that field |
| Sigma: `windash` exchanges five characters | took only `-` and `/` in the rule | a rule with an en dash matched only that |
| Sigma: `field` of `value_count` may be a list | refused it | it now counts tuples |
| CEF: a date may have a zone name but no year | gave no time; also for names such as `MSK` | the event was rejected, or got the header's time |
| CEF: `%` and `#` are escaped in ids and names | kept the backslash | rules on them missed |
| RFC 5424: `-` is no host name | dropped it too late | CEF's `dvchost` or an envelope's host was not used |

A host named `PORT` after an ISO timestamp without a zone was also taken for a zone name.

## Agrees

- RELP: the frame grammar and its limits, responses in order, `open` with both versions, `close`, `serverclose`.
- Syslog: both TCP framings chosen for each frame, one message a datagram, structured data with all three escapes, the
  byte order mark, nil fields, fractions and offsets.
- Sigma: wildcards and escapes, lists and maps, `null`, `exists`, keywords with `|all`, precedence, a list of
  conditions, the encodings, refusal of placeholders, aliases, `generate`, chained correlations.
- CEF: both versions, with and without a syslog header; `\|`, `\\`, `\=`, `\n`; spaces and pipes in values.

## Differences that stay

| difference | reason |
| --- | --- |
| a space ends only the tag of a program that has a parser | otherwise the first word of every untagged message would be a program |
| structured data is skipped, so keywords do not see it | no supported format puts entities there |
| a digit starts an octet count only before ` <` or ` {` | raw lines that start with a number share the port |
| CEF values lose trailing spaces | `ops` and `ops ` must be one user |
| a filter keeps what its condition selects | the specification's example means the opposite, but pySigma does this. `rules check` warns |
| a filter that lists a rule applies whatever its `logsource` | pySigma would skip it silently |
| `1 of *` includes selections that start with `_` | the text excludes them explicitly only for `them` |
| a temporal `condition` that needs only some rules is refused | the guarantees define `temporal` over all listed rules |
| `\d`, `\s` and `\w` include Unicode | the text does not say which PCRE mode applies |

## The external contract

A script made 63 checks of events, rules, the HTTP API and the offline commands, with new inputs, against the binary
and a two-node cluster. It did not cover 429, 503 or a node that is not ready. Three results differ from the strictest
reading. None can raise a score:

- Two JSON events that differ only in an empty array or object are one event, because those hold no field.
- Two events with one `event.id`, host and time are one for a correlation if they differ only in a rule that it does
  not list. Otherwise adding an unrelated rule would make a replay count twice.
- An entity over 2 KiB is printed truncated, with a hash. It is still compared whole.

## Second check

A later reader got the texts themselves, and compared the input framing, the syslog and CEF parsers, the console's
syslog output and the correlation loader with them.

| text | copy | read | not read |
| --- | --- | --- | --- |
| Sigma correlations 2.1.0 | SigmaHQ/sigma-specification at b144d87 | in full | |
| RFC 6587 | the English text in tex2e/rfc-translater | in full | |
| RFC 5425 | the same | sections 1 to 6.1 | the other security considerations |
| RFC 5426 | the same | sections 1 to 4 | security considerations |
| RFC 5424 | the same; the ABNF from tonimelisma/rfc5424 | sections 1 to 6, A.5 to A.8 | most of 7 (optional structured data ids), security considerations, A.1 to A.4 |
| RFC 3164 | the same | sections 2 to 6.2 | most of the introduction, the other security considerations |
| CEF, version 27 | a conversion in tenzir/skills | header, encoding, extension dictionary, date formats | special mappings, user-defined extensions |

The vendor's own CEF document and the RFC Editor's files were not found. Errata were not checked.

### Faults, each fixed with a test

| source says | the code did | effect |
| --- | --- | --- |
| CEF: `cnt` is how often the event occurred | counted the line once | an aggregating firewall's events were undercounted. It now counts like ASA's `hit-cnt` |
| CEF 0: `src` and `dst` are IPv4 | read only those | an IPv6 client had no `source.ip`. The dictionary gives the custom IPv6 fields no meaning, so `c6a2` and `c6a3` count only if their labels name the endpoint, as in PAN-OS samples |
| CEF: only a base event may omit `type` | sent alerts with `cnt` and no `type` | an alert read as `cnt` repeats of one event. It now has `type=2` |
| RFC 3164, 4.3.3: a relay may put `<00>` at the start of the content | took any word that starts with `<` for a facility label | such a message, or one in XML, lost its first words |
| RFC 5425, 4.2.1: a sender authenticates with a certificate too | the console had no such setting | a receiver with mutual TLS refused every alert |
| RFC 5425, 5.2: a configured name is compared in its ASCII form | used the percent-encoded host | an internationalized host name could not be used |
| RFC 5425, 4.4: a receiver sends close_notify before it closes | dropped the connection at a shutdown | the sender saw a truncated TLS stream |

The correlation loader needed no change.

### Session tickets lose messages

RFC 5425, 4.4 lets a sender close without reading. The node's listener sent TLS 1.3 session tickets, so that sender
closes with unread data, and its kernel resets the connection and discards what it has not sent yet. A rustls client
wrote to the node's acceptor over loopback, sent close_notify and closed. The reader paused for 2 ms after each read.

| bytes written | received with tickets, 5 runs | with `send_tls13_tickets = 0`, 5 runs |
| --- | --- | --- |
| 10,000 | all | all |
| 1,000,000 | 81,920 to 98,304, then a reset | all |

The listener now sends no tickets.

### Differences that stay

| difference | reason |
| --- | --- |
| an alert in UTF-8 has no byte order mark (RFC 5424, 6.4) | rsyslog keeps the mark in the message: with it, an alert failed the filter `$msg startswith "CEF:"`, and without it passed. A non-ASCII user name would hide its own alert |
| no certificate fingerprints, generation of a self-signed certificate, or list of permitted sender names (RFC 5425, 4.2 and 5) | not built. Both ends authorize by CA file, and the console also checks the receiver's name |
| no `TLS_RSA_WITH_AES_128_CBC_SHA` (RFC 5425, 4.2) | rustls has neither RSA key exchange nor CBC |
| an alert over UDP may exceed the MTU (RFC 5426, 3.2 advises against it) | truncation would remove fields; use TCP or TLS |
| a message over 1 MiB is dropped, not truncated | RFC 5424, 6.1 permits both |
| CEF's `dtz` does not apply to `rt` | the dictionary does not connect them |
| a correlation may omit `group-by` | the text calls it both mandatory and optional |
| `taxonomy` is ignored | field names without a mapping are taken literally, and `rules check` warns if a rule can then never match |
