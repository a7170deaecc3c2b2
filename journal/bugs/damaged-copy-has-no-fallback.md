# One damaged part blocked a restore, although an older copy was sound

Found by a model that did not write the code.

- **Showed:** `operator/damaged-copy-has-no-fallback`, for a refill and for `--until`.
- **Cause:** Both picked one copy, and tried no other.
- **Fix:** A node names the copies that it has found damaged, and is offered the next older one, or the log since the founding. Other nodes go on with the newest. The leader checks the object, and makes a new copy. `--until` tries each copy in turn.
- **Cost:** A refill that falls back starts over. `--until` reads the table twice.
- **Tests:** `TestARefillFallsBackOnAnOlderCopy`, `TestGoingBackPassesOverDamagedCopies`.
