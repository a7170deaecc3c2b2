# A killed command's order could go unlisted, or be undone unnoticed

Found by a model that did not write the code.

**How it showed.** A takedown's command was killed, and the catalog was lost with the workers' folders. A reindex with `--keep` opened without the takedown. And a change of members was missing from the history if its leader died with the command.

**Cause.** `admin/orders` is on the operator's machine, so only the command can write it, and did so last. A change of members, `ended` and `trust` have no single record, and were logged as orders only once they were done.

**Fix.** Once a leader answers, and before it sends an order, a command leaves a mark beside `admin/orders`. The next save removes it. A reindex that keeps a marked file opens only with `--accept-rollback`. That costs one sync for each command.

Those three orders are now logged just before their effect. So the history may list one that a dying leader did not finish, or a `trust` that was refused.

**Tests.** `TestAReindexKnowsOfAnOrderThatAKilledCommandDidNotSave`, `TestEveryOrderIsCarriedOutWholeAndOnceOrNotAtAll`, `operator/success-without-effect CASE=killed`.
