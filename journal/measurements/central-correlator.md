# Against a central correlator

## Question

In place of hmesh, a vessel can forward its matching events to one correlator ashore. The goal was half of that design's p99 and half of its traffic.

## Method

[central-correlator.py](central-correlator.py) sends the same lines to both systems at the same time. Two network namespaces are the vessel and the shore. Each system has
its own pair of TUN devices, with one relay for both: 700 ms round trip, 512 kbit/s and 1% loss each way. The relay counts the bytes, with IP headers and lost packets.

| part | setup |
| --- | --- |
| hmesh 0.3.2 | a vessel of 50 nodes, three ports of three, a console, and the reference load's rules. Its own link emulation is off |
| central | rsyslog 8.2302 forwards over TCP with BBR and a zlib stream, unacknowledged, to an rsyslog that feeds `rsigma engine daemon` 0.26. It has the six standard correlations |
| load | only the reference load's matching events: 167 a second on the vessel and 30 ashore. Five attacks a second start ashore and end on the vessel. As many decoys have only the vessel's step |
| latency | from sending the last event until the client has read the alert, for 180 s after a minute of warm-up |

## Result

Three runs of about 900 attacks, on 32 cores with a load average of 170.

| | p50, s | p99, s | kbit/s up | kbit/s down | missed | false or duplicate |
| --- | --- | --- | --- | --- | --- | --- |
| hmesh | 0.42, 0.42, 0.42 | 0.71, 0.83, 0.68 | 61, 59, 60 | 30, 30, 30 | 0, 0, 0 | 0 |
| central | 0.49, 0.49, 0.49 | 1.51, 1.44, 1.33 | 69, 68, 69 | 2, 2, 2 | 159, 0, 309 | 0 |

- **The p99 is 0.47 to 0.58 of the central one,** so the goal is met in one run of three. A lost TCP segment delays all later events by a round trip.
- **The goal for traffic is missed.** hmesh sends 13% less up, and 27% more in both directions together. Without attacks it sends 27 kbit/s up and 3 down (`hmesh bench uplink steady`),
  which is 0.4 of the central figure. The rest is urgent evidence, signatures and notices.
- The central system's misses were not traced, and may be a fault of this setup: an earlier comparison had none. Its percentiles omit them.
- That comparison measured 1.38 s and 45 kbit/s for rsyslog, with another generator and on separate machines. The difference in traffic was not traced.
