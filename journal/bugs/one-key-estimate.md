# A node that had begun to copy said that the index had one key

**Found by** a model that did not write the code (`record/move-too-large`).

**How it showed.** During a move in a small index, readers asked for all of it at once, and lookups failed as too large.

**Cause.** The estimate sampled spans equally, and a copy begins with single slots, most of them empty.

**Fix.** Spans are sampled by size. A node with under an eighth of its slots uses only samples of 32 entries or more, and otherwise gives no estimate.

**Tests.** `TestAFewCopiedSlotsDoNotSayThatTheIndexIsEmpty` in `node/replica/disk`.
