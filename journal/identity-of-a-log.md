# A log is known by its founding

| Option | Verdict |
|---|---|
| A file made at a member's first start | Members would have to agree on it before they have a log. |
| A new entry, logged at the upgrade | Until it commits, two old clusters are alike, and the upgrade is when folders get mixed up. |
| **The cluster's ID, from the founding entry** | Every release has it in its table or its log, so nothing is rewritten. |

A restore without a reindex keeps the cluster's ID, and equal restores have equal lineages so that each member may be restored from one file. Its first leader therefore logs a random number of its own.

The identity is also in the record that ends each write of the log, so it outlasts a damaged table. We guessed that the next write would come soon enough. In an idle catalog none came, and a restarted member did not know that its founding was committed. Learning the identity now forces a write.

That record has a new kind, so an earlier release refuses the folder.
