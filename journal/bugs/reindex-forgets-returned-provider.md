# A reindex forgot a provider that had returned from silence since the backup

Found by a model that did not write the code.

**How it showed.** A provider was deleted for silence at the backup, and came back later. After a reindex nobody had its content, and nothing polled it.

**Cause.** The worker's note had only its ID, and the backup had an old head for that.

**Fix.** [The note](reindex-opens-at-old-address.md) shows that the chain was followed after the backup, so it is followed again, and `catalog open` waits for it.

**Tests.** `TestAPublisherThatHadReturnedSinceTheBackupIsFollowedAgain`, `operator/reindex-forgets-returned-provider`.
