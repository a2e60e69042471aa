title: Blocked connection attempt
name: port_touch
description: A firewall blocked a packet that is not part of a network's usual background traffic.
level: informational
tags: [attack.discovery, attack.t1046]
detection:
  denied:
    event.category: network
    event.type: denied
    # Higher ports are ephemeral: such packets are late replies.
    destination.port|lt: 32768
  background_outbound:
    network.direction: [outbound, egress]
  background_multicast:
    destination.ip|cidr: [224.0.0.0/4, 255.255.255.255/32, 'ff00::/8']
  background_web:
    destination.port: [80, 443]
  background_reply:
    source.port: [53, 80, 123, 443]
    destination.port|gte: 10000
  background_discovery:
    # DHCP, NTP, NetBIOS, SSDP, WS-Discovery, mDNS, LLMNR and Dropbox LAN sync.
    network.transport: udp
    destination.port: [67, 68, 123, 137, 138, 546, 547, 1900, 3702, 5353, 5355, 17500]
  condition: denied and not 1 of background_*
---
title: Odd DNS query
name: odd_dns
description: A query typical of reconnaissance, tunnelling or a generated domain.
level: informational
tags: [attack.command-and-control, attack.t1071.004, attack.t1568.002, attack.t1590.002]
detection:
  odd_type:
    dns.question.type: [ANY, AXFR, 'NULL', '\*']
  odd_server_probe:
    dns.question.name: [version.bind, hostname.bind, authors.bind, id.server, version.server]
  odd_refused:
    dns.response_code: REFUSED
  odd_suffix:
    dns.question.name|endswith: [.onion, .burpcollaborator.net, .oastify.com, .interact.sh, .dnslog.cn]
  odd_long_label:
    dns.question.name|re: '[A-Za-z0-9+/=]{30}|[A-Za-z0-9_-]{56}'
  odd_encoded_txt:
    dns.question.type: TXT
    dns.question.name|re|all: ['^[A-Za-z0-9+/=]{10,}\..+\.', '^[^.]*[0-9=]']
  odd_generated_domain:
    dns.question.name|endswith: [.top, .xyz, .tk, .ml, .ga, .cf, .gq, .su, .pw, .icu, .cyou]
    dns.question.name|re: '([0-9]+[A-Za-z]+){2}|[b-df-hj-np-tv-xz]{7}'
  expected_response:
    event.action: dns_response
  expected_mail_record:
    dns.question.name|contains: [._domainkey., _dmarc., _acme-challenge.]
  expected_hashed_name:
    # Services whose ordinary host names contain hashes.
    dns.question.name|endswith:
      - .akamaihd.net
      - .amazonaws.com
      - .azure.com
      - .cloudflarestorage.com
      - .cloudfront.net
      - .footprintdns.com
      - .googlesyndication.com
      - .googleusercontent.com
      - .mcafee.com
      - .office.com
      - .sophosxl.net
      - .spamhaus.net
      - .windows.net
  condition: 1 of odd_* and not 1 of expected_*
