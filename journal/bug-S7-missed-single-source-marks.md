# S7: some alerts with one source are not marked in time
- Class: P
- State: partly fixed
- Found by: the simulator, in 3 of 2,000 seeds
- Test: none. `hmesh-sim`'s check `single_source.rs` reports it
- Cost: none
- Remaining: the alert is listed without `single_source`

The logs of three seeds show these circumstances. The causes are from reading.

- The console restarts within seconds of the alert. Its list of alerts to check is stored only every 15 s, and a committed verdict is not reported again. Commit 1b038d2 fixes this case, which has no scripted test.
- A pack removes the alert's rule before the first check, so the holders can no longer look its key up.
- The stream goes on during the first check, when one collector is ahead of the other. No node returns, so the next check comes 60 s later.

Two more seeds had no mark after the node with all events was revoked and removed during a cut. The guarantee counts from that node's return, so the check now omits them. They were not traced.
