# Joining with a token

## Problem

A node took eight steps and two file transfers: its public key to the office, and its certificate back. Its addresses were then typed into a file. A fleet has 6,000 nodes.

## The exchange

| option | result |
| --- | --- |
| TLS with a certificate of the CA, and the token as a bearer secret | not built. The CA's certificate is no end-entity certificate, so the server would need a new role, and the authority would store secrets |
| **the token is a private key** | the node signs its request with it, and the authority signs its reply. Plain HTTP suffices, a wrong server learns nothing, and the authority stores only the public key. Names and addresses are visible |
| a signed token that the server does not store | not built. Counting its uses needs a record anyway, and a stored token can be cancelled by deleting a file |

The token pins the authority's own key besides the fleet's. With the fleet's alone, any site authority could answer, and enrol the node in its own site.

A use is recorded before the certificate is issued, so a crash gives no further use. The same key gets the same certificate again without one, which makes a lost reply harmless.

## Addresses

A configuration needs peers and seeds, and the token's command names neither. The server gives those of the nodes that have joined, added to an optional template. The first node of a site therefore has no peer, and
the manual says how to give it some. Reserving all names and addresses in the token would avoid that, but brings back the list that had to be typed.

## Cost

The check that a key has no other name read and verified every issued certificate. The registry now keeps those that it has read, and lists only the directories.
1,000 nodes joined one site in 37 s, 32 at a time, and the server used 8.5 s of CPU (one run of a development build, on a host with a load of 65 on 32 cores). The server handles one request at a time, with four syncs for each.
