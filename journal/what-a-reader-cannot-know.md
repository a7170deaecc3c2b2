# Three known issues that a reader cannot end by itself

These are arguments. Only the first led to a change, and none has been checked by someone else.

## A stopped copy beside the index's URLs

A reader has two URLs. One refuses connections, and the other is the index's. If the first is a node's, the manual promises that the reader starts. If it is a copy's, no lookup may be sent. The reader gets the same bytes in both cases, so only the URLs' text can decide.

| Option | Outcome |
|---|---|
| Refuse a copy beside any other URL | It is known to be a copy only once it answers, and the reader stops then already. |
| Await every URL | A reader cannot start while one node is down. |
| Refuse a loopback URL beside any other | It ends every cluster on one machine, and misses a copy on another. |
| Give copies a URL of their own form, and refuse the present one | It would end the leak, and break every reader of a copy. |
| Await a URL that has a copy's trait which another lacks | Chosen. [It ends the leak](bugs/relay-overrides-local-copy.md) wherever the index is reached by HTTPS and the copy is not behind a proxy. |

The leak remains where the URLs are alike: all of plain HTTP, and all on loopback or all elsewhere (`TestKnownIssueAStoppedCopyLooksLikeAStoppedNodeAmongURLsOfPlainHTTP`).

## An index and its `--same-index` copy

With that flag the operator says that the new cluster is the index. A real restore and a drill then hold the same bytes, and differ only in whether the original still runs. A reader that has met only one of them cannot know that. One that meets both can see two clusters, but not which is right: the original may be the survivor of a drill, or the remains of a disaster. [Refusing a cluster that it has left](one-index-for-life.md) picks by chance. Stopping would end every reader at each planned reindex, during which both run, and the flag exists to avoid that. A fix needs a fact that only the operator has, such as a signed statement that one cluster has ended, and a way for it to reach readers who talk only to that cluster.

## The group of a relayed lookup

A relay [learns it from which answers come together](relayed-messages.md#a-relay-can-tell-a-lookups-group). It can also slow one group down with lookups of its own, or wait until one is down. So an answer's time, and whether it comes at all, would have to be the same for all groups. A front would have to hold each answer until every group had replied, and fail all lookups while any group is down. That gives up the promise that a lost group costs only its own keys. Jitter only raises the number of trials that a relay needs. Nothing was changed.
