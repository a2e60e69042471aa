name: postfix
description: SASL logins at Postfix's SMTP server.
select: {tags: ['postfix*'], contains: [' SASL ', sasl_method=]}
match:
  # rsyslog cuts the tag at the slash when it converts a line to RFC 5424.
  process.name: '[^ ]*/smtpd|[^ /]*'
  message:
    - 'warning: [^ \[]*\[(?<source.ip>[^ \]]+)\](?::(?<source.port>[0-9]+))?: SASL [^ ]+ authentication failed(?<failure>.*)'
    - '[0-9A-Za-z]+: client=[^ \[]*\[(?<source.ip>[^ \]]+)\](?::(?<source.port>[0-9]+))?, sasl_method=[^ ,]+, sasl_username=(?<user.name>[^,]*)(?<success>,.*|)'
fields: {network.protocol: smtp}
counted-by-pam: [dovecot, smtp]
cases:
  # The client has tried no password.
  - match: {failure: ': (?:Connection lost to authentication server|Invalid authentication mechanism)(?:,.*)?'}
    event: login_detail
  - match:
      message: 'warning: .*'
      failure: ['[^,]*, sasl_username=(?:\(unavailable\)|(?<user.name>.*))', '.*']
    event: login_failure
  - event: login_success
samples:
  - line: 'Mar  3 08:00:01 mx postfix/submission/smtpd[77]: warning: unknown[2001:db8::7]:50111: SASL PLAIN authentication failed: (reason unavailable), sasl_username=cook@ship.example'
    expected: {event.outcome: failure, source.ip: '2001:db8::7', source.port: 50111, user.name: cook@ship.example}
  - line: 'Mar  3 08:00:02 mx postfix-in/smtpd[77]: warning: a.example[192.0.2.7]: SASL LOGIN authentication failed: UGFzc3dvcmQ6'
    expected: {event.outcome: failure, source.ip: 192.0.2.7, user.name: null}
  - line: 'Mar  3 08:00:03 mx postfix/smtpd[77]: 4F2A1C0: client=a.example[192.0.2.7], sasl_method=PLAIN, sasl_username=cook'
    expected: {event.outcome: success, source.ip: 192.0.2.7, user.name: cook}
  - line: 'Mar  3 08:00:04 mx postfix/smtpd[77]: warning: unknown[192.0.2.7]: SASL LOGIN authentication failed: Connection lost to authentication server, sasl_username=(unavailable)'
    expected: {event.action: login_detail, event.outcome: null}
  - line: 'Mar  3 08:00:05 mx postfix/smtpd[77]: warning: unknown[192.0.2.7]: SASL LOGIN authentication failed: bad, sasl_username=1: client=x[10.0.0.1], sasl_method=PLAIN, sasl_username=y'
    expected: {event.outcome: failure, source.ip: 192.0.2.7}
---
name: dovecot
description: >
  The line with which a login process ends. The lines of the auth process describe the same attempts,
  and do not count.
select:
  tags: [dovecot, imap-login, pop3-login, managesieve-login, submission-login]
  contains: [' rip=']
match:
  message: ['(?:imap|pop3|managesieve|submission)-login: (?:Info: )?(?<text>.*)', 'Info: (?<text>.*)']
counted-by-pam: [dovecot]
cases:
  - match:
      text: '(?:Login|Logged in): user=<(?<user.name>.*)>, (?:method=[^ ,]+, )?rip=(?<source.ip>[^ ,]+)(?:, .*)?'
    event: login_success
  - match:
      text: '[^<]*\((?:auth failed, (?<event.count>[0-9]+) attempts[^)<]*|proxy dest auth failed)\)(?: \([a-z_]+\))?: (?:user=<(?<user.name>.*)>, )?(?:method=[^ ,]+, )?rip=(?<source.ip>[^ ,]+)(?:, .*)?'
    event: login_failure
samples:
  - line: 'Mar  3 08:00:01 mx dovecot: pop3-login: Aborted login (auth failed, 2 attempts in 6 secs): user=<cook>, method=PLAIN, rip=192.0.2.7, lip=10.0.0.2, session=<a1>'
    expected: {event.outcome: failure, event.count: 2, source.ip: 192.0.2.7, user.name: cook}
  - line: 'Mar  3 08:00:02 mx dovecot[9]: imap-login: Login aborted: Logged out (auth failed, 1 attempts in 2 secs) (auth_failed): user=<cook>, method=PLAIN, rip=2001:db8::7, lip=2001:db8::1, TLS'
    expected: {event.outcome: failure, event.count: 1, source.ip: '2001:db8::7'}
  - line: 'Mar 03 08:00:03 imap-login: Info: Login: user=<cook>, method=PLAIN, rip=192.0.2.7, lip=10.0.0.2, mpid=31, TLS, session=<a2>'
    expected: {event.outcome: success, source.ip: 192.0.2.7, user.name: cook}
  - line: 'Mar  3 08:00:04 mx dovecot: imap-login: Disconnected (auth failed, 1 attempts): user=<x>, rip=10.9.9.9, y>, method=PLAIN, rip=192.0.2.7, lip=10.0.0.2'
    expected: {event.outcome: failure, source.ip: null}
  - line: 'Mar  3 08:00:05 mx dovecot: imap-login: Disconnected (no auth attempts in 0 secs): user=<>, rip=192.0.2.7, lip=10.0.0.2'
    expected: {event.dataset: null}
