# V68: a vessel's page calls genuine evidence "Revoked"
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/controls.test.js`
- Cost: none

An item of evidence is unverified if its key is revoked, or if it belongs to another alert that this server has not confirmed. The page knew only the first reason. It now says "Revoked" only for direct evidence of an alert with a revoked key, and otherwise "Unconfirmed".
