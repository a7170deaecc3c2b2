# One reader's idle connections made others' large lookups fail

**Found by** a model that did not write the code.

**How it showed.** With 900 idle HTTP/2 connections from one address, all large lookups and updates of the records got 429 (`guards/idle-connections-pin-memory`).

**Cause.** A header of several frames counted 256 KiB for as long as its connection lasted. And memory was taken back from the largest or most stalled connection, so an address could hold nearly all of it in small parts.

**Fix.** The decoder's buffer is dropped once such a header is read, and no longer counted. Connections are closed by what their address holds in all. An address with over half of the memory goes first, also to make room for another's large answer.

**Cost.** The table of a connection's header fields is copied after each header of several frames.

**Tests.** `TestAHeaderOfSeveralFramesHoldsNoMemoryOnceItIsRead`, `TestTheAddressThatHoldsTheMostPaysFirstHoweverItIsSpread`.
