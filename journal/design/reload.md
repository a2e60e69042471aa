# Changing inputs and outputs without a restart

## Problem

A new log file or a new SIEM address needed a restart. That closes every shipper's connection, and on a holder it moves the site's roles.

## Inputs

| option | result |
| --- | --- |
| restart all inputs at each SIGHUP | not built. A token's rotation would drop plain syslog, which has no acknowledgement |
| change a running input's settings | not built. A file's lines must be read again with the zone and host of their first reading, so settings cannot change under a reader |
| **compare the sections, and stop the changed ones as at a shutdown** | reuses the paths that the crash tests cover |

File inputs share one registry, which depends on all of their sections, so they restart together. The new registry opens only when no thread holds the old one.
A port can be bound only after its former input has released it, so a taken port is found late. The previous sections are then started again.

Each listener's reactor ran for ever, with its descriptors. That was harmless while inputs ended only with the process, and it now ends with its input.

## Outputs

An output's settings include files, such as a CA certificate, so comparing sections would miss changes. All outputs get new senders instead. Their queues are on the disk, and a reload waits up to 5 s for a batch in progress, so that it is not sent twice.
A leaf that gains its first output asks its holder for the site's verdicts through the tree's usual repair.
