title: Failed login
name: login_failure
logsource: {product: any}
detection:
  selection: {event.category: authentication, event.outcome: failure}
  condition: selection
---
title: Ten failed logins from one address
name: ten_failures
level: high
correlation:
  type: event_count
  rules: [login_failure]
  group-by: [source.ip]
  timespan: 1h
  condition: {gte: 10}
---
title: Risk of one user
name: user_risk
level: medium
correlation:
  type: risk_score
  rules: [login_failure]
  weights: {login_failure: 0.5}
  group-by: [user.name]
  half-life: 15m
  timespan: 1h
  condition: {gte: 100}
---
title: Many user names from one address
name: many_users
level: low
correlation:
  type: value_count
  rules: [login_failure]
  group-by: [source.ip]
  timespan: 1h
  condition: {gte: 20, field: user.name}
