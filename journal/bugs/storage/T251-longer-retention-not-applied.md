# T251: a mirror that learns of a longer retention period does not fetch what it has refused
- Class: L
- State: fixed
- Found by: a model that followed an unconfirmed lead: a port of eight nodes had listed 96 of 100 old episodes
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_mirror_fetches_what_it_refused_before_it_learned_of_a_longer_retention_period`
- Rerun: `short_retention_owner` with one port of eight nodes listed 100 of 100 in four runs of 0.2.0 and one of this build. So the lead's own run is not explained for certain
- Cost: a new message, `SiteRetentions`, which a fleet with one period never sends and 0.2.0 skips

There were two causes, both with ports whose period is shorter than their vessels'.

Only a report on a direct link made a node ask again for the entries that it had refused as expired. Since T165 a period also arrives in site statuses, and those did not.
Any increase now restarts the subscriptions, and also restores the facts that the indexes may have dropped.

A holder that is no ring owner heard only from the sites that it held. In the port of eight, such a node carried an uplink and refused its entries for a minute.
Owners now send the periods of all sites to the holders whose own is shorter.
