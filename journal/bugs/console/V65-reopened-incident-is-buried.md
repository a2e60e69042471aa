# V65: a reopened incident keeps its old row
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `a_reopened_incident_is_first_in_the_list_until_it_is_closed_again`
- Cost: `last_event_time` of a reopened incident is the time of the reopening

The list is ordered by the last alert's event time, and a reopening needs no alert. A reopening now raises `last_event_time` to the server's clock until the next close, and the history shows it.

A separate sort key was rejected. Clients page with `last_event_time`, and release 0.3.3 derives the search index's row from it, so it would damage that index after a rollback.
