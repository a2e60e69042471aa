# T843: a small server delivers deleted verdicts at 10 to 20 a second
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model. A remainder of [T662](T662-small-servers-delete-verdicts.md)
- Test: `crates/hmesh-proto/src/tests/small_servers.rs`: `a_small_server_delivers_many_deleted_verdicts_in_time`, `a_small_server_refills_a_console_without_storing_the_verdicts`
- Cost: a small server asks each archive once for every new subscriber, and buffers up to 128 KiB for it

A batch takes 1% of the budget, which is 40 verdicts at 16 MiB. No fix was tried.

## Release 0.3

The server [relays](../../design/verdict-relay.md) pages of verdicts without storing them, so its budget no longer limits the rate.
