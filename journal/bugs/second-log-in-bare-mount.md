# A new leader started a second archive in a bare mount point

Found by a model that did not write the code.

**How it showed.** An archive was attached and complete, and nothing had changed since. A member whose mount was gone became the leader. It founded an archive on its own disk, and confirmed changes that the real one never got.

**Cause.** Only a change that had become visible told a new leader that the log had been started.

**Fix.** An attach is logged as unwritten, and the first leader that writes a segment logs that too. Nothing counts as archived before then, and no leader starts the log after. It costs one record and up to one tick for each attach.

The very first leader needed [a further fix](first-leader-founds-bare-mount.md).

**Tests.** `TestANewLeaderStartsNoSecondLogInABareMountPoint`.
