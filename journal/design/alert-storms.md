# A storm of one rule delays no other

## Problem

In release 0.1 every link sent verdicts before all evidence, and verdicts in order of arrival. With 9,000 scanners that crossed inside one
vessel in 60 s, unrelated attacks waited over 125 s. Ashore, 100,000 alerts delayed an unrelated one by 44 s.

## Options

| option | finding |
| --- | --- |
| evidence before verdicts | not built: a flood of distinct entities then starves the verdicts |
| drop or merge the verdicts of a storm | not built: P5 promises each of them |
| share each queue among classes (chosen) | nothing is lost; the storm's own alerts are late |

A storm queues in four places, and each needed its own change:

| queue | change |
| --- | --- |
| a link's classes | start-time fair queueing: control, verdicts and urgent evidence 16 each, ordinary evidence 4, floods 1 |
| the verdicts of a link | levels share by weight, from 1 to 16, and the rules of a level take turns |
| a QUIC stream, which is first in, first out | a rule above its rate (4 a second at sea, 20 ashore) moves to the backlog's stream, as does a log with 4 waiting chunks |
| the decider | rules take turns, and a proof finds its candidate by id instead of by a search |

## Result

The changes were not measured one by one. These tests require every alert of the other rule within 5 s:

| test | load |
| --- | --- |
| `hmesh-sim/tests/simulation/overload.rs` (simulated) | 1,300 alerts a second on a vessel, ten times its link; or 10,000 new entities a second |
| `tests/system/storm.rs` (real processes) | 100,000 alerts ashore |
