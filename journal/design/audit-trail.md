# The audit trail and single sign-on

## Problem

Thirty wrong tokens left no trace. Nothing recorded who had read an entity's events or its original lines, and the signer of a command was visible only in the control log.

## Where records go

| option | result |
| --- | --- |
| a signed, replicated log | not built. All eight streams are used, and anyone who can reach a port would write to the fleet's disks and satellite links |
| a table with a page of its own | not built. A trail that an administrator of the console can edit is worth less than one in the SIEM |
| **a log line, and a message for the outputs** | uses the durable queues that exist. Messages are stored only while an output includes them |

A command is recorded by every process that receives it, under one key. So a console's output has the commands that were given on a cut-off vessel, and two consoles send each once.

## Rates

One limit for all records would let wrong tokens hide an analyst's lookups. So failures share one token bucket, and each user and signer has their own. A count of the suppressed records follows each minute.
A request without any credentials is not recorded, because scanners and health checks would use up the failures' bucket.

## The proxy

A token in a header is sent only by the page itself, but a proxy's cookie goes with any site's request. The header is therefore ignored when `Sec-Fetch-Site` shows another origin.
Requiring the page's `Authorization` header instead would fail behind proxies that replace it. OpenID Connect inside the console was not built: it would need a session store and the provider's keys, also on a vessel.
