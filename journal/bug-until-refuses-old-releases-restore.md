# `restore --until` can refuse the sound archive of a catalog that 949f21bb restored, unless it is given `--accept-rollback`

Found by a model that did not write the code.

**Cause.** From reading, a table that was copied before that restore does not say where the restore went on.

**Open.** No fix has been tried. `operator/until-refuses-old-releases-restore` shows it, and is expected to fail.
