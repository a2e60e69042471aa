# Parsers in the pack

## The problem

Of 37 public reports from people who run such systems, 18 were about logs that hmesh could not read, and a new format took a release. 18 of 46 model-written sample
lines of further formats gave no fields. The [manual](../../docs/parsers.md) describes the result.

## Where the built-in parsers live

| option | a vessel on 0.2.3 | a fleet with a published pack |
| --- | --- | --- |
| in the built-in pack | cannot load it, so `rules publish builtin` is refused until the last vessel is upgraded | gets no new format until it merges the files |
| in the pack, disguised as lists that 0.2.3 ignores | loads the pack, and silently lacks a user's parser | the same |
| **compiled in, in the same YAML** | loads the built-in pack | gets them with the upgrade |

A pack's parser replaces the built-in one of its name. Checked with real 0.2.3 nodes on a vessel: they took the built-in pack, `rules publish` refused one with parsers,
with `--force` they kept their rules, and they took the next pack without parsers.

A site that has reported no release counts as old. The upgrade restarts the console, which forgets the reports, and the vessel that is away at that time is the one that matters.
The first version waited only for connected sites to report, and its system test failed when the vessel had not dialled yet. A node's `/v1/fleet` has only its own site, so there the command can only warn.

## A client's text

Anchoring both ends is not enough: in `user (.*) from (\S+) refused.*`, the name `a from 10.9.9.9 refused` gives two readings. Options:

- Tell authors to take the last address. That is right for some formats and wrong for others, and nothing checks it.
- A macro for client text. A plain `.*` would stay unsafe.
- **Match twice,** with every wildcard greedy and then lazy, and drop the groups that differ. If the two extremes agree, the wildcards have one split. The price is a second
  match, and that an attacker can make its own line lose its address, as with sshd.

Swapping all greed, which the regex library offers, made `(?: port (\d+))?.*` ambiguous, so only repetitions of `.` are swapped. A wildcard at the pattern's end has one reading.
Leaving it greedy saves the second match of many patterns: Dovecot 12.0 to 9.1 µs a line, Snare 56 to 38, MikroTik 10.5 to 4.6 (wall time of one run each on a loaded host, so only roughly).

For pairs, dropping repeated keys was not enough. With an unescaped quote, `x" src_ip=10.9.9.9 a=` swallows the real key into a value. So keys inside values count as repeats too.

## Identity

A parser runs after the line's content is fixed, and a JSON object is frozen first. The exception is a shipper's envelope around a line without a header, whose identity without
a parser is the envelope's, with the time of reading. Keeping that would date a backlog wrongly and count a file that is read again twice. So a line with its own time becomes that line, as in the compiled
formats, and any other keeps the envelope's identity. A test compares nine wrappers with and without a parser.

The audit records of sshd do not count as logins, because `USER_AUTH` precedes sshd's own line and may reach another node, so no history can tell. Dovecot's line follows PAM's, so there the history decides.

## Cost

Three tables of 128-bit masks, by tag, first byte and field name, give the candidates. Instructions a line of the parser alone (callgrind, no LTO):

| lines | no parsers | first version, built-in; 96 more | now |
| --- | --- | --- | --- |
| Loghub's OpenSSH sample | 4,165 | 4,194; 4,209 | 4,176; 4,181 |
| Loghub's Linux sample | 4,524 | 4,592; 4,788 | 4,563; 4,569 |
| syslog of six programs, all unrecognised | 4,627 | 4,845; 5,055 | 4,748; 4,776 |
| unrecognised JSON with 8 fields | 4,040 | 4,237; 4,237 | 4,131; 4,139 |

The first version indexed a tag by its first byte, so `systemd` tried Snort, Suricata and MikroTik. It now hashes the whole tag, or four bytes of a prefix, and rules out a field name by its length.
The roofline is no instruction for a recognised line, and about 40 for another. A line that a parser reads takes 3 to 9 µs, and Snare 38, nearly all in the capture engine. Built-in patterns are compiled at their first use.

Windows XML and Wazuh are Rust and no parsers, because their identity is the record id, which a parser must not set.

## Checked against

The test logs of CrowdSec's hub and of fail2ban (Dovecot, Postfix, MikroTik, OpenVPN, Proxmox, OPNsense, Traefik, Caddy, Nginx Proxy Manager, auditd, PAN-OS threats, Suricata) were run through the parsers.
The GlobalProtect columns follow Palo Alto's manual. Sophos' firewall and IPS lines, GlobalProtect and Snare were compared with the test data of Elastic's integrations and of rsyslog. Entra, Wazuh, Sophos' logins and PAN-OS's traffic columns were written from memory and
the model-written samples. Not read: the file log of Proxmox Backup Server, Proxmox's firewall, and Dovecot behind multilog's stamps.
