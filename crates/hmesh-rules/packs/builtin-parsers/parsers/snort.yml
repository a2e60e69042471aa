name: snort
description: The alerts of Snort 2 and 3, and of Suricata, through syslog or in Suricata's fast.log.
select:
  - {tags: ['snort*', 'suricata*', 'barnyard*'], contains: [' -> ']}
  - {tags: [''], starts-with: ['[', '0', '1'], contains: ['] {']}
match:
  message: '(?:(?<month>[0-9]{2})/(?<day>[0-9]{2})/(?<year>[0-9]{4})-(?<time>[0-9:.]+) +)?(?:\[[A-Za-z_*]+\] )*\[[0-9]+:(?<rule.id>[0-9]+):[0-9]+\] +(?:<[^ >]+> )?"?(?<rule.name>[^"]*?)"? *(?:\[\*\*\] )?(?:\[Classification: (?<rule.category>[^\]]*)\] )?(?:\[Priority: (?<event.severity>[0-9]+)\]:? )?(?:\[AppID: [^\]]*\] )?(?:<[^ >]+> )?\{(?<network.transport>[^ }]+)\} (?<ends>[^ ]+ -> [^ ]+)'
event: ids_alert
fields: {'@timestamp': '{year}-{month}-{day} {time}'}
cases:
  - when: {network.transport: [TCP, UDP, SCTP]}
    match: {ends: '(?<source.ip>[^ ]+):(?<source.port>[0-9]+) -> (?<destination.ip>[^ ]+):(?<destination.port>[0-9]+)'}
  - match:
      ends:
        # Suricata writes an ICMP message's type and code as ports.
        - '(?<source.ip>[0-9.]+|(?:[0-9a-f]{4}:){7}[0-9a-f]{4}):[0-9]+ -> (?<destination.ip>[^ ]+):[0-9]+'
        - '(?<source.ip>[^ ]+) -> (?<destination.ip>[^ ]+)'
samples:
  - line: 'Mar  3 08:00:01 ids snort: [1:2000001:4] SCAN of SSH [Classification: Attempted Information Leak] [Priority: 2]: {TCP} 192.0.2.7:4000 -> 10.0.0.1:22'
    expected: {event.category: intrusion_detection, rule.id: 2000001, rule.name: SCAN of SSH, rule.category: Attempted Information Leak, source.ip: 192.0.2.7, destination.port: 22}
  - line: 'Mar  3 08:00:02 ids snort[9]: [122:3:1] "(port_scan) TCP portsweep" [Priority: 3] {TCP} 2001:db8::7:4000 -> 2001:db8::1:445'
    expected: {rule.name: (port_scan) TCP portsweep, source.ip: '2001:db8::7', destination.ip: '2001:db8::1', destination.port: 445}
  - line: 'Mar  3 08:00:03 ids snort[9]: [1:384:5] ICMP PING <eth0> {ICMP} 192.0.2.7 -> 10.0.0.1'
    expected: {rule.name: ICMP PING, network.transport: icmp, destination.ip: 10.0.0.1}
  - line: '03/04/2024-08:00:04.120000  [Drop] [**] [1:2000002:1] Echo [**] [Classification: Misc activity] [Priority: 3] {ICMP} 192.0.2.7:8 -> 10.0.0.1:0'
    expected: {rule.name: Echo, source.ip: 192.0.2.7, '@timestamp': '2024-03-04T08:00:04.000Z'}
