# `Add` waited for the index, and past its deadline

Found by a model that did not write the code.

**How it showed.** After a restart, `Add` failed while the index was down (`publish/add-needs-the-index`). It also waited 10 s behind `hushdex publish` (`publish/command-locks-out-service`).

**Cause.** A process's first change asked the index who it was. The command, and each stage of a replacement, asked the index and read far back under the folder's lock. Nothing that waited for a lock looked at its context.

**Fix.** A change is saved if the folder lists the URL, and only an announce asks who answers there. Slow work is done without the lock. The write then checks what was added meanwhile, and the work is repeated if that matters. `Change.Decide` promises the lock, so the command uses the new `Change.Prepare`. A goroutine writes for all callers, and each may leave until its write begins.

**Tests.** `TestAddAsksNothingOfTheIndex`, `TestAddGivesUpWithItsContextAndAddsNothing`, `TestPrepareHoldsNobodyUpAndIsRepeatedIfOvertaken`.
