# Large lookups that waited took memory without bound, and outlived their reader

**Found by** a model that did not write the code (`guards/large-lookups-outlive-their-reader`).

**How it showed.** One address sent batches of large lookups and hung up, again and again. A node passed 1.5 GiB in 30 s while its gauge said 12 MB, and worked on them for minutes afterwards.

**Cause.** A request gave its memory back once its lookups had started, although a large one only begins to wait then. A closed connection's lookups were dropped one at a time, each with a new deadline, and each followed by a rest of its slot.

**Fix.** A request's memory is counted until its last lookup is settled. When its connection has closed, or one of its large lookups is refused, all that wait end at once, and a slot does not rest for work that it dropped.

**Test.** `TestWaitingLargeLookupsHoldMemoryAndEndWithTheirReader` in `front`.
