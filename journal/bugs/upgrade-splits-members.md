# After an upgrade, members held different ledgers

**Found by** a model that did not write the code, in the fixes for the ledger (`ingest/upgrade-splits-members`, `ingest/upgraded-publishers-lose-order`, `ingest/reindex-forgets-publisher-revoked-long-ago`). No release had it.

**How it showed.** An upgraded cluster was Healthy, until a `provider reset` gave different outcomes and stopped all acknowledgements. An upgraded provider's publishers were also read anew in any order, and one that release 92966d8 had revoked was never asked for entries.

**Cause.** Members save their tables at different points, and apply the rest of the log again at a start. The new program filled in its new fields while it did so, and a member that had saved those steps had zeros. Our replay of old logs had compared outcomes, and not tables. The sweep's bound also counted bytes that depend on a row's encoding.

**Fix.** Under the old rules, rows are written in the old encoding. Starting the new rules writes every chain and provider again, and the sweep counts only those and keys. It also works out the order of each provider's publishers, and the revoked ones, from their last rows.

**Test.** `TestAMemberThatReplaysAnOldLogHasTheTableOfOneThatSavedIt`, `TestAnUpgradeKnowsWhichPublisherSpokeFirst`.
