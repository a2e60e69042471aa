# Storms and floods on a vessel's link

## Problem

In release 0.1 verdicts preceded all evidence, so a storm of one rule delayed unrelated attacks by over 125 s. Under a flood of spoofed
addresses every event counted as urgent, and quiet attacks took up to 289 s.

## Sharing among classes

Each channel now serves its classes by weight. Verdicts take turns by level and rule, a rule above its rate is a *storm* and goes to the backlog,
and a log that the link cannot carry is *diverted* there. In the simulator, the slowest quiet attack fell from 192 to 2.1 s in a storm, and from 33 to 0.7 s in a flood.

That result was too kind: the simulated attacks had only urgent steps. With real processes and every attack of the load, a storm still delayed some by
25 s. Their routine evidence lay in the storm's own logs, which were diverted, and got a ninth of the backlog channel.

## Roofline

At 750 alerts a second on the reference load, the verdicts need 5.3 Mbit/s, and their evidence 330 kbit/s. The link carries about 470 kbit/s. So the
evidence fits, and the shore can decide from it: the verdicts should get only what it leaves.

## Storm

`hmesh bench-uplink storm --nodes 6`, with all other attacks on all three paths. Each row adds one change. They are single runs of 20 to 60 s, so the maxima are noisy.

| change | slowest other attack: reference, production | last alert of the reference storm |
| --- | --- | --- |
| classes alone | 25 s | 140 s for a storm of 20 s |
| a diverted log outweighs verdicts four to one | 20 s | 47 s for 20 s |
| a diverted log's facts stay live unless they belong to the flood | 12 s, 26 s | 39 s for 20 s |
| a large storm loses its four live verdicts a second, which took about 100 kbit/s | 7.6 s, 50 s | 78 s for 40 s |
| during a storm, evidence is neither held back nor diverted below 256 chunks | 3.7 s, 6.1 s | 59 s for 40 s |
| one request for a head serves all proofs that wait for it (17,000 requests became 1,200) | 4.7 s, 31 s | 63 s for 60 s |
| urgent verdicts may exceed the window; evidence gets no datagrams while a storm congests the link | 3.5 and 4.6 s, 3.7 s (15 s on a saturated host) | 62 s for 60 s |
| no notice for an episode inside one vessel | 3.1 s, 5.2 s at 900 a second | 62 s for 60 s |

The weights alone were not enough. The backlog goes newest first, so whatever was diverted while the window grew waited until the storm ended.

The last row came from a run at 256 kbit/s. Once the shore decided the storm, its notices filled the downlink, the uplink fell to 179 kbit/s, and attacks took 73 s.
Without them, it carried 239 kbit/s, and they took 6.3 s.

**Cost.** The shore now decides a vessel's storm a second time: 2 to 3 ms of CPU and 19 kB between sites for each alert. Urgent attacks share the live channel with
more evidence; in the simulated storm their maxima rose from 0.5–1.9 s to 1.6–2.2 s.

## Flood

`hmesh bench-uplink spoofing --nodes 6`, so that a fifth of the attacks' steps on the vessel are on the flooded node. An origin is now judged flooded for each listed
rule, and its other facts stay live. The second part alone lowered the p99 of attacks that end on the vessel from 6.5 to 3.4 s on the reference load, and from 27 to 1.6 s on the production load.
Steps of the flood's own kind on the flooded node cannot be told from it. They wait for an outline, at most 29 s in these runs.

## Left open

With 20 scanners on a 64 kbit/s link (`flood`), attacks take 10 to 13 s when the flood starts and again 32 s later; release 0.1 took 14 s. I did not find
the cause. Letting urgent evidence exceed the window, as verdicts do, made it worse: 15 and 18 s.

The production storm at 900 alerts a second kept P2 in two of six final runs. Two of the others overlapped runs of release 0.1, ingested only 620 a second, and took 13 and 14 s.
Two had the machine to themselves and took 33 and 36 s. Its evidence needs about 90% of the link, and its processes about all of 8 cores; I did not separate those causes.
