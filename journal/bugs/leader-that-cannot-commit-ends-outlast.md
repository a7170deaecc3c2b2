# A leader that could not commit yet let the outlast period run out

Found by a model that did not write the code.

**How it showed.** The leader died while a follower was far behind. The third member won the election, and had to wait for that follower. After `--outlast`, every lookup failed, although most members ran with their data.

**Cause.** Members renewed the panel's period only while they knew of no leader, and a leader does so only once it has committed.

**Fix.** A member goes on renewing until it has seen that commit. It costs nothing: one that merely did not hear the leader always renewed.

**Tests.** `TestLookupsOutlastALeaderThatCannotCommitYet`, `catalog/unready-leader-ends-outlast`.
