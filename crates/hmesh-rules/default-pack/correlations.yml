title: Low and slow intrusion from one address
name: ip_risk
description: >
  Three failed logins, a port touch and an odd DNS query score 115, and any four of them stay
  below the threshold. So do six failed logins: a password mistyped three times on two hosts.
level: high
tags: [attack.reconnaissance, attack.t1595, attack.credential-access, attack.t1110]
correlation:
  type: risk_score
  rules: [login_failure, port_touch, odd_dns, web_probe]
  weights: {login_failure: 16, port_touch: 22, odd_dns: 45, web_probe: 22}
  group-by: [source.ip]
  half-life: 2h
  timespan: 6h
  condition: {gte: 100}
---
title: Repeated failures for one account on several hosts
name: user_risk
description: Finds password guessing that changes its address with every attempt.
level: medium
tags: [attack.credential-access, attack.t1110.001]
correlation:
  type: risk_score
  rules: [login_failure, privilege_failure]
  weights: {login_failure: 8, privilege_failure: 12}
  group-by: [user.name]
  half-life: 2h
  timespan: 6h
  condition: {gte: 100}
---
title: Odd queries for one domain at several resolvers
name: domain_risk
level: medium
tags: [attack.command-and-control, attack.t1071.004, attack.exfiltration, attack.t1048]
correlation:
  type: risk_score
  rules: [odd_dns]
  weights: {odd_dns: 10}
  group-by: [dns.question.registered_domain]
  half-life: 2h
  timespan: 6h
  condition: {gte: 100}
---
title: Password spray
name: password_spray
level: high
tags: [attack.credential-access, attack.t1110.003]
correlation:
  type: value_count
  rules: [login_failure]
  group-by: [source.ip]
  timespan: 6h
  condition: {field: user.name, gte: 6}
---
title: Port scan
name: port_scan
description: A building block. It raises no alert of its own, because ip_risk reports scans.
level: low
tags: [attack.discovery, attack.t1046]
correlation:
  type: value_count
  rules: [port_touch]
  group-by: [source.ip]
  timespan: 1h
  condition: {field: destination.port, gte: 3}
---
title: Port scan followed by a successful login
name: scan_then_login
level: critical
tags: [attack.discovery, attack.t1046, attack.initial-access, attack.t1078]
correlation:
  type: temporal_ordered
  rules: [port_scan, login_success]
  group-by: [source.ip]
  timespan: 3h
