# A worker's note of a forgotten advertisement kept a reindexed cluster closed

**Found by** a model that did not write the code (`operator/restarted-worker-recalls-swept-head`).

**How it showed.** A provider added and removed content for over 10,000 advertisements during a reindex. A worker then restarted, or started late. `catalog open` refused for good, and `--force` left the provider out.

**Cause.** A chain must pass each head in a worker's notes, and only that advertisement's row shows that it has. The sweep had dropped the row. A mirror also went on expecting a head that another chain had applied for it.

**Fix.** Nothing is swept from a reindex until the index opens, which is as long as notes can come. A row that is dropped later is also taken off what its provider's chains must reach.

**Cost.** The catalog keeps about 220 bytes for each advertisement that is withdrawn while the index is closed, until it opens.

**Tests.** `TestANotedHeadStaysReachedHoweverLongAgo`.
