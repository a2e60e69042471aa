# T723: a refill from a mirror with a shorter retention period raises false alerts
- Class: W
- State: fixed
- Found by: a model that read the code; reproduced in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_from_a_mirror_with_a_shorter_retention_period_makes_no_copy_a_second_source`
- Rerun: only that test, which fails without the fix
- Cost: as T602
- Upgrade: it needs an upgraded mirror and vessel

A mirror keeps the longest period that two other sites share, so one vessel's may be longer. The mirror then expires originals and keeps copies that share a chunk with newer events.
After the loss of its disks, the vessel got only the copies, and took their nodes for two sources.

The mirror now sends the record of [T602](T602-emptied-node-forgets-expiry.md) with such a refill. The entries still count in scores and in episodes of two hosts.
