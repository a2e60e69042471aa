# Notes on board

## The problem

The crew and the analysts saw the same incident, and neither saw the other's notes. A console's mute did not stop a vessel's e-mail, and a note on one node's page was unknown to the node beside it.

## Options

Only the last was built, so the objections are by reasoning.

| option | objection |
| --- | --- |
| vessels subscribe to the consoles' annotation logs | every vessel pays for, and can read, all incidents and deliveries of the fleet. A log cannot be filtered, because coverage is by range |
| entries in the verdict and notice streams | every reader of those expects a verdict, and they expire only with a receipt |
| annotation logs inside the vessel's existing subscription | a console cannot upload on its subscription, and an older vessel would get entries that it refuses |
| **[response logs](automatic-blocks.md) in a scope for each vessel** | one more subscription on each link that carries the vessel |

The gateway ends that subscription while the daily budget is used, which needs no accounting of its own.

## Anchors

An annotation names one alert of its incident, and the vessel has only the alerts that involve it. If it lacks that one, the console sends a copy that names the earliest which it has.
A copy with any anchor counts as sent, so a late alert repeats nothing. When a vessel joins an incident later, it gets the earlier notes too.

## Trust

A node's entry is accepted ashore only for an incident with that vessel's events. Its close or mute becomes a note, because the node may be the intruder's. So the two sides can show different states.
The console signs the result into its own annotation log, which gives it the durability of an analyst's note. The translation is deterministic, so two consoles store one annotation.

A console shares another console's annotation only if it is still missing after 10 s. Such a copy outlasts a later voiding of its author on the vessel, until it expires.
