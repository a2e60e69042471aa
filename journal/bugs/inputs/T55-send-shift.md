# T55: `hmesh send --shift` sends nothing or half, and exits 0
- Class: W
- State: fixed
- Found by: the inputs tester, a model
- Test: `tests/system/node/send.rs`: `a_shift_keeps_a_log_without_years_contiguous_and_refuses_a_pipe`
- Rerun: `send_shift` failed before and passes now
- Cost: none known

The scan for the newest event consumed a pipe. `--shift` now refuses anything but a regular file.

A log without years that spans the date seven days ahead was split into two years. If the events span over half a year, the
command scans again from half a year earlier, and keeps the shorter span. The node infers a missing year from its clock less
`shift_ms`, so both agree.
