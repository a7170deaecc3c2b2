# A flood of repeats on cold nodes held up everyone's acknowledgements for 45 s

**Found** by the lab's `repeats-cold` ([cold repeats](../cold-repeats.md)).

**Cause.** The leader let 64 MiB into the log before any node had said that it was slow, and published that in one round. Cold nodes take repeats at about 3.5 MB a second. Smaller rounds alone would not help, since the log is published in order.

**Fix.** Bulk data has twice the room of what was published in the last 2 s, and at least 8 MiB a group. A bulk load doubles that with each round. Small steps, such as removals and orders, keep their room.

One run each of `repeats-cold --hashes 10000000 --contexts 3000 --cores 2`, with the workers' record of repeats deleted: in the worst ten seconds a step waited 24 s on average before, and 7 s after. The flood took 215 and 212 s.

**Cost.** A burst that meets a dead node's lease waits at the leader and the workers, and not in the log.

**Test.** `TestLittleIsUnpublishedWhileLittleIsPublished`.
