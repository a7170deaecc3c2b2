# A member whose disk knew other members than its list never joined

Found by a model that did not write the code.

- **Showed:** `catalog/member-down-while-growing`, `catalog/old-member-asks-only-old-peers` and `tools/members-at-new-addresses`.
- **Cause:** It exited on a list of another size, and asked only the members on its disk.
- **Fix:** It also asks those listed and any that writes to it, and takes part only once one explains the other size. Each log records its member's address. Members take on a new list if they all have it, and between them have every disk. The test of the disks keeps retired members from making a second catalog.
- **Test:** `TestMemberThatMissedTheGrowthStartsWithTheNewList`, `TestLongerListAloneDoesNotGrowTheCatalog`, `TestOldDiskFindsMembersThatItNeverKnew`, `TestMembersRestartAtNewAddressesAfterAChange`, `TestRetiredMembersDoNotMakeASecondCatalog`.
