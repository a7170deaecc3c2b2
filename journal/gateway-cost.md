# What a lookup costs a gateway

**Partly superseded:** the beat is gone, see [one-hop](one-hop.md). [one-server](one-server.md) has later figures.

All on one core of a machine whose speed varied twofold from minute to minute.

## Slower than 92966d8's

One run each had given 27,200 lookups a second against 45,600. Profiles of the two looked the same, with 43% in the kernel, and we nearly put it down to noise. Running the gateways side by side against one cluster, in turns of a few seconds, and counting the nodes' requests showed the cause. The benchmark's 256 callers each wait for their answer, so the router often stopped pacing, and then sent requests of 6 to 11 lookups. While it paced, they had 52 and cost as little as before. The profile had caught it pacing.

With 128 callers or more it now drops to a beat of 2 ms instead. Medians of nine turns:

| | Lookups a request | CPU, µs | Lookups a second |
|---|---|---|---|
| Pacing stops | 8.7 | 52 | 18,100 |
| A beat of 2 ms | 21 | 45 | 21,800 |
| 92966d8 | 23 | 40 | 24,500 |

The first version counted the callers at the moment of deciding, and went on judging the short beat. That soon found few callers, stopped pacing all the same, and gave 12 lookups a request. We have not explained the 11% that is left.

## Ten million contexts

Ingesting them would have taken about an hour, so `BenchmarkManyContexts` feeds a real replica from a stand-in for the catalog, serves it as a node does, and asks through a real gateway. The catalog was not tried at this size.

The worst gap was the default of 256 MiB, which held 18% of the records:

| Copy | Download | Bytes a lookup, both sides | Gateway's CPU, µs | Its memory |
|---|---|---|---|---|
| 256 MiB | 12 s | 4,770 | 56 | 540 MiB |
| Whole | 15 s | 1,610 | 46 | 2.1 GiB |

A node takes 11 µs to send records, and 2 to name them. A copy grows only as large as the index, so a high limit costs nothing on a small one. The default is now about an eighth of the machine's or container's memory. That also lowers it where 256 MiB, doubled by the collector, did not fit.

## Crowded hashes

A hash in 5,000 contexts of 10 providers comes as 640 entries, and took the gateway 1,020 µs. No one part stood out: a SHA-256 for each value, two looks at remembered records, and garbage. But a hash is crowded because it is popular. Lookups that share an answer now open it once, and merging skips what a provider's last context already gave. With 256 callers that is 155 to 190 µs each. Before the change, one of 6,000 such lookups failed in one run, and we did not record how.

## Records that come once

With a million contexts, each opened record was remembered, and pushed out another. A record is now remembered only when it comes again. The copy's guess at a record's place assumed that none had been removed, and now interpolates. Both came from the profile, and neither was timed alone.
