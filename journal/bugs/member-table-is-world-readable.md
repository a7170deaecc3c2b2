# Any local user could read a member's table

**Found by** a model that did not write the code.

**How it showed.** In a `--dir` that already existed with mode 755, the user `nobody` read a denied CID. The table also holds the sealing secret (`operator/member-table-is-world-readable`).

**Cause.** Only a folder that the process made was private, and Pebble makes its own with mode 755.

**Fix.** When any role or a restore claims its folder, it sets its umask to 077, and takes the group's and others' rights from all that it owns there. The folder's own mode stays, since a mount point may belong to another user.

**What that broke,** as another model showed. No role started on a volume whose mount fixes the modes (`operator/fixed-modes-stop-the-start`). Only the operator can restrict such a volume, so the process says that and starts. The script is its only test, since it needs a mount.

**Test.** `TestAllInAFolderIsPrivateUnderAnyUmask`.
