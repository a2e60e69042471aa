name: openvpn
description: Password logins. The lines of a plugin, and `AUTH_FAILED`, describe the same attempt.
select:
  - {tags: ['openvpn*', 'ovpn*'], contains: [Username/Password]}
  - {tags: [''], contains: ['TLS Auth Error: Auth Username/Password', 'TLS: Username/Password']}
  # In OpenVPN's own file, the client has the position of a syslog header's host, and `TLS` that of its tag.
  - {tags: [TLS], starts-with: [Username/Password]}
match:
  message:
    - '(?:[0-9-]{10} [0-9:]{8} )?(?:us=[0-9]+ )?(?:(?<peer>[^ ]+) )?TLS(?: Auth Error)?: (?<text>.*)'
    - '(?<text>Username/Password .*)'
fields: {client: ['{peer}', '{host.name}']}
counted-by-pam: [openvpn]
cases:
  - match: &failure
      client: &client
        - '(?:[^ /]+/)?(?:(?:udp|tcp)[46]?(?:-server)?:)?(?:\[AF_INET6?\])?(?<source.ip>(?:::ffff:)?[0-9.]+|\[[0-9a-f:.]+\]):(?<source.port>[0-9]+)'
        - '(?:[^ /]+/)?(?<source.ip>[0-9a-f]*:[0-9a-f:.]+)'
      text: 'Auth Username/Password verification failed for peer'
    when: {peer: ''}
    fields: {host.name: ''}
    event: login_failure
  - {match: *failure, event: login_failure}
  - match: &success
      client: *client
      text: "Username/Password authentication succeeded for username '(?<user.name>.*)'(?: \\[CN SET\\])?"
    when: {peer: ''}
    fields: {host.name: ''}
    event: login_success
  - {match: *success, event: login_success}
  # A plugin decides later, and OpenVPN does not log its result.
  - match:
      client: *client
      text: "Username/Password authentication deferred for username '(?<user.name>.*)'(?: \\[CN SET\\])?"
    event: login_detail
samples:
  - line: 'Mar  3 08:00:01 vpn openvpn[9]: cook/192.0.2.7:4000 TLS Auth Error: Auth Username/Password verification failed for peer'
    expected: {event.outcome: failure, source.ip: 192.0.2.7, source.port: 4000, host.name: vpn}
  - line: "Mar  3 08:00:02 vpn openvpn_server1[9]: udp6:[2001:db8::7]:4000 TLS: Username/Password authentication succeeded for username 'cook' [CN SET]"
    expected: {event.outcome: success, source.ip: '2001:db8::7', user.name: cook}
  - line: '2024-03-03 08:00:03 192.0.2.7:4000 TLS Auth Error: Auth Username/Password verification failed for peer'
    expected: {event.outcome: failure, source.ip: 192.0.2.7, host.name: null}
  - line: 'Mar  3 08:00:04 vpn ovpn-a[9]: 192.0.2.7:4000 peer info: IV_X=a/10.9.9.9:1 TLS Auth Error: Auth Username/Password verification failed for peer'
    expected: {event.dataset: null}
