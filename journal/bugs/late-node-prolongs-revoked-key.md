# A node that came back gave a revoked key 2 s of grace

Found by a model that did not write the code.

**How it showed.** A node and a front were cut off while a key was revoked, or the index was made private. Seconds after the command had succeeded, the network healed, and the front answered that key's lookups for up to a second. In one run of the scene `keys`, 10 of 50,000 barred requests got an answer. The same front then gave 401 to readers who had been let in again.

**Cause.** Nodes answer a front with an older list for 2 s, since fronts hear of a change a moment later. A node counted those 2 s from when it heard of the change itself, however late that was. Separately, a front counted as ready while it lacked a change that only gave access.

**Fix.** The grace counts from when the node was last ready with the earlier list. That is at most a lease after the change, so the command now waits for a lease and the grace: 5 s, where it took 3. A front that lacks a new key, or the opening of the index, stops being ready as one that lacks a revocation does.

**Tests.** `TestANodeThatLearnsOfARevocationLateGivesNoGrace`, `TestKeyIDsChangeWithWhoMayRead`, and the scene `keys` in `test/finds/record/rig`.
