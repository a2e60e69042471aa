# V122: Traefik's client is the forged entry if all forwarded addresses are private
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/packs/builtin-parsers/parsers/web_proxies.yml`: Traefik's second sample
- Cost: none

A regression of the fix of [V57](V57-wrong-time-or-fields.md), never released. `10.9.9.9, 10.2.2.2` gave the first address, because the last was taken for the proxy. A parser's list lacks the proxy, so its last address is now the client unless one is public.
