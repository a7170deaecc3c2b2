# Removals after a superseded advertisement

Leaving out an addition whose context is removed later is harmless, until the content's other context is removed in between.

| Option | Verdict |
|---|---|
| Wait at such a removal | Publishers drop the entries of removed contexts for good, so chains would stop for good. |
| Commit the whole stretch as one step | Exact, but a step has 2 MiB, and the stretch may be the whole chain. |
| **Apply the removal in the ledger, and let nodes keep the context until the gap is closed** | Chosen. |

A later addition can then show before the removal does, though neither is acknowledged. That breaks chain order (`chains/removal-held-behind-addition`), but is a provider too many, where the gap was "nobody has it".

Two cases are left. If the removed context is used again within the stretch, its old entries must go with the first new piece, so a long advertisement still leaves a gap while it is read. The worker avoids the usual form of that, `publish --replace`, by never superseding entries that another context takes over. And a provider keeps at most 4,096 removals back.
