# J10: equal lines count once, and caps undercount silently
- Class: W
- State: a limit for equal lines; repeat summaries are fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-event/tests/parsing/identity.rs`: `undeclared_equal_lines_count_once_because_they_may_be_copies`, `equal_lines_at_different_positions_of_a_shipped_log_count_as_in_the_file`; `crates/hmesh-event/tests/parsing/repeat_limit.rs`: `a_repeat_summary_counts_in_full`, `a_repeat_summary_above_the_limit_is_rejected`; `tests/system/node/identity.rs`: `a_repeat_summary_counts_in_full_or_is_rejected`
- Cost: one line can demand 10,000 signed entries for each rule that it matches, and a summary of more gives no evidence, where it gave 1,000 events
- Remaining: one host's equal lines of one second count once over the network, unless they state their positions. A program's own count, such as CEF's `cnt`, is reduced to 10,000, and `repeat_limit` counts the line
- Upgrade: equal lines from Filebeat and journald now count separately, so such scores rise

## Release 0.3

Equal lines of different declared hosts now count separately ([declared-host.md](../../design/declared-host.md)).

**The limit.** In one history, a host logs a message three times in a second. In the other, it logs it once, and RELP sends it three times in one session. The node gets the same frames, and takes the lower count.

**Repeats.** A summary counts in full up to 10,000. A larger one is rejected with an error that names the limit, and so is a count that overflows 32 bits, which used to count as 1.
A limit of 100,000 was rejected: about one pair of that many 32-bit fingerprints collides, and each connection holds the observations of its line in memory.
A firewall's count has no bound in a flood, so rejecting it would hide the largest attacks. It is still reduced.

## Release 0.2

**Positions.** Filebeat states a line's file and offset, and journald an entry's microsecond. No relay changes them. Equal lines at rising
positions of one log now get the numbers that a node reading the file gives them; any other gets 0, as in 0.2.0. So the numbers in use never
exceed the lines in that log, after any retry and at any mix of releases. Lines whose header names another machine are not numbered,
because a relay's file can hold two copies ([T156](T156-relay-copies.md)).

**Without a position, no fix exists.** `relp_equal` sends the same bytes three times in one session. After a reconnect, librelp sends its
unanswered frames again with new transaction numbers (`relpSessTryReestablish`), and rsyslog repeats its batch, in the same session. So one
event and three give a node the same frames. [T50](T50-equal-lines-of-several-servers.md) has the cases with different headers.

**Caps.** `hmesh_drops_total` counts `array_limit`, `repeat_limit` and `equal_line_limit`. The last is an upper bound, as an evicted line is
not known. The limit of 1,000 stays: each repeat is a signed entry, so without one a line of 100 bytes could demand 4 billion.
