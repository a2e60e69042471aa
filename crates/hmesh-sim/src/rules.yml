# RuleKind::build_oracle_rule states the same rules for the oracle.
title: Step 0
name: step_0
logsource: {product: simulator}
detection:
  selection: {event.action|contains: step_0}
  condition: selection
---
title: Step 1
name: step_1
logsource: {product: simulator}
detection:
  selection: {event.action|contains: step_1}
  condition: selection
---
title: Step 2
name: step_2
logsource: {product: simulator}
detection:
  selection: {event.action|contains: step_2}
  condition: selection
---
title: Simulated risk_score
name: risk_score
level: high
correlation:
  type: risk_score
  rules: [step_0, step_1, step_2]
  group-by: [risk_score]
  timespan: 1h
  weights: {step_0: 15, step_1: 25, step_2: 40}
  half-life: 15m
  condition: {gte: 100}
---
title: Simulated event_count
name: event_count
level: high
correlation:
  type: event_count
  rules: [step_0, step_1, step_2]
  group-by: [event_count]
  timespan: 1m
  condition: {gte: 5}
---
title: Simulated value_count
name: value_count
level: high
correlation:
  type: value_count
  rules: [step_0, step_1, step_2]
  group-by: [value_count]
  timespan: 24h
  condition: {field: amount, gte: 4}
---
title: Simulated value_sum
name: value_sum
level: high
correlation:
  type: value_sum
  rules: [step_0, step_1, step_2]
  group-by: [value_sum]
  timespan: 10m
  condition: {field: amount, gt: 20}
---
title: Simulated temporal
name: temporal
level: high
correlation:
  type: temporal
  rules: [step_0, step_1, step_2]
  group-by: [temporal]
  timespan: 30s
---
title: Simulated temporal_ordered
name: temporal_ordered
level: high
correlation:
  type: temporal_ordered
  rules: [step_0, step_1, step_2]
  group-by: [temporal_ordered]
  timespan: 2m
---
title: Simulated capped
name: capped
level: high
correlation:
  group-by: [capped]
  type: risk_score
  rules: [step_0, step_1, step_2]
  timespan: 10m
  weights: {step_0: 25, step_1: 25, step_2: 40}
  caps: {step_0: 40, step_1: 40}
  half-life: 1h
  condition: {gte: 110}
---
title: Simulated inner
name: inner
level: high
correlation:
  group-by: [nested]
  type: event_count
  rules: [step_0, step_1]
  timespan: 1m
  condition: {gte: 2}
---
title: Simulated nested
name: nested
level: high
correlation:
  group-by: [nested]
  type: temporal_ordered
  rules: [inner, step_2]
  timespan: 2m
---
title: Simulated alternatives
name: alternatives
level: high
correlation:
  group-by: [alternatives]
  type: temporal
  rules: [step_0, step_1, step_2]
  timespan: 1m
  condition: (step_0 or step_1) and step_2
---
title: Simulated site_local
name: site_local
level: high
correlation:
  group-by: [site_local]
  type: event_count
  rules: [step_0, step_1, step_2]
  site-local: {hmesh.uplink: satellite}
  timespan: 1m
  condition: {gte: 3}
---
# Never alerts. It records the field of the rule `published` in the packs that lack that.
title: Simulated recorder
name: recorder
level: high
correlation:
  group-by: [published]
  type: event_count
  rules: [step_0, step_1, step_2]
  timespan: 1m
  condition: {gte: 1000000}
---
title: Simulated raised
name: raised
level: high
correlation:
  type: event_count
  rules: [step_0, step_1, step_2]
  group-by: [raised]
  timespan: 1m
  condition: {gte: 4}
---
title: Simulated lowered
name: lowered
level: high
correlation:
  type: event_count
  rules: [step_0, step_1, step_2]
  group-by: [lowered]
  timespan: 1m
  condition: {gte: 6}
---
title: Simulated lengthened
name: lengthened
level: high
correlation:
  type: event_count
  rules: [step_0, step_1, step_2]
  group-by: [lengthened]
  timespan: 30s
  condition: {gte: 5}
---
title: Simulated published
name: published
level: high
correlation:
  group-by: [published]
  type: event_count
  rules: [step_0, step_1, step_2]
  timespan: 1m
  condition: {gte: 5}
---
title: Simulated removed
name: removed
level: high
correlation:
  group-by: [removed]
  type: event_count
  rules: [step_0, step_1, step_2]
  timespan: 1m
  condition: {gte: 5}
