# V125: after several failovers, a metered vessel's weak keys raise their alerts many minutes late
- Class: P. It was recorded as a loss, because the run ended before the alerts
- State: partly fixed
- Found by: the simulator, in seed 30120 of the default scenario
- Test: `crates/hmesh-proto/src/tests/metered_uplink.rs`: `repeated_previews_of_a_backlog_do_not_delay_the_alerts_of_its_weakest_keys`
- Cost: a metered vessel whose uplink flaps can send 43 MB of stored records at once instead of 2 MB. After that they get 500 bytes a second instead of 1,000, so the daily limit stays 86 MB
- Remaining: each new uplink still repeats the whole preview. Once the repetitions exceed 43 MB (about 14 previews of the largest size), the weakest keys wait again

The seed missed two alerts, and no owner started a watch of their keys. The vessel's full disks had no part in it. With the run extended, the first of them was listed at 967 s, 14 minutes after the last fault.

The metered vessel had 53,000 waiting entries, and its uplink changed four times in 47 s. Each new uplink starts a new [preview](../../design/previews.md), and the limit of the
records beyond the daily budget outlasts it. The first four previews used the whole burst of 2 MB. The fifth got 1,000 bytes a second, strongest keys first, and these keys had one event for each counter.

The limit exists to bound a day's bytes, but it bounded those of a minute. Half of the day's allowance is now available at once. These options were rejected by reasoning:

| option | why not |
| --- | --- |
| refund the records of an ended preview | A flapping link would have no limit |
| leave the unsent records to a default | An owner ignores defaults that alone come within one event of the condition, as they would here |
| resume a preview on the new uplink | It removes the cause. But the mirrors and owners drop a preview with its link, so it needs a new exchange, which vessels on earlier releases would lack |
