name: sophos
description: Sophos Firewall, in its standard and its legacy syslog format.
select: {starts-with: ['device_name="', 'device="SFW"'], contains: [' log_type="']}
decode: key-value
fields:
  '@timestamp': ['{timestamp}', '{date} {time}']
  event.timezone: '{timezone}'
  source.ip: '{src_ip}'
  source.port: '{src_port}'
  destination.ip: '{dst_ip}'
  destination.port: '{dst_port}'
  network.transport: '{protocol}'
  user.name: '{user_name}'
cases:
  - when: {log_type: Firewall, log_subtype: [Denied, Drop]}
    event: firewall_deny
    fields: &rule {rule.id: '{fw_rule_id}', event.count: '{log_occurrence}'}
  - when: {log_type: Firewall, log_subtype: Allowed}
    event: firewall_allow
    fields: *rule
  - when: {log_type: IDP}
    event: ids_alert
    fields: {rule.id: '{signature_id}', rule.name: ['{signature_msg}', '{message}'], rule.category: '{classification}'}
  - when: {log_type: Event, log_subtype: Authentication, status: Failed}
    event: login_failure
  - when: {log_type: Event, log_subtype: Admin, status: Failed}
    match: {message: '.*(?:failed to|couldn.t|could not) (?:log ?in|sign in).*'}
    event: login_failure
  - when: {log_type: Event, log_subtype: [Authentication, Admin], status: Successful}
    match: {message: '.* (?:logged in|signed in|authenticated successfully).*'}
    event: login_success
  - {}
samples:
  - line: '<30>device="SFW" date=2024-03-03 time=08:00:01 timezone="UTC" device_name="XG" log_id=010101600001 log_type="Firewall" log_component="Firewall Rule" log_subtype="Allowed" status="Allow" fw_rule_id=4 user_name="" src_mac= src_ip=2001:db8::7 dst_ip=2001:db8::1 protocol="UDP" src_port=4000 dst_port=53'
    expected: {event.action: allow, source.ip: '2001:db8::7', destination.port: 53, network.transport: udp, dst_port: 53, '@timestamp': '2024-03-03T08:00:01.000Z'}
  - line: 'Mar  3 09:00:05 fw device_name="SFW" timestamp="2024-03-03T09:00:02+0100" log_id=062711617711 log_type="Event" log_component="SSL VPN Authentication" log_subtype="Authentication" status="Failed" user_name="cook" src_ip="192.0.2.7" message="User cook failed to login to SSLVPN"'
    expected: {event.outcome: failure, source.ip: 192.0.2.7, user.name: cook, '@timestamp': '2024-03-03T08:00:02.000Z'}
  - line: 'device_name="SFW" timestamp="2024-03-03T08:00:03+0000" log_type="Event" log_component="GUI" log_subtype="Admin" status="Successful" user_name="netops" src_ip="192.0.2.7" message="User netops logged in successfully to Web Admin Console"'
    expected: {event.outcome: success, user.name: netops}
  - line: 'device_name="SFW" timestamp="2024-03-03T08:00:04+0000" log_type="Event" log_subtype="Authentication" status="Failed" user_name="x" src_ip=10.9.9.9 a=" src_ip=192.0.2.7 message="User failed to login"'
    expected: {event.outcome: failure, source.ip: null}
