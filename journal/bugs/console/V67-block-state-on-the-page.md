# V67: the page shows lifted blocks as in force, and the reverse
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/block_state.test.js`
- Cost: an open incident or list of blocks polls every 3 s. While a node is down, its site counts as unconfirmed for every block

`/v1/blocks/commands` listed which sites held a record, and the page presented that as where a value is blocked.

| case | fix |
| --- | --- |
| `never_block.txt` had lifted a network, which read "Applied in 4 sites" | the entry has the table's `exemption`, and lists only the sites with another pack |
| an incident showed no block while its network was blocked | the selection includes the networks that contain the value |
| an unblock read "Applied in" where the block was gone | each line says where the value is blocked, or where its earlier blocks have ended or still hold |
| a site with a cut-off node counted as applied | only a site's root reports its records, so a site with `node_down` is in `unconfirmed_sites` |
| the card was 16 s out of date, and each further click added a block | it followed the incidents' long poll, which blocks do not wake. It now polls, says when that fails, and does not repeat an equal block |
