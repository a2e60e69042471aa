# The production load at scale

The reference load had hidden most of what follows. It raises four alerts a second, of a few events each, and every shore
node can be dialled. The production load raises about 80 a second in a new fleet of 6,000 nodes, because each busy internet
address crosses `noisy_address` once. Such an alert has 50 events from many sites, and its incident keeps growing.

All runs used virtual machines of 8 cores, which shared their hosts (up to a third of the CPU time was withheld) and tunnelled
their traffic. Each row is one run. No run had a missed, false or duplicate alert.

## 1,000 nodes

The first run had 125 nodes on each machine and a p99 of 18 s during faults. The machines were saturated. These have 100
each, with 5 vessels, 2 ports with three open nodes and a plant that only dials out, without faults:

| | p50, p99 across shore sites, ms | in a site | open node, % of a core |
| --- | --- | --- | --- |
| 85234bd | 461, 3,130; 502, 3,291 | 98, 508; 108, 973 | 12.4; 9.9 |
| with the first two changes | 177, 772 | 90, 626 | 17.3 |

1. **A server outside the core.** The three open nodes of a port are rarely among its first fifteen. So they got the site's
   evidence in batches of 1 s, and its heads 4 s later. An owner's proof request then waited for its timeout of 2.6 s. A server
   now takes a parent in the core, and gets everything at once.
2. **Linger.** A site ranks urgency by its own share of a score, so the last event of a cross-site attack is often routine. It
   then waited up to 100 ms on each of four hops, and 150 ms on the feed. These are now 30 and 80 ms. Links toward the core
   are nearly idle anyway. The price is on the open nodes. A linger of 30 ms on feeds was not tried: with 180 owners, it would
   mean about one packet for each fact. The two changes were measured only together.

## The console

At 6,000 nodes (8288c23, 64 machines, with faults) the p99 was 3.9 s, and 3.4 s even inside one site. The console had 246
verdicts waiting for a commit. Its follower asked each site about up to 512 incidents, and wrote each site's answers in one
transaction. An address that touched 15 sites was therefore indexed 15 times a round, while new alerts waited for the writer.

Now it gathers all sites' answers for one incident, writes at most four incidents in a transaction, and updates 128 minor
ones a round. A model with the same alert rate on 372 nodes in 55 sites (`--rate 100 --match-percent 40`, no faults):

| | p99 in a site, ms | across shore sites | console: % of a core, MB |
| --- | --- | --- | --- |
| 8288c23 | 1,167 | 1,446 | 64, 347 |
| 4df3d98 | 147 | 261 | 43, 129 |

The second row also has two caches, chosen from profiles and not timed alone. Compiling each verdict's rule was 9% of the
console's time. Searching some 2,000 feeds for each fact, and for work in each turn, was the largest cost of an open node at
6,000 nodes. The model has a fifth of those owners, and its open nodes did not get cheaper (10.3% before, 11.8% after).

The test of a storm of 100,000 alerts then failed on a loaded host: two unrelated alerts took 6.9 and 9.4 s, and ten at most 0.8 s.
The store's queue was the one that the rules did not share, and a commit took all of it. Batches now hold 512 verdicts, with
the rules taking turns.

That was not the cause: the test failed again, and in five of ten copies run side by side. Only cross-site attacks were late, and
they were all decided in the same millisecond. An owner requested the proofs of all its 50,000 candidates at once. By the code,
the replies then fill the link's live window, and no fact of any rule passes. A rule with 256 candidates now adds no request to 256 open ones.
All ten copies then passed, with a maximum of 1.2 s.

## 500 vessels

With 500 vessels of two nodes and 15 shore sites, on the reference load with faults, every class had a p99 of about 5 s, in
bursts. The follower hashed each incident's keys once for every site, in 515 blocking tasks that competed with the commits.
Hashing them once took the p99 from 5,113 to 600 ms with the same seed, and the console from 49% and 481 MB to 27% and 162 MB.
The second run also kept a set of the feeds that have scans, because choosing the next one was quadratic at a start.

## 6,000 nodes again

7c47683 ran on 72 machines, with a cut of 180 s instead of 80. Before the heal, the p99 of each tenth of the run fell from 1.7–5.5 s to
0.5–1.2 s. After it, 157 alerts took over 30 s and the last 168 s; the shorter cut had given 24 and 35 s. Nearly all name ports 1 to 4.
The machine with port 4's first 84 nodes, including its open ones, went from 59% busy to 95%, and stayed there for over two minutes.
No profile was taken then, so it is unknown whether that was only the backlog or work that feeds itself. The next step is one split
port on three machines, with a profile after the heal.

## What did not improve

The median node uses 2.2 to 2.9% of a core, against a goal of 0.6%. A node of a 250-node port derives and indexes about 4,700
facts a second, nearly six times the reference load, and checks every verdict of its site. Its profile is flat: about a quarter is the
kernel, and no function has over 3%. Classifying urgency only in the core removed the one that had 4%. Other allocators had
already failed (replication-cost.md).

Indexing nothing outside the core would remove about a third, by that profile. It was not built, because such a node could
not replace a failed core within P2: seven days are billions of facts.

Timing on the build machine, with a raised priority, failed: its disk was saturated, and acknowledgements took seconds.
