# Inputs

These choices were made by reasoning about failures. No alternative was built.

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

## A wrong guess

The first rsyslog test scored 0 for 4,000 failures. With `imfile` and `needParse="on"`, rsyslog took the line's host
name for the program name, and forwarded `sshd[812]:` as part of the message. The test now lets rsyslog write the header.
