# T210: an entry of nginx's UDP proxy hides the next entries
- Class: W
- State: fixed
- Found by: the tester of the last fixes, a model
- Test: `crates/hmesh-event/tests/parsing/error_log.rs`: `a_declared_source_counts_its_own_format_after_any_entry`
- Rerun: `nginx_udp_entry` failed before and passes now
- Cost: none known

T44's fix takes the lines after an entry for client text until the entry's context appears. It did not know the stream module's `, udp client: `. A debug entry has no context at all, and still hides what follows: it does quote client text, so that stays with [T151](T151-nginx-access-lines.md).

Release 0.3 deleted that search for an entry's end, and its test. An error log gives evidence only under a [declared format](../../design/declared-format.md), where no entry hides another.
