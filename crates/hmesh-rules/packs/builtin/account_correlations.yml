title: Failures for one account from many addresses
name: distributed_guessing
level: low
correlation:
  type: value_count
  rules: [external_named_failure]
  group-by: [user.name]
  timespan: 5d
  condition: {field: source.ip, gte: 5}
---
title: Distributed guessing followed by a successful login
name: guessing_then_login
description: >
  Many internet addresses failed for one account, and then one logged in. Check first whether the address
  of the login is one that the owner uses.
level: high
tags: [attack.credential-access, attack.t1110.001, attack.initial-access, attack.t1078]
correlation:
  type: temporal_ordered
  rules: [distributed_guessing, external_login_success]
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  timespan: 3d
---
title: Failures for a common account from many addresses
name: common_account_guessing
level: low
correlation:
  type: value_count
  rules: [external_common_failure]
  group-by: [user.name]
  timespan: 5d
  condition: {field: source.ip, gte: 6}
---
title: Password login from the internet for an account that bots guess
name: common_account_login
description: >
  Bots fail for accounts such as root all day, and this one then accepted a password from the internet.
  Check first who owns the address of the login, and whether the account could require a key.
level: medium
tags: [attack.credential-access, attack.t1110.001, attack.initial-access, attack.t1078.001]
correlation:
  type: temporal_ordered
  rules: [common_account_guessing, external_password_login]
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  timespan: 3d
---
# Typos are independent, so the longer the period, the more failures it takes: 3 within 6 hours,
# 4 within 36 hours, or 5 within 3 days.
title: Repeated failures for one account from one address
name: repeated_failures
level: low
correlation:
  type: risk_score
  rules: [named_failure]
  weights: {named_failure: 1}
  group-by: [source.ip, user.name]
  half-life: 30h
  timespan: 4d
  condition: {gte: 2.75}
---
title: Repeated failures, and then a login from the same address
name: login_after_failures
level: low
correlation:
  type: temporal_ordered
  rules: [repeated_failures, login_success]
  group-by: [source.ip, user.name]
  timespan: 6h
---
title: Repeated failures for one account from one internet address
name: repeated_external_failures
level: low
correlation:
  type: risk_score
  rules: [external_named_failure]
  weights: {external_named_failure: 1}
  group-by: [source.ip, user.name]
  half-life: 30h
  timespan: 4d
  condition: {gte: 2.75}
---
title: Repeated failures, and then a login from the same internet address
name: external_login_after_failures
level: low
correlation:
  type: temporal_ordered
  rules: [repeated_external_failures, external_login_success]
  group-by: [source.ip, user.name]
  timespan: 1d
---
# Staff mistype both passwords, so the chance of a coincidence grows with the timespan. It is longer
# where one step is rare among staff: a login from the internet, or a forbidden command.
title: Failed logins, a login, and a failed sudo or su
name: login_then_privilege_failure
description: >
  One address needed several attempts for this account, which then failed to gain privileges. Check first
  whether that is the owner's usual address.
level: medium
tags: [attack.initial-access, attack.t1078, attack.privilege-escalation, attack.t1548.003]
correlation:
  type: temporal_ordered
  rules: [login_after_failures, privilege_failure]
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  timespan: 8h
---
title: Failed logins, a login from the internet, and a failed sudo or su
name: external_login_then_privilege_failure
description: >
  An internet address needed several attempts for this account, which then failed to gain privileges.
  Check first whether the owner works from that address.
level: high
tags: [attack.initial-access, attack.t1078, attack.privilege-escalation, attack.t1548.003]
correlation:
  type: temporal_ordered
  rules: [external_login_after_failures, privilege_failure]
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  timespan: 4d
---
title: Failed logins, a login, and a forbidden sudo command
name: login_then_privilege_denied
description: >
  One address needed several attempts for this account, and did not know what it may do. Check first
  the refused command, and the address of the login.
level: high
tags: [attack.initial-access, attack.t1078, attack.privilege-escalation, attack.t1548.003]
correlation:
  type: temporal_ordered
  rules: [login_after_failures, privilege_denied]
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  timespan: 1d
---
title: Explicit credentials used for several hosts
name: credential_spread
level: low
correlation:
  type: value_count
  rules: [explicit_credentials]
  group-by: [user.name]
  timespan: 3d
  condition: {field: winlog.event_data.TargetServerName, gte: 3}
---
# An administrator works from one host. An intruder continues from the host that was just reached.
title: Explicit credentials used from several hosts
name: credential_chain
level: low
correlation:
  type: value_count
  rules: [explicit_credentials]
  group-by: [user.name]
  timespan: 6h
  condition: {field: host.name, gte: 2}
---
# Windows logs explicit credentials on the host that uses them. The logins supply the second source.
title: Lateral movement with explicit Windows credentials
name: lateral_movement
description: >
  This account's password was used from another session to reach several hosts, from several hosts, or to
  start a remote shell. Check first who was logged in on the first host (SubjectUserName of event 4648).
level: high
tags: [attack.lateral-movement, attack.t1021, attack.t1078]
correlation:
  type: risk_score
  rules: [credential_spread, credential_chain, explicit_credentials, remote_shell, windows_login_success]
  weights: {credential_spread: 66, credential_chain: 66, explicit_credentials: 60, remote_shell: 66,
    windows_login_success: 6}
  caps: {credential_spread: 55, credential_chain: 55, explicit_credentials: 50, remote_shell: 55,
    windows_login_success: 5}
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  half-life: 30d
  timespan: 3d
  condition: {gte: 100}
---
title: Another person's Windows credentials used for two hosts
name: borrowed_credentials
description: >
  Within a day, a session of someone else used this account's password to reach two hosts. Check first who was
  logged in there (SubjectUserName of event 4648). Accounts for which that is normal belong in lists/administrators.txt.
level: medium
single-source: finding
tags: [attack.lateral-movement, attack.t1021, attack.t1078]
correlation:
  type: value_count
  rules: [explicit_credentials]
  group-by: [user.name]
  site-local: {user.name|expand: '%stock_accounts%'}
  timespan: 1d
  condition: {field: winlog.event_data.TargetServerName, gte: 2}
