# A backup mixed pages of several states

Found by a model that did not write the code.

- **Showed:** `catalog/backup-mixes-states` and `links/orders-mix-states`. Over a slow link a backup exited with 0. After a reindex, acknowledged contexts were missing and removed ones showed. `admin/orders` lost a takedown in the same way.
- **Cause:** A page delayed the leader's replies to pings, so the client sent its request again through the followers. The leader fixed one state for each route, and no page said which it was of.
- **Fix:** The leader keeps one state for each backup's ID. Each page names its state, and `control.Pages` refuses any other. A member that copies the table checks that too. A restore refuses a backup whose counts disagree with its rows. [The design](../pages-of-one-state.md) has the rest.
- **Cost:** The leader keeps an abandoned state for 30 s, not 8. A restore reads every context once more.
- **Tests:** `TestABackupIsOneStateByWhateverRouteItsRequestsCome`, `TestAPageOfAnotherStateIsRefused`, `TestPagesOfAReleasedLeaderAreOneStateHoweverLateTheFirstIs`, `TestPagesFitASlowLink`, `TestACopyTakesNoPageOfAnotherState`, `TestABackupThatIsSeenToMixStatesIsRestoredOnlyOnTheOperatorsWord`, `TestNoStateOfTheLedgerIsTakenForAMixOfSeveral`.
