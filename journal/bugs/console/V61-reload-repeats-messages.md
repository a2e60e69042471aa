# V61: a reload repeats messages that the receiver has accepted
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_reload_during_a_slow_delivery_repeats_no_message`
- Cost: up to 20 commits and annotations a second for each busy output, in place of one for each 64 messages

A batch of 64 messages was recorded and announced at its end, which takes a minute for Slack, and a reload aborted it after 5 s. So did SIGTERM and a crash.

Each delivery is now announced at once, and committed beside the next attempt. A reload aborts nothing: the old queue finishes its attempt, and the new one waits for its lock. SIGTERM waits up to 3 s for an attempt.
