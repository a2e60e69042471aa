# The filters at the end hold the conditions that several of these rules share.
title: Failed login
name: login_failure
description: One rejected attempt to log in, over SSH, a VPN, Windows or any other service.
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  selection:
    event.outcome: failure
  condition: selection
---
title: Failed login for a name that may exist
name: named_failure
description: Leaves out names that the server calls unknown, and those that bots try from the internet.
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.outcome: failure
    user.exists|neq: false
  common_name:
    user.name|expand: ['%stock_accounts%', '%guessed_accounts%']
  inside:
    - source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
    - source.ip: null
      source.domain: null
  condition: failure and (inside or not common_name)
---
title: Failed login for an existing account
name: account_failure
description: >
  Where the log does not say whether the account exists, it is taken to exist if the attempt came
  from inside or the name has the form of a person's.
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.outcome: failure
    user.exists|neq: false
  existing:
    - user.exists: true
    - user.name|re|i|expand: '%personal_name_patterns%'
      user.name|endswith|neq: [user, admin, test, server]
  common_name:
    user.name|expand: ['%stock_accounts%', '%guessed_accounts%']
  inside:
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  condition: failure and (inside or existing and not common_name)
---
title: Failed login from the internet for a name that may exist
name: external_named_failure
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.outcome: failure
    user.exists|neq: false
    user.name|expand|neq: ['%stock_accounts%', '%guessed_accounts%']
  condition: failure
---
title: Failed login from the internet for an existing account
name: external_account_failure
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.outcome: failure
    user.exists|neq: false
    user.name|expand|neq: ['%stock_accounts%', '%guessed_accounts%']
  existing:
    - user.exists: true
    - user.name|re|i|expand: '%personal_name_patterns%'
      user.name|endswith|neq: [user, admin, test, server]
  condition: failure and existing
---
title: Failed login from the internet for a person's full name
name: external_personal_failure
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.outcome: failure
    user.exists|neq: false
    user.name|expand|neq: ['%stock_accounts%', '%guessed_accounts%']
    user.name|re|i|expand: '%personal_name_patterns%'
    user.name|endswith|neq: [user, admin, test, server]
  condition: failure
---
title: Failed login from the internet for a name that bots try
name: external_common_failure
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.outcome: failure
    user.exists|neq: false
    user.name|expand: ['%stock_accounts%', '%guessed_accounts%']
  condition: failure
---
title: SSH connection for an existing account that ended without a login
name: ssh_login_abandoned
description: >
  The only trace of guessing on a server that accepts only keys. Elsewhere these lines accompany
  a failed login, so list this rule only in correlations that count distinct values.
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  selection:
    event.action: login_abandoned
    user.exists: true
    user.name|expand|neq: ['%stock_accounts%', '%guessed_accounts%']
  condition: selection
---
title: Successful remote login
name: login_success
level: informational
tags: [attack.initial-access, attack.t1078]
detection:
  selection:
    event.outcome: success
    source.ip|cidr: [0.0.0.0/0, '::/0']
  condition: selection
---
title: Successful remote login on Windows
name: windows_login_success
level: informational
tags: [attack.lateral-movement, attack.t1078]
detection:
  selection:
    event.outcome: success
    source.ip|cidr: [0.0.0.0/0, '::/0']
  windows:
    - winlog.event_id: [4624, 4768, 4776]
    - event.code: [4624, 4768, 4776]
  condition: selection and windows
---
title: Successful login from the internet
name: external_login_success
level: informational
tags: [attack.initial-access, attack.t1078]
detection:
  selection:
    event.outcome: success
  condition: selection
---
title: Successful login from the internet with a password
name: external_password_login
level: informational
tags: [attack.initial-access, attack.t1078]
detection:
  selection:
    event.outcome: success
    sshd.method|neq: publickey
    user.name|expand: ['%stock_accounts%', '%guessed_accounts%']
  condition: selection
---
title: Login from the internet to a person's account, without a key
name: external_account_login
level: informational
tags: [attack.initial-access, attack.t1078]
detection:
  selection:
    event.outcome: success
    sshd.method|neq: publickey
    user.name|expand|neq: ['%stock_accounts%', '%guessed_accounts%']
  condition: selection
---
title: Login from an inside host to a person's account
name: inside_account_login
level: informational
tags: [attack.lateral-movement, attack.t1021, attack.t1078]
detection:
  selection:
    event.outcome: success
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
    user.name|expand|neq: ['%stock_accounts%', '%guessed_accounts%']
  condition: selection
---
title: Failed sudo or su
name: privilege_failure
level: informational
tags: [attack.privilege-escalation, attack.t1548.003]
detection:
  selection:
    event.action: [sudo, su]
    event.outcome: failure
  condition: selection
---
title: A sudo command that the policy forbids
name: privilege_denied
description: Unlike a wrong password, this is no typo.
level: informational
tags: [attack.privilege-escalation, attack.t1548.003]
detection:
  selection:
    event.action: sudo
    event.outcome: failure
    message|contains: [NOT in sudoers, NOT authorized on host, command not allowed]
  condition: selection
---
title: Only logins of people and services
name: logins
filter:
  rules:
    - login_failure
    - named_failure
    - account_failure
    - external_named_failure
    - external_account_failure
    - external_personal_failure
    - external_common_failure
    - login_success
    - windows_login_success
    - external_login_success
    - external_password_login
    - external_account_login
    - inside_account_login
    - interactive_login
  other_category:
    event.category|neq: authentication
  other_action:
    event.action: [sudo, su, logout, logoff, logged-out]
  other_windows_event:
    # Explicit credentials and service tickets restate a logon.
    winlog.event_id: [4648, 4769, 4770]
  other_account:
    - user.name|endswith: $
      event.dataset: zeek.*
    - user.name|endswith: $
      winlog.event_id|neq: null
    - user.name: ANONYMOUS LOGON
  other_reason:
    # The password was right, but has expired or must be changed.
    - winlog.event_data.SubStatus: ['0xc0000071', '0xc0000224']
    - winlog.event_data.Status: ['0xc0000071', '0xc0000224', '0x17']
  condition: not 1 of other_*
---
title: Only internet addresses
name: external_sources
filter:
  rules: [external_named_failure, external_account_failure, external_personal_failure, external_common_failure,
    external_login_success, external_password_login, external_account_login]
  inside:
    - source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
    - source.ip: null
  condition: not inside
---
title: Ignore typos behind shared addresses
name: shared_sources
filter:
  rules: [account_failure, external_account_failure, external_personal_failure, ssh_login_abandoned]
  shared:
    source.ip|cidr|expand: '%shared_addresses%'
  condition: not shared
