# Assumptions of storage, transport and outputs

A model that had not written this code read it against the sources below. "Holds" means that it was read, not tested,
unless a test or an experiment is named.

## Files

Sources: fsync(2) and rename(2) of man-pages 6.03; `strace` of a node and of `hmesh ca`.

| assumption | result |
| --- | --- |
| `fdatasync` covers the size of an appended file | holds |
| a new name needs a sync of its directory | holds in the store. **Fault** in the key files: `issued/SITE/` and the output directory were never synced in their parents. Fixed; checked with `strace` only |
| a write-back error reaches the descriptors that wrote | holds; the store keeps them open until their sync, and writes a new file after a failure |
| `rename` replaces atomically | holds; the index syncs the file before it and the directory after it |
| damage shows as a wrong byte | Only sometimes: a bad sector is `EIO`. The store logs that and discards nothing, and does not start if the sector is in the WAL. Left so, because a transient error would otherwise delete the only copy in a site of one node. docs/formats.md says so |

### The last WAL batch

`Synced` opened each batch and vouched for the bytes before it, so nothing vouched for the last batch.

| option | outcome |
| --- | --- |
| a commit frame with a second sync | not built: it doubles the syncs of an acknowledgement |
| a trailer in the same write | not built: pages reach the disk in any order, so a torn batch can have its trailer |
| write the frame at the next idle sync | not built: leaves up to a minute uncovered |
| **the disk thread appends it after reporting the sync** | chosen: one more `write` of 13 bytes per batch, and no sync |

The page cache keeps the frame across SIGKILL. Only a power loss before its write-back, together with corruption of
that batch, is still ambiguous, and is logged as a torn write. The test that flips every byte no longer exempts the
last batch. Repair needed no change, which a system test now shows.

## SQLite

Sources: wal.html, howtocorrupt.html, backup.html and lang_vacuum.html of Debian's sqlite3-doc; the bundled sqlite3.c
3.55.0; rusqlite 0.44.

| assumption | result |
| --- | --- |
| WAL mode with `synchronous = FULL` syncs every commit | holds |
| a new WAL's directory is synced | holds (`isNewJrnl` in `unixOpen`) |
| a locked database is waited for | holds: rusqlite sets 5 s |
| corruption shows when the file is opened | **Fault.** Only pages that are read are checked. With a damaged `alerts` page, the store opened and retried one commit for ever. Now the process exits, and its next start replaces the file |
| renaming the database keeps its content | **Fault.** `pagerOpenWalIfPresent` deletes the WAL beside an empty database. It is now renamed too |
| `.backup` works on a running console | **Fault** in the docs. Each commit restarts it: on 400 MB with about 20 commits/s it had not finished after 15 s, and `VACUUM INTO` took 8.5 s (one run each, on a loaded machine) |
| the files are private | **Fault.** They had mode 644, protected only by a directory that hmesh itself created |

## QUIC and TLS

Sources: the code of quinn-proto 0.11.19, quinn-udp 0.6.3 and rustls 0.23.49.

| assumption | result |
| --- | --- |
| the higher stream priority sends first | holds |
| dropping `Chunks` returns flow control credit | holds |
| the requested ACK delay is capped at max(RTT, 25 ms), and enters the probe timeout | holds |
| the idle timeout is 60 s on the slow clock | holds; it is never below three probe timeouts |
| keys are updated without the caller | holds: first after 10 to 1,000 packets, then near the cipher's limit |
| only the dialling side may migrate | holds. A new IP address resets the shore's congestion controller; a new IPv4 port does not |
| a small packet gets a stateless reset | holds from 22 bytes |
| a datagram fits the 2,048-byte buffers | holds; one packet is the tighter limit |
| a client certificate is required | holds: the default of `client_auth_mandatory` |
| the slow clock changes only the ACK delay | **Wrong comment.** The 1 ms timer granularity becomes 24 ms, and CUBIC's curve is stretched 24 times. Not measured |
| `Controller::on_sent` reports packets that will be acknowledged | **Open.** quinn also calls it for packets that only acknowledge. The paced controller counts those as in flight and unanswered, so a side that mostly receives can take idle time for an outage, and exceed its flight limit. Not measured |
| heartbeats never wait | True of our pacer only: quinn holds DATAGRAM frames while the congestion window is full |

## CEF and syslog

Sources: rsyslog's reference for `imtcp`; the field sizes in a Java CEF parser's validation annotations and in a vendor's
copy of the dictionary. ArcSight's escaping rules and RFCs 5424 to 5426 and 6587 were available only as quoted in the
sources and tests of receivers.

| assumption | result |
| --- | --- |
| the header escapes pipes and backslashes, and the extension equals signs and backslashes | holds |
| TLS needs octet counting, and TCP may end a message with LF | holds. rsyslog 8.2302 parsed a console's TCP messages as RFC 5424, one record each, with delimiters and a newline in a user name |
| a message is one record at the receiver | **Fault.** Values were cut in characters, so they could exceed rsyslog's default of 8 KB, after which it takes the rest for a new message. Limits now count encoded bytes |
| every value may have 1,023 characters | **Fault:** `destinationDnsDomain` has 255. `c6a2` and `c6a3` also lacked their labels |
| an orderly close confirms a batch | **Fault.** A receiver that closes right after accepting sends its FIN before its reset. The sender now waits until TCP has acknowledged everything |

## Prometheus and systemd

Sources: `promtool`; systemd.exec(5) and `systemd-analyze` of systemd 252. The unit was not run under systemd.

| assumption | result |
| --- | --- |
| the text format and the rules are valid | holds (test) |
| `increase()` sees the first drop | holds for ingest, whose series start at 0 |
| every directive exists | holds: `systemd-analyze verify` |
| `@system-service` and `MemoryDenyWriteExecute` suffice | holds for the 73 system calls in a trace of a node and a console from start to SIGTERM, without file inputs or outputs |
| the examples run under the unit | **Fault.** Two used `/var/lib/hmesh`, which `ProtectSystem=strict` leaves read-only |

## The lateness of a contribution

A contribution carries no arrival time. An origin's time in each signed head would cost uplink bytes on every record,
and would miss the usual cause, an outage after the acknowledgement. So the decider reports it. It records only late
arrivals, in at most 4,096 bit sets, and the absence of a record means "on time".

That inference is wrong after a restart, a handoff or an eviction, and a new owner loads punctual evidence long after
its event. These cases are reported as unknown. One error remains: a feed that resumes after more than a minute repeats
up to 30 s of contributions, which then show as late.
