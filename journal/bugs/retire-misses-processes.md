# `credentials retire` missed exporters, detouring workers and replaced nodes

Found by a model that did not write the code.

- **Showed:** `operator/retire-misses-stopped-exporter` and `operator/retire-misses-detouring-worker`. The command succeeded while a process had only the old credentials.
- **Cause:** It had a list of its own, which lacked exporters. So did that of the rise. No list had a node that was replaced while it hung. And only the leader's own connections were asked what they trust.
- **Fix:** The command uses the list by which the version rises, and which status prints. That list now has exporters, and nodes that have just left a group. A roll call waits until each process on it has reported anew, or counts as silent. One that has reported is connected to some member, and says in its handshake what it trusts, so the command and status ask every member. That needs no new field in any report.
- **Cost:** The command refuses while a member runs an earlier release. A dead node that was replaced holds it, and the rise, for an hour or until `node forget`.
- **Tests:** `TestARollCallListsEveryKindOfProcessThatHasJustDied`, `TestANodeThatIsReplacedWhileItHangsIsStillMissed`, `TestAProcessThatReachesOnlyAFollowerIsNamedWithItsCredentials`, `TestCredentialsAreNotRetiredWhileAnExpectedProcessIsUnheard`.
