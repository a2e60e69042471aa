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
