# An incident's archive

## Problem

Handing an incident to an owner or an insurer took one download for each alert's proof. The original lines and the analysts' notes could only be copied from the page.

## What can be proven

A proof covers an event's time, host and counted fields, and 32 bits of its fingerprint. That is too little to prove a line, and a line's own authentication code uses a key that only its node has.
Analysts' actions are signed, but in chunks with other incidents' actions. So the archive has two levels: the nodes' signatures prove the alerts, and the exporter's signature covers all files. `hmesh verify` says which it has checked.

| signer | result |
| --- | --- |
| the console, which would build the archive | not built. It would hold up to 1 GiB in the process that serves the analysts, and a leaf could not forward the reply |
| **an operator, optionally** | the command uses the existing API, so the audit trail has each proof and line fetch |

The archive's `rules.json` confirms a rule only under an operator's signature. Otherwise anyone with two node keys could add a rule that any event meets.

It is a plain tar file, so that a recipient reads it without hmesh. `verify` unpacks nothing, and refuses links and repeated names, which `tar` would extract differently.
