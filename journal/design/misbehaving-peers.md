# Misbehaving peers

**Problem.** One compromised node must not get a false verdict verified, nor cancel an episode that a
decider has seen. The simulator cannot test that: it sees messages only as bytes. So
`crates/hmesh-proto/src/harness` runs a few real meshes on virtual time inside the crate, and lets a test
alter or insert decoded pieces, facts and messages. The tests were written from a reading of the code,
before any fix. None found a verified false alert. They found these ways to lose or invent one.

| what one peer could do | cause | fix, and its cost |
| --- | --- | --- |
| As first decider, stay silent and echo the evidence | Standbys evaluated only after their wait, when the echo had undone the two-source test | Every node finds its witness at once and proves it in turn. One evaluation per node and episode |
| Date entries as expired | They were marked as covered without a signature check | The head is checked first |
| Remove heads inside a site | Unsigned entries were held and counted in scores | They are refused; only a gateway defers heads |
| Alter entries in a small site, or as gateway | A truncated chunk was never requested again: summaries list only changes | Every server is asked again, and each choice of a lazy peer starts with a whole summary |
| Feed several facts for one position | Proofs were tracked by position, so one proof stood for all, and an honest owner signed an unverifiable verdict | They are tracked by fact |
| Forge the facts outside a sample | A decider checked only the sample | It checks up to 512 facts, then cuts the proof down. More proof traffic ashore, and more head requests to vessels |
| Feed a valid verdict and never log it | Owners stopped evaluating | A server's own verdict about other sites' evidence cancels nothing. Some duplicate verdicts |
| Send a verdict only as a notice | Notices did not reach the console | They do |
| Withhold verdicts from the console | It subscribed to one holder per site | It subscribes to two. Twice the verdict traffic to the console |
| Misstate a sample's sites or times, or echo its evidence later | The console could never verify it | Retries search all sites, and one copy of each contribution is kept |
| As tree relay, deliver forged copies of all the evidence first | Discarded entries were only masked, and a masked copy still made its origin the sole source | Discarded facts are retracted, which queues their windows, and restored if the log accepts them again. The alert waits for the periodic signature check |

A simulator seed that these changes shifted showed one more fault: a node that *started* with its clock a
year ahead deleted its logs and, as gateway, forwarded nothing. Expiry is now bounded by the newest event
time received from a peer. A process that receives none trusts its clock after a day.

A test of a 60-day outage showed that verdicts expired before any console had them. A holder that serves a
console now logs the delivered positions, at most hourly, and only those expire. The cost: in a fleet that
never runs a console, verdicts and settlement entries are kept for ever.

**Tried and dropped.** Checking a large witness against the local logs covered site decisions only: the
same node then decided the forged episode as a ring owner, from its own feed.

**Forged copies in a feed.** An owner requested proofs only for a witness. A server that fed forged copies of
all the evidence first made one node the sole source, so there was no witness and no alert. Now the evaluation
notes when the condition held on facts of several sites with a sole source, and the owner *audits* the copies
(`decider/audit.rs`). Five variants in `tests/copies.rs` had no alert in 25 s, and now have one. With authentic
copies, the test allows one request per owner and site, and none to a vessel. These alternatives were rejected
by reasoning, not built:

| option | why not |
| --- | --- |
| Prove the copies at once | A vessel's heads are still deferred, so each honest copy would cost a satellite round trip. The audit waits 10 s |
| Audit inside the candidate | A candidate that awaits proofs is not evaluated again, so a true second source would wait too |
| Retract unproven copies | An authentic copy has no proof while its vessel is cut off, and would be lost to that owner |
| Ignore only the audited copies | The server feeds new ones faster. All unproven copies of the failed site are ignored |
| Never let a copy in another site cancel a source | P1 permits it, but every shipper that fails over between sites could raise alerts |

Two details were needed. The engine skipped inserts from a known sole source, so a copy forged in that node's
name was never audited; the shortcut now applies to evidence of one site only. And a settlement waits for the
audits that began before it.

**Sites that do not exist.** Any peer could add a shore site to the directory, and so change the majority of P3.
A site now spreads only with the certificate of one of its nodes. Certificates are large, so a peer requests
those that it lacks, each crosses a link once, and vessels get only the shore's. A site stops counting by an
operator's record. Inferring that from retired nodes was rejected: only a site's own nodes know its members.

The tests for this found two faults that need no attacker:

