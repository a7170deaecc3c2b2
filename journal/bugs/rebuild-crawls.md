# A rebuild of a busy chain could crawl

**Found by** a model that did not write the code, on a cluster that was short of CPU.

**How it showed.** 600 advertisements took over 150 s. In the test, 30 turns applied 8 advertisements and found 581 more.

**Cause.** Each turn of 2 s first walked to the newest goal. If that used up the turn, it applied one advertisement.

**Fix.** A rebuild applies what it has found before it walks again. It then counts as near its goal, and gets longer turns. It still walks first if it is stuck, since a later removal may free it. That costs nothing.

**Tests.** `TestARebuildEndsThoughWalkingWhatIsNewTakesAWholeTurn`.
