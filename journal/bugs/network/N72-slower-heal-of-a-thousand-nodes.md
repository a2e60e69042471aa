# N72: 1,000 nodes on one host cost more, and heal more slowly, than on 0.2.3
- Class: P
- State: fixed
- Found by: a benchmark against 0.2.3, run by a model
- Test: `a_cut_and_its_heal_need_no_key_for_each_pair` in hmesh-proto. The benchmark needs 1,000 nodes on an otherwise idle machine, which CI does not have
- Cost: 17 bytes in each record of a roster

[The journal](../../measurements/earlier-fleet-figures.md#leaves-against-023) has the runs. After the heal, membership took 8 to 9 s to become whole, against 2 to 3 s. The median node sent twice as much and used 40% more CPU time, which saturated the host.
The hypervisor also withheld more time from 0.3.1's runs (90 to 407 s, against 10 to 139), but its least affected run was slower than 0.2.3's most affected one. 0.3.0 was not run.

Without faults, in a port of 200, the median node sent half as much as on 0.2.3, and used 1.20% of a core against 1.03% (one run of each at the same time; only 0.2.3 had LTO). Its profile had no new large entry.
So the traffic belongs to the cut or the heal. The suspects are:

- [Linear membership](../../design/linear-membership.md) defers each pair's key exchange to its first probe, so a cut soon after the start pays for them all. This run was cut within a minute of its start. [N43](../detection/N43-large-site-collapses-on-a-saturated-host.md) may have the same cause.
- The [log ranges in every probe](../../design/awaiting-copies.md), and the polls of members.
- A backlog no longer pauses for the time that a slice takes, but only for the time that it was descheduled ([cost of a holder](../../design/cost-of-a-holder.md)).

The first suspect is confirmed and [removed](../../design/linear-membership.md#cuts-and-heals): in the harness, a node of a site of 300 sent 546 kB for a cut and its heal, and now sends 183 kB. On an idle machine, the commit that introduced it had taken the time to a whole membership from 4.4–6.1 s to 6.4–9.0 s. The earlier half was not traced.

With that change and with leaves, three runs of the benchmark took 0.8 to 1.2 s, against 1.7 to 2.9 s on 0.2.3. The shares of the two are unknown.
