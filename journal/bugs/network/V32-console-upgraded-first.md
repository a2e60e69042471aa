# V32: a console that is upgraded first gets no alert from ports on 0.2.3
- Class: H
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/released_messages/mod.rs`: `every_message_of_a_supported_release_decodes_as_the_same_variant`
- Cost: none

The console closed each link to a port on 0.2.3 as `message_malformed`.

A field had been appended to `ServerList`. A release skips surplus fields, but could not supply a missing one. Four more messages had the same change: the answers with top keys and with a score, `EvidenceFollows` and `RefillFollows`.

The decoder now supplies those five fields. The fixtures have one message of each kind of 0.2.3 and 0.3.3: those of a running in-process fleet and of the fuzzer's generator, encoded by that release's own code.
