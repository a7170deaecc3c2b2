# A service with a new ingest URL never finished a replacement

Found by a model that did not write the code.

**How it showed.** A replacement was saved while the ingest URL was dead. After a restart with another URL, the old content stayed, `Wait` timed out, and nothing was logged (`publish/new-url-strands-replacement`).

**Cause.** `Run` [leaves a replacement](other-index-finishes-replacement.md) to the index that it was begun for, and counted every URL that the folder had ever listed.

**Fix.** A URL that has never answered does not count. For one that has, `Run` cannot tell an index that is gone from one that is down, so it still waits. It now logs the context after 30 s, with the command that finishes it. The script's `MODE=index` shows that wait. So does `MODE=upgrade`, since release 949f21bb did not mark which index a replacement was for.

**Tests.** `TestRunFinishesAReplacementThatWasBegunForAURLThatNeverAnswered`, `TestRunLogsOnceAReplacementThatItLeaves`.
