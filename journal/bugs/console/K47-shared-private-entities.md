# K47: one private address on 40 vessels is one entity
- Class: W
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `tests/system/entities.rs`: `a_site_local_address_has_readable_events_and_a_score_and_an_incident_in_each_site`, `an_incident_follows_the_attack_and_reopens_on_a_new_site`
- Rerun: `masking:private` and `masking:public` pass
- Cost: none known

Keys had no site. In 0.2 the built-in pack makes private addresses and stock accounts `site-local`, and evidence from a new site reopens a closed incident.
