title: Ignore the fleet's own vulnerability scanner
name: known_scanner
description: >
  An example. Replace the address, which is reserved for documentation, with those of your scanners.
filter:
  rules: [login_failure, login_success, port_touch, odd_dns, web_probe]
  scanner:
    source.ip|cidr: ['2001:db8:5ca9::5ca9/128']
  condition: not scanner
