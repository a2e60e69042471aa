name: entra
description: >
  Sign-ins at Microsoft Entra ID, one object a line, from diagnostic settings, Microsoft Graph or
  Log Analytics.
select: {has-field: [properties.userPrincipalName, status.errorCode, UserPrincipalName]}
decode: json
fields:
  '@timestamp': ['{properties.createdDateTime}', '{createdDateTime}', '{CreatedDateTime}', '{TimeGenerated}']
  event.code: ['{properties.status.errorCode}', '{resultType}', '{status.errorCode}', '{ResultType}']
  user.name: ['{properties.userPrincipalName}', '{userPrincipalName}', '{UserPrincipalName}']
  source.ip: ['{properties.ipAddress}', '{callerIpAddress}', '{ipAddress}', '{IPAddress}']
  service.name: ['{properties.appDisplayName}', '{appDisplayName}', '{AppDisplayName}']
  # A sign-in may be exported several times. Its steps share its id, and differ in their code.
  '@id': ['{properties.id} {event.code} {user.name}', '{id} {event.code} {user.name}', '{Id} {event.code} {user.name}']
cases:
  - {when: {event.code: 0}, match: &account {user.name: '.+'}, event: login_success}
  - {when: {event.code: 50034}, event: login_failure, fields: {user.exists: 'false'}}
  # A wrong password, a locked or disabled account, a denied second factor, or conditional access.
  - when: {event.code: [50126, 50053, 50056, 50057, 50064, 500121, 53003]}
    event: login_failure
  # The other codes ask for a further step, such as a second factor.
  - {match: {<<: *account, event.code: '[0-9]+'}, event: login_detail}
samples:
  - line: '{"id":"a","createdDateTime":"2024-03-03T08:00:01Z","userPrincipalName":"cook@ship.example","ipAddress":"2001:db8::7","status":{"errorCode":0}}'
    expected: {event.outcome: success, source.ip: '2001:db8::7', user.name: cook@ship.example, '@timestamp': '2024-03-03T08:00:01.000Z'}
  - line: '{"TimeGenerated":"2024-03-03T08:00:02Z","ResultType":"50034","UserPrincipalName":"x@ship.example","IPAddress":"192.0.2.7"}'
    expected: {event.outcome: failure, user.exists: 'false', source.ip: 192.0.2.7}
  - line: '{"time":"2024-03-03T08:01:00Z","category":"SignInLogs","properties":{"userPrincipalName":"cook@ship.example","ipAddress":"192.0.2.7","status":{"errorCode":50074}}}'
    expected: {event.action: login_detail, event.outcome: null}
