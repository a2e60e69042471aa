# V1: stand-ins delete evidence that no archive has
- Class: L
- State: partly fixed
- Found by: an independent test of 0.3.3, by a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `stand_ins_without_archives_delete_nothing_and_the_site_refuses_events_once_none_has_room`; `crates/hmesh-store/src/logs/tests.rs`: `a_floor_deletes_only_the_chunks_whose_entries_are_all_deletable`; simulator: `small_holders_delete_nothing_that_the_stopped_archives_lack`
- Cost: a site with fewer than three complete archives refuses events once its other nodes are full
- Remaining: in a burst, a stand-in can exceed its budget (19 of 16 MiB at about 10,000 events a second), and then refuses its own inputs. A mirror deletes another site's evidence without that site's confirmation

With the archives down, a stand-in at 80% of its budget raised its floor, and storage deleted by event time alone. One lost disk then took 17 to 72% of a leaf's acknowledged events.

Storage now applies a floor only to the positions that three complete archives have just confirmed. A full stand-in hands the further entries to the next leaf.
[Confirmed deletion](../../design/confirmed-deletion.md) has the design.
