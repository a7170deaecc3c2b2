# An old site answered again once its successor had detached and attached

Found by a model that did not write the code.

**How it showed.** A site lost power, and was restored elsewhere. The new site took content down, and later detached and attached its archive. When power returned, the old site served that content.

**Cause.** Another writer fenced a catalog only within one attachment, and only while that catalog was attached.

**Fix.** Any writer but [an ancestor](../order-of-restores.md) fences, whatever its attachment. It also fences a catalog that had detached without marking the archive. Only a detach that is ordered after the fence overrules it. Release 949f21bb did not record that, so each of its detaches counts as such. A first version of this fix assumed the opposite, and stopped a sound cluster at its upgrade (`operator/upgrade-fences-detached-catalog`).

**Tests.** `TestADescendantFencesAcrossADetach`, `TestADetachOfAnEarlierReleaseOverrulesTheArchive`, `rollback/old-site-answers-after-reattach`.
