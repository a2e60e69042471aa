# Which line counts when PAM and its service both log an attempt

PAM's failure line is the same after a wrong password, and before a success in another module or database ([V53](../bugs/inputs/V53-pam-failure-before-login.md)). Only the service knows the outcome.
The counts below are for six successful logins, each after such a line.

| option | false failures | why not |
| --- | --- | --- |
| PAM's line counts (0.3.3) | 6 | the bug |
| PAM's line never counts for these services, as for sshd | 0 | a host that sends only `auth.log` would lose every mail failure, unnoticed |
| Pair the two lines within a batch | 0 in a file, 6 over live syslog | PAM delays a failure by about 2 s, so live lines are in different batches |
| Switch for each account at its first success | 1 for each account | several users behind one address raise `password_spray` after each start of a node |
| Switch for each host and service at its first success | 0 in one batch, 1 otherwise | failures alone still count twice in two files ([V79](../bugs/inputs/V79-pam-pair-in-two-files.md)) |
| Switch at the service's first line | the same | the service's line lacks the account's existence and each attempt's user, may not be collected, and two nodes choose differently ([V112](../bugs/inputs/V112-spray-of-pam-service.md) to V114, V116) |
| **PAM's line counts, until a login of its address and user directly follows one** | 0 in one batch, otherwise 1 for each address and user | chosen |

Only the first and the last three were built.

An attacker's failures thus count by PAM's line, whatever the node has read before. The exception needs the right password from that address. It starts at the excused line, and not if the same client has earlier failures that the service has not restated: Dovecot logs none for guesses in a connection that ends with a login.

Failures that PAM's lines have counted are subtracted from the service's lines of the next 200 s. The reverse would hide PAM's line whenever a backlog of `mail.log` is read first, and miss a spray. Such attempts count twice instead.

This state is shared by all inputs of a node, files too, because PAM and Dovecot usually write to different files. That departs from the rule that a file gives the same events whenever it is read. It only removes one line of a pair, which those two files counted twice before. SSSD's accounts are shared too, so that they outlast a rotation ([V91](../bugs/inputs/V91-sssd-after-rotation.md)).

OpenVPN's failure names no user, and pam_winbind's no address. If it counts, each takes it from the PAM line of the previous 10 s, so rules by user lose nothing.
