# U5: equal messages of different hosts are merged
- Class: W
- State: fixed for declared hosts; a limit without them
- Found by: a model that read the refused work
- Test: `tests/system/node/declarations.rs`: `a_request_declares_its_host_and_format`; the limit: `crates/hmesh-event/tests/parsing/identity.rs`: `undeclared_equal_lines_count_once_because_they_may_be_copies`
- Cost: see T50
- Remaining: as for T50

## Release 0.3

With `host = "*"`, equal messages count once for each host that they name ([declared-host.md](../../design/declared-host.md)).

## Release 0.2

This file covers only the merging of equal messages. [T50](T50-equal-lines-of-several-servers.md) has the cause, the failed attempts,
and the proof that a node cannot tell two hosts' equal messages from two relays' copies of one.
