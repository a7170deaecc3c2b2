# Why relayed POSTs are still repeated

A reader that uses POSTs repeats a lookup whose answer is late or lost. That has two costs. The index can fill a reader's link or its relay's memory, and see which other lookups are repeated (`TestKnownIssueFillingTheRelaysMemoryShowsWhichPOSTsAreOneReaders`). And a burst of 20 on a narrow link takes 62 to 77 requests, where `TestABurstOfRelayedLookupsCrossesANarrowLink` once allowed 21.

We tried two cures in the Go client, and kept neither.

| Attempt | Result |
|---|---|
| After a failed POST, wait for the try's own second to end | The leak's test still told the readers apart. It could not be a cure anyway: the index may answer a lookup at once, and see it come again. |
| Never repeat a POST | The leak's test found nothing. But every lookup that met a dead relay, a forgotten connection or a silent front failed, as did seven other tests. RFC 9458 does not let a relay repeat a POST in the reader's place. |

The limit of 21 needed one lookup's answers to put off another's tries, which [was itself a leak](bug-retries-link-lookups.md). By its own signals, a lookup behind a full link looks like one that the index has not answered.

A stream has neither cost, since its relay does the repeating. `TestABurstOnAStreamIsNotRepeatedOnANarrowLink` holds the Go client's default to the old limit, with the same burst and rates. What is left to try is a stream for the TypeScript client.
