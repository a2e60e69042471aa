# Keyed by domain, because a forwarding resolver hides the client's address.
title: DNS tunnel
name: dns_tunnel
description: >
  Many different encoded names were looked up under one domain. Check first how many clients ask for it:
  a tunnel has few. A service that all use belongs in lists/hashed_name_domains.txt.
level: high
tags: [attack.command-and-control, attack.t1071.004, attack.exfiltration, attack.t1048]
correlation:
  type: value_count
  rules: [tunnel_dns]
  group-by: [dns.question.registered_domain]
  timespan: 3d
  condition: {field: dns.question.name, gte: 10}
---
# Content networks and reputation services use such names too, so it takes more of them.
title: DNS tunnel with short or hash-like names
name: dns_beacon
description: >
  Dozens of different random-looking names were looked up under one domain. Check first how many clients ask
  for it: a tunnel has few. A service that all use belongs in lists/hashed_name_domains.txt.
level: medium
# A tunnel often passes one resolver. Release 0.2 ignores this key here, and would refuse it inside `correlation`.
single-source: finding
tags: [attack.command-and-control, attack.t1071.004, attack.exfiltration, attack.t1048]
correlation:
  type: value_count
  rules: [random_dns]
  group-by: [dns.question.registered_domain]
  timespan: 7d
  condition: {field: dns.question.name, gte: 40}
---
title: Encoded names from one client under one domain
name: client_tunnel_names
level: low
correlation:
  type: value_count
  rules: [tunnel_dns]
  group-by: [source.ip, dns.question.registered_domain]
  timespan: 1d
  condition: {field: dns.question.name, gte: 10}
---
# A tunnel through one resolver has one source in dns_tunnel. Here the firewall is the second.
title: DNS tunnel whose client tried to bypass the resolver
name: dns_tunnel_client
description: >
  An inside address was blocked from an unknown DNS server on the internet, and looked up many encoded names.
  Check first whether that server is the name server of their domain.
level: high
tags: [attack.command-and-control, attack.t1071.004, attack.exfiltration, attack.t1048]
correlation:
  type: temporal
  rules: [client_tunnel_names, direct_dns]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 1d
