# V140: a vessel's alerts reach no console for a minute after a split of the shore
- Class: P
- State: fixed
- Found by: `a_vessel_leaves_a_port_that_has_lost_the_rest_of_the_shore`, after a shift in the phase of the ticks
- Test: `a_vessel_redials_a_port_that_an_isolated_mirror_has_reported_silent`
- Cost: after a shore site has failed, a gateway may dial it twice more

A mirror in an isolated port lost its links to the two mirrors in the other port, and sent `MirrorSilent` for both.
The gateway closed its working links to them, and counted two failures of their site, which started the site's backoff of 60 s. Each address also had its own backoff of 15 s.
It then uploaded to the isolated port. The side uploads noticed that the other port was unreached, but did not dial it during the backoff.
Whether this happened depended on the order of the reports: any message from the site between them reset the count.

The side uploads now back off only after failures that the gateway has observed itself, and end the backoff of reported addresses if no other is left. The choice of mirrors still counts reports, so the first failover from a failed site is unchanged.

The first version ignored reported failures until the gateway had observed two itself. Its further dial to a site that was really cut off prolonged that address's backoff, and failed `a_gateway_leaves_an_exhausted_port_for_one_that_has_just_returned`. One observed failure now confirms the reports. The 120 combinations were not run again.
