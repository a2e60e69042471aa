# V130: 256 later logins hide an entity's login to another host
- Class: L
- State: fixed
- Found by: an independent test of the fix of V64, which caused it
- Test: `repeated_logins_hide_no_earlier_host_or_account`
- Cost: the lookup of an incident's activity reads the log entry of each success

That fix gave every success a sample, so repeats of one login filled the 256 samples, and older hosts had none.

A success now gets a sample only if it is the newest of its host and account, and these have a limit of their own.
