# N135: one node attests the evidence of an alert
- Class: S
- State: open
- Found by: the design of [`evidence-of`](../../design/evidence-of.md)
- Test: none
- Cost: none
- Remaining: a compromised node can raise a verified alert of a rule with `evidence-of` by itself. Revoking a source of the first alert does not void the entries that another node has derived from it

An entry of kind 130 is signed by the node that checked the first verdict, and names that alert. It does not contain the verdict, so a reader cannot check that the alert exists.
The alert's evidence shows `attested_by` and `evidence_of`, and the page links to the first alert.

A fix would attach the first verdicts to a proof, and have the console check them. A compromised node could then still get a true first verdict, from its own invented events and any real event of another node.
