# Restoring a publisher's first backup undid a removal

Found by a model that did not write the code.

**How it showed.** A folder with one advertisement was restored and served. The next change brought back content whose removal had been acknowledged (`publish/first-backup-undoes-removal`).

**Cause.** A head that goes back to the chain's first advertisement was always taken for a publisher that had lost its state, and made the same advertisements again.

**Fix.** Package `publisher` puts a nonce in every advertisement, so it never repeats one. A fork from an advertisement with a nonce is therefore no restart, and undoes nothing. The rule is the worker's, so that it holds for backups that exist already. It costs nothing.

**Test.** `TestAFirstAdvertisementWithANonceIsAnOldCopyAndNoRestart`.
