# T289: Unbound's queries are missed on threads 10 to 15
- Class: W
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `the_thread_number_of_unbound_is_hexadecimal`
- Rerun: `unbound_thread_number` failed for the tester and passes now
- Cost: none known

Unbound writes its thread number in hexadecimal, and the parser read only decimal digits.
