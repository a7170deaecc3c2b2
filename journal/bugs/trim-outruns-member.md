# The members trimmed entries that a running member still needed

Found by the simulation. The fix of [the log's growth](log-outgrows-retention.md) caused it.

- **Showed:** `TestOneFaultAtATimeLeavesEveryShardAnswered -seed 7`. One member was two seconds behind when the leader lost its disk. The next leader had trimmed what it lacked, so both others copied the table, and nothing was committed meanwhile. No answer was wrong.
- **Cause:** The retention bounded the log that is kept for any member, and not only for one that is down.
- **Fix:** A member that acknowledges appends and can still be fed from the log gets 64 segments. The leader works out what all must keep. Going by its word that its disk is sound failed, since one slow write cost it its place.
- **Test:** `TestNoMemberTrimsWhatASlowOneStillNeeds`.
