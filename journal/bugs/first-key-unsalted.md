# The first key of Oblivious HTTP could never be forgotten

**Found by** a model that did not write the code, by reading it.

**How it showed.** Whoever later got the node credential could open every recorded request to a cluster's first key, even after `key retire`. The lab's curious operator did just that.

**Cause.** Later keys also take a random salt, which the catalog drops at retirement. The first had none, so that it needed no record in the log.

**Fix.** The first shard map lists a key with a salt. A reindex keeps the keys that it finds, salted or not, since readers have pinned them.

**Cost.** A cluster that is founded anew with the same credentials, and not from a backup, has a new pin.

**What no fix can reach.** An existing cluster's first key is a function of its credential, and readers have pinned it. Its operator should rotate it, and replace the credentials to forget it.

**Test.** `TestTheFirstKeyHasASaltThatAReindexKeeps` and `TestAReindexKeepsTheUnsaltedKeyOfAnEarlierRelease`.
