title: Another account's credentials used for a remote Windows host
name: explicit_credentials
level: informational
tags: [attack.lateral-movement, attack.t1021, attack.t1078]
detection:
  selection:
    - winlog.event_id: 4648
    - event.code: 4648
  local_target:
    - winlog.event_data.TargetServerName: localhost
    - user.name|endswith: $
  routine:
    # Programs that log their own user in again, and services with stored credentials.
    - winlog.event_data.SubjectUserName|fieldref: winlog.event_data.TargetUserName
    - winlog.event_data.SubjectUserName|endswith: $
  remote_tool:
    winlog.event_data.ProcessName|endswith: ['\wmic.exe', '\psexec.exe', '\psexec64.exe', '\paexec.exe',
      '\powershell.exe', '\pwsh.exe', '\cmd.exe', '\net.exe', '\net1.exe', '\sc.exe', '\schtasks.exe',
      '\winrs.exe', '\rundll32.exe']
  administrator:
    - winlog.event_data.SubjectUserName|expand: '%administrators%'
    # A person's own second account, such as adm-jsmith for jsmith.
    - winlog.event_data.TargetUserName|fieldref|contains: winlog.event_data.SubjectUserName
      winlog.event_data.TargetUserName|fieldref|neq: winlog.event_data.SubjectUserName
      winlog.event_data.SubjectUserName: '???*'
      winlog.event_data.SubjectUserName|expand|neq: '%stock_accounts%'
  condition: selection and not local_target and not administrator and (remote_tool or not routine)
---
title: Shell started through WMI, WinRM, DCOM or PsExec
name: remote_shell
level: informational
tags: [attack.lateral-movement, attack.t1021, attack.execution, attack.t1047]
logsource: {product: windows, category: process_creation}
detection:
  shell:
    ParentImage|endswith: ['\wmiprvse.exe', '\winrshost.exe', '\mmc.exe']
    Image|endswith: ['\cmd.exe', '\powershell.exe', '\pwsh.exe', '\rundll32.exe', '\mshta.exe']
  psexec_command:
    ParentImage|endswith: '\psexesvc.exe'
  powershell_session:
    Image|endswith: '\wsmprovhost.exe'
  condition: 1 of them
---
title: A web server's process or account ran a command
name: web_server_command
level: informational
tags: [attack.persistence, attack.t1505.003, attack.execution, attack.t1059]
detection:
  parent:
    - process.parent.executable|endswith: &servers
        ['\w3wp.exe', '\httpd.exe', '\nginx.exe', '\php-cgi.exe', '\tomcat*.exe', /apache2, /httpd, /nginx, /php-fpm*]
    - winlog.event_data.ParentImage|endswith: *servers
    - winlog.event_data.ParentProcessName|endswith: *servers
    - process.parent.name: [w3wp.exe, apache2, httpd, nginx, php-fpm*]
  shell:
    - process.executable|endswith: &shells ['\cmd.exe', '\powershell.exe', '\pwsh.exe', /sh, /bash, /dash]
    - winlog.event_data.Image|endswith: *shells
    - winlog.event_data.NewProcessName|endswith: *shells
    - process.name: [cmd.exe, powershell.exe, sh, bash, dash]
  privilege_change:
    event.action: [sudo, su]
    event.outcome: failure
    user.name: [www-data, apache, nginx, wwwrun, tomcat]
  condition: parent and shell or privilege_change
---
title: Command that copies credentials
name: credential_dump
level: informational
tags: [attack.credential-access, attack.t1003]
logsource: {product: windows, category: process_creation}
detection:
  selection:
    CommandLine|contains: ['comsvcs*MiniDump', 'comsvcs*#24', ' -ma*lsass', 'sekurlsa::', 'lsadump::', 'ntdsutil*create full',
      'esentutl*ntds.dit', 'copy*\ntds.dit', 'save*HKLM\SAM', 'save*HKLM\SECURITY']
  condition: selection
---
title: Command that deletes backups or disables recovery
name: recovery_deletion
level: informational
tags: [attack.impact, attack.t1490]
logsource: {product: windows, category: process_creation}
detection:
  selection:
    CommandLine|contains: ['delete shadows', 'shadowcopy delete', 'Win32_ShadowCopy*Remove-', 'Win32_ShadowCopy*Delete(',
      'wbadmin*delete catalog', 'wbadmin*delete systemstatebackup', 'recoveryenabled no']
  # Backup jobs prune one copy at a time.
  pruning:
    CommandLine|contains: [/oldest, /shadow=]
  condition: selection and not pruning
---
title: Command that clears an event log
name: log_deletion
level: informational
tags: [attack.defense-evasion, attack.t1070.001]
logsource: {product: windows, category: process_creation}
detection:
  selection:
    CommandLine|contains: ['wevtutil* cl ', 'wevtutil* clear-log ', Clear-EventLog, Remove-EventLog]
  condition: selection
---
title: Command that weakens the antivirus or the firewall
name: defence_change
level: informational
tags: [attack.defense-evasion, attack.t1562]
logsource: {product: windows, category: process_creation}
detection:
  selection:
    CommandLine|contains: ['Set-MpPreference*-Disable', 'Add-MpPreference*-Exclusion', 'advfirewall*state off', 'stop WinDefend']
  condition: selection
---
# Administrators take each of the last three steps, but seldom two on one host in a day.
title: Takeover of one host
name: host_takeover
description: >
  A command on this host copied credentials, or two did different things among deleting backups, clearing logs and
  weakening defences. Check first who was logged in, and whether maintenance was planned.
level: high
tags: [attack.credential-access, attack.t1003, attack.defense-evasion, attack.impact]
correlation:
  type: risk_score
  rules: [credential_dump, recovery_deletion, log_deletion, defence_change]
  weights: {credential_dump: 120, recovery_deletion: 60, log_deletion: 60, defence_change: 60}
  caps: {credential_dump: 101, recovery_deletion: 55, log_deletion: 55, defence_change: 55}
  group-by: [host.name]
  site-local: {hmesh.uplink: satellite}
  half-life: 30d
  timespan: 1d
  condition: {gte: 100}
