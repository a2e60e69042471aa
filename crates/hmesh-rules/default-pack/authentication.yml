title: Failed login
name: login_failure
description: One rejected attempt to log in, over SSH, a VPN, Windows or any other service.
level: informational
tags: [attack.credential-access, attack.t1110]
detection:
  failure:
    event.category: authentication
    event.outcome: failure
  privilege_change:
    event.action: [sudo, su]
  machine_account:
    user.name|endswith: $
  condition: failure and not privilege_change and not machine_account
---
title: Successful login
name: login_success
level: informational
tags: [attack.initial-access, attack.t1078]
detection:
  success:
    event.category: authentication
    event.outcome: success
  other_action:
    event.action: [sudo, su, logout, logoff, logged-out]
  machine_account:
    user.name|endswith: $
  condition: success and not other_action and not machine_account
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
