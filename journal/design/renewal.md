# Renewal through the mesh

## Problem

A renewal was a file copy and a restart on each of 6,000 nodes, some of them at sea for weeks. Nothing showed which nodes were left.

## Delivery

| option | result |
| --- | --- |
| nodes ask `hmesh ca serve` before they expire | not built. The CA would have to stay on the network, and a vessel would need a second path to it |
| a record with only a signature for each node, which rebuilds its certificate | not built. It would save about a third of the compressed bytes, and make the certificate library's encoding a signed format |
| **one control record for each site, with its certificates** | control records already reach every process, also after an outage. A record is deleted when its certificates have expired |

Every process stores every site's record, because peers compare one hash of all control records. That also lets a process keep a link whose handshake used the former certificate: at the former expiry it
looks the renewal up. Otherwise all links of a fleet that was enrolled on one day would close together. Members learn the new certificate from pings, which carry it until one is answered.

The mesh installs the certificate itself, and the file is only a copy. The packaged unit had a read-only `/etc`, and so have containers with mounted secrets. The copy is still needed, because a node that loses its data directory after the former expiry could not connect.

## No revival, no replay

`hmesh ca renew` can move a key from a site authority to the fleet's, which takes it out of that authority's revocation. A check against the server's revocations is not enough for a command that nobody watches: a vessel may hold a
revocation that the shore lacks. So a running process accepts only a certificate with the same key and issuer, and a later expiry. Every revocation then covers both certificates in any order of arrival, and a replayed record
changes nothing. The cost is that nodes enrolled at sea need their site authority, or a file.

A change of issuer would also need new logs, since a log keeps the certificate with which it began.

## Who is left

| option | result |
| --- | --- |
| the existing warning 30 days before an expiry | shows nothing when a renewal is made 180 days ahead |
| a signed receipt from each node | not built: 6,000 further control records at every process |
| **the site's health report** | its root lists the ids of the site's renewals, as it does for blocks, and the dead members whose known certificate is older. Until the id arrives, the console lists the whole record |

## Cost

Renewing 305 certificates took 9.8 s, of which 0.5 s was CPU time (one run of a development build, on a host with a load over 150 on 32 cores). The authority syncs the record of each one.
In that run a vessel on 0.2.3 stayed connected and was listed as pending, and its nodes installed their certificates when they were upgraded.

## Limit

A node whose certificate has expired gets no record. Accepting an expired certificate in the handshake, if the acceptor holds its renewal, would fix that for one node. On a vessel whose certificates have all expired, no node is the gateway,
so it would need roles among excluded nodes too. It was not built.
