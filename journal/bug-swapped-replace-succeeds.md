# `catalog replace` with its arguments swapped changes nothing, and exits with 0

Found by a model that did not write the code.

**Cause.** `checkWasMember` takes it for the repeat of a replacement that was cut short.

**Open.** No fix has been tried. `operator/swapped-replace-succeeds` shows it, and is expected to fail.
