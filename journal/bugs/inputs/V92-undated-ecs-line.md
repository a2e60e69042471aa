# V92: OTLP records with an equal, undated ECS line count once a second
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `equal_ecs_lines_without_a_time_or_an_id_are_as_many_events_as_their_envelopes`
- Cost: such a record that is sent both before and after the upgrade counts twice

A JSON line without a time keeps its envelope's time and identity. A recognised line returned before that test, so an ECS line was identified by itself and the envelope's second.
It now takes the same path, inside OTLP and Filebeat, unless it has an `event.id`.

The first version gave each event a mark with its identity in 0.3.3. That passed the parser's test and still counted 1 on a node: the five marks were equal, and equal marks pair their entries.
