# A flood's first reads got other readers refused

**Found by** `TestAFloodThatIsForwardedFailsOnlyItself`, which failed 11 of 74 runs on three cores.

**How it showed.** A light reader's lookups were refused 1.54 s after a flood began.

**Cause.** An idle node allowed 256 reads for each core. A flood took all 768 at once, which is 1.54 s of a disk that does one in 2 ms. Reads cannot be recalled, so the light reader had no turn for longer than the 1.5 s after which a wait counts as its own backlog.

**Fix.** A node starts with 256 reads in all. It adds a quarter every 100 ms while half are in use and the disk keeps up.

**What failed.** We first spared readers with few reads waiting. That broke the simulation's bound on how long a job waits.

**Cost.** A sudden burst on a fast disk takes 0.6 s to reach four cores' depth. That was not measured on real processes.

**What is left.** A disk that does under 170 reads a second still takes over 1.5 s for the first 256.

**Tests.** `TestManyCoresGetMoreReadsOnlyWhileTheyUseThem`, and the one above.
