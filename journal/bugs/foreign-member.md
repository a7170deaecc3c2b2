# A member of another catalog could be added, win an election and overwrite the others' tables

Found by a model that did not write the code.

- **Showed:** `catalog/replace-takes-foreign-member`, `operator/new-members-found-own-catalog` and `operator/wrong-dir-member-overwrites-catalog`.
- **Cause:** Every catalog that was never restored had lineage 1, so equal terms and indexes passed for equal entries.
- **Fix:** Every message has [the identity of its log](../identity-of-a-log.md), and members ignore another. An empty member heeds only those that it was told of. A table that has lost its mark, or cannot be read, stays until its copy is whole, and its member does not pass for empty.
- **Test:** `TestMemberOfAnotherCatalogIsIgnored`, `TestMemberOfAnotherCatalogIsNotAdded`, `TestEmptyMemberBetweenTwoCatalogsJoinsNeither`, `TestTwoRestoresOfOneBackupDoNotMix`, `TestOnlyTableIsKeptWhileItCannotBeRead`, `TestUnmarkedTableStaysUntilItsCopyIsWhole`.
