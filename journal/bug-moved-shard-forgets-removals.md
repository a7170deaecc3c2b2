# Just after a shard moves, `/metadata` lacks the small contexts that were removed in the last 70 s, so go-libipni's reader can miss content that moved between contexts

Found by a model that did not write the code.

**Cause.** A node keeps only the removals that it has applied itself.

**Open.** No fix has been tried. `tools/moved-shard-forgets-removals` shows it, and is expected to fail.
