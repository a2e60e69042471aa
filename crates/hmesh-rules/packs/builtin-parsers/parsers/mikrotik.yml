name: mikrotik
description: Logins at RouterOS. The topics precede the message unless the BSD syslog format is on.
select:
  - {tags: [''], starts-with: ['system,', 'login failure for user ', 'user ']}
  - {tags: ['system,*'], starts-with: ['login failure for user ', 'user ']}
match:
  message: '(?:system,[a-z,]+ )?(?<text>(?:login failure for )?user .*)'
cases:
  - match: {text: 'login failure for user (?<user.name>.*) from (?<source.ip>[^ ]+) via (?<service.name>[a-z0-9-]+)'}
    event: login_failure
  - match: {text: 'user (?<user.name>[^ ]+) logged in (?:from (?<source.ip>[^ ]+) )?via (?<service.name>[a-z0-9-]+)'}
    event: login_success
  - match: {text: 'login failure for user (?<user.name>.*) via local'}
    event: login_failure
samples:
  - line: 'Mar  3 08:00:01 rt-1 system,error,critical login failure for user chief mate from 2001:db8::7 via ssh'
    expected: {event.outcome: failure, source.ip: '2001:db8::7', user.name: chief mate, host.name: rt-1}
  - line: '<30>Mar  3 08:00:02 rt-1 login failure for user x from 10.9.9.9 via ssh from 192.0.2.7 via api'
    expected: {event.outcome: failure, source.ip: 192.0.2.7, user.name: x from 10.9.9.9 via ssh}
  - line: 'system,info,account user netops logged in from 192.0.2.7 via winbox'
    expected: {event.outcome: success, source.ip: 192.0.2.7, user.name: netops}
---
name: mikrotik_firewall
description: RouterOS logs no verdict, so put `drop`, `reject` or `accept` in the rule's log prefix.
select:
  - {tags: [''], contains: [': in:']}
  - {tags: ['firewall,*']}
  # Without topics and a prefix, the chain is taken for the tag.
  - {tags: [input, forward, output, prerouting, dstnat, srcnat], starts-with: ['in:']}
  # So is a prefix that ends in a colon.
  - {starts-with: ['input: in:', 'forward: in:']}
match:
  message: '(?:firewall,[a-z,]+ )?(?:(?:(?<rule.name>[^"]*?) )?[^ "]+: )?in:(?<observer.ingress.interface.name>[^,]*?) out:[^,]*,(?: (?:connection|packet|routing)-[^"]*?)?(?: src-mac [^ ]+,)? proto (?<network.transport>[A-Za-z0-9]+)(?: \((?<detail>[^)]*)\))?, (?<ends>[^ ,]+), .*'
  ends:
    - '(?<source.ip>[0-9.]+|\[[^\]]+\]):(?<source.port>[0-9]+)->(?<destination.ip>[0-9.]+|\[[^\]]+\]):(?<destination.port>[0-9]+)'
    - '(?<source.ip>[^>]+)->(?<destination.ip>[^>]+)'
  detail: ['(?<network.tcp_flags>[A-Z,]+)', '.*']
fields: {prefix: ['{rule.name}', '{process.name}']}
cases:
  - match: {prefix: '(?i).*(?:drop|deny|denied|reject|block).*'}
    event: firewall_deny
  - match: {prefix: '(?i).*(?:accept|allow|permit).*'}
    event: firewall_allow
  - event: firewall_log
samples:
  - line: 'Mar  3 08:00:01 rt-1 firewall,info drop wan input: in:ether1 out:(unknown 0), src-mac 02:00:00:00:00:01, proto TCP (ACK,RST), 192.0.2.7:4000->10.0.0.1:23, len 40'
    expected: {event.action: deny, rule.name: drop wan, source.ip: 192.0.2.7, destination.port: 23, network.tcp_flags: [ack, rst]}
  - line: '<30>Mar  3 08:00:02 rt-1 forward: in:wan out:lan, connection-state:new,dnat proto UDP, [2001:db8::7]:4000->[2001:db8::1]:161, NAT [2001:db8::7]:4000->([2001:db8::2]:161->[2001:db8::1]:161), len 60'
    expected: {event.action: log, source.ip: '2001:db8::7', destination.ip: '2001:db8::1', network.transport: udp}
  - line: 'Mar  3 08:00:03 rt-1 firewall,info ACCEPT input: in:ether1 out:(unknown 0), connection-state:new src-mac 02:00:00:00:00:01, proto ICMP (type 8, code 0), 192.0.2.7->10.0.0.1, len 84'
    expected: {event.action: allow, network.transport: icmp, destination.ip: 10.0.0.1, destination.port: null}
  - line: 'Mar  3 08:00:04 rt-1 REJECT: input: in:ether1 out:(unknown 0), proto TCP (SYN), 192.0.2.7:4000->10.0.0.1:8291, len 60'
    expected: {event.action: deny, destination.port: 8291}
