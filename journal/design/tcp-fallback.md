# TCP where UDP is blocked

## Problem

A provider that blocks UDP, or a tunnel with an MTU under 1,228 bytes, took a vessel offline. The node could only name the cause.

## What travels on TCP

| option | result |
| --- | --- |
| TLS over TCP, with the mesh's channels as frames | not built. It would be a second handshake, framing, pacer and priority scheme to keep equal, and a change of path would end the link |
| **the QUIC datagrams, each after its length** | nothing above the socket changes, probes included. The return to UDP is a migration, so the connection stays |

The cost is TCP's ordering: a lost segment holds back every channel, and the duplicates of urgent datagrams gain nothing.

## When to switch

- **A dial counts as answered only by a handshake.** Small packets pass a low MTU, so any packet would not do.
- **Route tests switch too.** Only the gateway dials. With dials alone, the other nodes would see its tests succeed and their own fail, and demote themselves as `no_route`.
- **Both paths race.** A tunnel opens after 1.2 s without an answer and needs two round trips, in which a repeated UDP packet can still win. Once a tunnel has won, further addresses get one at once, so a failover does not wait again.
- **The return needs a test of full size.** A filter may pass that and still drop QUIC, so a relapse quadruples the wait.

A single lost route test is never repeated to the same address, so a tunnel can win although UDP works. That happened at the start of most runs below, while the shore was not yet up. UDP was back within 4 s.
The first test through a new tunnel measures two round trips, which can double the node's timeouts until a later test.

## Latency

Seven processes in network namespaces: a port, a vessel of three nodes behind NAT, and a console. A relay between two TAP devices gave the vessel 700 ms, 512 kbit/s and 1% loss each way, and nftables dropped its UDP. TCP used BBR.
The vessel got 112 matching events a second, which completed 200 cross-site episodes in each run. The times are from the request to the console's store, with a development build on a host with a load of 150 to 190 on 32 cores.

| path | median, s | p90 | p99 | maximum |
| --- | --- | --- | --- | --- |
| UDP, three runs | 0.52, 0.59, 0.57 | 0.86, 0.90, 0.89 | 1.12, 1.17, 1.11 | 1.14, 1.55, 1.13 |
| TCP, three runs | 0.56, 0.58, 0.56 | 0.89, 0.95, 0.96 | 1.35, 1.36, 1.42 | 1.94, 1.45, 1.65 |

| time to the alerts, one run each | UDP, s | TCP |
| --- | --- | --- |
| after an outage of 12 s | 3.9 | 2.8 |
| after an outage of 40 s | 4.8 | 6.0 |
| after the gateway is killed | 2.1 | 1.8 |

The first measurement had a median below the one-way delay: the router's ARP request was answered on the wrong bridge, so one direction skipped the relay.
A backlog's rate was not measured, nor was CUBIC, which random loss slows much more than BBR.
