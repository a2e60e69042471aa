# T51: the printed rsyslog configuration discards messages in an outage
- Class: L
- State: fixed
- Found by: the inputs tester, a model
- Test: `tests/system/node/shippers.rs`: `rsyslog_keeps_logging_while_the_node_answers_no_message`
- Rerun: `rsyslog_queue:docs/inputs.md` failed before and passes now
- Cost: rsyslog writes every message to its disk queue
- Upgrade: replace the rsyslog action with the one in docs/inputs.md, when its old queue is empty

The memory queue spooled to disk at 900 of 1,000 messages, not counting the batch in progress. A stuck batch of over 100 kept
it below that mark, so rsyslog discarded messages and its other actions waited. The printed queue is now a pure disk queue,
which has no watermark. Its one worker never times out, so rsyslog does not end a session that has unanswered messages.
