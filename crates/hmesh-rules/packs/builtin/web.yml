title: Web probe
name: web_probe
description: A request for a secret or an absent admin page, an injection attempt, or a scanner's user agent.
level: informational
tags: [attack.reconnaissance, attack.t1595.002, attack.t1595.003, attack.t1190]
detection:
  suspicious_url:
    - url.original|contains|expand: '%probe_url_parts%'
    - url.path|contains|expand: '%probe_url_parts%'
  scanner:
    user_agent.original|contains:
      [sqlmap, nikto, nmap scripting, masscan, zgrab, nuclei, gobuster, dirbuster, wpscan, fuzz faster]
  absent_admin_page:
    http.response.status_code: [403, 404]
    url.path|contains: [/wp-login.php, /xmlrpc.php, /phpmyadmin, /manager/html, /actuator/, /cgi-bin/, /boaform/]
  condition: 1 of them
---
title: Request from the internet for an absent script, admin page or backup
name: web_enumeration
description: How an intruder searches for an entry point. Too weak to count as a probe.
level: informational
tags: [attack.reconnaissance, attack.t1595.003]
detection:
  selection:
    http.response.status_code|gte: 400
    url.path|contains: [.php, .asp, .jsp, .cgi, .action, .bak, .sql, .zip, .tar, admin, api, backup, cgi-bin, config,
      console, debug, login, manage, server-status, setup, shell, test, upload]
  other_probe:
    url.original|contains|expand: '%probe_url_parts%'
  other_source:
    source.ip|cidr|expand: ['%site_networks%', '%shore_networks%']
  condition: selection and not 1 of other_*
---
title: Web request with a shell command
name: web_command_attempt
level: informational
tags: [attack.initial-access, attack.t1190]
detection:
  selection:
    http.response.status_code|gte: 300
  condition: selection
---
title: Web request with a shell command that made the script fail, time out or redirect
name: web_command_error
level: informational
tags: [attack.initial-access, attack.t1190]
detection:
  selection:
    http.response.status_code: [302, 303, 500, 504]
  front_page:
    url.path: [/, /index.html, /index.php]
  condition: selection and not front_page
---
title: Web request with a shell command that the server accepted
name: web_command_accepted
level: informational
tags: [attack.initial-access, attack.t1190, attack.persistence, attack.t1505.003]
detection:
  accepted:
    http.response.status_code|gte: 200
    http.response.status_code|lt: 300
  ignored_query:
    # A front page answers 200 whatever the query, and bots send the ThinkPHP exploit to every index.php.
    - url.path: [/, /index.html]
    - url.query|contains: invokefunction
  condition: accepted and not ignored_query
---
title: POST to a script among uploaded or static files
name: uploaded_script_request
description: How a web shell gets commands that are not logged. Some applications keep their own scripts there.
level: informational
tags: [attack.persistence, attack.t1505.003]
detection:
  selection:
    http.request.method: POST
    http.response.status_code: 200
    url.path|re|i: '/(?:uploads|uploaded|attachments|images|img|tmp|aspnet_client)/.*\.(?:php\d?|phtml|jspx?|as[hp]x?)$'
  condition: selection
---
title: POST to a script in a dated directory of uploads
name: dated_upload_script_request
description: An application files uploads by year, and never its own scripts.
level: informational
tags: [attack.persistence, attack.t1505.003]
detection:
  selection:
    http.request.method: POST
    http.response.status_code: 200
    url.path|re|i: '/(?:uploads|uploaded|attachments|images|img)/20[0-9]{2}/.*\.(?:php\d?|phtml|jspx?|as[hp]x?)$'
  condition: selection
---
title: Only requests with a shell command
name: shell_commands
filter:
  rules: [web_command_attempt, web_command_error, web_command_accepted]
  command:
    # Every visitor who requests a matching URL can raise an alert, so an ordinary word never suffices.
    # One expression reads the URL once. Its alternatives are a command with a shell's kind of argument,
    # a command in a shell's own syntax, a name that is no word, a web shell's first commands, plain and
    # in Base64, a shell reached through path traversal, and a reverse shell.
    - url.original|re|i|expand: &commands "\
        (?:[='\"]|\\%2[27]|%shell_command_start%)%shell_space%*%shell_command_names%%shell_space%+%shell_command_argument%\
        |%shell_command_names%(?:\\$|\\%24)(?:\\{|\\%7B)?IFS\
        |%shell_evident_start%%shell_space%*%shell_command_names%(?:%shell_command_end%|%shell_space%)\
        |%shell_command_start%%shell_space%*\
          (?:whoami|ifconfig|ipconfig|certutil|nltest|(?:powershell|cmd)\\.exe\
            |ps%shell_space%aux|net%shell_space%user|sleep%shell_space%[0-9]+)\
          (?:%shell_command_end%|%shell_space%)\
        |(?:^|[?&])(?:cmd|exec|0)=(?:id|uname)$\
        |=(?:d2hvYW1p|dW5hbWUgLW|Y2F0IC9ldGMv|bHMgLWx|YmFzaCAt|d2dldCBodHRw|Y3VybCBodHRw)\
        |(?:/|\\%2F)bin(?:/|\\%2F)(?:ba)?sh(?:$|[?&;]|%shell_space%)\
        |(?:/|\\%2F)dev(?:/|\\%2F)tcp(?:/|\\%2F)"
    - url.original: null
      url.query|re|i|expand: *commands
    - user_agent.original|contains: '() {'
  search:
    # People search for commands.
    url.path|endswith: /search
  condition: command and not search
