# A restarted chain that repeated its old advertisements was acknowledged with no effect

**Found by** a model that did not write the code (`chains/restarted-chain-repeats-itself`, `chains/restarted-long-chain-stops`).

**How it showed.** Repeated additions, removals and addresses read as acknowledged, and lookups did not show them, even once the chain had gone on.

**Cause.** Any row ended a walk, and any row read as acknowledged.

**Fix.** A repeat cannot be told from a replay, so a repeated head that has been undone reads as waiting. If the publisher has served its first advertisement as its head and goes on to a new one, its whole chain is applied. After any other fork, what the old branch removed reads as superseded. A chain of over 10,000 advertisements that restarts so still waits for `reset --forget`, and a repeat reads as acknowledged until a worker has seen it.

**Test.** `TestARepeatThatHasNoEffectIsNotAcknowledged`, `TestAChainThatStartsAgainWithTheSameBytesIsAppliedOnceItGoesOn`.
