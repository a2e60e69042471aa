# Journal

`design/` and `measurements/` record decisions and figures as of their time. [`bugs/`](bugs/README.md) has a file for each bug.

## Design decisions

| area | file | subject |
| --- | --- | --- |
| Detection | [gaps](design/gaps.md) | one treatment of the copies that a decider lacks |
|  | [deferred-candidates](design/deferred-candidates.md) | an undecided episode is kept and retried |
|  | [aliases-and-marks](design/aliases-and-marks.md) | a witness's copies under other hosts and identities |
|  | [request-windows](design/request-windows.md) | overload creates no work |
|  | [asking-for-copies](design/asking-for-copies.md) | a decider asks flooded nodes, and no longer guesses |
|  | [awaiting-copies](design/awaiting-copies.md) | no timeout counts as "no copies", and a lag becomes visible |
|  | [flood-backups](design/flood-backups.md) | many small backups, or following the whole withheld log |
|  | [flood-filters](design/flood-filters.md) | telling a replay from a second source after a flooded node's disk is lost |
|  | [thinning](design/thinning.md) | which events of a flood an origin may withhold |
|  | [sources-by-host](design/sources-by-host.md) | two sources by host, and across two releases |
|  | [partial-views](design/partial-views.md) | how 0.2 kept a copy from passing for a second source |
|  | [counter](design/counter.md) | a score that is equal in any order of merging |
|  | [ordered-steps](design/ordered-steps.md) | distinct events for ordered steps, within a millisecond and across two releases |
|  | [marks](design/marks.md) | one event under two identities |
|  | [findings](design/findings.md) | a condition that holds without two sources |
|  | [episode-identity](design/episode-identity.md) | one id for an episode, whoever decides it |
|  | [evidence-index](design/evidence-index.md) | reading one key's facts from logs that are ordered by origin |
|  | [postings](design/postings.md) | one index entry for each entity, runs by day, and a rebuild that does not stop detection |
|  | [engine-under-the-built-in-pack](design/engine-under-the-built-in-pack.md) | the engine under caps, alternatives and nesting |
|  | [entity-records](design/entity-records.md) | one record for each entity, at a cost that does not grow with age |
|  | [ring-and-handoff](design/ring-and-handoff.md) | owners and proofs, and settlement until 0.3.1 |
|  | [summaries](design/summaries.md) | the counters from which the ring decides |
|  | [ring-switch](design/ring-switch.md) | the switch of the ring to summaries, and the removal of settlement |
|  | [summary-limits](design/summary-limits.md) | bounds on the memory of summaries and watches |
|  | [summary-costs](design/summary-costs.md) | the CPU time of live summaries |
|  | [cost-of-watches](design/cost-of-watches.md) | what a cut and a heal make the ring fetch |
|  | [second-verdicts](design/second-verdicts.md) | why an episode gets a second verdict |
|  | [cost-of-proofs](design/cost-of-proofs.md) | the bytes and CPU time of proofs and verdicts |
|  | [entry-to-index](design/entry-to-index.md) | deriving and indexing a received entry |
|  | [sides-without-holders](design/sides-without-holders.md) | leaves detect from their old evidence, without a copy of it |
|  | [aged-fleet](design/aged-fleet.md) | a new owner of a long history |
|  | [alert-storms](design/alert-storms.md) | a storm of one rule delays no other |
|  | [misbehaving-peers](design/misbehaving-peers.md) | what one compromised node can do |
| Rules | [rule-identity](design/rule-identity.md) | a rule file carries its identity |
|  | [rule-scope](design/rule-scope.md) | which earlier episodes alert after a change |
|  | [rule-matcher](design/rule-matcher.md) | the Sigma loader and the matcher |
|  | [careful-intruder](design/careful-intruder.md) | the built-in pack |
|  | [selectors-and-sweeps](design/selectors-and-sweeps.md) | selecting rules by metadata, and sweeps of one port |
|  | [evidence-of](design/evidence-of.md) | following an intruder from one alert to the next |
|  | [default-rules](design/default-rules.md) | the pack of release 0.1 |
|  | [backtest](design/backtest.md) | where a backtest runs |
|  | [pack-transfer](design/pack-transfer.md) | a pack crosses an uplink once |
| Inputs | [file-input](design/file-input.md) | a file input for which reading twice is harmless |
|  | [pam-and-service-lines](design/pam-and-service-lines.md) | whether PAM's line or the service's counts |
|  | [declared-host](design/declared-host.md) | counting the equal lines of several servers |
|  | [declared-format](design/declared-format.md) | one parser for a source, in place of guesses |
|  | [pack-parsers](design/pack-parsers.md) | a new log format without a release |
|  | [shipper-times](design/shipper-times.md) | the times, zones and identities that shippers state |
|  | [backpressure](design/backpressure.md) | slow peers, and clients that retry |
|  | [inputs](design/inputs.md) | the first choices for inputs |
|  | [counting-once](design/counting-once.md) | one attempt that writes several lines |
|  | [line-context](design/line-context.md) | lines that only their neighbours explain |
|  | [wrong-clock](design/wrong-clock.md) | lines that a wrong clock rejects |
|  | [log-parsing](design/log-parsing.md) | the speed of parsing |
|  | [ingest-profile](measurements/ingest-profile.md) | where a node's ingest time goes |
|  | [collector-cost](design/collector-cost.md) | a collector against syslog-ng, rsyslog and rsigma |
|  | [node-runtime](design/node-runtime.md) | the node's threads |
|  | [allocator](design/allocator.md) | two allocators, selected by the size of the heap |
|  | [replays-after-a-heal](design/replays-after-a-heal.md) | recognising the events that shippers send again |
|  | [assumptions-inputs-rules](design/assumptions-inputs-rules.md) | inputs and rules against their specifications |
| Console | [console-state](design/console-state.md) | cursors, ids, tombstones and deliveries |
|  | [limits-of-automatic-blocks](design/limits-of-automatic-blocks.md) | a limit counts only the blocks in force |
|  | [outputs](design/outputs.md) | what an output may call delivered |
|  | [one-sender](design/one-sender.md) | one sender for each message, among consoles and nodes |
|  | [blocks](design/blocks.md) | blocking an address on every firewall |
|  | [automatic-blocks](design/automatic-blocks.md) | a block from a verdict that every node checks |
|  | [notes-on-board](design/notes-on-board.md) | an incident's notes reach its vessel |
|  | [audit-trail](design/audit-trail.md) | the audit trail and single sign-on |
|  | [incident-export](design/incident-export.md) | an incident's archive |
|  | [entity-scan](design/entity-scan.md) | lookups without an index |
|  | [entity-lookups](design/entity-lookups.md) | asking the fleet about an entity |
|  | [alert-store](design/alert-store.md) | the alert store and its search |
|  | [console-throughput](design/console-throughput.md) | the console under the dense fleet's alerts |
| Replication | [tree](design/tree.md) | the tree that carries a site's logs |
|  | [completeness](design/completeness.md) | when an answer may claim to be complete |
|  | [substitute-servers](design/substitute-servers.md) | servers that only some peers reach |
|  | [broadcast-or-owners](design/broadcast-or-owners.md) | broadcast to the site, or send to a key's owners |
|  | [leaves](design/leaves.md) | only a site's holders store its evidence |
|  | [replication-cost](measurements/replication-cost.md) | the cost of replicating a contribution |
|  | [contribution-cost](measurements/contribution-cost.md) | that cost at the stress load |
|  | [cost-of-a-holder](design/cost-of-a-holder.md) | what a holder pays outside its index, and the speed of backlogs |
|  | [roles-follow-capability](design/roles-follow-capability.md) | a role goes to a node that can do it |
|  | [slow-roles](design/slow-roles.md) | slow nodes and congested sites give up their roles |
|  | [forwarding](design/forwarding.md) | how a leaf answers for alerts, scores and repeat summaries |
|  | [linear-membership](design/linear-membership.md) | a start without a key exchange for each pair, and a site of 1,000 that did not settle |
|  | [overload](design/overload.md) | overload must not look like failure |
|  | [split-site-heal](design/split-site-heal.md) | the heal of a split site |
|  | [verdict-relay](design/verdict-relay.md) | verdicts behind a small server |
|  | [revocation](design/revocation.md) | what a revocation keeps |
|  | [join-tokens](design/join-tokens.md) | enrolling a node with one command |
|  | [renewal](design/renewal.md) | renewing certificates through the mesh |
|  | [reload](design/reload.md) | changing inputs and outputs without a restart |
|  | [transport](design/transport.md) | the cost of QUIC on an idle node |
|  | [transport-thread](design/transport-thread.md) | a thread for a busy transport |
|  | [mirror-history](design/mirror-history.md) | postponing a new mirror's history, tried and removed |
|  | [protocol-structure](design/protocol-structure.md) | the protocol's parts |
| Uplinks | [uplink](design/uplink.md) | the uplink's bytes on real processes |
|  | [urgency](design/urgency.md) | an alert crosses the satellite once |
|  | [uplink-failover](design/uplink-failover.md) | the slowest alert when an end fails |
|  | [uplink-after-a-heal](design/uplink-after-a-heal.md) | what delayed alerts after the heal of a split vessel |
|  | [tcp-fallback](design/tcp-fallback.md) | TCP where UDP is blocked |
|  | [backlog-outlines](design/backlog-outlines.md) | which part of a backlog went first, until 0.3.1 |
|  | [previews](design/previews.md) | summaries ahead of waiting evidence, and the daily budget |
|  | [link-sharing](design/link-sharing.md) | storms and floods on a vessel's link |
|  | [congestion-control](design/congestion-control.md) | congestion control over a satellite |
|  | [slow-links](design/slow-links.md) | slow and metered links |
| Storage | [signed-formats](design/signed-formats.md) | 0.3's formats, which a 0.2.3 vessel must survive |
|  | [confirmed-deletion](design/confirmed-deletion.md) | nothing is deleted early without confirmed copies |
|  | [upgrade](design/upgrade.md) | upgrading from 0.1 |
|  | [log-store](design/log-store.md) | the WAL and the segments |
|  | [archives](design/archives.md) | old evidence on a few nodes |
|  | [disk-budget](design/disk-budget.md) | a budget that bounds the directory |
|  | [shared-disk](design/shared-disk.md) | acknowledgements of 1,000 nodes on one disk |
|  | [assumptions-storage-transport](design/assumptions-storage-transport.md) | storage, transport and outputs against their sources |
| Tests and measurements | [verification](measurements/verification.md) | each release's checks, the cost of its fixes, and unconfirmed leads |
|  | [replaced-tests](measurements/replaced-tests.md) | a review of the tests that 0.3 replaced |
|  | [widened-simulator](design/widened-simulator.md) | a simulator that reaches the known kinds of bugs |
|  | [simulation](design/simulation.md) | deterministic simulation |
|  | [simulated-faults](measurements/simulated-faults.md) | what the extended scenario found |
|  | [load-and-oracle](design/load-and-oracle.md) | the load generator and the oracle |
|  | [promise-check](measurements/promise-check.md) | a check of the promises on real processes |
|  | [benchmarks-of-age](design/benchmarks-of-age.md) | benchmarks of age, window boundaries and slow nodes |
|  | [parallel-ci](design/parallel-ci.md) | a parallel CI |
|  | [power-loss](measurements/power-loss.md) | real power loss |
|  | [soak](measurements/soak.md) | what grows in two hours |
|  | [production-at-scale](measurements/production-at-scale.md) | the production load at scale |
|  | [where-the-time-goes](measurements/where-the-time-goes.md) | an alert's latency in the whole fleet |
|  | [dense-and-wide-fleets](measurements/dense-and-wide-fleets.md) | 6,000 nodes at 10% matching, and 976 sites |
|  | [dense-fleet-0.3.5](measurements/dense-fleet-0.3.5.md) | the dense fleet on 0.3.3, 0.3.4 and 0.3.5 |
|  | [central-correlator](measurements/central-correlator.md) | against a central correlator on a satellite link |
|  | [baseline](measurements/baseline.md) | the first figures |
|  | [release-0.1-figures](measurements/release-0.1-figures.md) | the figures of release 0.1 |
|  | [release-0.2-figures](measurements/release-0.2-figures.md) | release 0.2 against 0.1 |
|  | [earlier-uplink-figures](measurements/earlier-uplink-figures.md) | the uplink, up to 0.3.2 |
|  | [earlier-outage-figures](measurements/earlier-outage-figures.md) | late alerts after an outage, up to 0.3.2 |
|  | [earlier-disk-figures](measurements/earlier-disk-figures.md) | old and full disks, up to 0.3.2 |
|  | [earlier-fleet-figures](measurements/earlier-fleet-figures.md) | latency and cost of whole fleets, up to 0.3.2 |
