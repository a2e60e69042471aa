# What an output may call delivered

## Problem

Syslog has no acknowledgement. Three rounds of fixes inferred one from ICMP errors, resets and the time of a close, and each left a history in which a lost
alert counted as delivered (T470, J3). The webhook formats had been written from examples, and not from their services' limits (N15).

## Syslog and RELP

| option | result |
| --- | --- |
| wait longer before the close | a proxy with a longer timeout looks the same |
| delete the inference | simpler, but existing outputs would lose alerts that they now retry |
| keep it, count syslog as unacknowledged, and add RELP | chosen |

A RELP batch has its own session, which costs three round trips for up to 64 alerts, and leaves no idle connection to supervise. A proxy without a backend cannot answer `open`.
An error response refuses only its alert, which the batch's halving isolates. With rsyslog 8.2302, plain and with client certificates, 200 of 200 alerts arrived once across two outages.

## The services' limits

| service | limit | source | change |
| --- | --- | --- | --- |
| Teams connector | 4 requests a second and 60 in 30 s; a throttled request gets 200, with the error in its body | Microsoft's page on connectors | 550 ms between requests, and the body is read. The hourly limits are left to the retries, since pacing for them would delay an alert by 48 s |
| Teams | about 28 KB a message | the reference of its connector | none; a test checks it |
| Splunk | fields are extracted from the first 5,000 bytes | `limits.conf`, `extraction_cutoff` | the event is cut to that. Ordering its keys would have kept all evidence, but not with a long entity or description |
| Splunk | a scheduled search covers the last minutes | reasoning | `time` is that of sending. `received_at` would miss an alert after Splunk's own outage |
| Slack | one message a second | not checked again | 1,050 ms between requests |
| CEF | `externalId` has 40 characters | not checked again | a longer key becomes the id and 28 bits of its hash |

A Teams workflow answers 202 and posts later, under a limit of its own that no opened source stated. The console cannot see that failure.
No real service was reached; every test uses a local mock.
