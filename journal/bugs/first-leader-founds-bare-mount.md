# The leader at an attach could found the archive in a bare mount point

Found from reading, by a model that did not write the code.

**How it showed.** Only the leader lacked the mount. It acknowledged a removal that the real archive never got.

**Cause.** A leader cannot tell an empty archive from a bare mount point, and it alone decided that the log was started.

**Fix.** A new log counts once most members have found it. Until then changes wait, and status says what to check. Only the leader that chose an attachment's ID starts its log, and only once. If an unconfirmed log is not in the store, the leader begins again under a new ID. So a log that was left in a mount point is never resumed later.

**It missed a case,** found by another model. Under load, the leader put its next segment into the real log as soon as that was mounted, which spoilt it (`operator/mount-during-attach-strands-log`). It now looks for an unconfirmed log before each write. A mount between that look and the write can still leave one segment, and then takes a detach and an attach.

**Cost.** An attach takes up to 0.5 s longer, and needs most members to be able to read the store. A member's report has one more field. A bare mount point that most members share, as on one machine, still cannot be told from an empty archive.

**Tests.** `operator/first-leader-founds-bare-mount` (also `MODE=stop`), `TestALogThatOnlyItsLeaderFindsNeverCounts`.
