# If 949f21bb attached an archive and never wrote to it, changes wait after the upgrade until `archive detach`

Found by a model that did not write the code.

**Cause.** That release's record lacks `Unwritten`, so its log counts as begun.

**Open.** No fix has been tried. `operator/upgrade-never-starts-attached-archive` shows it, and is expected to fail.
