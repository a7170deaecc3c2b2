# During an attach, a leader that alone cannot use the archive does not hand over

Found by a model that did not write the code. It is not fixed.

**How it shows.** Changes wait until that member is mended or stopped. Status gives the cause.

**Cause.** A follower proves its access by finding the attachment's log, which does not exist yet.

**Open.** No fix has been tried. A follower cannot tell an empty archive from a bare mount point either, so a mere write would prove too little.

**Test.** `operator/attach-stays-with-bad-leader` shows it, and is expected to fail.
