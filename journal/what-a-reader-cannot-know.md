# Three known issues of readers, and what ending them would cost

A model that did not write the code reviewed these arguments. The first version called the last two impossible, which was too strong.

## A stopped copy beside the index's URLs

A reader has two URLs. One refuses connections, and the other is the index's. If the first is a node's, the manual promises that the reader starts. If it is a copy's, no lookup may be sent. The silent URL says nothing, so only its text and the index's layout can decide.

| Option | Outcome |
|---|---|
| Refuse a copy beside any other URL | It is known to be a copy only once it answers, and the reader stops then already. |
| Await every URL | A reader cannot start while one node is down. |
| Refuse a loopback URL beside any other | It ends every cluster on one machine, and misses a copy on another. |
| Give copies a URL of their own form, and refuse the present one | It would end the leak, and break every reader of a copy. |
| Await every URL that the layout does not list | Not built. A layout lists no balancer, no second name of a server and no server that was retired, so a reader with two balancers could not start while one is down. An index could also list its guesses of a copy's URL. |
| Await a URL that has a copy's trait which another lacks | Chosen. The traits are loopback, port 7380 and plain HTTP. [It ends the leak](bugs/relay-overrides-local-copy.md) wherever a copy has its default port, or the index is reached by HTTPS. |
| Also trust the layout for a URL whose only trait is plain HTTP | Chosen, since a reader with an HTTPS balancer and nodes' own URLs [could not start](bugs/released-setups-are-refused.md) while a node was down. |

The leak remains for a copy on another port among URLs that are alike: all of plain HTTP, and all on loopback or all elsewhere (`TestKnownIssueAStoppedCopyLooksLikeAStoppedNodeAmongURLsOfPlainHTTP`). It also remains for a copy behind an HTTPS proxy, and where an index guesses and lists the URL of one on another machine and port.

## An index and its `--same-index` copy

With that flag the operator says that the new cluster is the index. A real restore and a drill then hold the same bytes, and differ only in whether the original still runs. A reader that has met only one of them cannot know that.

For a reader that has met both, two fixes are possible. Neither is built.

| Option | Cost |
|---|---|
| Prefer the descendant that has been opened, by a generation number | The number must be stored, and added to layouts and sealed answers, for both clients and the relay. A drill that is opened with the flag would win over the live original. |
| Give errors while both answer | It needs no new field, but a timer in both clients and the relay. Readers fail during a planned reindex, while both clusters run, and for as long as one stale front answers. Through a relay, the index could set it off for one reader, so it must change no request. |

[Refusing a cluster that the reader has left](one-index-for-life.md) picks by chance.

## The group of a relayed lookup

A relay [learns it from which answers come together](relayed-messages.md#a-relay-can-tell-a-lookups-group). It can also slow one group down with lookups of its own, or wait until one is down. So an answer's time and size would have to be the same for all groups. Jitter only raises the number of trials that a relay needs.

That is possible, and not built. A front could send every answer at a fixed time after its request, or a sealed refusal of the same size if it has none by then. A lost group would still cost only its own keys. But every lookup would take as long as the slowest that may succeed. The relay could no longer tell a refusal from an answer, so it could not try another front.
