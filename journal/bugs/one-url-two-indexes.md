# One URL with two indexes behind it was followed to either

**Superseded** by [one index for life](../one-index-for-life.md).

**Found by** a model that did not write the code, by reading it. The tests below reproduce it.

**How it showed.** Behind a balancer that took two indexes' servers in turn, both clients and a relay said "nobody has it" for what one of them held.

**Cause.** Each change of cluster looked like a move, as after a reindex. With a single URL, the TypeScript client and the relay compared nothing.

**Fix.** A URL that has moved does not go back. One that returns to a cluster within 30 s of leaving it makes every lookup an error for 30 s, and a relay unready. The first response of a new cluster is never used, so the next try can show which case it is. Only requests that began after the move count, and of a stream only its opening: a balancer keeps old streams through a reload.

The first fix left out those openings too, so behind a balancer of TCP the Go client settled on one index. A model that did not write the code found that (`clients/streams-hide-second-index`). While a URL is suspect, the Go client also fetches the layout on new connections.

**Cost.** A move that is undone within 30 s stops lookups for 30 s. A move costs one try.

**What no fix can reach.** A reader whose every request happens to go to one of the two sees the same bytes as a reader of a URL that has only that index, whose "nobody" is right. The servers cannot know either, since they see only what is sent to them.

**Test.** `TestOneURLThatGivesItsConnectionsToTwoIndexesInTurnIsAnError`, `TestOneURLThatAnswersForTwoIndexesInTurnIsAnError`, `TestOneURLThatMovesToAnotherIndexIsFollowedWhileItsStreamsStay`, `TestARelayPassesOnNothingOfAURLThatAnswersForTwoIndexesInTurn`, and one like them in `js/test/client.test.ts`.

## The suspicion ended by itself

It lasted 30 s from the last return. Behind a balancer of TCP, a reader that then kept one connection saw no further return, and believed whichever index that led to. The relay answered 109 of 110 requests afterwards, and the TypeScript client said "nobody has it". So did the Go client, which we had thought safe, if it made no lookup for 30 s.

**Fix.** Time clears nothing. A URL that has changed clusters is asked 16 times at once, each time on a connection that is then closed, and is believed only if all agree. That happens at once after a move, and 30 s after the last return.

A browser drops the header `Connection: close`, and over HTTP/2 it has one connection. So the TypeScript client counts the probes as proof only if the responses say that they were closed. Otherwise a URL that has shown two indexes still gives what it finds, but never again "nobody has it", until the page makes a new client.

| Other option | Why not |
|---|---|
| Stay suspect for ever | A balancer that is switched over a few seconds would stop every gateway until it is restarted. |
| Close every connection while suspect, and keep the timer | A reader that rests sends nothing, and so proves nothing. |

**Limit.** A balancer that gives nine connections in ten to one index passes a check one time in five, until the next return.

**Tests.** `TestAClientThatRestsDoesNotForgetASecondIndex`, `TestARelayBehindABalancerOfTCPDoesNotSettleOnOneOfTwoIndexes`, and "a balancer of TCP with two indexes is not forgotten" in `js/test/client.test.ts`. `clients/tcp-balancer-hides-second-index` runs Node and a relay against two clusters. On f9691e9 it shows the fault in Node only.
