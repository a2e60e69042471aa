name: snare
description: >
  Windows events in Snare's format, as NXLog writes it too. It has only the rendered message, so the
  data of logons and processes is read from English text. rsyslog writes each tab as `#011`.
select:
  - {starts-with: [MSWinEventLog]}
  - {tags: [''], contains: ["\tMSWinEventLog\t"]}
match:
  message: '(?:[^ \t]*\t)?MSWinEventLog(?:\t|#011)[0-9]+(?:\t|#011)(?<winlog.channel>[^\t#]+)(?:\t|#011)[0-9]+(?:\t|#011)(?<time>[^\t#]+)(?:\t|#011)(?<winlog.event_id>[0-9]+)(?:\t|#011)(?<winlog.provider_name>[^\t#]*)(?:(?:\t|#011)[^\t#]*){3}(?:\t|#011)(?<winlog.computer_name>[^\t#]*)(?:(?:\t|#011)[^\t#]*){2}(?:\t|#011)(?<text>.*)'
event: windows
fields: {'@timestamp': '{time}'}
cases:
  - when: {winlog.channel: Security, winlog.event_id: [4624, 4625]}
    match:
      text: '.*Logon Type:\s+(?<winlog.event_data.LogonType>[0-9]+)\s.*(?:Logon Failed|New Logon):\s+Security ID:[^:]*Account Name:\s*(?<winlog.event_data.TargetUserName>.*)\s\sAccount Domain:\s{1,2}(?<winlog.event_data.TargetDomainName>[^\s:]*)\s(?<details>.*)Source Network Address:\s+(?<winlog.event_data.IpAddress>[^\s]+)\s+Source Port:\s+(?<winlog.event_data.IpPort>[0-9-]+).*'
      details: ['(?:.*\s)?Status:\s+(?<winlog.event_data.Status>0x[0-9A-Fa-f]+)\s+Sub Status:\s+(?<winlog.event_data.SubStatus>0x[0-9A-Fa-f]+)\s.*', '.*']
  - when: {winlog.channel: Security, winlog.event_id: [4768, 4771]}
    match:
      text: '[^:]*Account Information:\s+(?:Security ID:[^:]*)?Account Name:\s*(?<winlog.event_data.TargetUserName>.*) (?:Supplied Realm Name|Service Information:\s+Service Name):\s.*Client Address:\s+(?<winlog.event_data.IpAddress>[^\s]+)\s+Client Port:\s+(?<winlog.event_data.IpPort>[0-9]+)\s.*(?:Result|Failure) Code:\s+(?<winlog.event_data.Status>0x[0-9A-Fa-f]+).*'
  - when: {winlog.channel: Security, winlog.event_id: 4776}
    match:
      text: '[^:]*Authentication Package:[^:]*Logon Account:\s*(?<winlog.event_data.TargetUserName>.*) Source Workstation:\s*(?<winlog.event_data.Workstation>[^\s]*)\s+Error Code:\s+(?<winlog.event_data.Status>0x[0-9A-Fa-f]+)\s*(?:(?:\t|#011)[0-9]+)?'
  - when: {winlog.channel: Security, winlog.event_id: 4688}
    match:
      text: '[^:]*Subject:\s+Security ID:[^:]*Account Name:\s+(?<winlog.event_data.SubjectUserName>[^:]*?)\s+Account Domain:.*New Process Name:\s+(?<winlog.event_data.NewProcessName>[^\t]*?)\s+Token Elevation Type:(?<details>[^\t]*).*'
      details: ['[^\\]*Creator Process Name:\s+(?<winlog.event_data.ParentProcessName>[^\t]*?)\s+Process Command Line:\s*(?<winlog.event_data.CommandLine>[^\t]*?)(?:\s+Token Elevation Type indicates [^\t]*)?', '.*']
  - {}
samples:
  - line: "<14>Mar  3 08:00:09 DC1 MSWinEventLog\t1\tSecurity\t7\tSun Mar 03 08:00:01 2024\t4624\tMicrosoft-Windows-Security-Auditing\tN/A\tN/A\tSuccess Audit\tDC1\tLogon\t\tAn account was successfully logged on.    Subject:   Security ID:  S-1-0-0   Account Name:  -   Account Domain:  -    Logon Information:   Logon Type:  10    New Logon:   Security ID:  S-1-5-21-1   Account Name:  cook   Account Domain:  SHIP   Network Account Name: -   Network Account Domain: -    Network Information:   Workstation Name: PC   Source Network Address: 2001:db8::7   Source Port:  4000\t12"
    expected: {event.dataset: windows.security, event.outcome: success, source.ip: '2001:db8::7', user.name: cook, user.domain: SHIP, '@timestamp': '2024-03-03T08:00:01.000Z'}
  - line: 'Mar  3 08:00:02 DC1 MSWinEventLog#0113#011Security#0118#011Sun Mar 03 08:00:02 2024#0114625#011Microsoft-Windows-Security-Auditing#011N/A#011N/A#011Failure Audit#011DC1#011Logon#011#011An account failed to log on.    Logon Type:   3    Account For Which Logon Failed:   Security ID:  NULL SID   Account Name:  x   Account Domain:      Failure Information:   Status:   0xC000006D   Sub Status:  0xC0000064    Network Information:   Workstation Name: Source Network Address: 10.9.9.9 Source Port: 1   Source Network Address: 192.0.2.7   Source Port:  0#01113'
    expected: {event.dataset: windows.security, event.outcome: failure, source.ip: null, user.name: x}
  - line: "DC1\tMSWinEventLog\t3\tSecurity\t9\tSun Mar 03 08:00:03 2024\t4771\tMicrosoft-Windows-Security-Auditing\tN/A\tN/A\tFailure Audit\tDC1\tKerberos Authentication Service\t\tKerberos pre-authentication failed.    Account Information:   Security ID:  S-1-5-21-1   Account Name:  cook    Service Information:   Service Name:  krbtgt/SHIP    Network Information:   Client Address:  ::ffff:192.0.2.7   Client Port:  4000    Additional Information:   Ticket Options:  0x40810010   Failure Code:  0x18\t14"
    expected: {event.dataset: windows.security, event.outcome: failure, source.ip: 192.0.2.7, user.name: cook, user.exists: 'true', host.name: DC1}
  - line: "Mar  3 08:00:04 DC1 MSWinEventLog\t3\tSecurity\t10\tSun Mar 03 08:00:04 2024\t4776\tMicrosoft-Windows-Security-Auditing\tN/A\tN/A\tFailure Audit\tDC1\tCredential Validation\t\tThe computer attempted to validate the credentials for an account.    Authentication Package: MICROSOFT_AUTHENTICATION_PACKAGE_V1_0  Logon Account: cook  Source Workstation: PC  Error Code: 0xC000006A\t15"
    expected: {event.dataset: windows.security, event.outcome: failure, user.name: cook, source.domain: PC}
  - line: "Mar  3 08:00:05 PC MSWinEventLog\t1\tSecurity\t11\tSun Mar 03 08:00:05 2024\t4688\tMicrosoft-Windows-Security-Auditing\tN/A\tN/A\tSuccess Audit\tPC\tProcess Creation\t\tA new process has been created.    Creator Subject:   Security ID:  S-1-5-21-1   Account Name:  cook   Account Domain:  SHIP    Process Information:   New Process Name: C:\\Windows\\net.exe   Token Elevation Type: %%1936   Creator Process Name: C:\\Windows\\cmd.exe   Process Command Line: net user    Token Elevation Type indicates the type of token.\t16"
    expected: {event.dataset: windows.security, process.name: net.exe, process.command_line: net user, user.name: cook}
