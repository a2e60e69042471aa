# V48: extending a block lifts it in bouncers that add first
- Class: L
- State: fixed
- Found by: reading the source of three bouncers
- Test: `tests/system/blocks.rs`: `a_large_file_is_one_command_and_a_dangerous_block_is_refused`, `an_extended_block_is_sent_again_after_its_former_end_and_a_covered_unblock_fails`
- Cost: a bouncer that ignores a value that it has lacks an extended ban for up to one poll, at its former end

A block with a new end was in both `new` and `deleted`. Ids had 53 bits, `HEAD` consumed the changes, and a restarted node never deleted a block that a pack had lifted.

In CrowdSec at 654afd19b, `longestDecisionForScopeTypeValue` omits a deletion while a longer decision exists, and `StreamDecision` answers `HEAD` without moving the cursor. The stream now does the same.
It repeats an extended block after its former end, keeps ids below 2^31, and also deletes the addresses of voided commands and of verdicts that no longer block.
