# Lines that only their neighbours explain

## Problem

With SSSD on Debian, `pam_unix` logs a failure before `pam_sss` logs the success, so eight successful logins raised
an alert. That line is byte for byte the one that a local account's wrong password writes. The legacy
`sshd(pam_unix)` line, BIND's second refusal line and `last message repeated` have the same shape.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Decide from the line alone, as before | Either false failures, or none for local accounts |
| Hold the line until the next arrives | Delays an acknowledgement for a line that may never come |
| Learn from earlier lines | Each account's first login is a false failure |
| Learn, and preview each batch with `memmem` | 0 failures for 8 successes, and 8 for 8 failures. A first pair split across two batches still counts once too often |

## Cost

Remembering each host's last line, removing nested headers and trying more formats made the parser slower than
release 0.1. The fastest rounds of `cargo bench -p hmesh-event`, in ns a line, on a contended machine:

| Format | 0.1 | First version | After the changes below |
| --- | --- | --- | --- |
| sshd | 300 | 399 | 350 |
| iptables | 417 | 506 | 429 |
| BIND | 358 | 470 | 409 |
| web | 357 | 574 | 439 |
| unknown | 193 | 316 | 264 |

The changes were measured only together: a single scan of `HOST TAG:`, an IPv4 validator that computes no value,
and no comparison of two empty strings (`memcmp` was 15% of a web line's profile). ASA lines varied too much
between runs to compare: 746 to 882 for 0.1, and 864 to 1,025 since.
