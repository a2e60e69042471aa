# N222: under overload, automatic blocks fill a vessel's downlink
- Class: P
- State: fixed
- Found by: an independent test on real processes, with 35 of them on about 1.2 cores
- Test: `a_second_verdict_of_an_episode_is_not_copied`
- Cost: none

The starved nodes wrote at least 5,840 verdicts for 2,323 episodes. Each vessel received 11 MB for 587 blocks, which should take 2 to 3 KB each. By the code, each verdict of an episode is copied to the response logs, so the duplicates
are the likely cause. It did not recur in two runs on a less loaded host.

A verdict is no longer copied if its episode has a block. The overloaded run was not repeated.
