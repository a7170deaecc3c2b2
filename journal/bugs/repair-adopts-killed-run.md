# A copy of a `publish` folder could adopt the advertisement of a killed run

**Found by** reading the code, and shown by the test below.

**How it showed.** A run is killed between writing its advertisement and moving the head. A copy made during the next run has a head without its block, and went on from the killed run's advertisement, which may be a removal.

**Cause.** The repair took the longest chain in the folder.

**Fix.** Each run lists its head in the file `heads`, and the repair takes the last listed one that the folder holds. Only a copy without that file is still judged by length.

**Test.** `TestRepairLeavesOutTheBlockOfARunThatWasKilled`.
