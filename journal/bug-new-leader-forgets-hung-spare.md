# `credentials retire` succeeds beside a spare that hung before the members restarted

Found by a model that did not write the code.

**Cause.** Only one leader's memory has the silent spares.

**Open.** No fix has been tried. `operator/new-leader-forgets-hung-spare` shows it, and is expected to fail.
