# Bugs

Each file has a bug's cause, its tests and the cost of its fix. The [known issues](../../README.md#known-issues) say what a user still sees of the open and partly fixed ones.

| area | fixed | limit | partly fixed | open |
| --- | --- | --- | --- | --- |
| [Console](#console) | 70 | 7 | 16 | 2 |
| [Detection](#detection) | 105 | 13 | 22 | 15 |
| [Inputs](#inputs) | 137 | 14 | 9 | 0 |
| [Network](#network) | 44 | 1 | 5 | 0 |
| [Rules](#rules) | 53 | 3 | 1 | 0 |
| [Storage](#storage) | 83 | 3 | 4 | 0 |
| [Test tools](#test-tools) | 1 | 0 | 1 | 1 |
| [Trust](#trust) | 52 | 4 | 7 | 1 |
| all | 545 | 45 | 65 | 19 |

- **Ids:** T was found by a tester, K was known in release 0.1, J and P were admitted in the journal or the documents, and U concerns
  the first attempt at release 0.2. N was found in release 0.2.3 or during the work on 0.3, and S by the simulator. A lead came from reading the code. All testers were models.
- **Classes:** L loses confirmed data or an alert, W is a wrong answer, S is security, H is a crash or hang, and P is another broken promise.
- **States:** an entry is a *limit* if, for all that remains of it, two histories with equal inputs need different results. Many of those are fixed
  in their other cases, or for an input that declares its host or format. The [guarantees](../../docs/guarantees.md#limits-without-a-fix) list them.
- **Tests:** an expected-failure test asserts the correct behaviour, and is marked `#[should_panic]` with the message of that one assertion. A fix removes the mark.

## Console

| id | bug | class | state |
| --- | --- | --- | --- |
| [V110](console/V110-reopening-is-not-withdrawn.md) | a vessel keeps a reopening that the console no longer derives | W | open |
| [V139](console/V139-missing-sites-omits-an-incomplete-site.md) | `/v1/entity` omits an incomplete site from `missing_sites` once the entity has an event there | P | open |
| [V132](console/V132-second-mute-hides-a-break-in.md) | a second mute hides a break-in that happened between two mutes | L | partly fixed |
| [T68, J7](console/T68-withdrawal-reaches-no-output.md) | a withdrawal never reaches an output | W | partly fixed |
| [T612](console/T612-restart-lists-deleted-alerts.md) | after a revocation, a node's restart lists its deleted alerts again | W | partly fixed |
| [V58](console/V58-problem-lost-after-restore.md) | after a console's restore, a problem's end and its next start are never sent | L | partly fixed |
| [V62](console/V62-slow-takeover.md) | an output's takeover takes 11 s if the sender's receiver drops packets | P | partly fixed |
| [V66](console/V66-unblock-lifts-other-blocks.md) | Unblock lifts blocks that the analyst did not mean | L | partly fixed |
| [V69](console/V69-pasted-values-find-nothing.md) | lookups and searches find nothing for values as people paste them, or as the log has them | W | partly fixed |
| [V71](console/V71-finding-omits-later-hosts.md) | a finding's page omits a second compromised host, and the search does not find it | W | partly fixed |
| [V75](console/V75-audit-lost-at-sigterm.md) | the audit record of a request that completes during a stop reaches no output | L | partly fixed |
| [V77](console/V77-slow-clock-mutes-an-attack.md) | a decider's slow clock mutes an attack that follows the unmute | L | partly fixed |
| [V87](console/V87-stale-close-on-another-store.md) | after a refill or failover, a stale close succeeds and closes an unseen alert | L | partly fixed |
| [V103](console/V103-reopening-misses-vessel.md) | an incident that reopens ashore stays closed on its vessel | W | partly fixed |
| [V121](console/V121-slow-receiver-takeovers.md) | senders abandon connections to a slow receiver in turn | P | partly fixed |
| [V123](console/V123-crew-mute-hides-reopenings.md) | after any mute by the crew, a reopening ashore never reaches the vessel | W | partly fixed |
| [V131](console/V131-upgrade-reopens-a-closed-incident.md) | upgrading the console first reopens closed incidents for an account that the close covered | W | partly fixed |
| [V134](console/V134-foreign-domain-finds-own-host.md) | a search for `mail.evil.example` finds every incident on the fleet's host `mail` | W | partly fixed |
| [J2](console/J2-alert-store-repair.md) | a damaged alert store loses triage, and outputs send everything again | L | limit |
| [J3](console/J3-lost-udp-alert.md) | a lost `syslog+udp` alert is recorded as delivered | L | limit |
| [T318](console/T318-stable-id-changes-after-refill.md) | an incident's `stable_id` can change after a refill | P | limit |
| [T470](console/T470-syslog-output-behind-proxy.md) | a `syslog+tcp` output loses alerts while its receiver is down behind a TCP proxy | L | limit |
| [T495](console/T495-voided-console-keeps-mutes.md) | `--void-history` of a console leaves its mutes and closes in force | S | limit |
| [T498](console/T498-zero-page-checksum.md) | a restored backup has no page checksums, and a zeroed last sector passes its check | W | limit |
| [Lead](console/lead-second-upgrade.md) | a console that goes back to 0.1 and is upgraded again revives old states | W | limit |
| [V135](console/V135-guarded-close-covers-a-late-login.md) | a guarded close covers an unseen login that is dated before the alert's last event | L | fixed |
| [K37](console/K37-alert-store-damage.md) | one flipped bit in the alert store stops or falsifies alerts | L | fixed |
| [K38](console/K38-clock-step.md) | a clock step deletes a node's alerts and triage state | L | fixed |
| [K41](console/K41-sampled-alert-at-output.md) | an output gets a sampled alert as unverified, and no update | W | fixed |
| [K47](console/K47-shared-private-entities.md) | one private address on 40 vessels is one entity | W | fixed |
| [K49](console/K49-page-defects.md) | eight defects of the page | W | fixed |
| [K50](console/K50-retry-after-and-package.md) | ignored `Retry-After`, a request storm, missing dependencies and an impossible `group-by` | P | fixed |
| [N15](console/N15-output-limits.md) | outputs exceed the limits of Teams, Splunk and CEF | L | fixed |
| [N19](console/N19-page-answers.md) | the page gives wrong answers | W | fixed |
| [T21](console/T21-read-error-replaces-store.md) | a transient read error replaces an intact alert store | L | fixed |
| [T60](console/T60-store-id-after-rollback.md) | a restored disk reuses sequence numbers under one store_id | L | fixed |
| [T61](console/T61-verification-reopens-incident.md) | verifying a sampled alert reopens its closed incident | W | fixed |
| [T62](console/T62-failing-alerts-block-output.md) | alerts that a receiver fails on block the others | H | fixed |
| [T67](console/T67-long-poll-after-full-disk.md) | after a full disk, a long poll sleeps through stored alerts | W | fixed |
| [T81](console/T81-expired-mute.md) | a mute that has ended hides later alerts about earlier events | L | fixed |
| [T82](console/T82-watchlist-filled-by-alerts.md) | entities with alerts push a one-source attacker off the watchlist | W | fixed |
| [T83](console/T83-rename-undoes-triage.md) | renaming a rule reopens closed incidents and ends mutes | W | fixed |
| [T84](console/T84-refill-sends-muted-alerts.md) | a refilled console sends muted alerts to its outputs | W | fixed |
| [T85](console/T85-merge-opens-acknowledged-incident.md) | an acknowledged incident opens when it joins a closed one | W | fixed |
| [T86](console/T86-triage-of-long-incident.md) | a refill loses the triage of an incident that outlasts the retention period | L | fixed |
| [T93](console/T93-console-leads.md) | log text matches search filters, reaches the terminal, and shows another entity's lines | W | fixed |
| [T94](console/T94-bulk-close-unseen-alert.md) | a bulk close closes an alert that arrived after the selection | W | fixed |
| [T102](console/T102-retired-site-missing-from-lookups.md) | the entity page and the backtest omit a retired site's evidence | W | fixed |
| [T181](console/T181-failed-alerts-starve.md) | alerts that failed once are never retried while new alerts keep arriving | H | fixed |
| [T183](console/T183-later-close-loses.md) | a later close loses to an earlier acknowledgement from another console | W | fixed |
| [T184](console/T184-refill-reopens-incident-closed-twice.md) | a refill reopens a long incident that was closed twice | W | fixed |
| [T261](console/T261-second-close-omits-closed-alerts.md) | a refill reopens an incident whose second close omitted the closed alerts | W | fixed |
| [T292](console/T292-muted-alert-closes-reopened-incident.md) | a muted alert closes an incident that a new site had reopened | W | fixed |
| [T328](console/T328-refill-loses-single-close.md) | a refill loses a single close whose anchor alert has expired | W | fixed |
| [T492](console/T492-repair-drops-intact-alerts.md) | one bad page in `alerts.sqlite` deletes intact alerts that have expired in the mesh | L | fixed |
| [T560](console/T560-domain-with-two-dots.md) | a domain that ends in `..` has an empty entity page | W | fixed |
| [T581](console/T581-syslog-output-stays-in-long-hold.md) | after one slow delivery, a syslog output behind a proxy with an idle timeout under 4 s confirms nothing | H | fixed |
| [T582](console/T582-quarantine-outlasts-upgrade.md) | a verdict that an earlier release quarantined stays quarantined after the upgrade | L | fixed |
| [T650](console/T650-late-reply-undoes-move.md) | a late reply for the previous incident undoes a move on the analysts' page | P | fixed |
| [T651](console/T651-double-click-test.md) | the browser test of a double click fails if the fleet's warning ends during the click | P | fixed |
| [T696](console/T696-mute-is-dated-in-the-future.md) | a mute has no effect if its incident was annotated while a console's clock was ahead | W | fixed |
| [T740](console/T740-restart-lists-deleted-unverified-alerts.md) | a node's restart lists its deleted unverified alerts again | W | fixed |
| [Lead](console/lead-old-incident-id.md) | after a refill, an old incident id closes another entity's incident | W | fixed |
| [Lead](console/lead-output-first-address.md) | a UDP output tries only the first address of its host | L | fixed |
| [Lead](console/lead-retroactive-after-refill.md) | `retroactive` changes after a console's refill | W | fixed |
| [Lead](console/lead-sigbus-on-full-disk.md) | a start on a full disk with 1 KiB blocks dies without a log line | H | fixed |
| [V4](console/V4-undelivered-findings-deleted.md) | a node deletes findings that its output has not delivered, and counts nothing | L | fixed |
| [V20](console/V20-splunk-truncation-blocks.md) | a Splunk output blocks the console's thread for up to 32 s | H | fixed |
| [V23](console/V23-long-incident.md) | storing an alert reads every alert of its incident | P | fixed |
| [V49](console/V49-notes-miss-second-vessel.md) | notes, state and mutes never reach the second vessel of an incident | L | fixed |
| [V59](console/V59-refused-recipient.md) | one refused recipient stops an e-mail to all, and strict servers refuse the EHLO name | L | fixed |
| [V60](console/V60-two-senders-after-pause.md) | after one pause, two consoles both send every message, and a standby repeats its peer's | W | fixed |
| [V61](console/V61-reload-repeats-messages.md) | a reload repeats messages that the receiver has accepted | W | fixed |
| [V63](console/V63-break-in-after-a-mute.md) | after a mute has ended, a new break-in stays in a closed, muted incident | L | fixed |
| [V64](console/V64-close-hides-a-login.md) | a closed incident hides a login to another account or host, and a bulk close swallows a new site | L | fixed |
| [V65](console/V65-reopened-incident-is-buried.md) | a reopened incident keeps its old row | W | fixed |
| [V67](console/V67-block-state-on-the-page.md) | the page shows lifted blocks as in force, and the reverse | W | fixed |
| [V68](console/V68-unconfirmed-evidence-called-revoked.md) | a vessel's page calls genuine evidence "Revoked" | W | fixed |
| [V70](console/V70-unmute-names-wrong-rule.md) | Unmute records the wrong rule, and the mute stays | W | fixed |
| [V72](console/V72-small-faults-of-the-page.md) | small faults of the page | P | fixed |
| [V76](console/V76-refill-mutes-an-open-incident.md) | a refill turns an open incident into a muted one, and its alert is never sent | L | fixed |
| [V80](console/V80-audit-starved-by-peer.md) | a busy console or node keeps its peer's audit records from the output | H | fixed |
| [V82](console/V82-mute-misses-vessel.md) | a mute or unmute reaches a vessel only through that vessel's incident | L | fixed |
| [V83](console/V83-refill-closes-a-reopened-incident.md) | a refill closes an incident that a new site had reopened | W | fixed |
| [V86](console/V86-retroactive-alert-hides-a-reopening.md) | no output is told of a reopening if a retroactive alert has joined the incident | L | fixed |
| [V88](console/V88-follower-misses-changes-after-a-failover.md) | after the console changes its holder of a site, a closed incident never learns of that site's events | L | fixed |
| [V93](console/V93-cross-site-request-over-http.md) | behind a proxy without TLS, another site's page acts as the single sign-on user | S | fixed |
| [V101](console/V101-notes-miss-newest-incident.md) | a note, state or assignee reaches only one of a vessel's incidents | L | fixed |
| [V102](console/V102-muted-block-listed-as-applied.md) | a vessel is listed as applying an automatic block that its crew's mute suppresses | W | fixed |
| [V107](console/V107-output-of-expired-node.md) | the outputs of a node whose certificate has expired never start | L | fixed |
| [V111](console/V111-close-of-a-fresh-incident-refused.md) | a close of an incident is refused in its first seconds, although no event has followed | P | fixed |
| [V124](console/V124-returning-node-repeats-mail.md) | a node that returns while one recipient is deferred mails the others again | P | fixed |
| [V130](console/V130-repeated-logins-hide-a-host.md) | 256 later logins hide an entity's login to another host | L | fixed |
| [V133](console/V133-one-close-sends-several-updates.md) | one close of an incident with over 32 accounts and hosts sends several updates | P | fixed |
| [V147](console/V147-mark-of-a-pending-alert-is-lost.md) | the single-source mark of an alert that waits for its commit is lost | W | fixed |

## Detection

| id | bug | class | state |
| --- | --- | --- | --- |
| [N21](detection/N21-small-sides.md) | nodes on a small side of a cut list their side's alerts late | P | open |
| [N23](detection/N23-acknowledgements-in-a-burst.md) | acknowledgements exceed 250 ms with 1,000 nodes, faults and a burst | P | open |
| [N43](detection/N43-large-site-collapses-on-a-saturated-host.md) | a site of 1,000 nodes on one saturated host does not settle | H | open |
| [N65](detection/N65-simulated-p99-near-faults.md) | in the simulator, the p99 of alerts in a site or just after a fault can exceed 5 s | P | open |
| [N80](detection/N80-stuck-owner-holds-alerts-by-node.md) | an owner or a holder that answers no request holds alerts by node back | P | open |
| [N83](detection/N83-flapping-link-delays-an-alert-by-node.md) | a request for copies took 5.7 s while a link was flapping | P | open |
| [N151](detection/N151-verdicts-wait-on-a-thin-link.md) | a port's verdicts took 27 s to reach the console over a thin link | P | open |
| [N152](detection/N152-further-simulator-seeds.md) | four of 250 seeds from 3000 on break a promise | W | open |
| [N160](detection/N160-new-route-found-after-the-probe-timeout.md) | a side that needs over 2 s to find a route takes a connected site for unreachable | W | open |
| [N161](detection/N161-mirror-answers-before-its-backlog.md) | a node that has just become a vessel's mirror answers without the vessel's recent events | W | open |
| [V128](detection/V128-slow-alerts-among-200-nodes.md) | the slowest alert among 200 nodes with faults takes over 8 s | P | open |
| [V141](detection/V141-storm-on-thin-links-delays-other-rules.md) | a storm on thin shore links delays another rule's alerts | P | open |
| [V142](detection/V142-two-relay-names.md) | one host's events under two different relay names pass for two hosts | W | open |
| [V152](detection/V152-verdicts-skip-the-only-open-node.md) | an alert never reaches the console through a site's only open node | L | open |
| [V160](detection/V160-window-boundary-delays-alerts.md) | at the boundary of the weekly windows, the dense fleet's alerts take up to 70 s | P | open |
| [N241](detection/N241-open-nodes-saturate-in-the-dense-fleet.md) | in the dense fleet the open nodes saturate, and alerts are minutes late | P | partly fixed |
| [V125](detection/V125-missed-episode-of-two-vessels.md) | an episode of two vessels raises no alert in one simulated seed | P | partly fixed |
| [V127](detection/V127-untraced-seeds-of-0.3.4.md) | four simulated seeds break a promise on 0.3.4 | W | partly fixed |
| [N242](detection/N242-failing-seeds-of-0.3.3.md) | six new seeds break a promise on 0.3.3 | W | partly fixed |
| [N81](detection/N81-relay-drops-toward-a-server.md) | a relay that silently drops one node's entries can hide a copy from the ring | W | partly fixed |
| [N110](detection/N110-marginal-failover-latency.md) | the simulated p99 after the loss of an uplink's mirror is at its test's limit | P | partly fixed |
| [N121](detection/N121-metered-vessel-after-a-failure.md) | beyond a vessel's daily budget, cross-site alerts take up to 16 s after a failure | P | partly fixed |
| [J15](detection/J15-unserved-alert.md) | with the decider's disk full and the console down, nobody serves the alert | P | partly fixed |
| [J16](detection/J16-slow-alerts-on-the-uplink.md) | alerts are late during a restore, after all mirrors fail, and at 64 kbit/s | P | partly fixed |
| [J17](detection/J17-slow-acknowledgements-and-unthinned-floods.md) | acknowledgements are slow on a shared disk, and some floods are not thinned | P | partly fixed |
| [N10](detection/N10-alert-storm.md) | an alert storm takes up to 1.4 GB, and slows the decider | H | partly fixed |
| [N63](detection/N63-silent-member-holds-alerts-by-node.md) | a member that answers probes but no request holds alerts by node back | P | partly fixed |
| [N90](detection/N90-search-for-an-allocation-has-a-budget.md) | the search that divides a millisecond among ordered steps has a budget | W | partly fixed |
| [N150](detection/N150-slow-owner-counts-copies-of-expired-events.md) | an owner whose clock is slow counts the copies of expired events as a second source | W | partly fixed |
| [S7](detection/S7-missed-single-source-marks.md) | some alerts with one source are not marked in time | P | partly fixed |
| [T661](detection/T661-flood-delays-ordered-alert.md) | a flood of a later step delays an ordered rule's alert for minutes | P | partly fixed |
| [U2](detection/U2-late-alerts-after-a-large-heal.md) | after a cut of 6,000 nodes, late alerts take up to 168 s | P | partly fixed |
| [V8](detection/V8-alias-in-another-site.md) | a site takes a relay's name for a second host, although another site has the originals | W | partly fixed |
| [V17](detection/V17-proof-requests-collapse.md) | proof requests time out behind their own stale answers | H | partly fixed |
| [V137](detection/V137-refuted-alias-hides-an-episode.md) | a refuted witness by host hides a true episode while the site with the originals is unreachable | W | partly fixed |
| [V18](detection/V18-roles-move-under-their-own-load.md) | busy nodes and sites give up their roles, and their successors load everything again | H | partly fixed |
| [V151](detection/V151-voided-sample-stays-unverified.md) | a sampled alert stays unverified after one of its sources is voided | P | partly fixed |
| [N24](detection/N24-single-source-that-lacks-withheld-events.md) | a node that lacks only withheld events passes for the single source | L | limit |
| [J6](detection/J6-compromised-feed-server.md) | a compromised feed server or gateway withholds or invents evidence | S | limit |
| [J14](detection/J14-unbounded-reads-and-expiry.md) | whole-key reads stall a node, and some data never expires or is loaded again | H | limit |
| [K52](detection/K52-feigned-backlog-and-signed-copies.md) | a compromised node delays decisions without bound, and hides episodes with copies | S | limit |
| [N42](detection/N42-replay-of-a-flood-after-the-loss-of-its-disk.md) | after the loss of a flooded node's disk, a replay alerts or a second source is missed | W | limit |
| [N62](detection/N62-flood-on-an-old-vessel-hides-a-second-node.md) | on a vessel with release 0.2.3, a flood hides a second node's event | L | limit |
| [T70](detection/T70-withheld-deleted-before-pack.md) | a cut-off site deletes withheld events that a later pack needs | L | limit |
| [T76](detection/T76-interrupted-backlog.md) | an interrupted backlog makes one host two sources | W | limit |
| [T77](detection/T77-redundant-pair-race.md) | one host alerts when the collector that missed events gets the last one first | W | limit |
| [T271](detection/T271-site-ignores-copies-in-other-site.md) | one host alerts if the node that has all its events is in another site | W | limit |
| [T309](detection/T309-upgrade-within-one-second.md) | one host alerts if the upgrade from 0.1 splits one second's events, and a second collector gets the first part | W | limit |
| [T770](detection/T770-copies-derived-before-the-thinned-logs.md) | a new rule derives copies from a time whose withheld originals stay unpublished | W | limit |
| [U5](detection/U5b-copy-as-second-source.md) | a copy can pass for a second source | W | limit |
| [N140](detection/N140-copies-of-events-that-no-rule-recorded.md) | copies of events that their first node did not record are a second source | W | fixed |
| [N101](detection/N101-unknown-pack-clears-retroactive.md) | an old episode is not marked retroactive if a revoked operator's pack matched its events | W | fixed |
| [N102](detection/N102-saturated-site-looks-cut-off.md) | a request for copies gives up on a saturated site whose link is reconnecting | W | fixed |
| [N136](detection/N136-evidence-that-is-not-followed.md) | some evidence of an alert is not followed | L | fixed |
| [J13](detection/J13-resumed-feed-marks-evidence-late.md) | a resumed feed marks punctual evidence as late, and three mistakes in rules | W | fixed |
| [K11](detection/K11-withheld-log-deleted.md) | a raised threshold finds the withheld events deleted | L | fixed |
| [K12](detection/K12-unthinned-scanner.md) | a scanner fills a vessel's link under the built-in pack | P | fixed |
| [K13](detection/K13-hot-key.md) | a hot key with a lagging source saturates every node | H | fixed |
| [K21](detection/K21-alert-storm.md) | a storm of alerts delays unrelated ones | P | fixed |
| [N1](detection/N1-hostless-flood-replayed.md) | a flood without host names alerts when it is replayed to a second node | W | fixed |
| [N2](detection/N2-one-id-with-different-values.md) | events with one id and different counted values are one source | L | fixed |
| [N3](detection/N3-many-floods-not-thinned.md) | 250 addresses that guess one account are not thinned at all | P | fixed |
| [N4](detection/N4-evidence-rows.md) | a nested rule's alert lists 11 events as 32 | W | fixed |
| [N11](detection/N11-late-alerts-after-a-long-split.md) | after a long split of a small port, late alerts miss their deadline | P | fixed |
| [N13](detection/N13-rolling-restart.md) | a rolling restart of the shore delays alerts that need old evidence | P | fixed |
| [N30](detection/N30-copy-during-replication-lag.md) | a copy is a second source while replication lags | W | fixed |
| [N33](detection/N33-stale-single-source-mark.md) | an alert stays marked as single-source after its episode has gained two sources | W | fixed |
| [N40](detection/N40-slow-answer-passes-for-no-copies.md) | a slow answer passes for "no copies" | W | fixed |
| [N41](detection/N41-missing-link-passes-for-no-copies.md) | an uplink's failover passes for "no copies" | W | fixed |
| [N61](detection/N61-rebuild-delays-alerts-by-node.md) | alerts by node wait for the end of an index's rebuild | P | fixed |
| [N64](detection/N64-lag-that-few-nodes-see.md) | a lag that few nodes of a large site see can be noticed too late | W | fixed |
| [N66](detection/N66-untraced-simulator-seeds.md) | the simulator demands a verified alert although no disk has its pack | P | fixed |
| [N68](detection/N68-shadow-mode-fails-seeds.md) | shadow mode fails a few simulator seeds | P | fixed |
| [N70](detection/N70-copies-of-release-0-1-serve-further-steps.md) | copies that release 0.1 acknowledged serve further steps of an ordered rule | W | fixed |
| [N71](detection/N71-further-event-removes-an-ordered-episode.md) | a further event of the same millisecond removes an episode of a nested ordered rule | W | fixed |
| [N85](detection/N85-replay-of-a-running-flood-on-an-old-vessel.md) | a replay of a running flood on a vessel with release 0.2.3 alerts | W | fixed |
| [N86](detection/N86-refill-after-a-revoked-site-authority.md) | a refill loses the retained entries of a revoked key, and never ends | L | fixed |
| [N100](detection/N100-new-flood-log-looks-lost.md) | a flood log that has just begun looks like a lost one | W | fixed |
| [S3](detection/S3-undeclared-copies-start-thinning.md) | a declared line and its undeclared copy count as two toward a flood | W | fixed |
| [S5](detection/S5-proven-copies-outlive-a-revocation.md) | a voided node's copies go on hiding a cross-site episode | L | fixed |
| [S6](detection/S6-refill-awaits-void-entries.md) | a refill awaits void entries, and the vessel serves no scores | P | fixed |
| [S8](detection/S8-uplink-change-ends-request-for-copies.md) | a vessel takes copies for a second source if its uplink changes while it asks for the originals | W | fixed |
| [S10](detection/S10-revoked-holder-answers-for-its-site.md) | a holder that has just been revoked answers for its site without the members that refuse it | W | fixed |
| [S11](detection/S11-replay-after-a-longer-retention.md) | a replay of expired events alerts while a vessel's retention period is being raised | W | fixed |
| [S12](detection/S12-late-report-ends-a-lag.md) | the first report on a new uplink ends a vessel's lag | W | fixed |
| [S15](detection/S15-first-report-starts-no-check.md) | a site's first report to a console starts no check for a single source | P | fixed |
| [T1](detection/T1-oversized-verdict.md) | a verdict over 96 KiB is dropped | L | fixed |
| [T2](detection/T2-short-timespan-backlog.md) | old logs under one-minute rules stop all detection | H | fixed |
| [T5](detection/T5-candidate-backlog.md) | a burst of episodes makes proof handling quadratic | H | fixed |
| [T8](detection/T8-nested-backlog.md) | a day's backlog under a nested rule stalls a site | H | fixed |
| [T9](detection/T9-nested-groups.md) | many inner groups keep every node busy | H | fixed |
| [T10](detection/T10-hot-key-stall.md) | a score query or a login of a scanner blocks the event loop | H | fixed |
| [T12](detection/T12-many-correlations.md) | hundreds of correlations delay late cross-site alerts, and a short half-life disables thinning | P | fixed |
| [T13](detection/T13-settled-without-mirrors.md) | the ring settles while a vessel's three mirrors are down | L | fixed |
| [T16](detection/T16-unlisted-sites.md) | two ports that do not list each other settle the two halves of an episode | L | fixed |
| [T18](detection/T18-lost-notice.md) | a vessel never lists an alert whose notice was lost | L | fixed |
| [T32](detection/T32-retired-port.md) | a port that is retired during an outage never delivers its alerts and evidence | L | fixed |
| [T33](detection/T33-full-decider.md) | with the console down, one site's full disk hides alerts between two healthy sites | P | fixed |
| [T45](detection/T45-inherited-withheld-log.md) | replacement hardware signs the withheld events of the old data directory | W | fixed |
| [T57](detection/T57-nested-rules.md) | nested rules give false and missed alerts | W | fixed |
| [T63, J8](detection/T63-large-proofs.md) | `hmesh verify` refuses large proofs, and one of a single timestamp is never verified | W | fixed |
| [T66](detection/T66-paused-minority.md) | a node that was paused during a cut decides on its old view | W | fixed |
| [T72](detection/T72-flood-hides-inner-matches.md) | thinning hides the episode of an outer rule that counts an inner one's matches | L | fixed |
| [T73, T100](detection/T73-verify-after-rename.md) | `hmesh verify` refuses the proofs of a renamed rule | W | fixed |
| [T78](detection/T78-removed-rule-leaves-sample-unverified.md) | a sampled alert cannot be verified once its rule has left the pack | P | fixed |
| [T79, T573, T574](detection/T79-flood-hides-host-with-same-label.md) | a flood hides an attack on another host with the same first label, or with an address | L | fixed |
| [T79b](detection/T79b-value-sum-lines.md) | the original lines of a `value_sum` alert are reported as not kept | W | fixed |
| [T80](detection/T80-relay-renames-host.md) | one host that logs to two collectors raises an alert when a relay changes its host | W | fixed |
| [T140](detection/T140-unsigned-entry-blocks-settlement.md) | a departed vessel's unsigned entry stops all settlement | P | fixed |
| [T168](detection/T168-settlement-under-clock-skew.md) | T13 returns if the mirrors' clocks were ahead of their successors' | L | fixed |
| [T195](detection/T195-one-host-witness-hides-attack.md) | an unreachable site's witness of one host hides an attack on two connected ports | L | fixed |
| [T197](detection/T197-ring-drops-emptied-vessel-episodes.md) | after a heal, the ring drops an emptied vessel's episodes of one host | L | fixed |
| [T263](detection/T263-advice-to-repeat-revocations.md) | the upgrade guide advises a repeated revocation under 0.1, which can void history | L | fixed |
| [T270](detection/T270-disk-loss-during-a-flood.md) | a disk that is lost during a flood takes acknowledged events that an episode needs | L | fixed |
| [T338](detection/T338-array-sum-across-upgrade.md) | an event with a summed array counts twice across the upgrade | W | fixed |
| [T455](detection/T455-withheld-events-kept-above-three-quarters.md) | withheld events stay for the retention period although over three quarters of the budget are used | P | fixed |
| [T491](detection/T491-new-key-signs-withheld-events.md) | a new key under the old name signs the old key's withheld events | W | fixed |
| [T550](detection/T550-ordered-alternative-reuses-episode.md) | an ordered rule with `or` takes one inner episode for two steps | W | fixed |
| [T572](detection/T572-backup-limit-undoes-thinning.md) | above 2 MiB of unreleased entries, a flood is no longer thinned | P | fixed |
| [T660](detection/T660-boot-clock-deletes-withheld-events.md) | a node that starts with its clock ahead deletes its withheld events | L | fixed |
| [T664](detection/T664-heal-decides-before-flood-logs.md) | after a cut, a node raises false alerts before the flood logs have reached it | W | fixed |
| [T665](detection/T665-returning-rule-omits-withheld-events.md) | a rule that returns is not evaluated on the floods of its absence | L | fixed |
| [T666](detection/T666-new-rule-decided-before-withheld-events.md) | a new rule raises false alerts before the origin has thinned its withheld events again | W | fixed |
| [T667](detection/T667-new-rule-inherits-flood-of-other-entity.md) | after a publication, a flood of one entity hides the by-node episodes of others | L | fixed |
| [T692](detection/T692-revocation-discards-flood-backup.md) | a plain revocation during a flood voids the node's flood backup | L | fixed |
| [T724](detection/T724-notice-of-a-lost-verdict.md) | a vessel never lists an alert whose verdict has survived only as another vessel's notice | L | fixed |
| [T840](detection/T840-wait-hides-real-episode.md) | the wait of a new rule lets a long pass hide a real episode | L | fixed |
| [T842](detection/T842-second-host-waits-for-pass.md) | on a cut-off vessel, a new rule's episode of two hosts waits 30 s | P | fixed |
| [U3](detection/U3-limit-on-proof-requests.md) | the limit on a storm's open proof requests had run only in the simulator | P | fixed |
| [Leads on rules](detection/lead-rules.md) | floods, arrays in sums, and large nested witnesses | W | fixed |
| [N170](detection/N170-revocation-on-a-vessel-with-a-preview.md) | a revocation on a vessel with a preview hides a cross-site episode | L | fixed |
| [N171](detection/N171-lost-entries-of-a-preview.md) | the lost entries of a preview block a witness without them | L | fixed |
| [N172](detection/N172-late-event-of-an-old-finding.md) | a late event does not bring an old finding into scope | L | fixed |
| [N173](detection/N173-declared-copies-hide-a-finding.md) | declared copies of some events hide a finding | L | fixed |
| [N174](detection/N174-ended-previews-displace-the-present-one.md) | ended previews displace the present one at a mirror | L | fixed |
| [V6](detection/V6-episode-left-to-nobody.md) | a site leaves an episode to the ring, and the ring leaves it to the site | L | fixed |
| [V7](detection/V7-reload-takes-an-alias-for-a-host.md) | a restart or a publication raises false alerts from one host's events | W | fixed |
| [V9](detection/V9-summary-before-the-watch.md) | the ring counts a repeat summary beside its full copies | W | fixed |
| [V10](detection/V10-summary-as-second-source.md) | a repeat summary passes for a second source | W | fixed |
| [V11](detection/V11-truncated-log-report.md) | after eight restarts, a node's report of its logs is truncated and taken for whole | W | fixed |
| [V12](detection/V12-rules-test-counts-a-summary-twice.md) | `rules test` counts a repeat summary beside its full copies | W | fixed |
| [V13](detection/V13-site-local-alert-not-marked.md) | a false alert of a port's site-local entity is never marked | W | fixed |
| [V14](detection/V14-follower-of-a-marked-alert.md) | an alert that is marked as single-source raises an unmarked follower | W | fixed |
| [V15](detection/V15-late-event-outside-an-old-episode.md) | a late event outside an old episode raises it, and a restart changes the result | W | fixed |
| [V16](detection/V16-requests-dropped-before-a-handshake.md) | requests for copies are dropped before a handshake, and never sent again | P | fixed |
| [V19](detection/V19-heal-repeats-all-watches.md) | a heal repeats all watches at once, and overflows the send queue | H | fixed |
| [V21](detection/V21-audits-pin-watches.md) | watches that await an audit fill the table | P | fixed |
| [V22](detection/V22-nested-rule-starts-a-watch-for-each-window.md) | one address under a nested rule starts 10,000 watches | P | fixed |
| [V89](detection/V89-small-server-denies-copies.md) | a server that has deleted old evidence answers that its site has no copies | W | fixed |
| [V153](detection/V153-site-given-up-before-its-servers-are-dialled.md) | a delegate gives a silent shore site up before it has dialled the site's servers | W | fixed |
| [V109](detection/V109-standbys-repeat-a-busy-decider.md) | standbys repeat the work of a decider that is only busy | P | fixed |
| [V143](detection/V143-unlogged-local-sample.md) | a feed server's unlogged sample cancels an episode of other sites | S | fixed |
| [V144](detection/V144-default-of-a-quiet-counter.md) | a stalled uplink's default makes the fleet's keys candidates | H | fixed |
| [V145](detection/V145-stale-feeds-after-a-heal.md) | owners keep the stale feeds of a cut for up to 50 s after its heal | H | fixed |
| [V146](detection/V146-speculative-limit-drops-episodes.md) | stale speculative watches leave an episode to the vessel's upload | P | fixed |

## Inputs

| id | bug | class | state |
| --- | --- | --- | --- |
| [J3](inputs/J3-oversized-relp-message.md) | an oversized RELP message is answered OK | L | partly fixed |
| [V52](inputs/V52-rival-case-chooses-address.md) | a client's text chooses the address when two cases of a parser hold | S | partly fixed |
| [V53](inputs/V53-pam-failure-before-login.md) | successful mail logins count as failures | W | partly fixed |
| [V55](inputs/V55-headerless-line-counts-twice.md) | a line without a header counts twice after its parser's time is corrected | W | partly fixed |
| [V57](inputs/V57-wrong-time-or-fields.md) | eleven kinds of supported lines get a wrong time or address, or no fields | W | partly fixed |
| [V73](inputs/V73-relay-takes-first-word.md) | Postfix, PAN-OS, MikroTik and Snare give no evidence through the documented RELP action | L | partly fixed |
| [V79](inputs/V79-pam-pair-in-two-files.md) | a failed mail login counts twice if PAM and the service write to different files | W | partly fixed |
| [V91](inputs/V91-sssd-after-rotation.md) | after each rotation, successful SSSD logins count as failures | W | partly fixed |
| [V114](inputs/V114-pam-pair-at-second-node.md) | a mail host's failures count twice at a second node | W | partly fixed |
| [T88](inputs/T88-repeat-summary-beside-full-copy.md) | attempts count twice if only one path reduces repeated messages | W | limit |
| [J10](inputs/J10-equal-lines-and-caps.md) | equal lines count once, and caps undercount silently | W | limit |
| [J11](inputs/J11-repeated-hour.md) | times in autumn's repeated hour are an hour off | W | limit |
| [T43](inputs/T43-sshd-truncation.md) | a truncated sshd line blames an address in the user name | S | limit |
| [T44](inputs/T44-client-text-chooses-format.md) | a client's text chooses the log format | S | limit |
| [T49](inputs/T49-partial-lines.md) | half a line blames another address, and 22.0 is not 22 | W | limit |
| [T50](inputs/T50-equal-lines-of-several-servers.md) | equal lines of several servers count as one event | W | limit |
| [T52](inputs/T52-rsyslog-restart.md) | an rsyslog restart during an outage loses messages | L | limit |
| [T151](inputs/T151-nginx-access-lines.md) | access lines after an nginx error entry give no evidence | W | limit |
| [T288](inputs/T288-truncated-nginx-entry.md) | a truncated nginx entry hides the next entries of every client | W | limit |
| [T335](inputs/T335-summary-of-another-host.md) | a repeat summary is matched with another host's events | W | limit |
| [T850](inputs/T850-replaced-export-loses-last-line.md) | a file without a last newline that replaces a shorter copy can lose its last line | L | limit |
| [U5](inputs/U5-equal-messages-of-different-hosts.md) | equal messages of different hosts are merged | W | limit |
| [Lead](inputs/lead-syslog-ng-escapes.md) | syslog-ng's JSON doubles a line that is not UTF-8 | W | limit |
| [J12](inputs/J12-half-written-line.md) | a half-written last line counts after a delay | W | fixed |
| [K1](inputs/K1-copy-counts-twice.md) | a line counts twice if it arrives by two paths | W | fixed |
| [K2](inputs/K2-undated-copies.md) | undated or relayed lines count twice | W | fixed |
| [K3](inputs/K3-redundant-pair.md) | hosts behind a redundant pair of collectors never alert | W | fixed |
| [K4](inputs/K4-aggregator-copy.md) | a node with a copy of every line hides an attack | W | fixed |
| [K5](inputs/K5-flood-at-two-nodes.md) | one host's flood at two nodes raises a false alert | W | fixed |
| [K17](inputs/K17-rotation-while-down.md) | rotation while a node is down loses lines | L | fixed |
| [K18](inputs/K18-wrong-clock-rejects-lines.md) | a wrong clock rejects acknowledged lines | L | fixed |
| [K19](inputs/K19-connection-limit-and-slow-uploads.md) | clients past 2,048 are never read, and slow uploads block others | L | fixed |
| [K39](inputs/K39-one-attempt-counts-twice.md) | one attempt counts twice | W | fixed |
| [K40](inputs/K40-revoked-and-expired-keys.md) | edited lines, revoked proofs and expired certificates pass as valid | S | fixed |
| [K42](inputs/K42-blocked-standard-error.md) | a blocked standard error freezes the node | H | fixed |
| [K43](inputs/K43-sighup-and-descriptors.md) | SIGHUP kills the process, and 1,024 descriptors run out | H | fixed |
| [K45](inputs/K45-wrong-attribution.md) | events are attributed to the wrong entity or time | W | fixed |
| [K46](inputs/K46-silent-misses.md) | documented formats are silently missed | W | fixed |
| [N5](inputs/N5-time-of-reading.md) | a record is dated and identified by the time at which its shipper read it | W | fixed |
| [N6](inputs/N6-unmapped-shipper-records.md) | records of supported sources give no evidence through some shippers | L | fixed |
| [N7](inputs/N7-stated-zone.md) | a zone or time that a shipper states loses to the input's zone | L | fixed |
| [N9](inputs/N9-retry-collapse.md) | clients that time out and resend get no acknowledgement | H | fixed |
| [N16](inputs/N16-otlp-refusals.md) | OTLP refuses a whole request for one byte or one null | L | fixed |
| [N20](inputs/N20-monitoring.md) | monitoring gives wrong answers | W | fixed |
| [N25](inputs/N25-beats-timeouts-under-backpressure.md) | under backpressure, queued Beats clients time out and send their windows again | P | fixed |
| [T6](inputs/T6-connection-memory.md) | thousands of busy syslog clients exhaust the memory | H | fixed |
| [T7](inputs/T7-many-file-inputs.md) | 520 file inputs exhaust the blocking pool | H | fixed |
| [T46](inputs/T46-escaped-user-names.md) | accounts with escaped bytes become one user | W | fixed |
| [T47](inputs/T47-shipper-restart.md) | a restarted shipper doubles its evidence | W | fixed |
| [T51](inputs/T51-rsyslog-queue.md) | the printed rsyslog configuration discards messages in an outage | L | fixed |
| [T53](inputs/T53-missed-rotations.md) | a stalled node or a symbolic link misses a rotated file | L | fixed |
| [T54](inputs/T54-nested-json.md) | JSON inside a journal entry or an envelope scores 0 | W | fixed |
| [T55](inputs/T55-send-shift.md) | `hmesh send --shift` sends nothing or half, and exits 0 | W | fixed |
| [T56](inputs/T56-octet-count-without-priority.md) | octet-counted syslog without a priority gives no evidence | W | fixed |
| [T64](inputs/T64-false-line-statuses.md) | lines that a node holds are reported as not kept, or as unreachable | W | fixed |
| [T67](inputs/T67-no-events-rule.md) | `HmeshNoEvents` never fires for a node that has had no event | W | fixed |
| [T87](inputs/T87-repeat-summary-of-another-log.md) | `last message repeated` multiplies another log's line | W | fixed |
| [T89](inputs/T89-otlp-invalid-record.md) | one invalid OTLP record discards the request | L | fixed |
| [T90](inputs/T90-parsed-envelopes.md) | lines that a shipper has parsed count twice or not at all | W | fixed |
| [T91](inputs/T91-otlp-attributes.md) | OTLP drops the attributes of an ECS body | W | fixed |
| [T92](inputs/T92-bind-update-and-numeric-host.md) | BIND's denied update is a zone transfer, and the host `2041` is a year | W | fixed |
| [T98](inputs/T98-resent-line-after-upgrade.md) | a line that is sent again after the upgrade counts twice if 0.2 reads another time in it | W | fixed |
| [T150](inputs/T150-retargeted-link.md) | a symbolic link that moves twice loses the middle file | L | fixed |
| [T152](inputs/T152-compressed-rotation-read-again.md) | a rotation that is compressed at once is read again | W | fixed |
| [T153](inputs/T153-cisco-origin-and-uptime.md) | Cisco IOS lines with an origin id and an uptime give no evidence | W | fixed |
| [T154](inputs/T154-numeric-account.md) | a numeric account after a domain is decoded as an escape | W | fixed |
| [T155](inputs/T155-stalled-clients.md) | 64 stalled clients block every other long message | H | fixed |
| [T156](inputs/T156-relay-copies.md) | two relays' copies of one event count twice in one session | W | fixed |
| [T210](inputs/T210-nginx-udp-entry.md) | an entry of nginx's UDP proxy hides the next entries | W | fixed |
| [T212](inputs/T212-rotation-read-again.md) | two kinds of rotation are read again | W | fixed |
| [T240](inputs/T240-sshd-account-decoded-twice.md) | a numeric account in sshd's `[preauth]` lines is decoded twice | W | fixed |
| [T285](inputs/T285-apache-peer.md) | Apache's failed logins over HTTP/2 are missed, and a user name forges their address | S | fixed |
| [T287](inputs/T287-nginx-host-name-as-tag.md) | through RELP, nginx's syslog errors are missed and its access lines count twice | W | fixed |
| [T289](inputs/T289-unbound-thread.md) | Unbound's queries are missed on threads 10 to 15 | W | fixed |
| [T290](inputs/T290-copytruncate-at-offset-zero.md) | a `copytruncate` while the node is behind loses a rotation, if the file was empty before | L | fixed |
| [T291](inputs/T291-late-mount.md) | a log directory that appears after the start loses the rotations since the stop | L | fixed |
| [T293](inputs/T293-log-without-checkpoint.md) | a log that did not exist at the stop loses its rotations | L | fixed |
| [T294](inputs/T294-client-chosen-address.md) | a Host header or an NTLM workstation name becomes the client's address | S | fixed |
| [T295](inputs/T295-zeek-log-name.md) | Zeek records are given to the wrong log, or to none | W | fixed |
| [T296](inputs/T296-syslog-ng-json-time-ignored.md) | syslog-ng's JSON envelope gets the time of receipt, so its copies count twice | W | fixed |
| [T315](inputs/T315-otlp-user-name-attribute.md) | an OTLP `user.name` attribute stops the body from being parsed | W | fixed |
| [T316](inputs/T316-copytruncate-false-missing-file.md) | `auth.log*` with `copytruncate` gives false missing-file warnings | P | fixed |
| [T317](inputs/T317-c-uri-extension-never-matches.md) | Sigma's `c-uri-extension` maps to a field that no parser fills | W | fixed |
| [T336](inputs/T336-burst-evicts-original-lines.md) | a burst deletes original lines that fit the budget | L | fixed |
| [T337](inputs/T337-rotation-of-absent-log.md) | a log that is created and rotated while the node is behind is lost | L | fixed |
| [T339](inputs/T339-summary-after-pause.md) | a node that resumes from a pause counts a repeat summary beside its site's full copies | W | fixed |
| [T340](inputs/T340-matched-rotation-compressed.md) | a rotation that the pattern matched is read again after its compression | W | fixed |
| [T341](inputs/T341-extra-column-status-400.md) | an access line with an extra column and status 400 has no address | W | fixed |
| [T410](inputs/T410-kill-in-burst-evicts-lines.md) | a kill during a burst deletes original lines that fit the budget | L | fixed |
| [T411](inputs/T411-syslog-file-taken-for-access-log.md) | one line makes a syslog file an access log | W | fixed |
| [T412](inputs/T412-host-header-forges-public-client.md) | a public client chooses its address in a file that starts with `$http_host` | S | fixed |
| [T413](inputs/T413-stop-during-file-read.md) | SIGTERM during a file read saves an offset before stored lines | W | fixed |
| [T414](inputs/T414-empty-numbered-log.md) | an empty log that is named like a rotation of another log loses its own rotation | L | fixed |
| [T440, T441, T442, T443](inputs/T440-unopened-empty-log.md) | an empty log that is named like a rotation stays unopened | L | fixed |
| [T456](inputs/T456-deferred-lines-ignore-the-budget.md) | deferred lines ignore the disk budget | P | fixed |
| [T471](inputs/T471-shipped-json-line.md) | an application's JSON line has no fields if it comes through Beats or OTLP | W | fixed |
| [T472](inputs/T472-message-keeps-header.md) | through Beats or OTLP, `message` keeps its syslog header | W | fixed |
| [T473](inputs/T473-json-with-tag-collapses.md) | JSON events with a field such as `appname` count once a second | W | fixed |
| [T474](inputs/T474-false-octet-count.md) | a line that looks like an octet count discards the rest of a TCP syslog connection | S | fixed |
| [T475](inputs/T475-own-cef-alert-counts.md) | a console's own CEF alert counts as a login when it returns through the log pipeline | W | fixed |
| [T477](inputs/T477-tag-without-colon.md) | RFC 5424 messages without a process id are not recognised in rsyslog's files | W | fixed |
| [T479](inputs/T479-reload-of-invalid-file.md) | SIGHUP accepts a configuration that a start refuses, and drops its tokens | P | fixed |
| [T510](inputs/T510-finished-rotations-forgotten.md) | a restart reads the rotation of an absent or numbered log again | W | fixed |
| [T511](inputs/T511-stop-while-behind.md) | a stop while the file input is blocked loses the rotations of a new log | L | fixed |
| [T512](inputs/T512-rotation-during-scan.md) | a rotation that is compressed or renamed during a scan is lost | L | fixed |
| [T513](inputs/T513-stop-before-first-read.md) | a stop between a scan and a read loses the first lines of a compressed log | L | fixed |
| [T514](inputs/T514-time-with-exponent.md) | a time such as `"ts":1.79e+09` is ignored | W | fixed |
| [T515](inputs/T515-repeated-host-after-relay.md) | UniFi's sshd line is not recognised after a relay replaces its host | W | fixed |
| [T561](inputs/T561-send-stops-at-gateway-errors.md) | `hmesh send` does not retry 502 or 504 | P | fixed |
| [T570](inputs/T570-summary-of-withheld-events.md) | a repeat summary of withheld events makes one host two sources | W | fixed |
| [T590](inputs/T590-text-after-two-words.md) | a client's text after a timestamp and two words forges events | S | fixed |
| [T591](inputs/T591-equal-json-lines-of-a-container.md) | equal JSON lines in a followed Docker or Kubernetes file count once | W | fixed |
| [T592](inputs/T592-shipped-kubernetes-json-line.md) | a JSON line with Kubernetes' prefix has no fields through Beats or OTLP | W | fixed |
| [T593](inputs/T593-log-compressed-between-scans.md) | a log that is created and compressed while the node is down or paused is lost | L | fixed |
| [T594](inputs/T594-address-named-logs-stall-input.md) | rotating 1,000 logs that are named by address stalls the file input | H | fixed |
| [T630](inputs/T630-original-overrides-pipeline.md) | raw JSON in `event.original` overrides the fields that Logstash has normalised | W | fixed |
| [T631](inputs/T631-renamed-archive-is-read-again.md) | a log that is renamed and compressed under a name that is no known rotation is read again | W | fixed |
| [T632](inputs/T632-pending-archives-hold-descriptors.md) | after a rotation over the descriptor budget, pending archives hold the descriptors, and no new file is opened | H | fixed |
| [T641](inputs/T641-renamed-archives-stall-input.md) | renaming and compressing 1,000 logs of one directory stalls the file input | P | fixed |
| [T670](inputs/T670-old-rotation-hides-archive.md) | an old `auth.log.2` hides every later `auth.log.2.gz` | L | fixed |
| [T671](inputs/T671-slowly-written-archive.md) | an archive that takes over 2 s to write is read in part | L | fixed |
| [T672](inputs/T672-log-hides-dated-archives.md) | an `auth.log` hides the dated logs that are created and compressed during an outage | L | fixed |
| [T673](inputs/T673-recursive-pattern-skips-top-directory.md) | `DIR/**/*.log` misses the logs of DIR that are created and compressed during an outage | L | fixed |
| [T674](inputs/T674-pzstd-rotation.md) | a rotation from pzstd is taken for plain text | L | fixed |
| [T675](inputs/T675-log-rotated-while-unreadable.md) | a log that is rotated while the node may not read it is never read | L | fixed |
| [T676](inputs/T676-rotation-arrives-after-its-log.md) | a rotation that arrives after its new log, as from rsync, is never read | L | fixed |
| [T677](inputs/T677-cut-line-of-replaced-file.md) | a half-written last line of a copied log counts again in the next copy | W | fixed |
| [T678](inputs/T678-dated-archives-stall-input.md) | after `copytruncate` with `dateext`, every old archive is decompressed before a new line is read | P | fixed |
| [T679](inputs/T679-replaced-or-shortened-log-read-again.md) | a log is read again after a replacement, the loss of its end, or a change of `path` | W | fixed |
| [T680](inputs/T680-growing-rotation-closed-after-pause.md) | a renamed log that still grows is closed after a pause of 5 minutes | L | fixed |
| [T681](inputs/T681-archive-backlog-memory.md) | catching up on compressed rotations takes 1.4 MiB for each | H | fixed |
| [T682](inputs/T682-rotation-of-another-input.md) | the input of `10.0.0.1` reads `10.0.0.2.1`, the rotation of another log | W | fixed |
| [T730](inputs/T730-otlp-resource-times-records.md) | an OTLP request takes time in proportion to its resource's size times its records | P | fixed |
| [T731](inputs/T731-kubernetes-prefix-in-application-message.md) | a `message` of the form `TIME stdout F {…}` overrides an application's own fields | W | fixed |
| [T732](inputs/T732-message-imitates-log-line.md) | a client that chooses an application's whole `message` can choose the event's fields | W | fixed |
| [T733](inputs/T733-compressed-copy-is-read-again.md) | the archives of logrotate's `copy` are read again | W | fixed |
| [T800](inputs/T800-old-archives-hide-dated-logs.md) | over 65,536 old dated archives hide the logs that are compressed during an outage | L | fixed |
| [T801](inputs/T801-unreadable-logs-stall-restart.md) | unreadable logs stall their input at a restart | P | fixed |
| [T802](inputs/T802-cut-line-loses-its-rest.md) | a line that rsync copies in two parts loses the evidence of its second part | L | fixed |
| [T803](inputs/T803-replaced-log-read-again-after-restart.md) | a log that rsync has replaced is read again after a restart | W | fixed |
| [T804](inputs/T804-incomplete-archive-read-again.md) | an archive that is found while it is being written is read from its start | W | fixed |
| [T805](inputs/T805-logstash-kubernetes-line-loses-fields.md) | Kubernetes JSON lines from Logstash or Fluentd have no fields | W | fixed |
| [T851](inputs/T851-filebeat-logstash-kubernetes-line-loses-fields.md) | Kubernetes JSON lines from Filebeat through Logstash have no fields | W | fixed |
| [T852](inputs/T852-mirrored-rotation-read-again-after-restart.md) | a rotation that rsync has delivered is read again after a restart | W | fixed |
| [T853](inputs/T853-cut-copy-loses-line-of-archive.md) | the line in which a log's last copy ends is not read from its compressed rotation | L | fixed |
| [U4](inputs/U4-refused-commit.md) | faults of an earlier refused commit | W | fixed |
| [Leads](inputs/lead-doubled-logs.md) | logs were doubled under `nocreate` with `compress`, and under rsync, with changes of the zone | W | fixed |
| [Lead](inputs/lead-file-read-errors.md) | a read error drops an archive, and zeros after half a line join two lines | L | fixed |
| [V50](inputs/V50-preview-ignores-framing.md) | one web request makes a node ignore another host's failed logins | S | fixed |
| [V51](inputs/V51-replay-in-utc.md) | after a restart or reload, a file outside UTC counts 11 or 3 events for 6 | W | fixed |
| [V54](inputs/V54-sign-in-counts-twice.md) | Entra sign-ins, and Dovecot failures under another PAM service, count twice | W | fixed |
| [V56](inputs/V56-removed-input-keeps-sender.md) | a removed `syslog_tcp` input keeps accepting a busy sender | S | fixed |
| [V74](inputs/V74-relayed-copy-counts-twice.md) | a MikroTik line counts twice by file and by RELP | W | fixed |
| [V92](inputs/V92-undated-ecs-line.md) | OTLP records with an equal, undated ECS line count once a second | W | fixed |
| [V112](inputs/V112-spray-of-pam-service.md) | a password spray against a service with PAM does not alert | W | fixed |
| [V113](inputs/V113-pam-failures-dropped.md) | PAM's failures are dropped although no line of the service replaces them | W | fixed |
| [V115](inputs/V115-header-zone-merges-events.md) | a line whose zone comes from its header cancels an equal message one offset later | W | fixed |
| [V116](inputs/V116-replay-cancels-failures.md) | after a restart, the replay of auth.log cancels failures that never counted | W | fixed |
| [V120](inputs/V120-wrapped-sign-in-counts-twice.md) | a wrapped Entra sign-in counts twice across the upgrade | W | fixed |
| [V122](inputs/V122-traefik-private-client.md) | Traefik's client is the forged entry if all forwarded addresses are private | W | fixed |

## Network

| id | bug | class | state |
| --- | --- | --- | --- |
| [K51](network/K51-late-alerts-and-memory-growth.md) | late alerts take hours after a long outage, and memory keeps growing | P | partly fixed |
| [V36](network/V36-tcp-fallback-servers.md) | the TCP fallback leaves a console or plant offline unless the seeds are the port's servers | H | partly fixed |
| [V96](network/V96-root-without-holders-keeps-only-copy.md) | a root that reaches all leaves but no holder keeps the only copy of its events | L | partly fixed |
| [V97](network/V97-split-holders-hide-alerts.md) | with two holders cut from the other three, attacks at connected leaves give no alert | W | partly fixed |
| [V105](network/V105-gateway-route-failover.md) | a gateway that loses its route ashore delays alerts by 8 s, and five such holders by 22 s | P | partly fixed |
| [K32](network/K32-cloned-key.md) | two processes with one key hide the attacks that span them | W | limit |
| [N222](network/N222-duplicate-verdicts-fill-a-downlink-with-blocks.md) | under overload, automatic blocks fill a vessel's downlink | P | fixed |
| [J9](network/J9-low-score-after-heal.md) | `/v1/score` serves a low score while a backlog arrives | W | fixed |
| [K24](network/K24-gateway-without-route.md) | a node without a route to the shore keeps its role | L | fixed |
| [K25](network/K25-expired-gateway.md) | a gateway with an expired certificate keeps its role | L | fixed |
| [K26](network/K26-failed-disk.md) | a gateway with a full disk keeps its roles | H | fixed |
| [K27](network/K27-firewalls-and-nat.md) | ports behind a firewall or NAT lose alerts | L | fixed |
| [K28](network/K28-dial-out-plants.md) | plants that only dial out lose episodes | L | fixed |
| [K29](network/K29-stale-peers.md) | a site splits for good after new addresses and a restart | L | fixed |
| [K30](network/K30-slow-link.md) | a backlog never crosses a slow, lossy link | H | fixed |
| [K31](network/K31-ipv6-and-host-names.md) | IPv6 seeds never connect, and host names are refused | H | fixed |
| [K33](network/K33-outage-metrics.md) | the backlog metric is 0 during an outage, and an excluded node says it is ready | W | fixed |
| [K44](network/K44-cardinality-flood.md) | a flood of distinct addresses delays a vessel's quiet attacks | P | fixed |
| [N8](network/N8-replication-without-backpressure.md) | an origin acknowledges faster than its peers replicate | L | fixed |
| [N14](network/N14-congested-mirror.md) | a congested shore site delays alerts that do not involve it | P | fixed |
| [N22](network/N22-slow-role-holders.md) | slow role holders keep their roles | P | fixed |
| [N72](network/N72-slower-heal-of-a-thousand-nodes.md) | 1,000 nodes on one host cost more, and heal more slowly, than on 0.2.3 | P | fixed |
| [N141](network/N141-mirrors-forward-a-request-to-each-other.md) | two mirrors forward a request for copies to each other | P | fixed |
| [N160](network/N160-link-closes-under-a-pending-lookup.md) | slow original lines are lost when a link on their path closes as unused | P | fixed |
| [T3](network/T3-rate-cap-outage.md) | an outage builds up a pacer debt that blocks a capped uplink | H | fixed |
| [T4](network/T4-incomplete-handshakes.md) | unfinished handshakes lock new peers out | S | fixed |
| [T11](network/T11-line-fetch-blocks-uplink.md) | fetching log lines delays a vessel's alerts, and calls its nodes unreachable | W | fixed |
| [T23](network/T23-mirror-repair.md) | a mirror never fetches a corrupt chunk again | L | fixed |
| [T28](network/T28-minority-replaces-site.md) | a retired or isolated node replaces its site's servers | L | fixed |
| [T30](network/T30-uplink-at-isolated-port.md) | a vessel keeps its uplink at a port that has lost the shore | L | fixed |
| [T31](network/T31-expired-root.md) | no node becomes ready after a port's first node has expired | H | fixed |
| [T65](network/T65-ready-before-catching-up.md) | an empty console says that it is ready, and a restarted node serves a low score | W | fixed |
| [T101](network/T101-two-authorities-issue-one-name.md) | two authorities issue one name, and its two nodes count as one source | L | fixed |
| [T111](network/T111-urgent-copy-behind-lost-packet.md) | one lost datagram can delay several of a vessel's alerts by a second | P | fixed |
| [T112](network/T112-closed-minority-keeps-site-live.md) | a minority that nobody can dial keeps its site live | L | fixed |
| [T120](network/T120-late-alerts-after-faults-at-heal.md) | late alerts miss the promise check's deadline when a vessel's uplink fails during its backlog | P | fixed |
| [T166](network/T166-uplink-leaves-the-console.md) | a vessel leaves the only port that reaches the console | L | fixed |
| [T211](network/T211-vessel-serves-one-side.md) | a vessel detects with only one side of a split shore | P | fixed |
| [T262](network/T262-restart-during-refill-is-ready.md) | a console that restarts during its refill is ready at once | W | fixed |
| [T273](network/T273-cut-between-root-and-successor.md) | one broken link inside a site leaves the second node's events on a single disk | L | fixed |
| [T452](network/T452-entity-exact-during-backlog.md) | `/v1/entity` reports "no events" as exact while a backlog arrives | W | fixed |
| [T497](network/T497-two-broken-links.md) | if the root cannot reach its next two nodes, their events stay on those two disks | L | fixed |
| [U1](network/U1-site-splits-after-new-addresses.md) | a site splits when its nodes change their addresses | L | fixed |
| [Lead](network/lead-ping-amplification.md) | an unauthenticated ping gets twelve times its size back | S | fixed |
| [N240](network/N240-congested-sites-leave-all-duties-to-one.md) | congested shore sites leave all duties to the last one that is not | P | fixed |
| [V32](network/V32-console-upgraded-first.md) | a console that is upgraded first gets no alert from ports on 0.2.3 | H | fixed |
| [V99](network/V99-site-live-without-servers.md) | a site whose servers are unreachable counts as live, and neither its other nodes nor its mirrors are used | P | fixed |
| [V104](network/V104-split-mirrors-hide-vessel.md) | a vessel's episodes wait for the heal if the sites of its mirrors do not reach each other | P | fixed |
| [V106](network/V106-console-opens-unreachable-servers.md) | a console that reaches more nodes than the seeds makes them servers that no port can dial | L | fixed |
| [V140](network/V140-reported-port-backed-off.md) | a vessel's alerts reach no console for a minute after a split of the shore | P | fixed |

## Rules

| id | bug | class | state |
| --- | --- | --- | --- |
| [N60](rules/N60-parser-dates-a-resent-line.md) | a line that a new parser dates counts again when it is resent | W | partly fixed |
| [T300](rules/T300-future-dated-pack-suppresses-alerts.md) | a pack from a clock that is ahead suppresses alerts after the clock is corrected | L | limit |
| [T532](rules/T532-slow-publisher-reopens-incidents.md) | a pack that is published with a slow clock reopens closed incidents | W | limit |
| [T712](rules/T712-resend-after-change-is-not-retroactive.md) | events that are sent again after a rule change raise an alert that is not `retroactive` | W | limit |
| [K6](rules/K6-rename-loses-episodes.md) | a rename loses every open episode | L | fixed |
| [K7](rules/K7-new-correlation.md) | a correlation published during an outage misses the vessel's attack | L | fixed |
| [K8](rules/K8-late-rule.md) | a ring owner that gets a rule late settles its facts unevaluated | L | fixed |
| [K9](rules/K9-replay-after-publication.md) | events sent again after a publication count twice | W | fixed |
| [K10](rules/K10-timespan-change.md) | a new timespan repeats old alerts and reopens incidents | W | fixed |
| [K22](rules/K22-large-rule-pack.md) | a large rule pack fills a vessel's link | H | fixed |
| [K34](rules/K34-new-node-pack.md) | a new node reads its files under the built-in pack | W | fixed |
| [K48](rules/K48-built-in-pack.md) | the built-in pack alerts on innocent entities, and misses slow intruders | W | fixed |
| [K50](rules/K50-unknown-group-by-field.md) | `rules check` accepts a `group-by` field that no event can have | P | fixed |
| [N17](rules/N17-proof-after-rule-change.md) | after a rule changes, its earlier proofs no longer verify | L | fixed |
| [N18](rules/N18-pack-size-and-closed-pipe.md) | a pack that is too large passes the checks, and commands panic on a closed pipe | W | fixed |
| [S4](rules/S4-unknown-pack-is-live.md) | an episode from before a new rule is not retroactive if its events' pack is still in transit | W | fixed |
| [T58](rules/T58-field-mapping-and-rule-scope.md) | standard field names, a misplaced `group-by`, empty values and a filter's `logsource` | W | fixed |
| [T59](rules/T59-time-modifiers-and-values.md) | time modifiers test the wrong time, and three values match wrongly | W | fixed |
| [T69](rules/T69-skipped-pack-loses-episodes.md) | two publications during one outage lose the cut-off site's site-local episodes | L | fixed |
| [T71](rules/T71-rollback-forgets-renames.md) | publishing a former pack again loses a renamed rule's evidence, and repeats its alerts | L | fixed |
| [T74](rules/T74-emptied-vessel-site-local-episodes.md) | a vessel that loses every disk misses its site-local episodes | L | fixed |
| [T75](rules/T75-new-disks-drop-earlier-episodes.md) | ring owners with new disks drop by-node episodes from before a rule's last change | L | fixed |
| [T95](rules/T95-stale-server-forgets-renames.md) | a rollback, or a publication at a cut-off server, forgets renames | L | fixed |
| [T97](rules/T97-upgrade-ignores-site-local.md) | evidence of 0.1 ignores a `site-local` that is published after the upgrade | W | fixed |
| [T103](rules/T103-settled-under-losing-pack.md) | evidence that settled under a losing pack is never evaluated under the winning one | L | fixed |
| [T272](rules/T272-score-before-a-new-rule.md) | a new correlation's score is 0 for events from before its publication | W | fixed |
| [T286](rules/T286-logsource-of-new-formats.md) | Dropbear, `su`, Cisco IOS and Unbound events match the rules of every `logsource` | W | fixed |
| [T310](rules/T310-score-on-an-emptied-node.md) | an emptied node scores 0 for old events that arrived before the rule pack | W | fixed |
| [T327](rules/T327-revocation-under-future-dated-pack.md) | under a future-dated pack, a revocation evaluates nothing again | L | fixed |
| [T350](rules/T350-slow-clock-reopens-incidents.md) | a rule change reopens closed incidents if the decider's clock is over a minute slow | W | fixed |
| [T351](rules/T351-score-before-a-rule-is-503.md) | a ready node answers 503 for ever for a score from before a new correlation | P | fixed |
| [T352](rules/T352-future-pack-vessel-lists-no-own-alert.md) | after a future-dated pack, a vessel that was cut off does not list its own episodes of the outage | P | fixed |
| [T390](rules/T390-console-clock-ahead-suppresses-alerts.md) | a pack published on a console whose clock stays ahead suppresses alerts | L | fixed |
| [T391](rules/T391-slow-site-reopens-on-board.md) | a rule change reopens closed incidents on the nodes of a site whose clocks are over a minute slow | W | fixed |
| [T401](rules/T401-republished-pack-takes-reused-name.md) | an old pack that a stale server publishes again gives a rule the evidence of its name's later holder | W | fixed |
| [T430](rules/T430-slow-peers-outvote-the-console.md) | a rule change reopens closed incidents at the console if most of its peers' clocks are slow | W | fixed |
| [T476](rules/T476-list-comment-and-empty-filter.md) | a comment after a list's value, or a filter with `rules: []`, disables detection | W | fixed |
| [T478](rules/T478-commands-print-c1-controls.md) | four commands print a log's C1 control characters raw | S | fixed |
| [T499](rules/T499-rollback-loses-old-evidence.md) | the rollback of a rule's removal loses the by-node episodes of a vessel's outage | L | fixed |
| [T530](rules/T530-slow-source-is-retroactive.md) | after a rule change, live alerts from sources with slow clocks go to no output | L | fixed |
| [T531](rules/T531-slow-start-dates-pack.md) | a node that starts with a slow clock stores a wrong time of a pack for good | P | fixed |
| [T533](rules/T533-verify-proof-before-rename.md) | the published pack does not verify a proof from before a rename | W | fixed |
| [T580](rules/T580-slow-pack-transfer.md) | a pack that takes over a minute to cross an uplink makes live alerts `retroactive` | L | fixed |
| [T610](rules/T610-returning-rule-evaluates-history.md) | a rule that returns evaluates the whole retention period | W | fixed |
| [T611](rules/T611-three-day-limit-restarts.md) | each publication restarts the three days in which a removed rule counts as rolled back | W | fixed |
| [T693](rules/T693-voided-operator-loses-rule-lineage.md) | after `--void-history` of an operator, publishing the same rules again loses open episodes and repeats alerts | L | fixed |
| [T695](rules/T695-verdict-before-pack-reaches-no-output.md) | an alert that reaches the console before its rule pack never goes to the outputs | L | fixed |
| [T710](rules/T710-ring-skips-a-rules-absence.md) | a rollback of a rule's removal misses the cross-site episodes of its absence | L | fixed |
| [T711](rules/T711-empty-disk-evaluates-history.md) | after a threshold is lowered, an empty disk or late evidence alerts on old activity | W | fixed |
| [T713](rules/T713-slow-peer-delays-a-publication.md) | a peer whose clock has stepped back passes on a later time of a publication | L | fixed |
| [T741, T792](rules/T741-verdict-before-later-pack.md) | an alert that reaches the console before the pack of its events stays retroactive | L | fixed |
| [T790](rules/T790-late-return-raises-old-alerts.md) | after a rule's late return, one late event raises the cross-site alerts of its whole absence | W | fixed |
| [T791](rules/T791-rollback-evaluates-other-rules.md) | the rollback of one rule raises old alerts of another, whose threshold was lowered | W | fixed |
| [T860](rules/T860-second-rollback.md) | a second rollback evaluates the late events of the first absence again | W | fixed |
| [V46](rules/V46-documented-rule-pools-vessels.md) | the documented `respond` rule pools 10.0.0.5 of two vessels | W | fixed |
| [V47](rules/V47-never-block-ignores-lines.md) | `never_block.txt` silently ignores ranges, wildcards and two addresses on a line | W | fixed |
| [V119](rules/V119-never-block-refuses-valid-values.md) | `never_block.txt` refuses a MAC address or a name that contains an address | P | fixed |

## Storage

| id | bug | class | state |
| --- | --- | --- | --- |
| [V138](storage/V138-wiped-seed-claims-completeness.md) | a wiped seed that meets no member answers 0 with `complete: true` | W | partly fixed |
| [V1](storage/V1-stand-ins-delete-unarchived-evidence.md) | stand-ins delete evidence that no archive has | L | partly fixed |
| [V3](storage/V3-side-of-leaves-fills-its-disks.md) | a cut-off side of leaves fills its disks with history, and misses attacks | P | partly fixed |
| [V26](storage/V26-empty-score-claims-completeness.md) | `/v1/score` is 0 with `complete: true`, in five ways | W | partly fixed |
| [J4](storage/J4-last-batch.md) | damage in the last acknowledged batch passes for a torn write | L | limit |
| [T250](storage/T250-unsigned-entries-of-emptied-vessel.md) | a vessel that loses its disks loses what it uploaded in the last 9 s | L | limit |
| [T551](storage/T551-emptied-vessel-serves-partial-scores.md) | an emptied vessel without an uplink serves scores that lack its earlier evidence | W | limit |
| [V126](storage/V126-refill-never-starts.md) | an emptied vessel got no refill in two simulated runs | L | fixed |
| [N221](storage/N221-wiped-vessel-serves-partial-blocks.md) | a wiped vessel serves an empty and then a partial list of blocks | P | fixed |
| [J1](storage/J1-trusted-after-a-day.md) | a node trusts its own wrong clock after 24 hours | L | fixed |
| [J5](storage/J5-false-records.md) | one compromised shore node records a false delivery or a false settlement | S | fixed |
| [K14](storage/K14-later-formats.md) | records of a later format are quarantined or skipped | L | fixed |
| [K15](storage/K15-early-expiry.md) | a shore at its disk budget expires evidence that a cut-off vessel needs | L | fixed |
| [K20](storage/K20-aged-handoff.md) | with 20 days of history, killing a key's three owners delays its alerts | P | fixed |
| [K23](storage/K23-small-budget.md) | the disk budget bounds nothing, yet a node at its budget answers 503 for good | H | fixed |
| [K36](storage/K36-foreign-data-directory.md) | a process applies the data directory of another fleet | S | fixed |
| [N12](storage/N12-disk-sizes.md) | the documented disk sizes are 4 to 18 times too low | W | fixed |
| [N142](storage/N142-member-refuses-what-the-gateway-accepted.md) | a refill does not end on a member that has refused what the gateway accepted | P | fixed |
| [P4](storage/P4-acknowledged-into-damaged-chunk.md) | a node acknowledges events into a damaged chunk | L | fixed |
| [T14](storage/T14-full-disk-expiry.md) | expiry on a full disk unlinks unsynced chunks | L | fixed |
| [T15](storage/T15-unsynced-delivery.md) | a verdict counts as delivered once it is in the console's memory | L | fixed |
| [T17](storage/T17-mixed-retention.md) | a shorter `retention_days` at one port discards the backlogs that pass through it | L | fixed |
| [T19](storage/T19-expired-reupload.md) | a restarted mirror downloads again what its budget had deleted | P | fixed |
| [T20](storage/T20-read-error.md) | a read error drops chunks until the next restart | L | fixed |
| [T22](storage/T22-certificate-frame.md) | a damaged certificate frame keeps a log off the shore | L | fixed |
| [T24](storage/T24-missing-segment.md) | a missing segment, or damage in the last batch, is not reported | P | fixed |
| [T25](storage/T25-boot-clock.md) | a vessel that boots 30 days ahead deletes its acknowledged evidence | L | fixed |
| [T26](storage/T26-slow-boot-clock.md) | a node that starts before its clock is set never expires anything | H | fixed |
| [T48](storage/T48-expired-originals.md) | originals expire before their copies, and a replaced disk raises false alerts | W | fixed |
| [T110](storage/T110-readable-data-files.md) | two files of the data directory are readable by everyone | S | fixed |
| [T165](storage/T165-retention-known-only-from-links.md) | ports with a short `retention_days` lose the vessels' older episodes | L | fixed |
| [T167](storage/T167-console-confirms-own-site.md) | a console confirms its own site's wrong clock | L | fixed |
| [T169](storage/T169-emptied-vessel-lacks-alert.md) | an emptied vessel does not list an alert that only the ring could decide | P | fixed |
| [T196](storage/T196-upgrade-drops-nested-verdicts.md) | after the upgrade, verdicts that 0.1 served under an outer sum are dropped as false | L | fixed |
| [T220](storage/T220-fixture-fleets-join.md) | the two fixture tests can join each other's fleet | P | fixed |
| [T251](storage/T251-longer-retention-not-applied.md) | a mirror that learns of a longer retention period does not fetch what it has refused | L | fixed |
| [T274](storage/T274-expired-evidence-is-announced.md) | restarted nodes wait for expired evidence that is announced and never sent | P | fixed |
| [T308](storage/T308-retired-sites-keep-retention.md) | retired sites keep their retention period in force | H | fixed |
| [T311](storage/T311-archive-ready-without-history.md) | an emptied archive is ready before it has copied the history | P | fixed |
| [T325](storage/T325-former-archive-deletes-history.md) | former archives delete the history while their successors still copy it | L | fixed |
| [T326](storage/T326-floor-rises-before-handoff.md) | a node deletes old evidence before it has sent it to the returning archives | L | fixed |
| [T365](storage/T365-refill-makes-one-host-two-sources.md) | the refill of a vessel raises false alerts for one host that logs to two collectors | W | fixed |
| [T366](storage/T366-refill-omits-log-with-old-last-chunk.md) | a refill omits a whole log if its last chunk has only expired events | W | fixed |
| [T367](storage/T367-stale-mirror-prevents-refill.md) | an emptied vessel whose first mirror is behind is not refilled while that uplink lasts | W | fixed |
| [T431](storage/T431-refill-never-completes.md) | a refill that includes expired chunks never completes | L | fixed |
| [T450](storage/T450-future-events-fill-small-nodes.md) | one host whose clock is ahead makes every small node refuse events for hours | H | fixed |
| [T451](storage/T451-refused-requests-store-lines.md) | refused requests delete the original lines of acknowledged events, and take a full site to 100% | L | fixed |
| [T453](storage/T453-full-archive-gets-all-lookups.md) | one full archive makes other nodes answer 503 to old scores | P | fixed |
| [T454](storage/T454-full-node-stays-a-tree-parent.md) | a full small node stays a parent in the tree and drops its children's evidence | P | fixed |
| [T457](storage/T457-feed-without-history.md) | a ring owner raises false alerts from the feed of a node that has deleted history | W | fixed |
| [T494](storage/T494-raised-retention-period.md) | after `retention_days` is lowered and raised again, stored evidence counts 0 | L | fixed |
| [T520](storage/T520-burst-exhausts-archive.md) | a burst takes an archive past 100% of its budget, so that it refuses the backlog of a vessel | P | fixed |
| [T521](storage/T521-handoff-to-exhausted-node.md) | a node deletes the last copy of evidence after a handoff that the receiver refused | L | fixed |
| [T522](storage/T522-expired-reads-block-event-loop.md) | a subscription reads all expired chunks of a segment in one turn of the event loop | P | fixed |
| [T552](storage/T552-refill-delays-alerts-on-board.md) | a refill delays the alerts on board of new events that name no two hosts | P | fixed |
| [T562](storage/T562-entity-pages-end-early.md) | the pages of an entity end early if a key's share of the budget is below `limit` | W | fixed |
| [T571, T601](storage/T571-restored-copies.md) | after `retention_days` is raised, copies that outlived their originals raise false alerts | W | fixed |
| [T600, T620](storage/T600-clock-step-stops-alerts.md) | after a corrected clock step, a site decides no episode without two hosts until the wrong date | L | fixed |
| [T602](storage/T602-emptied-node-forgets-expiry.md) | a replaced disk forgets that a shorter period had expired the originals | W | fixed |
| [T603](storage/T603-small-mirror-feeds-copies.md) | a ring owner raises false alerts from the feed of a mirror that has deleted history | W | fixed |
| [T604](storage/T604-future-floor-stops-detection.md) | small nodes with a floor in the future decide no episode without hosts when cut off from the archives | P | fixed |
| [T609](storage/T609-short-pack-expires-evidence.md) | a pack with short timespans expires evidence that its rollback needs | L | fixed |
| [T640](storage/T640-partial-feed-hides-episode.md) | a ring owner that waits for a partial feed misses an episode of a vessel and a port | L | fixed |
| [T662](storage/T662-small-servers-delete-verdicts.md) | a site whose dialable nodes are small never delivers the alerts of a console outage | L | fixed |
| [T663](storage/T663-refill-omits-flood-logs.md) | a vessel's refill raises false alerts for one flooding host that logs to two collectors | W | fixed |
| [T694](storage/T694-events-after-clock-correction.md) | after a corrected clock step, peers refuse new evidence as expired | L | fixed |
| [T720](storage/T720-refill-keeps-scores-unavailable.md) | after a refill, a node that is no archive answers scores with 503 for a day | P | fixed |
| [T721](storage/T721-floor-of-a-wrong-clock.md) | a small node keeps a floor in the future after its clock steps back | P | fixed |
| [T722](storage/T722-new-archive-skips-exhausted-one.md) | new archives take their history for complete without asking an exhausted archive | W | fixed |
| [T723](storage/T723-refill-from-short-mirror.md) | a refill from a mirror with a shorter retention period raises false alerts | W | fixed |
| [T725](storage/T725-forwarded-score-omits-own-event.md) | a score that an archive answers can omit the event that the asking node has just acknowledged | P | fixed |
| [T760](storage/T760-small-mirror-refills-no-vessel-alerts.md) | small mirrors do not refill a console with a vessel's alerts | L | fixed |
| [T780](storage/T780-slow-clock-drops-floor.md) | a small node whose clock steps back exceeds its budget, and refuses events | P | fixed |
| [T781](storage/T781-clock-step-restores-copies.md) | after a corrected clock step, a mirror's surviving copies raise false alerts | W | fixed |
| [T841](storage/T841-cut-refill-awaits-flood-logs.md) | a cut during a refill's flood logs delays the refilled episodes until the heal | P | fixed |
| [T843](storage/T843-small-server-delivers-slowly.md) | a small server delivers deleted verdicts at 10 to 20 a second | P | fixed |
| [T861](storage/T861-clock-step-refetches-copies.md) | after a corrected clock step ashore, a mirror's copies raise false alerts | W | fixed |
| [Lead](storage/lead-handoff-confirmation.md) | a backlog toward any neighbour delays a handoff | P | fixed |
| [Lead](storage/lead-hung-sync.md) | a sync that hangs has no timeout | H | fixed |
| [Lead](storage/lead-pending-verdicts.md) | a slow alert store stops the process | H | fixed |
| [Lead](storage/lead-stale-wal-blocks.md) | blocks of an older WAL pass the checksums | L | fixed |
| [N210](storage/N210-expired-verdicts-circulate.md) | expired verdicts circulate between nodes, so their disks grow without limit | H | fixed |
| [N211](storage/N211-expired-records-stay-in-memory.md) | the records of expired entities stay in memory | P | fixed |
| [V2](storage/V2-growth-deletes-history.md) | archives over 80% delete the history as soon as three larger nodes join | L | fixed |
| [V25](storage/V25-partial-lookups-claim-completeness.md) | after one cut, lookups answer "0 events" and name nothing as missing | W | fixed |
| [V27](storage/V27-flooded-score-claims-completeness.md) | a flooded key's score is too low with `complete: true` | W | fixed |
| [V28](storage/V28-score-omits-own-events.md) | a leaf's score omits the events that it has just acknowledged | W | fixed |
| [V95](storage/V95-confirmed-time-keeps-old-error.md) | a corrected clock error stays in the confirmed time, so one site's later wrong clock deletes its evidence | L | fixed |
| [V108](storage/V108-storm-stops-expiry-of-verdicts.md) | a storm stops the expiry of verdicts | P | fixed |
| [V150](storage/V150-rebuilt-port-gets-former-members.md) | a port that is rebuilt with new nodes gets its former members back, and stays a minority | P | fixed |

## Test tools

| id | bug | class | state |
| --- | --- | --- | --- |
| [V129](test-tools/V129-stage-rows-exceed-the-total.md) | the `stage_…` rows of `hmesh bench promises` can exceed the total latency by minutes | W | open |
| [J18](test-tools/J18-loosened-checks.md) | checks were loosened after failures | P | partly fixed |
| [N120](test-tools/N120-outage-check-exhausts-memory.md) | the outage benchmark exhausts the machine's memory after a long production run | P | fixed |

## Trust

| id | bug | class | state |
| --- | --- | --- | --- |
| [V118](trust/V118-wiped-first-port-serves-empty-list.md) | a wiped port whose `mesh.sites` lists no other shore site serves an empty block list | W | open |
| [V29](trust/V29-empty-block-list.md) | shore nodes with empty disks serve an empty block list | L | partly fixed |
| [V37](trust/V37-voided-renewal.md) | a voided renewal is shown as done, and never repeated | W | partly fixed |
| [V40](trust/V40-manual-steps.md) | five steps of the manual do not work as printed | P | partly fixed |
| [V44](trust/V44-small-proof-blocks-nothing.md) | a verified alert of 50 events at busy collectors blocks nothing | L | partly fixed |
| [V78](trust/V78-future-command-reverses-order.md) | one block dated by a fast clock reverses later commands of other values | L | partly fixed |
| [V85](trust/V85-clock-step-drops-blocks.md) | a node whose clock steps ahead serves an empty block list | W | partly fixed |
| [V98](trust/V98-leaf-clock-vote.md) | two holders with fast clocks make leaves with right clocks serve an empty block list | W | partly fixed |
| [N135](trust/N135-attested-evidence.md) | one node attests the evidence of an alert | S | limit |
| [T40](trust/T40-revoked-server.md) | a revoked server confirms commands that never leave it | S | limit |
| [T301](trust/T301-revocation-after-restart-voids-history.md) | revoking a cut-off vessel's gateway voids its history if the remaining node has restarted | L | limit |
| [T303](trust/T303-repeated-self-revocation-undoes-commands.md) | repeating an operator's self-revocation on a cut-off vessel undoes its commands | S | limit |
| [V136](trust/V136-deleted-response-logs-are-not-fetched-again.md) | after `duration` is lowered and restored, one process serves a partial list of blocks | L | fixed |
| [V45](trust/V45-suppression-ends-before-block.md) | muted and single-source alerts block after `duration` is raised, or `respond` is added | W | fixed |
| [N220](trust/N220-block-returns-after-unblock.md) | an automatic block that is dated ahead returns after its unblock | P | fixed |
| [N230](trust/N230-node-revoked-while-down-stays-ready.md) | a node that was revoked while it was down stays ready, if it can dial no other site | P | fixed |
| [K16](trust/K16-revocation-at-console.md) | revoking a node at the console loses its earlier evidence and alerts | L | fixed |
| [K35](trust/K35-revoked-operator.md) | a revoked operator's pack stays in force after the heal | S | fixed |
| [S1](trust/S1-new-key-retains-revoked-entries.md) | a new key on the same disk makes valid what the former key signed after its revocation | W | fixed |
| [T27](trust/T27-future-rule-pack.md) | a pack from a clock that is ahead blocks every later one | H | fixed |
| [T29](trust/T29-revoked-gateways.md) | revoking a vessel's gateway and standby cuts the vessel off | L | fixed |
| [T34](trust/T34-repeated-revocation.md) | a second revocation of a key voids what the first kept | L | fixed |
| [T35](trust/T35-operator-revokes-own-key.md) | an operator's revocation of its own key stays on one server | S | fixed |
| [T36](trust/T36-revocation-after-wipe.md) | a revocation at a console that was just wiped destroys alerts | L | fixed |
| [T37](trust/T37-voided-ring-owner.md) | the settled episodes of a voided ring owner are never decided again | L | fixed |
| [T38](trust/T38-voided-copies.md) | a voided node's copies go on hiding attacks | L | fixed |
| [T39](trust/T39-voided-operator.md) | a voided operator's revocations apply on some nodes only | S | fixed |
| [T41](trust/T41-revoked-history-upload.md) | a revoked node's history is uploaded at every reconnect | P | fixed |
| [T42](trust/T42-expired-site-authority.md) | an expired site authority issues an expired certificate | P | fixed |
| [T180](trust/T180-repeated-revocation-of-0.1.md) | repeating a revocation of release 0.1 voids the history that it kept | L | fixed |
| [T182](trust/T182-revocations-on-cut-off-vessel.md) | a revoked operator's revocations on a cut-off vessel stay in force after the heal | S | fixed |
| [T260](trust/T260-stolen-key-revokes-operator-on-board.md) | a vessel stays cut off if a stolen key has also revoked the real operator on board | S | fixed |
| [T302](trust/T302-upgrade-leaves-superseded-pack-unknown.md) | after the upgrade, alerts under a pack that 0.1 had superseded stay unverified | W | fixed |
| [T304](trust/T304-site-authority-revocation-loses-settled-episodes.md) | after a site authority's revocation, its ring owners' settled episodes are never decided again | L | fixed |
| [T305](trust/T305-revocation-limit-voids-history.md) | after 256 answers to revocations, a node retains no more history | L | fixed |
| [T307](trust/T307-voided-source-episodes-not-decided-again.md) | after `--void-history` of a source, a port does not decide again the episodes that hold without it | L | fixed |
| [T400](trust/T400-retained-commands-not-synced.md) | a power loss can empty the file of retained commands, which blocks `hmesh revoke` | P | fixed |
| [T490](trust/T490-repeated-void-readmits-keys.md) | repeating an operator's `--void-history` on a cut-off vessel readmits the keys that it had revoked | S | fixed |
| [T493](trust/T493-restore-loses-revoked-mark.md) | after a restore of `alerts.sqlite`, the alerts of a revoked key are not marked | W | fixed |
| [T496](trust/T496-voided-copies-before-rule-change.md) | a port never finds the episodes that voided copies hid, if the rule has changed since | L | fixed |
| [T500](trust/T500-restart-forgets-reopened-episodes.md) | a restart forgets the episodes that `--void-history` of another site's node had reopened | L | fixed |
| [T690](trust/T690-resent-events-match-void-entries.md) | a renewed node drops resent events whose first copies are void | L | fixed |
| [T691](trust/T691-authority-revocation-splits-renewed-site.md) | revoking a site authority splits a site of renewed nodes | L | fixed |
| [Lead](trust/lead-renewal-of-revoked-key.md) | `ca renew` readmits a key that was revoked through its site authority | S | fixed |
| [V5](trust/V5-revoked-node-acknowledges-events.md) | a revoked node acknowledges events that the fleet refuses | L | fixed |
| [V24](trust/V24-expired-feeds-delay-blocks.md) | expired lists cost 2.4 GB, and delay each new block by 8 s | P | fixed |
| [V30](trust/V30-applied-sites-of-late-block.md) | a cut-off vessel is listed as having applied a block that it lacks | W | fixed |
| [V31](trust/V31-voided-blocks-stop-commands.md) | voided blocks of over 6 MiB stop every later pack | S | fixed |
| [V33](trust/V33-revoked-key-new-name.md) | a new name on a revoked host's disk validates what the revoked key signed since | S | fixed |
| [V34](trust/V34-mutual-revocation-size.md) | after a mutual revocation, the stolen key stays valid on a vessel | S | fixed |
| [V35](trust/V35-console-revoked-at-empty-server.md) | revoking a lost console at its replacement undoes its blocks and unblocks | L | fixed |
| [V38](trust/V38-audit-padded-lookup.md) | padding keeps a lookup's entity out of the audit trail | S | fixed |
| [V39](trust/V39-block-after-mirror-failure.md) | a vessel's command takes 13 s after one mirror fails | P | fixed |
| [V41](trust/V41-retuned-rule-lifts-blocks.md) | retuning a rule lifts blocks whose proofs still meet it | L | fixed |
| [V42](trust/V42-block-limit-counts-verdicts.md) | the limit of automatic blocks counts verdicts, also expired ones | L | fixed |
| [V43](trust/V43-respond-field-name.md) | `respond` on a Sigma field name or an alias reaches no firewall | L | fixed |
| [V48](trust/V48-bouncer-stream.md) | extending a block lifts it in bouncers that add first | L | fixed |
| [V81](trust/V81-expired-client-certificate.md) | an expired client certificate still opens connections, and a refused shipper is not counted | S | fixed |
| [V84](trust/V84-revocation-drops-crew-notes.md) | a revocation ashore discards a cut-off crew's notes and mutes | L | fixed |
| [V94](trust/V94-block-after-member-failure.md) | after one node fails, a second command takes 9 s to reach its neighbours | P | fixed |
| [V100](trust/V100-revoked-decider-lifts-blocks.md) | revoking a node that only decided lifts its automatic blocks for good | L | fixed |
| [V117](trust/V117-raised-duration-lifts-a-ban.md) | after a rule's `duration` is raised, a bouncer drops its automatic blocks at the former end | L | fixed |
| [V148](trust/V148-bouncer-panics-on-503.md) | Debian's CrowdSec bouncer panics on any 503 | P | fixed |
| [V149](trust/V149-new-fleet-without-console-serves-no-blocks.md) | a new fleet with one shore site and no console serves no block list | P | fixed |
