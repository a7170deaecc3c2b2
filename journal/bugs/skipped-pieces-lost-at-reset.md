# The committed pieces of a skipped advertisement were lost at a reset or a reindex

**Found by** reading the code, and then by the chain generator.

**How it showed.** Hashes that were in answers before were absent afterwards.

**Cause.** Only links that were ingested whole became debts.

**Fix.** Each piece records how many of its link's hashes the context has, as a debt that is paid. Emptying the context makes it due, and the worker fetches just that many. Pieces that an earlier release committed have no such record.

**Test.** `TestTheCommittedPiecesOfASkippedAdvertisementAreFetchedAgain`.
