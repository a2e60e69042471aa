# The dense and the wide fleet

## The question for several machines

On 32 cores, one port of 250 nodes at 10% matching has a p99 of 0.5 s, and its busiest holder takes 55% of a core. A slice of 510 nodes with a split of 180 s did not report within 340 s there.
One machine cannot hold a ring of 250 owners that take summaries from 55 loaded sites, and every owner now asks every shore site for copies. Release 0.3.0 fell minutes behind at that size, and raised 23 false alerts. So:

1. With leaves and summaries, does the dense fleet raise every alert and no false one, through a split of 180 s, and is its p99 within 2 s?
2. Only if it saturates again: what are the figures at 1% matching, where 0.3.0's heal took 105 s?

The smallest layout that gives each holder a core has 50 nodes on each of 120 machines: 2 cores for a vessel, 6 for a part of a shore site, and 8 with the console. That is 562 cores.
