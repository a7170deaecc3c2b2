# A restarted chain that repeated its old advertisements was acknowledged with no effect

**Found by** a model that did not write the code (`chains/restarted-chain-repeats-itself`, `chains/restarted-long-chain-stops`).

**How it showed.** Repeated additions, removals and addresses read as acknowledged, and lookups did not show them, even once the chain had gone on.

**Cause.** Any row ended a walk, and any row read as acknowledged.

**Fix.** A repeat cannot be told from a replay, so a repeated head that has been undone reads as waiting. If the publisher has served its first advertisement as its head and goes on to a new one, its whole chain is applied. After any other fork, what the old branch removed reads as superseded. A repeat reads as acknowledged until a worker has seen it.

A long chain waited, since a new advertisement could not be told from a forgotten one. The ledger now keeps the rows of a chain's first 1,000, so it knows what followed each. A restart that repeats more than those, or that of a chain which an earlier release began, still waits for `reset --forget`.

A second check (`chains/repeat-acknowledged-after-other-publisher`) found that any other publisher, even a revoked one, kept a repeat acknowledged. Only a mirror that serves the newest head does so now.

**What cannot be fixed.** A repeated removal or address cannot be given its effect before something new follows. The index gets the very same bytes, from the same address, when a cache or a restored server serves an old head and anyone announces it. To apply those would let a stranger withdraw acknowledged content.

**Test.** `TestARepeatThatHasNoEffectIsNotAcknowledged`, `TestAChainThatStartsAgainWithTheSameBytesIsAppliedOnceItGoesOn`, `TestALongChainMayStartAgain`, `TestARepeatIsAcknowledgedOnlyWhileAMirrorServesTheNewest`.
