# The numbers are those of the default format's columns. Later releases only append columns.
name: panos
description: The traffic, threat, GlobalProtect and system logs of Palo Alto Networks' firewalls.
select:
  starts-with: ['0', '1', '2', '3', '4', '5', '6', '7', '8', '9', ',']
  contains: [',TRAFFIC,', ',THREAT,', ',GLOBALPROTECT,', ',SYSTEM,']
decode: csv
match:
  1: '[0-9]*'
fields: {'@timestamp': '{7}'}
# Column 7 has no offset. Since release 10.0 a later column has one, unless it is unset and dated 1970.
cases:
  # A session may be logged at its start too. The default is its end.
  - when: {4: TRAFFIC, 5: start, 31: allow}
    match: &traffic
      13: &user ['x-fwd-for:.*', '(?<user.name>[^\n]*)']
      103: &zone ['2[0-9-]+T[0-9:.]+(?<event.timezone>[+-][0-9:]+|Z)', '.*']
    event: firewall_log
    fields: &connection
      source.ip: '{8}'
      destination.ip: '{9}'
      rule.name: '{12}'
      network.application: '{15}'
      event.count: '{24}'
      source.port: '{25}'
      destination.port: '{26}'
      network.transport: '{30}'
  - {when: {4: TRAFFIC, 31: allow}, match: *traffic, event: firewall_allow, fields: *connection}
  - {when: {4: TRAFFIC}, match: *traffic, event: firewall_deny, fields: *connection}
  - when: {4: THREAT, 5: [vulnerability, spyware, scan, flood, packet, virus, wildfire-virus]}
    match:
      <<: &threat {13: *user, 108: *zone}
      33: ['(?<signature>.*)\((?<rule.id>[0-9]+)\)', '(?<signature>.*)']
    event: ids_alert
    fields: {<<: *connection, rule.name: '{signature}', rule.category: '{5}'}
  - {when: {4: THREAT}, match: *threat, fields: *connection}
  # A client first offers its cookie, and is asked for a password if that has expired.
  - when: {4: GLOBALPROTECT, 9: &login [portal-auth, gateway-auth], 11: Cookie, 29: failure}
    match: &portal {37: *zone}
    event: login_detail
    fields: &client {user.name: '{13}', source.ip: ['{16}', '{17}'], event.reason: '{27}'}
  - {when: {4: GLOBALPROTECT, 9: *login, 29: failure}, match: *portal, event: login_failure, fields: *client}
  - {when: {4: GLOBALPROTECT, 9: *login, 29: success}, match: *portal, event: login_success, fields: *client}
  - {when: {4: GLOBALPROTECT}, match: *portal, fields: *client}
  # Only an administrator's login counts here. One in a virtual system is in the GlobalProtect log too.
  - when: {4: SYSTEM, 9: auth-fail}
    match:
      15:
        - "failed authentication for user '(?<user.name>.*)'\\. +Reason: [^']*(?:'[^']*', vsys 'shared',(?: [a-z ]+ '[^']*',)* )?From: (?<source.ip>[^ ]+)\\."
        - 'failed authentication for user (?<user.name>[^''\\].*)\. +Reason: [^,]*(?:, vsys shared,(?: [^,]*,)*)? From: (?<source.ip>[^ ]+)\.'
      26: *zone
    event: login_failure
  - when: {4: SYSTEM, 9: general}
    match:
      15: 'User (?<user.name>[^ ]+) logged in via [A-Za-z]+ from (?<source.ip>[^ ]+)(?: using [a-z]+)?'
      26: *zone
    event: login_success
  - {when: {4: SYSTEM}, match: {26: *zone}}
samples:
  - line: '<14>Mar  3 08:00:09 pa-1 1,2024/03/03 08:00:09,01,TRAFFIC,end,2561,2024/03/03 08:00:01,2001:db8::7,2001:db8::1,,,"web, inbound",ship\cook,,ssl,vsys1,a,b,e1,e2,fwd,,5,1,4000,443,0,0,0x0,tcp,allow,90'
    expected: {event.action: allow, source.ip: '2001:db8::7', destination.port: 443, rule.name: 'web, inbound', user.name: cook, '@timestamp': '2024-03-03T08:00:01.000Z'}
  - line: '1,2024/03/03 08:00:02,01,TRAFFIC,deny,2561,2024/03/03 08:00:02,192.0.2.7,10.0.0.1,,,last,,,ssh,vsys1,a,b,e1,e2,fwd,,5,3,4000,22,0,0,0x0,tcp,reset-both,90'
    expected: {event.action: deny, event.count: 3, source.ip: 192.0.2.7}
  - line: 'Mar  3 08:00:03 pa-1 1,2024/03/03 08:00:03,01,THREAT,scan,2561,2024/03/03 08:00:03,192.0.2.7,10.0.0.1,,,,,,not-applicable,vsys1,a,b,e1,,fwd,,0,1,4000,22,0,0,0x0,tcp,alert,"",SCAN: Host Sweep(8002),any,medium'
    expected: {event.category: intrusion_detection, rule.name: 'SCAN: Host Sweep', rule.id: 8002}
  - line: 'Mar  3 08:00:04 pa-1 1,2024/03/03 08:00:04,01,GLOBALPROTECT,0,2561,2024/03/03 08:00:04,vsys1,gateway-auth,login,RADIUS,,cook,NO,pc,0.0.0.0,2001:db8::7,0.0.0.0,0.0.0.0,,,6.2.0,Windows,"Windows 11 , 64-bit",1,,,,success,,0,,0,gw'
    expected: {event.outcome: success, source.ip: '2001:db8::7', user.name: cook}
  - line: 'Mar  3 08:00:05 pa-1 1,2024/03/03 08:00:05,01,GLOBALPROTECT,0,2561,2024/03/03 08:00:05,vsys1,portal-auth,login,LDAP,,"x"",NO,,10.9.9.9",NO,,192.0.2.7,0.0.0.0,,,,,,,,1,,Invalid username or password,,failure,,0,,19,portal'
    expected: {event.outcome: failure, source.ip: 192.0.2.7}
  - line: "Mar  3 08:00:06 pa-1 1,2024/03/03 08:00:06,01,SYSTEM,auth,0,2024/03/03 08:00:06,,auth-fail,,0,0,general,medium,\"failed authentication for user 'netops'. Reason: Invalid username/password. From: 192.0.2.7.\",17,0x0"
    expected: {event.outcome: failure, source.ip: 192.0.2.7, user.name: netops}
  - line: "Mar  3 08:00:07 pa-1 1,2024/03/03 08:00:07,01,SYSTEM,auth,0,2024/03/03 08:00:07,,auth-fail,gp,0,0,general,medium,\"failed authentication for user 'cook'. Reason: Invalid username/password. auth profile 'gp', vsys 'vsys1', From: 192.0.2.7.\",18,0x0"
    expected: {event.outcome: null}
