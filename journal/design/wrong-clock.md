# Lines that a wrong clock rejects

With a clock three days slow, release 0.1 rejected every line as too far ahead, yet answered RELP with OK and advanced
file offsets. The options were compared by reasoning, not measured:

| option | why not |
| --- | --- |
| withhold the acknowledgement | the node cannot tell its own wrong clock from a host's, so one host would block a relay's queue |
| accept any future time | breaks the 24-hour limit, and such evidence never expires |
| keep the extracted contributions | a timestamp without a year gets the wrong year once the clock is over 7 days slow |

Chosen: sync the matching lines as text with their zone, and replay them at each start and clock step. Replay is
idempotent because identity is. Tested with libfaketime at -3, -100 and +30 days.

Wrong guess: `jiff::tz::db().reset()` does not clear the cached system zone; `reset_system_time_zone_cache` does.
