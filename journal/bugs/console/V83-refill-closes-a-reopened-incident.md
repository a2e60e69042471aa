# V83: a refill closes an incident that a new site had reopened
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `a_reopened_incident_stays_open_after_a_refill`
- Cost: one annotation for each reopening by activity

The evidence of a muted or retroactive alert is no reason to reopen, unless it already was the reason. Only the local row remembered that, so the state depended on the order of arrival.

The reason is now an annotation, `reopen`, which earlier releases store and ignore. It counts only while that activity is outside the last close, so one that is written in the middle of a refill does no harm.
