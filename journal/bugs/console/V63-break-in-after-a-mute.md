# V63: after a mute has ended, a new break-in stays in a closed, muted incident
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `an_event_after_the_end_of_a_mute_opens_the_muted_incident_and_reaches_the_outputs`, `a_muted_alert_that_has_joined_a_closed_incident_opens_it_after_the_mute`
- Cost: one harmless event after the end of a mute opens the incident too

An episode raises one alert for its whole window, which may be a week. If that alert was muted, nothing could show the rest of the window: an incident whose alerts were all muted ignored its activity.

A muted alert that no close covers is now a reason to open its incident once the entity has an event that is dated after the mute's end. The outputs get a reopening. Waiting for a new site or rule, as after a close, was rejected: nobody has reviewed a muted incident.
