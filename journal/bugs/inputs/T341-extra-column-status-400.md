# T341: an access line with an extra column and status 400 has no address
- Class: W
- State: fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `an_extra_column_keeps_the_client_of_a_rejected_request`
- Rerun: none; it was seen in `hmesh parse` and has no check
- Cost: `CLIENT - WORD - -` with status 400 still has no address, since a Host header can produce it

The fix of [T294](T294-client-chosen-address.md) dropped the address of every such line with a space in its user name. Formats such as `CLIENT - [CLIENT] - -` and
`CLIENT - - HOST` always have one.

The address now stays if the line starts with a client, and no later word is followed by the `-` that follows a client.
