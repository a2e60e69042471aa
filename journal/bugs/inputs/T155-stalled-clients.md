# T155: 64 stalled clients block every other long message
- Class: H
- State: fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-ingest/src/input/buffer.rs`: `stalled_clients_do_not_block_a_long_message`
- Rerun: `stalled_long_messages` failed for the tester and passes now. `connection_memory` still passes
- Cost: up to 64 MiB more for each input; beyond that, a stalled client is disconnected

The fix of T6 gave out 64 permits for long messages, with no timeout. A client that has held one for 1 s now returns it whenever it
waits for bytes. Its incomplete message is charged by length to a second budget of 64 MiB, so it loses nothing. Only when that
budget is full is a client disconnected, after 10 s without a byte. For syslog, that counts as `partial_line`.
