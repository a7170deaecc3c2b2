# The chain generator excuses less

The generator had been loosened after failures. Each excuse is now gone, or needs a cause in the world's own events.

| It used to | It now |
|---|---|
| Force `catalog open` for six kinds of doubt, about anyone | Forces it only if that peer's world has done what causes the doubt, mostly in that round |
| Give `provider accept-rollback` whenever a status named it | Gives it only for such a doubt. Any other hold fails the run. |
| Ignore a chain that waits at a forgotten old head | Fails |
| Take any order of whole chains after an accepted rebuild | Takes only the documented one |
| Stop faults for the backup and the restore | Stops them only while every process is down |

It still accepts a rebuild without which a chain cannot go on, as the manual says to. It also still excuses a doubt about order in a world with both a mirror and a second chain.

Seeds 903 to 912 ran before this, and were clean. Seeds 913 to 932 ran after it, for 70 s each with all features. They found [one bug](bugs/mirror-puts-order-in-doubt.md), in three forms, which the first two excuses had hidden.

`publish/rerun-reports-success` sometimes gave no verdict because it gave `provider skip` 5 s after a run began, which on a busy machine was before the chain had reached its quota. It now waits for that.
