# T6: thousands of busy syslog clients exhaust the memory
- Class: H
- State: fixed
- Found by: the stress tester, a model
- Test: `crates/hmesh-ingest/src/input/buffer.rs`: `the_buffers_of_many_busy_clients_have_a_bounded_total`, `a_long_message_waits_until_another_one_is_complete`
- Rerun: `connection_memory` failed before and passes now
- Cost: beyond 64 busy connections of one input, the others read 4 KiB at a time

Each busy connection grew its own buffer to 256 KiB, and held a copy while it waited for the disk. A large read, an
incomplete message over 32 KiB and a Beats decompression step now each need one of 64 permits of the input. TCP slows the
other clients. The buffer is freed with the permit.
