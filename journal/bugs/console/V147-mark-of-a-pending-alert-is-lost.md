# V147: the single-source mark of an alert that waits for its commit is lost
- Class: W
- State: fixed
- Found by: reading the code, by a model. Shown in the store's unit test, and not on real processes
- Test: `crates/hmesh-alerts/src/store/queue.rs`: `a_single_source_mark_applies_to_an_alert_beyond_the_first_batch`
- Cost: a mark waits for the commits of the pending verdicts

The store committed one batch before it applied a mark, and ignored the mark of an alert that it did not have. The mesh sends a mark once.
So an alert behind more than one batch of its own rule stayed unmarked. A batch had 512 verdicts in 0.3.4, and has 128 with [the short queue](../../design/console-throughput.md).

A mark now first commits as many verdicts as are pending. Verdicts of other rules that arrive meanwhile share those batches, so two simultaneous storms could still delay the alert beyond its mark.
