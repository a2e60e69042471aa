# T166: a vessel leaves the only port that reaches the console
- Class: L
- State: fixed
- Found by: the tester of the ring and role fixes, a model
- Test: `crates/hmesh-proto/src/tests/split_sites.rs`: `a_vessel_keeps_the_only_port_that_reaches_the_console`
- Rerun: both variants of `uplink_leaves_console` failed before and pass now
- Cost: a server announces its list again when it gains its first or loses its last link to a console. The other side then waits for the heal ([T211](T211-vessel-serves-one-side.md))

T30's fix ranked mirrors in one order, in which a shore majority without a console beat a port with one. A server list now says separately whether its sender has a link to a console, and that comes first.
If any mirror in the shore majority has such a link, all of them count as having one, so that a console's choice of holders moves no uplink.
