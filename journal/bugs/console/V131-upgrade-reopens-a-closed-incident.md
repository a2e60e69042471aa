# V131: upgrading the console first reopens closed incidents for an account that the close covered
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/reopening.rs`: `a_close_of_an_earlier_release_covers_a_success_of_its_alert_that_no_site_describes`
- Cost: the follower reads an incident's alerts once more when its successes change
- Remaining: a login that preceded such a close, is in no alert, and was repeated at least 16 times after the close still reopens the incident while the site runs 0.3.3

A regression of V64's fix. A close of release 0.3.3 covers the successes that precede it, but a node of that release describes only the newest events.
After 20 later logins, the account of the incident's own alert seemed new.

The time of a success is now also taken from the evidence of the incident's alerts.
