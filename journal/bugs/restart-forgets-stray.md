# After a restart, `Wait` confirmed a withdrawal whose content stayed listed

Found by a model that did not write the code.

- **Showed:** `publish/restart-forgets-stray`, and with `MODE=remove`. A restored service withdrew a context, and restarted before the index had taken that.
- **Cause:** Only memory knew that the withdrawal was newer than [the stray](restored-service-keeps-stray.md), and `Wait` took an empty memory for no stray.
- **Fix:** `Wait` waits for the sweep's first look at the index. If the context has a stray, that goes if the index has applied the withdrawal since its last fork, and is on the folder's branch. Otherwise `Wait` fails, and says to repeat the change.
- **Test:** `TestWaitConfirmsNoEarlierWithdrawalBesideAStray`.

A note of withdrawals in the folder would be restored with it, and then remove a stray that is newer.