- A false site was expected to stall settlement, and did not. Each side of a cut becomes the mirror of the other
  side's sites, and an empty mirror called its feed complete. So both sides settled their halves of an episode, and
  after a restart and the heal no owner loaded them: a P6 violation. Now only a shore site's own nodes can complete
  its feed. The cost is that nothing settles while any shore site is down. Letting the majority side settle would
  not do: its mirror may be new, and lack evidence that was settled earlier.
- A node that learned a site announced its new digest, and the peers answered with *their* sites, so the new one
  did not spread over existing links. Requesting fixes that.

**A flood of copy requests.** One peer got answers to all of 1,000 requests of 512 contributions in 10 s, and now gets
about 108. A limit on the server alone would be unsafe: a decider whose requests are dropped for 10 s ignores that origin's
copies. So a decider paces itself, and waits without a timeout until it may send. The table gives the last alert of a burst, on
four nodes in virtual time, where computation is free. One node holds a stalled backlog, and each episode comes with a decoy.

| | 1,000 episodes of 3 events | 120 episodes of 480 events |
| --- | --- | --- |
| no limit | 280 ms | 30 ms |
| server limit only | 280 ms | 232 honest requests dropped |
| and pacing | 280 ms | 6,060 ms |
| and a sample first (chosen) | 280 ms | 30 ms; 5,960 ms if the origin has copies of every sample |

My first pacing charged the decider for every chunk of an answer and every announced range. A compromised origin controls both, and
a test showed each delaying true alerts, by a wait that has no timeout. The decider's charge is now capped at one chunk per
contribution and 2,000 ranges. So a server can drop honest requests whose real work stays above twice that charge at the full pace.

A "busy" answer that restarts the timeout was not built: a compromised origin could send it for ever. The CPU time of a unit
of work on the real store is not measured. A request is charged after it has run, so one can still read 512 × 4,096 facts.

**Refusals instead of pacing.** A review replaced the pacing and the sample. With requests padded to about 85 times the decider's
estimate, 131 of 600 decoys raised a false alert; now none does. The server sends a refusal, and a refusal restarts the timeout while
the decider's requests, each at the most that a server charges, exceed the limit. One range query replaces a witness's queries for
single milliseconds. So the 120 episodes take 30 ms with copies of every sample too, and a witness has one timeout instead of two. A
request is repeated only after a refusal or on a new link; before, a slow origin got it again every 0.5 s.

| not built | why |
| --- | --- |
| charge only the decider's estimate | A peer that logs 4,096 facts in one millisecond would get 33 times the work. |
| let every refusal or answer restart the timeout | A compromised origin could delay a single episode for ever. |
| queue requests at the server | The queue needs a bound, and so refusals too. |

The cost: the most that a server charges is 362 units for 3 contributions. So a compromised origin can refuse for as long as a decider starts
over 11 such lookups a second, and until that debt has drained. It could already cancel those episodes, but only with signed copies.

**What one compromised node can still do.**

- Raise an *unverified* alert, with a false sample or by feeding a witness of over 512 facts. In the second
  case the owner stops evaluating that episode, so the alert stays unverified even if it later becomes true.
- Be the second source of another node's evidence, by inventing an event or by citing its own copy of one.
- Hide an episode by delivering signed copies of all its evidence *before* a decider sees the crossing.
- As a feed server, withhold a site's evidence from the owners that it serves.
- As a gateway, withhold the vessel's traffic until it stops.
- Ashore, log a false settlement, which hides a late cross-site episode (`tests/retention.rs`). It used to outlast
  the key's revocation; now revoked settlements are ignored, and the episode is found. Prevention is not built. It
  needs two holders to log each settlement and two owners to confirm each partition, which doubles the rounds.

**Can the tests fail?** Six checks were removed, one at a time: head signatures, a log's origin, probe tags,
the confirmation of a sample, the revocation filter and the chunk index limit. The last two went unnoticed,
so each got a test. All six are caught now.

**Fuzzing**, with overflow checks, one core each on a busy machine, found no failure. `run_mesh` starts a fleet
for every input and sends up to 200 messages, so its search is shallow.

| target | seconds | inputs |
| --- | --- | --- |
| `decode_message` | 120 | 17,378,708 |
| `decode_probe` | 120 | 1,490,917 |
| `decode_verdict` | 120 | 782,717 |
| `decode_control` | 120 | 507,691 |
| `run_mesh` | 240 | 3,848 |
