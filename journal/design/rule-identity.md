# A rule file carries its identity

## Problem

Evidence and alert ids hash a rule's original name. Up to 0.2.3, `rules publish` inferred that name from the pack of the server that it happened to use. A cut-off server, or one whose
packs had been voided, inferred another. Two repairs followed after the fact: a pack inherited the renames that it had missed, and each node logged its events again under the inherited ids.
Four bugs stayed open ([T73](../bugs/detection/T73-verify-after-rename.md), [T95](../bugs/rules/T95-stale-server-forgets-renames.md), [T401](../bugs/rules/T401-republished-pack-takes-reused-name.md), [T693](../bugs/rules/T693-voided-operator-loses-rule-lineage.md)),
because evidence and verdicts overtake the pack that would explain them.

## Options

| option | result |
| --- | --- |
| repair more afterwards | three attempts failed; the bug files have them |
| require Sigma's `id` | changes every existing hash, or still needs the lineage to map it |
| a key whose value is the original name | no hash changes, and 0.2.3 ignores the key. Chosen |

## Decisions

- **The generated lineage stays authoritative in a published pack.** A 0.2.3 vessel reads only that. It now has an entry for every rule, even an unrenamed one, because 0.2.3 lets a rule without an entry inherit a name.
- **Inheritance stays, as the reader of packs that 0.2 published.** The plan was to delete it. But a fleet whose current pack has inherited names would get other ids at the upgrade. The translation of events is deleted.
- **The line is inserted as text,** before a document's first key, so comments and layout survive. The result is parsed again and compared, and a file that would change otherwise is left alone.
- **Files are rewritten after the publication,** so a refused pack changes nothing. The first test run rewrote a fixture in the repository: a test must publish a copy.
- **A copied rule is refused** while it has its original's line. Guessing which of the two continues the evidence is the old problem.
- **"Cut off" is measured on request.** An ordinary node tests its route every five minutes, so the status request makes it test at once, and the command waits for up to 5 s.

## Proofs

`hmesh verify` needs to know that an operator chose the verdict's rule.

| option | result |
| --- | --- |
| serve earlier packs by id | the proof is not self-contained, and a verdict names no pack |
| a second signed record that lists the rules' digests | small, and discloses nothing. But packs that are already published have none |
| put the signed pack into the export | works for every stored pack. Chosen |

The cost is that an export discloses the whole pack. The pack that a fleet started with was never signed, so its successor lists that pack's digests.
