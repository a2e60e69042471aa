# A rule pack crosses an uplink once

## Problem

In release 0.1 a pack of 1 MB cost a vessel 7.8 MB and filled its link for 130 s. One of 4 MB had not arrived after 280 s
and 17.5 MB, and gateways reported a failed uplink. A pack was one signed log entry, sent whole and uncompressed.

## Options

| option | finding |
| --- | --- |
| one record for each file, and a manifest of hashes | not built: it changes the signed format, and one changed line of a 1 MB list still sends the list |
| compress the record alone | not built: every publication costs as much as the first |
| compress it with zstd against the newest pack that both peers hold (chosen) | the signed record stays as it is; its signature checks the result |

Compression alone does not make it cross once. The rest is in `control/transfer.rs`:

- The receiver pulls, from one peer of each kind of link at a time. A slow satellite therefore delays no command inside a site.
- The bundle travels in fragments within the backlog's window, so heartbeats and live evidence pass it.
- A bundle is named by its hash. After a cut, any peer that builds the same bytes continues it.
- All mirrors ask for a pack that was published at sea. The gateway serves one, and the others get it ashore.
- Packs go last in a bundle, so that the revocation of their signer precedes them, and newest first, so that no superseded pack is applied.

## Result

Bytes of control messages over a vessel's links, simulated (`tests/pack_transfer.rs`). The pack is 4 MB of hexadecimal
random tokens, so 1.92 MB is its entropy. The figures are the bounds that the test asserts; the changes were not measured one by one.

| case | bytes |
| --- | --- |
| first publication, ashore or at sea | 1.9 to 2.4 MB |
| one changed line | under 3 kB |
| three packs during an outage, and a cut after 1.5 MB | under 2.7 MB |

## A wrong guess

At first the standby fetched no control records over its own satellite links, to keep a pack from crossing twice. A revoked gateway
is refused by the shore before it can learn of its revocation, so nobody on board learned of it and the vessel fell silent
([simulated faults](../measurements/simulated-faults.md)). The standby now fetches everything except packs.
