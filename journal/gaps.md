# Removals after a superseded advertisement

Leaving out an addition whose context is removed later is harmless, until the content's other context is removed in between. If the removal shows before the next addition, nobody has the content. If the addition shows first, chain order breaks. So only both at once are right.

| Option | Verdict |
|---|---|
| Apply the removal in the ledger, and let nodes keep the context until the gap is closed | Built first. It [broke chain order](bugs/removal-held-behind-addition.md), and had bounds past which the gap was back. |
| Also hide the additions meanwhile, under a hidden provider | Entries that join a live context cannot be hidden. Not built. |
| Wait at the removal | The superseded advertisement is then never tried again, so a short outage would stop a chain for good. |
| **Commit the gap as one step, and wait before it if that cannot be done** | Chosen. The ledger keeps one number for it. |

We had turned the last one down, since a step has 2 MiB and a gap may be the whole chain. But only a gap that removes something stored, and then adds something, needs it. A first reading of a publisher that drops the entries of removed contexts has none, since those contexts are never stored.

What it costs: a chain waits where such a gap is over 2 MiB, about 70,000 hashes. It waits at the advertisement whose entries fail, so it goes on when they return, or with `provider skip` or `skip-missing`.
