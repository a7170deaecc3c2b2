# The main job, and the number

## The problem

An index like this can be asked to be good at many things: ingest rate, disk, freshness, privacy, latency. Work on one usually costs another, so we needed to know which one decides.

The user's own figures settle it. Lookups arrive at 250,000 a second with a deadline of 40 ms. Ingestion peaks at 80,000 hashes a second, has a deadline of 60 s, and nine tenths of it changes nothing. Lookups outnumber new entries thirty to one and their deadline is 1,500 times tighter.

## The choice

The main job is to answer a private lookup, completely, while chains, repeats, removals and replays are being ingested. The number is correct lookups a second per server core, with p99 under 40 ms, during a full burst.

Each part of that wording closes a way to look good without being good:

| Part | What it rules out |
|---|---|
| completely | Counting only the first request of IPNI's private lookup, which needs one more request for each record and another for each new provider |
| correct | Caches that outlive a removal, and empty answers under load. The lab checks every answer, also in benchmarks. |
| per server core | Buying rate with machines, or leaving the catalog and the workers out of the bill |
| p99, open loop | Closed-loop drivers, which slow down with the server and hide its stalls |
| during a burst | Measuring a store that has nothing to merge |

## What followed from it

- Everything that can be decided at ingestion is decided there. The read path has no quorum, no versions and no second request.
- When something has to give, ingestion gives: it is held back in the catalog before a node feels it.
- An error is always better than a short answer, because a reader cannot tell a short answer from a true one.

## Options we did not take

- **Hashes ingested per core** as the number. It is what an indexer's operator feels first, during the initial load. But that load happens once, and the promise about it is loose.
- **Latency at low load.** Every design answers in a millisecond when idle, so it ranks nothing.
