# V102: a vessel is listed as applying an automatic block that its crew's mute suppresses
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/blocks.test.js`: the last test
- Cost: none

A site reports the records that it holds, and the console applied mutes only as they count in its own site. It now applies them for each site whose nodes have made an annotation, and lists the site in `muted_sites`.
