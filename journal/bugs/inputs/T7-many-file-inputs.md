# T7: 520 file inputs exhaust the blocking pool
- Class: H
- State: fixed
- Found by: the stress tester, a model
- Test: `tests/system/node/inputs.rs`: `more_file_inputs_than_blocking_threads_are_all_read`
- Rerun: `many_file_inputs` failed before and passes now
- Cost: none known

Each file input occupied one of the runtime's 512 blocking threads for ever, and queries waited for one. Each now has a
thread of its own.
