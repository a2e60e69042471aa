# V70: Unmute records the wrong rule, and the mute stays
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/controls.test.js`: the first test
- Cost: none

Mute and Unmute shared one list of rules, which showed the incident's first. Each mute in force now has its own button, so there is no rule to choose.
