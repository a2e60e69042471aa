# The signed formats of release 0.3

## Problem

A signed entry is never rewritten, so every format that a release writes needs a reader for ever. Five fixes of 0.3 needed new signed data, and three planned features will:
findings (a met condition without two sources), blocks, and `evidence-of` (a rule that lists another's alerts). Changed one at a time, each would have added a version. Two constraints shaped the joint design.

- **A 0.2.3 vessel must keep working with a 0.3 shore.** Vessels are away for weeks. Its evidence must count and its verdicts arrive, and it must get packs, notices and receipts. The move from 0.1 cut sites off from each other instead ([upgrade](upgrade.md)).
- **No new `Stream`.** A log's id has three bits for it, and all eight values are used. So anything new is a kind of entry within an existing stream.

A site is upgraded as a whole, so messages inside one were free to change.

## Choices

| data | where it went | what 0.2.3 does | rejected |
| --- | --- | --- | --- |
| a [declared host](declared-host.md) | a field with the tag `0xFFFFFFFF`, in an observation of the same kind, 129 | ignores the field, and counts equal lines once | a new kind, which 0.2.3 stores but does not evaluate |
| a [repeat summary's interval](../bugs/inputs/T88-repeat-summary-beside-full-copy.md) | a field with the tag `0xFFFFFFFE` | ignores the field, and counts later full copies too | a fingerprint that shows the interval, which would count a summary that is sent again across the upgrade twice |
| a line's [former identity](marks.md) | a field with the tag `0xFFFFFFFD` | ignores the field, and counts both copies | the header's time, which differs between relays |
| [`retroactive`](rule-scope.md) | verdict version 3: version 2 with a length-prefixed block of attributes | stores and relays it, and lists nothing | version 3 for every verdict: an old vessel would list no alert of the shore. So a verdict that needs no attribute is still version 2 |
| a [rule's identity](rule-identity.md) | the key `hmesh-id`, whose value is the former original name | accepts the key. No hash changes | new ids, which would repeat every alert |
| a publication's history | new keys of `lineage.json`, inside the signed pack | ignores them, and loads the pack | a new control command, which an old vessel would relay without applying |
| [deliveries](console-state.md) and [`single_source`](gaps.md) | the annotation actions `deliver`, `attempt`, `mark_single_source` and `clear_single_source` | stores them without effect | a stream of their own |
| a proof's pack | a prefix of the exported file, after a zero byte, which no verdict starts with | cannot verify the file | the pack in each verdict, which crosses the uplink |
| [`evidence-of`](evidence-of.md), after 0.3.1 | evidence kind 130, with a field of the tag `0xFFFFFFFC`; the key `is_alert_evidence` of a listed rule | stores and relays the entry without evaluating it, like 0.3.1. It refuses the pack, and a verdict of such a rule | kind 129, which would pass for an event of the deriving node |
| the [date of a pack](../bugs/detection/N101-unknown-pack-clears-retroactive.md) that is later than the event, after 0.3.2 | a field with the tag `0xFFFFFFF0` | ignores the field, and takes an unknown pack for the latest | the date in every entry |
| [findings](findings.md), after 0.3.1 | kind 1 in the attributes of version 3, and a header that names no real episode | stores and relays it, like 0.3.1, and does not record it as delivered | a stream of their own |
| [renewals](renewal.md), after 0.3.2 | the control command `Renew` | stores and relays it, like 0.3.2 | a message of its own, which would not reach a vessel that returns later |
| [response logs](automatic-blocks.md), after 0.3.2 | annotation logs in new scopes, under a new purpose of subscription | skips the subscription, like 0.3.2 | control records |

The rejected options were ruled out by the constraints, and none was built. The wire version stays 2: new messages are appended variants, and a deleted one keeps its index.

## Reserved

Releases 0.3.0 and 0.3.1 write none of these.

| for | value | what 0.3 does with it |
| --- | --- | --- |
| further attributes of an observation | field tags from `0xFFFFFF00` to `0xFFFFFFFB` | ignores them |

A field's tag is otherwise a hash of its name, and nothing keeps that out of the reserved range. The chance is one in 17 million for each name.

## Cost

- An old vessel lists no retroactive alert of the shore, and cannot verify a verdict that needs several declared hosts' equal lines. The console does both.
- It answers no [request for copies](asking-for-copies.md), so a by-node alert that involves its flood took 32 to 40 s in one run on real processes, and a replay of its withheld events alerted falsely.
- The other statements about 0.2.3 come from reading its code. The upgrade test runs it beside 0.3 under load, but without declared hosts, or a request for copies of its flood.
