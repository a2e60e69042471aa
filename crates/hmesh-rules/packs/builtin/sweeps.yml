# Sweeps that no firewall reports as blocked. `scan_then_login` covers the others.
title: Connection from the internet to a remote access, database or controller port
name: external_service_connection
description: Whether a firewall allowed it or states no verdict, or an IDS saw it.
level: informational
tags: [attack.reconnaissance, attack.t1595.001]
detection:
  service:
    destination.port: [21, 22, 23, 102, 135, 139, 445, 502, 1433, 1521, 2222, 2375, 3306, 3389, 5432, 5900, 5985,
      5986, 6379, 8291, 20000, 27017, 44818]
  seen:
    - event.action: [allow, log]
      event.type: connection
    - event.category: intrusion_detection
  other:
    - source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
    - network.tcp_flags: [ack, rst]
  condition: service and seen and not other
---
title: Connection from inside to a remote access or database port, without a verdict
name: internal_service_connection
description: Every workstation uses file sharing, and firewalls allow too much inside to record it.
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  service:
    destination.port: [21, 22, 23, 1433, 1521, 2222, 2375, 3306, 3389, 5432, 5900, 5985, 5986, 6379, 8291, 27017]
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  seen:
    - event.action: log
      event.type: connection
    - event.category: intrusion_detection
  other:
    network.tcp_flags: [ack, rst]
  condition: service and seen and not other
---
title: IDS alert about a scan
name: ids_scan
description: Several connections to one server raise such an alert too, as a backup script makes them.
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  alert:
    event.category: intrusion_detection
  scan:
    - rule.name|contains: scan
    - rule.category|contains: scan
  condition: alert and scan
---
title: IDS alert about a sweep of many hosts
name: ids_sweep
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  alert:
    event.category: intrusion_detection
    rule.name|contains: sweep
  # A browser's connections and a monitor's pings look like sweeps.
  other:
    - destination.port: [80, 443]
    - rule.name|contains: [icmp, ping, udp]
  inside:
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  outbound:
    destination.ip|cidr|expand|neq: ['%site_networks%', '%shore_networks%']
  condition: alert and not other and not (inside and outbound)
---
title: Successful login from the internet, or from inside without a key
name: interactive_login
description: Configuration management connects to many hosts too, but logs in with a key.
level: informational
tags: [attack.initial-access, attack.t1078]
detection:
  login:
    event.outcome: success
    source.ip|cidr: [0.0.0.0/0, '::/0']
  automation:
    sshd.method: publickey
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  condition: login and not automation
---
title: One port on several hosts, from the internet
name: external_sweep
level: low
correlation:
  type: value_count
  rules: [external_service_connection]
  group-by: [source.ip, destination.port]
  timespan: 1d
  condition: {field: destination.ip, gte: 5}
---
title: One port on many hosts, from inside
name: internal_sweep
level: low
correlation:
  type: value_count
  rules: [internal_service_connection]
  group-by: [source.ip, destination.port]
  timespan: 2h
  condition: {field: destination.ip, gte: 12}
---
# An IDS limits its alerts for one source, so few of them stand for many hosts.
title: IDS alerts about scans of several hosts
name: reported_sweep
level: low
correlation:
  type: value_count
  rules: [ids_scan]
  group-by: [source.ip]
  timespan: 1d
  condition: {field: destination.ip, gte: 3}
---
title: Sweep of one port followed by a successful login
name: sweep_then_login
description: >
  An address tried one service on many hosts and then logged in. Check first with the account's owner
  whether the login was theirs. A management server that logs in with passwords belongs in lists/own_scanners.txt.
level: high
tags: [attack.discovery, attack.t1046, attack.initial-access, attack.t1078]
correlation:
  type: temporal_ordered
  rules: [external_sweep, internal_sweep, reported_sweep, ids_sweep, interactive_login]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 3d
  condition: (external_sweep or internal_sweep or reported_sweep or ids_sweep) and interactive_login
