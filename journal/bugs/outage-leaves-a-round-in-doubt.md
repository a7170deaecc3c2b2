# An outage of the catalog left most lookups refused

Found by a model that did not write the code.

**How it showed.** [Three outages of nine](../checking-restores-and-small-contexts.md#verdicts) refused 45 to 80% of lookups, until the catalog was back. That rig's rounds change records that most buckets have. But a round is in doubt only for milliseconds, so chance did not explain it.

**Cause.** We cannot replay those runs. The simulation shows three ways to a needless doubt:

1. A leader that had just lost its followers went on with its round, for up to 2 s. It had the nodes prepare, and could then neither commit nor withdraw. So an outage that took the followers first caught any round that was open, and not only one in its last phase.
2. A context that only turned small or large put all of its keys in doubt, although its record stayed the same. The outage test had been changed to excuse that.
3. With one group of two down, a catalog that came back put a waiting round in doubt, since that group could have finished it alone.

**Fix.**

1. A majority of the members confirms the lead just before each prepare.
2. A lookup that meets a rewritten record of the same size compares the two, and is answered if they are equal. It sends that record whole. Our first form only named it, and the simulation caught an asker that had already dropped it. The test has lost its excuse.
3. A new leader also takes the panel's word for how far anything can have become visible.

The third is the rule by which nodes answer without the catalog. No round ends while a quorum of any standing panel is unaware of it, and a panel node's bound is in memory, where no rollback reaches. That holds for a closed panel too, whatever its successor does: it stands until its nodes have left it or their periods have ended, and only nodes whose periods run are counted. A report may be older than a deposed leader's last prepare. But that leader can then publish only by a commit or an intent, and the new leader's log has any such record.

**Cost.** Each round takes one more round trip to the nearest majority of members. That is under a millisecond in one region.

**What is left.** If the catalog fails between a prepare and the news of its commit, the answers that really change stay refused. That is the known limit of a two-phase commit: the nodes cannot know whether other nodes show the change. Deciding it among the panel would take a second consensus protocol, which we did not build.

**Tests.** `TestWithoutTheCatalogsMajorityItsLeaderPutsNothingInDoubt`, `TestAContextThatOnlyTurnsSmallOrLargeIsInNoDoubt`, `TestAPanelThatOutlastsTheCatalogShowsThatAWaitingRoundWasNotPublished`, `TestWithoutTheCatalogOnlyLookupsInDoubtAreRefused`.
