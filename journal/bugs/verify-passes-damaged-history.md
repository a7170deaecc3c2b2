# Damage to the archive's history passed `verify`, and an election forgot any damage

Found by a model that did not write the code.

- **Showed:** `operator/verify-passes-damaged-history`: `verify` and status exited with 0, and `--until` failed. `operator/election-forgets-archive-damage`: a repair stopped with its leader, and status was Healthy.
- **Cause:** Damage to older copies was only printed. Other findings were only in the leader's memory. A lost manifest looked like a copy that had expired.
- **Fix:** A finding is noted in the copy's folder, and every leader reads that object again. Expiry records the copy at which the history starts. `verify` and status fail exactly if no sound copies reach back to it.
- **Cost:** Two new kinds of small object. `verify` exits with 1 until the object is back or the history has passed it.
- **Tests:** `TestTheHistoryFailsItsVerificationExactlyIfItCannotBeRestored`, `TestAVanishedCopyIsMissedUntilTheHistoryHasPassedIt`, `TestEveryLeaderKnowsOfDamagedHistoryUntilTheObjectIsBack`, `TestVerifyNamesDamageToWhatOnlyGoingBackInTimeNeeds`.
