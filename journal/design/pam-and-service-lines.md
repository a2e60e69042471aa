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
| **Switch at the service's first line** | the same | chosen |

Only the first and the last two were built.

Failures that PAM's lines have counted before the switch are subtracted from the service's lines of the next 200 s, so either file may be read first, and a replay after a restart leaves nothing that hides a later attempt. A set of clients that stay with PAM would have been simpler, but the two nodes of a redundant pair could then count different lines for ever.

The switch is shared by all inputs of a node, files too, because PAM and Dovecot usually write to different files. That departs from the rule that a file gives the same events whenever it is read. It only removes one line of a pair, which those two files counted twice before. SSSD's accounts are shared too, so that they outlast a rotation ([V91](../bugs/inputs/V91-sssd-after-rotation.md)).

OpenVPN's failure names no user, and pam_winbind's no address. Each takes it from the PAM line of the previous 10 s, so rules by user lose nothing.
