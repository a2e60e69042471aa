name: auditd
description: >
  Linux audit records, with their own keys. sshd and PAM log each login too, so no record counts as one.
select:
  - {starts-with: ['type=', 'node='], contains: [' msg=audit(']}
  - {tags: [audit], starts-with: [USER_]}
decode: key-value
match:
  message:
    - '(?:node=(?<host.name>[^ ]+) )?type=(?<event.code>[^ ]+) msg=audit\((?<time>[0-9.]+):[0-9]+\): ?(?<text>.*)'
    - '(?<event.code>USER_[A-Z_]+) (?<text>pid=.*)'
fields: {'@timestamp': '{time}'}
cases:
  - when: {event.code: [USER_LOGIN, USER_AUTH, USER_ERR, USER_ACCT]}
    # An account with a space or a quote is written in hexadecimal.
    match:
      text: '[^'']*msg=''op=[^ ]+ (?:grantors=[^ ]+ )?(?:acct="(?<user.name>[^" ]*)" |(?:acct|id)=[^ ]+ )?exe="(?<process.executable>[^"]*)" hostname=[^ ]+ addr=(?<source.ip>[^ ]+) terminal=[^ ]+ res=(?<auditd.result>[a-z]+)''(?<enrichment>.*)'
      # A successful login has only the account's number, whose name the enriched format appends.
      enrichment: ['(?:[^ ]* )*ID="unset".*', '(?:[^ ]* )*ID="(?<account>[^"(]*)".*', '.*']
    fields: {user.name: ['{user.name}', '{account}']}
    event: login_detail
  - fields: {process.executable: '{exe}'}
samples:
  - line: "node=ecr type=USER_AUTH msg=audit(1709452801.250:71): pid=9 uid=0 auid=4294967295 ses=4294967295 subj=unconfined msg='op=PAM:authentication grantors=? acct=\"cook\" exe=\"/usr/sbin/sshd\" hostname=2001:db8::7 addr=2001:db8::7 terminal=ssh res=failed'\x1dUID=\"root\""
    expected: {event.action: login_detail, event.outcome: null, auditd.result: failed, source.ip: '2001:db8::7', user.name: cook, host.name: ecr, '@timestamp': '2024-03-03T08:00:01.000Z'}
  - line: "Mar  3 08:00:02 ecr audit[9]: USER_LOGIN pid=9 uid=0 auid=1000 ses=4 msg='op=login id=1000 exe=\"/usr/sbin/sshd\" hostname=? addr=192.0.2.7 terminal=/dev/pts/0 res=success'"
    expected: {auditd.result: success, source.ip: 192.0.2.7}
  - line: 'type=EXECVE msg=audit(1709452803.000:72): argc=2 a0="chmod" a1="+s"'
    expected: {type: EXECVE, a0: chmod, a1: +s}
---
name: auditd_logins
description: >
  Counts the audit records of logins. Declare it as `parser:auditd_logins` only for a host whose lines
  of sshd and PAM reach no node.
match:
  message: '(?:node=(?<host.name>[^ ]+) )?type=(?<event.code>USER_AUTH|USER_LOGIN) msg=audit\((?<time>[0-9.]+):[0-9]+\): [^'']*msg=''op=(?<operation>[^ ]+) (?:grantors=[^ ]+ )?(?:acct="(?<user.name>[^" ]*)" |(?:acct|id)=[^ ]+ )?exe="(?<process.executable>[^"]*)" hostname=[^ ]+ addr=(?<source.ip>[^ ?]+) terminal=[^ ]+ res=(?<result>[a-z]+)''(?<enrichment>.*)'
  enrichment: ['(?:[^ ]* )*ID="unset".*', '(?:[^ ]* )*ID="(?<account>[^"(]*)".*', '.*']
fields: {'@timestamp': '{time}', user.name: ['{user.name}', '{account}']}
cases:
  - {when: {operation: 'PAM:authentication', result: failed}, event: login_failure}
  - {when: {event.code: USER_LOGIN, result: success}, event: login_success}
  - event: login_detail
samples:
  - line: "type=USER_AUTH msg=audit(1709452801.250:71): pid=9 uid=0 msg='op=PAM:authentication grantors=? acct=\"cook\" exe=\"/usr/sbin/sshd\" hostname=? addr=192.0.2.7 terminal=ssh res=failed'"
    expected: {event.outcome: failure, source.ip: 192.0.2.7, user.name: cook}
  - line: "type=USER_LOGIN msg=audit(1709452802.000:73): pid=9 uid=0 msg='op=login id=1000 exe=\"/usr/sbin/sshd\" hostname=? addr=192.0.2.7 terminal=ssh res=success'\x1dUID=\"root\" ID=\"cook\""
    expected: {event.outcome: success, user.name: cook}
  - line: "type=USER_LOGIN msg=audit(1709452801.260:72): pid=9 uid=0 msg='op=login acct=\"cook\" exe=\"/usr/sbin/sshd\" hostname=? addr=192.0.2.7 terminal=ssh res=failed'"
    expected: {event.outcome: null}
