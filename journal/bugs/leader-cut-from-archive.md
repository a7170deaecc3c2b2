# A leader that alone could not write to the archive stopped all changes

Found by a model that did not write the code.

- **Showed:** `catalog/leader-cut-from-archive`: a removal and a takedown waited until that member was stopped.
- **Cause:** Followers never looked at the store, and nothing handed over.
- **Fix:** Once a change has waited for 2 s, every member tries a write each second. The leader hands over if its own fail while a follower's have succeeded for 5 s. If the store is away for all, it stays.
- **Cost:** Six requests a second from each member, only while changes wait.
- **Tests:** `TestALeaderThatAloneCannotWriteTheArchiveHandsOver`.
