# A declared format

## Problem

Eight open bugs had one form: two histories give the same line, and only the operator knows which program wrote it. Each guess that 0.2 added to the parser fixed one and caused another.
The worst was nginx's error log. `path = "nginx/*.log"` let any client write access lines against any address.

## Design

`format` and `formats` select one parser. Headers and envelopes are still removed, so a declared line has the identity that it has under `auto`; a test checks that for 14 formats.
The outermost path or tag that has a format fixes it, because a client can imitate any later one. An envelope's own ECS fields are dropped under a text format, for the same reason.

## nginx's error log

| option | forged lines | real lines |
| --- | --- | --- |
| Follow each entry to its end (0.2, 237 lines) | pass, since a client can imitate the end | lost for 2 KB in some cases, silently |
| Skip the 2,048 bytes after each entry | none | a changing part is lost, by the length of lines and by what shippers trim. Not built |
| No evidence after the first entry, and name the source | none | all are lost until the operator acts, visibly. Chosen |

With real nginx, 0 of 10 forged addresses alerted, and 10 of 10 real attackers in the access log beside it.

Three exceptions came from asking what the rule breaks:

- **A pattern's format does not lift the block.** `path = "nginx/*.log"` with `format = "web_access"` is the first thing that an operator would write, and would have admitted forged lines again. Only a declaration for that very source does.
- **Tags with their own parser are never blocked.** Otherwise one `logger -t sshd` with an imitated entry would hide a host's failed logins until the node restarts.
- **nginx's own syslog messages are not blocked.** The manual of 0.2 recommended them, and each holds a whole entry. They have the tag `nginx`, and a severity that equals the entry's level.
  rsyslog's `imfile` splits entries, but gives every line one severity. If that is `error`, or is not written, and the tag is `nginx` too, the two cannot be told apart.

A source with a path or tag stays blocked across connections, because a client can put a batch's end inside its entry. That state is in memory.
