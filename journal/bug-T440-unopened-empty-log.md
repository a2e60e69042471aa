# T440, T441, T442, T443: an empty log that is named like a rotation stays unopened
- Class: L, W
- State: open
- Found by: the tester of the final input fixes, a model
- Test: expected to fail: `crates/hmesh-node/src/input/file/tests.rs`: `an_empty_log_with_the_name_of_a_rotation_is_read_after_its_deletion`, for T440. The others have no test
- Rerun: `unopened_log_rename`, `copytruncate_partial_gzip`, `empty_logs_slow_input` and `numbered_log_reread` failed for the tester; nothing changed
- Cost: none
- Remaining: lines that such a log's writer adds after its rename or deletion can be lost (T440). An unfinished `.gz` (T441) or a rotation just before a stop (T443) can be read again, which counts twice only after a change of time zone. Thousands of such logs slow their input (T442)

T212's fix takes an empty `access_100234.log` beside `access.log` for the start of a copy, and leaves it unopened, so no descriptor follows it.
T414's fix searches the rotations of every unopened file at each poll. T440, T442 and T443 are regressions against 0.2.0, which lost lines in more ordinary rotations.

One fix was tried: undo T414's, open an empty file, and close it if its first bytes show it to be a copy. It passed the four checks and the unit tests,
but `copytruncate_warning` (T316) failed in one run. Also closing such files before each read made a unit test loop without end, for a cause that was not found. It is not included.
