name: traefik
description: Traefik's access log as JSON. Its common format is read as `web_access`.
select: {has-field: [DownstreamStatus]}
decode: json
# Behind a trusted proxy, `ClientHost` is the list of forwarded addresses.
match: {ClientHost: '(?<source.ip>.+)'}
event: http_request
fields:
  source.port: '{ClientPort}'
  user.name: '{ClientUsername}'
  http.request.method: '{RequestMethod}'
  url.original: '{RequestPath}'
  url.domain: '{RequestHost}'
  http.response.status_code: '{DownstreamStatus}'
  http.response.body.bytes: '{DownstreamContentSize}'
  user_agent.original: '{request_User-Agent}'
  http.request.referrer: '{request_Referer}'
samples:
  - line: '{"ClientHost":"10.9.9.9, 2001:db8::7","ClientUsername":"-","DownstreamStatus":401,"RequestMethod":"POST","RequestPath":"/a.php?b=1","time":"2024-03-03T08:00:01Z"}'
    expected: {event.category: web, source.ip: '2001:db8::7', url.path: /a.php, url.query: b=1, http.response.status_code: 401, user.name: null}
  - line: '{"ClientHost":"10.9.9.9, 10.2.2.2","DownstreamStatus":401,"RequestMethod":"POST","RequestPath":"/a"}'
    expected: {source.ip: 10.2.2.2}
---
name: caddy
description: Caddy's access log as JSON. Its error log repeats some requests, and does not count.
select: {has-field: [request.uri]}
decode: json
when: {msg: [handled request, NOP]}
match:
  request.remote_addr: ['(?<address>.*):[0-9]+', '']
event: http_request
fields:
  source.ip: ['{request.client_ip}', '{request.remote_ip}', '{address}']
  source.port: '{request.remote_port}'
  user.name: '{user_id}'
  http.request.method: '{request.method}'
  url.original: '{request.uri}'
  url.domain: '{request.host}'
  http.response.status_code: '{status}'
  http.response.body.bytes: '{size}'
  user_agent.original: '{request.headers.User-Agent}'
  http.request.referrer: '{request.headers.Referer}'
samples:
  - line: '{"ts":1709452801.5,"logger":"http.log.access","msg":"handled request","request":{"remote_ip":"10.0.0.2","client_ip":"192.0.2.7","method":"GET","uri":"/a?b","headers":{"User-Agent":["c/1"]}},"status":200}'
    expected: {source.ip: 192.0.2.7, url.path: /a, user_agent.original: c/1, '@timestamp': '2024-03-03T08:00:01.500Z'}
  - line: '{"ts":1709452802,"msg":"handled request","request":{"remote_addr":"[2001:db8::7]:4000","method":"GET","uri":"/"},"status":404}'
    expected: {source.ip: '2001:db8::7', http.response.status_code: 404}
---
name: nginx_proxy_manager
description: The `proxy` and `standard` access formats of Nginx Proxy Manager. nginx escapes a client's quotes.
select: {starts-with: ['['], contains: ['" [Client ']}
match:
  message: '\[(?<time>[0-9]{2}/[^\]]+)\] (?:[A-Z-]+ (?:[0-9-]+(?:,| :) )*[0-9-]+ )?(?<http.response.status_code>[0-9]{3}) - (?<http.request.method>[^ "]*) (?<url.scheme>https?) (?<url.domain>[^ "]*) "(?<url.original>[^"]*)" \[Client (?<source.ip>[^ \]]+)\] \[Length (?<http.response.body.bytes>[0-9]+)\][^"]*(?:"(?<user_agent.original>[^"]*)(?:" "(?<http.request.referrer>[^"]*)"?)?)?'
event: http_request
fields: {'@timestamp': '{time}'}
samples:
  - line: '[03/Mar/2024:09:00:01 +0100] MISS 502, 200 200 - POST https a.example "/b?c=[Client 10.9.9.9]" [Client 2001:db8::7] [Length 12] [Gzip 1.5] [Sent-to app] "d/1" "-"'
    expected: {source.ip: '2001:db8::7', http.response.status_code: 200, url.path: /b, user_agent.original: d/1, '@timestamp': '2024-03-03T08:00:01.000Z'}
  - line: '[03/Mar/2024:08:00:02 +0000] 444 - GET http 10.0.0.1 "/" [Client 192.0.2.7] [Length 0] [Gzip -] "-" "-"'
    expected: {source.ip: 192.0.2.7, http.response.status_code: 444}
