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

An annotation names one alert of its incident, and the vessel has only some of those alerts. The console sends one copy, which names the vessel's latest alert up to the original one.
A copy with any anchor counts as sent, so a late alert repeats nothing. When a vessel joins an incident later, it gets the earlier notes too.

One anchor is not enough. The vessel's alerts can form several incidents (V101), and the console stores one verdict of an episode, so it cannot know which alerts a vessel has (V49).

| option | objection, by reasoning |
| --- | --- |
| a copy for each alert, or for each rule's last alert, which was the first fix of V49 | annotations times alerts entries; release 0.3.3 lists and reports each copy |
| address a copy by entity and window | the window grows, so every copy is sent again; it needs a new index on board, and a migration |
| **one copy, and `group_alerts` annotations that list the alerts which the vessel may have** | one entry for each new alert of an annotated incident, and one for 16 earlier ones. An incident with one such alert needs none |

On board, an annotation of any alert of a group applies to the incidents of all. The links share the table `closed_alerts`, so the schema is unchanged. Release 0.3.3 ignores them.
A mute needs no anchor, because it applies by entity, so it goes to every vessel (V82).

## Derived states

A reopening depends on alerts and events that the vessel lacks (V103). Whenever the console's state is not the last one that a user set, it shares that state too.

| option | objection, by reasoning |
| --- | --- |
| share the `reopen` annotations | they exist only for new activity, are dated by each console's clock, and mean nothing to release 0.3.3 |
| store each change of the derived state, dated now | a refill passes through wrong states, and each would override the crew's close |
| **a `set_state` by `hmesh`, 1 ms after the last state, with the times of the last state and mute as its `basis`** | it is not withdrawn if the console closes the incident again without a newer state or mute |

The payload is a function of the store, so two consoles and a restart share nothing twice. A vessel applies it until a later state, or a later mute that may affect the reopening (V123), and release 0.3.3 as a plain change of state.

The convergence test found that concurrent actions with the same time were ordered by id, which differs between copies. They are now ordered by their effect.

## Trust

A node's entry is accepted ashore only for an incident with that vessel's events. Its close or mute becomes a note, because the node may be the intruder's. So the two sides can show different states.
The console signs the result into its own annotation log, which gives it the durability of an analyst's note. The translation is deterministic, so two consoles store one annotation.

A console shares another console's annotation only if it is still missing after 10 s. Such a copy outlasts a later voiding of its author on the vessel, until it expires.
