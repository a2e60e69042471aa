# The filter at the end says which connections count as blocked.
title: Blocked connection attempt
name: port_touch
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  selection:
    # Higher ports are ephemeral: such packets are late replies.
    - destination.port|lt: 32768
    - destination.port: [34962, 34963, 34964, 44818, 47808]
  condition: selection
---
title: Blocked connection to a well-known service
name: service_port_touch
description: The ports that sweeps look for. Peer-to-peer, printing and push traffic use others.
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  service:
    - destination.port|lt: 1024
    - destination.port: [1080, 1433, 1521, 1723, 1883, 1911, 2049, 2222, 2323, 2375, 2376, 2404, 3128, 3306,
        3389, 4840, 5432, 5900, 5901, 5985, 5986, 6379, 6443, 8000, 8080, 8291, 8443, 8888, 9000, 9090, 9200,
        10000, 11211, 20000, 27017, 44818, 47808]
  background:
    destination.port: [53, 161, 162, 427, 514, 515, 631, 853]
  condition: service and not background
---
title: Blocked connection to a remote access, database or controller port
name: admin_port_touch
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  selection:
    destination.port: [21, 22, 23, 102, 502, 1433, 1521, 2375, 3306, 3389, 5432, 5900, 5985, 5986, 6379,
      20000, 27017, 44818]
  condition: selection
---
title: Blocked connection from inside to an industrial protocol
name: industrial_port_touch
level: informational
tags: [attack.discovery, attack.t0846]
detection:
  selection:
    destination.port|expand: '%industrial_ports%'
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  condition: selection
---
title: Allowed connection from inside to an industrial protocol
name: industrial_connection
level: informational
tags: [attack.discovery, attack.t0846]
detection:
  selection:
    event.type: allowed
    destination.port|expand: '%industrial_ports%'
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  condition: selection
---
title: Connection that an exploited web server may have opened
name: web_callback
description: >
  From inside to an internet port that reverse shells and ad hoc file servers prefer, or from
  a listed web server to any port.
level: informational
tags: [attack.command-and-control, attack.t1571, attack.t1105]
detection:
  connection:
    event.type: connection
  unusual:
    - destination.port: [1234, 1337, 1389, 4242, 4443, 4444, 4445, 5555, 6666, 7777, 8000, 8081, 8888, 9000, 9001, 9002,
        9999, 12345, 31337]
      source.ip|cidr|expand: &private ['%site_networks%', '%shore_networks%']
    - destination.port: [8080, 8443]
      event.type: denied
      source.ip|cidr|expand: *private
    - source.ip|cidr|expand: '%web_servers%'
  internal:
    destination.ip|cidr|expand: *private
  condition: connection and unusual and not internal
---
title: Connection from the internet to a listed web server
name: web_connection
level: informational
detection:
  connection:
    destination.ip|cidr|expand: '%web_servers%'
    destination.port: [80, 443, 8080, 8443]
    event.type: connection
  inside:
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  condition: connection and not inside
---
title: Blocked attempt to bypass the site's resolver
name: direct_dns
description: Tunnel clients first try to reach their server directly.
level: informational
tags: [attack.command-and-control, attack.t1071.004]
detection:
  selection:
    destination.port: [53, 853]
    event.type: denied
    source.ip|cidr|expand: &private ['%site_networks%', '%shore_networks%']
  other_destination:
    - destination.ip|cidr|expand: *private
    # Many devices have these public resolvers built in.
    - destination.ip: [8.8.8.8, 8.8.4.4, 1.1.1.1, 1.0.0.1, 9.9.9.9, 208.67.222.222, 208.67.220.220]
  condition: selection and not other_destination
---
title: Only blocked or unanswered connections that are not a network's usual background
name: blocked_connections
filter:
  rules: [port_touch, service_port_touch, admin_port_touch, industrial_port_touch]
  packet_denied:
    event.category: network
    event.type: denied
  packet_unanswered:
    event.type: connection
    event.outcome: failure
    network.transport|neq: [udp, icmp]
  packet_logged:
    # A log rule whose prefix states no verdict usually precedes a DROP policy.
    event.dataset: [iptables, mikrotik_firewall]
    event.action: log
    network.tcp_flags: syn
    destination.port|neq: 22
    message|contains|neq: UFW AUDIT
  background_outbound:
    network.direction: [outbound, egress]
  background_internet_client:
    source.ip|cidr|expand: &private ['%site_networks%', '%shore_networks%']
    destination.ip|cidr: [0.0.0.0/0, '::/0']
    destination.ip|cidr|expand|neq: *private
    destination.port|neq: [22, 23, 102, 502, 3389, 5900]
  background_multicast:
    destination.ip|cidr: [224.0.0.0/4, 255.255.255.255/32, 'ff00::/8']
  background_web:
    destination.port: [80, 443]
  background_reply:
    source.port: [53, 80, 123, 443]
    destination.port|gte: 10000
  background_closed_connection:
    network.tcp_flags: [ack, rst]
  background_update_sharing:
    destination.port: 7680
  background_printing:
    source.ip|cidr|expand: *private
    destination.port: [515, 631, 9100]
  background_discovery:
    # DHCP, NTP, NetBIOS, SSDP, WS-Discovery, mDNS, LLMNR and Dropbox LAN sync.
    network.transport: udp
    destination.port: [67, 68, 123, 137, 138, 546, 547, 1900, 3702, 5353, 5355, 17500]
  condition: 1 of packet_* and not 1 of background_*
