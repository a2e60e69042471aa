# These rules follow an intruder from the alerts of other rules. `hmesh.account` is `user.name` without its domain.
# Release 0.2 can load the pack only without this file.
title: Attack by an alerted address, and then a login from the internet
name: login_after_attack
level: low
correlation:
  type: temporal_ordered
  rules: [{evidence-of: ip_risk}, {evidence-of: brute_force_then_login}, {evidence-of: scan_then_login}, external_account_login]
  condition: (ip_risk or brute_force_then_login or scan_then_login) and external_account_login
  group-by: [user.name]
  aliases:
    user.name: {ip_risk: hmesh.account, brute_force_then_login: hmesh.account, scan_then_login: hmesh.account,
      external_account_login: hmesh.account}
  timespan: 1d
---
# A spray hits many accounts whose owners work from home, so only a prompt login stands out.
title: Password spray, and soon a login from the internet
name: prompt_login_after_spray
level: low
correlation:
  type: temporal_ordered
  rules: [{evidence-of: password_spray}, {evidence-of: external_password_spray}, external_account_login]
  condition: (password_spray or external_password_spray) and external_account_login
  group-by: [user.name]
  aliases:
    user.name: {password_spray: hmesh.account, external_password_spray: hmesh.account, external_account_login: hmesh.account}
  timespan: 1h
---
title: Failures or logins from several internet addresses
name: account_from_several_addresses
level: low
correlation:
  type: value_count
  rules: [external_named_failure, external_account_login]
  group-by: [user.name]
  aliases: {user.name: {external_named_failure: hmesh.account, external_account_login: hmesh.account}}
  timespan: 3d
  condition: {field: source.ip, gte: 2}
---
title: Login to an account that an alerted address attacked
name: attacked_account_login
description: >
  An address with an alert attacked this account, which then logged in from the internet, and a second address
  is involved. Check first whether the address of the login is one that the owner uses.
level: high
tags: [attack.initial-access, attack.t1078]
correlation:
  type: temporal
  rules: [login_after_attack, prompt_login_after_spray, account_from_several_addresses]
  condition: (login_after_attack or prompt_login_after_spray) and account_from_several_addresses
  group-by: [user.name]
  timespan: 1d
---
title: Login to an account within days of a password spray that tried it
name: sprayed_account_login
description: Usually the owner. The alert lets compromised_account_movement follow the account.
level: low
tags: [attack.initial-access, attack.t1078]
correlation:
  type: temporal_ordered
  rules: [{evidence-of: password_spray}, {evidence-of: external_password_spray}, external_account_login]
  condition: (password_spray or external_password_spray) and external_account_login
  group-by: [user.name]
  aliases:
    user.name: {password_spray: hmesh.account, external_password_spray: hmesh.account, external_account_login: hmesh.account}
  timespan: 3d
---
title: Logins to several hosts within an hour
name: account_on_several_hosts
level: low
correlation:
  type: value_count
  rules: [inside_account_login]
  group-by: [user.name]
  aliases: {user.name: {inside_account_login: hmesh.account}}
  timespan: 1h
  condition: {field: host.name, gte: 3}
---
# The owner works from one host. An intruder comes from another, or continues from the host that was just reached.
title: Logins from several inside hosts
name: account_from_several_hosts
level: low
correlation:
  type: value_count
  rules: [inside_account_login]
  group-by: [user.name]
  aliases: {user.name: {inside_account_login: hmesh.account}}
  timespan: 2d
  condition: {field: source.ip, gte: 2}
---
# Owners and services log in to several hosts too, so after the two least certain alerts that does not count.
title: Compromised account moving to further hosts
name: compromised_account_movement
description: >
  An alert says that an intruder may have this account, and it then logged in to or from several inside hosts.
  Check first which of those sessions were the owner's.
level: high
tags: [attack.lateral-movement, attack.t1021, attack.t1078]
correlation:
  type: temporal_ordered
  rules:
    - evidence-of: attacked_account_login
    - evidence-of: sprayed_account_login
    - evidence-of: guessing_then_login
    - evidence-of: scan_then_login
    - evidence-of: brute_force_then_login
    - account_on_several_hosts
    - account_from_several_hosts
  condition: >
    (attacked_account_login or guessing_then_login or scan_then_login)
    and (account_on_several_hosts or account_from_several_hosts)
    or (sprayed_account_login or brute_force_then_login) and account_from_several_hosts
  group-by: [user.name]
  aliases:
    user.name: {attacked_account_login: hmesh.account, sprayed_account_login: hmesh.account,
      guessing_then_login: hmesh.account, scan_then_login: hmesh.account, brute_force_then_login: hmesh.account}
  timespan: 3d
