# V129: the `stage_…` rows of `hmesh bench promises` can exceed the total latency by minutes
- Class: W
- State: open
- Found by: runs of the benchmark
- Test: none
- Cost: none, since nothing has changed
- Remaining: those rows are unreliable
- Workaround: use the other rows

The rows divide the latency into three stages, so none can be longer than the total. The cause is not traced.
