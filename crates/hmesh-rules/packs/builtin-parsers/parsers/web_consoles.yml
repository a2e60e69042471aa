name: proxmox
description: Logins at Proxmox VE, Backup Server and Mail Gateway.
select: {tags: [pvedaemon, pveproxy, pmgdaemon, 'proxmox-*'], contains: [auth]}
cases:
  - match:
      message: 'authentication failure; rhost=(?<source.ip>[^ \[]+|\[[^ \]]+\])(?::(?<source.port>[0-9]+))? user=(?<user.name>[^ ]*@pam) msg=[^n].*'
    event: login_failure
    counted-by-pam: [proxmox-ve-auth, proxmox-backup-auth, common-auth]
  - match:
      message: 'authentication failure; rhost=(?<source.ip>[^ \[]+|\[[^ \]]+\])(?::(?<source.port>[0-9]+))? user=(?<user.name>.*) msg=no such user.*'
    event: login_failure
    fields: {user.exists: 'false'}
  - match:
      message: 'authentication failure; rhost=(?<source.ip>[^ \[]+|\[[^ \]]+\])(?::(?<source.port>[0-9]+))? user=(?<user.name>.*) msg=.*'
    event: login_failure
  - match:
      message: "(?:<[^ >]+> )?successful auth for user '(?<user.name>[^ ]+)'"
    event: login_success
samples:
  - line: "Mar  3 08:00:01 pve pvedaemon[9]: authentication failure; rhost=2001:db8::7 user=cook@pam msg=no such user ('cook@pam')"
    expected: {event.outcome: failure, source.ip: '2001:db8::7', user.name: cook@pam, user.exists: 'false'}
  - line: 'Mar  3 08:00:02 pbs proxmox-backup-api[9]: authentication failure; rhost=[::ffff:192.0.2.7]:4000 user=root@pam msg=AUTH_ERR (7)'
    expected: {event.outcome: failure, source.ip: 192.0.2.7, source.port: 4000}
  - line: "Mar  3 08:00:03 pve pvedaemon[9]: <root@pam> successful auth for user 'cook@pve'"
    expected: {event.outcome: success, user.name: cook@pve, source.ip: null}
---
name: opnsense
description: Logins at the web interfaces of OPNsense and pfSense. The `pfsense` format reads their packet logs.
select: {tags: [audit, opnsense, php-fpm, php, php-cgi], starts-with: [/], contains: [" '"]}
# pfSense appends a client's X-Forwarded-For header to its address, in brackets.
cases:
  - match:
      message: "/[^ ]*: (?:Web GUI|webConfigurator) authentication error for (?:user )?'(?<user.name>.*)' from:? (?<source.ip>[^ \\[]+)(?:\\[.*\\])?"
    event: login_failure
  - match:
      message: "/[^ ]*: Successful login for user '(?<user.name>(?:[^']|'[^ ])*)' from:? (?<source.ip>[^ \\[]+)(?:[ \\[].*)?"
    event: login_success
samples:
  - line: "<35>1 2024-03-03T08:00:01Z fw audit 9 - - /index.php: Web GUI authentication error for 'x' from 10.9.9.9' from 2001:db8::7"
    expected: {event.outcome: failure, source.ip: '2001:db8::7'}
  - line: "Mar  3 08:00:02 fw php-fpm[9]: /index.php: webConfigurator authentication error for user 'netops' from: 192.0.2.7"
    expected: {event.outcome: failure, source.ip: 192.0.2.7, user.name: netops}
  - line: "Mar  3 08:00:03 fw php-fpm[9]: /index.php: Successful login for user 'netops' from: 192.0.2.7 (Local Database)"
    expected: {event.outcome: success, source.ip: 192.0.2.7}
