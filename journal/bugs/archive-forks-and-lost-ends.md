# Settling the suspected losses around the archive

Each of these was suspected from reading. We wrote a test for each before changing anything.

| Suspicion | Result | Test |
|---|---|---|
| Members on copied folders can mark the real archive as detached | Shown, and worse: they could also attach there, and expiry deletes the copies of earlier attachments. Fixed. | `TestACopyOfTheMembersCannotEndARunningCatalogsArchive` |
| A restore of everything takes a log that has lost its end for all of it | Shown, even where a copy of the entries or `admin/orders` proved the loss. Both now stop the restore. | `TestACopyOfTheEntriesShowsThatTheLogHasLostItsEnd`, `TestOrdersThatTheArchiveLacksAreNotUndoneSilently` |
| An acknowledged advertisement is in progress again after a restore | Shown. Fixed, but for one case. | `TestAnAcknowledgementOutlastsARestoreThatLacksItsPublication` |
| `archive verify` misses damage to what `--until` needs | It did not read those copies. It now does. | `TestVerifyNamesDamageToWhatOnlyGoingBackInTimeNeeds` |
| A refill from several pages of records loses changes | It does not, on real processes. | `TestAGroupComesBackFromSeveralPagesOfRecords` |
| `/metadata` gives a wrong record after a node replays a removal | It gives the last record for 10 s again, as it did the first time, and none of a denied provider. No lookup leads there. | `TestAReplayedRemovalKeepsOnlyTheLastRecordOfAShownProvider` |

The test on real processes still passes if the log is let in between the pages. Only `TestARefillKeepsTheLogsEntriesOfContextsOnLaterPages` catches that.

## Ending a log

Copied members already had to [ask whether the original runs](../archive.md#fencing) before they added to its log. Marking the log and beginning a new one skipped that question. They now ask it too. A member that saw the archived entries being made still marks at once, since every second without the mark is one in which a restore trusts a short archive.

## A log that has lost its end

`admin/orders` had only the newest *committed* position. That is past a sound archive whenever a command is given while the store is away, so the restore only warned. The file now also has the *visible* position, which a sound archive always reaches.

Nothing can show a loss that is newer than the last copy and the last command, once the nodes are lost too. A second marker in the store would go back in time with the rest of it.

## Acknowledgements

A publication is archived up to a second after its changes. The restored catalog publishes them again, but if a group was unserved by then, acknowledgements stopped at the publication before.

| Option | Verdict |
|---|---|
| Acknowledge only once the publication is archived | A second write in every acknowledgement |
| Refuse status until every group is served | Workers read chains' state by the same queries, so removals would wait. IPNI's reader takes a refusal of `/providers` for absence. |
| Acknowledge all of a restored log | Tried. It also acknowledged what had really been waiting for an unserved group, and the simulation refused that. |
| **A group that becomes unserved after the restore holds back nothing of the restored log** | Chosen. The lost catalog may have acknowledged all that. It is durable, and that group's lookups are errors for old and new content alike. |

One case is left as a known issue: a group came back in the catalog's last second, and is unserved again after the restore. Closing it would take holding acknowledgements until that record is archived.

## What no program can fix

An old catalog that cannot reach the store sees the same whether or not a restore has taken the archive over, and lookups are promised to outlast the store. Asking the old members from the restore would not help in the usual cause, a partition. So the operator must stop them first, as the manual says. Copies that start while the original is down are likewise just members that have moved.
