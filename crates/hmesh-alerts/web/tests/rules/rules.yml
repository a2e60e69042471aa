title: Failed login
name: login_failure
logsource: { product: any }
detection:
  selection: { event.category: authentication }
  condition: selection
---
title: Connection to a closed port
name: port_touch
logsource: { product: any }
detection:
  selection: { event.category: network }
  condition: selection
---
title: Unusual DNS query
name: odd_dns
logsource: { product: any }
detection:
  selection: { dns.question.type: TXT }
  condition: selection
---
title: Low and slow intrusion from one address
name: ip_risk
level: high
tags: [attack.initial-access]
correlation:
  type: risk_score
  rules: [login_failure, port_touch, odd_dns]
  weights: { login_failure: 15, port_touch: 25, odd_dns: 40 }
  group-by: [source.ip]
  half-life: 30m
  timespan: 1h
  condition: { gte: 100 }
---
title: One account fails on several hosts
name: account_guessing
level: medium
correlation:
  type: value_count
  rules: [login_failure]
  group-by: [user.name]
  timespan: 10m
  condition: { field: host.name, gte: 2 }
---
title: Several hosts query one unusual domain
description: TXT records can carry commands.
name: shared_domain
level: low
correlation:
  type: event_count
  rules: [odd_dns]
  group-by: [dns.question.name]
  timespan: 1h
  condition: { gte: 2 }
---
title: Web request
name: web_request
logsource: { product: any }
detection:
  selection: { event.category: web }
  condition: selection
---
title: More requests than one verdict can prove
name: many_requests
level: high
correlation:
  type: event_count
  rules: [web_request]
  group-by: [source.ip]
  timespan: 1h
  condition: { gte: 600 }
---
title: Varied probes of one target
name: target_risk
level: high
correlation:
  type: risk_score
  rules: [login_failure, port_touch]
  weights: { login_failure: 40, port_touch: 80 }
  caps: { port_touch: 65 }
  group-by: [destination.ip]
  half-life: 30m
  timespan: 1h
  condition: { gte: 100 }
---
title: Deleted file
name: file_deletion
logsource: { product: any }
detection:
  selection: { event.action: deletion }
  condition: selection
---
title: Two deletions
name: two_deletions
correlation:
  {
    type: event_count,
    rules: [file_deletion],
    group-by: [user.name],
    timespan: 1h,
    condition: { gte: 2 },
  }
---
title: Deletions on five hosts
name: wide_deletion
correlation:
  type: value_count
  rules: [file_deletion]
  group-by: [user.name]
  timespan: 1h
  condition: { field: host.name, gte: 5 }
---
title: Destructive account
name: destruction
respond: { block: user.name, duration: 1h }
correlation:
  type: temporal
  rules: [two_deletions, wide_deletion]
  group-by: [user.name]
  timespan: 1h
  condition: two_deletions or wide_deletion
