# Twenty addresses that read slowly could fill a relay

**Found by** a model that did not write the code, in [the relay's design](../relay-leaks.md#a-readers-speed).

**How it showed.** Each address may take half of the memory that is free, so twenty leave next to none, and others' large answers got 429. Addresses that never read were already closed after 0.2 s. The test shows that those which take 100 kB a second were not.

**Cause.** Only a stalled connection gave way.

**Fix.** An answer that finds no room takes it from addresses that hold over twice what its own would. Nothing is closed unless that makes enough room. Keeping out an answer of 1 MiB thus takes about a hundred addresses, whose own answers are no larger than 2 MiB. Answers of the usual size need no room.

**Cost.** When memory is full, a slow reader of a very large answer may be cut off for a smaller one. It sees an error.

**Test.** `TestManyAddressesThatReadSlowlyOrNeverLeaveMemoryForASmallerAnswer`.
