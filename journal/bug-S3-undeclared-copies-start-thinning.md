# S3: a declared line and its undeclared copy count as two toward a flood
- Class: W
- State: fixed
- Found by: the simulator, in about 1 of 200 seeds, all with `declared-hosts`

A node that gets a line from an input with a declared host, and again from one without, counts two of the 64 events after which it may withhold. So its scores become lower bounds
after 33 to 64 events. No episode is lost.
