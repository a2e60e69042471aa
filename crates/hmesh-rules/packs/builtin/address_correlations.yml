# A weight above its cap makes one event count fully for the whole timespan, and further ones not at all.
# Logins give at most 45, ports 31, DNS 50 and the web 8, so no two of them reach the threshold. Nor do all
# four if the accounts and the queries are those of bots and survey scanners (94). An accepted shell command
# reaches it alone, and any other term supplies its second source.
title: Low and slow intrusion from one address
name: ip_risk
description: >
  One address failed logins, probed, and made an odd DNS query within a week, or did one of these and had
  a web server accept a shell command. Check first whether it has also logged in anywhere, and whether it belongs
  to the owner of the account.
level: high
tags: [attack.reconnaissance, attack.t1595, attack.credential-access, attack.t1110]
correlation:
  type: risk_score
  rules: [login_failure, account_failure, external_account_failure, port_touch, admin_port_touch, odd_dns,
    suspicious_dns, web_probe, web_command_accepted]
  weights: {login_failure: 10, account_failure: 6, external_account_failure: 6, port_touch: 31,
    admin_port_touch: 6, odd_dns: 36, suspicious_dns: 24, web_probe: 10, web_command_accepted: 120}
  caps: {login_failure: 25, account_failure: 15, external_account_failure: 5, port_touch: 26,
    admin_port_touch: 5, odd_dns: 30, suspicious_dns: 20, web_probe: 8, web_command_accepted: 101}
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  half-life: 30d
  timespan: 7d
  condition: {gte: 100}
---
title: Password spray on existing accounts
name: password_spray
description: >
  One address failed for many real accounts. Check first whether most of them also log in from it: then it
  is a NAT gateway or jump host, and belongs in lists/shared_addresses.txt.
level: medium
tags: [attack.credential-access, attack.t1110.003]
correlation:
  type: value_count
  rules: [account_failure, ssh_login_abandoned]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 7d
  condition: {field: user.name, gte: 8}
---
# Typos behind a NAT gateway are spread over the week, so a day needs fewer accounts. Plain given names
# do not count, because every bot's dictionary has those.
title: Small password spray from the internet
name: external_password_spray
description: >
  One internet address failed for several real accounts within a day. Check first whether they also log in
  from it: then it is a NAT gateway, and belongs in lists/shared_addresses.txt.
level: medium
tags: [attack.credential-access, attack.t1110.003]
correlation:
  type: value_count
  rules: [external_personal_failure]
  group-by: [source.ip]
  timespan: 1d
  condition: {field: user.name, gte: 5}
---
title: Failures for several people's accounts from one internet address
name: several_personal_accounts
level: low
correlation:
  type: value_count
  rules: [external_personal_failure]
  group-by: [source.ip]
  timespan: 7d
  condition: {field: user.name, gte: 4}
---
title: Failures for people's accounts in several sites from one internet address
name: failures_in_several_sites
level: low
correlation:
  type: value_count
  rules: [external_personal_failure]
  group-by: [source.ip]
  timespan: 7d
  condition: {field: hmesh.site, gte: 3}
---
# The staff behind one NAT gateway log in to one site, so several sites need fewer accounts.
title: Slow password spray over several sites
name: cross_site_password_spray
description: >
  One internet address failed for a few real accounts in several sites within a week. Check first whether they
  also log in from it: then it is a NAT gateway, and belongs in lists/shared_addresses.txt.
level: medium
tags: [attack.credential-access, attack.t1110.003]
correlation:
  type: temporal
  rules: [several_personal_accounts, failures_in_several_sites]
  group-by: [source.ip]
  timespan: 7d
---
title: Sweep of hosts or ports
name: port_scan
level: low
correlation:
  type: value_count
  rules: [service_port_touch]
  group-by: [source.ip]
  timespan: 3d
  condition: {field: [destination.ip, destination.port], gte: 5}
---
title: Sweep followed by a successful login
name: scan_then_login
description: >
  An address searched for open services and then logged in, as with stolen credentials. Check first
  with the account's owner whether the login was theirs.
level: high
tags: [attack.discovery, attack.t1046, attack.initial-access, attack.t1078]
correlation:
  type: temporal_ordered
  rules: [port_scan, login_success]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 3d
---
title: Many failures for one account from one address
name: account_guessing
level: low
correlation:
  type: event_count
  rules: [login_failure]
  group-by: [source.ip, user.name]
  timespan: 1d
  condition: {gte: 10}
---
title: Many failures for one account from one address, and then its login
name: guessed_password
level: low
correlation:
  type: temporal_ordered
  rules: [account_guessing, login_success]
  group-by: [source.ip, user.name]
  timespan: 12h
---
title: Burst of failures from one address
name: failure_burst
level: low
correlation:
  type: event_count
  rules: [login_failure]
  group-by: [source.ip]
  timespan: 1h
  condition: {gte: 15}
---
title: Failures for several names from one address
name: several_names
level: low
correlation:
  type: value_count
  rules: [login_failure]
  group-by: [source.ip]
  timespan: 1h
  condition: {field: user.name, gte: 3}
---
# A service with an outdated password fails for one name, while other accounts log in from its address.
title: Brute force followed by a successful login
name: brute_force_then_login
description: >
  An address failed many times and then logged in. Check first what the session did. Failures at fixed
  intervals suggest a service whose stored password was corrected.
level: high
tags: [attack.credential-access, attack.t1110.001, attack.initial-access, attack.t1078]
correlation:
  type: temporal_ordered
  rules: [guessed_password, several_names, failure_burst, login_success]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 12h
  condition: guessed_password or several_names and failure_burst and login_success
---
title: Several blocked industrial services
name: industrial_sweep
level: low
correlation:
  type: value_count
  rules: [industrial_port_touch]
  group-by: [source.ip]
  timespan: 7d
  condition: {field: [destination.ip, destination.port], gte: 3}
---
# The sweep alone meets the condition. The other rules supply the second source.
title: Inside host probing industrial ports
name: industrial_probe
description: >
  An inside address tried several controllers or industrial protocols that it cannot reach. Check first
  whether it is an engineering station, and whether any of its connections succeeded.
level: high
tags: [attack.discovery, attack.t0846]
correlation:
  type: risk_score
  rules: [industrial_sweep, industrial_port_touch, industrial_connection]
  weights: {industrial_sweep: 120, industrial_port_touch: 6, industrial_connection: 6}
  caps: {industrial_sweep: 101, industrial_port_touch: 5, industrial_connection: 5}
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  half-life: 30d
  timespan: 7d
  condition: {gte: 100}
---
title: Noisy address
name: noisy_address
description: >
  Many failed logins, blocked connections or web probes: on the internet, a bot. Check first whether the
  address is inside, where it is a misconfigured or infected host.
level: low
tags: [attack.reconnaissance, attack.t1595]
correlation:
  type: event_count
  rules: [login_failure, port_touch, web_probe]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 7d
  condition: {gte: 50}
