# V88: after the console changes its holder of a site, a closed incident never learns of that site's events
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `a_requester_gets_the_changes_that_it_missed_while_it_asked_another_holder`
- Cost: a new link to a holder makes the console read the followed incidents of that site again

The console asks which keys have changed since its last answer. A cut-off holder answered "none", and the next holder's change was older than that answer.

A holder now answers from its own last answer on that link, if that is earlier, and names every key to a link that it does not know.
