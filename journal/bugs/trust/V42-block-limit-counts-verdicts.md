# V42: the limit of automatic blocks counts verdicts, also expired ones
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/block_limits.rs`: both tests
- Cost: above 5,000 stored verdicts, an extension is copied late, so a site that is cut off meanwhile has the earlier end

38 addresses that alerted every five minutes ended automatic blocking, and so did 20,000 expired blocks. In a storm, the copies fell behind until no block was in force.

Both limits counted entries, which were deleted two days after their end. A refused verdict was dropped. The copier handled eight verdicts at each reconciliation, oldest first, even expired ones.

See [the design](../../design/limits-of-automatic-blocks.md).
