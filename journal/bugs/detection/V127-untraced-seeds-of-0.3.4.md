# V127: five simulated seeds break a promise on 0.3.4
- Class: W
- State: open
- Found by: the simulator: 200 new default seeds, 60 of `copies`, 40 of `identities` and 150 further ones, and one older seed
- Test: none. The seeds depend on timing
- Cost: none, since nothing has changed
- Remaining: all of them. None is traced

| seed | violation | on 0.3.3 |
| --- | --- | --- |
| `copies` 3010 | a false alert by node. It resembles seed 1058 of [N242](N242-failing-seeds-of-0.3.3.md) | passes |
| `identities` 127 | a finding is missing | not recorded |
| 30017 | a burst of false alerts is marked too slowly ([S7](S7-missed-single-source-marks.md)) | passes |
| 20217 | a finding is late | fails |
| 5030, with the features of `random_faults_break_no_promise` | the audit reports an early deletion in a site of three. Its retention is 60 s and it has no budget, so the audit may have taken expiry for one | has no audit |

[Two older seeds](../../design/awaiting-copies.md) had a false alert by node on 0.3.3, and were not run again. In one, the node with every event is stopped almost all the time. In the other, its site answers nothing for 30 s.
