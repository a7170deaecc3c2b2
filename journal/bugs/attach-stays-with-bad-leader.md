# During an attach, a leader that alone could not use the archive did not hand over

Found by a model that did not write the code.

**How it showed.** Changes waited until that member was mended or stopped.

**Cause.** A follower proves its access by finding the attachment's log, which did not exist yet.

**Fix.** A leader that has not been able to begin the log for 10 s hands over to the next member, without proof. That is safe, since a log counts only once most members have found it. Each member does so once for an attach, so a store that fails them all costs one handover each.

**Open.** A leader that has begun the log in a bare mount point still stays (`MODE=bare`, expected to fail). It cannot tell whether it or its followers lack the mount. If they share a bare mount point, a handover would turn the wait into an archive that nobody keeps.

**Tests.** `operator/attach-stays-with-bad-leader`, `TestALeaderThatCannotBeginTheLogHandsOverOnce`.
