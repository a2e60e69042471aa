# V152: an alert never reaches the console through a site's only open node
- Class: P
- State: open
- Found by: the simulator
- Test: none yet. On aa58b0b7, `cargo run -p hmesh-sim --example simulate -- --seed 920014` breaks P5. The seed passes on 0.3.4, with other timing
- Remaining: the cause is not confirmed, and whether 0.3.4 has it is not known

Host 6 decides an episode at 31.3 s, and seven of the port's eight nodes report it. Host 0, through which the console gets the port's verdicts, reports none of the first three verdicts of that log, but
all later ones. The console's reporter never outputs the alert, so its store is not at fault.

Host 0 has the extent `Unarchived` from 25.3 s, and `WholeSite` from 40.4 s. Its subscription at host 6 lacks those three positions at 33.1 s, and claims them at 41.8 s.
So it may count verdicts that it has left to the archives as covered, and not fetch them when it holds the whole site again.
