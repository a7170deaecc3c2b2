# A copy went into a bare mount point that a top-level link led to

Found from reading, by a model that did not write the code.

**How it showed.** `index/` was a link to a volume that was not mounted. `archive snapshot` succeeded, and the volume never got that copy.

**Cause.** The store asked only whether a link leads somewhere.

**Fix.** A link to an empty folder is an error, which names the cure. A deletion leaves a file `.keep` there, so that it never empties the folder. A leader that had never been able to list `index/` also said nothing of it, and `archive snapshot` waited for ever. Both now report the error.

**Cost.** A link to a new, empty folder needs a `.keep`. A volume that is mounted inside the archive's folder is not checked.

**Tests.** `operator/link-to-bare-mount-takes-copy`, `TestASubfolderMayBeALinkToAnotherVolume`.
