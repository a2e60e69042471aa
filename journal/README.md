# Journal

Each `bug-*.md` file records one [bug](#bugs). The other files record design decisions and measurements as of their time.

## Design decisions

| area | file | subject |
| --- | --- | --- |
| Detection | [gaps](gaps.md) | one treatment of the copies that a decider lacks |
|  | [asking-for-copies](asking-for-copies.md) | a decider asks flooded nodes, and no longer guesses |
|  | [awaiting-copies](awaiting-copies.md) | no timeout counts as "no copies", and a lag becomes visible |
|  | [flood-backups](flood-backups.md) | many small backups, or following the whole withheld log |
|  | [thinning](thinning.md) | which events of a flood an origin may withhold |
|  | [sources-by-host](sources-by-host.md) | two sources by host, and across two releases |
|  | [partial-views](partial-views.md) | how 0.2 kept a copy from passing for a second source |
|  | [counter](counter.md) | a score that is equal in any order of merging |
|  | [episode-identity](episode-identity.md) | one id for an episode, whoever decides it |
|  | [evidence-index](evidence-index.md) | reading one key's facts from logs that are ordered by origin |
|  | [postings](postings.md) | one index entry for each entity, runs by day, and a rebuild that does not stop detection |
|  | [engine-under-the-built-in-pack](engine-under-the-built-in-pack.md) | the engine under caps, alternatives and nesting |
|  | [entity-records](entity-records.md) | one record for each entity, at a cost that does not grow with age |
|  | [ring-and-handoff](ring-and-handoff.md) | owners, proofs and settlement |
|  | [summaries](summaries.md) | a ring that exchanges counters, in shadow mode |
|  | [aged-fleet](aged-fleet.md) | a new owner of a long history |
|  | [alert-storms](alert-storms.md) | a storm of one rule delays no other |
|  | [misbehaving-peers](misbehaving-peers.md) | what one compromised node can do |
| Rules | [rule-identity](rule-identity.md) | a rule file carries its identity |
|  | [rule-scope](rule-scope.md) | which earlier episodes alert after a change |
|  | [rule-matcher](rule-matcher.md) | the Sigma loader and the matcher |
|  | [careful-intruder](careful-intruder.md) | the built-in pack |
|  | [selectors-and-sweeps](selectors-and-sweeps.md) | selecting rules by metadata, and sweeps of one port |
|  | [default-rules](default-rules.md) | the pack of release 0.1 |
|  | [backtest](backtest.md) | where a backtest runs |
|  | [pack-transfer](pack-transfer.md) | a pack crosses an uplink once |
| Inputs | [file-input](file-input.md) | a file input for which reading twice is harmless |
|  | [declared-host](declared-host.md) | counting the equal lines of several servers |
|  | [declared-format](declared-format.md) | one parser for a source, in place of guesses |
|  | [pack-parsers](pack-parsers.md) | a new log format without a release |
|  | [shipper-times](shipper-times.md) | the times, zones and identities that shippers state |
|  | [backpressure](backpressure.md) | slow peers, and clients that retry |
|  | [inputs](inputs.md) | the first choices for inputs |
|  | [counting-once](counting-once.md) | one attempt that writes several lines |
|  | [line-context](line-context.md) | lines that only their neighbours explain |
|  | [wrong-clock](wrong-clock.md) | lines that a wrong clock rejects |
|  | [log-parsing](log-parsing.md) | the speed of parsing |
|  | [ingest-profile](ingest-profile.md) | where a node's ingest time goes |
|  | [collector-cost](collector-cost.md) | a collector against syslog-ng, rsyslog and rsigma |
|  | [node-runtime](node-runtime.md) | the node's threads |
|  | [assumptions-inputs-rules](assumptions-inputs-rules.md) | inputs and rules against their specifications |
| Console | [console-state](console-state.md) | cursors, ids, tombstones and deliveries |
|  | [outputs](outputs.md) | what an output may call delivered |
|  | [entity-scan](entity-scan.md) | lookups without an index |
|  | [entity-lookups](entity-lookups.md) | asking the fleet about an entity |
|  | [alert-store](alert-store.md) | the alert store and its search |
| Replication | [tree](tree.md) | the tree that carries a site's logs |
|  | [broadcast-or-owners](broadcast-or-owners.md) | broadcast to the site, or send to a key's owners |
|  | [replication-cost](replication-cost.md) | the cost of replicating a contribution |
|  | [contribution-cost](contribution-cost.md) | that cost at the stress load |
|  | [cost-of-a-holder](cost-of-a-holder.md) | what a holder pays outside its index, and the speed of backlogs |
|  | [roles-follow-capability](roles-follow-capability.md) | a role goes to a node that can do it |
|  | [slow-roles](slow-roles.md) | slow nodes and congested sites give up their roles |
|  | [linear-membership](linear-membership.md) | a start without a key exchange for each pair, and a site of 1,000 that did not settle |
|  | [overload](overload.md) | overload must not look like failure |
|  | [split-site-heal](split-site-heal.md) | the heal of a split site |
|  | [verdict-relay](verdict-relay.md) | verdicts behind a small server |
|  | [revocation](revocation.md) | what a revocation keeps |
|  | [join-tokens](join-tokens.md) | enrolling a node with one command |
|  | [transport](transport.md) | the cost of QUIC on an idle node |
|  | [protocol-structure](protocol-structure.md) | the protocol's parts |
| Uplinks | [uplink](uplink.md) | the uplink's bytes on real processes |
|  | [urgency](urgency.md) | an alert crosses the satellite once |
|  | [uplink-failover](uplink-failover.md) | the slowest alert when an end fails |
|  | [backlog-outlines](backlog-outlines.md) | which part of a backlog goes first |
|  | [link-sharing](link-sharing.md) | storms and floods on a vessel's link |
|  | [congestion-control](congestion-control.md) | congestion control over a satellite |
|  | [slow-links](slow-links.md) | slow and metered links |
| Storage | [signed-formats](signed-formats.md) | 0.3's formats, which a 0.2.3 vessel must survive |
|  | [upgrade](upgrade.md) | upgrading from 0.1 |
|  | [log-store](log-store.md) | the WAL and the segments |
|  | [archives](archives.md) | old evidence on a few nodes |
|  | [disk-budget](disk-budget.md) | a budget that bounds the directory |
|  | [shared-disk](shared-disk.md) | acknowledgements of 1,000 nodes on one disk |
|  | [assumptions-storage-transport](assumptions-storage-transport.md) | storage, transport and outputs against their sources |
| Tests and measurements | [verification](verification.md) | each release's checks, the cost of its fixes, and unconfirmed leads |
|  | [replaced-tests](replaced-tests.md) | a review of the tests that 0.3 replaced |
|  | [widened-simulator](widened-simulator.md) | a simulator that reaches the known kinds of bugs |
|  | [simulation](simulation.md) | deterministic simulation |
|  | [simulated-faults](simulated-faults.md) | what the extended scenario found |
|  | [load-and-oracle](load-and-oracle.md) | the load generator and the oracle |
|  | [promise-check](promise-check.md) | a check of the promises on real processes |
|  | [benchmarks-of-age](benchmarks-of-age.md) | benchmarks of age, window boundaries and slow nodes |
|  | [parallel-ci](parallel-ci.md) | a parallel CI |
|  | [power-loss](power-loss.md) | real power loss |
|  | [soak](soak.md) | what grows in two hours |
|  | [production-at-scale](production-at-scale.md) | the production load at scale |
|  | [where-the-time-goes](where-the-time-goes.md) | an alert's latency in the whole fleet |
|  | [baseline](baseline.md) | the first figures |
|  | [release-0.1-figures](release-0.1-figures.md) | the figures of release 0.1 |
|  | [release-0.2-figures](release-0.2-figures.md) | release 0.2 against 0.1 |

## Bugs

| entries | fixed | limit | partly fixed | open | total |
| --- | --- | --- | --- | --- | --- |
| all | 399 | 42 | 19 | 10 | 470 |
| open or partly fixed in release 0.2.3 | 47 | 41 | 11 | 1 | 100 |
| added since | 28 | 1 | 7 | 9 | 45 |

The [known issues](../docs/known-issues.md) say what a user still sees of the open and partly fixed ones.

- **Ids:** T was found by a tester, K was known in release 0.1, J and P were admitted in the journal or the documents, and U concerns
  the first attempt at release 0.2. N was found in release 0.2.3 or during the work on 0.3, and S by the simulator. A lead came from reading the code. All testers were models.
- **Classes:** L loses confirmed data or an alert, W is a wrong answer, S is security, H is a crash or hang, and P is another broken promise.
- **States:** an entry is a *limit* if, for all that remains of it, two histories with equal inputs need different results. Many of those are fixed
  in their other cases, or for an input that declares its host or format. The [guarantees](../docs/guarantees.md#limits-without-a-fix) list them.
- **Tests:** the table names the first one, and the bug's file names all. A test after "fails" asserts the correct behaviour, and is
  marked `#[should_panic]` with the message of that one assertion. A fix removes the mark. Every test with that mark is in this table.

| id | bug | class | state | test | cost of the fix |
| --- | --- | --- | --- | --- | --- |
| [T1](bug-T1-oversized-verdict.md) | a verdict over 96 KiB is dropped | L | fixed | `an_episode_of_the_largest_entries_has_a_verified_alert` | format version 2 gains the rule summary. Every process keeps each large rule that it has known, compressed |
| [T2](bug-T2-short-timespan-backlog.md) | old logs under one-minute rules stop all detection | H | fixed | `old_facts_add_no_candidate_to_a_long_queue_and_are_not_committed_until_evaluated` | none known |
| [T3](bug-T3-rate-cap-outage.md) | an outage builds up a pacer debt that blocks a capped uplink | H | fixed | `unanswered_dials_above_the_rate_cap_do_not_block_the_link_after_an_outage` | none known |
| [T4](bug-T4-incomplete-handshakes.md) | unfinished handshakes lock new peers out | S | fixed | `incomplete_handshakes_neither_exclude_nor_evict_a_peer_nor_use_its_rate_cap` | a node may hold 2,048 unfinished handshakes beside its 2,048 connections. Answers to callers that are not yet authenticated do not count toward `max_wan_kbit_s` |
| [T5](bug-T5-candidate-backlog.md) | a burst of episodes makes proof handling quadratic | H | fixed | `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule` | none known |
| [T6](bug-T6-connection-memory.md) | thousands of busy syslog clients exhaust the memory | H | fixed | `the_buffers_of_many_busy_clients_have_a_bounded_total` | beyond 64 busy connections of one input, the others read 4 KiB at a time |
| [T7](bug-T7-many-file-inputs.md) | 520 file inputs exhaust the blocking pool | H | fixed | `more_file_inputs_than_blocking_threads_are_all_read` | none known |
| [T8](bug-T8-nested-backlog.md) | a day's backlog under a nested rule stalls a site | H | fixed | `a_backlog_under_a_short_outer_timespan_is_read_a_few_times` | none known |
| [T9](bug-T9-nested-groups.md) | many inner groups keep every node busy | H | fixed | `a_costly_search_that_finds_nothing_is_not_repeated_for_each_event` | the alert of a key whose last search was costly and found nothing waits up to 2 s |
| [T10](bug-T10-hot-key-stall.md) | a score query or a login of a scanner blocks the event loop | H | fixed | `a_score_query_keeps_to_the_read_budget` | score queries of over 65,536 facts take turns, and read their first slice twice |
| [T11](bug-T11-line-fetch-blocks-uplink.md) | fetching log lines delays a vessel's alerts, and calls its nodes unreachable | W | fixed | `lines_cross_an_uplink_behind_live_traffic_and_may_take_long` | a large request takes as long as the link needs. An origin scans its lines once for each page of 16 KiB |
| [T12](bug-T12-many-correlations.md) | hundreds of correlations delay late cross-site alerts, and a short half-life disables thinning | P | fixed | `a_scan_of_many_rules_with_few_facts_needs_few_calls` | none known |
| [T13](bug-T13-settled-without-mirrors.md) | the ring settles while a vessel's three mirrors are down | L | fixed | `an_episode_is_found_after_its_other_part_settled_without_the_mirrors_of_a_vessel` | format and protocol change. A holder logs one small entry after each change of the holders. It serves no round in its first 30 s or with a failing disk. After the fault, owners load the returning site's whole history once |
| [T14](bug-T14-full-disk-expiry.md) | expiry on a full disk unlinks unsynced chunks | L | fixed | `expiry_on_a_full_disk_keeps_unexpired_chunks_and_reports_no_damage` | on a full disk, a segment stays until its last chunk has expired |
| [T15](bug-T15-unsynced-delivery.md) | a verdict counts as delivered once it is in the console's memory | L | fixed | `a_verdict_that_a_console_has_not_committed_does_not_expire` | format and protocol change: at most one receipt an hour for each site and holder |
| [T16](bug-T16-unlisted-sites.md) | two ports that do not list each other settle the two halves of an episode | L | fixed | `two_ports_that_settled_before_they_met_find_their_shared_episode` | format change: 5 bytes for each shore site in a settlement. A fleet that doubles its shore sites within a retention period evaluates its history once more |
| [T17](bug-T17-mixed-retention.md) | a shorter `retention_days` at one port discards the backlogs that pass through it | L | fixed | `a_port_with_a_short_retention_period_relays_and_evaluates_the_backlogs_of_other_sites` | protocol change. A shore node that has links to other sites may keep more than its own `retention_days` |
| [T18](bug-T18-lost-notice.md) | a vessel never lists an alert whose notice was lost | L | fixed | `a_vessel_lists_the_alerts_whose_notices_were_lost_with_its_mirrors` | protocol change: about 40 bytes ashore for each alert and vessel. A new first holder reads its site's verdicts once, 512 a second |
| [T19](bug-T19-expired-reupload.md) | a restarted mirror downloads again what its budget had deleted | P | fixed | `a_restarted_mirror_does_not_ask_again_for_what_its_budget_has_deleted` | one more stored state value |
| [T20](bug-T20-read-error.md) | a read error drops chunks until the next restart | L | fixed | `a_backlog_is_uploaded_after_a_read_error` | while chunks are unreadable, score queries and feed scans wait for up to 30 s, the node ranks last after 5 s, and verdicts do not expire |
| [T21](bug-T21-read-error-replaces-store.md) | a transient read error replaces an intact alert store | L | fixed | `no_failed_read_of_a_start_or_a_commit_replaces_the_database` | none known |
| [T22](bug-T22-certificate-frame.md) | a damaged certificate frame keeps a log off the shore | L | fixed | `a_node_without_peers_replaces_the_lost_certificate_of_its_own_log` | none known |
| [T23](bug-T23-mirror-repair.md) | a mirror never fetches a corrupt chunk again | L | fixed | `a_mirror_fetches_a_damaged_chunk_again_on_its_open_uplink` | none known |
| [T24](bug-T24-missing-segment.md) | a missing segment, or damage in the last batch, is not reported | P | fixed | `a_missing_or_emptied_file_is_counted_once` | none known |
| [T25](bug-T25-boot-clock.md) | a vessel that boots 30 days ahead deletes its acknowledged evidence | L | fixed | `a_cut_off_vessel_whose_clocks_are_a_month_ahead_keeps_its_evidence` | protocol change. The time for which a site was switched off delays its expiry until it next meets another site or a console |
| [T26](bug-T26-slow-boot-clock.md) | a node that starts before its clock is set never expires anything | H | fixed | `a_node_whose_clock_is_set_after_its_start_expires_evidence` | none known |
| [T27](bug-T27-future-rule-pack.md) | a pack from a clock that is ahead blocks every later one | H | fixed | `a_pack_dated_in_the_future_is_refused_from_a_client_and_can_be_replaced` | a server whose clock is over a minute behind the operator's refuses a pack. `GET /v1/control/rules` has a new optional header |
| [T28](bug-T28-minority-replaces-site.md) | a retired or isolated node replaces its site's servers | L | fixed | `a_node_that_has_lost_its_site_hides_no_alert_of_the_others` | one more byte in a server list. While only a minority of a site answers, each delegate and console dials one more of its addresses every 1.5 s |
| [T29](bug-T29-revoked-gateways.md) | revoking a vessel's gateway and standby cuts the vessel off | L | fixed | `a_vessel_whose_gateway_and_standby_are_revoked_excludes_both_and_delivers_alerts` | none known |
| [T30](bug-T30-uplink-at-isolated-port.md) | a vessel keeps its uplink at a port that has lost the shore | L | fixed | `a_vessel_leaves_a_port_that_has_lost_the_rest_of_the_shore` | one more change of uplink when a mirror's site loses or regains the shore majority |
| [T31](bug-T31-expired-root.md) | no node becomes ready after a port's first node has expired | H | fixed | `nodes_become_ready_after_the_root_of_their_port_has_expired` | none known |
| [T32](bug-T32-retired-port.md) | a port that is retired during an outage never delivers its alerts and evidence | L | fixed | `a_port_that_is_retired_while_cut_off_delivers_its_alerts_and_evidence` | none known |
| [T33](bug-T33-full-decider.md) | with the console down, one site's full disk hides alerts between two healthy sites | P | fixed | `the_sites_of_an_episode_serve_it_if_its_decider_cannot_sync` | such an alert is served about 2.5 s later than usual |
| [T34](bug-T34-repeated-revocation.md) | a second revocation of a key voids what the first kept | L | fixed | `repeated_revocations_retain_their_union_in_any_order` | none known |
| [T35](bug-T35-operator-revokes-own-key.md) | an operator's revocation of its own key stays on one server | S | fixed | `an_operator_s_revocation_of_its_own_key_reaches_every_host` | none known |
| [T36](bug-T36-revocation-after-wipe.md) | a revocation at a console that was just wiped destroys alerts | L | fixed | `a_cut_off_vessel_delivers_the_alerts_and_evidence_of_its_revoked_node` | the three `GET /v1/control/` routes wait for a peer for up to 4.5 s after a start |
| [T37](bug-T37-voided-ring-owner.md) | the settled episodes of a voided ring owner are never decided again | L | fixed | `a_voided_owner_s_settled_episodes_are_decided_again` | after each `--void-history` the ring loads and evaluates the whole retention period once. Settlement logs have one more kind of entry |
| [T38](bug-T38-voided-copies.md) | a voided node's copies go on hiding attacks | L | fixed | `copies_at_a_voided_node_hide_no_attack` | when a site's revoked evidence changes, each of its nodes reads its whole index once, in the background |
| [T39](bug-T39-voided-operator.md) | a voided operator's revocations apply on some nodes only | S | fixed | `a_revoked_operator_s_revocations_apply_only_if_retained_in_any_order` | a server with an empty disk answers 503 to `GET /v1/control/revocations`, and refuses to revoke an operator, until it has reached a peer. A revoked operator's key can make each node store 256 revocations of 8 KiB, if a node relays them |
| [T40](bug-T40-revoked-server.md) | a revoked server confirms commands that never leave it | S | limit | `a_revoked_server_refuses_commands` | a command waits for up to 5 s until a peer has it |
| [T41](bug-T41-revoked-history-upload.md) | a revoked node's history is uploaded at every reconnect | P | fixed | `a_reconnect_does_not_upload_voided_evidence_again` | none known |
| [T42](bug-T42-expired-site-authority.md) | an expired site authority issues an expired certificate | P | fixed | `an_expired_site_authority_issues_nothing_and_changes_no_file` | none known |
| [T43](bug-T43-sshd-truncation.md) | a truncated sshd line blames an address in the user name | S | limit | `an_sshd_line_that_a_relay_cuts_at_256_bytes_names_no_forged_address` | a login attempt with an invalid name of over 64 characters gives no evidence against its address |
| [T44](bug-T44-client-text-chooses-format.md) | a client's text chooses the log format | S | limit | `a_source_gives_no_evidence_after_an_nginx_entry_and_is_named` | an undeclared source that contains nginx's error log gives no evidence, even of real failed logins |
| [T45](bug-T45-inherited-withheld-log.md) | replacement hardware signs the withheld events of the old data directory | W | fixed | `a_replacement_node_signs_nothing_from_an_inherited_withheld_log` | what the old name had withheld and not yet released is never published |
| [T46](bug-T46-escaped-user-names.md) | accounts with escaped bytes become one user | W | fixed | `escaped_bytes_of_a_user_name_are_decoded` | none known |
| [T47](bug-T47-shipper-restart.md) | a restarted shipper doubles its evidence | W | fixed | `a_record_that_a_restarted_shipper_reads_again_keeps_its_identity` | JSON events that differ only in a shipper's own fields are one event |
| [T48](bug-T48-expired-originals.md) | originals expire before their copies, and a replaced disk raises false alerts | W | fixed | `copies_that_outlive_their_originals_are_no_second_source` | an episode with two sources only by node is no longer decided once its evidence is older than its site's retention period plus the rule's timespan |
| [T49](bug-T49-partial-lines.md) | half a line blames another address, and 22.0 is not 22 | W | limit | `a_partial_line_blames_nobody_and_counts_once_when_it_is_complete` | a sender that omits the delimiter of its only or last message gets no event for it |
| [T50](bug-T50-equal-lines-of-several-servers.md) | equal lines of several servers count as one event | W | limit | `equal_lines_in_the_files_of_two_web_servers_are_two_events` | one more field in each observation of a declared input. A wrong declaration counts a copy as an event |
| [T51](bug-T51-rsyslog-queue.md) | the printed rsyslog configuration discards messages in an outage | L | fixed | `rsyslog_keeps_logging_while_the_node_answers_no_message` | rsyslog writes every message to its disk queue |
| [T52](bug-T52-rsyslog-restart.md) | an rsyslog restart during an outage loses messages | L | limit | `a_file_that_rsyslog_writes_loses_nothing_if_both_are_killed` | a node with a failing disk refuses RELP sessions |
| [T53](bug-T53-missed-rotations.md) | a stalled node or a symbolic link misses a rotated file | L | fixed | `rotations_between_two_polls_lose_no_file` | none known |
| [T54](bug-T54-nested-json.md) | JSON inside a journal entry or an envelope scores 0 | W | fixed | `a_json_record_is_recognised_inside_a_journal_entry_and_nested_wrappers` | none known |
| [T55](bug-T55-send-shift.md) | `hmesh send --shift` sends nothing or half, and exits 0 | W | fixed | `a_shift_keeps_a_log_without_years_contiguous_and_refuses_a_pipe` | none known |
| [T56](bug-T56-octet-count-without-priority.md) | octet-counted syslog without a priority gives no evidence | W | fixed | `an_octet_count_may_precede_a_timestamp` | none known |
| [T57](bug-T57-nested-rules.md) | nested rules give false and missed alerts | W | fixed | `no_event_that_an_inner_match_needs_serves_a_later_step_of_its_millisecond` | a match reserves all shared events of its millisecond, even if fewer would do, so a burst within one millisecond needs one more event for the next step. A chain has one such match in a millisecond |
| [T58](bug-T58-field-mapping-and-rule-scope.md) | standard field names, a misplaced `group-by`, empty values and a filter's `logsource` | W | fixed | `a_standard_name_matches_the_normalized_value_and_the_native_one` | none known |
| [T59](bug-T59-time-modifiers-and-values.md) | time modifiers test the wrong time, and three values match wrongly | W | fixed | `time_parts_come_from_the_event_time_in_every_accepted_format` | `field: null` scans the event's field names when the field is missing |
| [T60](bug-T60-store-id-after-rollback.md) | a restored disk reuses sequence numbers under one store_id | L | fixed | `a_rollback_that_keeps_the_inodes_refuses_the_cursors_that_it_has_lost` | a row of about 20 bytes for each alert. `store_id` still changes at a reboot or a step of the clock, for clients that use `after` |
| [T61](bug-T61-verification-reopens-incident.md) | verifying a sampled alert reopens its closed incident | W | fixed | `the_verification_of_an_alert_reopens_nothing` | none known |
| [T62](bug-T62-failing-alerts-block-output.md) | alerts that a receiver fails on block the others | H | fixed | `alerts_that_fail_promptly_or_slowly_block_no_other` | a receiver that answers 5xx without `Retry-After` gets each new alert once, without a pause, and up to four retries a second. After a failure that took over 1 s, up to 63 first attempts run at once |
| [T63, J8](bug-T63-large-proofs.md) | `hmesh verify` refuses large proofs, and one of a single timestamp is never verified | W | fixed | `a_large_witness_with_one_timestamp_is_verified_and_exported_in_full` | a proof request has a new field. A console stores the whole proof of a large alert, up to 256 MiB; a larger proof keeps only the sample, and a witness of over 2 million facts stays unverified |
| [T64](bug-T64-false-line-statuses.md) | lines that a node holds are reported as not kept, or as unreachable | W | fixed | `lines_come_in_pages_and_an_overloaded_store_denies_none` | none known |
| [T65](bug-T65-ready-before-catching-up.md) | an empty console says that it is ready, and a restarted node serves a low score | W | fixed | `an_empty_console_is_ready_only_once_it_has_caught_up` | none known |
| [T66](bug-T66-paused-minority.md) | a node that was paused during a cut decides on its old view | W | fixed | `a_paused_member_s_late_answer_makes_no_majority` | none known |
| [T67](bug-T67-long-poll-after-full-disk.md) | after a full disk, a long poll sleeps through stored alerts | W | fixed | `a_commit_after_a_full_disk_wakes_the_waiting_requests` | none known |
| [T67](bug-T67-no-events-rule.md) | `HmeshNoEvents` never fires for a node that has had no event | W | fixed | `accepted_events_are_exported_before_the_first_one` | none known |
| [T68, J7](bug-T68-withdrawal-reaches-no-output.md) | a withdrawal never reaches an output | W | fixed | `a_withdrawal_is_queued_although_the_console_has_lost_its_disk` | one more commit before a batch with an unverified alert, and an annotation of a few kB for each such alert |
| [T69](bug-T69-skipped-pack-loses-episodes.md) | two publications during one outage lose the cut-off site's site-local episodes | L | fixed | `a_port_that_skips_a_pack_applies_its_changes_since_that_publication` | `lineage.json` grows by 14 bytes for each publication and each change of a correlation. Index checkpoints of earlier 0.2 builds are rebuilt |
| [T70](bug-T70-withheld-deleted-before-pack.md) | a cut-off site deletes withheld events that a later pack needs | L | limit | `a_node_whose_budget_is_nearly_used_reports_the_deleted_events_that_a_late_pack_needs` | a flooded node keeps its withheld events for the retention period, within 75% of its disk budget |
| [T71](bug-T71-rollback-forgets-renames.md) | publishing a former pack again loses a renamed rule's evidence, and repeats its alerts | L, W | fixed | `a_rule_keeps_its_original_name_through_a_removal_or_a_rollback` | the generated `lineage.json` keeps the last 4,096 removed rules, at about 150 bytes each |
| [T72](bug-T72-flood-hides-inner-matches.md) | thinning hides the episode of an outer rule that counts an inner one's matches | L | fixed | `repeated_events_of_one_inner_episode_count_once` | none known |
| [T73, T100](bug-T73-verify-after-rename.md) | `hmesh verify` refuses the proofs of a renamed rule | W | fixed | `a_stamped_directory_verifies_a_proof_under_a_renamed_large_rule` | an exported proof includes its signed pack |
| [T74, T96](bug-T74-emptied-vessel-site-local-episodes.md) | a vessel that loses every disk misses its site-local episodes | L | fixed | `a_vessel_that_loses_every_disk_keeps_its_site_local_episodes` | ring owners also index the facts of vessels' site-local keys. A refill sends the retention period's evidence and verdicts down the satellite link, and `/v1/score` answers 503 meanwhile. `RequestRefill` is a new message, which 0.2.0 skips |
| [T75](bug-T75-new-disks-drop-earlier-episodes.md) | ring owners with new disks drop by-node episodes from before a rule's last change | L | fixed | `owners_with_new_disks_decide_episodes_by_node_from_before_the_last_change` | none known |
| [T76](bug-T76-interrupted-backlog.md) | an interrupted backlog makes one host two sources | W | limit | `an_episode_of_one_host_alerts_although_its_site_never_returns` | a witness by node costs the ring a request to each of its sites, and to a vessel itself during its backlog |
| [T77](bug-T77-redundant-pair-race.md) | one host alerts when the collector that missed events gets the last one first | W | limit | `an_alert_is_marked_if_the_copy_of_its_last_event_follows_the_decision` | an alert whose events all name one host comes about 1 s later |
| [T78](bug-T78-removed-rule-leaves-sample-unverified.md) | a sampled alert cannot be verified once its rule has left the pack | P | fixed | `a_sample_is_completed_after_its_rule_has_left_the_pack` | a new proof query. For each such alert, a holder of each site reads the segments of the alert's period; not measured. The alert is verified after 30 s instead of 10 s |
| [T79, T573, T574](bug-T79-flood-hides-host-with-same-label.md) | a flood hides an attack on another host with the same first label, or with an address | L | fixed | `a_flood_hides_no_event_of_another_node` | one round trip to the flooded node before the verdict |
| [T79b](bug-T79b-value-sum-lines.md) | the original lines of a `value_sum` alert are reported as not kept | W | fixed | `the_evidence_of_a_sum_has_the_fingerprints_of_its_lines` | none known |
| [T80](bug-T80-relay-renames-host.md) | one host that logs to two collectors raises an alert when a relay changes its host | W | fixed | `copies_of_withheld_events_are_no_second_source` | one round trip to the flooded node before the verdict, also for a witness of two hosts |
| [T81](bug-T81-expired-mute.md) | a mute that has ended hides later alerts about earlier events | L | fixed | `a_mute_that_has_ended_covers_only_the_events_of_its_period` | none known |
| [T82](bug-T82-watchlist-filled-by-alerts.md) | entities with alerts push a one-source attacker off the watchlist | W | fixed | `the_watchlist_lists_an_entity_behind_hundreds_that_have_alerts` | protocol: the lookup carries up to 5 bytes for each key of the 2,560 newest incidents |
| [T83, T99](bug-T83-rename-undoes-triage.md) | renaming a rule reopens closed incidents and ends mutes | W | fixed | `a_mute_follows_its_rule_through_renames` | the API has the optional fields `original_rule` and `original_detection_rules` |
| [T84](bug-T84-refill-sends-muted-alerts.md) | a refilled console sends muted alerts to its outputs | W | fixed | `a_mute_and_its_end_apply_to_the_alerts_that_arrived_first` | after a console's start, new alerts wait for the outputs until the annotations have arrived, for at most 10 s |
| [T85](bug-T85-merge-opens-acknowledged-incident.md) | an acknowledged incident opens when it joins a closed one | W | fixed | `an_acknowledged_incident_keeps_its_state_when_it_joins_a_closed_one` | none known |
| [T86](bug-T86-triage-of-long-incident.md) | a refill loses the triage of an incident that outlasts the retention period | L | fixed | `an_annotation_applies_without_the_alerts_that_have_expired` | none known |
| [T87](bug-T87-repeat-summary-of-another-log.md) | `last message repeated` multiplies another log's line | W | fixed | `a_repeat_summary_applies_only_to_its_own_file_and_sender` | none known |
| [T88](bug-T88-repeat-summary-beside-full-copy.md) | attempts count twice if only one path reduces repeated messages | W | partly fixed | `full_copies_add_nothing_to_an_earlier_repeat_summary_that_its_input_ignores`; fails: `full_copies_add_nothing_to_an_earlier_repeat_summary` | with the default, each summary makes up to two reads of 2,048 facts of one key. With `ignore`, the repeats are lost if no other path has them |
| [T89](bug-T89-otlp-invalid-record.md) | one invalid OTLP record discards the request | L | fixed | `an_invalid_record_loses_no_other` | none known |
| [T90](bug-T90-parsed-envelopes.md) | lines that a shipper has parsed count twice or not at all | W | fixed | `a_line_whose_header_a_shipper_has_parsed_equals_the_raw_line` | none known |
| [T91](bug-T91-otlp-attributes.md) | OTLP drops the attributes of an ECS body | W | fixed | `attributes_and_the_observed_time_leave_the_identity_of_a_body_unchanged` | none known |
| [T92](bug-T92-bind-update-and-numeric-host.md) | BIND's denied update is a zone transfer, and the host `2041` is a year | W | fixed | `a_denied_dynamic_update_is_no_lookup` | none known |
| [T93](bug-T93-console-leads.md) | log text matches search filters, reaches the terminal, and shows another entity's lines | W | fixed | `log_text_cannot_match_a_filter` | about 11 bytes for each stored line, and a second request for lines that are missing or that 0.2.0 stored |
| [T94](bug-T94-bulk-close-unseen-alert.md) | a bulk close closes an alert that arrived after the selection | W | fixed | `crates/hmesh-alerts/web/tests/triage.test.js`: `a bulk close leaves an incident open that gained an alert after the selection` | none known |
| [T95](bug-T95-stale-server-forgets-renames.md) | a rollback, or a publication at a cut-off server, forgets renames | L, W | fixed | `events_under_a_reused_name_count_for_no_other_rule` | `rules publish` writes to the rule files, and waits 5 s at a server that is cut off |
| [T97](bug-T97-upgrade-ignores-site-local.md) | evidence of 0.1 ignores a `site-local` that is published after the upgrade | W, L | fixed | `evidence_of_release_0_1_follows_a_later_site_local` | one allocation for each entry of 0.1 that is read |
| [T98](bug-T98-resent-line-after-upgrade.md) | a line that is sent again after the upgrade counts twice if 0.2 reads another time in it | W | partly fixed | `a_fortigate_line_and_a_bind_lookup_have_one_time_on_every_node`; no failing test | the workaround of 0.2.1 is deleted, with its file `upgrade-time` |
| [T101](bug-T101-two-authorities-issue-one-name.md) | two authorities issue one name, and its two nodes count as one source | L | fixed | `two_keys_with_one_name_are_two_sources` | one lookup for each piece of the own site's evidence, and the certificates of its logs are read at the start; not measured. No format change |
| [T102](bug-T102-retired-site-missing-from-lookups.md) | the entity page and the backtest omit a retired site's evidence | W | fixed | `a_retired_sites_evidence_stays_in_lookups_and_backtests` | `/v1/fleet` has a new field, `retired_sites` |
| [T103](bug-T103-settled-under-losing-pack.md) | evidence that settled under a losing pack is never evaluated under the winning one | L | fixed | `evidence_that_settled_under_a_losing_pack_is_evaluated_under_the_winning_one` | a holder that lacks the newest pack also takes that pack's settlements for outdated, until it has the pack |
| [T110](bug-T110-readable-data-files.md) | two files of the data directory are readable by everyone | S | fixed | `a_replaced_file_is_private_to_its_owner` | none known |
| [T111](bug-T111-urgent-copy-behind-lost-packet.md) | one lost datagram can delay several of a vessel's alerts by a second | P | fixed | `the_p99_of_attacks_that_involve_a_vessel_is_below_one_round_trip` | urgent fragments cross an uncongested uplink three times instead of twice. With all fixes, a vessel under four attacks a second sends 124 kbit/s instead of 98 ([verification](verification.md)) |
| [T112](bug-T112-closed-minority-keeps-site-live.md) | a minority that nobody can dial keeps its site live | L | fixed | `a_minority_without_an_open_node_is_served_by_its_mirrors` | none known |
| [T120](bug-T120-late-alerts-after-faults-at-heal.md) | late alerts miss the promise check's deadline when a vessel's uplink fails during its backlog | P | fixed | `a_gateway_that_resumes_does_not_repeat_the_upload_of_its_successor` | none known |
| [T140](bug-T140-unsigned-entry-blocks-settlement.md) | a departed vessel's unsigned entry stops all settlement | P | fixed | `an_unsigned_entry_of_a_departed_vessel_holds_up_no_settlement` | none known |
| [T150](bug-T150-retargeted-link.md) | a symbolic link that moves twice loses the middle file | L | fixed | `a_symbolic_link_that_moves_twice_between_polls_loses_no_file` | one optional field in the file of offsets |
| [T151](bug-T151-nginx-access-lines.md) | access lines after an nginx error entry give no evidence | W | limit | `a_declared_source_counts_its_own_format_after_any_entry` | an undeclared file with both of nginx's logs gives no evidence, and is reported as `nginx_error_log` |
| [T152](bug-T152-compressed-rotation-read-again.md) | a rotation that is compressed at once is read again | W | fixed | `the_compressed_copy_of_an_open_file_is_not_read_again` | a new rotation is decompressed once or twice for each open rotation of its log; not measured |
| [T153](bug-T153-cisco-origin-and-uptime.md) | Cisco IOS lines with an origin id and an uptime give no evidence | W | fixed | `a_cisco_header_may_have_an_origin_and_an_uptime` | none known |
| [T154](bug-T154-numeric-account.md) | a numeric account after a domain is decoded as an escape | W | fixed | `an_account_that_looks_like_another_format_s_escape_is_not_decoded` | none known |
| [T155](bug-T155-stalled-clients.md) | 64 stalled clients block every other long message | H | fixed | `stalled_clients_do_not_block_a_long_message` | up to 64 MiB more for each input; beyond that, a stalled client is disconnected |
| [T156](bug-T156-relay-copies.md) | two relays' copies of one event count twice in one session | W | fixed | `copies_in_one_connection_count_once_whatever_header_a_relay_wrote` | reopens the part of T50, J10 and U5 that had been fixed |
| [T165](bug-T165-retention-known-only-from-links.md) | ports with a short `retention_days` lose the vessels' older episodes | L | fixed | `ports_with_a_short_retention_period_evaluate_the_backlogs_of_two_vessels` | 5 more bytes in a site status |
| [T166](bug-T166-uplink-leaves-the-console.md) | a vessel leaves the only port that reaches the console | L | fixed | `a_vessel_keeps_the_only_port_that_reaches_the_console` | a server announces its list again when it gains its first or loses its last link to a console. The other side then waits for the heal ([T211](bug-T211-vessel-serves-one-side.md)) |
| [T167](bug-T167-console-confirms-own-site.md) | a console confirms its own site's wrong clock | L | fixed | `a_console_does_not_confirm_the_clock_of_its_own_site` | a fleet of one site, console included, expires data only after a node has run for a whole retention period |
| [T168](bug-T168-settlement-under-clock-skew.md) | T13 returns if the mirrors' clocks were ahead of their successors' | L | fixed | `an_episode_is_found_after_a_settlement_without_mirrors_whose_clocks_were_ahead` | an evaluation grows by one range for each settlement log with an inventory. An inventory that arrives late voids the evaluations that were written without it, and their entries are evaluated again. Neither was measured |
| [T169](bug-T169-emptied-vessel-lacks-alert.md) | an emptied vessel does not list an alert that only the ring could decide | P | fixed | `an_emptied_vessel_lists_the_alert_of_its_own_evidence` | as T74 |
| [T180](bug-T180-repeated-revocation-of-0.1.md) | repeating a revocation of release 0.1 voids the history that it kept | L | fixed | `repeating_a_revocation_of_release_0_1_keeps_what_it_retained_in_any_order` | none known |
| [T181](bug-T181-failed-alerts-starve.md) | alerts that failed once are never retried while new alerts keep arriving | H | fixed | `failed_and_refused_alerts_are_retried_while_new_ones_keep_arriving` | while both are waiting, new alerts share the output's time with retries |
| [T182](bug-T182-revocations-on-cut-off-vessel.md) | a revoked operator's revocations on a cut-off vessel stay in force after the heal | S | fixed | `revoking_an_operator_undoes_its_revocations_of_every_peer_of_a_cut_off_vessel` | a revoked peer's connection stays open for up to 5 s, without a link. A revoked vessel node that keeps running dials the shore every 5 minutes, about 2 MB a day (computed) |
| [T183](bug-T183-later-close-loses.md) | a later close loses to an earlier acknowledgement from another console | W | fixed | `a_close_ends_an_earlier_acknowledgement_that_its_console_had_not_received` | a close stores one more alert id for each earlier state annotation of its incident |
| [T184](bug-T184-refill-reopens-incident-closed-twice.md) | a refill reopens a long incident that was closed twice | W | fixed | `a_second_close_applies_without_the_alerts_that_have_expired` | a repeated close stores the incident's sites and detection rules again |
| [T195](bug-T195-one-host-witness-hides-attack.md) | an unreachable site's witness of one host hides an attack on two connected ports | L | fixed | `an_unreachable_sites_witness_of_one_host_hides_no_later_witness` | each evaluation of a witness that may lack copies also reads the key's other facts that can count in that window; not measured |
| [T196](bug-T196-upgrade-drops-nested-verdicts.md) | after the upgrade, verdicts that 0.1 served under an outer sum are dropped as false | L | fixed | `a_verdict_counts_nested_matches_as_its_release_did` | any node can sign a version 1 verdict, and so have 0.1's way of counting applied to real, signed evidence |
| [T197](bug-T197-ring-drops-emptied-vessel-episodes.md) | after a heal, the ring drops an emptied vessel's episodes of one host | L | fixed | `the_ring_decides_a_deferred_witness_of_one_host_when_its_vessel_returns` | a ring owner evaluates such a candidate every 5 s while its vessel is away |
| [T210](bug-T210-nginx-udp-entry.md) | an entry of nginx's UDP proxy hides the next entries | W | fixed | `a_declared_source_counts_its_own_format_after_any_entry` | none known |
| [T211](bug-T211-vessel-serves-one-side.md) | a vessel detects with only one side of a split shore | P | fixed | `a_vessel_detects_with_every_side_of_a_split_shore` | while the shore is split, a vessel's uplink carries its evidence once for each side. While a port is down, every gateway dials it about once a minute |
| [T212](bug-T212-rotation-read-again.md) | two kinds of rotation are read again | W | fixed | `a_copy_is_not_read_again_at_any_step_of_copytruncate` | the offsets file also lists finished rotations, usually two for each log, with the new field `is_finished` |
| [T220](bug-T220-fixture-fleets-join.md) | the two fixture tests can join each other's fleet | P | fixed | `data_directories_of_format_version_1_open_without_loss` | none known |
| [T240](bug-T240-sshd-account-decoded-twice.md) | a numeric account in sshd's `[preauth]` lines is decoded twice | W | fixed | `escaped_bytes_of_a_user_name_are_decoded` | before OpenSSH 10.3, a Latin-1 name whose only such letter precedes a digit is read as an account in these lines |
| [T250](bug-T250-unsigned-entries-of-emptied-vessel.md) | a vessel that loses its disks loses what it uploaded in the last 9 s | L | limit | `entries_whose_head_was_lost_with_the_vessel_prove_no_alert` | as in 0.2 |
| [T251](bug-T251-longer-retention-not-applied.md) | a mirror that learns of a longer retention period does not fetch what it has refused | L | fixed | `a_mirror_fetches_what_it_refused_before_it_learned_of_a_longer_retention_period` | a new message, `SiteRetentions`, which a fleet with one period never sends and 0.2.0 skips |
| [T260, T306](bug-T260-stolen-key-revokes-operator-on-board.md) | a vessel stays cut off if a stolen key has also revoked the real operator on board | S | fixed | `a_vessel_returns_after_a_stolen_key_has_revoked_the_operator_and_its_peers_on_board` | the first shore node that learns of a shore key's revocation signs an empty `Retain` record. A thief who holds a revoked operator key and a revoked shore node can revoke the operator through a vessel that dials that node, if the vessel has its revocation without any shore node's answer: one made only on board, or one that 0.2.0 made of a site's only node |
| [T261](bug-T261-second-close-omits-closed-alerts.md) | a refill reopens an incident whose second close omitted the closed alerts | W | fixed | `a_second_close_covers_an_alert_that_outlives_the_anchor_of_the_first` | each close stores the id of every alert of the incident, 35 bytes each before compression |
| [T262](bug-T262-restart-during-refill-is-ready.md) | a console that restarts during its refill is ready at once | W | fixed | `a_console_that_restarts_during_its_refill_is_not_ready` | one more state value in the WAL, `refilling`, which 0.2.0 ignores |
| [T263](bug-T263-advice-to-repeat-revocations.md) | the upgrade guide advises a repeated revocation under 0.1, which can void history | L | fixed | none, as the fault is in the guide and in release 0.1 | the keys that a voided operator had revoked are valid from the upgrade until their revocations are repeated |
| [T270](bug-T270-disk-loss-during-a-flood.md) | a disk that is lost during a flood takes acknowledged events that an episode needs | L | fixed | `a_flood_of_many_large_sets_survives_the_loss_of_its_disk` | a member stores up to 64 MiB of one sender instead of 16, on disk and in memory |
| [T271](bug-T271-site-ignores-copies-in-other-site.md) | one host alerts if the node that has all its events is in another site | W | limit | `a_collector_in_another_site_that_has_every_event_is_the_only_source` | a site's alert without two hosts comes one round trip to the key's owner later: about 0.7 s on a vessel, and up to 2.5 s just after a link has failed |
| [T272](bug-T272-score-before-a-new-rule.md) | a new correlation's score is 0 for events from before its publication | W | fixed | `a_new_correlation_scores_all_recorded_events` | `/v1/score` answers 503 while a node indexes a new correlation |
| [T273](bug-T273-cut-between-root-and-successor.md) | one broken link inside a site leaves the second node's events on a single disk | L | fixed | `evidence_reaches_every_node_in_time_although_one_link_of_the_tree_is_cut` | after a real failure of the root, the next two nodes have a second subscription until the root is declared dead |
| [T274](bug-T274-expired-evidence-is-announced.md) | restarted nodes wait for expired evidence that is announced and never sent | P | fixed | `expired_evidence_that_a_peer_still_stores_is_not_awaited` | a new tree subscription reads the first chunk of each range that the peer lacks, and each expired chunk once in a run. No format change |
| [T285](bug-T285-apache-peer.md) | Apache's failed logins over HTTP/2 are missed, and a user name forges their address | S | fixed | `the_peer_of_an_apache_error_precedes_the_user_name` | none known |
| [T286](bug-T286-logsource-of-new-formats.md) | Dropbear, `su`, Cisco IOS and Unbound events match the rules of every `logsource` | W | fixed | `dropbear_su_ios_and_unbound_match_only_their_own_sources` | none known |
| [T287](bug-T287-nginx-host-name-as-tag.md) | through RELP, nginx's syslog errors are missed and its access lines count twice | W | fixed | `an_nginx_entry_is_parsed_if_a_relay_took_the_host_name_for_the_tag` | the fingerprint of such an access line changes to the one that it has in a file |
| [T288](bug-T288-truncated-nginx-entry.md) | a truncated nginx entry hides the next entries of every client | W | limit | `a_declared_source_counts_its_own_format_after_any_entry` | see T44 |
| [T289](bug-T289-unbound-thread.md) | Unbound's queries are missed on threads 10 to 15 | W | fixed | `the_thread_number_of_unbound_is_hexadecimal` | none known |
| [T290](bug-T290-copytruncate-at-offset-zero.md) | a `copytruncate` while the node is behind loses a rotation, if the file was empty before | L | fixed | `lines_that_pass_through_an_empty_file_between_two_polls_are_read_from_its_rotation` | one listing of the directory when an empty file gets its first line |
| [T291](bug-T291-late-mount.md) | a log directory that appears after the start loses the rotations since the stop | L | fixed | `a_checkpoint_waits_for_a_directory_that_appears_after_the_start` | the offsets file keeps the checkpoint of a log that is gone for 7 days, with the new field `missing_since_ms`. `rotated_file_missing` still counts it once |
| [T292](bug-T292-muted-alert-closes-reopened-incident.md) | a muted alert closes an incident that a new site had reopened | W | fixed | `a_retroactive_alert_does_not_close_an_incident_that_its_site_had_reopened` | a console that gets the muted or retroactive alert before the site's events, as in a refill, shows the incident closed, and one that gets it afterwards shows it open |
| [T293](bug-T293-log-without-checkpoint.md) | a log that did not exist at the stop loses its rotations | L | fixed | `a_rotation_is_read_although_its_directory_was_unmounted_for_a_whole_run` | see [file-input.md](file-input.md) |
| [T294](bug-T294-client-chosen-address.md) | a Host header or an NTLM workstation name becomes the client's address | S | limit | `a_virtual_host_with_a_comma_is_not_the_client` | none |
| [T295](bug-T295-zeek-log-name.md) | Zeek records are given to the wrong log, or to none | W | fixed | `a_shipper_may_interleave_the_headers_of_two_zeek_logs` | a rule for one Zeek log can match a JSON record of another log that has no `_path` and the same field |
| [T296](bug-T296-syslog-ng-json-time-ignored.md) | syslog-ng's JSON envelope gets the time of receipt, so its copies count twice | W | fixed | `a_syslog_ng_envelope_has_the_time_of_its_line` | none known |
| [T300](bug-T300-future-dated-pack-suppresses-alerts.md) | a pack from a clock that is ahead suppresses alerts after the clock is corrected | L | partly fixed | `a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks`; no failing test | a publisher whose clock is over 60 s from the server's cannot publish. A publication at a cut-off server raises retroactive alerts for as far back as that server was down during its outage, and for all retained episodes if it has never reached another site |
| [T301](bug-T301-revocation-after-restart-voids-history.md) | revoking a cut-off vessel's gateway voids its history if the remaining node has restarted | L | limit | `a_restarted_node_retains_the_history_of_its_revoked_gateway` | none |
| [T302](bug-T302-upgrade-leaves-superseded-pack-unknown.md) | after the upgrade, alerts under a pack that 0.1 had superseded stay unverified | W | fixed | `the_first_start_after_an_upgrade_learns_the_rules_of_superseded_packs` | the first start after an upgrade from 0.1 or 0.2.0 compiles every stored pack |
| [T303](bug-T303-repeated-self-revocation-undoes-commands.md) | repeating an operator's self-revocation on a cut-off vessel undoes its commands | S, L | limit | `a_self_revocation_that_is_repeated_with_a_shorter_list_keeps_only_that` | at a cut-off server, the first self-revocation or `--void-history` of an operator from a machine needs `--force` |
| [T304](bug-T304-site-authority-revocation-loses-settled-episodes.md) | after a site authority's revocation, its ring owners' settled episodes are never decided again | L | fixed | `settled_episodes_are_decided_again_if_a_revocation_keeps_only_other_nodes_history` | the ring evaluates the retention period once after each revocation of a site authority. If one is issued while 0.2.0 nodes remain, they and the upgraded ones ignore each other's settlements, and evaluate more |
| [T305](bug-T305-revocation-limit-voids-history.md) | after 256 answers to revocations, a node retains no more history | L | fixed | `holders_retain_a_history_after_300_earlier_revocations` | a compromised node can make each node store 32 KiB more for each revoked key. A 0.2.0 node refuses a holder's records beyond 256 until it is upgraded |
| [T307](bug-T307-voided-source-episodes-not-decided-again.md) | after `--void-history` of a source, a port does not decide again the episodes that hold without it | L | fixed | `an_episode_of_one_host_is_decided_again_without_a_voided_source` | after a revocation that voids evidence of a site, its nodes check their stored verdicts once more, as they already did for episodes that they had forgotten |
| [T308](bug-T308-retired-sites-keep-retention.md) | retired sites keep their retention period in force | H | fixed | `retired_sites_do_not_extend_the_retention_period_of_a_port` | none known |
| [T309](bug-T309-upgrade-within-one-second.md) | one host alerts if the upgrade from 0.1 splits one second's events, and a second collector gets the first part | W | limit | `entries_of_release_0_1_that_may_be_other_events_hide_no_episode` | none |
| [T310](bug-T310-score-on-an-emptied-node.md) | an emptied node scores 0 for old events that arrived before the rule pack | W | fixed | `a_node_with_an_empty_disk_scores_the_old_events_that_arrive_before_the_pack` | an emptied node reads the evidence that it received before the pack a second time. It can then raise `retroactive` alerts for episodes of that evidence from before the publication, as it already did for evidence that arrived after the pack |
| [T311](bug-T311-archive-ready-without-history.md) | an emptied archive is ready before it has copied the history | P | fixed | `an_emptied_archive_reports_that_it_copies_the_history_until_it_has_it` | a running node that becomes an archive is not ready until it has the history |
| [T315](bug-T315-otlp-user-name-attribute.md) | an OTLP `user.name` attribute stops the body from being parsed | W | fixed | `a_user_name_attribute_leaves_the_body_a_log_line` | the stored line of such a record has the extra field `otlp.has_user_attribute` |
| [T316](bug-T316-copytruncate-false-missing-file.md) | `auth.log*` with `copytruncate` gives false missing-file warnings | P | fixed | `a_copy_is_not_read_again_at_any_step_of_copytruncate` | none known |
| [T317](bug-T317-c-uri-extension-never-matches.md) | Sigma's `c-uri-extension` maps to a field that no parser fills | W | fixed | `a_request_has_the_extension_of_its_last_path_segment` | two short searches in the path of each web request |
| [T318](bug-T318-stable-id-changes-after-refill.md) | an incident's `stable_id` can change after a refill | P | limit | `a_refill_of_any_closed_alerts_keeps_the_triage_and_the_stable_id` | see [T328](bug-T328-refill-loses-single-close.md) |
| [T325](bug-T325-former-archive-deletes-history.md) | former archives delete the history while their successors still copy it | L | fixed | `former_archives_keep_the_history_until_their_successors_have_it` | one more state value, `history-handoff`. A former archive or server frees its disk later |
| [T326](bug-T326-floor-rises-before-handoff.md) | a node deletes old evidence before it has sent it to the returning archives | L | fixed | `a_node_keeps_old_evidence_until_it_has_sent_it_to_a_returned_archive` | see T325 |
| [T327](bug-T327-revocation-under-future-dated-pack.md) | under a future-dated pack, a revocation evaluates nothing again | L | fixed | `a_voided_node_s_copies_hide_no_attack_under_a_pack_that_is_dated_ahead` | none known |
| [T328](bug-T328-refill-loses-single-close.md) | a refill loses a single close whose anchor alert has expired | W | fixed | `a_single_close_covers_an_alert_that_outlives_its_anchor` | one more table, `closed_alerts`, in a store that gets a close before its alerts. The schema version is unchanged, and earlier releases ignore the table |
| [T335](bug-T335-summary-of-another-host.md) | a repeat summary is matched with another host's events | W | limit | `a_summary_that_may_be_a_copy_of_another_hosts_lines_gets_the_lower_count_unless_declared` | a node has a table of 512 KiB of host names |
| [T336](bug-T336-burst-evicts-original-lines.md) | a burst deletes original lines that fit the budget | L | fixed | `lines_that_await_compression_evict_no_others` | above the budget, an ingest worker compresses and syncs before its next step. Until then the store exceeds the budget by the lines of the steps in progress |
| [T337](bug-T337-rotation-of-absent-log.md) | a log that is created and rotated while the node is behind is lost | L | fixed | `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts` | with `nocreate`, a compressor that gives a finished rotation a new modification time has it read again |
| [T338](bug-T338-array-sum-across-upgrade.md) | an event with a summed array counts twice across the upgrade | W | fixed | `an_event_with_an_array_counts_once_across_the_publication_of_an_outer_rule` | an entry has up to 257 elements beside the sum. A node of release 0.2.0 derives no amount from it |
| [T339](bug-T339-summary-after-pause.md) | a node that resumes from a pause counts a repeat summary beside its site's full copies | W | partly fixed | `full_copies_add_nothing_to_an_earlier_repeat_summary_that_its_input_ignores`; fails: `full_copies_add_nothing_to_an_earlier_repeat_summary` | with the default, a batch with a summary waits 3 to 10 s after a pause |
| [T340](bug-T340-matched-rotation-compressed.md) | a rotation that the pattern matched is read again after its compression | W | fixed | `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts` | none known |
| [T341](bug-T341-extra-column-status-400.md) | an access line with an extra column and status 400 has no address | W | fixed | `an_extra_column_keeps_the_client_of_a_rejected_request` | `CLIENT - WORD - -` with status 400 still has no address, since a Host header can produce it |
| [T350](bug-T350-slow-clock-reopens-incidents.md) | a rule change reopens closed incidents if the decider's clock is over a minute slow | W | fixed | `an_alert_of_earlier_events_is_retroactive_although_its_deciders_clock_is_slow` | if a pack was dated ahead, an alert of a changed rule that reaches a server only after that date is `retroactive` there |
| [T351](bug-T351-score-before-a-rule-is-503.md) | a ready node answers 503 for ever for a score from before a new correlation | P | fixed | `an_archive_tells_a_node_a_score_that_precedes_its_rule` | none |
| [T352](bug-T352-future-pack-vessel-lists-no-own-alert.md) | after a future-dated pack, a vessel that was cut off does not list its own episodes of the outage | P | fixed | `a_server_whose_clock_is_ahead_accepts_the_date_of_its_peers_clocks` | see [T300](bug-T300-future-dated-pack-suppresses-alerts.md) |
| [T365](bug-T365-refill-makes-one-host-two-sources.md) | the refill of a vessel raises false alerts for one host that logs to two collectors | W | fixed | `an_interrupted_refill_makes_no_copy_a_second_source` | on board, an episode that needs refilled events and names no two hosts waits for the end of the refill. If a part of the refill never arrives, only the ring decides it. One more state value, `refill-positions`, and a message inside the vessel, `RefillFollows`, which 0.2.0 skips |
| [T366](bug-T366-refill-omits-log-with-old-last-chunk.md) | a refill omits a whole log if its last chunk has only expired events | W | fixed | `a_refill_carries_the_current_evidence_of_a_log_that_ends_with_expired_events` | for each request, a mirror reads the expired chunks at the end of a requested log, unless their whole segment has expired |
| [T367](bug-T367-stale-mirror-prevents-refill.md) | an emptied vessel whose first mirror is behind is not refilled while that uplink lasts | W | fixed | `a_mirror_refills_a_vessel_with_what_it_gets_from_another_mirror_later` | a mirror sends a gateway one `Omit` after it has received a backlog or a new log of that vessel from another mirror |
| [T390](bug-T390-console-clock-ahead-suppresses-alerts.md) | a pack published on a console whose clock stays ahead suppresses alerts | L | fixed | `a_live_alert_is_not_retroactive_at_a_console_that_shares_the_publishers_wrong_clock` | none known |
| [T391](bug-T391-slow-site-reopens-on-board.md) | a rule change reopens closed incidents on the nodes of a site whose clocks are over a minute slow | W | fixed | `an_alert_of_earlier_events_is_retroactive_at_a_site_whose_clocks_are_slow` | see [T300](bug-T300-future-dated-pack-suppresses-alerts.md) |
| [T400](bug-T400-retained-commands-not-synced.md) | a power loss can empty the file of retained commands, which blocks `hmesh revoke` | P | fixed | `a_repeat_retains_the_first_revocation_s_commands_from_either_directory` | the file has mode 600 |
| [T401](bug-T401-republished-pack-takes-reused-name.md) | an old pack that a stale server publishes again gives a rule the evidence of its name's later holder | W, L | fixed | `an_old_pack_that_a_stale_server_publishes_again_keeps_its_history` | none |
| [T410](bug-T410-kill-in-burst-evicts-lines.md) | a kill during a burst deletes original lines that fit the budget | L | fixed | `lines_that_await_compression_evict_no_others_at_a_restart` | a start reads the first bytes of each segment of lines. Above the budget, it compresses segments before it serves |
| [T411](bug-T411-syslog-file-taken-for-access-log.md) | one line makes a syslog file an access log | W | fixed | `a_syslog_line_with_an_address_and_a_nil_tag_starts_no_access_log` | none known |
| [T412](bug-T412-host-header-forges-public-client.md) | a public client chooses its address in a file that starts with `$http_host` | S | fixed | `a_rejected_request_with_a_second_public_address_has_no_client` | a request with status 400 has no address or user if a column before the time, other than the first, is another public address. That includes a user name, and the server's own address in `CLIENT - - HOST` |
| [T413](bug-T413-stop-during-file-read.md) | SIGTERM during a file read saves an offset before stored lines | W | fixed | `a_shutdown_lets_the_block_in_progress_finish_and_starts_no_other` | a stop can take 2 s longer. A block that needs more is abandoned and read again, as after a kill |
| [T414](bug-T414-empty-numbered-log.md) | an empty log that is named like a rotation of another log loses its own rotation | L | fixed | `rotations_between_two_polls_lose_no_file` | none known |
| [T430](bug-T430-slow-peers-outvote-the-console.md) | a rule change reopens closed incidents at the console if most of its peers' clocks are slow | W | fixed | `an_alert_of_earlier_events_is_retroactive_although_most_of_the_consoles_peers_are_slow` | see [T300](bug-T300-future-dated-pack-suppresses-alerts.md) |
| [T431](bug-T431-refill-never-completes.md) | a refill that includes expired chunks never completes | L | fixed | `a_refill_that_no_mirror_can_complete_delays_no_alert_and_ends_when_it_has_expired` | an announcement carries one more number |
| [T440, T441, T442, T443](bug-T440-unopened-empty-log.md) | an empty log that is named like a rotation stays unopened | L, W | fixed | `rotations_between_two_polls_lose_no_file` | a possible copy holds a descriptor. No format change |
| [T450](bug-T450-future-events-fill-small-nodes.md) | one host whose clock is ahead makes every small node refuse events for hours | H | fixed | `a_small_node_accepts_events_although_some_of_its_peers_evidence_is_dated_ahead` | until the wrong date has passed, such a node keeps none of its peers' evidence and leaves lookups to the archives. It had ranked last already |
| [T451](bug-T451-refused-requests-store-lines.md) | refused requests delete the original lines of acknowledged events, and take a full site to 100% | L | fixed | `a_node_at_its_disk_budget_stores_no_lines_of_retried_requests` | while a node refuses events, each batch keeps the lines of one submission in memory |
| [T452](bug-T452-entity-exact-during-backlog.md) | `/v1/entity` reports "no events" as exact while a backlog arrives | W | fixed | `lookups_are_partial_while_a_vessel_uploads_a_backlog` | the watchlist sends each site one more, empty lookup. `lower_bound` stays true for about 3 s after a backlog. No format change |
| [T453](bug-T453-full-archive-gets-all-lookups.md) | one full archive makes other nodes answer 503 to old scores | P | fixed | `old_lookups_avoid_an_archive_that_exceeds_its_budget` | none known |
| [T454](bug-T454-full-node-stays-a-tree-parent.md) | a full small node stays a parent in the tree and drops its children's evidence | P | fixed | `a_node_that_exceeds_its_budget_ranks_after_those_that_are_only_small` | none known |
| [T455](bug-T455-withheld-events-kept-above-three-quarters.md) | withheld events stay for the retention period although over three quarters of the budget are used | P | fixed | `other_files_count_toward_the_budget_that_limits_withheld_logs` | a node with many alerts or lines reaches the limit of [T70](bug-T70-withheld-deleted-before-pack.md) sooner, at the documented three quarters |
| [T456](bug-T456-deferred-lines-ignore-the-budget.md) | deferred lines ignore the disk budget | P | fixed | `deferred_lines_stay_within_their_share_of_the_disk_budget` | a node with a budget below 1 GiB keeps fewer deferred lines |
| [T457](bug-T457-feed-without-history.md) | a ring owner raises false alerts from the feed of a node that has deleted history | W | fixed | `a_small_node_feeds_the_ring_no_copy_whose_original_it_has_deleted` | an episode that needs a late event without a host waits while its site's feed server lacks the history of that time |
| [T470](bug-T470-syslog-output-behind-proxy.md) | a `syslog+tcp` output loses alerts while its receiver is down behind a TCP proxy | L | limit | `an_alert_that_syslog_may_have_lost_counts_as_unacknowledged_and_never_as_delivered` | each TCP or TLS syslog batch stays open for 0.2 to 4 s |
| [T471](bug-T471-shipped-json-line.md) | an application's JSON line has no fields if it comes through Beats or OTLP | W | fixed | `a_shipped_json_line_has_the_fields_and_the_identity_of_the_bare_line` | the stored line of such an OTLP record has the extra field `otlp.has_json_body` |
| [T472](bug-T472-message-keeps-header.md) | through Beats or OTLP, `message` keeps its syslog header | W | fixed | `the_message_of_a_wrapped_line_is_that_of_the_bare_line` | none known |
| [T473](bug-T473-json-with-tag-collapses.md) | JSON events with a field such as `appname` count once a second | W | limit | `documents_with_a_tag_and_different_fields_are_separate_events` | none |
| [T474](bug-T474-false-octet-count.md) | a line that looks like an octet count discards the rest of a TCP syslog connection | S, L | fixed | `a_line_that_imitates_an_octet_count_hides_no_later_message` | in a connection whose first message ends at a newline, a later octet-counted message cannot contain one |
| [T475](bug-T475-own-cef-alert-counts.md) | a console's own CEF alert counts as a login when it returns through the log pipeline | W | fixed | `a_cef_correlation_event_is_no_login_or_firewall_action` | none known |
| [T476](bug-T476-list-comment-and-empty-filter.md) | a comment after a list's value, or a filter with `rules: []`, disables detection | W | fixed | `a_comment_after_a_domain_is_skipped_and_one_after_other_text_is_reported` | none known |
| [T477](bug-T477-tag-without-colon.md) | RFC 5424 messages without a process id are not recognised in rsyslog's files | W | limit | `a_record_after_a_tag_without_a_colon_equals_its_rfc_5424_message` | none |
| [T478](bug-T478-commands-print-c1-controls.md) | four commands print a log's C1 control characters raw | S | fixed | `parse_and_test_escape_the_control_characters_of_a_log` | none known |
| [T479](bug-T479-reload-of-invalid-file.md) | SIGHUP accepts a configuration that a start refuses, and drops its tokens | P | fixed | `sighup_reloads_tokens_and_certificates_and_keeps_those_that_fail_to_load` | none known |
| [T490](bug-T490-repeated-void-readmits-keys.md) | repeating an operator's `--void-history` on a cut-off vessel readmits the keys that it had revoked | S | fixed | `a_repeated_void_of_an_operator_keeps_the_revocations_that_its_server_lacks` | `hmesh revoke` of an operator also writes `.retained-revocations-KEY.json` |
| [T491](bug-T491-new-key-signs-withheld-events.md) | a new key under the old name signs the old key's withheld events | W | fixed | `a_new_key_of_the_same_name_signs_nothing_from_the_former_withheld_log` | as T45: what the former key had withheld and not yet released is never published |
| [T492](bug-T492-repair-drops-intact-alerts.md) | one bad page in `alerts.sqlite` deletes intact alerts that have expired in the mesh | L | fixed | `a_repair_keeps_the_rows_of_every_intact_page` | a repair reads the file once more |
| [T493](bug-T493-restore-loses-revoked-mark.md) | after a restore of `alerts.sqlite`, the alerts of a revoked key are not marked | W | fixed | `alerts_from_a_backup_are_marked_for_a_later_revocation` | one more row of `coverage` for each set of revocations. A console of a fleet with revocations checks its stored verdicts again at its first start after the upgrade, and at a start 90 days after that row was written |
| [T494](bug-T494-raised-retention-period.md) | after `retention_days` is lowered and raised again, stored evidence counts 0 | L, W | fixed | `entries_that_survive_a_shorter_retention_period_count_although_it_deleted_others` | none |
| [T495](bug-T495-voided-console-keeps-mutes.md) | `--void-history` of a console leaves its mutes and closes in force | S, L | limit | `voided_annotations_are_undone_unless_a_valid_entry_repeats_them` | after its start, a console appends annotations to its log only after its first exchange, or after 10 s. One that was logged before waits for a peer without a timeout. `alerts.sqlite` has one more table, which earlier releases ignore |
| [T496](bug-T496-voided-copies-before-rule-change.md) | a port never finds the episodes that voided copies hid, if the rule has changed since | L | fixed | `an_episode_that_voided_copies_hid_is_found_although_its_rule_has_changed_since` | a revocation that voids stored evidence makes its site evaluate all its history under the current rules. After a threshold was lowered, that lists earlier episodes as retroactive alerts |
| [T497](bug-T497-two-broken-links.md) | if the root cannot reach its next two nodes, their events stay on those two disks | L | fixed | `evidence_reaches_every_node_in_time_although_the_root_is_cut_from_its_successors` | none known |
| [T498](bug-T498-zero-page-checksum.md) | a restored backup has no page checksums, and a zeroed last sector passes its check | W, H | limit | `the_first_start_adds_checksums_to_a_restored_backup` | the first start after a restore, or after a checkpoint by the `sqlite3` shell, runs `integrity_check` and rebuilds the search index: 9.7 s instead of 1.1 s with 100,000 alerts, in a development build on a shared machine. A console has five more indexes, which earlier releases maintain too, so a commit also updates those of its last sequence and its coverage |
| [T499](bug-T499-rollback-loses-old-evidence.md) | the rollback of a rule's removal loses the by-node episodes of a vessel's outage | L | fixed | `a_rule_that_returns_after_four_days_keeps_its_old_evidence` | a new rule reads all stored entries once, in the background |
| [T500](bug-T500-restart-forgets-reopened-episodes.md) | a restart forgets the episodes that `--void-history` of another site's node had reopened | L | fixed | `a_start_reopens_the_episodes_of_voided_evidence_whatever_has_been_reported` | in a fleet with a revocation, a node decodes its stored verdicts once more after every start, at the lowest priority |
| [T510](bug-T510-finished-rotations-forgotten.md) | a restart reads the rotation of an absent or numbered log again | W | fixed | `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts` | the offsets file keeps the newest finished rotation even if its log is gone |
| [T511](bug-T511-stop-while-behind.md) | a stop while the file input is blocked loses the rotations of a new log | L | fixed | `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts` | none known |
| [T512](bug-T512-rotation-during-scan.md) | a rotation that is compressed or renamed during a scan is lost | L | fixed | `archives_that_are_renamed_while_one_is_read_are_not_delayed` | a scan that searches for rotations lists the directory at least twice |
| [T513](bug-T513-stop-before-first-read.md) | a stop between a scan and a read loses the first lines of a compressed log | L | fixed | `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts` | such a compressed rotation is opened for one more poll |
| [T514](bug-T514-time-with-exponent.md) | a time such as `"ts":1.79e+09` is ignored | W | fixed | `a_time_field_may_have_an_exponent` | none known |
| [T515](bug-T515-repeated-host-after-relay.md) | UniFi's sshd line is not recognised after a relay replaces its host | W | limit | `a_repeated_host_name_is_skipped_after_a_relay_has_replaced_the_first` | none |
| [T520](bug-T520-burst-exhausts-archive.md) | a burst takes an archive past 100% of its budget, so that it refuses the backlog of a vessel | P | fixed | `a_burst_of_events_leaves_a_full_archive_room_for_the_backlog_of_a_vessel` | one more listing of the storage's directory for each 80 contributions per MiB of the budget |
| [T521](bug-T521-handoff-to-exhausted-node.md) | a node deletes the last copy of evidence after a handoff that the receiver refused | L | fixed | `a_node_keeps_old_evidence_while_the_returned_archives_exceed_their_budgets` | a handoff to an archive ends 3 s later. A former archive or mirror keeps its copy while its successors exceed their budgets |
| [T522](bug-T522-expired-reads-block-event-loop.md) | a subscription reads all expired chunks of a segment in one turn of the event loop | P | fixed | `an_emptied_node_awaits_no_expired_evidence_and_its_peer_reads_that_in_slices` | see T431 |
| [T530](bug-T530-slow-source-is-retroactive.md) | after a rule change, live alerts from sources with slow clocks go to no output | L | fixed | `an_episode_after_a_change_is_not_retroactive_although_its_sources_clocks_are_slow` | none known |
| [T531](bug-T531-slow-start-dates-pack.md) | a node that starts with a slow clock stores a wrong time of a pack for good | P | fixed | `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused` | see [T300](bug-T300-future-dated-pack-suppresses-alerts.md) |
| [T532](bug-T532-slow-publisher-reopens-incidents.md) | a pack that is published with a slow clock reopens closed incidents | W | limit | `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused` | a publisher whose clock is over 60 s off cannot publish |
| [T533](bug-T533-verify-proof-before-rename.md) | the published pack does not verify a proof from before a rename | W | fixed | `the_published_pack_verifies_a_proof_from_before_its_renames` | none known |
| [T550](bug-T550-ordered-alternative-reuses-episode.md) | an ordered rule with `or` takes one inner episode for two steps | W | fixed | `an_alternative_that_lists_an_inner_rule_twice_needs_two_of_its_episodes` | none known |
| [T551](bug-T551-emptied-vessel-serves-partial-scores.md) | an emptied vessel without an uplink serves scores that lack its earlier evidence | W | limit | `an_emptied_vessel_without_an_uplink_says_that_its_scores_may_be_incomplete` | one state value, `uplink-has-met-mirror` |
| [T552](bug-T552-refill-delays-alerts-on-board.md) | a refill delays the alerts on board of new events that name no two hosts | P | fixed | `new_events_without_a_host_alert_in_time_on_board_during_a_refill` | an announcement reads up to 2,048 chunks for its newest event time |
| [T560](bug-T560-domain-with-two-dots.md) | a domain that ends in `..` has an empty entity page | W | fixed | `the_entity_of_a_domain_with_two_trailing_dots_has_its_key` | none known |
| [T561](bug-T561-send-stops-at-gateway-errors.md) | `hmesh send` does not retry 502 or 504 | P | fixed | `the_gateway_errors_of_a_proxy_are_retried` | none known |
| [T562](bug-T562-entity-pages-end-early.md) | the pages of an entity end early if a key's share of the budget is below `limit` | W | fixed | `a_page_of_events_is_filled_beyond_the_limit_of_facts` | a holder may read up to 49,152 more facts of a key to fill a page. No format change |
| [T570](bug-T570-summary-of-withheld-events.md) | a repeat summary of withheld events makes one host two sources | W | fixed | `a_repeat_summary_of_withheld_events_is_no_second_source` | repeats give no evidence if another node of the site is withholding events of their host for all their keys, even if they come from a second host with the same first label |
| [T571, T601](bug-T571-restored-copies.md) | after `retention_days` is raised, copies that outlived their originals raise false alerts | W | fixed | `copies_that_outlive_their_originals_are_no_second_source_under_a_longer_retention_period` | one more state value. T494 is only partly fixed |
| [T572](bug-T572-backup-limit-undoes-thinning.md) | above 2 MiB of unreleased entries, a flood is no longer thinned | P | fixed | `a_large_flood_is_thinned_and_displaces_no_backup_of_a_smaller_one` | none since the backup has [no limit of its own](flood-backups.md) |
| [T580](bug-T580-slow-pack-transfer.md) | a pack that takes over a minute to cross an uplink makes live alerts `retroactive` | L | fixed | `an_episode_during_a_slow_transfer_of_its_pack_is_not_retroactive` | none known |
| [T581](bug-T581-syslog-output-stays-in-long-hold.md) | after one slow delivery, a syslog output behind a proxy with an idle timeout under 4 s confirms nothing | H | fixed | `a_proxy_with_a_short_idle_timeout_ends_the_long_hold` | behind such a proxy, the batch of a slow delivery arrives again (twice in all, in the check) |
| [T582](bug-T582-quarantine-outlasts-upgrade.md) | a verdict that an earlier release quarantined stays quarantined after the upgrade | L | fixed | `a_verdict_that_another_release_quarantined_is_checked_again_once` | the first start of a release checks the quarantined verdicts again, at most 10,000. A quarantine entry has up to two more JSON keys, and the schema is unchanged |
| [T590](bug-T590-text-after-two-words.md) | a client's text after a timestamp and two words forges events | S | fixed | `text_after_a_timestamp_and_two_words_selects_no_format` | [T477](bug-T477-tag-without-colon.md) is open again |
| [T591](bug-T591-equal-json-lines-of-a-container.md) | equal JSON lines in a followed Docker or Kubernetes file count once | W | fixed | `equal_json_lines_of_a_container_count_as_in_a_plain_file` | none known |
| [T592](bug-T592-shipped-kubernetes-json-line.md) | a JSON line with Kubernetes' prefix has no fields through Beats or OTLP | W | fixed | `a_shipped_kubernetes_json_line_equals_the_line_in_its_file` | none known |
| [T593](bug-T593-log-compressed-between-scans.md) | a log that is created and compressed while the node is down or paused is lost | L | fixed | `a_log_that_is_created_and_compressed_between_two_polls_is_read_once` | none known |
| [T594](bug-T594-address-named-logs-stall-input.md) | rotating 1,000 logs that are named by address stalls the file input | H | fixed | `logs_with_one_header_or_one_first_line_do_not_share_their_zones` | none known |
| [T600, T620](bug-T600-clock-step-stops-alerts.md) | after a corrected clock step, a site decides no episode without two hosts until the wrong date | L | fixed | `new_events_without_a_host_alert_after_the_clocks_of_all_sites_were_a_month_ahead` | a rebuilt index has the false alerts of [T602](bug-T602-emptied-node-forgets-expiry.md), as in 0.2.1 |
| [T602](bug-T602-emptied-node-forgets-expiry.md) | a replaced disk forgets that a shorter period had expired the originals | W | fixed | `an_emptied_node_takes_no_copy_for_a_source_in_the_time_that_had_expired` | one more state value, and a new message, `PartlyExpired`, which 0.2.2 skips. With one constant period and correct clocks, neither is needed. After a raise, an episode without two hosts is not decided from entries of the time that had expired |
| [T603](bug-T603-small-mirror-feeds-copies.md) | a ring owner raises false alerts from the feed of a mirror that has deleted history | W | fixed | `a_small_mirror_feeds_the_ring_no_copy_whose_original_it_has_deleted` | while a site's mirror lacks the history that the ring asks for, only that site decides its episodes without two hosts. A feed of a site without evidence takes one more checkpoint |
| [T604](bug-T604-future-floor-stops-detection.md) | small nodes with a floor in the future decide no episode without hosts when cut off from the archives | P | fixed | `a_cut_off_side_with_future_floors_detects_an_attack_without_hosts` | such a node fetches its side's recent evidence once for each cut |
| [T609](bug-T609-short-pack-expires-evidence.md) | a pack with short timespans expires evidence that its rollback needs | L | fixed | `a_pack_with_shorter_timespans_expires_no_evidence_for_three_days` | after a pack shortens the longest timespan, the disk space is freed three days later. One more state value, `longest-horizon` |
| [T610](bug-T610-returning-rule-evaluates-history.md) | a rule that returns evaluates the whole retention period | W | fixed | `an_index_that_was_rebuilt_during_a_rule_s_absence_evaluates_entries_of_the_earlier_pack` | a rollback evaluates the whole retention period again at each site |
| [T611](bug-T611-three-day-limit-restarts.md) | each publication restarts the three days in which a removed rule counts as rolled back | W | fixed | `a_rule_that_returns_after_weeks_raises_no_old_alert_although_the_pack_changed_meanwhile` | version 3 of an index's checkpoint, which no earlier release writes, also has the time of each removal |
| [T612](bug-T612-restart-lists-deleted-alerts.md) | after a revocation, a node's restart lists its deleted alerts again | W | fixed | `a_deleted_alert_is_not_inserted_again_after_a_quarantine_entry_was_evicted` | about 100 bytes for each deleted alert, up to a sixteenth of a node's alert store |
| [T630](bug-T630-original-overrides-pipeline.md) | raw JSON in `event.original` overrides the fields that Logstash has normalised | W | fixed | `the_original_json_of_a_pipeline_s_document_overrides_no_field` | as in 0.2.1, a Logstash pipeline must parse an application's JSON itself |
| [T631](bug-T631-renamed-archive-is-read-again.md) | a log that is renamed and compressed under a name that is no known rotation is read again | W | fixed | `a_restart_resumes_in_a_file_that_was_rotated_meanwhile` | such an archive is compared with every checkpoint of its directory, in one more decompression |
| [T632](bug-T632-pending-archives-hold-descriptors.md) | after a rotation over the descriptor budget, pending archives hold the descriptors, and no new file is opened | H | fixed | `damaged_archives_keep_no_descriptor_and_are_reported_once` | none known |
| [T640](bug-T640-partial-feed-hides-episode.md) | a ring owner that waits for a partial feed misses an episode of a vessel and a port | L | fixed | `copies_from_a_small_mirror_hide_no_episode_with_later_events_of_the_port` | none known |
| [T641](bug-T641-renamed-archives-stall-input.md) | renaming and compressing 1,000 logs of one directory stalls the file input | P | fixed | `an_archive_of_known_lines_is_decompressed_once` | none known |
| [T650](bug-T650-late-reply-undoes-move.md) | a late reply for the previous incident undoes a move on the analysts' page | P | fixed | `crates/hmesh-alerts/web/tests/triage.test.js`: "a late reply for the previous incident does not undo a move" | none known |
| [T651](bug-T651-double-click-test.md) | the browser test of a double click fails if the fleet's warning ends during the click | P | fixed | `crates/hmesh-alerts/web/tests/triage.test.js`: "a double click sets the state once" | none known |
| [T660](bug-T660-boot-clock-deletes-withheld-events.md) | a node that starts with its clock ahead deletes its withheld events | L | fixed | `a_start_with_a_clock_that_is_ahead_deletes_no_withheld_log` | withheld logs stay until another site has confirmed the time, like other evidence |
| [T661](bug-T661-flood-delays-ordered-alert.md) | a flood of a later step delays an ordered rule's alert for minutes | P | partly fixed | `a_flood_of_a_nested_later_step_completes_an_ordered_episode_within_the_longest_pause`; no failing test | one published event every 20 s for a flood of a nested last step, and every 2 minutes for a nested middle step |
| [T662](bug-T662-small-servers-delete-verdicts.md) | a site whose dialable nodes are small never delivers the alerts of a console outage | L | fixed | `a_small_server_delivers_the_alerts_of_a_console_outage` | that of the [relay](verdict-relay.md), which replaced the batches below in release 0.3 |
| [T663](bug-T663-refill-omits-flood-logs.md) | a vessel's refill raises false alerts for one flooding host that logs to two collectors | W | fixed | `a_refill_that_lacks_a_flood_log_makes_no_copy_a_second_source` | a refill is complete only when its flood logs have arrived, so on board the scores and the refilled episodes without two hosts wait longer. No format or protocol change |
| [T664](bug-T664-heal-decides-before-flood-logs.md) | after a cut, a node raises false alerts before the flood logs have reached it | W | fixed | `a_healed_node_waits_for_the_flood_log_that_shows_the_originals` | after a heal, scores get 503 and episodes without two hosts wait until the flood logs have arrived too, the latter for at most 30 s |
| [T665](bug-T665-returning-rule-omits-withheld-events.md) | a rule that returns is not evaluated on the floods of its absence | L | fixed | `a_rule_that_returns_gets_the_withheld_events_of_its_absence` | at a rollback, an origin reads the withheld logs of up to three more days |
| [T666](bug-T666-new-rule-decided-before-withheld-events.md) | a new rule raises false alerts before the origin has thinned its withheld events again | W | fixed | `a_new_rule_waits_for_a_long_pass` | for a witness by node with events from before its rule, and for 10 minutes after a pack brings the rule, up to 16 nodes with a flood log are asked in every site |
| [T667](bug-T667-new-rule-inherits-flood-of-other-entity.md) | after a publication, a flood of one entity hides the by-node episodes of others | L | fixed | `a_new_rule_takes_a_node_for_flooded_only_with_its_own_entities` | one round trip to the flooded node before the verdict |
| [T670](bug-T670-old-rotation-hides-archive.md) | an old `auth.log.2` hides every later `auth.log.2.gz` | L | fixed | `an_old_uncompressed_rotation_hides_no_archive_of_its_name` | a search decompresses 64 KiB of each archive that has an uncompressed namesake |
| [T671](bug-T671-slowly-written-archive.md) | an archive that takes over 2 s to write is read in part | L | fixed | `an_archive_is_read_although_its_writer_pauses_for_over_5_minutes` | an incomplete archive is decompressed from its start whenever it has grown and then been idle for a second |
| [T672](bug-T672-log-hides-dated-archives.md) | an `auth.log` hides the dated logs that are created and compressed during an outage | L | fixed | `an_idle_log_hides_no_archive_of_a_log_that_appends_a_date_to_its_name` | one `stat` a second for each archive: 1% of a core for 3,650, in a test build |
| [T673](bug-T673-recursive-pattern-skips-top-directory.md) | `DIR/**/*.log` misses the logs of DIR that are created and compressed during an outage | L | fixed | `a_log_that_is_created_and_compressed_between_two_polls_is_read_once` | none known |
| [T674](bug-T674-pzstd-rotation.md) | a rotation from pzstd is taken for plain text | L | fixed | `a_zstd_rotation_may_start_with_a_skippable_frame` | none known |
| [T675](bug-T675-log-rotated-while-unreadable.md) | a log that is rotated while the node may not read it is never read | L | fixed | `a_log_that_was_rotated_while_it_could_not_be_opened_is_read` | the offsets file has an entry with `is_waiting` for each such log. Earlier releases ignore that field |
| [T676](bug-T676-rotation-arrives-after-its-log.md) | a rotation that arrives after its new log, as from rsync, is never read | L | fixed | `a_rotation_that_arrives_over_5_minutes_after_its_new_log_is_read` | see [file-input.md](file-input.md) |
| [T677](bug-T677-cut-line-of-replaced-file.md) | a half-written last line of a copied log counts again in the next copy | W | fixed | `a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest` | see [T802](bug-T802-cut-line-loses-its-rest.md) |
| [T678](bug-T678-dated-archives-stall-input.md) | after `copytruncate` with `dateext`, every old archive is decompressed before a new line is read | P | fixed | `a_checkpoint_that_no_new_rotation_has_is_not_sought_in_every_old_archive` | each new archive is decompressed once, on a thread of its own |
| [T679](bug-T679-replaced-or-shortened-log-read-again.md) | a log is read again after a replacement, the loss of its end, or a change of `path` | W | fixed | `a_log_that_has_lost_its_last_line_is_not_read_again` | if a log loses its end and the zone changes at the same time, the new lines that replace the lost bytes get the former zone |
| [T680](bug-T680-growing-rotation-closed-after-pause.md) | a renamed log that still grows is closed after a pause of 5 minutes | L | fixed | `a_renamed_file_is_read_until_its_writer_reopens` | none known |
| [T681](bug-T681-archive-backlog-memory.md) | catching up on compressed rotations takes 1.4 MiB for each | H | fixed | `damaged_archives_keep_no_descriptor_and_are_reported_once` | none known |
| [T682](bug-T682-rotation-of-another-input.md) | the input of `10.0.0.1` reads `10.0.0.2.1`, the rotation of another log | W | fixed | `a_log_that_is_named_by_address_has_no_rotation_of_an_absent_log` | `w.3.1` is no longer a rotation of `w.1`. Such a file is read only if it continues the one that the node had open |
| [T690](bug-T690-resent-events-match-void-entries.md) | a renewed node drops resent events whose first copies are void | L | fixed | `a_renewed_node_logs_the_repeats_of_its_void_entries` | none known |
| [T691](bug-T691-authority-revocation-splits-renewed-site.md) | revoking a site authority splits a site of renewed nodes | L | fixed | `renewed_nodes_stay_members_when_their_former_issuer_is_revoked` | a probe to a silent member carries a certificate. The format is unchanged |
| [T692](bug-T692-revocation-discards-flood-backup.md) | a plain revocation during a flood voids the node's flood backup | L | fixed | `a_revocation_that_keeps_the_history_keeps_the_backup` | none known |
| [T693](bug-T693-voided-operator-loses-rule-lineage.md) | after `--void-history` of an operator, publishing the same rules again loses open episodes and repeats alerts | L | fixed | `a_pack_that_is_published_again_after_a_voided_rename_keeps_its_evidence` | none |
| [T694](bug-T694-events-after-clock-correction.md) | after a corrected clock step, peers refuse new evidence as expired | L, W | fixed | `events_count_right_after_a_clock_step_is_corrected_without_a_restart` | a node whose clock steps back by over a day restarts its subscriptions |
| [T695](bug-T695-verdict-before-pack-reaches-no-output.md) | an alert that reaches the console before its rule pack never goes to the outputs | L | fixed | `an_alert_of_late_events_is_live_at_a_console_that_lacks_their_pack` | none known |
| [T696](bug-T696-mute-is-dated-in-the-future.md) | a mute has no effect if its incident was annotated while a console's clock was ahead | W | fixed | `a_mute_and_its_end_apply_at_once_after_an_annotation_from_a_fast_clock` | such a mute has one more field, `since`. Earlier releases ignore it, and start the mute at its `time` |
| [T710](bug-T710-ring-skips-a-rules-absence.md) | a rollback of a rule's removal misses the cross-site episodes of its absence | L | fixed | `a_rule_that_returns_evaluates_the_settled_cross_site_episodes_of_its_absence` | after a rollback, ring owners load the evidence of the absence again: up to three days, or more if late events arrived |
| [T711](bug-T711-empty-disk-evaluates-history.md) | after a threshold is lowered, an empty disk or late evidence alerts on old activity | W | fixed | `a_node_with_an_empty_disk_raises_no_old_alert_under_a_lowered_threshold` | each old episode of a changed rule costs a search and a read of its entries |
| [T712](bug-T712-resend-after-change-is-not-retroactive.md) | events that are sent again after a rule change raise an alert that is not `retroactive` | W | partly fixed | `events_that_are_sent_again_after_a_change_raise_no_live_alert`; fails: `old_events_that_are_all_sent_again_to_another_connected_site_raise_no_alert` | one more round trip before a ring verdict whose event time precedes the change |
| [T713](bug-T713-slow-peer-delays-a-publication.md) | a peer whose clock has stepped back passes on a later time of a publication | L | fixed | `a_pack_that_is_dated_over_a_minute_from_its_server_s_clock_is_refused` | see [T300](bug-T300-future-dated-pack-suppresses-alerts.md) |
| [T720](bug-T720-refill-keeps-scores-unavailable.md) | after a refill, a node that is no archive answers scores with 503 for a day | P | fixed | `archives_serve_scores_after_a_refill_of_evidence_below_the_floors_of_other_nodes` | none known |
| [T721](bug-T721-floor-of-a-wrong-clock.md) | a small node keeps a floor in the future after its clock steps back | P | fixed | `a_floor_that_a_wrong_clock_has_set_ends_with_the_correction_of_that_clock` | none |
| [T722](bug-T722-new-archive-skips-exhausted-one.md) | new archives take their history for complete without asking an exhausted archive | W | fixed | `emptied_archives_copy_the_history_from_one_that_exceeds_its_budget` | a node that copies the history also subscribes once to each exhausted archive |
| [T723](bug-T723-refill-from-short-mirror.md) | a refill from a mirror with a shorter retention period raises false alerts | W | fixed | `a_refill_from_a_mirror_with_a_shorter_retention_period_makes_no_copy_a_second_source` | as T602 |
| [T724](bug-T724-notice-of-a-lost-verdict.md) | a vessel never lists an alert whose verdict has survived only as another vessel's notice | L | fixed | `a_vessel_lists_the_alerts_that_have_survived_only_as_the_notices_of_another_vessel` | for an alert of several vessels, about 40 bytes ashore for each pair of them. A vessel's new first mirror reads its notices once, 512 a second |
| [T725](bug-T725-forwarded-score-omits-own-event.md) | a score that an archive answers can omit the event that the asking node has just acknowledged | P | fixed | `a_score_that_an_archive_answers_includes_the_last_event_of_the_asking_node` | a forwarded query waits until the archive has the last entries of the asker, and is refused after 3 s |
| [T730](bug-T730-otlp-resource-times-records.md) | an OTLP request takes time in proportion to its resource's size times its records | P | fixed | `a_resource_that_its_records_repeat_past_the_limit_loses_no_other` | a request may be scanned once more, to count its records |
| [T731](bug-T731-kubernetes-prefix-in-application-message.md) | a `message` of the form `TIME stdout F {…}` overrides an application's own fields | W | fixed | `a_message_with_the_kubernetes_prefix_overrides_no_field_of_an_application` | none known |
| [T732](bug-T732-message-imitates-log-line.md) | a client that chooses an application's whole `message` can choose the event's fields | W | limit | `a_message_that_imitates_a_log_line_overrides_no_field_of_an_application` | none |
| [T733](bug-T733-compressed-copy-is-read-again.md) | the archives of logrotate's `copy` are read again | W | fixed | `a_compressed_copy_of_the_start_of_its_log_gives_no_line_another_zone` | a new archive is compared with its open log, up to the first block of 64 KiB that differs |
| [T740](bug-T740-restart-lists-deleted-unverified-alerts.md) | a node's restart lists its deleted unverified alerts again | W | fixed | `the_verdict_of_a_deleted_unverified_alert_is_final` | a node's `alerts.sqlite` has one more table, with a row for each unverified verdict of a listed alert. Earlier releases ignore it |
| [T741, T792](bug-T741-verdict-before-later-pack.md) | an alert that reaches the console before the pack of its events stays retroactive | L, W | fixed | `an_alert_of_late_events_is_live_at_a_console_that_lacks_their_pack` | a vessel of release 0.2 does not list the shore's retroactive alerts |
| [T760](bug-T760-small-mirror-refills-no-vessel-alerts.md) | small mirrors do not refill a console with a vessel's alerts | L | fixed | `a_small_mirror_refills_a_console_with_the_alerts_of_a_vessel` | two archives of a small mirror's site store the verdicts of the sites that it mirrors |
| [T770](bug-T770-copies-derived-before-the-thinned-logs.md) | a new rule derives copies from a time whose withheld originals stay unpublished | W | limit | `a_copy_of_a_deleted_withheld_event_is_no_second_source_of_a_new_rule` | one stored time on each node that has deleted a withheld log |
| [T780](bug-T780-slow-clock-drops-floor.md) | a small node whose clock steps back exceeds its budget, and refuses events | P | fixed | `a_clock_that_steps_back_does_not_lower_the_floor` | T721 is open again |
| [T781](bug-T781-clock-step-restores-copies.md) | after a corrected clock step, a mirror's surviving copies raise false alerts | W | fixed | `copies_that_a_mirror_kept_during_a_clock_step_are_no_second_source` | the entries that the wrong time expired do not count again, even where they are still on disk, as in 0.2.2 |
| [T790](bug-T790-late-return-raises-old-alerts.md) | after a rule's late return, one late event raises the cross-site alerts of its whole absence | W | fixed | `a_late_event_after_a_rule_s_late_return_raises_no_alert_of_its_absence` | T499 remains for a rule that returns after over three days |
| [T791](bug-T791-rollback-evaluates-other-rules.md) | the rollback of one rule raises old alerts of another, whose threshold was lowered | W | fixed | `a_rollback_raises_no_old_alert_of_another_rule_whose_threshold_was_lowered` | none |
| [T800](bug-T800-old-archives-hide-dated-logs.md) | over 65,536 old dated archives hide the logs that are compressed during an outage | L | fixed | `thousands_of_old_archives_hide_no_new_one` | none known |
| [T801](bug-T801-unreadable-logs-stall-restart.md) | unreadable logs stall their input at a restart | P | fixed | `a_log_that_was_rotated_while_it_could_not_be_opened_is_read` | none known |
| [T802](bug-T802-cut-line-loses-its-rest.md) | a line that rsync copies in two parts loses the evidence of its second part | L | fixed | `a_cut_line_of_the_first_copy_of_a_log_gives_the_evidence_of_its_rest` | as for [T49](bug-T49-partial-lines.md) |
| [T803](bug-T803-replaced-log-read-again-after-restart.md) | a log that rsync has replaced is read again after a restart | W | fixed | `a_log_that_is_replaced_with_a_longer_copy_is_not_read_again` | none known |
| [T804](bug-T804-incomplete-archive-read-again.md) | an archive that is found while it is being written is read from its start | W | fixed | `an_archive_whose_writer_pauses_for_over_10_s_repeats_no_line_of_its_log` | see [file-input.md](file-input.md) |
| [T805](bug-T805-logstash-kubernetes-line-loses-fields.md) | Kubernetes JSON lines from Logstash or Fluentd have no fields | W | fixed | `a_kubernetes_json_line_is_unwrapped_from_logstash_and_fluentd` | none known |
| [T840](bug-T840-wait-hides-real-episode.md) | the wait of a new rule lets a long pass hide a real episode | L | fixed | `a_new_rule_takes_a_node_for_flooded_only_with_its_own_entities` | none |
| [T841](bug-T841-cut-refill-awaits-flood-logs.md) | a cut during a refill's flood logs delays the refilled episodes until the heal | P | fixed | `a_refill_that_lacks_an_unrelated_flood_log_decides_an_episode_on_board` | none |
| [T842](bug-T842-second-host-waits-for-pass.md) | on a cut-off vessel, a new rule's episode of two hosts waits 30 s | P | fixed | `a_second_host_ends_the_wait_for_a_pass_on_a_cut_off_vessel` | none |
| [T843](bug-T843-small-server-delivers-slowly.md) | a small server delivers deleted verdicts at 10 to 20 a second | P | fixed | `a_small_server_delivers_many_deleted_verdicts_in_time` | a small server asks each archive once for every new subscriber, and buffers up to 128 KiB for it |
| [T850](bug-T850-replaced-export-loses-last-line.md) | a file without a last newline that replaces a shorter copy can lose its last line | L | limit | `the_unterminated_last_line_of_a_closed_file_is_counted_as_a_drop` | as for [T49](bug-T49-partial-lines.md) |
| [T851](bug-T851-filebeat-logstash-kubernetes-line-loses-fields.md) | Kubernetes JSON lines from Filebeat through Logstash have no fields | W | fixed | `a_kubernetes_json_line_is_unwrapped_from_filebeat_through_logstash` | none known |
| [T852](bug-T852-mirrored-rotation-read-again-after-restart.md) | a rotation that rsync has delivered is read again after a restart | W | fixed | `a_mirrored_rotation_is_not_read_again_after_a_restart` | see [file-input.md](file-input.md) |
| [T853](bug-T853-cut-copy-loses-line-of-archive.md) | the line in which a log's last copy ends is not read from its compressed rotation | L | fixed | `the_line_in_which_the_last_copy_ends_is_read_from_the_compressed_rotation` | see [file-input.md](file-input.md) |
| [T860](bug-T860-second-rollback.md) | a second rollback evaluates the late events of the first absence again | W | fixed | `a_second_rollback_does_not_evaluate_the_first_absence_again` | none known |
| [T861](bug-T861-clock-step-refetches-copies.md) | after a corrected clock step ashore, a mirror's copies raise false alerts | W | fixed | `copies_that_a_mirror_fetches_again_after_a_clock_step_are_no_second_source` | after such a step, or a raise of the period, a mirror's surviving entries of the expired time are no source by node for the ring |
| [K1](bug-K1-copy-counts-twice.md) | a line counts twice if it arrives by two paths | W | fixed | `copies_through_files_relays_and_datagrams_count_once` | none known |
| [K2](bug-K2-undated-copies.md) | undated or relayed lines count twice | W | fixed | `copies_through_files_relays_and_datagrams_count_once` | none known |
| [K3](bug-K3-redundant-pair.md) | hosts behind a redundant pair of collectors never alert | W | fixed | `ten_hosts_behind_a_redundant_pair_are_two_sources` | none known |
| [K4](bug-K4-aggregator-copy.md) | a node with a copy of every line hides an attack | W | fixed | `a_node_with_a_copy_of_every_line_hides_no_attack` | none known |
| [K5](bug-K5-flood-at-two-nodes.md) | one host's flood at two nodes raises a false alert | W | fixed | `a_flood_of_one_host_at_two_collectors_is_one_source` | none known |
| [K6](bug-K6-rename-loses-episodes.md) | a rename loses every open episode | L | fixed | `renames_keep_every_episode_and_alert_id_although_a_vessel_is_cut_off` | none known |
| [K7](bug-K7-new-correlation.md) | a correlation published during an outage misses the vessel's attack | L | fixed | `a_new_correlation_counts_settled_evidence_and_that_of_a_cut_off_vessel` | none known |
| [K8](bug-K8-late-rule.md) | a ring owner that gets a rule late settles its facts unevaluated | L | fixed | `an_owner_that_gets_a_rule_three_hours_late_finds_its_episodes` | none known |
| [K9](bug-K9-replay-after-publication.md) | events sent again after a publication count twice | W | fixed | `events_sent_again_after_an_overlapping_detection_rule_count_once` | none known |
| [K10](bug-K10-timespan-change.md) | a new timespan repeats old alerts and reopens incidents | W | fixed | `a_longer_timespan_raises_only_retroactive_alerts_of_its_last_timespan` | none known |
| [K11](bug-K11-withheld-log-deleted.md) | a raised threshold finds the withheld events deleted | L | fixed | `a_raised_threshold_publishes_what_it_needs_of_an_open_or_closed_log` | none known |
| [K12](bug-K12-unthinned-scanner.md) | a scanner fills a vessel's link under the built-in pack | P | fixed | `a_continuing_scan_adds_almost_nothing_to_a_vessel_s_uplink` | none known |
| [K13](bug-K13-hot-key.md) | a hot key with a lagging source saturates every node | H | fixed | `a_lagging_source_does_not_make_a_nested_rule_read_a_scan_again` | none known |
| [K14](bug-K14-later-formats.md) | records of a later format are quarantined or skipped | L | fixed | `a_verdict_of_a_later_version_is_kept_and_neither_quarantined_nor_recorded_as_delivered` | none known |
| [K15](bug-K15-early-expiry.md) | a shore at its disk budget expires evidence that a cut-off vessel needs | L | fixed | `a_full_shore_refuses_events_and_keeps_the_evidence_that_an_absent_vessel_needs` | a site whose archives are full refuses events |
| [K16](bug-K16-revocation-at-console.md) | revoking a node at the console loses its earlier evidence and alerts | L | fixed | `a_shore_node_s_earlier_evidence_counts_unless_its_history_is_voided` | a new kind of control record, which nodes sign |
| [K17](bug-K17-rotation-while-down.md) | rotation while a node is down loses lines | L | fixed | `a_restart_reads_every_rotation_since_the_first_start_and_no_older_one` | none known |
| [K18](bug-K18-wrong-clock-rejects-lines.md) | a wrong clock rejects acknowledged lines | L | fixed | `lines_that_a_wrong_clock_rejected_count_once_it_is_corrected` | none known |
| [K19](bug-K19-connection-limit-and-slow-uploads.md) | clients past 2,048 are never read, and slow uploads block others | L | fixed | `thousands_of_clients_and_files_are_read_under_a_soft_limit_of_1024` | none known |
| [K20](bug-K20-aged-handoff.md) | with 20 days of history, killing a key's three owners delays its alerts | P | fixed | `a_new_owner_loads_the_newest_timespan_first_and_then_finds_the_old_episodes` | none known |
| [K21](bug-K21-alert-storm.md) | a storm of alerts delays unrelated ones | P | fixed | `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule` | none known |
| [K22](bug-K22-large-rule-pack.md) | a large rule pack fills a vessel's link | H | fixed | `a_large_pack_crosses_once_in_either_direction_and_a_changed_line_costs_little` | none known |
| [K23](bug-K23-small-budget.md) | the disk budget bounds nothing, yet a node at its budget answers 503 for good | H | fixed | `a_small_node_stays_within_its_budget_and_accepts_events_while_a_shore_site_is_unreachable` | none known |
| [K24](bug-K24-gateway-without-route.md) | a node without a route to the shore keeps its role | L | fixed | `the_first_ranked_nodes_may_have_no_route` | small route tests while no other site is heard |
| [K25](bug-K25-expired-gateway.md) | a gateway with an expired certificate keeps its role | L | fixed | `a_gateway_whose_certificate_expires_is_replaced_until_it_is_renewed` | none known |
| [K26](bug-K26-failed-disk.md) | a gateway with a full disk keeps its roles | H | fixed | `a_node_whose_disk_has_failed_ranks_before_one_without_a_route` | none known |
| [K27](bug-K27-firewalls-and-nat.md) | ports behind a firewall or NAT lose alerts | L | fixed | `a_firewall_may_admit_only_three_seeds` | none known |
| [K28](bug-K28-dial-out-plants.md) | plants that only dial out lose episodes | L | fixed | `plants_may_only_dial_out` | none known |
| [K29](bug-K29-stale-peers.md) | a site splits for good after new addresses and a restart | L | fixed | `a_site_stays_whole_when_its_nodes_change_addresses_and_restart` | none known |
| [K30](bug-K30-slow-link.md) | a backlog never crosses a slow, lossy link | H | fixed | `a_backlog_crosses_a_slow_and_lossy_link` | none known |
| [K31](bug-K31-ipv6-and-host-names.md) | IPv6 seeds never connect, and host names are refused | H | fixed | `host_names_are_resolved_late_and_again_when_their_address_fails` | none known |
| [K32](bug-K32-cloned-key.md) | two processes with one key hide the attacks that span them | W | limit | `two_processes_with_one_key_are_one_source` | none |
| [K33](bug-K33-outage-metrics.md) | the backlog metric is 0 during an outage, and an excluded node says it is ready | W | fixed | `the_backlog_and_the_age_of_the_last_contact_grow_during_an_outage` | none known |
| [K34](bug-K34-new-node-pack.md) | a new node reads its files under the built-in pack | W | fixed | `a_node_with_an_empty_disk_reads_its_file_under_the_published_pack` | a starting node answers 503 for up to 30 s |
| [K35](bug-K35-revoked-operator.md) | a revoked operator's pack stays in force after the heal | S | fixed | `revoking_an_operator_undoes_its_pack_and_retirement_on_a_cut_off_vessel` | none known |
| [K36](bug-K36-foreign-data-directory.md) | a process applies the data directory of another fleet | S | fixed | `credentials_of_another_fleet_do_not_open_a_data_directory` | none known |
| [K37](bug-K37-alert-store-damage.md) | one flipped bit in the alert store stops or falsifies alerts | L | fixed | `a_flipped_bit_in_any_file_never_gives_a_wrong_answer` | none known |
| [K38](bug-K38-clock-step.md) | a clock step deletes a node's alerts and triage state | L | fixed | `a_clock_step_deletes_nothing_even_across_a_restart` | none known |
| [K39](bug-K39-one-attempt-counts-twice.md) | one attempt counts twice | W | fixed | `a_refusal_that_bind_logs_twice_counts_once` | none known |
| [K40](bug-K40-revoked-and-expired-keys.md) | edited lines, revoked proofs and expired certificates pass as valid | S | fixed | `an_edit_shows_as_altered_and_a_record_without_this_nodes_code_as_unchecked` | none known |
| [K41](bug-K41-sampled-alert-at-output.md) | an output gets a sampled alert as unverified, and no update | W | fixed | `an_alert_is_sent_once_if_its_proof_is_prompt_and_otherwise_again_when_verified` | an unverified alert reaches outputs up to 5 s later |
| [K42](bug-K42-blocked-standard-error.md) | a blocked standard error freezes the node | H | fixed | `a_blocked_standard_error_delays_neither_ingest_nor_the_exit` | none known |
| [K43](bug-K43-sighup-and-descriptors.md) | SIGHUP kills the process, and 1,024 descriptors run out | H | fixed | `thousands_of_clients_and_files_are_read_under_a_soft_limit_of_1024` | none known |
| [K44](bug-K44-cardinality-flood.md) | a flood of distinct addresses delays a vessel's quiet attacks | P | fixed | `a_flood_of_distinct_entities_leaves_other_attacks_timely` | none known |
| [K45](bug-K45-wrong-attribution.md) | events are attributed to the wrong entity or time | W | fixed | `each_sample_has_its_expected_fields` | none known |
| [K46](bug-K46-silent-misses.md) | documented formats are silently missed | W | fixed | `each_sample_has_its_expected_fields` | none known |
| [K47](bug-K47-shared-private-entities.md) | one private address on 40 vessels is one entity | W | fixed | `a_site_local_address_has_readable_events_and_a_score_and_an_incident_in_each_site` | none known |
| [K48](bug-K48-built-in-pack.md) | the built-in pack alerts on innocent entities, and misses slow intruders | W | fixed | `opening_attack_over_ten_minutes_to_five_days_raises_exactly_one_alert` | none known |
| [K49](bug-K49-page-defects.md) | eight defects of the page | W | fixed | `crates/hmesh-alerts/web/tests/page.test.js` and `triage.test.js`, as listed below | none known |
| [K50](bug-K50-retry-after-and-package.md) | ignored `Retry-After`, a request storm, missing dependencies and an impossible `group-by` | P | fixed | `retry_after_in_seconds_or_as_a_date_pauses_every_alert` | none known |
| [K50](bug-K50-unknown-group-by-field.md) | `rules check` accepts a `group-by` field that no event can have | P | fixed | `check_warns_of_an_impossible_group_and_of_a_rule_that_cannot_be_thinned` | none known |
| [K51](bug-K51-late-alerts-and-memory-growth.md) | late alerts take hours after a long outage, and memory keeps growing | P | partly fixed | fails: `an_episode_of_low_ranking_keys_on_three_vessels_precedes_their_backlogs` | outlines are new messages on the uplink |
| [K52](bug-K52-feigned-backlog-and-signed-copies.md) | a compromised node delays decisions without bound, and hides episodes with copies | S | limit | `signed_copies_hide_an_episode_without_two_hosts_only_until_their_node_is_revoked` | none |
| [J1](bug-J1-trusted-after-a-day.md) | a node trusts its own wrong clock after 24 hours | L | fixed | `a_cut_off_vessel_whose_clocks_are_a_month_ahead_keeps_its_evidence` | as T25 |
| [J2](bug-J2-alert-store-repair.md) | a damaged alert store loses triage, and outputs send everything again | L | limit | `damage_in_both_copies_of_the_outputs_progress_repeats_no_delivery` | an annotation for each batch of deliveries |
| [J3](bug-J3-lost-udp-alert.md) | a lost `syslog+udp` alert is recorded as delivered | L | limit | `an_alert_that_syslog_may_have_lost_counts_as_unacknowledged_and_never_as_delivered` | after each UDP batch the next alerts wait 4 s |
| [J3](bug-J3-oversized-relp-message.md) | an oversized RELP message is answered OK | L | fixed | `a_beats_event_with_many_members_counts_once` | rules do not see the middle of a long string or array of such an event, nor the largest members of a large object |
| [J4](bug-J4-last-batch.md) | damage in the last acknowledged batch passes for a torn write | L | limit | `damage_in_a_batch_without_a_sync_marker_is_told_from_a_torn_write` | none known |
| [J5](bug-J5-false-records.md) | one compromised shore node records a false delivery or a false settlement | S | partly fixed | `a_shore_node_cannot_record_a_delivery_without_a_receipt`; fails: `a_false_settlement_of_one_shore_node_hides_no_late_episode` | as T15 |
| [J6](bug-J6-compromised-feed-server.md) | a compromised feed server or gateway withholds or invents evidence | S | limit | `a_huge_alert_from_invented_facts_stays_unverified` | none |
| [J9](bug-J9-low-score-after-heal.md) | `/v1/score` serves a low score while a backlog arrives | W | fixed | `no_score_is_served_while_an_announced_backlog_arrives` | `/v1/score` is unavailable while a backlog of the node's site arrives |
| [J10](bug-J10-equal-lines-and-caps.md) | equal lines count once, and caps undercount silently | W | limit | `undeclared_equal_lines_count_once_because_they_may_be_copies` | one line can demand 10,000 signed entries for each rule that it matches, and a summary of more gives no evidence, where it gave 1,000 events |
| [J11](bug-J11-repeated-hour.md) | times in autumn's repeated hour are an hour off | W | limit | `a_late_line_of_the_repeated_hour_gets_the_earlier_time_and_is_marked_as_ambiguous` | none known |
| [J12](bug-J12-half-written-line.md) | a half-written last line counts after a delay | W | fixed | `a_partial_line_blames_nobody_and_counts_once_when_it_is_complete` | the last line of a saved file does not count if it has no newline ([T49](bug-T49-partial-lines.md)) |
| [J13](bug-J13-resumed-feed-marks-evidence-late.md) | a resumed feed marks punctual evidence as late, and three mistakes in rules | W | fixed | `a_contribution_that_a_resumed_feed_repeats_is_not_late` | a contribution that is really late has an unknown delay if a scan brings it and the feed had newer events before it resumed |
| [J14](bug-J14-unbounded-reads-and-expiry.md) | whole-key reads stall a node, and some data never expires or is loaded again | H | limit | `a_search_without_unproven_copies_keeps_to_the_read_budget` | none |
| [J15](bug-J15-unserved-alert.md) | with the decider's disk full and the console down, nobody serves the alert | P | partly fixed | `the_sites_of_an_episode_serve_it_if_its_decider_cannot_sync`; fails: `alerts_stay_timely_when_any_mirror_sends_but_receives_nothing` | as T33 |
| [J16](bug-J16-slow-alerts-on-the-uplink.md) | alerts are late during a restore, after all mirrors fail, and at 64 kbit/s | P | partly fixed | `a_site_detects_new_events_in_time_while_a_mirror_restores_it`; no failing test | as [T552](bug-T552-refill-delays-alerts-on-board.md) |
| [J17](bug-J17-slow-acknowledgements-and-unthinned-floods.md) | acknowledgements are slow on a shared disk, and some floods are not thinned | P | partly fixed | `a_flood_with_long_gaps_is_thinned`; no failing test | none |
| [J18](bug-J18-loosened-checks.md) | checks were loosened after failures | P | partly fixed | `each_promise_check_fails_on_a_record_that_violates_it`; no failing test | a load's record file has version 6, so `hmesh load check` reads no record of 0.2.0 |
| [U1](bug-U1-site-splits-after-new-addresses.md) | a site splits when its nodes change their addresses | L | fixed | `every_member_learns_a_new_address_before_the_next_node_moves` | a probe's answer is 7 bytes longer (19 over IPv6). While a member is silent, each node lists it to one peer every 2 s |
| [U2](bug-U2-late-alerts-after-a-large-heal.md) | after a cut of 6,000 nodes, late alerts take up to 168 s | P | open | none. It needs 6,000 nodes on 72 machines, which CI cannot run. The simulator cannot show it either: the hosts were saturated, and its computation takes no time | none |
| [U3](bug-U3-limit-on-proof-requests.md) | the limit on a storm's open proof requests had run only in the simulator | P | fixed | `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule` | none known |
| [U4](bug-U4-refused-commit.md) | faults of an earlier refused commit | W | fixed | `a_wrapped_line_keeps_its_own_time_host_and_identity` | none known |
| [U5](bug-U5-equal-messages-of-different-hosts.md) | equal messages of different hosts are merged | W | limit | `a_request_declares_its_host_and_format` | see T50 |
| [U5](bug-U5b-copy-as-second-source.md) | a copy can pass for a second source | W | limit | `a_side_of_a_cut_alerts_and_the_alert_is_marked_if_the_absent_node_had_every_event` | the console sends four lookups for each alert without two hosts, and up to four more for each return of a node that was absent at its decision |
| [P4](bug-P4-acknowledged-into-damaged-chunk.md) | a node acknowledges events into a damaged chunk | L | fixed | `a_node_without_peers_acknowledges_no_event_into_a_damaged_chunk` | each sync writes the node's whole open chunks of events, up to about 4 kB each. A sync with repeats reads each of their chunks once, and writes those that no segment holds intact. A repeat still sends nothing. The repeat filter grows by 130 kB. Not measured |
| [N1](bug-N1-hostless-flood-replayed.md) | a flood without host names alerts when it is replayed to a second node | W | fixed | `copies_of_withheld_events_are_no_second_source` | one round trip to the flooded node before the verdict |
| [N2](bug-N2-one-id-with-different-values.md) | events with one id and different counted values are one source | L | fixed | `events_with_one_id_and_different_counted_values_are_two_sources` | one comparison for each further entry of an event |
| [N3](bug-N3-many-floods-not-thinned.md) | 250 addresses that guess one account are not thinned at all | P | fixed | `thousands_of_floods_are_thinned_and_more_do_not_stop_that` | a flooded node may reserve 64 MiB for sets, and hold about 160,000 unreleased observations and 65,536 windows |
| [N4](bug-N4-evidence-rows.md) | a nested rule's alert lists 11 events as 32 | W | fixed | `an_event_that_several_inner_rules_count_is_listed_once` | the upgrade reads every stored alert once |
| [N5](bug-N5-time-of-reading.md) | a record is dated and identified by the time at which its shipper read it | W | fixed | `an_event_is_its_computer_channel_record_id_and_second_through_any_shipper` | a Windows event counts at the start of its second, so the events of one second are simultaneous for ordered rules |
| [N6](bug-N6-unmapped-shipper-records.md) | records of supported sources give no evidence through some shippers | L | fixed | `string_inserts_get_the_names_of_their_event` | two relays' copies of a line from a wrong, unset Cisco clock count twice if the relays stamp different seconds |
| [N7](bug-N7-stated-zone.md) | a zone or time that a shipper states loses to the input's zone | L | fixed | `a_stated_zone_or_time_wins_over_the_zone_of_the_input` | a shipper that states a wrong zone now overrides a right `time_zone`. If an OTLP sender dates lines by reading, those that are a whole number of quarter hours old, within 2 s and 12 h, get the time of reading |
| [N8](bug-N8-replication-without-backpressure.md) | an origin acknowledges faster than its peers replicate | L | fixed | `acknowledged_events_survive_two_disks_although_the_peers_are_much_slower` | a site ingests no faster than two peers replicate. A busy node polls three peers twice a second, and pauses for up to 2 s when it is cut off at over 2,000 matching events a second. Syslog over UDP is dropped when its queue fills meanwhile |
| [N9](bug-N9-retry-collapse.md) | clients that time out and resend get no acknowledgement | H | fixed | `large_requests_start_in_order_and_the_rest_is_refused` | a request that cannot start within 3 s gets 429. A body over 128 KiB is hashed once |
| [N10](bug-N10-alert-storm.md) | an alert storm takes up to 1.4 GB, and slows the decider | H | partly fixed | `the_standbys_of_a_storm_search_for_few_witnesses`; no failing test | in a storm, each rank waits up to 5 s, so a dead first decider delays that rule's alerts |
| [N11](bug-N11-late-alerts-after-a-long-split.md) | after a long split of a small port, late alerts miss their deadline | P | open | none. It needs real processes and 600,000 events; the simulator's computation takes no time | none |
| [N12](bug-N12-disk-sizes.md) | the documented disk sizes are 4 to 18 times too low | W | fixed | `only_steady_growth_of_a_sufficient_duration_predicts_a_full_archive` | none |
| [N13](bug-N13-rolling-restart.md) | a rolling restart of the shore delays alerts that need old evidence | P | open | none. It needs real processes and over a million events; the simulator's computation takes no time | none |
| [N14](bug-N14-congested-mirror.md) | a congested shore site delays alerts that do not involve it | P | open | none. It was shown only on real processes, with a link that a load of three minutes fills | none |
| [N15](bug-N15-output-limits.md) | outputs exceed the limits of Teams, Splunk and CEF | L | fixed | `an_error_in_the_body_of_a_teams_reply_is_no_delivery` | at most two alerts a second to Teams and one to Slack. A Splunk event lists only the evidence that fits in 5,000 bytes |
| [N16](bug-N16-otlp-refusals.md) | OTLP refuses a whole request for one byte or one null | L | fixed | `a_byte_that_is_not_utf_8_is_replaced_in_any_string` | the node declares the six messages that it reads. A JSON body that is not UTF-8 is copied, at up to three times its size |
| [N17](bug-N17-proof-after-rule-change.md) | after a rule changes, its earlier proofs no longer verify | L | fixed | `proofs_verify_by_themselves_after_their_rules_have_changed` | an exported proof includes a whole compressed pack, with its lists, and only release 0.3 reads it. The first start after the upgrade compiles each stored pack once |
| [N18](bug-N18-pack-size-and-closed-pipe.md) | a pack that is too large passes the checks, and commands panic on a closed pipe | W | fixed | `check_refuses_a_pack_that_is_too_large_to_publish` | none |
| [N19](bug-N19-page-answers.md) | the page gives wrong answers | W | fixed | `an_output_learns_once_of_each_reopening` | a lookup without an index reads each site's logs for 1.3 s, or up to 20 s. See [entity-scan.md](entity-scan.md) |
| [N20](bug-N20-monitoring.md) | monitoring gives wrong answers | W | fixed | `a_site_that_is_not_heard_has_no_live_members` | a node writes `hosts-v1.json` once a minute, and broadcasts its silent hosts in its site every 5 minutes |
| [N21](bug-N21-small-sides.md) | nodes on a small side of a cut list their side's alerts late | P | open | none. It was seen on real processes, and has no reproduction in the harness | none |
| [N22](bug-N22-slow-role-holders.md) | slow role holders keep their roles | P | open | none. `hmesh bench slow` injects the fault. The simulator's `SlowProcessor` is left out of the random seeds, because they would break P2 | none |
| [N23](bug-N23-acknowledgements-in-a-burst.md) | acknowledgements exceed 250 ms with 1,000 nodes, faults and a burst | P | open | none. It needs 1,000 nodes on an otherwise idle machine, which CI does not have | none |
| [N24](bug-N24-single-source-that-lacks-withheld-events.md) | a node that lacks only withheld events passes for the single source | L | partly fixed | `two_flooded_collectors_that_each_lack_events_are_two_sources`; no failing test | while a flood reaches two collectors, one request and answer for each every 6 s, and a read of its withheld events. Where the streams differ, their event ids cross the network |
| [N25](bug-N25-beats-timeouts-under-backpressure.md) | under backpressure, queued Beats clients time out and send their windows again | P | fixed | `a_window_gets_keepalives_during_one_long_step_or_many_short_ones` | six bytes every 5 s to each waiting client |
| [N30](bug-N30-copy-during-replication-lag.md) | a copy is a second source while replication lags | W | partly fixed | `a_connected_node_is_asked_for_the_originals_that_replication_has_not_delivered`; fails: `a_slow_answer_is_awaited_after_the_timeout_of_the_backlog` | one request inside the site for each node of a witness by node whose log lacks recent entries. A compromised node that has a part of such a witness can delay it by 30 s more |
| [N33](bug-N33-stale-single-source-mark.md) | an alert stays marked as single-source after its episode has gained two sources | W | fixed | `a_mark_ends_when_later_events_give_its_episode_two_hosts` | each check of a marked alert asks every site for the episode's facts; not measured. A mark is cleared up to 30 s late while its window is open |
| [N40](bug-N40-slow-answer-passes-for-no-copies.md) | a slow answer passes for "no copies" | W | fixed | `a_vessel_waits_for_copies_that_are_delayed_on_a_working_uplink` | on a congested uplink, an alert by node waits for its answer |
| [N41](bug-N41-missing-link-passes-for-no-copies.md) | an uplink's failover passes for "no copies" | W | fixed | `an_answer_proves_no_entry_of_the_witness` | an alert by node waits for a flooded site that has just been cut off until its last report is stale, which takes under 20 s |
| [N42](bug-N42-replay-of-a-flood-after-the-loss-of-its-disk.md) | a replay alerts after the flooded node has lost its disk | W | open | none | none |
| [S1](bug-S1-new-key-retains-revoked-entries.md) | a new key on the same disk makes valid what the former key signed after its revocation | W | fixed | `a_new_key_on_the_same_disk_retains_nothing_that_the_former_signed_after_its_revocation` | entries from before the revocation that no peer had received stay void |
| [S3](bug-S3-undeclared-copies-start-thinning.md) | a declared line and its undeclared copy count as two toward a flood | W | fixed | `a_line_and_its_undeclared_copy_are_one_of_the_64_events` | none known |
| [S4](bug-S4-unknown-pack-is-live.md) | an episode from before a new rule is not retroactive if its events' pack is still in transit | W | fixed | `a_decider_awaits_the_pack_of_old_events_and_takes_them_for_new_if_it_never_arrives` | such a verdict waits up to 15 s for the pack |
| [S5](bug-S5-proven-copies-outlive-a-revocation.md) | a voided node's copies go on hiding a cross-site episode | L | fixed | `an_episode_that_a_vessel_s_copies_had_hidden_meets_the_deadline_once_they_are_void` | after each revocation, ring owners prove the copies of hidden episodes once more. The alert follows the revocation by about 21 s |
| [S6](bug-S6-refill-awaits-void-entries.md) | a refill awaits void entries, and the vessel serves no scores | P | partly fixed | `a_refill_ends_although_a_revocation_on_board_voids_what_the_mirror_has_offered`; no failing test | none known |
| [S7](bug-S7-missed-single-source-marks.md) | some alerts with one source are not marked in time | P | partly fixed | none. `hmesh-sim`'s check `single_source.rs` reports it | none |
| [S8](bug-S8-uplink-change-ends-request-for-copies.md) | a vessel takes copies for a second source if its uplink changes while it asks for the originals | W | partly fixed | fails: `copies_of_many_entities_at_once_break_no_promise` | after a link has failed under a slow request, alerts by node wait 7 s for its successor |
| [S10](bug-S10-revoked-holder-answers-for-its-site.md) | a holder that has just been revoked answers for its site without the members that refuse it | W | open | fails: `a_revoked_holder_does_not_answer_without_the_members_that_refuse_it` | none |
| [S11](bug-S11-replay-after-a-longer-retention.md) | a replay of expired events alerts while a vessel's retention period is being raised | W | open | fails: `a_replay_of_expired_events_raises_no_alert_after_the_retention_period_grows` | none |
| [S12](bug-S12-late-report-ends-a-lag.md) | the first report on a new uplink ends a vessel's lag | W | fixed | `a_late_report_on_a_new_uplink_does_not_end_the_lag_of_a_vessel` | a site counts as lagging for 7 s after its first report without a backlog |
| [Leads](bug-lead-doubled-logs.md) | logs were doubled under `nocreate` with `compress`, and under rsync, with changes of the zone | W | fixed | `each_line_counts_once_under_logrotate` | see [file-input.md](file-input.md) |
| [Lead](bug-lead-file-read-errors.md) | a read error drops an archive, and zeros after half a line join two lines | L | fixed | `a_read_error_at_any_step_drops_no_rotation` | an archive is tried again 30 s after a read error |
| [Lead](bug-lead-handoff-confirmation.md) | a backlog toward any neighbour delays a handoff | P | fixed | `a_backlog_toward_another_node_does_not_delay_a_handoff` | during a handoff, a node sends the archive its unconfirmed ranges once a second |
| [Lead](bug-lead-hung-sync.md) | a sync that hangs has no timeout | H | fixed | `a_sync_that_hangs_fails_its_submissions_until_it_completes` | a node answers 503 once a sync has taken 30 s |
| [Lead](bug-lead-old-incident-id.md) | after a refill, an old incident id closes another entity's incident | W | fixed | `an_incident_id_from_before_a_refill_closes_no_other_incident` | numeric ids have 16 digits, and no longer ascend |
| [Lead](bug-lead-output-first-address.md) | a UDP output tries only the first address of its host | L | fixed | `an_address_that_reports_an_error_hides_no_other` | none known |
| [Lead](bug-lead-pending-verdicts.md) | a slow alert store stops the process | H | fixed | `paused_reports_wait_in_the_log` | none known |
| [Lead](bug-lead-ping-amplification.md) | an unauthenticated ping gets twelve times its size back | S | fixed | `a_flood_of_unauthenticated_pings_is_not_amplified` | during such a flood, a node with an empty disk learns more slowly of members that its `peers` do not list |
| [Lead](bug-lead-renewal-of-revoked-key.md) | `ca renew` readmits a key that was revoked through its site authority | S | fixed | `a_revocation_by_a_copy_of_the_certificate_prevents_a_renewal` | renewing a site authority's certificate with another authority needs `--revocations FILE` |
| [Leads on rules](bug-lead-rules.md) | floods, arrays in sums, and large nested witnesses | W | fixed | `a_sum_takes_the_numbers_in_an_array` | an alert shows the sum in place of the elements, and so does a rule that is published later and counts the same field. If a rule needs the elements, the observation has one more value, which earlier releases ignore |
| [Lead](bug-lead-second-upgrade.md) | a console that goes back to 0.1 and is upgraded again revives old states | W | partly fixed | `a_second_upgrade_keeps_the_state_that_was_set_after_going_back`; fails: `a_second_upgrade_keeps_an_incident_open` | the history dates a state from 0.1 at that store's last alert |
| [Lead](bug-lead-sigbus-on-full-disk.md) | a start on a full disk with 1 KiB blocks dies without a log line | H | fixed | `a_mapping_without_disk_blocks_is_refused` | none known; it needs Linux 5.14 |
| [Lead](bug-lead-stale-wal-blocks.md) | blocks of an older WAL pass the checksums | L | fixed | `blocks_of_an_older_wal_are_not_replayed` | format: a WAL's header checksums include its number; older files are still read |
| [Lead](bug-lead-syslog-ng-escapes.md) | syslog-ng's JSON doubles a line that is not UTF-8 | W | limit | `the_json_of_syslog_ng_keeps_the_identity_of_a_line_that_is_not_utf_8` | none known |
