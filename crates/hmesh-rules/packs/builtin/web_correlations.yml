# A bot sends one payload to each path. An intruder who sees an effect sends more.
title: Different shell commands that made one script fail or redirect
name: repeated_command_errors
level: low
correlation:
  type: value_count
  rules: [web_command_error]
  group-by: [source.ip, url.path]
  timespan: 1d
  condition: {field: url.query, gte: 3}
---
# Each of the first two rules alone meets the condition. The others supply the second source. Probes, port
# touches and failed logins do so in ip_risk, which spares these frequent events a key here.
title: Web request that ran a shell command
name: web_command
description: >
  A server answered a request that contains a shell command with success, or several with an error or a redirect.
  Check first whether the requested script exists, and which processes the web server started then.
level: high
tags: [attack.initial-access, attack.t1190, attack.persistence, attack.t1505.003]
correlation:
  type: risk_score
  rules: [web_command_accepted, repeated_command_errors, web_command_attempt, web_enumeration, web_callback,
    web_connection]
  weights: {web_command_accepted: 120, repeated_command_errors: 120, web_command_attempt: 6, web_enumeration: 6,
    web_callback: 6, web_connection: 6}
  caps: {web_command_accepted: 101, repeated_command_errors: 101, web_command_attempt: 5, web_enumeration: 5,
    web_callback: 5, web_connection: 5}
  aliases:
    source.ip: {web_callback: destination.ip}
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  half-life: 30d
  timespan: 3d
  condition: {gte: 100}
---
# Each of the first two rules alone meets the condition. The others supply the second source. An
# application's own script among its images costs one entity here, and not one for each visitor.
title: Web server running commands
name: web_shell
description: >
  A web server started a shell or ran a script among its uploads, or its account tried sudo or su.
  Check first which request came just before.
level: high
tags: [attack.persistence, attack.t1505.003, attack.execution, attack.t1059]
correlation:
  type: risk_score
  rules: [web_server_command, uploaded_script_request, web_command_accepted, web_command_attempt]
  weights: {web_server_command: 120, uploaded_script_request: 120, web_command_accepted: 6, web_command_attempt: 6}
  caps: {web_server_command: 101, uploaded_script_request: 101, web_command_accepted: 5, web_command_attempt: 5}
  group-by: [host.name]
  site-local: {hmesh.uplink: satellite}
  half-life: 30d
  timespan: 1d
  condition: {gte: 100}
---
# web_shell names the server. This rule names the address, which can be blocked.
title: Address that used an uploaded script
name: web_shell_client
description: >
  A script in a dated directory of uploads answered a POST from this address. Check first who uploaded that file.
level: high
tags: [attack.persistence, attack.t1505.003]
correlation:
  type: event_count
  rules: [dated_upload_script_request]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 1d
  condition: {gte: 1}
---
title: Two shell commands that made one script fail or redirect
name: two_command_errors
level: low
correlation:
  type: value_count
  rules: [web_command_error]
  group-by: [source.ip, url.path]
  timespan: 1d
  condition: {field: url.query, gte: 2}
---
title: Web request that may have run a shell command
name: suspected_web_command
description: >
  One address sent two different shell commands to one script, which failed or redirected. Check first whether
  that script exists: a server that redirects every request causes this too.
level: medium
single-source: finding
tags: [attack.initial-access, attack.t1190]
correlation:
  type: event_count
  rules: [two_command_errors]
  group-by: [source.ip]
  site-local:
    - source.ip|cidr|expand: '%site_networks%'
    - {source.ip|cidr|expand: '%shore_networks%', hmesh.uplink: satellite}
  timespan: 1d
  condition: {gte: 1}
