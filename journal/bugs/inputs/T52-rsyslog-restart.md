# T52: an rsyslog restart during an outage loses messages
- Class: L
- State: limit
- Found by: the inputs tester, a model
- Test: `tests/system/node/files.rs`: `a_file_that_rsyslog_writes_loses_nothing_if_both_are_killed`; `tests/system/node/lifecycle.rs`: `a_full_disk_stops_a_relp_client_and_keeps_what_it_has_sent`
- Cost: a node with a failing disk refuses RELP sessions
- Remaining: if rsyslog stops while a RELP node is down, it loses the batch that it was sending and the messages without a response, up to 128 of each. A file input has no such loss

The loss is inside rsyslog, before any acknowledgement. In one history rsyslog loses a message while the node is down, and in the other that message never existed. The node gets the same input in both.
The documentation leads with the file input, and the test now runs that set-up through kills of both programs.

## Before 0.3

omrelp removes a message from its queue when it sends it, and keeps it only in memory until the response. A node with a full
disk accepted session after session, and so drained the disk queue into that memory. It now ends the session, keeps retrying
what it has received, and refuses new sessions until the disk works. A starting node answers `open` only when it reads
inputs. The disk queue of T51 has no second worker that could drop its session.

The rest is in rsyslog 8.2302: it also loses the message that it is retrying at its shutdown, which it never sent. Against a
mock server, these all lost at least one message: a window of 1 or 2, batches of 1, a checkpoint for each message, longer and
shorter shutdown timeouts, a ruleset's queue, and sending each message three times. docs/inputs.md now first prints a file
input for rsyslog's own files, which has no such loss.

A second attempt read rsyslog's source and ran the check with three more configurations, each with batches of 1. `omrelp` with a window of 1 lost 1
or 2 messages, and 100 after a hang. `omprog` with `confirmMessages`, and a program that confirms only what the node has acknowledged, lost 1 in
all four cases, with a disk queue and with a saved memory queue.

`omrelp.c` reports a message as committed as soon as librelp has taken it, and nothing saves librelp's unanswered frames. `action.c` marks a batch as
committed before it commits it; rsyslog 8.2606 corrects that (29aaf6117), but its omrelp is the same. No behaviour of the node can help: if the node
is down from before a message is logged until after rsyslog has stopped, no code of hmesh runs while that message exists. So a lossless path must
leave rsyslog through a file, which the node or Filebeat reads.
