# Where the time goes

## The question

One machine of 32 cores is saturated by 1,000 nodes of the production load at 1% matching, and by less than one port of 250 at 10%.
It cannot show a ring of 250 owners with feeds from 55 sites, nor whether a slow heal is the design's fault or the host's. So:

1. With all 6,000 nodes on separate machines, which part of an alert's latency is above the links' delay, and which machines finish a heal last?
2. At the target's matching share (10% ashore, 3% at sea), what saturates first?

The smallest layout that can answer both has 50 nodes on each of 120 machines: 2 cores for a vessel, and 8 for a part of a shore site.
