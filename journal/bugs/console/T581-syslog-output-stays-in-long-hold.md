# T581: after one slow delivery, a syslog output behind a proxy with an idle timeout under 4 s confirms nothing
- Class: H
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-output/src/syslog.rs`: `a_proxy_with_a_short_idle_timeout_ends_the_long_hold`
- Rerun: `syslog_long_hold_latch` failed for the tester and passes now. `syslog_output_through_proxy` passes. Without the second attempt, the test fails
- Cost: behind such a proxy, the batch of a slow delivery arrives again (twice in all, in the check)

A regression of T470's fix, which no release had. After a close that took 1 to 4 s, every connection was held open for 4 s until one succeeded. The proxy's idle timeout closed each of them first.

If a long hold fails, the batch is now sent once more with the short one. Only a close within 1 s confirms that, which a proxy that is still retrying its backend does not give.
A receiver that always takes over 1 s to close needs an idle timeout above 4 s at its proxy.
