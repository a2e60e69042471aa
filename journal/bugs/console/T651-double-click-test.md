# T651: the browser test of a double click fails if the fleet's warning ends during the click
- Class: P
- State: fixed
- Found by: a CI run on a busy machine
- Test: `crates/hmesh-alerts/web/tests/triage.test.js`: "a double click sets the state once"
- Rerun: removing the warning at the first `mousedown` gave the same failure. That it caused the failed run is inferred
- Cost: none known

The test restarts the console and signs in at once. In 13 of 24 runs on a busy machine, the page warned of a vessel that had not reconnected, until its next poll 3 s later.
The end of the warning moves the buttons up, so both clicks can miss. In one of those runs it came 156 ms before the first click.

The test now waits until all sites are connected. Its assertions and the page are unchanged.
