# T317: Sigma's `c-uri-extension` maps to a field that no parser fills
- Class: W
- State: fixed
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-event/tests/parsing/network.rs`: `a_request_has_the_extension_of_its_last_path_segment`
- Rerun: `uri_extension` failed before and passes now
- Cost: two short searches in the path of each web request

A web or proxy rule on `c-uri-extension` compiled, and never matched an access line, or a request logged by Zeek or Suricata. The name maps to `url.extension`, which only
ECS documents had.

Every parsed request now has `url.extension`: what follows the last dot of the path's last segment, as in ECS. The host of an absolute URL gives none. No identity changes.
