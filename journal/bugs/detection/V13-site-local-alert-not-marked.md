# V13: a false alert of a port's site-local entity is never marked
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/single_source.rs`: `an_alert_of_a_site_local_key_is_marked`
- Cost: none

The console sent its check to the key's owner. For a site-local key, that asks only the sites that its summaries name, and a shore site exports none of such a key. So nobody was asked, and the answer was "no copies".

The console now asks the key's site itself.
