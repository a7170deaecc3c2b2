# `credentials retire` succeeded beside a spare that hung before the members restarted

Found by a model that did not write the code.

**How it showed.** A spare hung, the credentials were rotated, and everything else was restarted. `credentials retire` exited with 0, although the spare lacked the new credentials.

**Cause.** Only one leader's memory had the silent spares, and a rotation always changes the leader.

**Fix.** The log lists the spares, as it does fronts and workers (package `spares`). One leaves the list when it joins a group, stops in good order, or has been silent to one leader for an hour.

**Cost.** A new kind of log record, written when the list changes. Each election starts a dead spare's hour again, and a spare that stops while there is no leader counts as hung. `--force` passes both.

**Tests.** `TestAHungSpareIsMissedAfterAllMembersRestart`, `operator/new-leader-forgets-hung-spare`.
