# A copy that lacked parts replaced the only sound one

Found by a model that did not write the code.

- **Showed:** `operator/unmounted-archive-spoils-copy` and `operator/copy-keeps-lost-pieces`: status was Healthy, and a restore found nothing.
- **Cause:** Nodes wrote into a bare mount point. The leader's list of pieces outlived a loss. Neither the manifest's writer nor expiry looked for the parts.
- **Fix:** A folder without `log/` counts as away. The leader reads every part before it writes a manifest, and again before [an older copy goes](../archive-deletions.md). A loss of log ends the unfinished copy. Every new leader lists the parts of every copy, so an archive that is already spoilt is noticed and copied again.
- **Cost:** The leader reads each copy of the entries at least twice, and about three times with the default history. At 300 MB/s one reading of 2 TB takes two hours, and an election starts it over. Only top-level folders may be symbolic links out of the archive. The first version of the fix refused those too, which `operator/upgrade-refuses-linked-archive` showed.
- **Tests:** `TestASubfolderMayBeALinkToAnotherVolume`, `TestNothingIsWrittenIntoABareMountPoint`, `TestALeaderThatHasWrittenStartsNoLogInABareMountPoint`, `TestACopyThatLostAnAcceptedPartGetsNoManifest`, `TestOnlyASoundCopyReplacesAnOlderOne`, `TestTheLogFromTheFoundingOutlastsADamagedFirstCopy`, `TestALossOfTheLogEndsTheCopyThatIsBeingMade`, `TestANewLeaderNoticesACopyThatLacksAPart`.
