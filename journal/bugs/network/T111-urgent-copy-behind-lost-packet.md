# T111: one lost datagram can delay several of a vessel's alerts by a second
- Class: P
- State: fixed
- Found by: the simulator
- Test: `crates/hmesh-sim/tests/simulation/satellite.rs`: `the_p99_of_attacks_that_involve_a_vessel_is_below_one_round_trip`
- Rerun: that test failed with 11 of 600 alerts over 600 ms, and passes unchanged. With its seeds 1 to 16, 61 of 9,600 simulated alerts were late before, and none now
- Cost: urgent fragments cross an uncongested uplink three times instead of twice. With all fixes, a vessel under four attacks a second sends 124 kbit/s instead of 98 ([verification](../../measurements/verification.md))

The test began to fail after unrelated protocol fixes, which only changed the random losses that its seed draws. The late alerts came in runs of about five.

An urgent fragment was sent as a datagram, and copied on the live stream. When the datagram was lost while an earlier loss held up that stream, the copy
waited for a retransmission, and every later fragment waited for it. One such event fitted the test's limit of six alerts; two did not.

A link whose live window is under half full now repeats the datagram when it sends the copy.
