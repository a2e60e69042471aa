# N65: in 60 simulated seeds, alerts in a site just after a fault have a p99 of 5.7 s
- Class: P
- State: open
- Found by: the simulator
- Test: none. `cargo run --profile simulation -p hmesh-sim --example simulate -- --count 60` fails no seed, but prints "P2 is broken"
- Cost: none, since nothing has changed
- Remaining: that class exceeds the 5 s of P2. None is lost

The p99 of the alerts inside one site that were completed near a fault was 5,774 ms on 55e724c, which precedes the protocol changes of 0.3.1, and 5,718 ms on a later build. The cause was not traced.
