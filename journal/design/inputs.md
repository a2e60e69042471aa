# Inputs

These choices were made by reasoning about failures. No alternative was built. Release 0.3 replaced the first two: see [file-input.md](file-input.md).

## File offsets

An inode and an offset are not enough: `copytruncate` keeps the inode, and the file can regrow past the offset between
two polls. A hash of the first bytes confuses files with the same header. So a checkpoint holds a hash of the kilobyte
*before the offset*. The same test detects truncation, and finds the old content under its new name.

Equal lines in a file are different events, numbered by occurrence. A parser that resumed at the offset would number
the next copy 0 again and lose it, so the megabyte before the offset is replayed into the parser first.

## A last line without a newline

Never reading it loses the end of a saved file. Reading it at once can take `10.0.0.1` from a half-written `10.0.0.12`.
It is read after 2 s without growth, or after an hour if the size is a multiple of 4,096, where buffered writers stop.
The offset passes it only if it gave evidence, so half a JSON object is read again when it is complete.

## Shifting a replay

Rewriting timestamps needs a writer for every format. Sending parsed events loses repeat counts and the original
lines. So the client sends the lines unchanged, and the node adds `shift_ms`.

## Original lines

Keeping them in the signed log would replicate 300 bytes for each 25 of evidence, and a synced file would add an fsync
to each acknowledgement. They go to unsynced files without an index; a lookup scans the 4 MiB segments whose time range
has the event.

## OTLP requests

The first decoder built the whole `ExportLogsServiceRequest`. An empty record is 2 bytes on the wire and about 180 in
memory, and `ingest.max_pending_mib` counts only the former. The decoder now walks the three outer lists itself, and
decodes one record at a time. Development builds on a busy host, old then new:

| request | whole request | one record at a time |
| --- | --- | --- |
| 8 million empty records, Protocol Buffers: peak resident memory | 1,524 MB | 59 MB |
| 5 million empty records, JSON | 984 MB | 58 MB |
| 80,000 syslog lines, Protocol Buffers: reply time | 0.40, 0.36, 0.29 s | 0.31, 0.25, 0.23 s |
| the same in JSON, which is now scanned at each level | 0.41, 0.35, 0.26 s | 0.36, 0.35, 0.33 s |

`opentelemetry-proto` also refuses valid JSON: `{"arrayValue":{}}`, `{"kvlistValue":{}}` and `{"doubleValue":"NaN"}`.
One such value gave the whole request status 400, which a client does not retry. A record that fails is now normalized
and decoded again.

## A wrong guess

The first rsyslog test scored 0 for 4,000 failures. With `imfile` and `needParse="on"`, rsyslog took the line's host
name for the program name, and forwarded `sshd[812]:` as part of the message. The test now lets rsyslog write the header.
