# A large provider far away

**Problem.** Each chunk of entries names the next, so an advertisement gives 16,384 hashes a round trip: 0.8 million a second at 20 ms. The worker fetched ahead only the first chunk of later advertisements.

**Kept: fetch and seal up to 32 advertisements of a chain at once, in memory, within 128 MiB for the worker.**

`BenchmarkFarProvider`: 16 advertisements of half a million new hashes, with the cluster and the publisher on four cores of a busy machine.

| Round trip | 92966d8, hashes a second | Now |
|---|---|---|
| 20 ms, three runs each in turn | 636,000 to 640,000 | 1,052,000 to 1,108,000 |
| None, one run | | 1,090,000 |
| 100 ms, one run | at most 164,000, by arithmetic | 628,000 |

So at 20 ms the cores are the limit. At 100 ms about four advertisements were under way, since the window starts at four and doubles only when one is finished.
On 72 machines 2 to 6 ms apart, two providers of a billion hashes each went at 1.0 and 1.8 million a second with cores to spare. The 16 MiB that one chain may have unpublished was the suspect there, and [has been raised](slow-load.md#one-large-chain).

`far-chain` took 1.16 round trips an advertisement (116 s, one run, beside lookups and the stream on four cores), against a target of 1.3. The failures alone account for 1.02.

## Why the window depends on size

My first design let every advertisement in the window fetch until the budget was spent. On paper that collapses: 32 advertisements of 61 chunks get 9 each, and then the current one goes a chunk a round trip and frees nothing for the others.
So the window is at most the budget divided by the mean size of recent advertisements.

Spooling sealed entries to disk would have no such limit. It was not built: it needs a spool that tasks share, and 128 MiB is already more than the catalog takes from one chain in a second.

While chains wait for turns nothing is lent, since then no publisher is the bottleneck. A walk's first segments hold 1, 4, 16 and 64 advertisements, and would each have ended the window, so short segments are now applied as one batch.
